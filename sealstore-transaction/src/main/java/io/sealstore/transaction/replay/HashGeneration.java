package io.sealstore.transaction.replay;

import io.sealstore.transaction.store.CorruptRecordException;
import io.sealstore.transaction.store.Parity;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * An exact table of rows that consist of a key and a position. Rows are stored in the order of
 * their insertion, and chained by hash from the newest to the oldest. The head of a chain includes
 * a Bloom filter of its keys, so neither adding a row nor looking up an absent key usually takes an
 * unpredictable branch or more than one random access.
 */
final class HashGeneration extends Generation {
  static final int NO_ROW = -1;
  static final int MAX_ROW_COUNT = 1 << Character.SIZE;

  private static final int ROW_WIDTH = 2;

  private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int ROW_NUMBER_MASK = MAX_ROW_COUNT - 1;
  private static final int FILTER_MASK_COUNT = 512;

  /** Words with three bits set in their upper half, below the sign bit. Some occur twice. */
  private static final int[] FILTER_MASKS =
      IntStream.range(0, MAX_ROW_COUNT)
          .map(bits -> bits & Short.MAX_VALUE)
          .filter(bits -> Integer.bitCount(bits) == 3)
          .limit(FILTER_MASK_COUNT)
          .map(bits -> bits << Character.SIZE)
          .toArray();

  private final long[] cells;

  /**
   * Per chain, its parity and filter in the upper half and the number of its newest row in the
   * lower.
   */
  private final int[] heads;

  /**
   * Per row, its checksum in the upper half and the number of the previous row of its chain in the
   * lower. Every chain ends at row 0.
   */
  private final int[] links;

  private int rowCount;

  HashGeneration(int maxRowCount) {
    this(
        new long[maxRowCount * ROW_WIDTH],
        new int[maxRowCount],
        Integer.highestOneBit(maxRowCount));
  }

  private HashGeneration(long[] cells, int[] links, int chainCount) {

    this.cells = cells;
    this.heads = new int[chainCount];
    this.links = links;
  }

  /**
   * Returns the newest row of {@code key} if its position exceeds {@code bound}, or {@link
   * #NO_ROW}. Positions must not decrease from one row to the next.
   */
  int findRow(long key, long bound) {
    int head = getHead(key);
    if ((~head & getFilterMask(key)) != 0) {
      return NO_ROW;
    }
    for (int number = head & ROW_NUMBER_MASK; ; number = links[number] & ROW_NUMBER_MASK) {
      verifyRow(number);
      int row = number * ROW_WIDTH;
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

  /**
   * Adds rows for as many of {@code keys[start, end)} as fit, at {@code position}.
   *
   * @return the index of the first key that was not added
   */
  int addRows(long[] keys, int start, int end, long position) {
    int addedEnd = Math.min(end, start + links.length - rowCount);
    for (int index = start; index != addedEnd; index++) {
      addRow(keys[index], position);
    }
    return addedEnd;
  }

  long getPosition(int row) {
    return cells[row + 1];
  }

  /** Returns 1 if the filter of its chain admits {@code key} and otherwise 0, without a branch. */
  int testFilter(long key) {
    int missingBits = (~getHead(key) & getFilterMask(key)) >>> 1;
    return (missingBits - 1) >>> (Integer.SIZE - 1);
  }

  /** Loads the two newest rows of the chain of {@code key}, without a branch. */
  long loadRows(long key) {
    int number = getHead(key) & ROW_NUMBER_MASK;
    int row = number * ROW_WIDTH;
    return cells[row] + cells[(links[number] & ROW_NUMBER_MASK) * ROW_WIDTH];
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
    // An export needs no chain heads.
    var copy =
        new HashGeneration(
            Arrays.copyOf(cells, rowCount * ROW_WIDTH), Arrays.copyOf(links, rowCount), 0);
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
      addRow(input.getLong(), input.getLong());
    }
  }

  @Override
  int getExportBytes() {
    return rowCount * ROW_WIDTH * Long.BYTES;
  }

  /** The row hides any older one of {@code key}. */
  private void addRow(long key, long position) {
    int number = rowCount++;
    cells[number * ROW_WIDTH] = key;
    cells[number * ROW_WIDTH + 1] = position;
    int head = getHead(key);
    links[number] = packLink(number, head & ROW_NUMBER_MASK);
    heads[getChain(key)] =
        Parity.encodeInt((head & ~ROW_NUMBER_MASK) | getFilterMask(key) | number);
  }

  private int packLink(int number, int previousNumber) {
    int row = number * ROW_WIDTH;
    return foldWord(cells[row] ^ cells[row + 1] ^ previousNumber) << Character.SIZE
        | previousNumber;
  }

  private void verifyRow(int number) {
    if (links[number] != packLink(number, links[number] & ROW_NUMBER_MASK)) {
      throw new CorruptRecordException("row=" + number + " of the conflict table");
    }
  }

  private int getHead(long key) {
    return Parity.decodeInt(heads[getChain(key)]);
  }

  private int getChain(long key) {
    return (int) ((key * KEY_MULTIPLIER) >>> (Long.SIZE - Character.SIZE)) & (heads.length - 1);
  }

  private static int getFilterMask(long key) {
    return FILTER_MASKS[(int) ((key * KEY_MULTIPLIER) >>> Integer.SIZE) & (FILTER_MASK_COUNT - 1)];
  }
}
