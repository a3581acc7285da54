package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;
import static io.sealstore.protocol.transaction.Mutation.NO_EXPIRY;
import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.store.WriteBatch.Kind;
import io.sealstore.transaction.store.WriteBatch.Write;
import java.util.Arrays;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/** Applies writes to the records, their indexes, the undo log and the totals. */
final class RecordWriter {
  private final SlabAllocator allocator;
  private final RecordIndex index;
  private final UndoLog undoLog;
  private final RecordTotals totals;
  private final ExpiryQueue expiries;

  // Per write of the current batch.
  private final long[] partitionHashes = new long[WriteBatch.CAPACITY];
  private final long[] indexHashes = new long[WriteBatch.CAPACITY];
  private final LongList locators = new LongList();
  private final LongList deletedPartitionHashes = new LongList();
  private final TreePrefetcher trees = new TreePrefetcher();

  /** Per bucket, the position through which its restored records include every write. */
  private final long[] restoredSnapshots = new long[BucketRange.BUCKET_COUNT];

  private long maxRestoredSnapshot;
  private @Nullable LongLongConsumer digestListener;
  private @Nullable DeletedKeys deletedKeys;

  RecordWriter(
      SlabAllocator allocator,
      RecordIndex index,
      UndoLog undoLog,
      RecordTotals totals,
      ExpiryQueue expiries) {
    this.expiries = expiries;
    this.allocator = allocator;
    this.index = index;
    this.undoLog = undoLog;
    this.totals = totals;
  }

  void skipWritesThrough(BucketRange buckets, long snapshot) {
    Arrays.fill(restoredSnapshots, buckets.from(), buckets.to(), snapshot);
    maxRestoredSnapshot = Math.max(maxRestoredSnapshot, snapshot);
  }

  void setDigestListener(@Nullable LongLongConsumer listener) {
    digestListener = listener;
  }

  void setDeletedKeys(DeletedKeys keys) {
    deletedKeys = keys;
  }

  void applyWrites(WriteBatch batch) {
    hashKeys(batch);
    if (batch.isRestore()) {
      restoreRecords(batch);
      return;
    }
    index.prefetchRecords(locators);
    expiries.prefetchElements(locators);
    if (deletedKeys != null) {
      deletedKeys.prefetchRows(deletedPartitionHashes);
    }
    prefetchTrees(batch);
    var write = new Write();
    for (int writeIndex = 0; writeIndex < batch.getWriteCount(); writeIndex++) {
      batch.readWrite(writeIndex, write);
      long previousDigest = totals.getDigest();
      write.key.partitionHash = partitionHashes[writeIndex];
      write.key.indexHash = indexHashes[writeIndex];
      if (!isRestored(write)) {
        applyWrite(write, index.findPrefetchedRecord(write.key, writeIndex));
      }
      if (digestListener != null && write.kind.isMutation()) {
        digestListener.accept(write.position, totals.getDigest() - previousDigest);
      }
    }
  }

  /** Files are in key order, so most records with a sort key follow the last one of their tree. */
  private void restoreRecords(WriteBatch batch) {
    index.prefetchSlots(locators);
    var write = new Write();
    long lastLeaf = NULL;
    for (int writeIndex = 0; writeIndex < batch.getWriteCount(); writeIndex++) {
      batch.readWrite(writeIndex, write);
      write.key.partitionHash = partitionHashes[writeIndex];
      write.key.indexHash = indexHashes[writeIndex];
      if (!write.key.hasSortKey() || !batch.continuesPartition(writeIndex)) {
        lastLeaf = NULL;
      } else if (lastLeaf == NULL) {
        lastLeaf = OrderedIndex.openLastLeaf(index.findRoot(write.key));
      }
      if (lastLeaf != NULL && OrderedIndex.canAppend(lastLeaf, write.key)) {
        appendRecord(write, lastLeaf);
      } else {
        lastLeaf = NULL;
        applyWrite(write, index.findRecord(write.key));
      }
    }
  }

