package io.sealstore.transaction.store;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.transaction.format.MutationSink;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Fills a {@link RecordStore} with the records of a checkpoint, while replay continues after it.
 *
 * <p>A partition becomes <i>resident</i> when all of its records have arrived. Until then its
 * mutations are deferred, and then they are applied at their own positions. So a resident partition
 * has exactly the versions of a store that was never restarted, and reads of it need no special
 * case. No read may touch another one. Partitions with one hash count as one.
 */
public final class PartialStore implements MutationSink, AutoCloseable {
  private final RecordStore store;
  private final MutationSink target;

  private final DeferredWrites deferredWrites;
  private final KeySlice key = new KeySlice();

  /** The partitions that became resident before their buckets. */
  private final LongHashSet residentHashes = new LongHashSet();

  /** The same, as of the operation that the store runs. */
  private final LongHashSet skippedHashes = new LongHashSet();

  private final WriteBatcher scanBatcher;
  private final int workerRecordCount;

  /** What the mutations of each offset have added to the digest. The store's worker writes it. */
  private final Long2LongHashMap digestChanges = new Long2LongHashMap(/* missingValue= */ 0);

  private final BitSet missingBuckets = new BitSet();
  private IntConsumer bucketListener = _ -> {};

  /**
   * @param store one that has had no mutation
   * @param target passes the mutations of the loaded partitions to {@code store}
   */
  public PartialStore(
      RecordStore store, MutationSink target, StoreSettings settings, BucketRange buckets) {
    this.target = target;
    this.store = store;
    this.scanBatcher = store.getBatcher().createDirectBatcher();
    this.workerRecordCount = settings.workerRecordCount();
    this.deferredWrites = new DeferredWrites(settings);
    missingBuckets.set(buckets.from(), buckets.to());
    store.setDigestListener(this::recordDigestChange);
  }

  public boolean isResident(long partitionHash) {
    return isBucketLoaded(BucketRange.getBucket(partitionHash))
        || residentHashes.contains(partitionHash);
  }

  public boolean isBucketLoaded(int bucket) {
    return !missingBuckets.get(bucket);
  }

  /** {@code listener} gets each bucket that is loaded, before its deferred mutations follow. */
  public void setBucketListener(IntConsumer listener) {
    bucketListener = listener;
  }

  /** Returns whether every partition is resident. */
  public boolean isComplete() {
    return missingBuckets.isEmpty();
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
    key.wrapPrefix(bytes, prefixOffset);
    if (store.isSkipped(key.partitionHash, position)) {
      return;
    }
    if (isResident(key.partitionHash)) {
      applyWrite(
          position,
          bytes,
          prefixOffset,
          sortKeyOffset,
          sortKeySize,
          valueOffset,
          valueSize,
          expiryMillis);
    } else {
      deferredWrites.addWrite(
          position,
          key.setSortKey(sortKeyOffset, sortKeySize),
          valueOffset,
          valueSize,
          expiryMillis);
    }
  }

  @Override
  public void setLogTime(long position, LogTime time) {
    target.setLogTime(position, time);
  }

  /**
   * Stores a record of the checkpoint, which may arrive twice. The parameters are those of {@link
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
      store.restoreRecord(
          bytes,
          prefixOffset,
          sortKeyOffset,
          sortKeySize,
          valueOffset,
          valueSize,
          version,
          expiryMillis);
    }
  }

  /**
   * As {@link #loadRecord} for all that {@code records} emits, which happens on the store's worker.
   * Their buckets must not be loaded. The caller bounds these calls by {@code onLoaded}, so they
   * hardly count toward the backlog for which replay waits.
   */
  public void loadRecords(Consumer<MutationSink> records, Runnable onLoaded) {
    store.submitQuery(
        workerRecordCount,
        () -> {
          records.accept(new ScanSink());
          scanBatcher.submitWrites();
          return onLoaded;
        },
        Runnable::run);
  }

  /** Declares that all records of a partition have been loaded. */
  public void finishPartition(long partitionHash) {
    residentHashes.add(partitionHash);
    store.submitTask(() -> skippedHashes.add(partitionHash));
    deferredWrites.removeWrites(
        BucketRange.getBucket(partitionHash), hash -> hash == partitionHash, this::applyWrite);
  }

  /** Declares that all records of {@code buckets} have been loaded. */
  public void finishBuckets(BucketRange buckets) {
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      missingBuckets.clear(bucket);
      bucketListener.accept(bucket);
      deferredWrites.removeWrites(bucket, _ -> true, this::applyWrite);
    }
  }

  /** Returns what the mutations of {@code offset} add to the digest. The store must be complete. */
  public long getDigestChange(long offset) {
    store.flushWrites();
    return digestChanges.get(offset);
  }

  /** Returns the digest that the complete store would have without any mutation. */
  public long computeLoadedDigest() {
    return store.getDigest() - digestChanges.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Ends the load of a complete store, which then takes its mutations directly. */
  public void detachStore() {
    store.setDigestListener(null);
  }

  /** Frees the deferred mutations, but not the store. */
  @Override
  public void close() {
    deferredWrites.close();
  }

  private void applyWrite(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    store.allowEarlierPosition();
    target.applyMutation(
        position,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
  }

  private void recordDigestChange(long position, long addedDigest) {
    long offset = Position.getOffset(position);
    long change = digestChanges.get(offset) + addedDigest;
    if (change == digestChanges.missingValue()) {
      digestChanges.remove(offset);
    } else {
      digestChanges.put(offset, change);
    }
  }

  /** Serves one operation, during which no array changes. */
  private final class ScanSink implements MutationSink {
    private final KeySlice partition = new KeySlice();
    private boolean isSkipped;

    @Override
    @SuppressWarnings("ReferenceEquality") // The same offset of the same array is the same prefix.
    public void applyMutation(
        long version,
        byte[] bytes,
        int prefixOffset,
        int sortKeyOffset,
        int sortKeySize,
        int valueOffset,
        int valueSize,
        long expiryMillis) {
      if (partition.prefixOffset != prefixOffset || partition.bytes != bytes) {
        partition.wrapPrefix(bytes, prefixOffset);
        isSkipped = skippedHashes.contains(partition.partitionHash);
      }
      if (!isSkipped) {
        scanBatcher.addWrite(
            WriteBatch.Kind.RESTORE,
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
  }
}
