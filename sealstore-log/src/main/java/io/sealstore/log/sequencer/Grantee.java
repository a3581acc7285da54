package io.sealstore.log.sequencer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.AdaptiveTimeout;

/**
 * How long the sequencer waits for the writes of one log client. The timeout doubles while the
 * client leaves holes, so a slow one eventually succeeds. Because each hole stalls every other
 * client, one that keeps leaving them is suspended in between.
 */
final class Grantee {
  private static final long MAX_HOLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1600);
  private static final int FAILURES_BEFORE_SUSPENSION = 3;

  private final AdaptiveTimeout holeTimeout;
  private int consecutiveFailureCount;
  private long lastFailureNanos = Long.MIN_VALUE;
  private long suspensionEndNanos;

  Grantee(long minHoleTimeoutNanos) {
    this.holeTimeout = new AdaptiveTimeout(minHoleTimeoutNanos, MAX_HOLE_TIMEOUT_NANOS);
  }

  long getHoleTimeoutNanos() {
    return holeTimeout.getTimeoutNanos();
  }

  boolean isSuspended(long nowNanos) {
    return nowNanos < suspensionEndNanos;
  }

  void recordDurableWrite(long latencyNanos) {
    holeTimeout.recordLatency(latencyNanos);
    consecutiveFailureCount = 0;
  }

  /** Counts all the holes that were granted before the previous failure as that one failure. */
  void recordHole(long grantNanos, long nowNanos) {
    if (grantNanos < lastFailureNanos) {
      return;
    }
    lastFailureNanos = nowNanos;
    holeTimeout.backOff();
    if (++consecutiveFailureCount >= FAILURES_BEFORE_SUSPENSION) {
      suspensionEndNanos = nowNanos + 2 * holeTimeout.getTimeoutNanos();
    }
  }
}
