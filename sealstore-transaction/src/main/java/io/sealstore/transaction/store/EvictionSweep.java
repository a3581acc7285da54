package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Validity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.LongHashSet;

/** One pass over the partitions of a bucket, in steps, that evicts those which a rule allows. */
public final class EvictionSweep {
  /** A block of the partition index, with its key. */
  private record Head(long block, KeySlice key) {}

  private static final int HEAD_BATCH_SIZE = 16;

  /** A record's slot in a hash table and its entry in a tree, on average. */
  private static final int INDEX_BYTES_PER_RECORD = 24;

  /** Below every delete, so that a traversal omits no tombstone. */
  private static final long NO_SNAPSHOT = -1;

  private final RecordStore store;
  private final ColdPartitions partitions;
  private final int bucket;
  private final long lastHash;
  private final LongList blocks = new LongList();
  private final LongList evictedEntries = new LongList();
  private final LongHashSet hashesWithDeletes = new LongHashSet();
  private long nextHash;
  private boolean isFinished;
  private long dirtyBytes;
  private long unusedDirtyBytes;
  private long dueBytes;
  private long overwrittenBytes;
  private boolean hasUnevictablePartition;
  private boolean hasPartitionInUse;
  private int visitCount;

  // Of the partition that is being examined.
  private long sizeBytes;
  private long maxVersion;
  private long maxOverwritePosition;
  private long evictedDigest;
  private long minExpiryMillis;
  private boolean hasLiveRecord;
  private boolean isDue;

  EvictionSweep(RecordStore store, ColdPartitions partitions, int bucket) {
    this.store = store;
    this.partitions = partitions;
    this.bucket = bucket;
    this.nextHash = BucketRange.getFirstHash(bucket);
    this.lastHash = BucketRange.getFirstHash(bucket + 1) - 1;
  }

  public int getBucket() {
    return bucket;
  }

  public boolean isFinished() {
    return isFinished;
  }

  /** Returns the size of the passed partitions that stay only because the files lack a write. */
  public long getDirtyBytes() {
    return dirtyBytes;
  }

  /** Returns the part of {@link #getDirtyBytes} that is not in use. */
  public long getUnusedDirtyBytes() {
    return unusedDirtyBytes;
  }

  /** Returns the size of the passed partitions that stay only for their purges. */
  public long getDueBytes() {
    return dueBytes;
  }

  /** Returns the size of the passed partitions that stay only for the snapshots before a write. */
  public long getOverwrittenBytes() {
    return overwrittenBytes;
  }

  /** Returns whether it has passed a partition of a system table, or one that is too large. */
  public boolean hasUnevictablePartition() {
    return hasUnevictablePartition;
  }

  public boolean hasPartitionInUse() {
    return hasPartitionInUse;
  }

  /**
   * Examines about {@code maxVisitCount} records, and returns how many.
   *
   * @throws CorruptRecordException if one has changed in memory
   */
  public int evictPartitions(EvictionRule rule, int maxVisitCount) {
    visitCount = 0;
    long cleanSnapshot =
        rule.cleanSnapshot() > 0 && collectDeletes(rule.cleanSnapshot()) ? rule.cleanSnapshot() : 0;
    try {
      do {
        visitBatch(rule, cleanSnapshot, maxVisitCount);
      } while (!isFinished && visitCount < maxVisitCount);
    } finally {
      partitions.addEvictedEntries(bucket, evictedEntries);
      evictedEntries.size = 0;
    }
    return visitCount;
  }

  /** A delete makes its partition dirty even after its tombstone is freed. */
  private boolean collectDeletes(long cleanSnapshot) {
    hashesWithDeletes.clear();
    DeletedKeys deletedKeys = store.getDeletedKeys();
    var _ =
        deletedKeys.visitKeys(
            bucket,
            /* fromOffset= */ 0,
            cleanSnapshot,
            key -> hashesWithDeletes.add(key.partitionHash));
    return deletedKeys.isComplete(bucket, cleanSnapshot);
  }

  private void visitBatch(EvictionRule rule, long cleanSnapshot, int maxVisitCount) {
    blocks.size = 0;
    long coveredHash =
        store.getIndex().getHashIndex().collectBlocks(nextHash, HEAD_BATCH_SIZE, blocks);
    List<Head> heads = sortRemainingHeads();
    visitCount += 1 + heads.size();
    for (int from = 0, to = 0; from < heads.size(); from = to) {
      long hash = heads.get(from).key().partitionHash;
      if (from > 0 && visitCount > maxVisitCount) {
        nextHash = hash;
        return;
      }
      while (to < heads.size() && heads.get(to).key().partitionHash == hash) {
        to++;
      }
      // Only a nearly full memory needs to know whether a partition in use is dirty or too large.
      boolean isInUse = rule.isInUse().test(hash);
      hasPartitionInUse |= isInUse;
      if (!isInUse || rule.evictsRecentInserts()) {
        visitPartition(hash, heads.subList(from, to), isInUse, rule, cleanSnapshot);
      }
    }
    isFinished = Long.compareUnsigned(coveredHash, lastHash) >= 0;
    nextHash = coveredHash + 1;
  }

