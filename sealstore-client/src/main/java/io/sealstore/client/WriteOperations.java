package io.sealstore.client;

import io.sealstore.Key;

/**
 * The writes of a transaction, which stay in the client until it commits. A call that would exceed
 * one of the {@link io.sealstore.Limits} throws {@link IllegalArgumentException} and changes
 * nothing. A call after the end of the attempt throws {@link IllegalStateException}.
 */
public interface WriteOperations {
  /** Creates or replaces the record at {@code key} with a copy of {@code value}. */
  void put(Key key, byte[] value);

  /** Removes the record at {@code key}, if there is one. */
  void delete(Key key);

  /**
   * Adds {@code delta} to the counter named {@code key} without reading it, so that concurrent
   * additions never conflict. A counter starts at 0 and is independent of the record at {@code
   * key}. If the sum would be below {@code minimum} or overflow, the whole transaction fails with
   * {@link NotAppliedException.Reason#OUT_OF_BOUNDS}.
   */
  void addToCounter(Key key, long delta, long minimum);
}
