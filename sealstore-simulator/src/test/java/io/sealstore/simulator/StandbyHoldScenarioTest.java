package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.log.Replication.Mode;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A primary keeps the commits that its standby lacks (rule 19). */
class StandbyHoldScenarioTest {
  @AutoClose
  private final SimulatedPair pair =
      new SimulatedPair(
          new Simulation(/* seed= */ 1),
          SmallDiskClusters.withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 64 << 10),
          Duration.ofMillis(80));

  @Test
  void keepsLostCommitsOnFullDisksOfDeposedPrimary() {
    pair.startStandby();
    Runnable healLink = pair.cutLink();
    long firstLostOffset = pair.first.getLogOracle().getEndOffset();
    commitThroughCheckpoints(pair.first);
    pair.failOver(pair.second);
    healLink.run();
    pair.first.pollUntil(
        "the deposition", () -> pair.first.getLayout().getReplication().mode() == Mode.DEPOSED);

    pair.first
        .getNodes(Role.STORAGE)
        .forEach(node -> node.getDirectory().fillFileSystem(/* freeBytes= */ 0));
    pair.first.runFor(Duration.ofSeconds(20));

    DiskSpace disk = pair.first.getNode("storage-0").getHealth().storage().disk();
    assertThat(disk.storedBytes()).isGreaterThan(disk.capacityBytes() * 3 / 4);
    assertThat(getTrimOffset(pair.first)).isLessThanOrEqualTo(firstLostOffset);
  }

  @Test
  void keepsUncopiedCommitsAfterPromotionOfLongRunningStandby() {
    pair.startStandby();
    List<SimulatedNode> nodes =
        Stream.concat(pair.first.getNodes().stream(), pair.second.getNodes().stream()).toList();
    nodes.forEach(SimulatedNode::pause);
    pair.first.runFor(Duration.ofHours(25));
    nodes.forEach(SimulatedNode::resume);
    pair.first.runFor(Duration.ofSeconds(5));
    pair.second.holdMessages(TrimLease.class);
    pair.switchOver(pair.second);
    var _ = pair.cutLink();
    long firstUncopiedOffset = pair.second.getLogOracle().getEndOffset();

    commitThroughCheckpoints(pair.second);

    assertThat(getTrimOffset(pair.second)).isLessThanOrEqualTo(firstUncopiedOffset);
  }

  private static void commitThroughCheckpoints(SimulatedCluster cluster) {
    var client = new ScenarioClient(cluster);
    for (int count = 0; count < 60; count++) {
      client.commitRecord(/* index= */ 0, /* sizeBytes= */ 8000);
      cluster.runFor(Duration.ofMillis(500));
    }
    assertThat(cluster.getNodes(Role.READER))
        .anyMatch(node -> node.getMetric("checkpoint_starts_total") > 1);
  }

  private static long getTrimOffset(SimulatedCluster cluster) {
    return cluster.getNodes(Role.STORAGE).stream()
        .mapToLong(node -> node.getHealth().storage().trimOffset())
        .max()
        .orElseThrow();
  }
}
