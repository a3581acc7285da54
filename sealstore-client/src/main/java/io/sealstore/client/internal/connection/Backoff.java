package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.random.RandomGenerator;

/** Exponential backoff with full jitter, for refused requests and failed connections. */
public final class Backoff {
  private static final long INITIAL_BOUND_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_DOUBLING_COUNT = 5;

  private Backoff() {}

  public static boolean hasReachedLimit(int failureCount) {
    return failureCount >= MAX_DOUBLING_COUNT;
  }

  public static long drawDelayNanos(RandomGenerator random, int earlierFailureCount) {
    return random.nextLong(
        INITIAL_BOUND_NANOS << Math.min(earlierFailureCount, MAX_DOUBLING_COUNT));
  }
}
