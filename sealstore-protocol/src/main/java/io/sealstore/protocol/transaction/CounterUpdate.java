package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;

/**
 * Adds {@code delta} to a counter, which starts at 0. The transaction aborts if the sum would be
 * below {@code minimum}, above {@code maximum} or overflow.
 *
 * @param key a {@linkplain Key#toCounterKey counter key}
 */
public record CounterUpdate(Key key, long delta, long minimum, long maximum) {
  public CounterUpdate {
    if (!key.isCounter()) {
      throw new IllegalArgumentException("key=" + key + " is not a counter key");
    }
  }

  /** Creates an update without a maximum. */
  public CounterUpdate(Key key, long delta, long minimum) {
    this(key, delta, minimum, Long.MAX_VALUE);
  }

  /** Returns whether the update can succeed on a counter at 0, which takes no memory. */
  public boolean canCreateCounter() {
    return delta != 0 && delta >= minimum && delta <= maximum;
  }

  /** Returns what this update counts towards {@link Limits#MAX_TRANSACTION_BYTES}. */
  public int getSizeBytes() {
    return key.getEncoded().length + 2 * Long.BYTES;
  }
}
