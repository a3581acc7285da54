package io.sealstore.transaction.file;

import io.sealstore.protocol.BucketRange;

/** The partitions whose unsigned hash is from {@code firstHash} through {@code lastHash}. */
public record HashRange(long firstHash, long lastHash) {
  /** {@code buckets} must not be empty. */
  public static HashRange ofBuckets(BucketRange buckets) {
    return new HashRange(
        BucketRange.getFirstHash(buckets.from()), BucketRange.getFirstHash(buckets.to()) - 1);
  }
}
