package io.sealstore.client;

import io.sealstore.Key;
import java.time.Duration;
import java.time.Instant;

/**
 * The writes of a transaction, which stay in the client until it commits. A call that would exceed
 * one of the {@link io.sealstore.Limits} throws {@link IllegalArgumentException} and changes
 * nothing. A call after the end of the attempt throws {@link IllegalStateException}.
 */
public interface WriteOperations {
  /** Creates or replaces the record at {@code key} with a copy of {@code value}. */
  void put(Key key, byte[] value);

  /**
   * As {@link #put(Key, byte[])}, for a record that the cluster deletes soon after {@code
   * timeToLive} has passed, counted from the commit. Until then it is an ordinary record. A later
   * put replaces the time to live as well.
   */
  void put(Key key, byte[] value, Duration timeToLive);

  /** As {@link #put(Key, byte[], Duration)}, with a time of the cluster's clocks. */
  void put(Key key, byte[] value, Instant expiryTime);

  /** Removes the record at {@code key}, if there is one. */
  void delete(Key key);

  /**
   * Adds {@code delta} to the counter named {@code key} without reading it, so that concurrent
   * additions never conflict. A counter starts at 0 and is independent of the record at {@code
   * key}. If the sum would be below {@code minimum} or overflow, the whole transaction fails with
   * {@link NotAppliedException.Reason#OUT_OF_BOUNDS}.
   */
  default void addToCounter(Key key, long delta, long minimum) {
    addToCounter(key, delta, minimum, Long.MAX_VALUE);
  }

  /** As {@link #addToCounter(Key, long, long)}, and the sum must not be above {@code maximum}. */
  void addToCounter(Key key, long delta, long minimum, long maximum);

  /**
   * Stores a copy of {@code result} with the transaction's idempotency key, which it must have. A
   * duplicate returns it as its {@link TransactionResult#storedResult}.
   */
  void setStoredResult(byte[] result);
}