  private void appendRecord(Write write, long lastLeaf) {
    int keySize = Records.computeKeySize(write.key);
    boolean hasExpiryField = write.expiryMillis != NO_EXPIRY;
    long record = allocator.allocateBlock(computeSizeBytes(write, keySize, hasExpiryField));
    Records.writeHeader(
        record,
        write.position,
        Records.NO_UNDO,
        /* isTombstone= */ false,
        keySize,
        write.valueSize);
    index.appendRecord(write.key, record, lastLeaf);
    writeValue(write, record, keySize, hasExpiryField);
  }

  private void hashKeys(WriteBatch batch) {
    var key = new KeySlice();
    locators.size = 0;
    deletedPartitionHashes.size = 0;
    for (int writeIndex = 0; writeIndex < batch.getWriteCount(); writeIndex++) {
      batch.readKey(writeIndex, key);
      partitionHashes[writeIndex] = key.partitionHash;
      indexHashes[writeIndex] = key.indexHash;
      locators.add(RecordIndex.getLocator(key));
      if (batch.getKind(writeIndex).isRemoval()) {
        deletedPartitionHashes.add(key.partitionHash);
      }
    }
  }

  /** Prefetches the paths of the puts that insert into a tree, one for each run of a partition. */
  private void prefetchTrees(WriteBatch batch) {
    long lastPartitionHash = 0;
    for (int writeIndex = 0; writeIndex < batch.getWriteCount(); writeIndex++) {
      if (index.isAbsentSortKey(locators, writeIndex)
          && batch.getKind(writeIndex) == Kind.PUT
          && partitionHashes[writeIndex] != lastPartitionHash) {
        lastPartitionHash = partitionHashes[writeIndex];
        var key = new KeySlice();
        batch.readKey(writeIndex, key);
        trees.addSearch(index.findRoot(key), key);
      }
    }
    trees.prefetchPaths();
  }

  private boolean isRestored(Write write) {
    return write.kind.isMutation() && isRestored(write.key.partitionHash, write.position);
  }

  /** Returns whether the restored records include a write. The owner may call this at any time. */
  boolean isRestored(long partitionHash, long position) {
    return position <= maxRestoredSnapshot
        && position <= restoredSnapshots[BucketRange.getBucket(partitionHash)];
  }

  private void applyWrite(Write write, long record) {
    if (write.kind == Kind.RELOAD) {
      checkReloadedVersion(write.position, record);
    }
    if (write.kind.isRemoval()) {
      applyDelete(write, record);
    } else if (write.kind != Kind.RELOAD || record == NULL) {
      applyPut(write, record);
    }
    undoLog.enforceSizeBound();
  }

  /** Above the horizon only inserts are evicted, and a repeated load brings the same version. */
  private void checkReloadedVersion(long version, long record) {
    if (version > Math.max(undoLog.getHorizon(), undoLog.evictedInserts.getMaxPosition())) {
      throw createViolation(
          "reloaded version=%d is above horizon=%d", version, undoLog.getHorizon());
    }
    if (record != NULL && Records.getVersion(record) != version) {
      throw createViolation(
          "reloaded version=%d differs from the stored version=%d",
          version, Records.getVersion(record));
    }
  }

  private void applyDelete(Write write, long record) {
    boolean isStored = record != NULL && !Records.isTombstone(record);
    if ((!isStored || Records.hasExpiry(record))
        && write.kind == Kind.DELETE
        && Key.isInSystemTable(write.key.bytes, write.key.prefixOffset)) {
      // Rule 9: a key fence deletes an absent or expired record, and is a change nevertheless.
      write.expiryMillis = NO_EXPIRY;
      applyPut(write, record);
      undoLog.enforceSizeBound();
      long emptyRecord = index.findRecord(write.key);
      writeTombstone(write, emptyRecord);
      if (record == NULL) {
        undoLog.addTombstoneBytes(SlabAllocator.roundUpSize(Records.getSizeBytes(emptyRecord)));
      }
    } else if (isStored) {
      writeTombstone(write, record);
    }
  }

