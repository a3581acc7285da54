package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import org.jspecify.annotations.Nullable;

/** Loads what reads need from the checkpoint files. Under overload it drops requests. */
public interface PartitionSource {
  /**
   * Asks for the partition with {@code partitionHash}, which is not resident. Once loaded, it stays
   * until the caller runs the result.
   *
   * @return null if the reads' share of the memory has no room for it yet
   */
  @Nullable Runnable tryHoldPartition(long partitionHash);

  /**
   * Makes a partition that a restore has yet to load resident, if its files are known to lack it.
   */
  void skipAbsentPartition(long partitionHash);

  /** Asks for the evicted partitions of {@code buckets}. The caller repeats it while it waits. */
  void requestBuckets(BucketRange buckets);

  /** Delays the eviction of a resident partition. */
  void recordRead(long partitionHash);
}
