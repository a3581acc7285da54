package io.sealstore.transaction.format;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.StoredValues;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Receives committed mutations, in ascending order of position. */
@FunctionalInterface
public interface MutationSink {
  /** The {@code valueSize} of a delete. */
  int DELETE = StoredValues.DELETE;

  /** The {@code valueSize} of a delete that expiry caused. No other size is negative. */
  int EXPIRE = StoredValues.EXPIRE;

  /**
   * The encoded key's {@linkplain Key#readPrefixSize prefix}, its sort key and the value are parts
   * of {@code bytes}, which must not be changed.
   *
   * @param expiryMillis the expiry time of a put, or {@link Mutation#NO_EXPIRY}
   */
  void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis);

  /**
   * Receives each change of log time, before the mutations at {@code position}. It holds for the
   * snapshots from {@code position} on. Of several calls for one position, the last counts.
   */
  default void setLogTime(long position, LogTime time) {}

  /** Applies a mutation that is not part of an entry. A null {@code value} deletes. */
  default void applyMutation(long position, Key key, byte @Nullable [] value) {
    int keySize = key.getEncoded().length;
    byte[] bytes = Arrays.copyOf(key.getEncoded(), keySize + (value == null ? 0 : value.length));
    if (value != null) {
      System.arraycopy(value, 0, bytes, keySize, value.length);
    }
    int valueSize = value == null ? DELETE : value.length;
    applyMutation(
        position,
        bytes,
        0,
        key.getSortKeyOffset(),
        key.getSortKeySize(),
        keySize,
        valueSize,
        Mutation.NO_EXPIRY);
  }

  /** Returns a copy of the key of a mutation. */
  static Key copyKey(byte[] bytes, int prefixOffset, int sortKeyOffset, int sortKeySize) {
    int prefixSize = Key.readPrefixSize(bytes, prefixOffset);
    byte[] encoded = new byte[prefixSize + sortKeySize];
    System.arraycopy(bytes, prefixOffset, encoded, 0, prefixSize);
    System.arraycopy(bytes, sortKeyOffset, encoded, prefixSize, sortKeySize);
    return Key.wrapEncoded(encoded);
  }
}
