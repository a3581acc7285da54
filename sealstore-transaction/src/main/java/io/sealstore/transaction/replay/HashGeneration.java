package io.sealstore.transaction.replay;

import java.nio.ByteBuffer;

/**
 * An exact open-addressing table that is at most half full. A row is a key, a value that is never
 * 0, and any further values.
 */
final class HashGeneration extends Generation {
  private static final long INDEX_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int rowWidth;
  private final int maxRowCount;
  private final long[] cells;
  private int rowCount;

  HashGeneration(int rowWidth, int maxRowCount) {
    this(rowWidth, maxRowCount, new long[2 * maxRowCount * rowWidth]);
  }

  private HashGeneration(int rowWidth, int maxRowCount, long[] cells) {
    this.rowWidth = rowWidth;
    this.maxRowCount = maxRowCount;
    this.cells = cells;
  }

  /** Returns the row of {@code key}, or else an empty row, whose first value is 0. */
  int findRow(long key) {
    int row = getHomeRow(key);
    while (cells[row] != key && cells[row + 1] != 0) {
      row += rowWidth;
      row = row == cells.length ? 0 : row;
    }
    return row;
  }

  /** Returns the value at {@code column} of {@code row}. The first value is at column 1. */
  long getValue(int row, int column) {
    return cells[row + column];
  }

  void setValue(int row, int column, long value) {
    cells[row + column] = value;
  }

  /** Sets the first value of {@code key} and returns its row. */
  int putRow(long key, long firstValue) {
    int row = findRow(key);
    rowCount += cells[row + 1] == 0 ? 1 : 0;
    cells[row] = key;
    cells[row + 1] = firstValue;
    return row;
  }

  /** Loads the cache line at which the search for {@code key} starts. */
  long loadHomeRow(long key) {
    return cells[getHomeRow(key)];
  }

  @Override
  boolean isFull() {
    return rowCount >= maxRowCount;
  }

  @Override
  HashGeneration takeSnapshot() {
    var copy = new HashGeneration(rowWidth, maxRowCount, cells.clone());
    copy.rowCount = rowCount;
    copy.highestPosition = highestPosition;
    return copy;
  }

  @Override
  int exportRows(int cursor, int maxBytes, ByteBuffer output) {
    int endPosition = output.position() + maxBytes;
    int row = cursor;
    for (; row < cells.length && output.position() < endPosition; row += rowWidth) {
      if (cells[row + 1] != 0) {
        for (int column = 0; column < rowWidth; column++) {
          output.putLong(cells[row + column]);
        }
      }
    }
    return row == cells.length ? -1 : row;
  }

  @Override
  void importRows(ByteBuffer input) {
    while (input.hasRemaining()) {
      if (isFull()) {
        throw new IllegalStateException("imported rows exceed maxRowCount=" + maxRowCount);
      }
      int row = putRow(input.getLong(), input.getLong());
      for (int column = 2; column < rowWidth; column++) {
        cells[row + column] = input.getLong();
      }
    }
  }

  @Override
  int getExportBytes() {
    return rowCount * rowWidth * Long.BYTES;
  }

  private int getHomeRow(long key) {
    return (int) Math.unsignedMultiplyHigh(key * INDEX_MULTIPLIER, 2L * maxRowCount) * rowWidth;
  }
}
