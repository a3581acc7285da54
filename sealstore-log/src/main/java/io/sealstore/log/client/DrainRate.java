package io.sealstore.log.client;

import io.sealstore.protocol.runtime.Timing;

/** The recent rate at which appends complete, over the time in which any of them was in flight. */
final class DrainRate {
  static final long MAX_HISTORY_NANOS = Timing.LOSS_TIMEOUT_NANOS;

  private double completedBytes;
  private long elapsedNanos;
  private long lastCompletionNanos = Long.MIN_VALUE;

  void recordCompletion(long sizeBytes, long sendNanos, long nowNanos) {
    completedBytes += (double) sizeBytes;
    elapsedNanos += nowNanos - Math.max(sendNanos, lastCompletionNanos);
    lastCompletionNanos = nowNanos;
    if (elapsedNanos > MAX_HISTORY_NANOS) {
      completedBytes *= (double) MAX_HISTORY_NANOS / elapsedNanos;
      elapsedNanos = MAX_HISTORY_NANOS;
    }
  }

  long estimateDrainNanos(long sizeBytes) {
    return (long) (sizeBytes / Math.max(1, completedBytes) * elapsedNanos);
  }
}
