package io.sealstore.transaction.replay;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An exact table of rows that consist of a key and further values. Rows are stored in the order of
 * their insertion. The index has groups of eight slots, whose one-byte fingerprints share a word.
 * Looking up an absent key usually reads one word and takes no unpredictable branch.
 */
final class HashGeneration extends Generation {
  static final int NO_ROW = -1;
  static final int MAX_ROW_COUNT = 1 << Character.SIZE;

  private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int GROUP_SIZE = Long.BYTES;
  private static final long ONE_PER_BYTE = 0x0101010101010101L;
  private static final long LOW_BITS_PER_BYTE = 0x7F7F7F7F7F7F7F7FL;

  private final int rowWidth;
  private final long[] cells;

  /**
   * Per group, its fingerprints, which are not 0 and fill the word from its lowest byte. A full
   * group overflows into the next. At most half of all slots are used.
   */
  private final long[] groups;

  /** Per slot, the number of its row. It is valid only if the slot has a fingerprint. */
  private final char[] rowNumbers;

  private int rowCount;

  HashGeneration(int rowWidth, int maxRowCount) {
    this(
        rowWidth,
        new long[maxRowCount * rowWidth],
        Math.ceilDiv(Integer.highestOneBit(4 * maxRowCount - 1), GROUP_SIZE));
  }

  private HashGeneration(int rowWidth, long[] cells, int groupCount) {
    this.rowWidth = rowWidth;
    this.cells = cells;
    this.groups = new long[groupCount];
    this.rowNumbers = new char[groupCount * GROUP_SIZE];
  }

  /** Returns the row of {@code key}, or {@link #NO_ROW}. */
  int findRow(long key) {
    long pattern = getFingerprint(key) * ONE_PER_BYTE;
    for (int group = getHomeGroup(key); ; group = getNextGroup(group)) {
      long fingerprints = groups[group];
      for (long matches = markZeroBytes(fingerprints ^ pattern);
          matches != 0;
          matches &= matches - 1) {
        int slot = group * GROUP_SIZE + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
        int row = rowNumbers[slot] * rowWidth;
        if (cells[row] == key) {
          return row;
        }
      }
      if (hasFreeSlot(fingerprints)) {
        return NO_ROW;
      }
    }
  }

  /** Returns the row of {@code key}, which is added if it is absent. */
  int putRow(long key) {
    int row = findRow(key);
    return row != NO_ROW ? row : addRow(key);
  }

  /** Returns the value at {@code column} of {@code row}. The first value is at column 1. */
  long getValue(int row, int column) {
    return cells[row + column];
  }

  void setValue(int row, int column, long value) {
    cells[row + column] = value;
  }

  /** Loads the fingerprints and row numbers at which the search for {@code key} starts. */
  long loadHomeSlot(long key) {
    int group = getHomeGroup(key);
    return groups[group] + rowNumbers[group * GROUP_SIZE];
  }

  @Override
  boolean isFull() {
    return rowCount * rowWidth == cells.length;
  }

  @Override
  void clearRows() {
    Arrays.fill(groups, 0);
    rowCount = 0;
  }

  @Override
  HashGeneration takeSnapshot() {
    // An export needs no index.
    var copy = new HashGeneration(rowWidth, Arrays.copyOf(cells, rowCount * rowWidth), 0);
    copy.rowCount = rowCount;
    copy.highestPosition = highestPosition;
    return copy;
  }

  @Override
  int exportRows(int cursor, int maxBytes, ByteBuffer output) {
    int endRow = Math.min(rowCount, cursor + Math.ceilDiv(maxBytes, rowWidth * Long.BYTES));
    int cellCount = (endRow - cursor) * rowWidth;
    output.asLongBuffer().put(cells, cursor * rowWidth, cellCount);
    output.position(output.position() + cellCount * Long.BYTES);
    return endRow == rowCount ? -1 : endRow;
  }

  @Override
  void importRows(ByteBuffer input) {
    while (input.hasRemaining()) {
      int row = putRow(input.getLong());
      for (int column = 1; column < rowWidth; column++) {
        cells[row + column] = input.getLong();
      }
    }
  }

  @Override
  int getExportBytes() {
    return rowCount * rowWidth * Long.BYTES;
  }

  private int addRow(long key) {
    int group = getHomeGroup(key);
    while (!hasFreeSlot(groups[group])) {
      group = getNextGroup(group);
    }
    int usedCount = GROUP_SIZE - (Long.numberOfLeadingZeros(groups[group]) >>> 3);
    groups[group] |= getFingerprint(key) << (usedCount * Byte.SIZE);
    rowNumbers[group * GROUP_SIZE + usedCount] = (char) rowCount;
    int row = rowCount++ * rowWidth;
    cells[row] = key;
    return row;
  }

  private int getHomeGroup(long key) {
    return (int) ((key * KEY_MULTIPLIER) >>> Integer.SIZE) & (groups.length - 1);
  }

  private int getNextGroup(int group) {
    return (group + 1) & (groups.length - 1);
  }

  /** Returns a value from 1 to 255. */
  private static long getFingerprint(long key) {
    long highestByte = (key * KEY_MULTIPLIER) >>> (Long.SIZE - Byte.SIZE);
    return Math.max(1, (int) highestByte);
  }

  private static boolean hasFreeSlot(long fingerprints) {
    return fingerprints >>> (Long.SIZE - Byte.SIZE) == 0;
  }

  /** Returns a word with the highest bit of exactly those bytes that are 0 in {@code word}. */
  private static long markZeroBytes(long word) {
    return ~(((word & LOW_BITS_PER_BYTE) + LOW_BITS_PER_BYTE) | word | LOW_BITS_PER_BYTE);
  }
}
