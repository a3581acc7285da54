package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.client.DiskPressureTracker;

/**
 * Keeps the reserve of full disks for a checkpoint that survives its writer. Only one that starts
 * after the last batch has {@link ReusableChunks}, and the reserve holds one checkpoint, not two.
 */
final class FullDiskPolicy {
  /** Covers the commits in flight, and the age of the reported headroom. */
  private static final long QUIET_NANOS = MILLISECONDS.toNanos(500);

  /** A byte of a chunk takes up to this much disk space, with framing and padding. */
  private static final double STORED_BYTES_PER_CHUNK_BYTE = 1.05;

  private final DiskPressureTracker diskPressure;
  private long batchOffset;
  private long batchNanos;

  FullDiskPolicy(DiskPressureTracker diskPressure) {
    this.diskPressure = diskPressure;
  }

  /** Returns whether the disks are full, but commits in flight may still reach the log. */
  boolean updateDraining(long nowNanos, long lastBatchOffset) {
    if (lastBatchOffset != batchOffset) {
      batchOffset = lastBatchOffset;
      batchNanos = nowNanos;
    }
    return diskPressure.isFull() && nowNanos - batchNanos < QUIET_NANOS;
  }

  /**
   * Returns whether a writer whose chunks cannot be reused should start again, because new
   * checkpoints fit now but would not after it failed at its end.
   *
   * @param checkpointBytes the size of all shards' checkpoints
   * @param remainingBytes what the concurrent writers have yet to append
   */
  boolean shouldRestart(long checkpointBytes, double remainingBytes) {
    double spareBytes =
        diskPressure.getBudget().estimateFreeBytes() / STORED_BYTES_PER_CHUNK_BYTE
            - checkpointBytes;
    return spareBytes >= 0 && spareBytes < remainingBytes;
  }
}
