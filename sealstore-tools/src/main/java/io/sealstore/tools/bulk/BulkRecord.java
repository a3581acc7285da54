package io.sealstore.tools.bulk;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.transaction.Mutation;
import java.nio.ByteBuffer;

/** A record as readers store it: a counter has a counter key and a big-endian value. */
@SuppressWarnings("ArrayRecordComponent")
public record BulkRecord(Key key, byte[] value, long expiryMillis, boolean isDelete) {
  public BulkRecord {
    Limits.checkLimit("valueBytes", value.length, Limits.MAX_VALUE_BYTES);
  }

  public BulkRecord(Key key, byte[] value, long expiryMillis) {
    this(key, value, expiryMillis, /* isDelete= */ false);
  }

  /** Creates a record that does not expire. */
  public BulkRecord(Key key, byte[] value) {
    this(key, value, Mutation.NO_EXPIRY);
  }

  /** {@code key} must not be that of a counter. */
  public static BulkRecord ofDelete(Key key) {
    return new BulkRecord(key, new byte[0], Mutation.NO_EXPIRY, /* isDelete= */ true);
  }

  public static BulkRecord ofCounter(Key name, long value) {
    return new BulkRecord(
        name.toCounterKey(), ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  long getCounterValue() {
    return ByteBuffer.wrap(value).getLong();
  }
}
