package io.sealstore.transaction.file;

import io.sealstore.protocol.codec.MalformedDataException;

/** Traverses the records and tombstones of one file within a range of hashes. */
final class LayerCursor {
  enum Result {
    RECORD,
    NEEDS_FRAMES,
    END
  }

  /** 0 for the newest of the layers that are merged. */
  final int age;

  final BlockCursor blocks;
  final RecordSlice record = new RecordSlice();
  long partitionHash;

  private final HashRange range;
  private final ByteArray block = new ByteArray();
  private int nextOffset;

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
      partitionHash = record.wrapRecord(block.bytes, nextOffset).computePartitionHash();
      if (record.getSizeBytes() > block.size - nextOffset) {
        throw new MalformedDataException(
            "a record at offset=" + nextOffset + " exceeds its block of sizeBytes=" + block.size);
      }
      nextOffset += record.getSizeBytes();
    } while (Long.compareUnsigned(partitionHash, range.firstHash()) < 0);
    return Long.compareUnsigned(partitionHash, range.lastHash()) <= 0 ? Result.RECORD : Result.END;
  }

  int compareKey(LayerCursor other) {
    return partitionHash != other.partitionHash
        ? Long.compareUnsigned(partitionHash, other.partitionHash)
        : record.compareKey(other.record);
  }
}
