package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.simulator.fault.FaultInjector;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.workload.Workload;
import io.sealstore.transaction.standby.RoleChanges;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A random pair under the random workload, with random faults in both clusters, cut links and
 * interrupted switchovers. The oracles check one history across both, and that their logs are
 * equal.
 */
class StandbyFaultTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("standby.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("standby.seedCount", 12));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsOneHistory(long seed) {
    var simulation = new Simulation(seed);
    var roundTrip = Duration.ofMillis(simulation.drawLogUniform(1, 100));
    try (var pair = new SimulatedPair(simulation, ClusterSpec.drawSpec(simulation), roundTrip)) {
      var workload = Workload.startWorkload(pair.first);
      pair.first.runFor(Duration.ofMillis(simulation.drawLogUniform(10, 3000)));
      workload.stopOperations();
      pair.startStandby();
      workload.resumeOperations();
      runFaults(pair);
      pair.first.pollUntil(
          "a cluster is the primary",
          () -> pair.first.getLayout().isPrimary() || pair.second.getLayout().isPrimary());
      workload.stopOperations();
      pair.switchOver(pair.first.getLayout().isPrimary() ? pair.second : pair.first);
      workload.finishWorkload();
      for (SimulatedCluster cluster : List.of(pair.first, pair.second)) {
        long endOffset = cluster.getLogOracle().getHistoryEndOffset();
        cluster.pollUntil(
            "the standby catches up", () -> cluster.getLogOracle().getEndOffset() >= endOffset);
        new ConvergenceCheck(cluster).waitUntilConverged();
      }
    }
    assertThat(simulation.getPathCounts().getOrDefault("failed_remote_connections", 0L)).isZero();
    assertThat(simulation.getPathCounts().getOrDefault("reader_divergences_total", 0L)).isZero();
  }

  /** The faults begin just after the handover, or precede the attempts at one. */
  private static void runFaults(SimulatedPair pair) {
    Simulation simulation = pair.first.getSimulation();
    SimulatedCluster standby = pair.first.getLayout().isPrimary() ? pair.second : pair.first;
    if (simulation.drawBoolean(0.6)) {
      var _ =
          standby.tryPollUntil(
              () -> pair.startSwitchover(standby) instanceof RoleChanges.ChangePrimary,
              Duration.ofSeconds(4));
    }
    List<FaultInjector> injectors =
        Stream.of(pair.first, pair.second)
            .filter(_ -> simulation.drawBoolean(0.7))
            .map(cluster -> FaultInjector.startFaults(cluster, /* exceedsTolerance= */ false))
            .toList();
    Runnable healLink = simulation.drawBoolean(0.3) ? pair.cutLink() : () -> {};
    for (int count = 0; count < 25; count++) {
      standby.runFor(Duration.ofMillis(simulation.drawLogUniform(20, 500)));
      var _ = pair.startSwitchover(simulation.drawElement(List.of(pair.first, pair.second)));
      pair.first.getFileOracle().checkCopies();
      pair.second.getFileOracle().checkCopies();
    }
    injectors.forEach(FaultInjector::stopFaults);
    healLink.run();
  }
}
