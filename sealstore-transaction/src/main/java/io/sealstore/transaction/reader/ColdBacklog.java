package io.sealstore.transaction.reader;

import io.sealstore.protocol.runtime.Timing;

/**
 * Decides whether the reads of evicted partitions arrive faster than the files can serve them. A
 * further one is then refused at once, instead of waiting until its timeout.
 */
final class ColdBacklog {
  /** Half of a held read's timeout, and longer than the wait for a silent storage node. */
  private static final long MAX_WAIT_NANOS = Timing.MAX_LAG_NANOS / 2;

  /** Fewer reads can wait for their own size, or for memory. */
  private static final int MIN_HELD_COUNT = 64;

  private long servedCount;
  private long overloadEndNanos = Long.MIN_VALUE;

  /** Counts a held read whose partitions have arrived. */
  void recordServedRead() {
    servedCount++;
  }

  long getServedCount() {
    return servedCount;
  }

  /**
   * Returns whether the held reads would take over {@link #MAX_WAIT_NANOS}, at the rate since the
   * oldest one arrived. A burst first gets that time. If none has been served, the files are
   * unavailable to this reader, and the timeout moves the reads to another one.
   *
   * @param earlierServedCount the result of {@link #getServedCount} at {@code arrivalNanos}
   */
  boolean checkOverload(long nowNanos, int heldCount, long arrivalNanos, long earlierServedCount) {
    long waitNanos = nowNanos - arrivalNanos;
    long recentCount = servedCount - earlierServedCount;
    boolean isOverloaded =
        heldCount >= MIN_HELD_COUNT
            && recentCount > 0
            && heldCount * waitNanos > recentCount * MAX_WAIT_NANOS
            && (waitNanos >= MAX_WAIT_NANOS || nowNanos < overloadEndNanos);
    overloadEndNanos = isOverloaded ? nowNanos + Timing.MAX_LAG_NANOS : overloadEndNanos;
    return isOverloaded;
  }
}
