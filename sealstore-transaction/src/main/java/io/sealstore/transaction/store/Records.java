package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.getLong;
import static io.sealstore.transaction.store.NativeMemory.setLong;

import io.sealstore.protocol.transaction.Mutation;

/**
 * The memory layout of a record. An overwritten version in the {@link UndoLog} has the same layout
 * with an empty key, or with a jump in its place.
 *
 * <pre>
 * record = i64 (version:63, hasExpiryField:1),
 *          u64 (undoReference:30, isTombstone:1, hasSortKey:1, keySize:11, valueSize:21),
 *          u32 checksums, key, value, [i64 expiryMillis]
 * key    = prefix | u48 partitionHeader, sortKey
 * </pre>
 *
 * The records with a sort key share the prefix in their partition's header, which outlives them. A
 * tombstone keeps its {@code valueSize} and {@code hasExpiryField}, which determine the size of its
 * block. A record that loses its expiry time can keep the field, with {@code NO_EXPIRY}, and so its
 * block.
 */
final class Records {
  static final int HEADER_BYTES = 20;
  static final int UNDO_REFERENCE_BITS = 30;

  /** The {@code undoReference} of a version before which the key was absent. */
  static final int NO_UNDO = (1 << UNDO_REFERENCE_BITS) - 1;

  private static final int FIELDS = 8;
  private static final int CHECKSUMS = 16;
  private static final int KEY_SIZE_SHIFT = 21;
  private static final int SORT_KEY_FLAG_SHIFT = 32;
  private static final int TOMBSTONE_SHIFT = 33;
  private static final int UNDO_SHIFT = 34;
  private static final long VALUE_SIZE_MASK = (1L << KEY_SIZE_SHIFT) - 1;
  private static final long KEY_SIZE_MASK = (1L << SORT_KEY_FLAG_SHIFT) - (1L << KEY_SIZE_SHIFT);
  private static final long KEY_FIELDS_MASK = KEY_SIZE_MASK | 1L << SORT_KEY_FLAG_SHIFT;
  private static final int REFERENCE_BYTES = NativeMemory.ADDRESS_BITS / Byte.SIZE;

  private Records() {}

  /** Writes the header of a block that has no sort key, or whose key {@link #writeKey} writes. */
  static void writeHeader(
      long record,
      long version,
      int undoReference,
      boolean isTombstone,
      int keySize,
      int valueSize) {
    setLong(record, version << 1);
    setLong(
        record + FIELDS,
        packFields(undoReference, isTombstone, valueSize) | (long) keySize << KEY_SIZE_SHIFT);
  }

  /** Changes the header, except for what describes the key. */
  static void updateHeader(
      long record, long version, int undoReference, boolean isTombstone, int valueSize) {
    setLong(record, version << 1);
    setLong(
        record + FIELDS,
        packFields(undoReference, isTombstone, valueSize)
            | (getLong(record + FIELDS) & KEY_FIELDS_MASK));
  }

  /** Returns the {@code keySize} of a record with {@code key}. */
  static int computeKeySize(KeySlice key) {
    return key.hasSortKey() ? REFERENCE_BYTES + key.sortKeySize : key.prefixSize;
  }

  /** Writes {@code key} after the header. Only a key with a sort key has a partition header. */
  static void writeKey(long record, KeySlice key, long partitionHeader) {
    if (key.hasSortKey()) {
      setLong(record + FIELDS, getLong(record + FIELDS) | 1L << SORT_KEY_FLAG_SHIFT);
      NativeMemory.setAddress(getKeyAddress(record), partitionHeader);
      NativeMemory.copyFromArray(
          key.bytes, key.sortKeyOffset, getSortKeyAddress(record), key.sortKeySize);
    } else {
      NativeMemory.copyFromArray(
          key.bytes, key.prefixOffset, getKeyAddress(record), key.prefixSize);
    }
  }

  static long getVersion(long record) {
    return getLong(record) >> 1;
  }

  /** See {@link RecordChecksums}. */
  static int getChecksums(long record) {
    return NativeMemory.getInt(record + CHECKSUMS);
  }

  static void setChecksums(long record, int checksums) {
    NativeMemory.setInt(record + CHECKSUMS, checksums);
  }

