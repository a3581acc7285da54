package io.sealstore.protocol.transaction;

import io.sealstore.Key;

/**
 * Adds {@code delta} to a counter, which starts at 0. The transaction aborts if the sum would be
 * below {@code minimum} or overflow.
 *
 * @param key a {@linkplain Key#toCounterKey counter key}
 */
public record CounterUpdate(Key key, long delta, long minimum) {
  public CounterUpdate {
    if (!key.isCounter()) {
      throw new IllegalArgumentException("key=" + key + " is not a counter key");
    }
  }
}
