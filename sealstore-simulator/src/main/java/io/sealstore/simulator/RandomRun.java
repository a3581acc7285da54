package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.fault.FaultInjector;
import io.sealstore.simulator.fault.LastingFaults;
import io.sealstore.simulator.fault.ReaderFaults;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.ValueFormat;
import io.sealstore.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** One seed: a random cluster and workload under random faults, and then without faults. */
public final class RandomRun {
  private static final double BEYOND_TOLERANCE_RATE = 0.04;
  private static final double CLOCK_DRIFT_RATE = 0.3;
  private static final double FAULTY_BOOTSTRAP_RATE = 0.05;
  private static final double FORMER_LOG_RATE = 0.1;
  private static final double LASTING_FAULT_RATE = 0.3;
  private static final int NAMED_FEED_PERIOD = 4;
  private static final int OVERTAKEN_RESTORE_PERIOD = 10;
  private static final int COUNTER_LIMIT_PERIOD = 21;
  private static final Duration STABLE_EPOCH_DURATION = Duration.ofMillis(1500);

  private static final Duration BOOTSTRAP_REMEDY_DELAY = Duration.ofSeconds(20);

  private static final long FILE_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private RandomRun() {}

  /**
   * Returns the finished simulation of {@code seed}.
   *
   * @throws io.sealstore.simulator.runtime.OracleFailure if an event violates a property
   * @throws io.sealstore.simulator.runtime.SimulationFailure if the run does not end correctly
   */
  public static Simulation runSeed(long seed) {
    return runSeed(new Simulation(seed), _ -> {});
  }

  /** Passes the cluster to {@code setUp} before the nodes start, so that it can add observers. */
  public static Simulation runSeed(Simulation simulation, Consumer<SimulatedCluster> setUp) {
    ClusterSpec spec = ClusterSpec.drawSpec(simulation);
    if (simulation.isTracing()) {
      simulation.writeTrace(ValueFormat.formatValue(spec));
    }
    try (var cluster = new SimulatedCluster(simulation, spec)) {
      if (simulation.drawBoolean(FORMER_LOG_RATE)) {
        startAfterFormerLog(cluster);
      }
      cluster.getNodes().forEach(SimulatedNode::allowEmptyingOfDiskWithoutId);
      setUp.accept(cluster);
      if (simulation.drawBoolean(CLOCK_DRIFT_RATE)) {
        simulation.countPath("fault_clock_drift", 1);
        for (SimulatedNode node : cluster.getNodes()) {
          node.getHost().setClockRate(simulation.getRandom().nextDouble(0.75, 1.33));
        }
      }
      cluster.startNodes();
      if (!simulation.drawBoolean(FAULTY_BOOTSTRAP_RATE)) {
        cluster.waitUntilServing();
      }
      runFaults(cluster, simulation.drawBoolean(BEYOND_TOLERANCE_RATE));
    }
    // No random fault changes memory, so a reload would hide a bug in replay or in a reader's
    // files.
    long divergenceCount = simulation.getPathCounts().getOrDefault("reader_divergences_total", 0L);
    if (divergenceCount > 0) {
      throw simulation.createFailure(
          Property.SAME_PREFIX.createViolation(
              "readers reloaded divergenceCount=" + divergenceCount + " times"));
    }
    return simulation;
  }

  /**
   * Nodes without a disk can be paused while the cluster is created anew, and resume at any time.
   */
  private static void startAfterFormerLog(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    simulation.countPath("fault_former_log", 1);
    List<SimulatedNode> pausedNodes =
        cluster.getNodes().stream()
            .filter(node -> !node.hasRole(Role.STORAGE) && !node.hasRole(Role.LAYOUT))
            .filter(_ -> simulation.drawBoolean(0.5))
            .toList();
    FormerLogs.runFormerLog(cluster, pausedNodes);
    for (SimulatedNode node : pausedNodes) {
      simulation.schedule(MILLISECONDS.toNanos(simulation.drawLogUniform(1, 1500)), node::resume);
    }
  }

