package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.format.MutationSink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that a {@link RecordStore} has evicted, and that checkpoint files hold. As in a
 * {@link PartialStore}, their mutations are deferred until their records have been loaded, and no
 * read may touch them until then. The store's digests and totals still include their records.
 */
public final class ColdPartitions implements MutationSink, AutoCloseable {
  /** The first deferred position if no mutation is deferred. */
  public static final long NO_POSITION = Long.MAX_VALUE;

  private final RecordStore store;
  private final LongFunction<LongConsumer> digestCorrector;
  private final PagePool pool;
  private final SlabAllocator allocator;
  private final DeferredWrites deferredWrites;
  private final KeySlice key = new KeySlice();

  private final @Nullable EvictedBucket[] evictedBuckets =
      new EvictedBucket[BucketRange.BUCKET_COUNT];

  private final BitSet deferredBuckets = new BitSet();

  // Per bucket in deferredBuckets.
  private final long[] firstDeferredPositions = new long[BucketRange.BUCKET_COUNT];
  private final long[] deferredDueMillis = new long[BucketRange.BUCKET_COUNT];

  private long partitionCount;
  private long resetPosition;
  private long firstExactOffset;
  private boolean isStalled;

  /** The store's tasks use this. */
  private long digestBeforeWrite;

  /**
   * @param digestCorrector gets the position of each deferred mutation when that is applied. Its
   *     result gets what the mutation has added to the digest, as a task of the store.
   */
  public ColdPartitions(
      RecordStore store, StoreSettings settings, LongFunction<LongConsumer> digestCorrector) {
    this.store = store;
    this.digestCorrector = digestCorrector;
    this.pool = new PagePool(settings);
    this.allocator = new SlabAllocator(pool);
    this.deferredWrites = new DeferredWrites(settings);
  }

  /** Returns the number of evicted partitions. */
  public long getPartitionCount() {
    return partitionCount;
  }

  /** As {@link #getPartitionCount()}, for one bucket. */
  public int getPartitionCount(int bucket) {
    EvictedBucket evicted = evictedBuckets[bucket];
    return evicted == null ? 0 : evicted.getPartitionCount();
  }

  public boolean isResident(long partitionHash) {
    EvictedBucket evicted = evictedBuckets[BucketRange.getBucket(partitionHash)];
    return evicted == null || !evicted.containsHash(partitionHash);
  }

  /** Returns an upper bound of the memory that the load of a partition takes, or 0 if resident. */
  public long getMaxLoadBytes(long partitionHash) {
    EvictedBucket evicted = evictedBuckets[BucketRange.getBucket(partitionHash)];
    return evicted == null || !evicted.containsHash(partitionHash)
        ? 0
        : evicted.getMaxBytes(partitionHash);
  }

  public boolean isBucketResident(int bucket) {
    return evictedBuckets[bucket] == null;
  }

  /** Returns the size of the keys, values and headers of the records that are in memory. */
  public long getResidentBytes(int bucket) {
    return store.getTotals().getResidentBytes(bucket);
  }

  /** Returns the size of the keys, values and headers of the evicted records. */
  public long computeEvictedBytes() {
    return store.getTotals().computeEvictedBytes();
  }

  /** Returns the size of the evicted hashes and of the deferred mutations. */
  public long getSizeBytes() {
    return allocator.getAllocatedBytes() + getDeferredBytes();
  }

  /** Returns {@link #getSizeBytes} and the store's blocks, without those that await compaction. */
  public long measureUsedBytes() {
    return store.getAllocatedBytes() + getSizeBytes();
  }

  /** As {@link #measureUsedBytes}, as a query of the store. */
  public void submitMeasurement(LongConsumer onResult) {
    store.submitQuery(
        /* recordCount= */ 0,
        store::getAllocatedBytes,
        storeBytes -> onResult.accept(storeBytes + getSizeBytes()));
  }

  /** Returns whether the deferred mutations wait for memory, and not only for their lookups. */
  public boolean isStalled() {
    return isStalled;
  }

  public void setStalled(boolean newIsStalled) {
    isStalled = newIsStalled;
  }

  /** Returns whether a scan of {@code table} has to visit {@code bucket}. */
  public boolean mayHaveTable(Key table, int bucket) {
    return deferredBuckets.get(bucket)
        || store.getIndex().getTableBuckets().containsBucket(table, bucket);
  }

