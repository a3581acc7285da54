package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rule 13: wrong clocks of replicas beside replicas that are down or cut off. */
class ReplicaClockScenarioTest extends ClockScenario {
  private static final Duration CLOCK_ERROR = Duration.ofHours(1);
  private static final Duration OUTAGE = Duration.ofSeconds(5);

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void ignoresLastReadingOfStoppedReplica(int sign) {
    startCluster(/* spareCount= */ 1);
    List<String> replicaIds = cluster.getLayout().stripes().getFirst().getNodeIds();
    setClockError(replicaIds.get(2), CLOCK_ERROR.multipliedBy(sign));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode(replicaIds.get(2)).kill();
    cluster.runFor(OUTAGE);
    setClockError(replicaIds.get(1), CLOCK_ERROR.multipliedBy(sign));
    cluster.runFor(Duration.ofSeconds(1));
    commitHold();

    assertExpiresOnTime();
    assertCurrentCommitTimes();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void reportsLatenessThatCutLinkAllowsAndBoundsItByClockError(int sign) {
    startCluster(/* spareCount= */ 0);
    Duration error = Duration.ofSeconds(5);
    setClockError("storage-0", error.multipliedBy(sign));
    var _ = cluster.getNetwork().blockLinks(List.of("gateway-0"), List.of("storage-2"));
    cluster.runFor(Duration.ofSeconds(1));
    commitHold();

    assertExpiresWithin(MAX_LATENESS.plus(error));
    assertThat(cluster.fetchStatus().orElseThrow().problems())
        .anyMatch(problem -> problem.cause().contains("expiry can be late"));
  }

  @Test
  @ExpectedToFail(
      value = "confirmation-by-two-disagreeing-clocks",
      withExceptions = AssertionError.class)
  void keepsTimeOnThreeHostsWithOneDownAndOneWrongClock() {
    startThreeHosts();
    setClockError("node-1", CLOCK_ERROR);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode("node-2").kill();
    cluster.runFor(OUTAGE);
    commitHold();

    assertExpiresOnTime();
  }

  @Test
  @ExpectedToFail(value = "joint-suspension-undetected", withExceptions = AssertionError.class)
  void keepsHoldWhileMostClocksAreAhead() {
    startThreeHosts();
    commitHold();

    List.of("node-1", "node-2").forEach(nodeId -> setClockError(nodeId, CLOCK_ERROR));

    assertExpiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void followsNoMajorityOfWrongClocksAmongThreeRunningReplicasOfFive(int sign) {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(2, 1, 1, 0));
    client = cluster.connectClient().getApi();
    List.of("storage-0", "storage-1")
        .forEach(nodeId -> setClockError(nodeId, CLOCK_ERROR.multipliedBy(sign)));
    commitHold();
    List<String> pausedIds = List.of("storage-3", "storage-4");
    pausedIds.forEach(nodeId -> cluster.getNode(nodeId).pause());

    cluster.runFor(TIME_TO_LIVE.minusMillis(100));
    assertThat(hasHold()).isTrue();
    assertThat(cluster.getLayout().stripes().getFirst().members()).hasSize(3);
    if (sign < 0) {
      // Two slow clocks of three stop log time until the others return.
      pausedIds.forEach(nodeId -> cluster.getNode(nodeId).resume());
      cluster.pollUntil("the repair", cluster::isFullyReplicated);
    }
    cluster.runFor(MAX_LATENESS);
    assertThat(hasHold()).isFalse();
  }
}
