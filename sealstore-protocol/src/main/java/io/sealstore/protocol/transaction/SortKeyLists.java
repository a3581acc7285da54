package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.log.Entries;

/**
 * The sort keys that one record writes to one partition. Replay copies a list as a whole into its
 * history, and parses it only for a range read.
 *
 * <pre>
 * sortKeyList = u16 bodySize, [i64 partitionHash, (u16 sortKeySize, sortKey)+]
 * </pre>
 *
 * An empty list stands for the one key of a partition that has no sort key.
 */
public final class SortKeyLists {
  /** The offset of the first {@code sortKeySize} in a list that is not empty. */
  public static final int FIRST_KEY_OFFSET = Short.BYTES + Long.BYTES;

  /** The maximum size of a list. It has room for any one sort key. */
  public static final int MAX_BYTES = 2048;

  private SortKeyLists() {}

  /** Returns the list that holds only the non-empty sort key of {@code key}. */
  public static byte[] encodeKey(Key key) {
    int sizeBytes = FIRST_KEY_OFFSET + Short.BYTES + key.getSortKeySize();
    return Entries.wrap(new byte[sizeBytes])
        .putShort((short) (sizeBytes - Short.BYTES))
        .putLong(key.getPartitionHash())
        .putShort((short) key.getSortKeySize())
        .put(key.getEncoded(), key.getSortKeyOffset(), key.getSortKeySize())
        .array();
  }

  /** Returns the offset after the list, or after the sized sort key, at {@code offset}. */
  public static int getEndOffset(byte[] bytes, int offset) {
    return offset + Short.BYTES + Bytes.getUnsignedShort(bytes, offset);
  }

  public static long getPartitionHash(byte[] bytes, int listOffset) {
    return Bytes.getLong(bytes, listOffset + Short.BYTES);
  }

  /** Rejects a {@code bodySize} that is neither 0 nor that of a list with a sort key. */
  public static void checkBodySize(int bodySize) {
    if (bodySize > MAX_BYTES - Short.BYTES
        || Integer.compareUnsigned(bodySize - 1, FIRST_KEY_OFFSET) < 0) {
      throw new IllegalArgumentException("bodySize=" + bodySize + " of a sort key list is invalid");
    }
  }
}
