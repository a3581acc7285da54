package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import java.util.Arrays;

/** The count and size of the evicted records of each table, per bucket. */
final class EvictedTotals {
  // The fields of a row. Each row has at least one evicted record.
  private static final int TABLE_ID = 0;
  private static final int RECORD_COUNT = 1;
  private static final int SIZE_BYTES = 2;
  private static final int ROW_WIDTH = 3;

  private static final long[] NO_ROWS = {};

  /** Receives the totals of one table. */
  @FunctionalInterface
  interface Visitor {
    void visitTable(long tableId, long recordCount, long sizeBytes);
  }

  private final long[][] rowsByBucket = new long[BucketRange.BUCKET_COUNT][];

  /** Records come by partition, so the next one is mostly of the same table. */
  private int lastRow;

  EvictedTotals() {
    Arrays.fill(rowsByBucket, NO_ROWS);
  }

  /** {@code sign} is 1 for a record that is evicted, and -1 for one that is loaded again. */
  void addRecord(int bucket, KeySlice key, long sign, long bytesDelta) {
    int row = findOrAddRow(bucket, Key.computeTableId(key.bytes, key.prefixOffset));
    long[] rows = rowsByBucket[bucket];
    rows[row + RECORD_COUNT] += sign;
    rows[row + SIZE_BYTES] += bytesDelta;
    if (rows[row + RECORD_COUNT] == 0) {
      System.arraycopy(rows, rows.length - ROW_WIDTH, rows, row, ROW_WIDTH);
      rowsByBucket[bucket] = Arrays.copyOf(rows, rows.length - ROW_WIDTH);
    }
  }

  void removeBucket(int bucket, Visitor visitor) {
    long[] rows = rowsByBucket[bucket];
    rowsByBucket[bucket] = NO_ROWS;
    for (int row = 0; row < rows.length; row += ROW_WIDTH) {
      visitor.visitTable(rows[row + TABLE_ID], rows[row + RECORD_COUNT], rows[row + SIZE_BYTES]);
    }
  }

  private int findOrAddRow(int bucket, long tableId) {
    long[] rows = rowsByBucket[bucket];
    if (lastRow >= rows.length || rows[lastRow + TABLE_ID] != tableId) {
      lastRow = 0;
      while (lastRow < rows.length && rows[lastRow + TABLE_ID] != tableId) {
        lastRow += ROW_WIDTH;
      }
      if (lastRow == rows.length) {
        rowsByBucket[bucket] = Arrays.copyOf(rows, rows.length + ROW_WIDTH);
        rowsByBucket[bucket][lastRow + TABLE_ID] = tableId;
      }
    }
    return lastRow;
  }
}
