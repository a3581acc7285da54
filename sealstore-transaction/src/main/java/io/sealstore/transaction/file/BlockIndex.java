package io.sealstore.transaction.file;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The index of a {@link CheckpointFile}.
 *
 * @param keys per block, the partition hash of its first record, or its type in a file of tables
 * @param endPositions per block
 * @param bucketDigests per bucket of the file, the digest of its records in this and all older
 *     layers together
 */
public record BlockIndex(long[] keys, long[] endPositions, long[] bucketDigests) {
  /** Decodes the bytes of {@link CheckpointFile#getIndexRange}. */
  public static BlockIndex decodeIndex(CheckpointFile file, byte[] frame) {
    var plain = new ByteArray();
    BlockCompression.decompressFrame(frame, 0, frame.length, plain);
    BlockIndex index = RecordCodec.decode(BlockIndex.class, Arrays.copyOf(plain.bytes, plain.size));
    if (index.keys.length != index.endPositions.length
        || index.bucketDigests.length != file.buckets().getBucketCount()
        || !index.hasValidBlockSizes()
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
  int countBlocksBelow(long key) {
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
