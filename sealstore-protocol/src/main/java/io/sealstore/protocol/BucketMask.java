package io.sealstore.protocol;

/** A set of buckets in a {@code long}. Each bit stands for a range of 64 buckets. */
public final class BucketMask {
  public static final long ALL = -1;

  private static final int BUCKETS_PER_BIT = BucketRange.BUCKET_COUNT / Long.SIZE;

  private BucketMask() {}

  /** Returns the smallest mask that has the bucket of {@code partitionHash}. */
  public static long ofPartition(long partitionHash) {
    return 1L << (BucketRange.getBucket(partitionHash) / BUCKETS_PER_BIT);
  }

  /** Returns whether {@code mask} has one of {@code buckets}, which must not be empty. */
  public static boolean overlaps(long mask, BucketRange buckets) {
    int firstBit = buckets.from() / BUCKETS_PER_BIT;
    int lastBit = (buckets.to() - 1) / BUCKETS_PER_BIT;
    return (mask & (ALL << firstBit) & (ALL >>> (Long.SIZE - 1 - lastBit))) != 0;
  }
}
