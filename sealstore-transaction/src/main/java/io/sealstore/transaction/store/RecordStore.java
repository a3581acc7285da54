package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.EncodedListBuilder;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.store.WriteBatch.Kind;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A multi-version map from keys to values, outside the heap. A write overwrites the record in place
 * and moves the old version to a bounded undo log. Every snapshot at or above the {@linkplain
 * #getHorizon horizon} is readable, and a read below it throws. A read of a record that has changed
 * in memory throws {@link CorruptRecordException}.
 *
 * <p>A record is absent at the snapshots whose log time has reached its expiry time. It stays
 * stored, and so in digests, totals and checkpoints, until the log removes it (rule 13).
 *
 * <p>A write takes a key's prefix, its sort key and a value as parts of an array, which must not
 * change until {@link #flushWrites} or a read. The positions of puts and deletes must not decrease,
 * but they may be below the versions of restored records.
 *
 * <p>One thread, the owner, calls all methods. Writes and {@linkplain #submitQuery queries} may run
 * later, on a worker. Every other call first waits for them, so each has the result that it would
 * have on a single thread.
 */
public final class RecordStore implements MutationSink, AutoCloseable {
  /** What a row counts towards a reply's size beyond its key and value. */
  public static final int ROW_OVERHEAD_BYTES = 32;

  private static final long LATEST_SNAPSHOT = Long.MAX_VALUE;

  /** About 17 minutes of a log time that changes every millisecond. */
  private static final long MAX_TIME_HISTORY_BYTES = 64 << 20;

  private static final int HEAP_PER_DELETED_KEYS = 6;

  private final PagePool pool;
  private final SlabAllocator recordAllocator;
  private final SlabAllocator indexAllocator;
  private final Compactor compactor;
  private final RecordIndex index;
  private final UndoLog undoLog;
  private final RecordTotals totals = new RecordTotals();
  private final ExpiryQueue expiries;
  private final LogTimeHistory timeHistory = new LogTimeHistory();
  private final RecordWriter writer;
  private final OperationQueue operations;
  private final WriteBatcher batcher;
  private final ReadCost readCost = new ReadCost();
  private final KeySlice readKey = new KeySlice();
  private final LongList readLocators = new LongList();
  private final EncodedListBuilder listBuilder = new EncodedListBuilder();
  private final long maxDeletedKeyBytes;
  private @Nullable DeletedKeys deletedKeys;
  private long lastPosition = 1;
  private boolean isClosed;

  /** Creates a store that uses only the caller's thread. */
  public RecordStore(StoreSettings settings) {
    this(settings, Worker.DIRECT);
  }

  public RecordStore(StoreSettings settings, Worker worker) {
    pool = new PagePool(settings);
    recordAllocator = new SlabAllocator(pool);
    indexAllocator = new SlabAllocator(pool);
    index = new RecordIndex(recordAllocator, indexAllocator, settings);
    compactor = new Compactor(recordAllocator, index);
    undoLog = new UndoLog(new SlabAllocator(pool), index, readCost, settings);
    expiries = new ExpiryQueue(indexAllocator, index);
    writer = new RecordWriter(recordAllocator, index, undoLog, totals, expiries);
    operations = new OperationQueue(worker, settings);
    batcher = new WriteBatcher(operations::submitOperation, writer);
    maxDeletedKeyBytes =
        Math.min(settings.maxUndoBytes(), Runtime.getRuntime().maxMemory() / HEAP_PER_DELETED_KEYS);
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
    batcher.addWrite(
        switch (valueSize) {
          case DELETE -> Kind.DELETE;
          case EXPIRE -> Kind.PURGE;
          default -> Kind.PUT;
        },
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        isDelete ? 0 : valueSize,
        expiryMillis,
        position);
  }

  @Override
  public void setLogTime(long position, LogTime time) {
    submitTask(() -> applyLogTime(position, time));
  }

  /** Returns the log time of the newest snapshot. */
  public LogTime getLogTime() {
    flushWrites();
    return timeHistory.getLatestTime();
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
    checkOpen();
    batcher.addWrite(
        Kind.RESTORE,
        source,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis,
        version);
  }

  /** Returns a sink for {@link #restoreRecord}, which takes the position as the version. */
  public MutationSink getRestoreSink() {
    return (version, bytes, prefix, sortKey, sortKeySize, value, valueSize, expiryMillis) ->
        restoreRecord(bytes, prefix, sortKey, sortKeySize, value, valueSize, version, expiryMillis);
  }

  /**
   * Ignores mutations of {@code buckets} through {@code snapshot}, because the restored records
   * include them.
   */
  public void skipMutationsThrough(BucketRange buckets, long snapshot) {
    flushWrites();
    writer.skipWritesThrough(buckets, snapshot);
  }

  /** Returns whether {@link #skipMutationsThrough} covers a mutation. It does not wait. */
  boolean isSkipped(long partitionHash, long position) {
    return writer.isRestored(partitionHash, position);
  }

  /** Passes the position of each later mutation, and what it adds to the digest, on the worker. */
  void setDigestListener(@Nullable LongLongConsumer listener) {
    flushWrites();
    writer.setDigestListener(listener);
  }

  /** Lets the next write have any position, for a caller that keeps each partition's order. */
  void allowEarlierPosition() {
    lastPosition = 1;
  }

  /** Returns once all writes, tasks and queries have run. */
  public void flushWrites() {
    if (!operations.isInOperation()) {
      checkOpen();
      batcher.submitWrites();
      operations.waitForOperations();
    }
  }

  /**
   * Runs {@code task} between the earlier and the later writes, possibly on the worker. It may call
   * any method that submits nothing.
   */
  public void submitTask(Runnable task) {
    prepareQueue().submitOperation(/* recordCount= */ 0, task);
  }

  /**
   * As {@link #submitTask}, for a {@code query} that reads about {@code recordCount} records.
   * {@code onResult} runs on the owner's thread, in or after the next {@link #completeOperations}.
   */
  public <T> void submitQuery(int recordCount, Supplier<T> query, Consumer<T> onResult) {
    prepareQueue().submitQuery(recordCount, /* isShort= */ false, query, onResult);
  }

  /** As {@link #submitQuery}, if {@code keyCount} bounds its duration. Earlier results may wait. */
  public <T> void submitPointReads(int keyCount, Supplier<T> query, Consumer<T> onResult) {
    prepareQueue().submitQuery(keyCount, /* isShort= */ true, query, onResult);
  }

  /**
   * Makes everything that was submitted complete, now or on the worker. It does not wait for that.
   */
  public void completeOperations() {
    batcher.submitWrites();
    operations.runUnlessDelegated();
  }

  /** Passes on the results of the queries that have run. */
  public void deliverResults() {
    operations.runCallbacks();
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
    timeHistory.discardChangesBelow(undoLog.getHorizon());
  }

  /** Bounds the overwritten versions further than {@link StoreSettings#maxUndoBytes} does. */
  public void setUndoLimit(long limitBytes) {
    flushWrites();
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
    flushWrites();
    return undoLog.hasSegmentThrough(snapshot);
  }

  /** Loads the records of {@code keys} into the CPU cache. Best with 16 to 256 keys. */
  public void prefetchRecords(List<Key> keys) {
    flushWrites();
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

  /**
   * Starts a read at {@code snapshot}. The records that the pin {@code pinId} keeps present do not
   * limit its validity.
   */
  public SnapshotView openView(long snapshot, long pinId) {
    prepareRead(snapshot);
    return new SnapshotView(this, snapshot, pinId);
  }

  /** As {@link SnapshotView#getValue}, for a caller that commits nothing. */
  public VersionedValue getValue(Key key, long snapshot) {
    return openView(snapshot, Validity.NO_PIN).getValue(key);
  }

  /** As {@link SnapshotView#scanPartition}, for a caller that commits nothing. */
  public ScanResult scanPartition(
      Key partition,
      SortKeyRange range,
      boolean isReverse,
      long snapshot,
      int limit,
      int maxBytes) {
    return openView(snapshot, Validity.NO_PIN)
        .scanPartition(partition, range, isReverse, limit, maxBytes);
  }

  /**
   * Returns a cursor that yields each record as it is when the cursor reaches it, unless it has
   * expired at the present log time.
   */
  public RecordCursor openCursor(BucketRange buckets) {
    return openCursor(buckets, /* includesExpired= */ false);
  }

  /** As {@link #openCursor}, but with the records that await their purge. */
  public RecordCursor openCopyCursor(BucketRange buckets) {
    return openCursor(buckets, /* includesExpired= */ true);
  }

  private RecordCursor openCursor(BucketRange buckets, boolean includesExpired) {
    return new RecordCursor(
        this, buckets, LATEST_SNAPSHOT, null, includesExpired, KeySlice.NO_BYTES);
  }

  /** Starts to keep the deleted keys, which {@link #openChangeCursor} needs. */
  public void trackDeletedKeys() {
    flushWrites();
    deletedKeys = new DeletedKeys(maxDeletedKeyBytes);
    writer.setDeletedKeys(deletedKeys);
  }

  /**
   * Returns whether all keys of {@code buckets} that were deleted after {@code snapshot} are kept.
   */
  public boolean hasDeletedKeys(BucketRange buckets, long snapshot) {
    DeletedKeys keys = getDeletedKeys();
    return IntStream.range(buckets.from(), buckets.to())
        .allMatch(bucket -> keys.isComplete(bucket, snapshot));
  }

  /** Forgets the deletes through {@code snapshot}. No cursor of {@code buckets} may continue. */
  public void discardDeletedKeys(BucketRange buckets, long snapshot) {
    DeletedKeys keys = getDeletedKeys();
    IntStream.range(buckets.from(), buckets.to())
        .forEach(bucket -> keys.discardKeys(bucket, snapshot));
  }

  /**
   * Returns a cursor over the changes after {@code baseSnapshot}, with the records that await their
   * purge. Of cursors that overlap, only the latest can match the digest.
   */
  public ChangeCursor openChangeCursor(BucketRange buckets, long baseSnapshot) {
    return new ChangeCursor(this, buckets, getDeletedKeys(), baseSnapshot);
  }

  DeletedKeys getDeletedKeys() {
    flushWrites();
    return Objects.requireNonNull(deletedKeys, "trackDeletedKeys() has not been called");
  }

  /**
   * Returns a cursor over the records of the table of the key {@code table} at {@code snapshot}.
   *
   * @param resumeToken empty, or a {@link RecordCursor#getResumeToken} of any replica
   * @throws IllegalArgumentException if {@code resumeToken} is malformed or outside {@code buckets}
   */
  public RecordCursor openTableCursor(
      BucketRange buckets, Key table, long snapshot, byte[] resumeToken) {
    return new RecordCursor(
        this, buckets, snapshot, table, /* includesExpired= */ false, resumeToken);
  }

  /**
   * Returns an empty builder for the values of a reply. It is valid until the next call or scan.
   */
  public EncodedListBuilder startList() {
    flushWrites();
    listBuilder.startList();
    return listBuilder;
  }

  /** Returns the counter of the work of all reads. */
  public ReadCost getReadCost() {
    flushWrites();
    return readCost;
  }

  /** Returns a lower bound of the times at which {@link #takeDueRecords} returns a record. */
  public long findDueMillis() {
    flushWrites();
    return expiries.findEarliestMillis();
  }

  /** Returns whether {@link #takeDueRecords} has anything to examine. */
  public boolean hasDueRecords(long timeMillis) {
    flushWrites();
    return expiries.hasDueElement(timeMillis);
  }

  /**
   * Returns about {@code maxCount} or fewer stored records that are {@linkplain ExpiryQueue due} by
   * {@code timeMillis}. The caller must have them purged, because they leave the queue.
   */
  public List<DueRecord> takeDueRecords(long timeMillis, int maxCount) {
    flushWrites();
    return expiries.takeDueRecords(timeMillis, maxCount);
  }

  /** Returns whether {@code dueRecord} has been neither removed nor overwritten. */
  public boolean isStored(DueRecord dueRecord) {
    flushWrites();
    long record = index.findRecord(readKey.wrapKey(dueRecord.key()));
    return record != NULL && Records.getVersion(record) == dueRecord.version();
  }

  /** Returns the number of stored records with an expiry time. */
  public long getExpiringRecordCount() {
    flushWrites();
    return expiries.getRecordCount();
  }

  /** Returns a digest of the keys, versions and values of the stored records. */
  public long getDigest() {
    flushWrites();
    return totals.getDigest();
  }

  /** As {@link #getDigest}, for each of {@code buckets}. */
  public long[] listBucketDigests(BucketRange buckets) {
    flushWrites();
    return IntStream.range(buckets.from(), buckets.to())
        .mapToLong(totals::getBucketDigest)
        .toArray();
  }

  /** Returns the number of stored records. */
  public long getRecordCount() {
    flushWrites();
    return totals.getRecordCount();
  }

  /** Returns the size of the stored records' keys and values. */
  public long getDataBytes() {
    flushWrites();
    return totals.getDataBytes();
  }

  /** As {@link #getRecordCount()} and {@link #getDataBytes()}, for each table. */
  public List<TableSize> listTableSizes() {
    flushWrites();
    return totals.tables.listSizes();
  }

  /** See {@link TableTotals#computeExpiringGroups}. */
  public long computeExpiringTableGroups() {
    return getTotals().tables.computeExpiringGroups();
  }

  /** As {@link #getRecordCount()}, for one bucket. */
  public long getBucketRecordCount(int bucket) {
    flushWrites();
    return totals.getBucketRecordCount(bucket);
  }

  /** As {@link #getDataBytes()}, for one bucket and with the expiry times. */
  public long getBucketDataBytes(int bucket) {
    flushWrites();
    return totals.getBucketDataBytes(bucket);
  }

  /** Returns the size of the overwritten versions that are retained. */
  public long getUndoBytes() {
    flushWrites();
    return undoLog.getSizeBytes();
  }

  /**
   * Returns the size of the records, tombstones and indexes, and of what awaits compaction. The
   * tombstones of absent records count toward {@link #getUndoBytes} instead.
   */
  public long getUsedBytes() {
    return getAllocatedBytes() + compactor.getExcessBytes();
  }

  /** Returns the native memory in use, including indexes, undo log and free blocks. */
  public long getMemoryBytes() {
    flushWrites();
    return pool.getMemoryBytes();
  }

  /** Frees the native memory. Later reads and writes throw. */
  @Override
  public void close() {
    operations.discardOperations();
    isClosed = true;
    pool.close();
  }

  long getAllocatedBytes() {
    flushWrites();
    return recordAllocator.getAllocatedBytes()
        + indexAllocator.getAllocatedBytes()
        - undoLog.getTombstoneBytes();
  }

  WriteBatcher getBatcher() {
    checkOpen();
    return batcher;
  }

  RecordTotals getTotals() {
    flushWrites();
    return totals;
  }

  ExpiryQueue getExpiries() {
    flushWrites();
    return expiries;
  }

  RecordIndex getIndex() {
    flushWrites();
    return index;
  }

  SlabAllocator getRecordAllocator() {
    flushWrites();
    return recordAllocator;
  }

  UndoLog getUndoLog() {
    flushWrites();
    return undoLog;
  }

  void prepareRead(long snapshot) {
    long horizon = getHorizon();
    if (snapshot < horizon) {
      throw new IllegalStateException("snapshot=" + snapshot + " is below horizon=" + horizon);
    }
  }

  LogTimeHistory getTimeHistory() {
    flushWrites();
    return timeHistory;
  }

  /** Returns a view of {@code key} that is valid until the next point read. */
  KeySlice wrapReadKey(Key key) {
    return readKey.wrapKey(key);
  }

  private void applyLogTime(long position, LogTime time) {
    timeHistory.addChange(position, time);
    expiries.setLogTime(time);
    if (timeHistory.getSizeBytes() > MAX_TIME_HISTORY_BYTES) {
      discardSnapshotsBelow(timeHistory.proposeHorizon());
    }
  }

  private OperationQueue prepareQueue() {
    checkOpen();
    batcher.submitWrites();
    return operations;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the record store is closed");
    }
  }
}
