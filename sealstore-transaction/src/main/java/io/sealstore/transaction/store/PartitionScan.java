package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One scan of a range of a partition at a snapshot. */
final class PartitionScan {
  /** Bounds the pause that deleted records, and those newer than the snapshot, can cause. */
  static final int MAX_SKIPPED_COUNT = 8192;

  private final UndoLog undoLog;
  private final long snapshot;
  private final KeySlice from;
  private final @Nullable KeySlice to;
  private final boolean isReverse;
  private final List<Row> rows = new ArrayList<>();
  private int remainingRowCount;
  private long remainingBytes;
  private int skippedCount;
  private boolean hasMore;
  private byte[] lastSortKey = KeySlice.NO_BYTES;

  PartitionScan(
      UndoLog undoLog, long snapshot, Key partition, SortKeyRange range, boolean isReverse) {
    this.undoLog = undoLog;
    this.snapshot = snapshot;
    this.from = KeySlice.ofBound(partition, range.from());
    this.to = range.to().length == 0 ? null : KeySlice.ofBound(partition, range.to());
    this.isReverse = isReverse;
  }

  ScanResult collectRows(RecordIndex index, int limit, int maxBytes) {
    remainingRowCount = limit;
    remainingBytes = maxBytes;
    // The record without a sort key precedes all others and is not in the tree.
    long firstRecord = from.hasSortKey() ? NULL : index.findRecord(from);
    if (!isReverse && firstRecord != NULL) {
      visitRecord(firstRecord);
    }
    long root = index.findRoot(from);
    if (root != NULL) {
      index
          .getOrderedIndex()
          .visitRecords(root, isReverse ? to : from, isReverse, this::visitRecord);
    }
    if (isReverse && firstRecord != NULL && !hasMore) {
      visitRecord(firstRecord);
    }
    return new ScanResult(rows, hasMore, hasMore ? lastSortKey : KeySlice.NO_BYTES);
  }

  private boolean visitRecord(long record) {
    if (from.hasSortKey() && from.compareSortKey(record) > 0) {
      return !isReverse;
    }
    if (to != null && to.compareSortKey(record) <= 0) {
      return isReverse;
    }
    long version = undoLog.findVersion(record, snapshot);
    if (version == NULL) {
      if (++skippedCount == MAX_SKIPPED_COUNT) {
        hasMore = true;
        lastSortKey = Records.copySortKey(record);
      }
      return !hasMore;
    }
    if (remainingRowCount == 0 || remainingBytes <= 0) {
      hasMore = true;
      return false;
    }
    byte[] sortKey = Records.copySortKey(record);
    byte[] value = Records.copyValue(version);
    rows.add(new Row(sortKey, Records.getVersion(version), value));
    lastSortKey = sortKey;
    remainingRowCount--;
    remainingBytes -= RecordStore.ROW_OVERHEAD_BYTES + sortKey.length + value.length;
    return true;
  }
}
