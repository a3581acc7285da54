package io.sealstore.transaction.store;

import io.sealstore.Key;
import java.util.Arrays;

/**
 * Writes that are applied together, so that their cache misses overlap. It holds references into
 * their arrays, and is reused.
 */
final class WriteBatch {
  /** What a write does. */
  enum Kind {
    PUT,
    DELETE,
    /** A delete of an expired record, which is never a fence. */
    PURGE,
    /** A put that does not save the overwritten version. */
    RESTORE,
    /** Brings an evicted record back, which the totals include already. */
    RELOAD;

    boolean isMutation() {
      return this != RESTORE && this != RELOAD;
    }

    boolean isRemoval() {
      return this == DELETE || this == PURGE;
    }
  }

  /** A reusable view of one write. */
  static final class Write {
    final KeySlice key = new KeySlice();
    Kind kind = Kind.PUT;
    int valueOffset;
    int valueSize;
    long expiryMillis;
    long position;
  }

  /** Enough for the CPU's outstanding misses, and few enough to stay in its first-level cache. */
  static final int CAPACITY = 64;

  private static final Kind[] KINDS = Kind.values();

  // The fields of a write in longFields. Arrays of primitives need no write barrier, and the thread
  // that applies them loads few cache lines.
  private static final int POSITION = 0;
  private static final int EXPIRY_MILLIS = 1;
  private static final int LONG_WIDTH = 2;

  // The fields of a write in intFields.
  private static final int KIND = 0;
  private static final int SOURCE_INDEX = 1;
  private static final int PREFIX_OFFSET = 2;
  private static final int SORT_KEY_OFFSET = 3;
  private static final int SORT_KEY_SIZE = 4;
  private static final int VALUE_OFFSET = 5;
  private static final int VALUE_SIZE = 6;
  private static final int INT_WIDTH = 7;

  private final long[] longFields = new long[CAPACITY * LONG_WIDTH];
  private final int[] intFields = new int[CAPACITY * INT_WIDTH];
  private final byte[][] sources = new byte[CAPACITY][];
  private int sourceCount;
  private int writeCount;
  private int restoreCount;

  int getWriteCount() {
    return writeCount;
  }

  /** Returns whether every write is a {@link Kind#RESTORE}. */
  boolean isRestore() {
    return restoreCount == writeCount;
  }

  /** Returns whether a write shares the bytes of its prefix with the previous one. */
  boolean continuesPartition(int writeIndex) {
    int firstInt = writeIndex * INT_WIDTH;
    return writeIndex > 0
        && intFields[firstInt + PREFIX_OFFSET] == intFields[firstInt - INT_WIDTH + PREFIX_OFFSET]
        && intFields[firstInt + SOURCE_INDEX] == intFields[firstInt - INT_WIDTH + SOURCE_INDEX];
  }

  /** The batch must not be full. */
  @SuppressWarnings({"ReferenceEquality", "EnumOrdinal"}) // Both are used only in memory.
  void addWrite(
      Kind kind,
      byte[] source,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis,
      long position) {
    if (sourceCount == 0 || sources[sourceCount - 1] != source) {
      sources[sourceCount++] = source;
    }
    int firstLong = writeCount * LONG_WIDTH;
    longFields[firstLong + POSITION] = position;
    longFields[firstLong + EXPIRY_MILLIS] = expiryMillis;
    int firstInt = writeCount * INT_WIDTH;
    intFields[firstInt + KIND] = kind.ordinal();
    intFields[firstInt + SOURCE_INDEX] = sourceCount - 1;
    intFields[firstInt + PREFIX_OFFSET] = prefixOffset;
    intFields[firstInt + SORT_KEY_OFFSET] = sortKeyOffset;
    intFields[firstInt + SORT_KEY_SIZE] = sortKeySize;
    intFields[firstInt + VALUE_OFFSET] = valueOffset;
    intFields[firstInt + VALUE_SIZE] = valueSize;
    writeCount++;
    restoreCount += kind == Kind.RESTORE ? 1 : 0;
  }

  Kind getKind(int writeIndex) {
    return KINDS[intFields[writeIndex * INT_WIDTH + KIND]];
  }

  /** Sets {@code write}, except for the hashes of its key. */
  void readWrite(int writeIndex, Write write) {
    int firstLong = writeIndex * LONG_WIDTH;
    write.position = longFields[firstLong + POSITION];
    write.expiryMillis = longFields[firstLong + EXPIRY_MILLIS];
    int firstInt = writeIndex * INT_WIDTH;
    write.kind = getKind(writeIndex);
    write.valueOffset = intFields[firstInt + VALUE_OFFSET];
    write.valueSize = intFields[firstInt + VALUE_SIZE];
    KeySlice key = write.key;
    key.bytes = sources[intFields[firstInt + SOURCE_INDEX]];
    key.prefixOffset = intFields[firstInt + PREFIX_OFFSET];
    key.prefixSize = Key.readPrefixSize(key.bytes, key.prefixOffset);
    key.sortKeyOffset = intFields[firstInt + SORT_KEY_OFFSET];
    key.sortKeySize = intFields[firstInt + SORT_KEY_SIZE];
  }

  /** Sets {@code key}, which must be new or have the key of the previous write, with its hashes. */
  @SuppressWarnings("ReferenceEquality") // The same offset of the same array is the same prefix.
  void readKey(int writeIndex, KeySlice key) {
    int firstInt = writeIndex * INT_WIDTH;
    byte[] source = sources[intFields[firstInt + SOURCE_INDEX]];
    int prefixOffset = intFields[firstInt + PREFIX_OFFSET];
    if (key.prefixOffset != prefixOffset || key.bytes != source) {
      key.wrapPrefix(source, prefixOffset);
    }
    key.setSortKey(intFields[firstInt + SORT_KEY_OFFSET], intFields[firstInt + SORT_KEY_SIZE]);
  }

  void clear() {
    Arrays.fill(sources, 0, sourceCount, KeySlice.NO_BYTES);
    sourceCount = 0;
    writeCount = 0;
    restoreCount = 0;
  }
}