  private static void runFaults(SimulatedCluster cluster, boolean exceedsTolerance) {
    Simulation simulation = cluster.getSimulation();
    var workload = Workload.startWorkload(cluster);
    if (simulation.getSeed() % NAMED_FEED_PERIOD == 0) {
      workload.addNamedFeed();
    }
    var injector = FaultInjector.startFaults(cluster, exceedsTolerance);
    if (!exceedsTolerance) {
      checkFilesRepeatedly(cluster);
    }
    cluster.runFor(Duration.ofMillis(simulation.drawLogUniform(1500, 12_000)));
    injector.stopFaults();
    scheduleBootstrapRemedy(cluster);
    if (exceedsTolerance && waitForHealingOrRefusal(cluster)) {
      simulation.countPath("run_unhealed_beyond_tolerance", 1);
      return;
    }
    checkHealing(cluster, workload);
    if (simulation.drawBoolean(LASTING_FAULT_RATE)) {
      workload.resumeOperations();
      Runnable repair = new LastingFaults(cluster).startFaults();
      workload.waitUntilCommitsResume();
      cluster.pollUntil("the epoch stops changing", () -> isEpochStable(cluster));
      workload.waitUntilCommitsResume();
      repair.run();
      checkHealing(cluster, workload);
    }
    if (!exceedsTolerance && cluster.getLayout().tolerance() > 0) {
      mountFormerDisk(cluster, simulation.drawElement(cluster.getNodes(Role.STORAGE)));
    }
    if (!exceedsTolerance && simulation.getSeed() % OVERTAKEN_RESTORE_PERIOD == 0) {
      overtakeRestore(cluster, workload);
    }
    if (!exceedsTolerance && simulation.getSeed() % COUNTER_LIMIT_PERIOD == 0) {
      workload.resumeOperations();
      new ReaderFaults(cluster).exceedCounterLimit();
      checkHealing(cluster, workload);
    }
  }

  /** Empties each unreadable disk for which the bootstrap still waits, as the manual says. */
  static void scheduleBootstrapRemedy(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    for (SimulatedNode node : cluster.getNodes(Role.STORAGE)) {
      if (isUnreadableBeforeBootstrap(cluster, node)) {
        simulation.schedule(
            BOOTSTRAP_REMEDY_DELAY.toNanos(),
            () -> {
              if (isUnreadableBeforeBootstrap(cluster, node)
                  && !node.getHealth().storage().isStorageReady()) {
                simulation.countPath("node_replaced_disks_before_bootstrap", 1);
                node.replaceDirectory(new SimulatedDirectory(simulation));
                node.start();
              }
            });
      }
    }
  }

  private static boolean isUnreadableBeforeBootstrap(SimulatedCluster cluster, SimulatedNode node) {
    SimulatedDirectory directory = node.getDirectory();
    // An unreadable log file costs the start record only together with a second damage.
    return !cluster.getLayout().isBootstrapped()
        && (directory.hasUnreadableSector(name -> name.matches("storage\\.(state|progress2?)"))
            || (directory.hasUnreadableSector(name -> name.endsWith(".log"))
                && directory.countDamages(name -> name.matches(".*\\.(log|progress2?)")) > 1));
  }

  private static void overtakeRestore(SimulatedCluster cluster, Workload workload) {
    var faults = new ReaderFaults(cluster);
    List<SimulatedNode> readers = faults.listRestoreCandidates();
    if (!readers.isEmpty()) {
      workload.resumeOperations();
      faults.overtakeRestore(cluster.getSimulation().drawElement(readers));
      checkHealing(cluster, workload);
    }
  }

  private static void checkFilesRepeatedly(SimulatedCluster cluster) {
    cluster.getFileOracle().checkCopies();
    cluster
        .getSimulation()
        .schedule(FILE_CHECK_INTERVAL_NANOS, () -> checkFilesRepeatedly(cluster));
  }

  /** Among the other faults, the cluster is too rarely fully replicated for this one. */
  private static void mountFormerDisk(SimulatedCluster cluster, SimulatedNode node) {
    node.copyFormerDirectory()
        .ifPresent(directory -> {
          node.replaceDirectory(directory);
          node.start();
          new ConvergenceCheck(cluster).waitUntilConverged();
        });
  }

  private static void checkHealing(SimulatedCluster cluster, Workload workload) {
    workload.finishWorkload();
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  private static boolean isEpochStable(SimulatedCluster cluster) {
    long epoch = cluster.getLayout().epoch();
    cluster.runFor(STABLE_EPOCH_DURATION);
    return cluster.getLayout().epoch() == epoch;
  }

  /** Returns true if the cluster refuses to heal and its status says that disks are lost. */
  private static boolean waitForHealingOrRefusal(SimulatedCluster cluster) {
    cluster.pollUntil(
        "the cluster heals or the status asks for the original disks",
        () ->
            cluster.isFullyReplicated()
                || cluster.fetchStatus().stream()
                    .flatMap(status -> status.problems().stream())
                    .anyMatch(problem -> problem.remedy().contains("original disks")));
    return !cluster.isFullyReplicated();
  }
}
