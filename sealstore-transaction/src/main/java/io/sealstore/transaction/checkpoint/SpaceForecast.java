package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import java.util.Arrays;

/**
 * Computes the lowest constant pace at which the next checkpoints of all shards, written in the
 * order of their ranks, each end before the disks are full. It looks a whole cycle ahead, so that a
 * shortage is spread over all shards.
 *
 * @param checkpointBytes the size of all shards' checkpoints
 * @param startLogBytesByShard the size of the log at the start of each shard's last checkpoint
 */
record SpaceForecast(
    CheckpointCycle cycle, DiskBudget budget, long checkpointBytes, long[] startLogBytesByShard) {
  /** The highest speedup that only serves to keep the margin. Above it, a refusal is near. */
  static final double MAX_MARGIN_SPEEDUP = 1.5;

  private static final double MAX_SPEEDUP = 4;

  /** A checkpoint should end with this much of the disks' capacity left. */
  private static final double MARGIN_SHARE = 0.1;

  /** A byte of a batch takes up to this much disk space, with framing and padding. */
  private static final double STORED_BYTES_PER_LOG_BYTE = 1.25;

  /**
   * Returns the required pace as a multiple of the cycle's. Below 1, {@code shard} can wait.
   *
   * @param remainingShare the part of the next checkpoint of {@code shard} that is not written
   */
  double computeSpeedup(int shard, double remainingShare) {
    int shardCount = startLogBytesByShard.length;
    int writerCount = CheckpointCycle.countWriters(shardCount);
    int ownRank = CheckpointCycle.computeRank(shard, startLogBytesByShard);
    long[] sortedBytes = Arrays.stream(startLogBytesByShard).sorted().toArray();
    double shardBytes = (double) checkpointBytes / shardCount;
    double plannedPace = writerCount * shardBytes / Math.max(1, cycle.windowBytes());
    double speedup = 0;
    for (int rank = 0; rank < shardCount; rank++) {
      // The other writers' progress is not known, so they are assumed to be evenly staggered.
      double chunkBytes = shardBytes * Math.max(0, writerCount * remainingShare + rank - ownRank);
      // The lower ranks end first, and their trims free batches and their previous checkpoints,
      // unless those were written at the same time as this rank's.
      long distanceBytes = sortedBytes[rank] - sortedBytes[0];
      double freedBytes =
          distanceBytes + Math.min(rank * shardBytes, MAX_SPEEDUP * plannedPace * distanceBytes);
      double availableBytes = Math.max(1, budget.headroomBytes() + freedBytes - chunkBytes);
      double plannedBytes = chunkBytes / Math.max(Double.MIN_NORMAL, plannedPace);
      // The margin counts as work, not as missing space, so the pace has no pole at the margin.
      double marginSpeedup =
          (plannedBytes + MARGIN_SHARE * budget.capacityBytes()) / availableBytes;
      double requiredSpeedup = STORED_BYTES_PER_LOG_BYTE * plannedBytes / availableBytes;
      speedup = Math.max(speedup, Math.min(marginSpeedup, MAX_MARGIN_SPEEDUP));
      speedup = Math.max(speedup, requiredSpeedup);
    }
    return Math.min(speedup, MAX_SPEEDUP);
  }
}
