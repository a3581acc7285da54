package io.sealstore.transaction.replay;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * An exact table of rows that consist of a key and further values. Rows are stored in the order of
 * their insertion, and chained by hash from the newest to the oldest. The head of a chain includes
 * a Bloom filter of its keys, so neither adding a row nor looking up an absent key usually takes an
 * unpredictable branch or more than one random access.
 */
final class HashGeneration extends Generation {
  static final int NO_ROW = -1;
  static final int MAX_ROW_COUNT = 1 << Character.SIZE;

  private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ROW_NUMBER_MASK = MAX_ROW_COUNT - 1;
  private static final int FILTER_MASK_COUNT = 512;

  /** Words with three bits set in their upper half. */
  private static final int[] FILTER_MASKS =
      IntStream.range(0, MAX_ROW_COUNT)
          .filter(bits -> Integer.bitCount(bits) == 3)
          .limit(FILTER_MASK_COUNT)
          .map(bits -> bits << Character.SIZE)
          .toArray();

  private final int rowWidth;
  private final long[] cells;

  /** Per chain, its filter in the upper half and the number of its newest row in the lower. */
  private final int[] heads;

  /** Per row, the number of the previous row of its chain. Every chain ends at row 0. */
  private final char[] links;

  private int rowCount;

  HashGeneration(int rowWidth, int maxRowCount) {
    this(rowWidth, new long[maxRowCount * rowWidth], maxRowCount);
  }

  private HashGeneration(int rowWidth, long[] cells, int indexedRowCount) {
    this.rowWidth = rowWidth;
    this.cells = cells;
    this.heads = new int[Integer.highestOneBit(indexedRowCount)];
    this.links = new char[indexedRowCount];
  }

  /** Returns the newest row of {@code key}, or {@link #NO_ROW}. */
  int findRow(long key) {
    return findRow(key, Long.MIN_VALUE);
  }

  /**
   * As {@link #findRow(long)}, among the rows whose first value exceeds {@code bound}. That value
   * must not decrease from one row to the next.
   */
  int findRow(long key, long bound) {
    int head = heads[getChain(key)];
    if ((~head & getFilterMask(key)) != 0) {
      return NO_ROW;
    }
    for (int number = head & ROW_NUMBER_MASK; ; number = links[number]) {
      int row = number * rowWidth;
      if (cells[row + 1] <= bound) {
        return NO_ROW;
      }
      if (cells[row] == key) {
        return row;
      }
      if (number == 0) {
        return NO_ROW;
      }
    }
  }

  /** Adds a row, which hides any older row of {@code key}, and returns it. */
  int addRow(long key) {
    linkRow(key, rowCount);
    int row = rowCount++ * rowWidth;
    cells[row] = key;
    return row;
  }

  /**
   * Adds rows for as many of {@code keys[start, end)} as fit, with the first value {@code value}.
   *
   * @return the index of the first key that was not added
   */
  int addRows(long[] keys, int start, int end, long value) {
    int addedEnd = Math.min(end, start + links.length - rowCount);
    int number = rowCount;
    for (int index = start; index != addedEnd; index++) {
      long key = keys[index];
      linkRow(key, number);
      int row = number++ * rowWidth;
      cells[row] = key;
      cells[row + 1] = value;
    }
    rowCount = number;
    return addedEnd;
  }

  /** Returns the value at {@code column} of {@code row}. The first value is at column 1. */
  long getValue(int row, int column) {
    return cells[row + column];
  }

  void setValue(int row, int column, long value) {
    cells[row + column] = value;
  }

  /** Returns 1 if the filter of its chain admits {@code key} and otherwise 0, without a branch. */
  int testFilter(long key) {
    int missingBits = (~heads[getChain(key)] & getFilterMask(key)) >>> 1;
    return (missingBits - 1) >>> (Integer.SIZE - 1);
  }

  /** Loads the two newest rows of the chain of {@code key}, without a branch. */
  long loadRows(long key) {
    int number = heads[getChain(key)] & ROW_NUMBER_MASK;
    int row = number * rowWidth;
    return cells[row] + cells[row + rowWidth - 1] + cells[links[number] * rowWidth];
  }

  @Override
  boolean isFull() {
    return rowCount == links.length;
  }

  @Override
  void clearRows() {
    Arrays.fill(heads, 0);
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
      int row = addRow(input.getLong());
      for (int column = 1; column < rowWidth; column++) {
        cells[row + column] = input.getLong();
      }
    }
  }

  @Override
  int getExportBytes() {
    return rowCount * rowWidth * Long.BYTES;
  }

  private void linkRow(long key, int number) {
    int chain = getChain(key);
    int head = heads[chain];
    links[number] = (char) head;
    heads[chain] = (head & ~ROW_NUMBER_MASK) | getFilterMask(key) | number;
  }

  private int getChain(long key) {
    return (int) ((key * KEY_MULTIPLIER) >>> (Long.SIZE - Character.SIZE)) & (heads.length - 1);
  }

  private static int getFilterMask(long key) {
    return FILTER_MASKS[(int) ((key * KEY_MULTIPLIER) >>> Integer.SIZE) & (FILTER_MASK_COUNT - 1)];
  }
}