  static boolean hasExpiryField(long record) {
    return (getLong(record) & 1) != 0;
  }

  static boolean hasExpiry(long record) {
    return getExpiryMillis(record) != Mutation.NO_EXPIRY;
  }

  static long getExpiryMillis(long record) {
    return hasExpiryField(record)
        ? getLong(getValueAddress(record) + getValueSize(record))
        : Mutation.NO_EXPIRY;
  }

  /** Returns false if the newest version {@code record} reads the same from {@code snapshot} on. */
  static boolean mayHaveChanged(long record, long snapshot) {
    return getVersion(record) > snapshot || hasExpiry(record);
  }

  /** Follows a write of the header, which removes the field. The block must have room. */
  static void setExpiryMillis(long record, long expiryMillis) {
    setLong(record, getLong(record) | 1);
    setLong(getValueAddress(record) + getValueSize(record), expiryMillis);
  }

  static int getUndoReference(long record) {
    return (int) (getLong(record + FIELDS) >>> UNDO_SHIFT);
  }

  static boolean isTombstone(long record) {
    return (getLong(record + FIELDS) & 1L << TOMBSTONE_SHIFT) != 0;
  }

  static int getKeySize(long record) {
    return (int) ((getLong(record + FIELDS) & KEY_SIZE_MASK) >>> KEY_SIZE_SHIFT);
  }

  static int getValueSize(long record) {
    return (int) (getLong(record + FIELDS) & VALUE_SIZE_MASK);
  }

  static int getSizeBytes(long record) {
    return HEADER_BYTES
        + getKeySize(record)
        + getValueSize(record)
        + (hasExpiryField(record) ? Long.BYTES : 0);
  }

  static long getKeyAddress(long record) {
    return record + HEADER_BYTES;
  }

  static long getValueAddress(long record) {
    return record + HEADER_BYTES + getKeySize(record);
  }

  static boolean hasSortKey(long record) {
    return (getLong(record + FIELDS) & 1L << SORT_KEY_FLAG_SHIFT) != 0;
  }

  /** This method and the next two apply only to a record with a sort key. */
  static long getPartitionHeader(long record) {
    return NativeMemory.getAddress(getKeyAddress(record));
  }

  static long getSortKeyAddress(long record) {
    return getKeyAddress(record) + REFERENCE_BYTES;
  }

  static int getSortKeySize(long record) {
    return getKeySize(record) - REFERENCE_BYTES;
  }

  /** Returns the block that holds the prefix of {@code record}, without a branch. */
  static long getPrefixBlock(long record) {
    long sortKeyMask = -(getLong(record + FIELDS) >>> SORT_KEY_FLAG_SHIFT & 1);
    return (getPartitionHeader(record) & sortKeyMask) | (record & ~sortKeyMask);
  }

  static int getEncodedKeySize(long record) {
    return getKeySize(getPrefixBlock(record)) + (hasSortKey(record) ? getSortKeySize(record) : 0);
  }

  static byte[] copyEncodedKey(long record) {
    byte[] key = new byte[getEncodedKeySize(record)];
    copyEncodedKey(record, key);
    return key;
  }

  static void copyEncodedKey(long record, byte[] target) {
    long prefixBlock = getPrefixBlock(record);
    int prefixSize = getKeySize(prefixBlock);
    NativeMemory.copyToArray(getKeyAddress(prefixBlock), target, 0, prefixSize);
    if (hasSortKey(record)) {
      NativeMemory.copyToArray(
          getSortKeyAddress(record), target, prefixSize, getSortKeySize(record));
    }
  }

  static byte[] copySortKey(long record) {
    byte[] sortKey = new byte[hasSortKey(record) ? getSortKeySize(record) : 0];
    NativeMemory.copyToArray(getSortKeyAddress(record), sortKey, 0, sortKey.length);
    return sortKey;
  }

  static byte[] copyValue(long record) {
    byte[] value = new byte[getValueSize(record)];
    NativeMemory.copyToArray(getValueAddress(record), value, 0, value.length);
    return value;
  }

  private static long packFields(int undoReference, boolean isTombstone, int valueSize) {
    return (long) undoReference << UNDO_SHIFT
        | (isTombstone ? 1L << TOMBSTONE_SHIFT : 0)
        | valueSize;
  }
}
