package io.sealstore.tools.local;

import com.sun.management.OperatingSystemMXBean;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Divides one machine among the nodes of a local cluster: each JVM would assume it is alone. */
final class JvmSizing {
  /** The rest is for the readers' records, which are outside the heap, and for the clients. */
  private static final double HEAP_FRACTION = 0.4;

  private static final long MIN_SHARE_MEBIBYTES = 128;
  private static final long MAX_SHARE_MEBIBYTES = 512;

  /** A reader's replay tables can double during a checkpoint, to 620 MB. */
  private static final long MIN_HEAP_LIMIT_MEBIBYTES = 2048;

  /** As in {@code bin/sealstore}. */
  private static final long YOUNG_GENERATION_MEBIBYTES = 320;

  private JvmSizing() {}

  /** Returns the JVM options of {@code node}, separated by spaces. */
  static String getJvmOptions(ClusterConfig config, NodeConfig node) {
    long memoryMebibytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    int totalShares = config.nodes().stream().mapToInt(JvmSizing::getHeapShares).sum();
    long shareMebibytes =
        Math.clamp(
            (long) (memoryMebibytes * HEAP_FRACTION / totalShares),
            MIN_SHARE_MEBIBYTES,
            MAX_SHARE_MEBIBYTES);
    int gcThreadCount =
        Math.clamp(Runtime.getRuntime().availableProcessors() / config.nodes().size(), 1, 2);
    long targetMebibytes = shareMebibytes * getHeapShares(node);
    long initialMebibytes = YOUNG_GENERATION_MEBIBYTES + targetMebibytes / 2;
    return String.join(
        " ",
        // Unlike -Xms, this yields to a lower -Xmx of the user.
        String.format(
            Locale.ROOT,
            "-XX:InitialRAMPercentage=%.4f",
            Math.min(100, 100.0 * initialMebibytes / memoryMebibytes)),
        "-Xmx" + Math.max(MIN_HEAP_LIMIT_MEBIBYTES, 2 * targetMebibytes) + "m",
        "-XX:ConcGCThreads=" + gcThreadCount,
        "-XX:ParallelGCThreads=" + gcThreadCount,
        "-XX:CICompilerCount=2");
  }

  private static int getHeapShares(NodeConfig node) {
    return node.roles().stream()
        .mapToInt(role ->
            switch (role) {
              case LAYOUT, SEQUENCER -> 1;
              case STORAGE, READER -> 2;
              case GATEWAY -> 3;
            })
        .sum();
  }
}
