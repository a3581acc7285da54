package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.NativeMemory.NULL;

/**
 * Moves records out of sparse pages, which deletes and changes of size leave behind. It tolerates
 * free blocks of an eighth of the records' size, so it moves about eight bytes at most for each
 * that it frees.
 */
final class Compactor {
  private static final int TOLERANCE_DIVISOR = 8;
  private static final int MOVE_STEP_COUNT = 32;
  private static final int BYTES_PER_STEP = 256;

  /** Finding the last records of a page takes a pass over it. */
  private static final int PAGE_STEP_COUNT = 4096;

  private final SlabAllocator records;
  private final RecordIndex index;
  private final KeySlice movedKey = new KeySlice();
  private long excessBytes;

  Compactor(SlabAllocator records, RecordIndex index) {
    this.records = records;
    this.index = index;
  }

  /** Returns the free blocks that remained to be reclaimed at the last {@link #compactPages}. */
  long getExcessBytes() {
    return excessBytes;
  }

  /** Works for about as long as a page of a read takes, and returns whether work remains. */
  boolean compactPages() {
    excessBytes = computeExcessBytes();
    for (int stepCount = 0; stepCount < ReadCost.PAGE_STEP_COUNT; ) {
      long record = records.findBlockToMove();
      if (record != NULL) {
        stepCount += MOVE_STEP_COUNT + moveRecord(record) / BYTES_PER_STEP;
        continue;
      }
      excessBytes = computeExcessBytes();
      if (excessBytes == 0) {
        return false;
      }
      records.startEvacuation();
      stepCount += PAGE_STEP_COUNT;
    }
    return true;
  }

  private long computeExcessBytes() {
    return Math.max(
        0, records.computeReclaimableBytes() - records.getAllocatedBytes() / TOLERANCE_DIVISOR);
  }

  /** Returns the size of {@code record}. Only the indexes refer to its address. */
  private int moveRecord(long record) {
    int sizeBytes = Records.getSizeBytes(record);
    long copy = records.allocateBlock(sizeBytes);
    NativeMemory.copyBytes(record, copy, sizeBytes);
    index.replaceRecord(movedKey.wrapRecord(record), copy);
    return sizeBytes;
  }
}
