package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TableExpiry;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.store.RecordWriter.Operation;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded multi-version map from keys to values, outside the heap. A write overwrites the
 * record in place and moves the old version to a bounded undo log. Every snapshot at or above the
 * {@linkplain #getHorizon horizon} is readable, and a read below it throws. A read of a record that
 * has changed in memory throws {@link CorruptRecordException}.
 *
 * <p>A write takes a key's prefix, its sort key and a value as parts of an array, which must not
 * change until {@link #flushWrites} or a read. The positions of puts and deletes must not decrease,
 * but they may be below the versions of restored records.
 */
public final class RecordStore implements MutationSink, AutoCloseable {
  /** What a row counts towards a reply's size beyond its key and value. */
  public static final int ROW_OVERHEAD_BYTES = 32;

  private static final long LATEST_SNAPSHOT = Long.MAX_VALUE;

  private final PagePool pool;
  private final SlabAllocator recordAllocator;
  private final SlabAllocator indexAllocator;
  private final Compactor compactor;
  private final RecordIndex index;
  private final UndoLog undoLog;
  private final RecordTotals totals = new RecordTotals();
  private final TableExpiryQueues expiries;
  private final RecordWriter writer;
  private final ReadCost readCost = new ReadCost();
  private final KeySlice readKey = new KeySlice();
  private final LongList readLocators = new LongList();
  private long lastPosition = 1;
  private boolean isClosed;

  public RecordStore(StoreSettings settings) {
    pool = new PagePool(settings);
    recordAllocator = new SlabAllocator(pool);
    indexAllocator = new SlabAllocator(pool);
    index = new RecordIndex(recordAllocator, indexAllocator, settings);
    compactor = new Compactor(recordAllocator, index);
    undoLog = new UndoLog(new SlabAllocator(pool), index, readCost, settings.maxUndoBytes());
    expiries = new TableExpiryQueues(indexAllocator, index);
    writer = new RecordWriter(recordAllocator, index, undoLog, totals, expiries);
  }

  /** Returns what one record adds to {@link #getDigest}. */
  public static long computeDigest(Key key, long version, byte[] value, long expiryMillis) {
    return RecordTotals.hashRecord(
        new KeySlice().wrapKey(key), version, value, 0, value.length, expiryMillis);
  }

  @Override
  public void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    if (position < lastPosition) {
      throw new IllegalArgumentException(
          "position=" + position + " is below lastPosition=" + lastPosition);
    }
    lastPosition = position;
    checkOpen();
    boolean isDelete = valueSize < 0;
    writer.addWrite(
        isDelete ? Operation.DELETE : Operation.PUT,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        isDelete ? 0 : valueSize,
        expiryMillis,
        position);
  }

  /**
   * Stores a record of a checkpoint, without history. Before any read, the caller {@linkplain
   * #discardSnapshotsBelow discards} the snapshots below the highest restored version.
   */
  public void restoreRecord(
      byte[] source,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long version,
      long expiryMillis) {
    if (version <= 0) {
      throw new IllegalArgumentException("version=" + version + " is not positive");
    }
    checkOpen();
    writer.addWrite(
        Operation.RESTORE,
        source,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis,
        version);
  }

  /**
   * Ignores mutations of {@code buckets} through {@code snapshot}, because the restored records
   * include them.
   */
  public void skipMutationsThrough(BucketRange buckets, long snapshot) {
    writer.skipWritesThrough(buckets, snapshot);
  }

  /** Applies the buffered writes. */
  public void flushWrites() {
    checkOpen();
    writer.flushWrites();
  }

  /** Returns the lowest readable snapshot. */
  public long getHorizon() {
    flushWrites();
    return undoLog.getHorizon();
  }

  /** Raises the horizon. {@link #reclaimMemory} frees the versions that are below it. */
  public void discardSnapshotsBelow(long snapshot) {
    flushWrites();
    undoLog.raiseHorizon(snapshot);
  }

  /** Bounds the overwritten versions further than {@link StoreSettings#maxUndoBytes} does. */
  public void setUndoLimit(long limitBytes) {
    undoLog.setSizeLimit(limitBytes);
  }

  /**
   * Does a bounded part of each of: freeing versions and tombstones below the horizon, compacting
   * records, shrinking the expiry queue and the hash tables, and giving free pages back. Returns
   * whether work remains.
   */
  public boolean reclaimMemory() {
    flushWrites();
    undoLog.completeJumps();
    boolean hasSegments = undoLog.discardSegments();
    boolean hasSparsePages = compactor.compactPages();
    boolean hasStaleExpiries = expiries.reclaimElements();
    boolean hasSparseTables = index.getHashIndex().shrinkTables();
    return pool.releasePage()
        || hasSegments
        || hasSparsePages
        || hasStaleExpiries
        || hasSparseTables;
  }

  /** Returns whether memory still holds versions that were overwritten by {@code snapshot}. */
  public boolean hasVersionsOverwrittenBy(long snapshot) {
    return undoLog.hasSegmentThrough(snapshot);
  }

  /** Loads the records of {@code keys} into the CPU cache. Best with 16 to 256 keys. */
  public void prefetchRecords(List<Key> keys) {
    checkOpen();
    readLocators.size = 0;
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      readLocators.add(RecordIndex.getLocator(keys.get(keyIndex)));
    }
    index.prefetchRecords(readLocators);
  }

  /** Returns a stored key whose hash or partition hash is {@code hash}, or null. */
  public @Nullable Key findKey(long hash) {
    flushWrites();
    return index.findKey(hash);
  }

  /** Returns the value of {@code key} at {@code snapshot}, or {@link VersionedValue#ABSENT}. */
  public VersionedValue getValue(Key key, long snapshot) {
    return getValue(key, snapshot, Limits.MAX_VALUE_BYTES);
  }

  /**
   * As the other overload, but a value above {@code maxBytes} is {@link VersionedValue#OMITTED}.
   */
  public VersionedValue getValue(Key key, long snapshot, int maxBytes) {
    long version = findVersion(key, snapshot);
    if (version == NULL) {
      return VersionedValue.ABSENT;
    }
    return Records.getValueSize(version) > maxBytes
        ? VersionedValue.OMITTED
        : new VersionedValue(
            Records.getVersion(version),
            RecordChecksums.copyValue(version),
            Records.getExpiryMillis(version));
  }

  /**
   * Returns up to {@code limit} rows of the partition of the key {@code partition}. The row that
   * reaches {@code maxBytes} or {@link ReadCost#PAGE_STEP_COUNT} is the last.
   */
  public ScanResult scanPartition(
      Key partition,
      SortKeyRange range,
      boolean isReverse,
      long snapshot,
      int limit,
      int maxBytes) {
    prepareRead(snapshot);
    return new PartitionScan(this, snapshot, partition, range, isReverse)
        .collectRows(index, limit, maxBytes);
  }

  /** Returns a cursor that yields each record as it is when the cursor reaches it. */
  public RecordCursor openCursor(BucketRange buckets) {
    return new RecordCursor(this, buckets, LATEST_SNAPSHOT, null, KeySlice.NO_BYTES);
  }

  /** As {@link #openCursor}. Of cursors that overlap, only the latest can match the digest. */
  public VerifyingCursor openVerifyingCursor(BucketRange buckets) {
    flushWrites();
    long digest = 0;
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      digest += totals.getBucketDigest(bucket);
    }
    var cursor = new VerifyingCursor(openCursor(buckets), buckets, digest);
    totals.addCursor(cursor);
    return cursor;
  }

  /**
   * Returns a cursor over the records of the table of the key {@code table} at {@code snapshot}.
   *
   * @param resumeToken empty, or a {@link RecordCursor#getResumeToken} of any replica
   * @throws IllegalArgumentException if {@code resumeToken} is malformed or outside {@code buckets}
   */
  public RecordCursor openTableCursor(
      BucketRange buckets, Key table, long snapshot, byte[] resumeToken) {
    return new RecordCursor(this, buckets, snapshot, table, resumeToken);
  }

  /** Returns the counter of the work of all reads. */
  public ReadCost getReadCost() {
    return readCost;
  }

  /**
   * A record's <i>due time</i> is its expiry time, or the {@code minDueMillis} at its write if that
   * is later. Otherwise a table would always have overdue records while clients write past times.
   * No time stays raised above {@code passedMillis}, even if the clocks were set back.
   */
  public void setMinDueMillis(long minDueMillis, long passedMillis) {
    flushWrites();
    expiries.setMinDueMillis(minDueMillis, passedMillis);
  }

  /** Returns lower bounds of the times that {@link #takeExpiredRecords} can return. */
  public List<TableExpiry> findEarliestExpiries() {
    flushWrites();
    return expiries.findEarliestExpiries();
  }

  /** Returns whether {@link #takeExpiredRecords} has anything to examine. */
  public boolean hasDueExpiry(long nowMillis) {
    flushWrites();
    return expiries.hasDueElement(nowMillis);
  }

  /**
   * Returns about {@code maxCount} or fewer live records that are due by {@code nowMillis}, with
   * their due times. They stay readable. No later call returns them before {@link #requeueExpiry}.
   */
  public Map<Key, Long> takeExpiredRecords(long nowMillis, int maxCount) {
    flushWrites();
    return expiries.takeDueRecords(nowMillis, maxCount);
  }

  /**
   * Undoes {@link #takeExpiredRecords} for {@code key}, if it still expires by {@code dueMillis}.
   */
  public void requeueExpiry(Key key, long dueMillis) {
    flushWrites();
    long record = index.findRecord(readKey.wrapKey(key));
    if (record != NULL && Records.hasExpired(record, dueMillis)) {
      expiries.requeueRecord(readKey, record, dueMillis);
    }
  }

  /** Returns whether {@code key} is a live record that expires by {@code timeMillis}. */
  public boolean hasExpired(Key key, long timeMillis) {
    flushWrites();
    long record = index.findRecord(readKey.wrapKey(key));
    return record != NULL && Records.hasExpired(record, timeMillis);
  }

  /** Returns the number of live records with an expiry time, without the buffered writes. */
  public long getExpiringRecordCount() {
    return expiries.getRecordCount();
  }

  /** Returns a digest of the keys, versions and values of the live records. */
  public long getDigest() {
    flushWrites();
    return totals.getDigest();
  }

  /** Returns the number of live records, without the buffered writes. */
  public long getRecordCount() {
    return totals.getRecordCount();
  }

  /** Returns the size of the live records' keys and values, without the buffered writes. */
  public long getDataBytes() {
    return totals.getDataBytes();
  }

  /** As {@link #getRecordCount()}, for one bucket. */
  public long getBucketRecordCount(int bucket) {
    return totals.getBucketRecordCount(bucket);
  }

  /** As {@link #getDataBytes()}, for one bucket and with the expiry times. */
  public long getBucketDataBytes(int bucket) {
    return totals.getBucketDataBytes(bucket);
  }

  /** Returns the size of the overwritten versions that are retained. */
  public long getUndoBytes() {
    return undoLog.getSizeBytes();
  }

  /**
   * Returns the size of the records, tombstones and indexes, and of what awaits compaction. The
   * tombstones of absent records count toward {@link #getUndoBytes} instead.
   */
  public long getUsedBytes() {
    return recordAllocator.getAllocatedBytes()
        + indexAllocator.getAllocatedBytes()
        + compactor.getExcessBytes()
        - undoLog.getTombstoneBytes();
  }

  /** Returns the native memory in use, including indexes, undo log and free blocks. */
  public long getMemoryBytes() {
    return pool.getMemoryBytes();
  }

  /** Frees the native memory. Later reads and writes throw. */
  @Override
  public void close() {
    isClosed = true;
    pool.close();
  }

  RecordIndex getIndex() {
    return index;
  }

  UndoLog getUndoLog() {
    return undoLog;
  }

  void prepareRead(long snapshot) {
    long horizon = getHorizon();
    if (snapshot < horizon) {
      throw new IllegalStateException("snapshot=" + snapshot + " is below horizon=" + horizon);
    }
  }

  long findVersion(Key key, long snapshot) {
    long version = findLastWrite(key, snapshot);
    return version == NULL || Records.isTombstone(version) ? NULL : version;
  }

  /** As {@link #findVersion}, but returns a tombstone too. */
  long findLastWrite(Key key, long snapshot) {
    prepareRead(snapshot);
    readCost.addSteps(ReadCost.ROW_STEP_COUNT);
    long record = index.findRecordForRead(readKey.wrapKey(key));
    return record == NULL ? NULL : undoLog.findLastWrite(record, readKey, snapshot);
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the record store is closed");
    }
  }
}
