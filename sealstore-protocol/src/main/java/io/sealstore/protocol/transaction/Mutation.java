package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.Varint;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * A write of one record. The {@code value} of a delete is empty.
 *
 * @param millis the time to live or the expiry time if {@code kind} has one, and otherwise 0
 */
public record Mutation(Key key, Kind kind, byte[] value, @Varint long millis) {
  /** The expiry time of a record that does not expire. */
  public static final long NO_EXPIRY = 0;

  private static final byte[] NO_VALUE = {};

  /** Times are rounded up to milliseconds, so that no record expires early. */
  private static final int ROUNDING_NANOS = 999_999;

  /** What a mutation does. */
  public enum Kind {
    PUT,
    DELETE,
    /** A put whose expiry time the gateway computes from the cluster's clock. */
    PUT_WITH_TIME_TO_LIVE,
    /** A put with an expiry time in milliseconds since 1970. */
    PUT_WITH_EXPIRY_TIME,
    /** A reader's delete of a record whose expiry time has passed. */
    EXPIRE
  }

  public Mutation {
    Limits.checkLimit("valueBytes", value.length, isDelete(kind) ? 0 : Limits.MAX_VALUE_BYTES);
    if (key.isCounter()) {
      throw new IllegalArgumentException("key=" + key + " is a counter, which only updates change");
    }
    if (millis != 0 || hasExpiry(kind)) {
      checkMillis(kind, millis);
    }
  }

  public static Mutation ofPut(Key key, byte[] value) {
    return new Mutation(key, Kind.PUT, value, 0);
  }

  public static Mutation ofPut(Key key, byte[] value, Duration timeToLive) {
    checkTimeToLive("timeToLive", timeToLive);
    return new Mutation(
        key, Kind.PUT_WITH_TIME_TO_LIVE, value, timeToLive.plusNanos(ROUNDING_NANOS).toMillis());
  }

  public static Mutation ofPut(Key key, byte[] value, Instant expiryTime) {
    if (expiryTime.isAfter(Instant.ofEpochMilli(Long.MAX_VALUE))
        || !expiryTime.isAfter(Instant.EPOCH)) {
      throw new IllegalArgumentException(
          "expiryTime="
              + expiryTime
              + " is not a positive 64-bit count of milliseconds since 1970");
    }
    return new Mutation(
        key, Kind.PUT_WITH_EXPIRY_TIME, value, expiryTime.plusNanos(ROUNDING_NANOS).toEpochMilli());
  }

  public static Mutation ofDelete(Key key) {
    return new Mutation(key, Kind.DELETE, NO_VALUE, 0);
  }

  public static Mutation ofExpiry(Key key) {
    return new Mutation(key, Kind.EXPIRE, NO_VALUE, 0);
  }

  /** Returns {@code expiryMillis} as a time, which is absent for {@link #NO_EXPIRY}. */
  public static Optional<Instant> toExpiryTime(long expiryMillis) {
    return expiryMillis == NO_EXPIRY
        ? Optional.empty()
        : Optional.of(Instant.ofEpochMilli(expiryMillis));
  }

  /** Rejects a {@code duration} that no record can have as its time to live. */
  public static void checkTimeToLive(String name, Duration duration) {
    if (duration.isNegative()
        || duration.isZero()
        || duration.compareTo(Limits.MAX_TIME_TO_LIVE) > 0) {
      throw new IllegalArgumentException(
          name + "=" + duration + " is not in (0, " + Limits.MAX_TIME_TO_LIVE.toDays() + " days]");
    }
  }

  public boolean isDelete() {
    return isDelete(kind);
  }

  private static boolean isDelete(Kind kind) {
    return kind == Kind.DELETE || kind == Kind.EXPIRE;
  }

  public boolean hasExpiry() {
    return hasExpiry(kind);
  }

  private static boolean hasExpiry(Kind kind) {
    return kind == Kind.PUT_WITH_TIME_TO_LIVE || kind == Kind.PUT_WITH_EXPIRY_TIME;
  }

  /** Returns what this mutation counts towards {@link Limits#MAX_TRANSACTION_BYTES}. */
  public int getSizeBytes() {
    return key.getEncoded().length + value.length;
  }

  static void checkMillis(Kind kind, long millis) {
    long maxMillis =
        switch (kind) {
          case PUT_WITH_TIME_TO_LIVE -> Limits.MAX_TIME_TO_LIVE.toMillis();
          case PUT_WITH_EXPIRY_TIME -> Long.MAX_VALUE;
          case PUT, DELETE, EXPIRE -> 0;
        };
    if (millis <= 0 || millis > maxMillis) {
      throw new IllegalArgumentException("millis=" + millis + " is invalid for kind=" + kind);
    }
  }
}
