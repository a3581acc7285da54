package io.sealstore.transaction.store;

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
    RESTORE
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
  private static final int PARTITION_HASH = 0;
  private static final int INDEX_HASH = 1;
  private static final int POSITION = 2;
  private static final int EXPIRY_MILLIS = 3;
  private static final int LONG_WIDTH = 4;

  // The fields of a write in intFields.
  private static final int KIND = 0;
  private static final int SOURCE_INDEX = 1;
  private static final int PREFIX_OFFSET = 2;
  private static final int PREFIX_SIZE = 3;
  private static final int SORT_KEY_OFFSET = 4;
  private static final int SORT_KEY_SIZE = 5;
  private static final int VALUE_OFFSET = 6;
  private static final int VALUE_SIZE = 7;
  private static final int INT_WIDTH = 8;

  /** One per write. */
  final LongList locators = new LongList();

  private final long[] longFields = new long[CAPACITY * LONG_WIDTH];
  private final int[] intFields = new int[CAPACITY * INT_WIDTH];
  private final byte[][] sources = new byte[CAPACITY][];
  private int sourceCount;

  int getWriteCount() {
    return locators.size;
  }

  /** The batch must not be full. */
  @SuppressWarnings({"ReferenceEquality", "EnumOrdinal"}) // Both are used only in memory.
  void addWrite(
      Kind kind, KeySlice key, int valueOffset, int valueSize, long expiryMillis, long position) {
    if (sourceCount == 0 || sources[sourceCount - 1] != key.bytes) {
      sources[sourceCount++] = key.bytes;
    }
    int firstLong = getWriteCount() * LONG_WIDTH;
    longFields[firstLong + PARTITION_HASH] = key.partitionHash;
    longFields[firstLong + INDEX_HASH] = key.indexHash;
    longFields[firstLong + POSITION] = position;
    longFields[firstLong + EXPIRY_MILLIS] = expiryMillis;
    int firstInt = getWriteCount() * INT_WIDTH;
    intFields[firstInt + KIND] = kind.ordinal();
    intFields[firstInt + SOURCE_INDEX] = sourceCount - 1;
    intFields[firstInt + PREFIX_OFFSET] = key.prefixOffset;
    intFields[firstInt + PREFIX_SIZE] = key.prefixSize;
    intFields[firstInt + SORT_KEY_OFFSET] = key.sortKeyOffset;
    intFields[firstInt + SORT_KEY_SIZE] = key.sortKeySize;
    intFields[firstInt + VALUE_OFFSET] = valueOffset;
    intFields[firstInt + VALUE_SIZE] = valueSize;
    locators.add(RecordIndex.getLocator(key));
  }

  void readWrite(int writeIndex, Write write) {
    int firstLong = writeIndex * LONG_WIDTH;
    write.key.partitionHash = longFields[firstLong + PARTITION_HASH];
    write.key.indexHash = longFields[firstLong + INDEX_HASH];
    write.position = longFields[firstLong + POSITION];
    write.expiryMillis = longFields[firstLong + EXPIRY_MILLIS];
    int firstInt = writeIndex * INT_WIDTH;
    write.kind = KINDS[intFields[firstInt + KIND]];
    write.key.bytes = sources[intFields[firstInt + SOURCE_INDEX]];
    write.key.prefixOffset = intFields[firstInt + PREFIX_OFFSET];
    write.key.prefixSize = intFields[firstInt + PREFIX_SIZE];
    write.key.sortKeyOffset = intFields[firstInt + SORT_KEY_OFFSET];
    write.key.sortKeySize = intFields[firstInt + SORT_KEY_SIZE];
    write.valueOffset = intFields[firstInt + VALUE_OFFSET];
    write.valueSize = intFields[firstInt + VALUE_SIZE];
  }

  void clear() {
    Arrays.fill(sources, 0, sourceCount, KeySlice.NO_BYTES);
    sourceCount = 0;
    locators.size = 0;
  }
}
