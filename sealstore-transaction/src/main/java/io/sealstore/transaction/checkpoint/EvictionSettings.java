package io.sealstore.transaction.checkpoint;

/**
 * What a reader keeps in memory. None of this affects a verdict or a digest.
 *
 * @param limitBytes the memory for the records and their indexes
 * @param cacheBytes the size that eviction aims at, which is at most {@code limitBytes}
 * @param maxPartitionBytes a larger partition is never evicted
 * @param expiryLeadNanos how long before its first record expires a partition is loaded again
 */
public record EvictionSettings(
    long limitBytes, long cacheBytes, long maxPartitionBytes, long expiryLeadNanos) {
  /** Returns the size of the records that one file of a checkpoint may bring into memory. */
  long getMaxSliceBytes() {
    return limitBytes / 16;
  }

  /** Returns the size of the partitions that one use may be loading. */
  long getLoadShareBytes() {
    return limitBytes / 32;
  }

  /**
   * Returns for how long a use keeps its partition at most, which is as long as a snapshot lasts.
   */
  long getMaxAgeNanos() {
    return 30 * expiryLeadNanos;
  }

  /** Returns the size up to which tombstones stay for their snapshots in a nearly full memory. */
  long getMaxTombstoneBytes() {
    return limitBytes / 8;
  }

  /** Returns the size of the partitions that may stay in a full memory for their purges. */
  long getMaxDueBytes() {
    return limitBytes / 8;
  }
}
