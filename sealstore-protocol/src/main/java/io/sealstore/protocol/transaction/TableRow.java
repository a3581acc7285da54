package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.codec.Varint;

/** One record in the result of a table scan. */
public record TableRow(Key key, long version, byte[] value, @Varint long expiryMillis) {
  /** Creates a row that does not expire. */
  public TableRow(Key key, long version, byte[] value) {
    this(key, version, value, Mutation.NO_EXPIRY);
  }
}
