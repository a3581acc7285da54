package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import java.util.BitSet;

/** The reference bits of the CLOCK algorithm. Partitions of one bucket may share a bit. */
final class ReferenceBits {
  /** Several bits for each of the smallest partitions that fit the memory. */
  private static final int MEMORY_BYTES_PER_BIT = 32;

  private static final int MAX_BITS_PER_BUCKET = 1 << 16;

  private final int firstBucket;
  private final int bitsPerBucket;
  private final BitSet bits = new BitSet();

  ReferenceBits(BucketRange buckets, long memoryBytes) {
    long bitCount = memoryBytes / MEMORY_BYTES_PER_BIT / buckets.getBucketCount();
    this.firstBucket = buckets.from();
    this.bitsPerBucket = Integer.highestOneBit(Math.clamp(bitCount, 8, MAX_BITS_PER_BUCKET));
  }

  void setBit(long partitionHash) {
    bits.set(getIndex(partitionHash));
  }

  boolean hasBit(long partitionHash) {
    return bits.get(getIndex(partitionHash));
  }

  void clearBucket(int bucket) {
    int firstIndex = (bucket - firstBucket) * bitsPerBucket;
    bits.clear(firstIndex, firstIndex + bitsPerBucket);
  }

  private int getIndex(long partitionHash) {
    return (BucketRange.getBucket(partitionHash) - firstBucket) * bitsPerBucket
        + ((int) partitionHash & (bitsPerBucket - 1));
  }
}
