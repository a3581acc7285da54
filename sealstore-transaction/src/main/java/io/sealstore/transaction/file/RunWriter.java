package io.sealstore.transaction.file;

import java.io.IOException;

/**
 * Writes a <i>run</i>: at most one record or tombstone per key, in the order of unsigned partition
 * hash and then of encoded key. The key of a block is the hash of its first record.
 */
final class RunWriter {
  private final BlockWriter blocks;
  private final int blockBytes;
  private final boolean isOldest;
  private long firstHash;

  /** The oldest run omits tombstones, because no record lies beneath it. */
  RunWriter(BlockWriter blocks, int blockBytes, boolean isOldest) {
    this.blocks = blocks;
    this.blockBytes = blockBytes;
    this.isOldest = isOldest;
  }

  void addRecord(long partitionHash, RecordSlice record) throws IOException {
    if (isOldest && record.isTombstone()) {
      return;
    }
    if (blocks.getBlockBytes() == 0) {
      firstHash = partitionHash;
    }
    record.copyTo(blocks.getOutput());
    if (blocks.getBlockBytes() >= blockBytes) {
      blocks.finishBlock(firstHash);
    }
  }

  FileInfo finishRun() throws IOException {
    if (blocks.getBlockBytes() > 0) {
      blocks.finishBlock(firstHash);
    }
    return blocks.finishFile();
  }
}
