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
 * @param maxHeldEntryCount the most entries per stripe that a reader or a lease keeps from the trim
 */
public record CheckpointSettings(
    long minLogBytes,
    long maxReplayBytes,
    int stepBytes,
    long minBytesPerSecond,
    long takeoverDelayNanos,
    long minTrimDelayNanos,
    long maxHeldEntryCount) {
  /** A storage node indexes this many entries in 384 MiB of heap. */
  private static final long DEFAULT_MAX_HELD_ENTRY_COUNT = 32 << 20;

  /** See journal/decisions/replay-distance.md. */
  public static final CheckpointSettings DEFAULT =
      new CheckpointSettings(
          256 << 20, 3_700_000_000L, 256 << 10, 16 << 20, SECONDS.toNanos(2), SECONDS.toNanos(5));

  public CheckpointSettings(
      long minLogBytes,
      long maxReplayBytes,
      int stepBytes,
      long minBytesPerSecond,
      long takeoverDelayNanos,
      long minTrimDelayNanos) {
    this(
        minLogBytes,
        maxReplayBytes,
        stepBytes,
        minBytesPerSecond,
        takeoverDelayNanos,
        minTrimDelayNanos,
        DEFAULT_MAX_HELD_ENTRY_COUNT);
  }

  /** Returns the size of a block before compression. A lookup reads one of each layer. */
  int getBlockBytes() {
    return stepBytes / 16;
  }
}
