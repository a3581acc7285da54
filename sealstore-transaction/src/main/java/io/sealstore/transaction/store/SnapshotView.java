package io.sealstore.transaction.store;

import static io.sealstore.protocol.transaction.Mutation.NO_EXPIRY;
import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.codec.EncodedListBuilder;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.VersionedValue;

/**
 * The records of a store as one request sees them at one snapshot. It hides those that have expired
 * there, and notes how the request's result depends on time (rule 13). Its package-private methods
 * must follow a call of {@link RecordStore#prepareRead}.
 */
public final class SnapshotView {
  private final RecordStore store;
  private final RecordIndex index;
  private final UndoLog undoLog;
  private final ReadCost cost;
  private final long snapshot;
  private final LogTime time;
  private final long pinId;
  private long earliestExpiryMillis = Validity.NEVER;
  private long validUntilMillis = Validity.NEVER;
  private boolean hasUnpurgedRecord;

  SnapshotView(RecordStore store, long snapshot, long pinId) {
    this.store = store;
    this.index = store.getIndex();
    this.undoLog = store.getUndoLog();
    this.cost = store.getReadCost();
    this.snapshot = snapshot;
    this.time = store.getTimeHistory().findTime(snapshot);
    this.pinId = pinId;
  }

  public long getSnapshot() {
    return snapshot;
  }

  long getEarliestExpiryMillis() {
    return earliestExpiryMillis;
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
   * Adds the {@link VersionedValue} of {@code key} to {@code values}, and returns the size of its
   * value. If that exceeds {@code maxBytes}, it adds nothing. An absent key has version 0, and an
   * expiry time if its record awaits a purge.
   */
  public int encodeValue(Key key, int maxBytes, EncodedListBuilder values) {
    store.prepareRead(snapshot);
    KeySlice slice = store.wrapReadKey(key);
    long write = findLastWrite(findRecord(slice), slice);
    if (!observeWrite(write, slice)) {
      encodeEmptyValue(
          /* version= */ 0, isPut(write) ? Records.getExpiryMillis(write) : NO_EXPIRY, values);
      return 0;
    }
    int valueSize = Records.getValueSize(write);
    if (valueSize <= maxBytes) {
      values.startElement();
      RecordChecksums.encodeVersion(write, values);
    }
    return valueSize;
  }

  /**
   * Returns the position of the first write of {@code key} after this view's snapshot, or {@link
   * Long#MAX_VALUE}.
   */
  public long findNextWritePosition(Key key) {
    store.prepareRead(snapshot);
    KeySlice slice = store.wrapReadKey(key);
    long record = findRecord(slice);
    return record == NULL ? Long.MAX_VALUE : undoLog.findNextWritePosition(record, slice, snapshot);
  }

  /** Adds {@link VersionedValue#OMITTED} to {@code values}. */
  public static void encodeOmittedValue(EncodedListBuilder values) {
    encodeEmptyValue(VersionedValue.OMITTED.version(), NO_EXPIRY, values);
  }

  private static void encodeEmptyValue(long version, long expiryMillis, EncodedListBuilder values) {
    values.startElement();
    values.addLong(version);
    var _ = values.addBytes(0);
    values.addVarint(expiryMillis);
  }

  /** Returns the value that {@link #encodeValue} adds. */
  public VersionedValue getValue(Key key) {
    EncodedListBuilder values = store.startList();
    var _ = encodeValue(key, Integer.MAX_VALUE, values);
    return values.buildList(VersionedValue.class).getFirst();
  }

  /**
   * Returns up to {@code limit} rows of the partition of the key {@code partition}. The record that
   * reaches {@code maxBytes} or {@link ReadCost#PAGE_STEP_COUNT} is the last, even if it is absent.
   */
  public ScanResult scanPartition(
      Key partition, SortKeyRange range, boolean isReverse, int limit, int maxBytes) {
    store.prepareRead(snapshot);
    return new PartitionScan(this, cost, store.startList(), partition, range, isReverse)
        .collectRows(index, limit, maxBytes);
  }

  /** Returns the newest version of {@code key}, whatever its position, or {@code NULL}. */
  long findRecord(KeySlice key) {
    cost.addSteps(ReadCost.ROW_STEP_COUNT);
    return index.findRecordForRead(key);
  }

  /** Returns the put or tombstone of {@code record} at the snapshot. Both can be {@code NULL}. */
  long findLastWrite(long record, KeySlice key) {
    return record == NULL ? NULL : undoLog.findLastWrite(record, key, snapshot);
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
      long removed = undoLog.findLastWrite(record, key, deletePosition - 1);
      // A put and a delete at one position, such as a fence, are not the removal of that record.
      if (isPut(removed)
          && removed == undoLog.getPredecessor(write)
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
