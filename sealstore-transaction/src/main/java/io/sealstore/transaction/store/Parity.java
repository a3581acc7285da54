package io.sealstore.transaction.store;

/**
 * A spare bit that makes the number of ones in a word even, so that one flipped bit is detected.
 * Words of 0 and -1 are valid.
 */
public final class Parity {
  private Parity() {}

  /** {@code parityMask} has one bit, which is 0 in {@code value}. */
  public static long addParity(long value, long parityMask) {
    return value | (-(Long.bitCount(value) & 1L) & parityMask);
  }

  /** Returns {@code word}, or throws {@link CorruptRecordException}. */
  public static long verifyParity(long word) {
    if ((Long.bitCount(word) & 1) != 0) {
      throw createException(word);
    }
    return word;
  }

  /** Stores the parity in the sign bit, so {@code value} must not be negative. */
  public static long encodeLong(long value) {
    return addParity(value, Long.MIN_VALUE);
  }

  public static long decodeLong(long word) {
    return verifyParity(word) & Long.MAX_VALUE;
  }

  /** Stores the parity in the sign bit, so {@code value} must not be negative. */
  public static int encodeInt(int value) {
    return value | Integer.bitCount(value) << (Integer.SIZE - 1);
  }

  public static int decodeInt(int word) {
    return (int) verifyParity(word) & Integer.MAX_VALUE;
  }

  private static CorruptRecordException createException(long word) {
    return new CorruptRecordException("word=" + Long.toHexString(word) + " of an index");
  }
}
