package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

import java.util.Arrays;

/**
 * Buffers writes and applies them in order, a batch at a time so that their cache misses overlap.
 */
final class RecordWriter {
  /** What a write does. */
  enum Operation {
    PUT,
    DELETE,
    /** A put that does not save the overwritten version. */
    RESTORE
  }

  private static final class Write {
    final KeySlice key = new KeySlice();
    Operation operation = Operation.PUT;
    int valueOffset;
    int valueSize;
    long position;
  }

  private static final int BATCH_SIZE = 64;

  private final SlabAllocator allocator;
  private final RecordIndex index;
  private final UndoLog undoLog;
  private final RecordTotals totals;
  private final Write[] writes = new Write[BATCH_SIZE];

  /** One per buffered write. */
  private final LongList locators = new LongList();

  RecordWriter(SlabAllocator allocator, RecordIndex index, UndoLog undoLog, RecordTotals totals) {
    this.allocator = allocator;
    this.index = index;
    this.undoLog = undoLog;
    this.totals = totals;
    Arrays.setAll(writes, _ -> new Write());
  }

  void addWrite(
      Operation operation,
      byte[] source,
      int keyOffset,
      int keySize,
      int valueOffset,
      int valueSize,
      long position) {
    Write write = writes[locators.size];
    write.key.wrapBytes(source, keyOffset, keySize);
    write.operation = operation;
    write.valueOffset = valueOffset;
    write.valueSize = valueSize;
    write.position = position;
    locators.add(RecordIndex.getLocator(write.key));
    if (locators.size == BATCH_SIZE) {
      flushWrites();
    }
  }

  void flushWrites() {
    if (locators.size == 0) {
      return;
    }
    index.prefetchRecords(locators);
    for (int writeIndex = 0; writeIndex < locators.size; writeIndex++) {
      Write write = writes[writeIndex];
      long record = index.findPrefetchedRecord(write.key, writeIndex);
      if (write.operation == Operation.DELETE) {
        applyDelete(write, record);
      } else {
        applyPut(write, record);
      }
      undoLog.enforceSizeBound();
      write.key.bytes = KeySlice.NO_BYTES;
    }
    locators.size = 0;
  }

  private void applyDelete(Write write, long record) {
    if (record == NULL || Records.isTombstone(record)) {
      return;
    }
    totals.removeRecord(write.key, record);
    int undoReference = undoLog.saveVersion(record, write.position);
    undoLog.addTombstone(RecordIndex.getLocator(write.key));
    Records.writeHeader(
        record,
        write.position,
        undoReference,
        /* isTombstone= */ true,
        write.key.size,
        Records.getValueSize(record));
  }

  private void applyPut(Write write, long oldRecord) {
    KeySlice key = write.key;
    int sizeBytes = Records.HEADER_BYTES + key.size + write.valueSize;
    int undoReference = Records.NO_UNDO;
    boolean isInPlace = false;
    if (oldRecord != NULL) {
      if (!Records.isTombstone(oldRecord)) {
        totals.removeRecord(key, oldRecord);
      }
      if (write.operation == Operation.PUT) {
        undoReference = undoLog.saveVersion(oldRecord, write.position);
      }
      isInPlace =
          SlabAllocator.roundUpSize(sizeBytes)
              == SlabAllocator.roundUpSize(Records.getSizeBytes(oldRecord));
    }
    long record = isInPlace ? oldRecord : allocator.allocateBlock(sizeBytes);
    long keyAddress = Records.getKeyAddress(record);
    Records.writeHeader(
        record, write.position, undoReference, /* isTombstone= */ false, key.size, write.valueSize);
    NativeMemory.copyFromArray(
        key.bytes, write.valueOffset, keyAddress + key.size, write.valueSize);
    totals.addRecord(key, write.position, write.valueOffset, write.valueSize);
    if (!isInPlace) {
      NativeMemory.copyFromArray(key.bytes, key.offset, keyAddress, key.size);
      if (oldRecord == NULL) {
        index.insertRecord(key, record);
      } else {
        index.replaceRecord(key, record);
      }
    }
  }
}
