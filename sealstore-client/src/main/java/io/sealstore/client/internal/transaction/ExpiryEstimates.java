package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The expiry times that one attempt's reads have reported for its own times to live. */
final class ExpiryEstimates {
  /** Tells an estimate from a time that the caller computes in the same millisecond. */
  private static final long MARKER_NANOS = 271_829;

  private record Estimate(Key key, Instant expiryTime) {}

  private final long baseMillis;
  private final Map<Estimate, Duration> timesToLiveByEstimate = new HashMap<>();

  ExpiryEstimates(long baseMillis) {
    this.baseMillis = baseMillis;
  }

  /** Converts a stored expiry time, or a result of {@link #addEstimate}. */
  static Optional<Instant> toExpiryTime(long expiryMillis) {
    return expiryMillis < 0
        ? Optional.of(Instant.ofEpochMilli(-expiryMillis).plusNanos(MARKER_NANOS))
        : Mutation.toExpiryTime(expiryMillis);
  }

  /** Returns the negated estimate, because stored expiry times are positive. */
  long addEstimate(Key key, long timeToLiveMillis) {
    long expiryMillis = -(baseMillis + timeToLiveMillis);
    timesToLiveByEstimate.put(
        new Estimate(key, toExpiryTime(expiryMillis).orElseThrow()),
        Duration.ofMillis(timeToLiveMillis));
    return expiryMillis;
  }

  /** Returns null unless {@code expiryTime} is an estimate that a read of {@code key} returned. */
  @Nullable Duration findTimeToLive(Key key, Instant expiryTime) {
    return timesToLiveByEstimate.get(new Estimate(key, expiryTime));
  }
}
