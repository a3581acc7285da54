package io.sealstore.tools.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.server.NodeServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs {@link WarmUpRound}s until the JIT compiler has little left to do. The node serves from its
 * start regardless, and a round runs only while the node is idle.
 */
public final class WarmUp {
  /** The environment variable that disables the warm-up with {@code false}. */
  public static final String VARIABLE_NAME = "SEALSTORE_WARM_UP";

  /** The gauge that is 1 until the warm-up has ended. */
  public static final String PENDING_GAUGE_NAME = "process_warm_up_pending";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final String READINESS_NAME = "warm_up";
  private static final long MIN_HEAP_BYTES = 1L << 30;
  private static final int MAX_ROUND_COUNT = 12;

  /** A round during which the compiler works for a smaller share of the time is the last. */
  private static final double MIN_COMPILATION_SHARE = 0.3;

  private final ClusterConfig cluster;
  private final NodeConfig node;
  private final WarmUpPolicy policy = new WarmUpPolicy();
  private volatile boolean isPending;

  private WarmUp(ClusterConfig cluster, NodeConfig node, boolean isPending) {
    this.cluster = cluster;
    this.node = node;
    this.isPending = isPending;
  }

  /**
   * Starts the warm-up of {@code node}, unless it is disabled, useless or too large for the heap or
   * the limit of file descriptors.
   */
  public static WarmUp startWarmUp(ClusterConfig cluster, NodeConfig node) {
    boolean isNeeded =
        parseSetting(System.getenv(VARIABLE_NAME))
            && !node.roles().equals(List.of(Role.LAYOUT))
            && NodeServer.hasWarmUpDescriptors()
            && Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES;
    var warmUp = new WarmUp(cluster, node, isNeeded);
    if (isNeeded) {
      Thread.ofPlatform().daemon().name("warm-up").start(warmUp::runWarmUp);
    }
    return warmUp;
  }

  /** Observes an incarnation of the node and adds two gauges. Must run on its event loop. */
  public void attachTo(NodeContext context) {
    Environment environment = context.environment();
    Metrics metrics = environment.getMetrics();
    metrics.setGauge(PENDING_GAUGE_NAME, "1 until the warm-up has ended", () -> isPending ? 1 : 0);
    metrics.setReadinessGauge(
        READINESS_NAME,
        "The warm-up has ended, or the process has run for %d s"
            .formatted(WarmUpPolicy.MAX_READINESS_DELAY.toSeconds()),
        () -> !isPending || !policy.isReadinessDelayed());
    scheduleTick(environment);
  }

  private void scheduleTick(Environment environment) {
    if (isPending) {
      Duration startCpuTime = getThreadCpuTime();
      long startSentBytes = getSentBytes(environment);
      environment.schedule(
          WarmUpPolicy.TICK.toNanos(),
          () -> {
            policy.recordTick(
                getThreadCpuTime().minus(startCpuTime),
                getSentBytes(environment) - startSentBytes,
                areRolesReady(environment));
            scheduleTick(environment);
          });
    }
  }

  private void runWarmUp() {
    try {
      waitUntilAllowed();
      long startNanos = System.nanoTime();
      var round = new WarmUpRound(cluster, node, WarmUpRound.PHASES, policy::isWarmUpAllowed);
      int roundCount = 0;
      for (boolean isCompiled = false; !isCompiled && roundCount < MAX_ROUND_COUNT; ) {
        try {
          isCompiled = measureCompilationShare(round) < MIN_COMPILATION_SHARE;
          roundCount++;
          // The heap never shrinks, so garbage must not accumulate. The launcher makes this
          // concurrent.
          System.gc();
        } catch (CancellationException _) {
          waitUntilAllowed();
        }
      }
      LOG.info(
          "Warmed up with roundCount={} in durationMillis={}",
          roundCount,
          NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (IOException | ExecutionException | InterruptedException | RuntimeException e) {
      LOG.warn("The warm-up failed, so the first requests will be slow", e);
    } finally {
      isPending = false;
    }
  }

  private void waitUntilAllowed() throws InterruptedException {
    while (!policy.isWarmUpAllowed()) {
      Thread.sleep(WarmUpPolicy.TICK.dividedBy(5));
    }
  }

  private static double measureCompilationShare(WarmUpRound round)
      throws IOException, InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    long startCompilationMillis = getCompilationMillis();
    long successCount = round.runRound();
    long compilationMillis = getCompilationMillis() - startCompilationMillis;
    long durationMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    LOG.debug(
        "Ran a round with successCount={} durationMillis={} compilationMillis={}",
        successCount,
        durationMillis,
        compilationMillis);
    return (double) compilationMillis / durationMillis;
  }

  private static boolean areRolesReady(Environment environment) {
    return environment.getMetrics().collectSamples().stream()
        .filter(Metrics.Sample::isUnmetCondition)
        .allMatch(sample -> sample.name().startsWith(READINESS_NAME));
  }

  private static long getSentBytes(Environment environment) {
    return environment.getMetrics().collectSamples().stream()
        .filter(sample -> sample.name().equals("transport_sent_bytes_total"))
        .mapToLong(Metrics.Sample::value)
        .sum();
  }

  private static long getCompilationMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }

  private static Duration getThreadCpuTime() {
    return Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
  }

  static boolean parseSetting(@Nullable String text) {
    return switch (text) {
      case null -> true;
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new IllegalArgumentException(
              VARIABLE_NAME + "=\"" + text + "\" is neither true nor false");
    };
  }
}
