package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.log.StagingSettings;
import io.sealstore.log.storage.StorageSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.ReaderMessage.Verdicts;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of several megabytes, with the production sizes of parts (rule 14). */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class SplitCommitScenarioTest {
  private static final String TABLE = "large";
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1));

  private final Map<Key, byte[]> values = createValues();
  private final ClusterSpec spec;
  private SimulatedCluster cluster;
  private AsyncSealstoreClient client;

  SplitCommitScenarioTest(boolean isStaged) {
    ClusterSpec base = ClusterSpec.of(1, 2, 2, 0);
    var settings =
        new NodeSettings(
                base.settings().layout(),
                StorageSettings.DEFAULT,
                ReaderSettings.DEFAULT,
                GatewaySettings.DEFAULT)
            .withStaging(
                isStaged
                    ? StagingSettings.ofInterval(MILLISECONDS.toNanos(1))
                    : StagingSettings.OFF);
    this.spec = base.withSettings(settings);
    this.cluster = SimulatedCluster.startCluster(/* seed= */ 1, spec);
    this.client = cluster.connectClient().getApi();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void appendsOnlySmallEntriesAndLetsOtherCommitsPass() {
    var other = new ScenarioClient(cluster);
    other.commitRecord(0, 1);
    var commit = startCommit();
    waitForParts(1);
    other.commitRecord(0, 1);
    assertThat(commit).isNotDone();

    assertVisibleOnce(commit);
    assertThat(listEntries()).allMatch(entry -> entry.length < 256 << 10);
    assertThat(countEntries(EntryKind.SPLIT_BATCH)).isOne();
  }

  @Test
  void encodesPartsAgainAfterDamageToMutationThatSpansThem() {
    values.clear();
    values.put(Key.of(TABLE, "maximum"), new byte[Limits.MAX_VALUE_BYTES]);
    List<byte[]> damagedParts = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          byte[] entry =
              switch (sent.message()) {
                case Write write -> write.entry();
                case Stage stage -> stage.entry();
                default -> null;
              };
          if (entry != null
              && damagedParts.isEmpty()
              && EntryKind.of(entry) == EntryKind.PAYLOAD_PART) {
            int keySizeOffset =
                Entries.getHeader(entry).limit() + Entries.FRAGMENT_PREFIX_BYTES + 1;
            entry[keySizeOffset] = 0;
            damagedParts.add(entry);
          }
        });

    assertVisibleOnce(startCommit());
    assertThat(damagedParts).hasSize(1);
  }

  /** One part per round trip of 80 ms would outlast the timeouts of the client and of the feed. */
  @Test
  void uploadsOnceAndFeedsLargestCommitWhenRoundTripsAreLong() {
    for (int index = 0; index < 5; index++) {
      values.put(Key.of(TABLE, "maximum-" + index), new byte[Limits.MAX_VALUE_BYTES]);
    }
    cluster.close();
    cluster =
        SimulatedCluster.startCluster(
            /* seed= */ 1,
            new ClusterSpec(
                spec.topology(),
                spec.settings(),
                /* networkLatencyNanos= */ MILLISECONDS.toNanos(20),
                spec.diskLatencyNanos()));
    client = cluster.connectClient().getApi();

    assertVisibleOnce(startCommit());
    assertThat(countEntries(EntryKind.SPLIT_BATCH)).isOne();
  }

  @Test
  void refusesOnlyLargeCommitsWhileTheyArriveFasterThanTheirParts() {
    SimulatedNode gateway = cluster.getNodes(Role.GATEWAY).getFirst();
    var verdicts = cluster.holdMessages(Verdicts.class);
    verdicts.setDelay(MILLISECONDS.toNanos(15));
    // Every second client connects to the first gateway.
    for (int index = 0; index < 12; index++) {
      var _ = cluster.connectClient();
      var _ = startCommit(cluster.connectClient().getApi());
      cluster.runFor(Duration.ofMillis(2));
    }
    cluster.waitUntil(() -> gateway.getCounter("gateway_upload_refusals") > 0, RECOVERY_TIMEOUT);

    cluster.waitForResult(
        client.commitConditionally(OPTIONS, List.of(), writes -> writes.delete(Key.of("t", "a"))));
    assertThat(gateway.getCounter("gateway_refusals")).isZero();
  }

  @Test
  void admitsSmallCommitOnConnectionWhoseLargeOnesFillTheirQueue() {
    SimulatedNode gateway = cluster.getNodes(Role.GATEWAY).getFirst();
    cluster.holdMessages(Verdicts.class).setDelay(MILLISECONDS.toNanos(15));
    for (int index = 0; index < 12; index++) {
      var _ = startCommit();
      cluster.runFor(Duration.ofMillis(2));
    }
    cluster.waitUntil(() -> gateway.getCounter("gateway_upload_refusals") > 0, RECOVERY_TIMEOUT);

    cluster.waitForResult(
        client.commitConditionally(OPTIONS, List.of(), writes -> writes.delete(Key.of("t", "a"))));
    assertThat(gateway.getCounter("gateway_refusals")).isZero();
  }

  @Test
  void uploadsAgainAfterCheckpointHasDiscardedParts() {
    var commit = startCommit();
    // The fifth part follows a verdict, so the gateway will not send that earlier part again.
    waitForParts(5);
    SimulatedNode gateway = cluster.getNodes(Role.GATEWAY).getFirst();
    var verdicts =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.receiverId().equals(gateway.getId()) && sent.message() instanceof Verdicts);
    cluster
        .getOperator()
        .sendRequest(cluster.getNodes(Role.READER).getFirst().getId(), CheckpointRequest::new);
    cluster.waitUntil(() -> countEntries(EntryKind.FILE_MANIFEST) > 0, RECOVERY_TIMEOUT);
    verdicts.releaseMessages();

    cluster.waitForResult(commit);
    assertThat(gateway.getCounter("gateway_discarded_uploads")).isOne();
    restartReaders();
    assertVisibleOnce(commit);
  }

  @Test
  void commitsAcrossSequencerFailoverAndRestartOfAllReaders() {
    var commit = startCommit();
    waitForParts(5);
    cluster.getSequencer().kill();
    waitForParts(15);
    restartReaders();

    assertVisibleOnce(commit);
    assertThat(cluster.getLayout().epoch()).isGreaterThan(1);
  }

  @Test
  void commitsThroughAnotherGatewayIfTheFirstDiesAmongParts() {
    var commit = startCommit();
    waitForParts(10);
    cluster.getNodes(Role.GATEWAY).getFirst().kill();

    assertVisibleOnce(commit);
  }

  /** Has a value of the maximum size, an empty one, and many small ones in both shards. */
  private static Map<Key, byte[]> createValues() {
    var random = new Random(1);
    Map<Key, byte[]> values = new LinkedHashMap<>();
    for (int index = 0; index < 1000; index++) {
      byte[] value = new byte[index == 500 ? Limits.MAX_VALUE_BYTES : 4 * index];
      random.nextBytes(value);
      values.put(Key.of(TABLE, "partition-" + index % 7, "key-" + index), value);
    }
    return values;
  }

  private CompletableFuture<TransactionResult<Boolean>> startCommit() {
    return startCommit(client);
  }

  private CompletableFuture<TransactionResult<Boolean>> startCommit(AsyncSealstoreClient writer) {
    return writer.runTransaction(
        OPTIONS,
        transaction -> {
          values.forEach(transaction::put);
          return completedFuture(true);
        });
  }

  private void waitForParts(int partCount) {
    cluster.waitUntil(() -> countEntries(EntryKind.PAYLOAD_PART) >= partCount, RECOVERY_TIMEOUT);
  }

  private void restartReaders() {
    cluster.getNodes(Role.READER).forEach(SimulatedNode::kill);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::start);
    cluster.waitUntilServing();
  }

  private List<byte[]> listEntries() {
    return LongStream.range(1, cluster.getLogOracle().getEndOffset())
        .mapToObj(offset -> cluster.getLogOracle().getDecision(offset).entry())
        .filter(Objects::nonNull)
        .toList();
  }

  private long countEntries(EntryKind kind) {
    return listEntries().stream().filter(entry -> EntryKind.of(entry) == kind).count();
  }

  private void assertVisibleOnce(CompletableFuture<TransactionResult<Boolean>> commit) {
    Position position = cluster.waitForResult(commit).position();
    List<Key> keys = List.copyOf(values.keySet());
    var stored = cluster.waitForResult(client.runReadOnly(OPTIONS, view -> view.getAll(keys)));
    assertThat(stored.value())
        .map(value -> value.orElseThrow())
        .containsExactlyElementsOf(values.values());

    List<Change> changes = new ArrayList<>();
    var after = new Position(Position.getSnapshotAt(position.getOffset() - 2));
    Position end = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
    while (after.value() < end.value()) {
      ChangePage page =
          cluster.waitForResult(client.readChanges(OPTIONS, after, end, Set.of(TABLE)));
      page.transactions().forEach(transaction -> changes.addAll(transaction.changes()));
      after = page.resumePosition();
    }
    assertThat(changes)
        .hasSameSizeAs(keys)
        .allSatisfy(change -> assertThat(change.value()).isEqualTo(values.get(change.key())));
  }
}
