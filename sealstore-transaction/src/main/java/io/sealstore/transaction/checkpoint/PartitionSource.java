package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import java.util.List;

/** Loads what reads need from the checkpoint files. Under overload it drops requests. */
public interface PartitionSource {
  /**
   * Returns how many of the distinct {@code partitionHashes}, which one read lacks, the reads'
   * share of the memory has room for. At 0, the read waits.
   */
  int countAdmittedPartitions(List<Long> partitionHashes);

  /** Asks for an admitted partition. Once loaded, it stays until the caller runs the result. */
  Runnable holdPartition(long partitionHash);

  /**
   * Makes a partition that a restore has yet to load resident, if its files are known to lack it.
   */
  void skipAbsentPartition(long partitionHash);

  /** Asks for the evicted partitions of {@code buckets}. The caller repeats it while it waits. */
  void requestBuckets(BucketRange buckets);

  /** Delays the eviction of a resident partition. */
  void recordRead(long partitionHash);
}
