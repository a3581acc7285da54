package io.sealstore.simulator;

import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One slow or missing replica does not lengthen the log that a restart would replay. */
class SlowWriterScenarioTest {
  /** About 8 s of the load, as at full size. */
  private static final int INTERVAL_BYTES = 2_500_000;

  private static final double MAX_INTERVALS = 2.1;

  @AutoClose
  private final SimulatedCluster cluster =
      SmallDiskClusters.createCluster(createSpec(), SimulatedDirectory.SECTOR_BYTES);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void boundsReplayBesideReplicaThatLags(int slowIndex) {
    assertBoundedReplay(
        slowIndex,
        slowId ->
            cluster
                .getNetwork()
                .holdMessages(sent -> sent.receiverId().equals(slowId))
                .setDelay(Duration.ofMillis(1500).toNanos()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void boundsReplayBesideReplicaThatUploadsSlowly(int slowIndex) {
    assertBoundedReplay(
        slowIndex,
        slowId ->
            cluster
                .getNetwork()
                .holdMessages(
                    sent -> sent.message() instanceof FileData && sent.senderId().equals(slowId))
                .setDelay(Duration.ofMillis(900).toNanos()));
  }

  @Test
  void boundsReplayWithoutFirstReplica() {
    assertBoundedReplay(0, slowId -> cluster.getNode(slowId).kill());
  }

  private void assertBoundedReplay(int slowIndex, Consumer<String> fault) {
    cluster.startNodes();
    cluster.waitUntilServing();
    var client = new ScenarioClient(cluster);
    SimulatedNode healthy = cluster.getNodes(Role.READER).get(1 - slowIndex);
    long maxReplayBytes = 0;
    for (int index = 0; index < 8 * RECORD_COUNT; index++) {
      if (index == 2 * RECORD_COUNT) {
        fault.accept(cluster.getNodes(Role.READER).get(slowIndex).getId());
      }
      client.commitRecord(index % RECORD_COUNT, RECORD_BYTES);
      cluster.runFor(COMMIT_INTERVAL);
      maxReplayBytes = Math.max(maxReplayBytes, healthy.getMetric("checkpoint_replay_bytes"));
    }

    assertThat((double) maxReplayBytes / INTERVAL_BYTES).isBetween(1.0, MAX_INTERVALS);
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ INTERVAL_BYTES,
            /* maxReplayBytes= */ INTERVAL_BYTES,
            /* stepBytes= */ 16 << 10,
            /* minBytesPerSecond= */ 32 << 10,
            defaults.takeoverDelayNanos(),
            defaults.minTrimDelayNanos());
    return spec.withSettings(
        spec.settings().withCheckpoints(checkpoints).withReaderMemoryLimit(Long.MAX_VALUE));
  }
}
