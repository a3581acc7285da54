package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import java.util.BitSet;

/**
 * The buckets in which each table may have records, so that the scan of a small table skips the
 * others. Tables share a fixed number of bit sets and no bit is cleared, so it can only include too
 * many buckets.
 */
final class TableBuckets {
  private static final int SET_COUNT = 256;

  private final BitSet bits = new BitSet(SET_COUNT * BucketRange.BUCKET_COUNT);

  /** A bit that a memory error clears in one set would otherwise hide records from scans. */
  private final BitSet copiedBits = new BitSet(SET_COUNT * BucketRange.BUCKET_COUNT);

  void addKey(KeySlice key) {
    int bit = getFirstBit(key.bytes, key.prefixOffset) + BucketRange.getBucket(key.partitionHash);
    bits.set(bit);
    copiedBits.set(bit);
  }

  boolean containsBucket(Key table, int bucket) {
    int bit = getFirstBit(table.getEncoded(), 0) + bucket;
    return bits.get(bit) || copiedBits.get(bit);
  }

  /** Returns the lowest bucket of {@code table} from {@code bucket} on, or the bucket count. */
  int findNextBucket(Key table, int bucket) {
    int firstBit = getFirstBit(table.getEncoded(), 0);
    return Math.min(
        findNextBucket(bits, firstBit, bucket), findNextBucket(copiedBits, firstBit, bucket));
  }

  private static int findNextBucket(BitSet source, int firstBit, int bucket) {
    int bit = source.nextSetBit(firstBit + bucket);
    return bit < 0 ? BucketRange.BUCKET_COUNT : Math.min(bit - firstBit, BucketRange.BUCKET_COUNT);
  }

  private static int getFirstBit(byte[] bytes, int keyOffset) {
    return Math.floorMod(Key.hashTable(bytes, keyOffset), SET_COUNT) * BucketRange.BUCKET_COUNT;
  }
}
