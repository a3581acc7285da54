package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** On unlimited disks, a hold on the trim ends at the entries that a storage node can index. */
class HeldEntryLimitScenarioTest {
  private static final int MAX_HELD_ENTRY_COUNT = 100;

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final ScenarioClient client = new ScenarioClient(cluster);

  @Test
  void limitsHoldOfReaderThatDoesNotCatchUp() {
    commitRecords(/* count= */ 60);
    SimulatedNode reader = cluster.getNode("reader-1");
    var _ =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ReadEntries && sent.senderId().equals(reader.getId()));
    reader.kill();
    reader.start();
    cluster.runFor(Duration.ofMillis(500));
    TrimHold hold = reader.getHealth().reader().trimHold();
    assertThat(hold.logOffset()).isPositive();

    commitRecords(2 * MAX_HELD_ENTRY_COUNT);

    assertThat(getTrimOffset()).isGreaterThan(hold.logOffset());
  }

  @Test
  void limitsLease() {
    commitRecords(/* count= */ 2);
    sendLease(/* offset= */ 1);

    commitRecords(2 * MAX_HELD_ENTRY_COUNT);

    assertThat(cluster.getLogOracle().getEndOffset() - getTrimOffset())
        .isEqualTo(MAX_HELD_ENTRY_COUNT);
  }

  @Test
  void countsNoOffsetOfGap() {
    commitRecords(/* count= */ 2);
    sendLease(/* offset= */ 2);
    long startOffset = 100 * MAX_HELD_ENTRY_COUNT;
    sendToLayoutNodes(id -> new AdvanceRequest(id, startOffset));
    cluster.waitUntil(() -> cluster.getLayout().startOffset() >= startOffset, RECOVERY_TIMEOUT);

    commitRecords(MAX_HELD_ENTRY_COUNT / 2);

    assertThat(cluster.getNode("reader-0").getMetric("checkpoint_start_offset"))
        .isGreaterThan(startOffset);
    assertThat(getTrimOffset()).isEqualTo(2);
  }

  private void commitRecords(int count) {
    for (int index = 0; index < count; index++) {
      client.commitRecord(0, /* sizeBytes= */ 1000);
      cluster.runFor(Duration.ofMillis(10));
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void sendLease(long offset) {
    sendToLayoutNodes(id -> new TrimLease(id, offset, Duration.ofSeconds(15).toMillis()));
  }

  private void sendToLayoutNodes(LongFunction<Message> request) {
    for (SimulatedNode node : cluster.getNodes(Role.LAYOUT)) {
      var _ = cluster.getOperator().sendRequest(node.getId(), request);
    }
  }

  private long getTrimOffset() {
    return cluster.getReplicas(0).getFirst().getHealth().storage().trimOffset();
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ 20_000,
            defaults.maxReplayBytes(),
            defaults.stepBytes(),
            defaults.minBytesPerSecond(),
            /* takeoverDelayNanos= */ Duration.ofMillis(100).toNanos(),
            /* minTrimDelayNanos= */ 0,
            MAX_HELD_ENTRY_COUNT);
    return spec.withSettings(spec.settings().withCheckpoints(checkpoints));
  }
}
