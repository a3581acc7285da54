package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.storage.StorageSettings;
import io.sealstore.log.storage.file.FileSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.List;

/** Starts clusters whose disks hold only a few checkpoints. */
final class SmallDiskClusters {
  static final int RECORD_COUNT = 500;
  static final int RECORD_BYTES = 4000;

  /** The log grows by one checkpoint in 6 s. At 40M records and 200 MB/s that takes 22 s. */
  static final Duration COMMIT_INTERVAL = Duration.ofMillis(10);

  /** The minimum free space, the reserve file and the two open log files of a node. */
  static final long FIXED_NODE_BYTES = 400 << 10;

  /**
   * Header and padding take a fifth of the simulator's usual files, unlike those of a real node.
   */
  private static final int MAX_FILE_BYTES = 128 << 10;

  private SmallDiskClusters() {}

  static SimulatedCluster startOnSharedFileSystem(
      ClusterSpec spec, double checkpointsPerCopy, boolean hasBudget) {
    return startOnSharedFileSystem(
        spec, checkpointsPerCopy, hasBudget, SimulatedDirectory.SECTOR_BYTES);
  }

  static SimulatedCluster startOnSharedFileSystem(
      ClusterSpec spec, double checkpointsPerCopy, boolean hasBudget, int blockBytes) {
    ClusterSpec fileSpec = withFiles(spec, blockBytes, MAX_FILE_BYTES);
    int shareCount = spec.topology().getNodeIds(Role.STORAGE).size();
    var cluster =
        new SimulatedCluster(
            new Simulation(5),
            fileSpec.withSettings(fileSpec.settings().withFileSystemShare(shareCount)));
    List<SimulatedDirectory> directories =
        cluster.getNodes(Role.STORAGE).stream().map(SimulatedNode::getDirectory).toList();
    long logBytes = (long) (3 * checkpointsPerCopy * RECORD_COUNT * RECORD_BYTES);
    SimulatedDirectory.shareFileSystem(
        directories, logBytes + directories.size() * FIXED_NODE_BYTES);
    if (!hasBudget) {
      // The readers then plan as if the disks were unlimited.
      cluster.holdMessages(DiskBudget.class);
    }
    cluster.startNodes();
    cluster.waitUntilServing();
    return cluster;
  }

  /** Returns a cluster whose nodes have not been started. */
  static SimulatedCluster createCluster(ClusterSpec spec, int blockBytes) {

    return new SimulatedCluster(new Simulation(5), withFiles(spec, blockBytes, MAX_FILE_BYTES));
  }

  static ClusterSpec withFiles(ClusterSpec spec, int blockBytes, int maxFileBytes) {
    var files = new FileSettings(blockBytes, 8 << 10, maxFileBytes, 16 << 10, 64 << 10, 24 << 10);
    var storage =
        new StorageSettings(
            files, 1 << 20, 64 << 10, 64 << 10, 128 << 10, 1 << 20, 4 << 20, 64 << 10);
    NodeSettings settings = spec.settings();
    return spec.withSettings(
        new NodeSettings(settings.layout(), storage, settings.reader(), settings.gateway()));
  }

  static ClusterSpec withCheckpointInterval(ClusterSpec spec, long minLogBytes) {
    return withCheckpointInterval(spec, minLogBytes, /* chunkBytes= */ 16 << 10);
  }

  static ClusterSpec withCheckpointInterval(ClusterSpec spec, long minLogBytes, int chunkBytes) {
    var checkpoints =
        new CheckpointSettings(
            minLogBytes,
            Long.MAX_VALUE,
            chunkBytes,
            32 << 10,
            MILLISECONDS.toNanos(100),
            SECONDS.toNanos(5));
    return spec.withSettings(
        spec.settings().withCheckpoints(checkpoints).withReaderMemoryLimit(Long.MAX_VALUE));
  }
}
