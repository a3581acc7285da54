package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import java.util.List;
import java.util.function.Supplier;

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

  /** Log time was {@code previousMillis} when an operator lowered it at {@code position}. */
  public record Reset(long position, long previousMillis) {}

  /** Returns whether log time was at least {@code timeMillis} at or after {@code sincePosition}. */
  public boolean hasReached(long sincePosition, long timeMillis) {
    return timeMillis <= millis || hasReachedBeforeReset(sincePosition, timeMillis);
  }

  /** Returns whether the record of {@code key} that was written at {@code version} is absent. */
  public boolean isExpired(long version, long expiryMillis, Supplier<Key> key) {
    return expiryMillis != Mutation.NO_EXPIRY
        && (hasReachedBeforeReset(version, expiryMillis)
            || (expiryMillis <= millis && (pins.isEmpty() || !isPinned(key.get(), expiryMillis))));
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

  /** Returns the position of the last reset, or 0. */
  public long getResetPosition() {
    return resets.isEmpty() ? 0 : resets.get(resets.size() - 1).position();
  }

  private boolean isPinned(Key key, long expiryMillis) {
    return pins.stream().anyMatch(pin -> pin.keepsRecord(key, expiryMillis));
  }

  private boolean hasReachedBeforeReset(long sincePosition, long timeMillis) {
    for (int index = resets.size() - 1;
        index >= 0 && resets.get(index).position() > sincePosition;
        index--) {
      if (timeMillis <= resets.get(index).previousMillis()) {
        return true;
      }
    }
    return false;
  }
}
