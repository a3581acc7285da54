package io.sealstore.server;

import com.sun.management.OperatingSystemMXBean;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.log.StagingSettings;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.storage.StorageSettings;
import io.sealstore.protocol.Role;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The sizes and timeouts of all roles. Only the simulator and tests use tiny sizes. */
public record NodeSettings(
    LayoutSettings layout,
    StorageSettings storage,
    ReaderSettings reader,
    GatewaySettings gateway) {
  public static final NodeSettings DEFAULT =
      new NodeSettings(
          LayoutSettings.DEFAULT,
          StorageSettings.DEFAULT,
          ReaderSettings.DEFAULT,
          GatewaySettings.DEFAULT);

  private static final String MEMORY_LIMIT_PROPERTY = "sealstore.readerMemoryLimitMiB";

  private static final long READER_HEAP_BYTES = 2L << 30;
  private static final long MARGIN_BYTES = 512 << 20;

  /** During a checkpoint, the counters and the other replay tables can double in size. */
  private static final int COUNTER_HEAP_DIVISOR = 4;

  /** Returns the settings of {@code nodeId} in {@code cluster}, on this machine or container. */
  public static NodeSettings createForNode(ClusterConfig cluster, String nodeId) {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return createForNode(cluster, nodeId, totalBytes, new HostMemory(Path.of("/")));
  }

  static NodeSettings createForNode(
      ClusterConfig cluster, String nodeId, long totalBytes, HostMemory memory) {
    Executor populator =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("populator").factory());
    int readerCount = countHostReaders(cluster, nodeId);
    long limitBytes =
        computeMemoryLimitBytes(totalBytes, readerCount, System.getProperty(MEMORY_LIMIT_PROPERTY));
    ReaderSettings reader =
        DEFAULT
            .reader
            .withMemory(
                DEFAULT
                    .reader
                    .store()
                    .withPopulator(populator::execute)
                    .withMaxMemory(() ->
                        computeMaxStoreBytes(
                            totalBytes,
                            Runtime.getRuntime().totalMemory(),
                            limitBytes,
                            readerCount,
                            memory::readAvailableBytes)),
                limitBytes)
            .withCounterLimit(Runtime.getRuntime().maxMemory() / COUNTER_HEAP_DIVISOR);
    return new NodeSettings(DEFAULT.layout, DEFAULT.storage, reader, DEFAULT.gateway)
        .withCluster(cluster);
  }

  public NodeSettings withReaderMemoryLimit(long limitBytes) {
    return new NodeSettings(layout, storage, reader.withMemoryLimit(limitBytes), gateway);
  }

  public NodeSettings withReaderCacheSize(long cacheBytes) {
    return new NodeSettings(layout, storage, reader.withCacheSize(cacheBytes), gateway);
  }

  public NodeSettings withCheckpoints(CheckpointSettings checkpoints) {
    return new NodeSettings(layout, storage, reader.withCheckpoints(checkpoints), gateway);
  }

  /** Applies the bind interval and the log capacity of {@code cluster}. */
  public NodeSettings withCluster(ClusterConfig cluster) {
    Duration interval = cluster.resolveBindInterval();
    StagingSettings staging =
        interval.isZero() ? StagingSettings.OFF : StagingSettings.ofInterval(interval.toNanos());
    long capacityMib = Objects.requireNonNullElse(cluster.logCapacityMib(), 0);
    return withStaging(staging).withLogCapacity(capacityMib << 20);
  }

  public NodeSettings withFileSystemShare(int nodeCount) {
    return new NodeSettings(
        layout, storage.withFiles(storage.files().withShareCount(nodeCount)), reader, gateway);
  }

  public NodeSettings withLogCapacity(long sizeBytes) {
    return new NodeSettings(
        layout, storage.withFiles(storage.files().withCapacity(sizeBytes)), reader, gateway);
  }

  public NodeSettings withStaging(StagingSettings staging) {
    return new NodeSettings(layout, storage, reader, gateway.withStaging(staging));
  }

  static int countHostReaders(ClusterConfig cluster, String nodeId) {
    String host = cluster.getNode(nodeId).address().host();
    return (int)
        cluster.nodes().stream()
            .filter(node -> node.hasRole(Role.READER) && node.address().host().equals(host))
            .count();
  }

  /**
   * A store within {@code limitBytes} always fits, with its old versions and free blocks. It may
   * exceed its share of a host with several readers only while the host has memory available.
   */
  static long computeMaxStoreBytes(
      long totalBytes,
      long heapBytes,
      long limitBytes,
      int readerCount,
      LongSupplier availableBytes) {
    int shareCount = readerCount > 1 && availableBytes.getAsLong() < MARGIN_BYTES ? readerCount : 1;
    return Math.max(
        (totalBytes - MARGIN_BYTES) / shareCount - heapBytes,
        limitBytes + limitBytes / 4 + MARGIN_BYTES);
  }

  /** The rest of {@code totalBytes} is for the undo log, free blocks, buffers and other roles. */
  static long computeMemoryLimitBytes(
      long totalBytes, int readerCount, @Nullable String configuredMiB) {
    if (configuredMiB == null) {
      return Math.max(totalBytes / 5, totalBytes * 7 / 10 - READER_HEAP_BYTES)
          / Math.max(1, readerCount);
    }
    if (!configuredMiB.matches("[1-9][0-9]{0,8}")) {
      throw new IllegalArgumentException(
          MEMORY_LIMIT_PROPERTY + "=" + configuredMiB + " is not an integer from 1 to 999999999");
    }
    return Long.parseLong(configuredMiB) << 20;
  }
}
