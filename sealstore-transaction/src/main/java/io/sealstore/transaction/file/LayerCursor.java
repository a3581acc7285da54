package io.sealstore.transaction.file;

import io.sealstore.protocol.codec.MalformedDataException;

/** Traverses the records and tombstones of one file within a range of hashes. */
final class LayerCursor {
  enum Result {
    RECORD,
    NEEDS_FRAMES,
    END
  }

  private static final int AGE_BITS = 20;

  /** 0 for the newest of the layers that are merged. */
  final int age;

  final BlockCursor blocks;
  final RecordSlice record = new RecordSlice();
  long partitionHash;

  private final HashRange range;
  private final ByteArray block = new ByteArray();
  private int nextOffset;
  private int lastOffset;

  // The first 16 bytes of the sort key, which decide most comparisons within a partition.
  private long firstWord;
  private long secondWord;

  /** Cursors with the same id are known to have the same prefix. Equal hashes do not prove that. */
  private long prefixId;

  private long partitionCount;

  LayerCursor(CheckpointFile file, BlockIndex index, HashRange range, int age) {
    this.age = age;
    this.range = range;
    this.blocks =
        new BlockCursor(
            file.stored(), index, index.findFirstBlock(range), index.findEndBlock(range));
  }

  Result advanceCursor() {
    do {
      if (nextOffset == block.size) {
        if (blocks.isFinished()) {
          return Result.END;
        }
        if (blocks.needsFrames()) {
          return Result.NEEDS_FRAMES;
        }
        blocks.readBlock(block);
        nextOffset = 0;
      }
      record.wrapRecord(block.bytes, nextOffset);
      if (nextOffset == 0 || !record.hasPrefixOf(lastOffset)) {
        partitionHash = record.computePartitionHash();
        prefixId = ++partitionCount << AGE_BITS | age;
      }
      lastOffset = nextOffset;
      if (record.getSizeBytes() > block.size - nextOffset) {
        throw new MalformedDataException(
            "a record at offset=" + nextOffset + " exceeds its block of sizeBytes=" + block.size);
      }
      nextOffset += record.getSizeBytes();
    } while (Long.compareUnsigned(partitionHash, range.firstHash()) < 0);
    firstWord = record.readSortKeyWord(0);
    secondWord = record.readSortKeyWord(Long.BYTES);
    return Long.compareUnsigned(partitionHash, range.lastHash()) <= 0 ? Result.RECORD : Result.END;
  }

  int compareKey(LayerCursor other) {
    if (partitionHash != other.partitionHash) {
      return Long.compareUnsigned(partitionHash, other.partitionHash);
    }
    if (prefixId != other.prefixId) {
      if (!record.hasPrefixOf(other.record)) {
        return record.compareKey(other.record);
      }
      prefixId = Math.max(prefixId, other.prefixId);
      other.prefixId = prefixId;
    }
    if (firstWord != other.firstWord) {
      return Long.compareUnsigned(firstWord, other.firstWord);
    }
    return secondWord != other.secondWord
        ? Long.compareUnsigned(secondWord, other.secondWord)
        : record.compareKey(other.record);
  }
}
