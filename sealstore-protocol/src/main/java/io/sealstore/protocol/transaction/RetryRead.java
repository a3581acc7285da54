package io.sealstore.protocol.transaction;

/**
 * Whether the gateway answers a conflict with the new values of the keys that the transaction reads
 * and writes, which saves the retry its first round trip.
 */
public enum RetryRead {
  NONE,
  /** At a snapshot that is at least the record's, and if possible includes the conflict. */
  AT_LEAST,
  /** As {@link #AT_LEAST}, after a read barrier. */
  FRESH;

  /** Larger transactions read again themselves, within their connection's share of memory. */
  public static final int MAX_TRANSACTION_BYTES = 16 << 10;
}
