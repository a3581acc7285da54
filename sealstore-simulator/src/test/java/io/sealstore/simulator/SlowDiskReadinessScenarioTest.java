package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every node has all roles, and one has a disk that is slow. */
class SlowDiskReadinessScenarioTest {
  private static final Duration SLOW_DISK_LATENCY = Duration.ofMillis(1200);
  private static final Duration STALL_DURATION = Duration.ofSeconds(12);

  @Test
  void keepsSlowIdleSpareReadyInBothRoles() {
    try (var cluster = startCluster(/* nodeCount= */ 4)) {
      SimulatedNode spare = replaceSlowReplica(cluster);
      spare.setDiskTaskDuration(STALL_DURATION);
      int stallCount = 0;

      for (int second = 0; second < 10 * 60; second++) {
        cluster.runFor(Duration.ofSeconds(1));
        stallCount += spare.getHealth().isDiskStalled() ? 1 : 0;
        assertThat(getReadiness(spare)).as("second=%d", second).containsOnly(1L);
      }

      assertThat(stallCount).isPositive();
    }
  }

  @Test
  void failsReadinessOfSlowSpareInBothRolesIfItsDiskHangs() {
    try (var cluster = startCluster(/* nodeCount= */ 4)) {
      SimulatedNode spare = replaceSlowReplica(cluster);
      cluster.runFor(Duration.ofSeconds(40));
      spare.setDiskTaskDuration(Duration.ofHours(1));

      cluster.runFor(Duration.ofSeconds(91));

      assertThat(getReadiness(spare)).containsOnly(0L);
    }
  }

  @Test
  void failsReadinessOfSlowStripeMemberDuringStall() {
    try (var cluster = startCluster(/* nodeCount= */ 3)) {
      SimulatedNode member = cluster.getReplicas(0).getLast();
      var client = new ScenarioClient(cluster);
      member.setDiskLatency(SLOW_DISK_LATENCY.toNanos());
      cluster.pollUntil(
          "the disk counts as slow",
          () -> {
            client.commitRecord(0, 10);
            return member.getHealth().storage().isDiskSlow();
          });
      cluster.runFor(Duration.ofSeconds(10));
      member.setDiskTaskDuration(STALL_DURATION);

      boolean hasStalled =
          cluster.tryPollUntil(() -> member.getHealth().isDiskStalled(), Duration.ofMinutes(2));

      assertThat(hasStalled).isTrue();
      assertThat(cluster.getReplicas(0)).contains(member);
      assertThat(getReadiness(member)).containsOnly(0L);
    }
  }

  private static List<Long> getReadiness(SimulatedNode node) {
    return List.of(node.getMetric("layout_ready"), node.getMetric("storage_ready"));
  }

  private static SimulatedNode replaceSlowReplica(SimulatedCluster cluster) {
    SimulatedNode slowNode = cluster.getReplicas(0).getLast();
    var client = new ScenarioClient(cluster);
    slowNode.setDiskLatency(SLOW_DISK_LATENCY.toNanos());
    cluster.pollUntil(
        "the spare has replaced the slow replica",
        () -> {
          client.commitRecord(0, 10);
          return !cluster.getReplicas(0).contains(slowNode) && cluster.isFullyReplicated();
        });
    return slowNode;
  }

  private static SimulatedCluster startCluster(int nodeCount) {
    List<Topology.Node> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> "node-" + index)
            .map(id -> new Topology.Node(id, List.of(Role.values()), id, /* shard= */ 0))
            .toList();
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    return SimulatedCluster.startCluster(
        1, spec.withTopology(new Topology(spec.topology().clusterId(), 1, 1, 1, nodes)));
  }
}
