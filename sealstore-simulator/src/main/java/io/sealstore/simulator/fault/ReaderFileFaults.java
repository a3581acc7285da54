package io.sealstore.simulator.fault;

import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.Role;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Starts random faults of the readers' files. Those are a cache, so any number of readers can have
 * them. Each method returns the action that ends its fault.
 */
final class ReaderFileFaults {
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final DiskFaults diskFaults;
  private final List<SimulatedDirectory> copies = new ArrayList<>();

  ReaderFileFaults(SimulatedCluster cluster, DiskFaults diskFaults) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.diskFaults = diskFaults;
  }

  /** Restarts every reader, so that reads and commits meet states that are still loading. */
  Runnable restartReaders() {
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    readers.forEach(this::restartReader);
    var delay = Duration.ofMillis(simulation.drawLogUniform(1, 300));
    readers.forEach(reader -> reader.delayDiskQueue(Disk.Queue.SHARD_SCAN, delay));
    return () ->
        readers.forEach(reader -> reader.delayDiskQueue(Disk.Queue.SHARD_SCAN, Duration.ZERO));
  }

  Runnable startFault() {
    SimulatedNode reader = simulation.drawElement(cluster.getNodes(Role.READER));
    if (reader.hasForeignDirectory()) {
      return () -> {};
    }
    copies.add(reader.getDirectory().createCopy());
    List<Function<SimulatedNode, Runnable>> faults =
        List.of(
            diskFaults::slowDisk,
            diskFaults::fillDisk,
            diskFaults::crashInTask,
            diskFaults::failSync,
            node -> damageFile(node, SimulatedDirectory::flipBit),
            node -> damageFile(node, SimulatedDirectory::makeSectorUnreadable),
            node -> damageFile(node, SimulatedDirectory::truncateFile),
            node -> damageFile(node, SimulatedDirectory::removeFile),
            this::replaceFiles);
    return simulation.drawElement(faults).apply(reader);
  }

  private Runnable damageFile(
      SimulatedNode reader, BiConsumer<SimulatedDirectory, Predicate<String>> damage) {
    if (simulation.drawBoolean(0.5)) {
      restartReader(reader);
    }
    damage.accept(reader.getDirectory(), SimulatedDirectory::isCacheFile);
    return () -> {};
  }

  /** The replacements are earlier files of any reader, or this reader's of a former log. */
  private Runnable replaceFiles(SimulatedNode reader) {
    reader.kill();
    reader
        .getDirectory()
        .replaceCacheFiles(
            reader
                .copyFormerDirectory()
                .filter(_ -> simulation.drawBoolean(0.5))
                .orElseGet(() -> simulation.drawElement(copies)));
    return reader::start;
  }

  private void restartReader(SimulatedNode reader) {
    if (simulation.drawBoolean(0.5)) {
      reader.losePower();
    } else {
      reader.kill();
    }
    reader.start();
  }
}
