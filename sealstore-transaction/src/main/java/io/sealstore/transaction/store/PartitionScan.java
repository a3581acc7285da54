package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.codec.EncodedListBuilder;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import org.jspecify.annotations.Nullable;

/** One page of a scan of a range of a partition at a snapshot. */
final class PartitionScan {
  private final SnapshotView view;
  private final ReadCost cost;
  private final long endStepCount;
  private final KeySlice from;
  private final @Nullable KeySlice to;
  private final boolean isReverse;
  private final EncodedListBuilder rows;
  private final KeySlice visitedKey;
  private int remainingRowCount;
  private long remainingBytes;
  private boolean hasMore;

  /** The record after which a further page starts. */
  private long lastRecord = NULL;

  PartitionScan(
      SnapshotView view,
      ReadCost cost,
      EncodedListBuilder rows,
      Key partition,
      SortKeyRange range,
      boolean isReverse) {
    this.view = view;
    this.cost = cost;
    this.endStepCount = cost.getStepCount() + ReadCost.PAGE_STEP_COUNT;
    this.from = KeySlice.ofBound(partition, range.from());
    this.to = range.to().length == 0 ? null : KeySlice.ofBound(partition, range.to());
    this.isReverse = isReverse;
    this.rows = rows;
    this.visitedKey = new KeySlice().copyPrefix(from);
  }

  ScanResult collectRows(RecordIndex index, int limit, int maxBytes) {
    remainingRowCount = limit;
    remainingBytes = maxBytes;
    // The record without a sort key precedes all others and is not in the tree.
    long firstRecord = from.hasSortKey() ? NULL : index.findRecordForRead(from);
    if (!isReverse && firstRecord != NULL) {
      visitRecord(firstRecord);
    }
    long root = index.findRoot(from);
    if (root != NULL) {
      index
          .getOrderedIndex()
          .visitRecords(
              root, isReverse ? to : from, isReverse, view.getSnapshot(), this::visitRecord);
    }
    if (isReverse && firstRecord != NULL && !hasMore) {
      visitRecord(firstRecord);
    }
    return new ScanResult(
        rows.buildList(Row.class),
        maxBytes - remainingBytes,
        hasMore,
        hasMore && lastRecord != NULL ? Records.copySortKey(lastRecord) : KeySlice.NO_BYTES);
  }

  private boolean visitRecord(long record) {
    // A damaged sort key must not end the scan, so the verification precedes the comparisons.
    RecordChecksums.verifyHeader(record, visitedKey.loadSortKey(record));
    if (from.hasSortKey() && from.compareSortKey(record) > 0) {
      return !isReverse;
    }
    if (to != null && to.compareSortKey(record) <= 0) {
      return isReverse;
    }
    long version = view.findLastWrite(record, visitedKey);
    if ((remainingRowCount == 0 || remainingBytes <= 0) && view.isPresent(version, visitedKey)) {
      hasMore = true;
      return false;
    }
    if (!view.observeWrite(version, visitedKey)) {
      if (cost.getStepCount() >= endStepCount) {
        hasMore = true;
        lastRecord = record;
      }
      return !hasMore;
    }
    rows.startElement();
    int offset = rows.addBytes(visitedKey.sortKeySize);
    System.arraycopy(
        visitedKey.bytes,
        visitedKey.sortKeyOffset,
        rows.getArray(),
        offset,
        visitedKey.sortKeySize);
    RecordChecksums.encodeVersion(version, rows);
    lastRecord = record;
    remainingRowCount--;
    cost.addSteps(ReadCost.ROW_STEP_COUNT);
    remainingBytes -=
        RecordStore.ROW_OVERHEAD_BYTES + visitedKey.sortKeySize + Records.getValueSize(version);
    hasMore = cost.getStepCount() >= endStepCount;
    return !hasMore;
  }
}
