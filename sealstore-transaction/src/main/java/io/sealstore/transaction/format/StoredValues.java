package io.sealstore.transaction.format;

import io.sealstore.protocol.transaction.Mutation;
import java.nio.ByteBuffer;

/**
 * The encoding of a put's value in batches and checkpoints. Its size field, which is stored apart,
 * has a flag if an expiry time follows the value.
 *
 * <pre>
 * sizeField = i32 valueSize + (1 &lt;&lt; 30 if it expires)
 * body      = value, [i64 expiryMillis]
 * </pre>
 *
 * A negative field stands for a delete, which has no body.
 */
public final class StoredValues {
  private static final int HAS_EXPIRY = 1 << 30;

  private StoredValues() {}

  public static int encodeSizeField(int valueSize, long expiryMillis) {
    return expiryMillis == Mutation.NO_EXPIRY ? valueSize : valueSize | HAS_EXPIRY;
  }

  /** Appends what follows the value. */
  public static void writeExpiry(ByteBuffer output, long expiryMillis) {
    if (expiryMillis != Mutation.NO_EXPIRY) {
      output.putLong(expiryMillis);
    }
  }

  public static int getValueSize(int sizeField) {
    return sizeField >= HAS_EXPIRY ? sizeField - HAS_EXPIRY : sizeField;
  }

  public static int getBodySize(int sizeField) {
    return sizeField >= HAS_EXPIRY ? sizeField - HAS_EXPIRY + Long.BYTES : Math.max(0, sizeField);
  }

  public static long readExpiryMillis(byte[] bytes, int valueOffset, int sizeField) {
    return sizeField >= HAS_EXPIRY
        ? Bytes.getLong(bytes, valueOffset + sizeField - HAS_EXPIRY)
        : Mutation.NO_EXPIRY;
  }
}
