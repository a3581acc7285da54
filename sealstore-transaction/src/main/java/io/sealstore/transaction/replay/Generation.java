package io.sealstore.transaction.replay;

import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The rows that a table received during one interval of the log. Only the newest one changes. */
abstract class Generation {
  /** The highest position of any row, or 0. */
  long highestPosition;

  /** The snapshots that may still export these rows. */
  int snapshotCount;

  abstract boolean isFull();

  /** Removes all rows. */
  abstract void clearRows();

  /** Returns a generation that exports the current rows, whatever is inserted later. */
  abstract Generation takeSnapshot();

  /**
   * Writes about {@code maxBytes} of whole rows from {@code cursor}, which starts at 0.
   *
   * @return the next cursor, or -1 after the last row
   */
  abstract int exportRows(int cursor, int maxBytes, ByteBuffer output);

  /** Adds the rows in the remaining bytes of {@code input}, in the order of their export. */
  abstract void importRows(ByteBuffer input);

  /** Returns the total size of the exported rows. */
  abstract int getExportBytes();

  /** Implements {@link #exportRows} for rows of {@code rowWidth} consecutive cells. */
  static int exportCells(
      long[] cells,
      int rowWidth,
      int rowCount,
      int cursor,
      int maxBytes,
      ByteBuffer output,
      IntConsumer rowVerifier) {
    int endRow = Math.min(rowCount, cursor + Math.ceilDiv(maxBytes, rowWidth * Long.BYTES));
    int cellCount = (endRow - cursor) * rowWidth;
    output.asLongBuffer().put(cells, cursor * rowWidth, cellCount);
    output.position(output.position() + cellCount * Long.BYTES);
    IntStream.range(cursor, endRow).forEach(rowVerifier);
    return endRow == rowCount ? -1 : endRow;
  }

  /** Returns a checksum that any one bit of {@code word} changes. It distributes over XOR. */
  static char foldWord(long word) {
    int half = Long.hashCode(word);
    return (char) (half ^ half >>> Character.SIZE);
  }
}
