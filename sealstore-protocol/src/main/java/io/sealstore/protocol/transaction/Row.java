package io.sealstore.protocol.transaction;

import io.sealstore.protocol.codec.Varint;

/** One record in the result of a scan. */
public record Row(byte[] sortKey, long version, byte[] value, @Varint long expiryMillis) {
  /** Creates a row that does not expire. */
  public Row(byte[] sortKey, long version, byte[] value) {
    this(sortKey, version, value, Mutation.NO_EXPIRY);
  }
}
