package io.sealstore.transaction.checkpoint;

import java.util.Arrays;

/**
 * The schedule of all shards' checkpoints, measured in bytes of batches, so that checkpoint traffic
 * is a constant share of the log at any load. journal/disk-space.md derives the constants.
 *
 * @param intervalBytes the growth of the log between two starts of the same shard
 * @param windowBytes the growth of the log during which one checkpoint is written
 * @param firstDelayBytes how much later the first checkpoints are due, so that they can be
 *     staggered after a bulk load. A restart then replays more, but has nothing to restore.
 * @param isLimitedByDisks whether larger disks would allow a longer interval
 */
record CheckpointCycle(
    long intervalBytes, long windowBytes, long firstDelayBytes, boolean isLimitedByDisks) {
  private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 2;

  /** The rest of the disks' capacity covers the framing of entries and late checkpoints. */
  private static final double PLANNED_CAPACITY_SHARE = 0.8;

  /** Fewer writers at a time would each need too much of a reader's loop and link. */
  private static final int MAX_SHARDS_PER_WRITER = 4;

  /** A small disk shortens the interval to no less than {@code minLogBytes} divided by this. */
  private static final int MAX_INTERVAL_DIVISOR = 16;

  /** An earlier start would write checkpoints during a bulk load, where they free nothing. */
  private static final double MIN_STAGGERED_INTERVAL_SHARE = 0.6;

  /**
   * Returns the longest cycle that the disks and the time of a restart allow.
   *
   * @param checkpointBytes the size of all shards' checkpoints
   * @param capacityBytes the size of the log at which commits are refused
   */
  static CheckpointCycle create(
      CheckpointSettings settings, long checkpointBytes, int shardCount, long capacityBytes) {
    long minLogBytes = settings.minLogBytes();
    double windowShare = (double) countWriters(shardCount) / Math.max(2, shardCount);
    // Just before a manifest, the log holds an interval and a window of batches, and the chunks
    // that were written meanwhile.
    double peakIntervals = 1 + windowShare;
    double peakCheckpointBytes =
        checkpointBytes * (1 + (double) countWriters(shardCount) / shardCount);
    double preferredBytes =
        Math.clamp(
            settings.maxReplayBytes() / peakIntervals,
            (double) Math.max(minLogBytes, checkpointBytes),
            (double) Math.max(minLogBytes, LOG_BYTES_PER_CHECKPOINT_BYTE * checkpointBytes));
    double fittingBytes =
        (PLANNED_CAPACITY_SHARE * capacityBytes - peakCheckpointBytes) / peakIntervals;
    double minimumBytes = Math.max(minLogBytes / MAX_INTERVAL_DIVISOR, checkpointBytes / 2);
    double intervalBytes = Math.clamp(fittingBytes, minimumBytes, preferredBytes);
    double firstDelayBytes =
        Math.min(
            (MIN_STAGGERED_INTERVAL_SHARE - 1.0 / shardCount) * intervalBytes,
            fittingBytes - intervalBytes);
    return new CheckpointCycle(
        (long) intervalBytes,
        (long) (windowShare * intervalBytes),
        (long) Math.max(0, firstDelayBytes),
        fittingBytes < preferredBytes);
  }

  /**
   * Returns the size of the log at which {@code shard} is due. It starts early enough that each
   * shard with a newer checkpoint can follow at an even distance and still keep its own interval.
   *
   * @param startLogBytesByShard the size of the log at the start of each shard's last checkpoint,
   *     or 0
   */
  long computeDueLogBytes(int shard, long[] startLogBytesByShard) {
    long[] startBytesByShard =
        Arrays.stream(startLogBytesByShard)
            .map(bytes -> bytes == 0 ? firstDelayBytes : bytes)
            .toArray();
    long[] sortedBytes = Arrays.stream(startBytesByShard).sorted().toArray();
    int rank = computeRank(shard, startBytesByShard);
    long dueBytes = Long.MAX_VALUE;
    for (int later = rank; later < sortedBytes.length; later++) {
      long leadBytes = (later - rank) * intervalBytes / sortedBytes.length;
      dueBytes = Math.min(dueBytes, sortedBytes[later] + intervalBytes - leadBytes);
    }
    long minDistanceBytes = (long) (MIN_STAGGERED_INTERVAL_SHARE * intervalBytes);
    return Math.max(dueBytes, startLogBytesByShard[shard] + minDistanceBytes);
  }

  /** Returns how many shards write a checkpoint at the same time. */
  static int countWriters(int shardCount) {
    return Math.ceilDiv(shardCount, MAX_SHARDS_PER_WRITER);
  }

  /** Returns how many shards write their next checkpoint before {@code shard}. */
  static int computeRank(int shard, long[] startLogBytesByShard) {
    long ownBytes = startLogBytesByShard[shard];
    int rank = 0;
    for (int other = 0; other < startLogBytesByShard.length; other++) {
      long otherBytes = startLogBytesByShard[other];
      rank += otherBytes < ownBytes || (otherBytes == ownBytes && other < shard) ? 1 : 0;
    }
    return rank;
  }
}
