package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.getLong;
import static io.sealstore.transaction.store.NativeMemory.setLong;

/**
 * The memory layout of a record. An overwritten version in the {@link UndoLog} has the same layout
 * with an empty key.
 *
 * <pre>
 * record = i64 version, u64 (undoReference:30, isTombstone:1, keySize:12, valueSize:21), key, value
 * </pre>
 *
 * A tombstone keeps its {@code valueSize}, which determines the size of its block.
 */
final class Records {
  static final int HEADER_BYTES = 16;
  static final int UNDO_REFERENCE_BITS = 30;

  /** The {@code undoReference} of a version before which the key was absent. */
  static final int NO_UNDO = (1 << UNDO_REFERENCE_BITS) - 1;

  private static final int FIELDS = 8;
  private static final int KEY_SIZE_SHIFT = 21;
  private static final int TOMBSTONE_SHIFT = 33;
  private static final int UNDO_SHIFT = 34;
  private static final long VALUE_SIZE_MASK = (1L << KEY_SIZE_SHIFT) - 1;
  private static final long KEY_SIZE_MASK = (1L << TOMBSTONE_SHIFT) - (1L << KEY_SIZE_SHIFT);

  private Records() {}

  static void writeHeader(
      long record,
      long version,
      int undoReference,
      boolean isTombstone,
      int keySize,
      int valueSize) {
    setLong(record, version);
    setLong(
        record + FIELDS,
        (long) undoReference << UNDO_SHIFT
            | (isTombstone ? 1L << TOMBSTONE_SHIFT : 0)
            | (long) keySize << KEY_SIZE_SHIFT
            | valueSize);
  }

  static long getVersion(long record) {
    return getLong(record);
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
    return HEADER_BYTES + getKeySize(record) + getValueSize(record);
  }

  static long getKeyAddress(long record) {
    return record + HEADER_BYTES;
  }

  static long getValueAddress(long record) {
    return record + HEADER_BYTES + getKeySize(record);
  }

  /** Returns a copy of the encoded key without its first {@code skippedBytes}. */
  static byte[] copyKey(long record, int skippedBytes) {
    byte[] key = new byte[getKeySize(record) - skippedBytes];
    NativeMemory.copyToArray(getKeyAddress(record) + skippedBytes, key, 0, key.length);
    return key;
  }

  static byte[] copyValue(long record) {
    byte[] value = new byte[getValueSize(record)];
    NativeMemory.copyToArray(getValueAddress(record), value, 0, value.length);
    return value;
  }
}
