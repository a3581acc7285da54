package io.sealstore.simulator;

import static io.sealstore.simulator.OnlineOperationsScenarioTest.requestDrain;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The only spare storage node is a former replica that was replaced for its slow disk. */
class SlowSpareScenarioTest {
  private static final Duration SLOW_DISK_LATENCY = Duration.ofMillis(1200);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(70);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 1));

  private final SimulatedNode slowNode = cluster.getReplicas(0).getLast();

  @Test
  void drainsReplicaToSlowSpare() {
    replaceSlowReplica();

    assertDrainCompletes();
  }

  @Test
  void drainsReplicaToSpareWhoseDiskHasRecovered() {
    replaceSlowReplica();
    slowNode.setDiskLatency(cluster.getSpec().diskLatencyNanos());

    assertDrainCompletes();
  }

  @Test
  void drainsReplicaToSpareThatHasRestartedWithFastDisk() {
    replaceSlowReplica();
    slowNode.setDiskLatency(cluster.getSpec().diskLatencyNanos());
    slowNode.kill();
    slowNode.start();

    assertDrainCompletes();
  }

  @Test
  void keepsReportingSpareWhoseDiskStaysSlow() {
    replaceSlowReplica();
    long epoch = cluster.getLayout().epoch();

    boolean hasRecovered =
        cluster.tryPollUntil(
            () -> !slowNode.getHealth().storage().isDiskSlow(), Duration.ofMinutes(3));

    assertThat(hasRecovered).isFalse();
    assertThat(cluster.getLayout().epoch()).isEqualTo(epoch);
  }

  @Test
  void keepsSlowIdleSpareReady() {
    replaceSlowReplica();
    slowNode.setDiskTaskDuration(Duration.ofSeconds(12));

    boolean wasUnready =
        cluster.tryPollUntil(
            () -> slowNode.getMetric("storage_ready") == 0, Duration.ofMinutes(30));

    assertThat(wasUnready).as("wasUnready").isFalse();
  }

  @Test
  void failsReadinessOfSlowSpareWhoseDiskHangs() {
    replaceSlowReplica();
    cluster.runFor(Duration.ofSeconds(40));
    slowNode.setDiskTaskDuration(Duration.ofHours(1));

    cluster.runFor(Duration.ofSeconds(91));

    assertThat(slowNode.getMetric("storage_ready")).isZero();
  }

  /** Each task counts as a stall, but only the periodic rewrite of the state may report one. */
  @Test
  void reportsNoStallForProbeOfSlowIdleSpare() {
    replaceSlowReplica();
    // The log file that follows the last trim is listed in the state, after a backlog of tasks.
    cluster.runFor(Duration.ofSeconds(40));
    slowNode.setDiskTaskDuration(Duration.ofSeconds(12));
    int rewriteCount = 5;
    int stallCount = 0;

    boolean wasStalled = false;
    for (int second = 0; second < 60 * rewriteCount; second++) {
      cluster.runFor(Duration.ofSeconds(1));
      boolean isStalled = slowNode.getHealth().isDiskStalled();
      stallCount += isStalled && !wasStalled ? 1 : 0;
      wasStalled = isStalled;
    }

    assertThat(stallCount).isBetween(1, rewriteCount);
  }

  private void replaceSlowReplica() {
    var client = new ScenarioClient(cluster);
    slowNode.setDiskLatency(SLOW_DISK_LATENCY.toNanos());
    cluster.pollUntil(
        "the spare has replaced the slow replica",
        () -> {
          client.commitRecord(0, 10);
          return !cluster.getReplicas(0).contains(slowNode) && cluster.isFullyReplicated();
        });
  }

  private void assertDrainCompletes() {
    String nodeId = cluster.getReplicas(0).getFirst().getId();

    boolean isDrained =
        cluster.tryPollUntil(
            () -> requestDrain(cluster, nodeId) && cluster.isFullyReplicated(), DRAIN_TIMEOUT);

    assertThat(isDrained).as("isDiskSlow=%s", slowNode.getHealth().storage().isDiskSlow()).isTrue();
    assertThat(cluster.getReplicas(0)).contains(slowNode);
  }
}
