package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts random faults of disks. Each method returns the action that ends its fault, or null if the
 * fault is not possible now.
 */
final class DiskFaults {
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final LossBudget budget;
  private final boolean exceedsTolerance;
  private final Map<String, SimulatedDirectory> backupsByNode = new HashMap<>();

  /** If {@code exceedsTolerance}, any number of disks can be emptied. */
  DiskFaults(SimulatedCluster cluster, boolean exceedsTolerance) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.budget = new LossBudget(cluster);
    this.exceedsTolerance = exceedsTolerance;
  }

  static boolean hasDisk(SimulatedNode node) {
    return (node.hasRole(Role.STORAGE) || node.hasRole(Role.LAYOUT)) && !node.hasForeignDirectory();
  }

  void releaseRepairedNodes() {
    budget.releaseRepairedNodes();
  }

  /** Copies the disk of {@code node}, to which {@link #restoreBackup} rolls it back. */
  void takeBackup(SimulatedNode node) {
    if (hasDisk(node)) {
      backupsByNode.put(node.getId(), node.getDirectory().createCopy());
    }
  }

  Runnable slowDisk(SimulatedNode node) {
    node.setDiskLatency(MILLISECONDS.toNanos(simulation.drawLogUniform(10, 1500)));
    return () -> node.setDiskLatency(cluster.getSpec().diskLatencyNanos());
  }

  Runnable fillDisk(SimulatedNode node) {
    SimulatedDirectory directory = node.getDirectory();
    long minFreeBytes = cluster.getSpec().settings().storage().files().minFreeBytes();
    directory.limitFreeBytes(
        simulation.drawBoolean(0.2) ? 0 : simulation.getRandom().nextLong(3 * minFreeBytes));
    return directory::removeSpaceLimit;
  }

  Runnable crashInTask(SimulatedNode node) {
    SimulatedDirectory directory = node.getDirectory();
    directory.crashBeforeOperation(
        simulation.getRandom().nextInt(1, 12),
        simulation.drawBoolean(0.7) ? node::losePower : node::kill);
    return () -> {
      directory.cancelCrash();
      node.start();
    };
  }

  /** A failed fsync loses nothing that was acknowledged, so it can hit any number of disks. */
  Runnable failSync(SimulatedNode node) {
    SimulatedDirectory directory = node.getDirectory();
    if (simulation.drawBoolean(0.5)) {
      directory.failNextFlush();
    } else {
      directory.failNextSync();
    }
    return directory::cancelSyncFailure;
  }

  /** Damages up to three files of a running or a stopped node. */
  @Nullable Runnable damageFiles(
      SimulatedNode node, BiConsumer<SimulatedDirectory, Predicate<String>> damage) {
    boolean isStopped = simulation.drawBoolean(0.4);
    if (!(isStopped ? budget.tryChargeReplacement(node) : budget.tryChargeDamage(node))) {
      return null;
    }
    if (isStopped) {
      node.kill();
    }
    for (int count = simulation.getRandom().nextInt(1, 4); count > 0; count--) {
      damage.accept(node.getDirectory(), _ -> true);
    }
    return node::start;
  }

  /** A node does not start with an unreadable state file, so those stay readable. */
  @Nullable Runnable makeSectorsUnreadable(SimulatedNode node) {
    return damageFiles(
        node,
        (directory, _) ->
            directory.makeSectorUnreadable(
                name -> name.matches(".*\\.(log|index|progress2?)|stored-.*")));
  }

  /**
   * Mounts the node's disk of a former log, if it has one. The operator empties it when refused.
   */
  @Nullable Runnable emptyDisk(SimulatedNode node) {
    if (!exceedsTolerance && !budget.tryChargeReplacement(node)) {
      return null;
    }
    // Beyond the tolerance, the disks of a former log could be the majority.
    node.replaceDirectory(
        node.copyFormerDirectory()
            .filter(_ -> !exceedsTolerance && cluster.isFullyReplicated())
            .orElseGet(() -> new SimulatedDirectory(simulation)));
    return node::start;
  }

  @Nullable Runnable restoreBackup(SimulatedNode node) {
    SimulatedDirectory backup = backupsByNode.get(node.getId());
    if (backup == null || !budget.tryChargeReplacement(node)) {
      return null;
    }
    node.replaceDirectory(backup.createCopy());
    return node::start;
  }

  /** The other disk must have the files of each role, or a role would find an empty disk. */
  @Nullable Runnable mountForeignDisk(SimulatedNode node) {
    List<SimulatedNode> sourceNodes =
        cluster.getNodes().stream()
            .filter(source -> !source.equals(node) && hasDisk(source))
            .filter(source -> !source.getDirectory().isDamaged())
            .filter(source ->
                source.getHealth().storage().isStorageReady() || !node.hasRole(Role.STORAGE))
            .filter(source ->
                source.getHealth().layout().storedEpoch() >= 0 || !node.hasRole(Role.LAYOUT))
            .toList();
    if (sourceNodes.isEmpty()) {
      return null;
    }
    SimulatedDirectory ownDirectory = node.getDirectory();
    node.mountForeignDirectory(simulation.drawElement(sourceNodes).getDirectory().createCopy());
    node.start();
    return () -> {
      node.replaceDirectory(ownDirectory);
      node.start();
    };
  }
}
