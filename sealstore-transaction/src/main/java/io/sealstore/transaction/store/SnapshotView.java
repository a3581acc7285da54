package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.VersionedValue;

/**
 * The records of a store as one request sees them at one snapshot. It hides those that have expired
 * there, and notes how the request's result depends on time (rule 13).
 */
public final class SnapshotView {
  private final RecordStore store;
  private final long snapshot;
  private final LogTime time;
  private final long pinId;
  private long earliestExpiryMillis = Validity.NEVER;
  private long validUntilMillis = Validity.NEVER;
  private boolean hasUnpurgedRecord;

  SnapshotView(RecordStore store, long snapshot, long pinId) {
    this.store = store;
    this.snapshot = snapshot;
    this.time = store.getTimeHistory().findTime(snapshot);
    this.pinId = pinId;
  }

  public long getSnapshot() {
    return snapshot;
  }

  /** Describes all reads of this view so far. */
  public ReadTime getReadTime() {
    return new ReadTime(
        /* passedMillis= */ 0,
        time.millis(),
        earliestExpiryMillis,
        validUntilMillis,
        hasUnpurgedRecord);
  }

  /**
   * Returns the value of {@code key}, or {@link VersionedValue#OMITTED} if it exceeds {@code
   * maxBytes}. An absent key has version 0, and an expiry time if its record awaits a purge.
   */
  public VersionedValue getValue(Key key, int maxBytes) {
    KeySlice slice = store.wrapReadKey(key);
    long write = findLastWrite(findRecord(slice), slice);
    if (!observeWrite(write, slice)) {
      return isPut(write)
          ? new VersionedValue(0, KeySlice.NO_BYTES, Records.getExpiryMillis(write))
          : VersionedValue.ABSENT;
    }
    return Records.getValueSize(write) > maxBytes
        ? VersionedValue.OMITTED
        : new VersionedValue(
            Records.getVersion(write),
            RecordChecksums.copyValue(write),
            Records.getExpiryMillis(write));
  }

  /**
   * Returns up to {@code limit} rows of the partition of the key {@code partition}. The record that
   * reaches {@code maxBytes} or {@link ReadCost#PAGE_STEP_COUNT} is the last, even if it is absent.
   */
  public ScanResult scanPartition(
      Key partition, SortKeyRange range, boolean isReverse, int limit, int maxBytes) {
    store.prepareRead(snapshot);
    return new PartitionScan(this, store.getReadCost(), partition, range, isReverse)
        .collectRows(store.getIndex(), limit, maxBytes);
  }

  /** Returns the newest version of {@code key}, whatever its position, or {@code NULL}. */
  long findRecord(KeySlice key) {
    store.prepareRead(snapshot);
    store.getReadCost().addSteps(ReadCost.ROW_STEP_COUNT);
    return store.getIndex().findRecordForRead(key);
  }

  /** Returns the put or tombstone of {@code record} at the snapshot. Both can be {@code NULL}. */
  long findLastWrite(long record, KeySlice key) {
    return record == NULL ? NULL : store.getUndoLog().findLastWrite(record, key, snapshot);
  }

  /** Returns whether {@code write}, a result of {@link #findLastWrite}, is a present record. */
  boolean isPresent(long write, KeySlice key) {
    return isPut(write) && !isExpired(time, write, key);
  }

  /** As {@link #isPresent}, for a write on which the request's result depends. */
  boolean observeWrite(long write, KeySlice key) {
    if (!isPresent(write, key)) {
      hasUnpurgedRecord |= isPut(write);
      return false;
    }
    if (Records.hasExpiry(write)) {
      long expiryMillis = Records.getExpiryMillis(write);
      earliestExpiryMillis = Math.min(earliestExpiryMillis, expiryMillis);
      if (pinId == Validity.NO_PIN || !time.isPinnedBy(pinId, key.copyKey(), expiryMillis)) {
        validUntilMillis = Math.min(validUntilMillis, expiryMillis);
      }
    }
    return true;
  }

  /**
   * Returns a put or delete of {@code record} above the readable {@code position}, or the put that
   * has expired since then, or {@code NULL}. The removal of an expired record is no change, so the
   * result does not depend on whether it has been purged.
   */
  long findChange(long record, KeySlice key, long position) {
    long write = findLastWrite(record, key);
    boolean isPresent = observeWrite(write, key);
    if (write == NULL) {
      return NULL;
    }
    if (Records.isTombstone(write) && Records.getVersion(write) > position) {
      long deletePosition = Records.getVersion(write);
      long removed = store.getUndoLog().findLastWrite(record, key, deletePosition - 1);
      // A put and a delete at one position, such as a fence, are not the removal of that record.
      if (isPut(removed)
          && removed == store.getUndoLog().getPredecessor(write)
          && isExpiredAt(deletePosition, removed, key)) {
        write = removed;
      }
    }
    boolean isChange =
        Records.getVersion(write) > position
            || (!isPresent && isPut(write) && !isExpiredAt(position, write, key));
    return isChange ? write : NULL;
  }

  private boolean isExpiredAt(long position, long put, KeySlice key) {
    return Records.hasExpiry(put)
        && isExpired(store.getTimeHistory().findTimeOfRecord(position), put, key);
  }

  private static boolean isExpired(LogTime time, long put, KeySlice key) {
    return Records.hasExpiry(put)
        && time.isExpired(Records.getVersion(put), Records.getExpiryMillis(put), key::copyKey);
  }

  static boolean isPut(long write) {
    return write != NULL && !Records.isTombstone(write);
  }
}
