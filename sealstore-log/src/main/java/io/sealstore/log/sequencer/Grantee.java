package io.sealstore.log.sequencer;

import io.sealstore.log.AdaptiveTimeout;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.runtime.AppendTiming;
import io.sealstore.protocol.runtime.Backoff;

/**
 * How long the sequencer waits for the writes of one log client. The timeout doubles while the
 * client leaves holes, so a slow one eventually succeeds. Because each hole stalls every other
 * client, one that keeps leaving them is suspended in between.
 */
final class Grantee {
  private static final int FAILURES_BEFORE_SUSPENSION = 3;

  private final AdaptiveTimeout holeTimeout;
  private final Runnable stallListener;
  private int consecutiveFailureCount;
  private long lastFailureNanos = Long.MIN_VALUE;
  private long suspensionEndNanos;
  private long discardStartOffset;
  private long discardEndNanos = Long.MIN_VALUE;

  /**
   * {@code stallListener} runs if an offset is overdue and its stripe has completed no later one.
   */
  Grantee(long minHoleTimeoutNanos, Runnable stallListener) {
    this.stallListener = stallListener;
    this.holeTimeout =
        new AdaptiveTimeout(
            new Backoff(minHoleTimeoutNanos, AppendTiming.STORAGE_TIMEOUT.maximumNanos()));
  }

  long getHoleTimeoutNanos() {
    return holeTimeout.getTimeoutNanos();
  }

  boolean isSuspended(long nowNanos) {
    return nowNanos < suspensionEndNanos;
  }

  void reportStall() {
    stallListener.run();
  }

  /**
   * The entries after a hole travel on the same connections, and if each waited for its own
   * timeout, the stall would last twice as long.
   */
  void discardOffsetsAfter(long holeOffset, long nowNanos) {
    discardStartOffset = holeOffset;
    discardEndNanos = nowNanos + Filled.DISCARD_NANOS;
  }

  boolean isDiscarded(long offset, long grantNanos) {
    return offset > discardStartOffset && grantNanos < discardEndNanos;
  }

  void recordDurableWrite(long latencyNanos) {
    holeTimeout.recordLatency(latencyNanos);
    consecutiveFailureCount = 0;
  }

  /**
   * Counts the holes granted before the previous failure, or discarded with it, as that failure.
   */
  void recordHole(long grantNanos, long nowNanos) {
    if (grantNanos < Math.max(lastFailureNanos, discardEndNanos)) {
      return;
    }
    lastFailureNanos = nowNanos;
    holeTimeout.backOff();
    if (++consecutiveFailureCount >= FAILURES_BEFORE_SUSPENSION) {
      suspensionEndNanos = nowNanos + 2 * holeTimeout.getTimeoutNanos();
    }
  }
}
