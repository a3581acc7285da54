package io.sealstore.transaction.store;

import static io.sealstore.protocol.transaction.Mutation.NO_EXPIRY;
import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.BucketRange;
import java.util.Arrays;
import java.util.Objects;

/**
 * Buffers writes and applies them in order, a batch at a time so that their cache misses overlap.
 */
final class RecordWriter {
  /** What a write does. */
  enum Operation {
    PUT,
    DELETE,
    /** A delete of an expired record, which is never a fence. */
    PURGE,
    /** A put that does not save the overwritten version. */
    RESTORE
  }

  private static final class Write {
    final KeySlice key = new KeySlice();
    Operation operation = Operation.PUT;
    int valueOffset;
    int valueSize;
    long expiryMillis;
    long position;
  }

  private static final int BATCH_SIZE = 64;

  private final SlabAllocator allocator;
  private final RecordIndex index;
  private final UndoLog undoLog;
  private final RecordTotals totals;
  private final ExpiryQueue expiries;
  private final Write[] writes = new Write[BATCH_SIZE];

  /** One per buffered write. */
  private final LongList locators = new LongList();

  /** Per bucket, the position through which its restored records include every write. */
  private final long[] restoredSnapshots = new long[BucketRange.BUCKET_COUNT];

  private long maxRestoredSnapshot;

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
    Arrays.setAll(writes, _ -> new Write());
  }

  @SuppressWarnings("ReferenceEquality") // The same offset of the same array is the same prefix.
  void addWrite(
      Operation operation,
      byte[] source,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis,
      long position) {
    checkSlice("sortKeySize", source, sortKeyOffset, sortKeySize, Limits.MAX_SORT_KEY_BYTES);
    checkSlice("valueSize", source, valueOffset, valueSize, Limits.MAX_VALUE_BYTES);
    Write write = writes[locators.size];
    KeySlice previousKey = writes[Math.max(0, locators.size - 1)].key;
    if (previousKey.prefixOffset == prefixOffset && previousKey.bytes == source) {
      write.key.sharePrefix(previousKey);
    } else {
      int prefixSize = Key.readPrefixSize(source, prefixOffset);
      Key.checkPrefixSize(prefixSize);
      Objects.checkFromIndexSize(prefixOffset, prefixSize, source.length);
      write.key.wrapPrefix(source, prefixOffset);
    }
    if (position <= maxRestoredSnapshot
        && operation != Operation.RESTORE
        && position <= restoredSnapshots[BucketRange.getBucket(write.key.partitionHash)]) {
      // Like an applied write, this one must not lend its prefix to a later entry.
      write.key.bytes = KeySlice.NO_BYTES;
      return;
    }
    write.key.setSortKey(sortKeyOffset, sortKeySize);
    write.operation = operation;
    write.valueOffset = valueOffset;
    write.valueSize = valueSize;
    write.expiryMillis = expiryMillis;
    write.position = position;
    locators.add(RecordIndex.getLocator(write.key));
    if (locators.size == BATCH_SIZE) {
      flushWrites();
    }
  }

  void skipWritesThrough(BucketRange buckets, long snapshot) {
    Arrays.fill(restoredSnapshots, buckets.from(), buckets.to(), snapshot);
    maxRestoredSnapshot = Math.max(maxRestoredSnapshot, snapshot);
  }

  void flushWrites() {
    if (locators.size == 0) {
      return;
    }
    index.prefetchRecords(locators);
    for (int writeIndex = 0; writeIndex < locators.size; writeIndex++) {
      Write write = writes[writeIndex];
      long record = index.findPrefetchedRecord(write.key, writeIndex);
      if (write.operation == Operation.DELETE || write.operation == Operation.PURGE) {
        applyDelete(write, record);
      } else {
        applyPut(write, record);
      }
      undoLog.enforceSizeBound();
      write.key.bytes = KeySlice.NO_BYTES;
    }
    locators.size = 0;
  }

  private static void checkSlice(String name, byte[] source, int offset, int size, int maxSize) {
    Limits.checkLimit(name, size, maxSize);
    Objects.checkFromIndexSize(offset, size, source.length);
  }

  private void applyDelete(Write write, long record) {
    boolean isStored = record != NULL && !Records.isTombstone(record);
    if ((!isStored || Records.hasExpiry(record))
        && write.operation == Operation.DELETE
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
    long expiryMillis = Records.getExpiryMillis(record);
    int undoReference = undoLog.saveVersion(record, write.position);
    undoLog.addTombstone(RecordIndex.getLocator(write.key));
    Records.updateHeader(
        record,
        write.position,
        undoReference,
        /* isTombstone= */ true,
        Records.getValueSize(record));
    if (expiryMillis != NO_EXPIRY) {
      Records.setExpiryMillis(record, expiryMillis);
      expiries.updateExpiry(write.key, write.position, expiryMillis, NO_EXPIRY);
    }
    RecordChecksums.writeChecksums(record, write.key, /* valueHash= */ 0);
  }

  private void applyPut(Write write, long oldRecord) {
    KeySlice key = write.key;
    int keySize = Records.computeKeySize(key);
    int sizeBytes =
        Records.HEADER_BYTES
            + keySize
            + write.valueSize
            + (write.expiryMillis != NO_EXPIRY ? Long.BYTES : 0);
    long oldExpiryMillis = NO_EXPIRY;
    int undoReference = Records.NO_UNDO;
    boolean isInPlace = false;
    if (oldRecord != NULL) {
      if (!Records.isTombstone(oldRecord)) {
        totals.removeRecord(key, oldRecord);
        oldExpiryMillis = Records.getExpiryMillis(oldRecord);
      } else if (key.hasSortKey()) {
        long root = RecordIndex.getRoot(Records.getPartitionHeader(oldRecord));
        OrderedIndex.clearDeletePositions(root, key);
      }
      if (write.operation != Operation.RESTORE) {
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
    NativeMemory.copyFromArray(
        key.bytes, write.valueOffset, Records.getKeyAddress(record) + keySize, write.valueSize);
    if (write.expiryMillis != NO_EXPIRY) {
      Records.setExpiryMillis(record, write.expiryMillis);
    }
    long valueHash = RecordChecksums.hashValue(key.bytes, write.valueOffset, write.valueSize);
    RecordChecksums.writeChecksums(record, key, valueHash);
    totals.addRecord(key, write.position, valueHash, write.valueSize, write.expiryMillis);
    expiries.updateExpiry(key, write.position, oldExpiryMillis, write.expiryMillis);
  }
}
