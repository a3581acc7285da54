package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;

/** Loads what reads need from the checkpoint files. Under overload it drops requests. */
public interface PartitionSource {
  /** Asks for the partition with {@code partitionHash}, which is not resident. */
  void requestPartition(long partitionHash);

  /**
   * Makes a partition that a restore has yet to load resident, if its files are known to lack it.
   */
  void skipAbsentPartition(long partitionHash);

  /** Asks for the evicted partitions of {@code buckets}. The caller repeats it while it waits. */
  void requestBuckets(BucketRange buckets);

  /** Delays the eviction of a resident partition. */
  void recordRead(long partitionHash);
}
