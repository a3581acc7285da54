package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A read at a gateway that is behind must see a commit that another gateway has acknowledged. */
class BarrierScenarioTest {
  private static final String STALE_GATEWAY_ID = "gateway-1";
  private static final Duration STALE_DURATION = Duration.ofMillis(50);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0));
  private final ScenarioClient writer = new ScenarioClient(cluster);
  private final Map<Long, Long> snapshotsByRequestId = new HashMap<>();

  BarrierScenarioTest() {
    cluster
        .getNetwork()
        .observeSends(sent -> {
          switch (sent.message()) {
            case ReadReply reply -> snapshotsByRequestId.put(reply.requestId(), reply.snapshot());
            case ValidateReply reply ->
                snapshotsByRequestId.put(reply.requestId(), reply.snapshot());
            default -> {}
          }
        });
    writer.commitRecord(0, 1);
    // Each gateway gets only its own reader.
    cluster.getNetwork().blockLinks(List.of(STALE_GATEWAY_ID), List.of("reader-0"));
    cluster.getNetwork().blockLinks(List.of("gateway-0"), List.of("reader-1"));
    cluster.runFor(Duration.ofSeconds(2));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void distrustsReplacedSequencerThatOneReplicaConfirms() {
    List<String> staleIds =
        List.of(cluster.getSequencer().getId(), "storage-0", "reader-1", STALE_GATEWAY_ID);
    List<String> otherIds = new ArrayList<>(cluster.getNetwork().getHostIds());
    otherIds.removeIf(id -> staleIds.contains(id) || id.equals("operator"));
    Runnable healOutbound = cluster.getNetwork().blockLinks(staleIds, otherIds);
    Runnable healInbound = cluster.getNetwork().blockLinks(otherIds, staleIds);
    long committedOffset = commitRecord();

    long requestId = sendFreshRead();
    cluster.runFor(STALE_DURATION);
    healOutbound.run();
    healInbound.run();

    assertThat(waitForSnapshotOffset(requestId)).isGreaterThanOrEqualTo(committedOffset);
  }

  @Test
  void startsNewRoundForReadThatArrivesDuringBarrier() {
    var releases = holdMessages(Release.class, "reader-1");
    var watermarks = holdMessages(Watermark.class, STALE_GATEWAY_ID);
    sendFreshRead();
    cluster.waitUntil(() -> !watermarks.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);
    long committedOffset = commitRecord();

    long requestId = sendFreshRead();
    cluster.runFor(Duration.ofMillis(2));
    watermarks.releaseMessages();
    cluster.runFor(STALE_DURATION);
    releases.releaseMessages();

    assertThat(waitForSnapshotOffset(requestId)).isGreaterThanOrEqualTo(committedOffset);
  }

  @Test
  void validatesOnlyAfterLaggingReaderReachesBarrier() {
    var releases = holdMessages(Release.class, "reader-1");
    long committedOffset = commitRecord();

    long requestId =
        cluster
            .getOperator()
            .sendRequest(
                STALE_GATEWAY_ID, id -> new ValidateRequest(id, Priority.NORMAL, 0, ReadSet.EMPTY));
    cluster.runFor(STALE_DURATION);
    releases.releaseMessages();

    assertThat(waitForSnapshotOffset(requestId)).isGreaterThanOrEqualTo(committedOffset);
  }

  private MessageRule holdMessages(Class<? extends Message> type, String receiverId) {
    return cluster
        .getNetwork()
        .holdMessages(
            sent -> type.isInstance(sent.message()) && sent.receiverId().equals(receiverId));
  }

  private long commitRecord() {
    var commit =
        writer
            .getApi()
            .runTransaction(transaction -> {
              transaction.put(Key.of(ScenarioClient.TABLE, "record-0"), new byte[2]);
              return completedFuture(true);
            });
    return cluster.waitForResult(commit).position().getOffset();
  }

  private long sendFreshRead() {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    return cluster
        .getOperator()
        .sendRequest(
            STALE_GATEWAY_ID, id -> new ReadRequest(id, Priority.NORMAL, selector, List.of()));
  }

  private long waitForSnapshotOffset(long requestId) {
    cluster.waitUntil(() -> snapshotsByRequestId.containsKey(requestId), RECOVERY_TIMEOUT);
    return Position.getOffset(snapshotsByRequestId.get(requestId));
  }
}
