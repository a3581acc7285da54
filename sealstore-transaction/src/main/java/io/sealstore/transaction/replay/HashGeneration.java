package io.sealstore.transaction.replay;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An exact table of rows that consist of a key and further values. Rows are stored in the order of
 * their insertion, and only the small open-addressing index is accessed at random: a slot holds a
 * row number and a fingerprint of its key, so looking up an absent key rarely touches a row.
 */
final class HashGeneration extends Generation {
  static final int NO_ROW = -1;

  private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int EMPTY_SLOT = 0;

  private static final int SLOTS_PER_FILTER_WORD = 8;

  private final int rowWidth;
  private final long[] cells;

  /**
   * At most half full. The bits that address a slot also hold its row number, which starts at 1.
   */
  private final int[] slots;

  private int rowCount;

  /**
   * A Bloom filter of a full generation, with four bits in one word per key. A read with an old
   * snapshot visits many cold generations, and this is a quarter of the size of their slots.
   */
  private long @Nullable [] filter;

  HashGeneration(int rowWidth, int maxRowCount) {
    this(
        rowWidth,
        new long[maxRowCount * rowWidth],
        new int[Integer.highestOneBit(4 * maxRowCount - 1)]);
  }

  private HashGeneration(int rowWidth, long[] cells, int[] slots) {
    this.rowWidth = rowWidth;
    this.cells = cells;
    this.slots = slots;
  }

  /** Returns the row of {@code key}, or {@link #NO_ROW}. */
  int findRow(long key) {
    if (filter != null && (getFilterBits(key) & ~filter[mixKey(key) & (filter.length - 1)]) != 0) {
      return NO_ROW;
    }
    int slot = slots[findSlotIndex(key)];
    return slot == EMPTY_SLOT ? NO_ROW : getRow(slot);
  }

  /** Returns the row of {@code key}, which is added if it is absent. */
  int putRow(long key) {
    int slotIndex = findSlotIndex(key);
    if (slots[slotIndex] == EMPTY_SLOT) {
      cells[rowCount * rowWidth] = key;
      slots[slotIndex] = getFingerprint(key) | ++rowCount;
      if (isFull()) {
        filter = createFilter();
      }
    }
    return getRow(slots[slotIndex]);
  }

  /** Returns the value at {@code column} of {@code row}. The first value is at column 1. */
  long getValue(int row, int column) {
    return cells[row + column];
  }

  void setValue(int row, int column, long value) {
    cells[row + column] = value;
  }

  /** Loads the cache line at which the search for {@code key} starts. */
  int loadHomeSlot(long key) {
    return slots[getHomeSlotIndex(key)];
  }

  @Override
  boolean isFull() {
    return rowCount * rowWidth == cells.length;
  }

  @Override
  void clearRows() {
    Arrays.fill(slots, EMPTY_SLOT);
    rowCount = 0;
    filter = null;
  }

  @Override
  HashGeneration takeSnapshot() {
    // An export needs no index.
    var copy = new HashGeneration(rowWidth, Arrays.copyOf(cells, rowCount * rowWidth), new int[0]);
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

  private long[] createFilter() {
    long[] words = new long[Math.max(1, slots.length / SLOTS_PER_FILTER_WORD)];
    for (int row = 0; row < cells.length; row += rowWidth) {
      words[mixKey(cells[row]) & (words.length - 1)] |= getFilterBits(cells[row]);
    }
    return words;
  }

  /** A shift uses only the low six bits of its distance. */
  private static long getFilterBits(long key) {
    return 1L << key | 1L << (key >>> 6) | 1L << (key >>> 12) | 1L << (key >>> 18);
  }

  /** Returns the index of the slot of {@code key}, or of the empty slot where it belongs. */
  private int findSlotIndex(long key) {
    int mask = slots.length - 1;
    int fingerprint = getFingerprint(key);
    for (int index = getHomeSlotIndex(key); ; index = (index + 1) & mask) {
      int slot = slots[index];
      if (slot == EMPTY_SLOT || ((slot & ~mask) == fingerprint && cells[getRow(slot)] == key)) {
        return index;
      }
    }
  }

  private int getHomeSlotIndex(long key) {
    return mixKey(key) & (slots.length - 1);
  }

  private int getFingerprint(long key) {
    return mixKey(key) & -slots.length;
  }

  private int getRow(int slot) {
    return ((slot & (slots.length - 1)) - 1) * rowWidth;
  }

  private static int mixKey(long key) {
    return (int) ((key * KEY_MULTIPLIER) >>> Integer.SIZE);
  }
}
