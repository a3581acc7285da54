package io.sealstore.protocol.runtime;

import java.util.random.RandomGenerator;

/**
 * A delay or timeout that doubles with each failure. It is immutable, so its user holds only a
 * failure count or the last delay.
 */
public record Backoff(long initialNanos, long maximumNanos) {
  public Backoff {
    if (initialNanos <= 0 || maximumNanos < initialNanos) {
      throw new IllegalArgumentException(
          "initialNanos=" + initialNanos + " is not between 1 and maximumNanos=" + maximumNanos);
    }
  }

  /** Returns a backoff that reaches its maximum after {@code doublingCount} failures. */
  public static Backoff ofDoublings(long initialNanos, int doublingCount) {
    return new Backoff(initialNanos, initialNanos << doublingCount);
  }

  /** Returns the initial delay if {@code failureCount} is 0 or negative. */
  public long getDelayNanos(int failureCount) {
    return failureCount >= Long.numberOfLeadingZeros(initialNanos)
        ? maximumNanos
        : Math.min(initialNanos << Math.max(0, failureCount), maximumNanos);
  }

  /** Returns a uniformly random delay below {@link #getDelayNanos}. */
  public long drawDelayNanos(RandomGenerator random, int failureCount) {
    return random.nextLong(getDelayNanos(failureCount));
  }

  public boolean hasReachedMaximum(int failureCount) {
    return getDelayNanos(failureCount) == maximumNanos;
  }

  /** Returns the delay that follows {@code previousNanos}, which is 0 before the first failure. */
  public long getNextDelayNanos(long previousNanos) {
    return Math.min(Math.max(2 * previousNanos, initialNanos), maximumNanos);
  }
}
