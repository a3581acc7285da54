package io.sealstore.log;

import io.sealstore.protocol.runtime.Environment;

/**
 * Spaces out the batches that a flush handler sends. A message costs far more CPU than a record, so
 * a busy sender waits briefly for a larger batch, while an idle one does not wait at all.
 */
public final class Pacer {
  /** A smaller batch shows that there is little to wait for, and shortens the next interval. */
  private static final int FULL_INTERVAL_ITEMS = 8;

  private final Environment environment;
  private final long intervalNanos;
  private final OnDemandTimer wakeUpTimer;
  private long nextBatchNanos;

  public Pacer(Environment environment, long intervalNanos) {
    this.environment = environment;
    this.intervalNanos = intervalNanos;
    this.wakeUpTimer = new OnDemandTimer(environment, () -> {});
  }

  /**
   * Returns whether a batch of {@code itemCount} items may start now. If not, the flush handlers
   * run again when it may.
   */
  public boolean tryStartBatch(int itemCount) {
    long nowNanos = environment.getNanoTime();
    if (nowNanos < nextBatchNanos) {
      wakeUpTimer.arm(nextBatchNanos - nowNanos);
      return false;
    }
    nextBatchNanos =
        nowNanos
            + intervalNanos * Math.min(itemCount - 1, FULL_INTERVAL_ITEMS) / FULL_INTERVAL_ITEMS;
    return true;
  }
}
