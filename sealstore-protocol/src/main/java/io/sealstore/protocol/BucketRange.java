package io.sealstore.protocol;

import java.util.Comparator;
import java.util.List;

/** The buckets {@code [from, to)}. Each partition hashes to one bucket, and a shard is a range. */
public record BucketRange(int from, int to) {
  private static final int BUCKET_BITS = 12;
  public static final int BUCKET_COUNT = 1 << BUCKET_BITS;
  public static final BucketRange ALL = new BucketRange(0, BUCKET_COUNT);
  public static final BucketRange NONE = new BucketRange(0, 0);

  public BucketRange {
    if (from < 0 || from > to || to > BUCKET_COUNT) {
      throw new IllegalArgumentException("from=" + from + ", to=" + to + " is no bucket range");
    }
  }

  public static int getBucket(long partitionHash) {
    return (int) (partitionHash >>> (Long.SIZE - BUCKET_BITS));
  }

  /** Returns the shard whose {@link #ofShard} range contains {@code bucket}. */
  public static int getShard(int bucket, int shardCount) {
    return bucket * shardCount / BUCKET_COUNT;
  }

  public static BucketRange ofShard(int shard, int shardCount) {
    return new BucketRange(
        getFirstBucket(shard, shardCount), getFirstBucket(shard + 1, shardCount));
  }

  public boolean contains(int bucket) {
    return from <= bucket && bucket < to;
  }

  public boolean contains(BucketRange other) {
    return from <= other.from && other.to <= to;
  }

  public boolean overlaps(BucketRange other) {
    return Math.max(from, other.from) < Math.min(to, other.to);
  }

  public int getBucketCount() {
    return to - from;
  }

  /** Returns one of {@code partCount} adjacent parts, whose sizes differ by at most one bucket. */
  public BucketRange getPart(int index, int partCount) {
    return new BucketRange(
        from + index * getBucketCount() / partCount,
        from + (index + 1) * getBucketCount() / partCount);
  }

  /** Returns whether each of these buckets is in at least one of {@code ranges}. */
  public boolean isCoveredBy(List<BucketRange> ranges) {
    int coveredEnd = from;
    for (BucketRange range :
        ranges.stream().sorted(Comparator.comparingInt(BucketRange::from)).toList()) {
      coveredEnd = range.contains(coveredEnd) ? range.to : coveredEnd;
    }
    return coveredEnd >= to;
  }

  /** Returns the lowest partition hash of {@code bucket}, in unsigned order. */
  public static long getFirstHash(int bucket) {
    return (long) bucket << (Long.SIZE - BUCKET_BITS);
  }

  private static int getFirstBucket(int shard, int shardCount) {
    return (shard * BUCKET_COUNT + shardCount - 1) / shardCount;
  }
}