  private void writeTombstone(Write write, long record) {
    totals.removeRecord(write.key, record);
    expiries.removeRecord(write.key, record);
    if (deletedKeys != null) {
      deletedKeys.addKey(write.key, write.position);
    }
    boolean hasExpiryField = Records.hasExpiryField(record);
    long expiryMillis = Records.getExpiryMillis(record);
    int undoReference = undoLog.saveVersion(record, write.position);
    undoLog.addTombstone(RecordIndex.getLocator(write.key), Records.getSizeBytes(record));
    Records.updateHeader(
        record,
        write.position,
        undoReference,
        /* isTombstone= */ true,
        Records.getValueSize(record));
    if (hasExpiryField) {
      Records.setExpiryMillis(record, expiryMillis);
    }
    RecordChecksums.writeChecksums(record, write.key, /* valueHash= */ 0);
  }

  private void applyPut(Write write, long oldRecord) {
    KeySlice key = write.key;
    int keySize = Records.computeKeySize(key);
    // A seat that is held and released would otherwise move to another block each time.
    boolean hasExpiryField =
        write.expiryMillis != NO_EXPIRY || (oldRecord != NULL && Records.hasExpiryField(oldRecord));
    int sizeBytes = computeSizeBytes(write, keySize, hasExpiryField);
    int undoReference = Records.NO_UNDO;
    boolean isInPlace = false;
    if (oldRecord != NULL) {
      if (!Records.isTombstone(oldRecord)) {
        totals.removeRecord(key, oldRecord);
        expiries.removeRecord(key, oldRecord);
      } else if (key.hasSortKey()) {
        long root = RecordIndex.getRoot(Records.getPartitionHeader(oldRecord));
        OrderedIndex.clearDeletePositions(root, key, oldRecord);
      }
      if (write.kind != Kind.RESTORE) {
        undoReference = undoLog.saveVersion(oldRecord, write.position);
      }
      isInPlace =
          SlabAllocator.roundUpSize(sizeBytes)
              == SlabAllocator.roundUpSize(Records.getSizeBytes(oldRecord));
    }
    long record = isInPlace ? oldRecord : allocator.allocateBlock(sizeBytes);
    if (isInPlace) {
      Records.updateHeader(
          record, write.position, undoReference, /* isTombstone= */ false, write.valueSize);
    } else {
      Records.writeHeader(
          record,
          write.position,
          undoReference,
          /* isTombstone= */ false,
          keySize,
          write.valueSize);
      if (oldRecord == NULL) {
        index.insertRecord(key, record);
      } else {
        index.replaceRecord(key, record);
      }
    }
    writeValue(write, record, keySize, hasExpiryField);
  }

  private static int computeSizeBytes(Write write, int keySize, boolean hasExpiryField) {
    return Records.HEADER_BYTES + keySize + write.valueSize + (hasExpiryField ? Long.BYTES : 0);
  }

  /** Completes {@code record}, which has its header and key, and counts it. */
  private void writeValue(Write write, long record, int keySize, boolean hasExpiryField) {
    KeySlice key = write.key;
    NativeMemory.copyFromArray(
        key.bytes, write.valueOffset, Records.getKeyAddress(record) + keySize, write.valueSize);
    if (hasExpiryField) {
      Records.setExpiryMillis(record, write.expiryMillis);
    }
    long valueHash = RecordChecksums.hashValue(key.bytes, write.valueOffset, write.valueSize);
    RecordChecksums.writeChecksums(record, key, valueHash);
    if (write.kind == Kind.RELOAD) {
      totals.reloadRecord(key, write.position, valueHash, write.valueSize, write.expiryMillis);
    } else {
      totals.addRecord(key, write.position, valueHash, write.valueSize, write.expiryMillis);
    }
    if (write.expiryMillis != NO_EXPIRY) {
      expiries.addRecord(key, write.position, write.expiryMillis);
    }
  }
}