  public long getDeferredBytes() {
    return deferredWrites.getSizeBytes();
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
    if (partitionCount > 0) {
      key.wrapPrefix(bytes, prefixOffset);
      if (!isResident(key.partitionHash)) {
        key.setSortKey(sortKeyOffset, sortKeySize);
        deferWrite(position, valueOffset, valueSize, expiryMillis);
        return;
      }
    }
    store.applyMutation(
        position,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
  }

  /** A reset of log time ends records whose expiry time is above the new time. */
  @Override
  public void setLogTime(long position, LogTime time) {
    store.setLogTime(position, time);
    if (time.getResetPosition() != resetPosition) {
      resetPosition = time.getResetPosition();
      long maxMillis =
          time.resets().stream().mapToLong(LogTime.Reset::expiredMillis).max().orElse(0);
      Arrays.stream(evictedBuckets)
          .filter(Objects::nonNull)
          .forEach(evicted -> evicted.lowerDueTimes(maxMillis, time.millis()));
      deferredBuckets.stream()
          .forEach(bucket ->
              deferredDueMillis[bucket] = Math.min(deferredDueMillis[bucket], time.millis()));
    }
  }

  /** If the tombstones exceed {@code maxBytes}, ends the snapshots below {@code snapshot}. */
  public void discardTombstones(long snapshot, long maxBytes) {
    store.submitTask(() -> {
      if (store.getUndoLog().getDeletedBytes() > maxBytes) {
        store.discardSnapshotsBelow(snapshot);
      }
    });
  }

  /** Starts a pass over {@code bucket}. Nothing may be loaded into it while a step evicts. */
  public EvictionSweep openSweep(int bucket) {
    return new EvictionSweep(store, this, bucket);
  }

  /**
   * Stores a record of the files, which may arrive twice. The parameters are those of {@link
   * #applyMutation}.
   */
  public void loadRecord(
      long version,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    key.wrapPrefix(bytes, prefixOffset);
    if (!isResident(key.partitionHash)) {
      store
          .getBatcher()
          .addWrite(
              WriteBatch.Kind.RELOAD,
              bytes,
              prefixOffset,
              sortKeyOffset,
              sortKeySize,
              valueOffset,
              valueSize,
              expiryMillis,
              version);
    }
  }

  public PartitionLoad startLoad(long partitionHash) {
    return new PartitionLoad(this, partitionHash);
  }

  /**
   * Declares that all records of a partition have been loaded, and that they have {@code digest}.
   */
  void finishPartition(long partitionHash, long digest) {
    int bucket = BucketRange.getBucket(partitionHash);
    EvictedBucket evicted = evictedBuckets[bucket];
    if (evicted != null && evicted.containsHash(partitionHash)) {
      evicted.removePartition(partitionHash, digest);
      if (evicted.getPartitionCount() == 0) {
        removeBucket(bucket);
      }
      partitionCount--;
      applyDeferredWrites(bucket, hash -> hash == partitionHash);
    }
  }

  /**
   * Precedes {@link #finishBucket} after a load from files that include deferred mutations through
   * {@code snapshot}, and so lack the records which those replace. The mutations then find these
   * records absent, so the snapshots and digests before the last of them are lost.
   */
  public void discardReplacedRecords(int bucket, long snapshot) {
    if (isBucketResident(bucket) || !store.getTotals().hasEvictedRecords(bucket)) {
      return;
    }
    long position = deferredWrites.findLastPosition(bucket, snapshot);
    if (position == NO_POSITION) {
      throw createViolation(
          "the files lack evicted records of bucket=%d, which no write replaces", bucket);
    }
    store.discardSnapshotsBelow(position);
    firstExactOffset = Math.max(firstExactOffset, Position.getOffset(position));
    LongConsumer correction = digestCorrector.apply(position);
    store.submitTask(() -> correction.accept(store.getTotals().removeEvictedRecords(bucket)));
  }

  /**
   * Returns the offset before which {@link #discardReplacedRecords} has invalidated the digests.
   */
  public long getFirstExactOffset() {
    return firstExactOffset;
  }

  /** Declares that all records of {@code bucket} have been loaded. */
  public void finishBucket(int bucket) {
    EvictedBucket evicted = evictedBuckets[bucket];
    if (evicted != null) {
      partitionCount -= evicted.getPartitionCount();
      evicted.clearHashes();
      removeBucket(bucket);
      applyDeferredWrites(bucket, _ -> true);
    }
  }

  /** Returns the lowest bucket from {@code bucket} on that has a deferred mutation, or -1. */
  public int findDeferredBucket(int bucket) {
    return deferredBuckets.nextSetBit(bucket);
  }

  public long getFirstDeferredPosition(int bucket) {
    return deferredBuckets.get(bucket) ? firstDeferredPositions[bucket] : NO_POSITION;
  }

  public long findFirstDeferredPosition(BucketRange buckets) {
    long position = NO_POSITION;
    for (int bucket = findDeferredBucket(buckets.from());
        bucket >= 0 && bucket < buckets.to();
        bucket = findDeferredBucket(bucket + 1)) {
      position = Math.min(position, firstDeferredPositions[bucket]);
    }
    return position;
  }

  /**
   * Visits the partition hash of each deferred mutation in order, while {@code visitor} is true.
   */
  public void visitDeferredHashes(int bucket, LongPredicate visitor) {
    deferredWrites.visitHashes(bucket, visitor);
  }

  /**
   * As {@link #visitDeferredHashes}, for the partitions with a record due by {@code timeMillis}.
   */
  public void visitDueHashes(int bucket, long timeMillis, LongPredicate visitor) {
    EvictedBucket evicted = evictedBuckets[bucket];
    if (evicted != null && evicted.getMinDueMillis() <= timeMillis) {
      evicted.visitDueHashes(timeMillis, visitor);
    }
  }

  /** Returns the earliest time at which an evicted record of {@code bucket} is due. */
  public long getDueMillis(int bucket) {
    EvictedBucket evicted = evictedBuckets[bucket];
    return evicted == null ? Validity.NEVER : evicted.getMinDueMillis();
  }

  /** As {@link RecordStore#findDueMillis}, for the evicted records and the deferred puts. */
  public long findDueMillis() {
    long dueMillis = Validity.NEVER;
    for (int bucket = 0; partitionCount > 0 && bucket < evictedBuckets.length; bucket++) {
      EvictedBucket evicted = evictedBuckets[bucket];
      if (evicted != null) {
        dueMillis = Math.min(dueMillis, evicted.getMinDueMillis());
        if (deferredBuckets.get(bucket)) {
          dueMillis = Math.min(dueMillis, deferredDueMillis[bucket]);
        }
      }
    }
    return dueMillis;
  }

  /** Frees the hashes and the deferred mutations, but not the store. */
  @Override
  public void close() {
    deferredWrites.close();
    pool.close();
  }

  /** Takes ascending {@linkplain EvictedBucket#encodeEntry entries} of resident partitions. */
  void addEvictedEntries(int bucket, LongList entries) {
    if (entries.size > 0) {
      getEvictedBucket(bucket).addEntries(entries);
      partitionCount += entries.size;
    }
  }

  /** Precedes the call of {@link #addEvictedEntries} with {@code partitionHash}. */
  void addSize(long partitionHash, long sizeBytes) {
    getEvictedBucket(BucketRange.getBucket(partitionHash)).addSize(partitionHash, sizeBytes);
  }

  /** As {@link #addSize}. */
  void addDueTime(long partitionHash, long dueMillis) {
    getEvictedBucket(BucketRange.getBucket(partitionHash)).addDueTime(partitionHash, dueMillis);
  }

  /** The check precedes every later write and read of the store. */
  private void removeBucket(int bucket) {
    evictedBuckets[bucket] = null;
    store.submitTask(() -> store.getTotals().checkReloadedBucket(bucket));
  }

  private EvictedBucket getEvictedBucket(int bucket) {
    EvictedBucket evicted = evictedBuckets[bucket];
    if (evicted == null) {
      evicted = new EvictedBucket(allocator, bucket);
      evictedBuckets[bucket] = evicted;
    }
    return evicted;
  }

  private void deferWrite(long position, int valueOffset, int valueSize, long expiryMillis) {
    deferredWrites.addWrite(position, key, valueOffset, valueSize, expiryMillis);
    int bucket = BucketRange.getBucket(key.partitionHash);
    if (!deferredBuckets.get(bucket)) {
      deferredBuckets.set(bucket);
      firstDeferredPositions[bucket] = position;
      deferredDueMillis[bucket] = Validity.NEVER;
    }
    if (expiryMillis != Mutation.NO_EXPIRY) {
      deferredDueMillis[bucket] = Math.min(deferredDueMillis[bucket], expiryMillis);
    }
  }

  private void applyDeferredWrites(int bucket, LongPredicate filter) {
    if (deferredBuckets.get(bucket)) {
      deferredWrites.removeWrites(bucket, filter, this::applyLateWrite);
      firstDeferredPositions[bucket] = deferredWrites.findFirstPosition(bucket);
      deferredBuckets.set(bucket, firstDeferredPositions[bucket] != NO_POSITION);
    }
  }

  private void applyLateWrite(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    LongConsumer correction = digestCorrector.apply(position);
    store.submitTask(() -> digestBeforeWrite = store.getDigest());
    store.allowEarlierPosition();
    store.applyMutation(
        position,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
    store.submitTask(() -> correction.accept(store.getDigest() - digestBeforeWrite));
  }
}
