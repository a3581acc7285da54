package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import java.util.BitSet;

/**
 * The partitions that were used, and those that were loaded, in the current or the previous period.
 * Partitions of one bucket may share a bit.
 */
final class ReferenceBits {
  /** Several bits for each of the smallest partitions that fit the memory. */
  private static final int MEMORY_BYTES_PER_BIT = 32;

  private static final int MAX_BITS_PER_BUCKET = 1 << 16;

  private static final int BITS_PER_SET_BIT = 8;

  private final int firstBucket;
  private final int bitsPerBucket;
  private final int maxSetCount;
  private BitSet currentBits = new BitSet();
  private BitSet previousBits = new BitSet();
  private int setCount;

  ReferenceBits(BucketRange buckets, long memoryBytes) {
    long bitCount = memoryBytes / MEMORY_BYTES_PER_BIT / buckets.getBucketCount();
    this.firstBucket = buckets.from();
    this.bitsPerBucket = Integer.highestOneBit(Math.clamp(bitCount, 8, MAX_BITS_PER_BUCKET));
    this.maxSetCount = bitsPerBucket * buckets.getBucketCount() / BITS_PER_SET_BIT;
  }

  void recordUse(long partitionHash) {
    setBit(getUseIndex(partitionHash));
  }

  void recordLoad(long partitionHash) {
    setBit(getLoadIndex(partitionHash));
  }

  boolean wasUsed(long partitionHash) {
    return hasBit(getUseIndex(partitionHash));
  }

  boolean wasLoaded(long partitionHash) {
    return hasBit(getLoadIndex(partitionHash));
  }

  /** Returns whether the period must end, to bound the collisions. */
  boolean isCrowded() {
    return setCount > maxSetCount;
  }

  void startPeriod() {
    BitSet oldestBits = previousBits;
    oldestBits.clear();
    previousBits = currentBits;
    currentBits = oldestBits;
    setCount = 0;
  }

  private void setBit(int index) {
    if (!currentBits.get(index)) {
      currentBits.set(index);
      setCount++;
    }
  }

  private boolean hasBit(int index) {
    return currentBits.get(index) || previousBits.get(index);
  }

  private int getUseIndex(long partitionHash) {
    return (BucketRange.getBucket(partitionHash) - firstBucket) * bitsPerBucket
        + ((int) partitionHash & (bitsPerBucket - 1));
  }

  private int getLoadIndex(long partitionHash) {
    return getUseIndex(partitionHash) ^ 1;
  }
}
