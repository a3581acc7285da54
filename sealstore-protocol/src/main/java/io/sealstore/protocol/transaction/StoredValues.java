package io.sealstore.protocol.transaction;

import io.sealstore.protocol.Bytes;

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
  /** The size field of a delete. */
  public static final int DELETE = -1;

  /** The size field of a delete that expiry caused. No other one is negative. */
  public static final int EXPIRE = -2;

  private static final int HAS_EXPIRY = 1 << 30;

  private StoredValues() {}

  public static int encodeSizeField(int valueSize, long expiryMillis) {
    return expiryMillis == Mutation.NO_EXPIRY ? valueSize : valueSize | HAS_EXPIRY;
  }

  /** Returns the size of the size field and the body. */
  public static int computeSizeBytes(Mutation mutation) {
    return Integer.BYTES + mutation.value().length + (mutation.hasExpiry() ? Long.BYTES : 0);
  }

  /** Writes the size field and the body, with a time to live negated. Returns their end offset. */
  public static int writeValue(byte[] output, int offset, Mutation mutation) {
    byte[] value = mutation.value();
    Mutation.Kind kind = mutation.kind();
    int sizeField = encodeSizeField(value.length, mutation.millis());
    Bytes.putInt(
        output,
        offset,
        mutation.isDelete() ? (kind == Mutation.Kind.EXPIRE ? EXPIRE : DELETE) : sizeField);
    System.arraycopy(value, 0, output, offset + Integer.BYTES, value.length);
    if (mutation.hasExpiry()) {
      boolean isRelative = kind == Mutation.Kind.PUT_WITH_TIME_TO_LIVE;
      Bytes.putLong(
          output,
          offset + Integer.BYTES + value.length,
          isRelative ? -mutation.millis() : mutation.millis());
    }
    return offset + computeSizeBytes(mutation);
  }

  public static boolean hasExpiry(int sizeField) {
    return sizeField >= HAS_EXPIRY;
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
