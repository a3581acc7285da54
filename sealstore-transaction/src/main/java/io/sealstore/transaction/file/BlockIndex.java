package io.sealstore.transaction.file;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.codec.Since;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The index of a {@link CheckpointFile}.
 *
 * @param keys per block, the partition hash of its first record, or its type in a file of tables
 * @param endPositions per block
 * @param bucketDigests per bucket of the file, the digest of its records in this and all older
 *     layers together
 * @param filter stored in a frame of its own, which earlier versions skip
 */
public record BlockIndex(
    long[] keys,
    long[] endPositions,
    long[] bucketDigests,
    @Since(value = PartitionFilter.FIRST_VERSION, isIgnorable = true) PartitionFilter filter) {
  /** Creates an index without a filter. */
  public BlockIndex(long[] keys, long[] endPositions, long[] bucketDigests) {
    this(keys, endPositions, bucketDigests, PartitionFilter.NONE);
  }

  /** Decodes the bytes of {@link CheckpointFile#getIndexRange}. */
  public static BlockIndex decodeIndex(CheckpointFile file, byte[] frames) {
    int frameBytes = BlockCompression.measureFrame(frames);
    BlockIndex index = decodeFrame(BlockIndex.class, frames, 0, frameBytes);
    if (frameBytes < frames.length) {
      index =
          new BlockIndex(
              index.keys,
              index.endPositions,
              index.bucketDigests,
              decodeFilter(frames, frameBytes));
    }
    if (index.keys.length != index.endPositions.length
        || index.bucketDigests.length != file.buckets().getBucketCount()
        || !index.hasValidBlockSizes()
        || !index.filter.isValid(index.keys.length)
        || index.getPosition(index.keys.length) != file.getIndexRange().position()) {
      throw new MalformedDataException("the index does not describe file=" + file);
    }
    return index;
  }

  /** Returns the digest of {@code buckets} in {@code file}, which has this index, and below it. */
  public long computeDigest(CheckpointFile file, BucketRange buckets) {
    int from = buckets.from() - file.buckets().from();
    if (from < 0 || from + buckets.getBucketCount() > bucketDigests.length) {
      throw new MalformedDataException("file=" + file + " does not cover buckets=" + buckets);
    }
    return Arrays.stream(bucketDigests, from, from + buckets.getBucketCount()).sum();
  }

  public int getFilterBytes() {
    return filter.fingerprints().length;
  }

  public BlockIndex removeFilter() {
    return new BlockIndex(keys, endPositions, bucketDigests);
  }

  /** Returns the size of the blocks that may have records of {@code range}. */
  public long countBytes(HashRange range) {
    return getPosition(findEndBlock(range)) - getPosition(findFirstBlock(range));
  }

  /** Returns the first block that may have records of {@code range}. */
  int findFirstBlock(HashRange range) {
    int block = countBlocksBelow(range.firstHash());
    // The last block that starts below the range may continue into it.
    return block > 0
            && (range.firstHash() != range.lastHash()
                || filter.mayContainPartition(block - 1, range.firstHash()))
        ? block - 1
        : block;
  }

  int findEndBlock(HashRange range) {
    return range.lastHash() == -1 ? keys.length : countBlocksBelow(range.lastHash() + 1);
  }

  private static PartitionFilter decodeFilter(byte[] frames, int headerOffset) {
    int offset = headerOffset + BlockCompression.SKIP_HEADER_BYTES;
    int sizeBytes = frames.length - offset;
    if (sizeBytes <= 0
        || !Arrays.equals(
            Arrays.copyOfRange(frames, headerOffset, offset),
            BlockCompression.encodeSkipHeader(sizeBytes))) {
      throw new MalformedDataException(
          "no skippable frame follows the index at offset=" + headerOffset);
    }
    return decodeFrame(PartitionFilter.class, frames, offset, sizeBytes);
  }

  private static <T extends Record> T decodeFrame(
      Class<T> type, byte[] frames, int offset, int sizeBytes) {
    var plain = new ByteArray();
    BlockCompression.decompressFrame(frames, offset, sizeBytes, plain);
    return RecordCodec.decode(type, Arrays.copyOf(plain.bytes, plain.size));
  }

  private boolean hasValidBlockSizes() {
    return IntStream.range(0, keys.length)
        .allMatch(block ->
            endPositions[block] > getPosition(block)
                && endPositions[block] - getPosition(block) <= Integer.MAX_VALUE);
  }

  /** Returns the position at which {@code block} starts, which may be the block count. */
  long getPosition(int block) {
    return block == 0 ? 0 : endPositions[block - 1];
  }

  /** Returns the number of blocks whose unsigned key is below {@code key}. Keys must ascend. */
  private int countBlocksBelow(long key) {
    int low = 0;
    int high = keys.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Long.compareUnsigned(keys[middle], key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
