package io.sealstore.transaction.file;

import java.io.IOException;

/** Traverses the records and tombstones of one run within a range of hashes. */
final class RunCursor {
  private static final int READ_BYTES = 256 << 10;

  /** 0 for the newest of the runs that are merged. */
  final int age;

  final RecordSlice record = new RecordSlice();
  long partitionHash;

  private final BlockFile run;
  private final ByteArray records = new ByteArray();
  private HashRange range = new HashRange(0, 0);
  private int nextBlock;
  private int endBlock;
  private int nextOffset;

  RunCursor(BlockFile run, int age) {
    this.run = run;
    this.age = age;
  }

  /** Moves before the first record of {@code newRange}. */
  void startRange(HashRange newRange) {
    range = newRange;
    // The last block that starts below the range may continue into it.
    nextBlock = Math.max(0, run.countBlocksBelow(range.firstHash()) - 1);
    endBlock =
        range.lastHash() == -1 ? run.getBlockCount() : run.countBlocksBelow(range.lastHash() + 1);
    nextOffset = records.size;
  }

  /** Returns false at the end of the range. */
  boolean advanceCursor() throws IOException {
    do {
      if (nextOffset == records.size && !readBlocks()) {
        return false;
      }
      partitionHash = record.wrapRecord(records.bytes, nextOffset).computePartitionHash();
      nextOffset += record.getSizeBytes();
    } while (Long.compareUnsigned(partitionHash, range.firstHash()) < 0);
    return Long.compareUnsigned(partitionHash, range.lastHash()) <= 0;
  }

  int compareKey(RunCursor other) {
    return partitionHash != other.partitionHash
        ? Long.compareUnsigned(partitionHash, other.partitionHash)
        : record.compareKey(other.record);
  }

  private boolean readBlocks() throws IOException {
    int fromBlock = nextBlock;
    long endPosition = run.getPosition(fromBlock) + READ_BYTES;
    while (nextBlock < endBlock && run.getPosition(nextBlock) < endPosition) {
      nextBlock++;
    }
    if (nextBlock == fromBlock) {
      return false;
    }
    run.readBlocks(fromBlock, nextBlock, records);
    nextOffset = 0;
    return true;
  }
}
