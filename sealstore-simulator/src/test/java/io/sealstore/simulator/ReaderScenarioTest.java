package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readers, replicas and clients that fall behind trim and eviction. */
class ReaderScenarioTest extends LoadedScenario {
  private final SimulatedNode reader = cluster.getNode("reader-1");

  @Test
  void restoresReaderThatFellBehindTrim() {
    long restoreCount = reader.getCounter("restore_starts");
    reader.pause();
    waitForTrimOfCurrentLog();
    // The pushes in its socket would otherwise let the reader continue.
    requireNonNull(reader.getHost().findProcess()).resetConnections();
    reader.resume();

    waitForCounter(reader, "restore_starts", restoreCount + 1);
  }

  @Test
  void restartsRestoreThatTrimOvertakes() {
    waitForTrimOfCurrentLog();
    MessageRule heldReads =
        holdMessages(FileMessage.ReadFile.class, sent -> sent.senderId().equals(reader.getId()));
    reader.kill();
    reader.start();
    waitForMessage(heldReads);

    waitForTrimOfCurrentLog();
    assertThat(reader.getHealth().reader().isReaderServing()).isFalse();
    heldReads.releaseMessages();

    waitForCounter(reader, "restore_restarts", 1);
  }

  @Test
  void repairsAndSealsAcrossTrim() {
    SimulatedNode replica = cluster.getNode("storage-0");
    MessageRule heldReads =
        holdMessages(ReadEntries.class, sent -> sent.senderId().equals(replica.getId()));
    replica.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
    replica.start();
    waitForMessage(heldReads);
    waitForTrimOfCurrentLog();

    // Only one replica has the next trim when the seal arrives.
    MessageRule heldTrims =
        holdMessages(Trim.class, sent -> !sent.receiverId().equals("storage-1"));
    var trim = (Trim) waitForMessage(heldTrims).message();
    cluster.waitUntil(
        () -> cluster.getNode("storage-1").getHealth().storage().trimOffset() >= trim.trimOffset(),
        RECOVERY_TIMEOUT);
    cluster.getSequencer().kill();
    waitForEpoch(3);

    assertThat(cluster.getLayout().trimOffset()).isGreaterThanOrEqualTo(trim.trimOffset());
    heldTrims.dropMessages();
    heldReads.releaseMessages();
  }

  @Test
  void abortsSnapshotThatWasEvictedBeforeFailoverAndRestore() {
    Key key = Key.of(ScenarioClient.TABLE, "evicted");
    var gate = new CompletableFuture<Void>();
    var hasRead = new CompletableFuture<Void>();
    var options =
        TransactionOptions.DEFAULT.withMaxAttemptCount(1).withTimeout(Duration.ofMinutes(1));
    SimulatedClient client = cluster.connectClient();
    var result =
        client
            .getApi()
            .runTransaction(
                options,
                transaction ->
                    transaction
                        .get(key)
                        .thenCompose(_ -> {
                          transaction.put(key, new byte[1]);
                          hasRead.complete(null);
                          return gate;
                        }));
    cluster.waitForResult(hasRead);
    var writer = new ScenarioClient(cluster);
    IntStream.range(0, 300).forEach(index -> writer.commitRecord(index, 10));
    waitForTrimOfCurrentLog();
    cluster.getSequencer().kill();
    cluster.getNodes(Role.READER).forEach(SimulatedNode::kill);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::start);
    workload.waitUntilCommitsResume();

    client.getProcess().runEvent(() -> gate.complete(null));

    assertThatThrownBy(() -> cluster.waitForResult(result))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            failure ->
                assertThat(failure.getReason())
                    .isEqualTo(NotAppliedException.Reason.SNAPSHOT_TOO_OLD));
  }

  @Test
  void servesNothingAfterExceptionDuringReplay() {
    // Only this reader receives the malformed entry, so the log itself stays intact.
    MessageRule heldPushes =
        holdMessages(
            PushEntry.class,
            sent ->
                sent.senderId().startsWith("storage-") && sent.receiverId().equals(reader.getId()));
    var push = (PushEntry) waitForMessage(heldPushes).message();
    Member failedMember = reader.findMember();
    reader.expectFailure(MalformedDataException.class);
    byte[] malformedEntry = Entries.allocateEntry(1, 0).array();
    cluster
        .getOperator()
        .sendRequest(
            reader.getId(),
            _ -> new PushEntry(push.subscriptionId(), push.epoch(), push.offset(), malformedEntry));

    cluster.waitUntil(() -> reader.findMember() == null, Duration.ofSeconds(1));
    heldPushes.dropMessages();
    cluster.waitUntil(() -> reader.getHealth().reader().isReaderServing(), RECOVERY_TIMEOUT);

    assertThat(reader.findMember()).isNotEqualTo(failedMember);
  }

  @Test
  void commitsWhileClientsArePausedAndAfterAllReconnect() {
    var client = new ScenarioClient(cluster);
    workload.getClients().forEach(paused -> paused.getProcess().pause());
    cluster.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < 100; index++) {
      assertThat(client.commitRecord(index, 100)).isLessThan(Duration.ofMillis(50));
    }
    workload.getClients().forEach(paused -> paused.getProcess().resume());

    cluster
        .getNodes(Role.GATEWAY)
        .forEach(gateway -> requireNonNull(gateway.getHost().findProcess()).resetConnections());
    assertThat(client.commitRecord(0, 100)).isLessThan(Duration.ofSeconds(1));
  }

  private void waitForTrimOfCurrentLog() {
    long endOffset = cluster.getLogOracle().getEndOffset() + 10;
    cluster.pollUntil(
        "the log is trimmed",
        () ->
            cluster.getReplicas(0).stream()
                .allMatch(replica -> replica.getHealth().storage().trimOffset() > endOffset));
  }
}
