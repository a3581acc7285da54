package io.sealstore.transaction.checkpoint;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * When and how fast checkpoints are written. None of this affects a verdict.
 *
 * @param minLogBytes the least growth of the log between two checkpoints, unless the disks are too
 *     small for it
 * @param maxReplayBytes the most log that a restart replays with large data. See {@link
 *     CheckpointPace}.
 * @param stepBytes the records that one step copies or loads. Reads run between the steps.
 * @param minBytesPerSecond the pace at which a reader examines its records while the log is idle
 * @param takeoverDelayNanos how long each replica waits for a manifest of the one before it
 * @param minTrimDelayNanos how long replaced files and the log below a new checkpoint are kept for
 *     lagging readers
 */
public record CheckpointSettings(
    long minLogBytes,
    long maxReplayBytes,
    int stepBytes,
    long minBytesPerSecond,
    long takeoverDelayNanos,
    long minTrimDelayNanos) {
  /** See journal/decisions/replay-distance.md. */
  public static final CheckpointSettings DEFAULT =
      new CheckpointSettings(
          256 << 20, 3_700_000_000L, 256 << 10, 16 << 20, SECONDS.toNanos(2), SECONDS.toNanos(5));

  /** Returns the size of a block before compression. A lookup reads one of each layer. */
  int getBlockBytes() {
    return stepBytes / 16;
  }
}
