package io.sealstore.tools.warmup;

import java.time.Duration;

/**
 * Decides when a warm-up may run and how long it delays readiness. One thread records the ticks,
 * and any may query.
 */
final class WarmUpPolicy {
  static final Duration TICK = Duration.ofMillis(500);

  /** A load balancer must find a gateway within a minute after all nodes have restarted. */
  static final Duration MAX_READINESS_DELAY = Duration.ofSeconds(45);

  /** A node that is busy for this long carries traffic. */
  static final Duration MIN_TRAFFIC_DURATION = Duration.ofSeconds(3);

  /** Longer than a failover, at whose end the node needs its CPU most. */
  static final Duration IDLE_TIME_AFTER_TRAFFIC = Duration.ofSeconds(10);

  /** Below the share of a saturated loop that competes with a warm-up for one CPU. */
  private static final Duration MAX_IDLE_CPU_TIME = TICK.dividedBy(5);

  /**
   * 4 MB/s. A storage node that serves restores needs its CPUs for its disk threads and the kernel,
   * and a loop that competes with a warm-up for them looks idle.
   */
  private static final long MAX_IDLE_SENT_BYTES = 2_000_000;

  private Duration age = Duration.ZERO;
  private Duration busyTime = Duration.ZERO;
  private Duration idleTime = Duration.ZERO;
  private boolean hasSeenTraffic;
  private volatile boolean isWarmUpAllowed;
  private volatile boolean isReadinessDelayed = true;

  /**
   * Records the node's last {@link #TICK}.
   *
   * @param loopCpuTime how long its event loop has computed
   * @param sentBytes what it has sent to other nodes and clients
   * @param areRolesReady false while the node starts or recovers, which must not become slower
   */
  void recordTick(Duration loopCpuTime, long sentBytes, boolean areRolesReady) {
    boolean isBusy =
        loopCpuTime.compareTo(MAX_IDLE_CPU_TIME) > 0 || sentBytes > MAX_IDLE_SENT_BYTES;
    age = age.plus(TICK);
    busyTime = areRolesReady && isBusy ? busyTime.plus(TICK) : Duration.ZERO;
    idleTime = areRolesReady && !isBusy ? idleTime.plus(TICK) : Duration.ZERO;
    hasSeenTraffic |= busyTime.compareTo(MIN_TRAFFIC_DURATION) >= 0;
    isWarmUpAllowed = idleTime.compareTo(hasSeenTraffic ? IDLE_TIME_AFTER_TRAFFIC : TICK) >= 0;
    isReadinessDelayed = age.compareTo(MAX_READINESS_DELAY) < 0;
  }

  boolean isWarmUpAllowed() {
    return isWarmUpAllowed;
  }

  /** Once false, it stays false. */
  boolean isReadinessDelayed() {
    return isReadinessDelayed;
  }
}
