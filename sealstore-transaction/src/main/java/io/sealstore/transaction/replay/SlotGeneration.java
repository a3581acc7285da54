package io.sealstore.transaction.replay;

import io.sealstore.transaction.store.CorruptRecordException;
import io.sealstore.transaction.store.Parity;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntSupplier;

/**
 * One row for each of the slots that the {@link ClientTable} saw during an interval of the log.
 * Rows are stored in the order of their insertion and updated in place, and the arrays grow as
 * needed.
 */
final class SlotGeneration extends Generation {
  static final int NO_ROW = -1;

  /** The key, which is in column 0, and three values. */
  private static final int ROW_WIDTH = 4;

  private static final int PARITY_MASK = 1;
  private static final int ROW_MASK = (1 << 22) - ROW_WIDTH;
  private static final int TAG_MASK = Integer.MAX_VALUE & -(1 << 22);
  private static final int MIN_ROW_COUNT = 4;
  private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final IntSupplier maxRowCount;
  private long[] cells = new long[MIN_ROW_COUNT * ROW_WIDTH];
  private char[] checksums = new char[MIN_ROW_COUNT];

  /**
   * By linear probing, and at most half full. An element is {@link #NO_ROW}, or a row below a tag
   * of its key, so that a search reads no other row.
   */
  private int[] index = createIndex(MIN_ROW_COUNT);

  private int rowCount;

  /** Keeps the JIT compiler from eliminating the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  SlotGeneration(IntSupplier maxRowCount) {
    this.maxRowCount = maxRowCount;
  }

  /** Loads the likely row of each of {@code keys[0, keyCount)}. Overwrites {@code scratch}. */
  void prefetchRows(long[] keys, int keyCount, int[] scratch) {
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      scratch[keyIndex] = index[getHome(keys[keyIndex])];
    }
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      if (!mayHaveKey(scratch[keyIndex], keys[keyIndex])) {
        scratch[keyIndex] = index[findCandidate(getHome(keys[keyIndex]), keys[keyIndex])];
      }
    }
    long sum = 0;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      int row = scratch[keyIndex] & (cells.length - ROW_WIDTH);
      sum += cells[row] + cells[row + ROW_WIDTH - 1] + checksums[row / ROW_WIDTH];
    }
    prefetchSum = sum;
  }

  /** Returns the row of {@code key}, or {@link #NO_ROW}. */
  int findRow(long key) {
    int element = index[findIndexPosition(key)];
    return element == NO_ROW ? NO_ROW : element & ROW_MASK;
  }

  int findOrAddRow(long key) {
    if (rowCount * ROW_WIDTH == cells.length) {
      growArrays();
    }
    int position = findIndexPosition(key);
    if (index[position] != NO_ROW) {
      return index[position] & ROW_MASK;
    }
    int row = rowCount++ * ROW_WIDTH;
    Arrays.fill(cells, row, row + ROW_WIDTH, 0);
    cells[row] = key;
    checksums[row / ROW_WIDTH] = foldWord(key);
    index[position] = packElement(row);
    return row;
  }

  long getValue(int row, int column) {
    return cells[row + column];
  }

  void setValue(int row, int column, long value) {
    checksums[row / ROW_WIDTH] ^= foldWord(cells[row + column] ^ value);
    cells[row + column] = value;
  }

  int getRowCount() {
    return rowCount;
  }

  @Override
  boolean isFull() {
    return rowCount >= maxRowCount.getAsInt();
  }

  @Override
  void clearRows() {
    Arrays.fill(index, NO_ROW);
    rowCount = 0;
  }

  @Override
  SlotGeneration takeSnapshot() {
    var copy = new SlotGeneration(maxRowCount); // An export needs no index.
    copy.cells = Arrays.copyOf(cells, rowCount * ROW_WIDTH);
    copy.checksums = Arrays.copyOf(checksums, rowCount);
    copy.rowCount = rowCount;
    copy.highestPosition = highestPosition;
    return copy;
  }

  @Override
  int exportRows(int cursor, int maxBytes, ByteBuffer output) {
    return exportCells(cells, ROW_WIDTH, rowCount, cursor, maxBytes, output, this::verifyRow);
  }

  @Override
  void importRows(ByteBuffer input) {
    while (input.hasRemaining()) {
      int row = findOrAddRow(input.getLong());
      for (int column = 1; column < ROW_WIDTH; column++) {
        setValue(row, column, input.getLong());
      }
    }
  }

  @Override
  int getExportBytes() {
    return rowCount * ROW_WIDTH * Long.BYTES;
  }

  /** Returns where the index refers to the row of {@code key}, or else would. */
  private int findIndexPosition(long key) {
    int position = findCandidate(getHome(key), key);
    while (index[position] != NO_ROW && readKey(index[position] & ROW_MASK) != key) {
      position = findCandidate((position + 1) & (index.length - 1), key);
    }
    return position;
  }

  private int findCandidate(int firstPosition, long key) {
    int position = firstPosition;
    while (Parity.verifyParity(index[position]) != NO_ROW && !mayHaveKey(index[position], key)) {
      position = (position + 1) & (index.length - 1);
    }
    return position;
  }

  private int packElement(int row) {
    return (int) Parity.addParity(getTag(cells[row]) | row, PARITY_MASK);
  }

  /** Verifies the whole row, so a row that was found needs no further check. */
  private long readKey(int row) {
    verifyRow(row / ROW_WIDTH);
    return cells[row];
  }

  private void verifyRow(int number) {
    long bits = 0;
    for (int column = 0; column < ROW_WIDTH; column++) {
      bits ^= cells[number * ROW_WIDTH + column];
    }
    if (checksums[number] != foldWord(bits)) {
      throw new CorruptRecordException("row=" + number + " of the client table");
    }
  }

  private static boolean mayHaveKey(int element, long key) {
    return (element & ~(ROW_MASK | PARITY_MASK)) == getTag(key);
  }

  private static int getTag(long key) {
    return (int) ((key * KEY_MULTIPLIER) >>> Integer.SIZE) & TAG_MASK;
  }

  private int getHome(long key) {
    return (int) ((key * KEY_MULTIPLIER) >>> Integer.SIZE) & (index.length - 1);
  }

  private void growArrays() {
    cells = Arrays.copyOf(cells, 2 * cells.length);
    checksums = Arrays.copyOf(checksums, 2 * checksums.length);
    index = createIndex(2 * rowCount);
    for (int row = 0; row < rowCount * ROW_WIDTH; row += ROW_WIDTH) {
      int position = getHome(readKey(row));
      while (index[position] != NO_ROW) {
        position = (position + 1) & (index.length - 1);
      }
      index[position] = packElement(row);
    }
  }

  private static int[] createIndex(int rowCount) {
    int[] index = new int[2 * rowCount];
    Arrays.fill(index, NO_ROW);
    return index;
  }
}
