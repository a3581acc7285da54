package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FullDiskScenarioTest {
  /** Between the space below which only checkpoints are stored and the space that they need. */
  private static final long RESERVE_ONLY_BYTES = 120 << 10;

  @Test
  void refusesCommitsPromptlyServesReadsAndResumes() {
    try (var cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
      cluster.runFor(Duration.ofMillis(500));

      long startNanos = cluster.getSimulation().getNanoTime();
      assertThatThrownBy(() -> client.commitRecord(1, 10))
          .cause()
          .isInstanceOfSatisfying(
              NotAppliedException.class,
              failure ->
                  assertThat(failure.getReason()).isEqualTo(NotAppliedException.Reason.DISK_FULL))
          .hasMessageContaining("storage-0");
      assertThat(cluster.getSimulation().getNanoTime() - startNanos)
          .isLessThan(MILLISECONDS.toNanos(50));
      Key key = Key.of(ScenarioClient.TABLE, "record-0");
      assertThat(cluster.waitForResult(client.getApi().runReadOnly(view -> view.get(key))).value())
          .isPresent();

      cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
      cluster.runFor(Duration.ofSeconds(1));
      client.commitRecord(1, 10);
      assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    }
  }

  @Test
  void trimsBeforeDiskIsFull() {
    try (var cluster =
        SimulatedCluster.startCluster(2, createSpecWithCheckpointInterval(1 << 20))) {
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(900 << 10));
      var client = new ScenarioClient(cluster);

      for (int index = 0; index < 3000; index++) {
        client.commitRecord(index % 4, 1000);
      }

      assertThat(cluster.getReplicas(0)).allMatch(node -> node.getHealth().trimOffset() > 2000);
    }
  }

  @Test
  void trimsFullDiskWithoutOperator() {
    try (var cluster =
        SimulatedCluster.startCluster(3, createSpecWithCheckpointInterval(1 << 30))) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < 500; index++) {
        client.commitRecord(index % 4, 1000);
      }
      SimulatedNode replica = cluster.getReplicas(0).getFirst();

      cluster
          .getReplicas(0)
          .forEach(node -> node.getDirectory().limitFreeBytes(RESERVE_ONLY_BYTES));
      cluster.waitUntil(() -> replica.getHealth().isDiskFull(), RECOVERY_TIMEOUT);
      cluster.waitUntil(() -> !replica.getHealth().isDiskFull(), Duration.ofSeconds(3));
      cluster.runFor(Duration.ofSeconds(1));

      client.commitRecord(0, 1000);
      assertThat(replica.getHealth().trimOffset()).isGreaterThan(500);
    }
  }

  @Test
  void replacesFullMemberOnlyWhileSpareIsLeft() {
    try (var cluster = SimulatedCluster.startCluster(4, ClusterSpec.of(1, 1, 1, 1))) {
      var client = new ScenarioClient(cluster);
      SimulatedNode first = cluster.getReplicas(0).get(0);
      SimulatedNode second = cluster.getReplicas(0).get(1);

      first.getDirectory().limitFreeBytes(0);
      cluster.waitUntil(() -> !cluster.getReplicas(0).contains(first), Duration.ofSeconds(3));
      second.getDirectory().limitFreeBytes(0);
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(cluster.getReplicas(0)).hasSize(3).contains(second);
      assertThat(cluster.getLayout().epoch()).isEqualTo(2);
      client.commitRecord(0, 10);
    }
  }

  private static ClusterSpec createSpecWithCheckpointInterval(long minLogBytes) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    NodeSettings settings = spec.settings();
    ReaderSettings reader = settings.reader();
    var checkpoints =
        new CheckpointSettings(
            minLogBytes, 2 << 10, 128 << 10, MILLISECONDS.toNanos(100), SECONDS.toNanos(5));
    return spec.withSettings(
        new NodeSettings(
            settings.layout(),
            settings.storage(),
            new ReaderSettings(
                reader.replayFormat(),
                reader.store(),
                checkpoints,
                reader.maxReplyBytes(),
                reader.maxQueuedBytes(),
                reader.snapshotRetentionNanos(),
                reader.digestHistorySize(),
                /* memoryLimitBytes= */ Long.MAX_VALUE),
            settings.gateway()));
  }
}
