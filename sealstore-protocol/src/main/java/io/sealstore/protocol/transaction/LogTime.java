package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The time at one position of the log, which decides what has expired there (rule 13).
 *
 * @param millis the highest stamp since the last reset, in milliseconds since 1970
 * @param resets in ascending order of position
 * @param pins those that last
 */
public record LogTime(long millis, List<Reset> resets, List<Pin> pins) {
  /** The time of a log without a stamp. */
  public static final LogTime ZERO = new LogTime(0, List.of(), List.of());

  /**
   * Log time was {@code previousMillis} when an operator lowered it at {@code position}.
   *
   * @param expiredMillis the reset also ends the records that expire by this time, except those of
   *     system tables: without its record, a request could commit again
   */
  public record Reset(long position, long previousMillis, long expiredMillis) {}

  /** Returns whether log time was at least {@code timeMillis} at or after {@code sincePosition}. */
  public boolean hasReached(long sincePosition, long timeMillis) {
    return timeMillis <= millis
        || timeMillis <= findHighestMillis(sincePosition, Reset::previousMillis);
  }

  /**
   * Returns whether a record of {@code snapshot} that expires at {@code expiryMillis} may be gone.
   */
  public boolean mayHaveExpired(long snapshot, long expiryMillis) {
    return expiryMillis <= millis
        || expiryMillis <= findHighestMillis(snapshot, Reset::expiredMillis);
  }

  /** Returns whether the record of {@code key} that was written at {@code version} is absent. */
  public boolean isExpired(long version, long expiryMillis, Supplier<Key> key) {
    return expiryMillis != Mutation.NO_EXPIRY
        && (isEndedByReset(version, expiryMillis, key)
            || (expiryMillis <= millis && (pins.isEmpty() || !isPinned(key.get(), expiryMillis))));
  }

  /** Returns whether the record had expired by a reset after its write at {@code version}. */
  public boolean isEndedByReset(long version, long expiryMillis, Supplier<Key> key) {
    return expiryMillis <= findHighestMillis(version, Reset::expiredMillis)
        && (expiryMillis <= findHighestMillis(version, Reset::previousMillis)
            || !Key.isInSystemTable(key.get().getEncoded(), 0));
  }

  /** Returns whether a present record stays present for as long as the pin {@code pinId} lasts. */
  public boolean isPinnedBy(long pinId, Key key, long expiryMillis) {
    for (int index = 0; index < pins.size(); index++) {
      if (pins.get(index).id() == pinId) {
        return pins.get(index).keepsRecord(key, expiryMillis);
      }
    }
    return false;
  }

  /** Returns the log time at which the first pin ends, or {@link Validity#NEVER}. */
  public long getPinEndMillis() {
    long endMillis = Validity.NEVER;
    for (int index = 0; index < pins.size(); index++) {
      endMillis = Math.min(endMillis, pins.get(index).getEndMillis());
    }
    return endMillis;
  }

  /** Returns the age of the oldest pin, or 0. */
  public long getPinAgeMillis() {
    return pins.isEmpty() ? 0 : millis - (getPinEndMillis() - Pin.DURATION_MILLIS);
  }

  /** Returns the position of the last reset, or 0. */
  public long getResetPosition() {
    return resets.isEmpty() ? 0 : resets.get(resets.size() - 1).position();
  }

  private boolean isPinned(Key key, long expiryMillis) {
    return pins.stream().anyMatch(pin -> pin.keepsRecord(key, expiryMillis));
  }

  private long findHighestMillis(long sincePosition, ToLongFunction<Reset> field) {
    long highestMillis = Long.MIN_VALUE;
    for (int index = resets.size() - 1;
        index >= 0 && resets.get(index).position() > sincePosition;
        index--) {
      highestMillis = Math.max(highestMillis, field.applyAsLong(resets.get(index)));
    }
    return highestMillis;
  }
}
