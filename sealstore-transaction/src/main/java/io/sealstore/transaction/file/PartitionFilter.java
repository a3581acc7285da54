package io.sealstore.transaction.file;

import io.sealstore.protocol.Bytes;

/**
 * The partitions that start within each block of a file, after the one that the block's key names.
 * It takes two bytes for each, and a block of 100 partitions has 0.15% of false positives.
 *
 * @param endOffsets per block, the end of its part of {@code fingerprints}
 * @param fingerprints the low 16 bits of each partition hash
 */
public record PartitionFilter(long[] endOffsets, byte[] fingerprints) {
  /** The first cluster version whose files have a filter. */
  public static final int FIRST_VERSION = 6;

  /** Excludes no partition. */
  static final PartitionFilter NONE = new PartitionFilter(new long[0], new byte[0]);

  static void addFingerprint(ByteArray fingerprints, long partitionHash) {
    Bytes.putUnsignedShort(
        fingerprints.reserveBytes(Character.BYTES), fingerprints.size, (char) partitionHash);
    fingerprints.size += Character.BYTES;
  }

  /** {@code partitionHash} must differ from the key of {@code block}. */
  boolean mayContainPartition(int block, long partitionHash) {
    if (endOffsets.length == 0) {
      return true;
    }
    int endOffset = (int) endOffsets[block];
    for (int offset = (int) getStartOffset(block); offset < endOffset; offset += Character.BYTES) {
      if (Bytes.getUnsignedShort(fingerprints, offset) == (char) partitionHash) {
        return true;
      }
    }
    return false;
  }

  boolean isValid(int blockCount) {
    if (endOffsets.length != blockCount) {
      return endOffsets.length == 0;
    }
    for (int block = 0; block < blockCount; block++) {
      if (endOffsets[block] < getStartOffset(block) || endOffsets[block] % Character.BYTES != 0) {
        return false;
      }
    }
    return getStartOffset(blockCount) == fingerprints.length;
  }

  private long getStartOffset(int block) {
    return block == 0 ? 0 : endOffsets[block - 1];
  }
}
