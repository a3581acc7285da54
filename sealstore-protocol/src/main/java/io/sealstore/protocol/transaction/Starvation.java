package io.sealstore.protocol.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Decides when a transaction has lost so often that it queues for a reservation. */
public final class Starvation {
  /** With fewer, a retry is likely to commit or to write nothing without delaying anybody. */
  public static final int LOSS_COUNT = 12;

  /** A slow transaction starves sooner: when it has lost this fraction of its timeout. */
  private static final int TIMEOUT_DIVISOR = 4;

  /** Or when this many lost attempts have taken {@link #SLOW_LOSS_NANOS} before their commits. */
  private static final int SLOW_LOSS_COUNT = 4;

  private static final long SLOW_LOSS_NANOS = MILLISECONDS.toNanos(500);

  private Starvation() {}

  /**
   * Returns whether a transaction starves that has lost {@code lossCount} attempts of {@code
   * lostAttemptNanos} in total within {@code elapsedNanos}.
   */
  public static boolean isStarving(
      int lossCount, long lostAttemptNanos, long elapsedNanos, long timeoutNanos) {
    return lossCount >= LOSS_COUNT
        || (lossCount >= SLOW_LOSS_COUNT && lostAttemptNanos >= SLOW_LOSS_NANOS)
        || elapsedNanos >= timeoutNanos / TIMEOUT_DIVISOR;
  }
}
