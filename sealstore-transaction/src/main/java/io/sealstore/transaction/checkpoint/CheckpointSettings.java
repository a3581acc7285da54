package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * When and how fast checkpoints are written. None of this affects a verdict.
 *
 * @param minLogBytes the least growth of the log during a cycle of checkpoints, unless the disks
 *     are too small for it
 * @param maxReplayBytes the most log that a restart replays, unless the checkpoints themselves are
 *     larger
 * @param chunkBytes the size of a chunk before compression. Each costs every reader two messages.
 * @param minBytesPerSecond the pace of all started checkpoints together while the log is idle
 * @param takeoverDelayNanos how long each replica waits for chunks of the one before it
 * @param minTrimDelayNanos how long the log below a new checkpoint is kept for lagging readers
 */
public record CheckpointSettings(
    long minLogBytes,
    long maxReplayBytes,
    int chunkBytes,
    long minBytesPerSecond,
    long takeoverDelayNanos,
    long minTrimDelayNanos) {
  public static final CheckpointSettings DEFAULT =
      createDefault(/* maxReplayBytes= */ 10_000_000_000L);

  /**
   * Replay over a network is slower, and disks that each hold one copy can take more checkpoints.
   * See journal/measurements/restart-time.md.
   */
  public static final CheckpointSettings SEPARATE_HOSTS =
      createDefault(/* maxReplayBytes= */ 6_500_000_000L);

  /** Returns how much one step copies. A chunk is built in several, between which reads run. */
  int getStepBytes() {
    return chunkBytes / 4;
  }

  private static CheckpointSettings createDefault(long maxReplayBytes) {
    return new CheckpointSettings(
        256 << 20, maxReplayBytes, 384 << 10, 1 << 20, SECONDS.toNanos(2), SECONDS.toNanos(5));
  }
}