  private List<Head> sortRemainingHeads() {
    blocks.prefetchBlocks();
    List<Head> heads = new ArrayList<>(blocks.size);
    for (int index = 0; index < blocks.size; index++) {
      KeySlice key = new KeySlice().wrapRecord(blocks.values[index]);
      RecordChecksums.verifyHeader(blocks.values[index], key);
      if (Long.compareUnsigned(key.partitionHash, nextHash) >= 0
          && Long.compareUnsigned(key.partitionHash, lastHash) <= 0) {
        heads.add(new Head(blocks.values[index], key));
      }
    }
    heads.sort(Comparator.comparing(Head::key, KeySlice::comparePartition));
    return heads;
  }

  private void visitPartition(
      long hash, List<Head> heads, boolean isInUse, EvictionRule rule, long cleanSnapshot) {
    sizeBytes = 0;
    maxVersion = 0;
    maxOverwritePosition = 0;
    minExpiryMillis = Validity.NEVER;
    hasLiveRecord = false;
    isDue = false;
    LogTime time = store.getLogTime();
    for (Head head : heads) {
      if (Key.isInSystemTable(head.key().bytes, 0) || !examineHead(head.block(), rule, time)) {
        hasUnevictablePartition = true;
        return;
      }
    }
    boolean isIdle = !isInUse && maxVersion <= rule.idleSnapshot();
    if (maxVersion > cleanSnapshot || hashesWithDeletes.contains(hash)) {
      dirtyBytes += sizeBytes;
      unusedDirtyBytes += isInUse ? 0 : sizeBytes;
    } else if (isDue && dueBytes < rule.maxDueBytes()) {
      dueBytes += sizeBytes;
    } else if (isIdle && isOldEnough(rule)) {
      store.discardSnapshotsBelow(maxOverwritePosition);
      evictedDigest = 0;
      heads.forEach(
          head -> store.getIndex().removeHead(head.block(), head.key(), this::evictRecord));
      // An abandoned load leaves some records of a partition that is still evicted.
      if (hasLiveRecord && partitions.isResident(hash)) {
        evictedEntries.add(EvictedBucket.encodeEntry(hash, evictedDigest));
        partitions.addSize(hash, sizeBytes);
        if (minExpiryMillis != Validity.NEVER) {
          partitions.addDueTime(hash, minExpiryMillis);
        }
      }
    } else if (isIdle && maxOverwritePosition > store.getHorizon()) {
      overwrittenBytes += sizeBytes;
    }
  }

  private boolean isOldEnough(EvictionRule rule) {
    long position = rule.evictsRecentInserts() ? maxOverwritePosition : maxVersion;
    return position <= store.getHorizon() || rule.mayRaiseHorizon();
  }

  private void evictRecord(KeySlice key, long record) {
    RecordChecksums.verifyHeader(record, key);
    visitCount++;
    if (!Records.isTombstone(record)) {
      evictedDigest += store.getTotals().evictRecord(key, record);
      store.getExpiries().removeRecord(key, record);
      if (Records.getVersion(record) > store.getHorizon()) {
        store.getUndoLog().evictedInserts.addRecord(key, Records.getVersion(record));
      }
    }
  }

  /** Returns false if no checkpoint can make the records of {@code head} evictable. */
  private boolean examineHead(long head, EvictionRule rule, LogTime time) {
    if (!RecordIndex.isPartitionHeader(head)) {
      return examineRecord(head, rule, time);
    }
    sizeBytes += SlabAllocator.roundUpSize(Records.getSizeBytes(head)) + INDEX_BYTES_PER_RECORD;
    return store
        .getIndex()
        .getOrderedIndex()
        .visitRecords(
            RecordIndex.getRoot(head),
            /* start= */ null,
            /* isReverse= */ false,
            NO_SNAPSHOT,
            record -> examineRecord(record, rule, time));
  }

  private boolean examineRecord(long record, EvictionRule rule, LogTime time) {
    visitCount++;
    sizeBytes += SlabAllocator.roundUpSize(Records.getSizeBytes(record)) + INDEX_BYTES_PER_RECORD;
    maxVersion = Math.max(maxVersion, Records.getVersion(record));
    if (Records.getUndoReference(record) != Records.NO_UNDO) {
      maxOverwritePosition = Math.max(maxOverwritePosition, Records.getVersion(record));
    }
    if (!Records.isTombstone(record)) {
      hasLiveRecord = true;
      if (Records.hasExpiry(record)) {
        long expiryMillis = Records.getExpiryMillis(record);
        long version = Records.getVersion(record);
        isDue |= time.mayHaveExpired(version, expiryMillis - rule.minLifetimeMillis());
        // A reset of log time ends records whose expiry time is above the new time.
        long maxMillis = time.mayHaveExpired(version, expiryMillis) ? time.millis() : expiryMillis;
        minExpiryMillis = Math.min(minExpiryMillis, Math.min(expiryMillis, maxMillis));
      }
    }
    return sizeBytes <= rule.maxPartitionBytes();
  }
}
