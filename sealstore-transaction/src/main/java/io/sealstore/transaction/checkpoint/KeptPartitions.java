package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.EvictionSweep;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Why the partitions of each bucket stayed in memory, as of its last sweep. */
final class KeptPartitions {
  private final long[] dirtyBytesByBucket = new long[BucketRange.BUCKET_COUNT];
  private final long[] unusedDirtyBytesByBucket = new long[BucketRange.BUCKET_COUNT];
  private final long[] dueBytesByBucket = new long[BucketRange.BUCKET_COUNT];
  private final long[] overwrittenBytesByBucket = new long[BucketRange.BUCKET_COUNT];

  /** The buckets with a partition that no checkpoint, purge or end of a read makes evictable. */
  private final BitSet unevictableBuckets = new BitSet();

  private long dirtyBytes;
  private long unusedDirtyBytes;
  private long dueBytes;
  private long overwrittenBytes;

  void recordSweep(EvictionSweep sweep) {
    int bucket = sweep.getBucket();
    dirtyBytes += sweep.getDirtyBytes() - dirtyBytesByBucket[bucket];
    dirtyBytesByBucket[bucket] = sweep.getDirtyBytes();
    unusedDirtyBytes += sweep.getUnusedDirtyBytes() - unusedDirtyBytesByBucket[bucket];
    unusedDirtyBytesByBucket[bucket] = sweep.getUnusedDirtyBytes();
    dueBytes += sweep.getDueBytes() - dueBytesByBucket[bucket];
    dueBytesByBucket[bucket] = sweep.getDueBytes();
    overwrittenBytes += sweep.getOverwrittenBytes() - overwrittenBytesByBucket[bucket];
    overwrittenBytesByBucket[bucket] = sweep.getOverwrittenBytes();
    unevictableBuckets.set(bucket, sweep.hasUnevictablePartition());
  }

  /** Returns the size of the partitions that wait for a checkpoint. */
  long getDirtyBytes() {
    return dirtyBytes;
  }

  /** Returns the part of {@link #getDirtyBytes} that a checkpoint would make evictable. */
  long getUnusedDirtyBytes() {
    return unusedDirtyBytes;
  }

  /** Returns the size of the clean partitions that wait for their purges. */
  long getDueBytes() {
    return dueBytes;
  }

  long getDueBytes(int bucket) {
    return dueBytesByBucket[bucket];
  }

  /** Returns the size of the clean partitions whose eviction would end snapshots. */
  long getOverwrittenBytes() {
    return overwrittenBytes;
  }

  /**
   * Returns the memory of the evicted hashes and of the buckets with an unevictable partition. The
   * buckets share allocators and indexes, so each gets their size in proportion to its records.
   */
  long computeUnevictableBytes(ColdPartitions partitions, BucketRange buckets) {
    long unevictableBytes =
        unevictableBuckets.stream().mapToLong(partitions::getResidentBytes).sum();
    long residentBytes =
        IntStream.range(buckets.from(), buckets.to()).mapToLong(partitions::getResidentBytes).sum();
    long storeBytes = partitions.measureUsedBytes() - partitions.getSizeBytes();
    long hashBytes = partitions.getSizeBytes() - partitions.getDeferredBytes();
    double share = residentBytes == 0 ? 1 : unevictableBytes / (double) residentBytes;
    return hashBytes + (long) (storeBytes * share);
  }
}
