package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.SharedHistory;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;

/**
 * The pacing rule: a checkpoint starts after each fixed growth of the log, the interval, and should
 * be complete within the next one, which spreads its work.
 *
 * @param intervalLogBytes the batches of an interval, limited by the time of a restart
 * @param intervalDiskBytes the disk space of those batches, limited by the disks' capacity
 */
record CheckpointPace(
    double intervalLogBytes, double intervalDiskBytes, DiskBudget budget, SharedHistory history) {
  /** The intervals after its start at which a checkpoint should be complete. */
  static final double DEADLINE_INTERVALS = 0.95;

  /**
   * The rewrites of slices cost a fixed share of the data in each interval. So a restart replays
   * this share of a full checkpoint's size, within {@code maxReplayBytes} and a third of it.
   */
  private static final double REPLAYED_CHECKPOINT_SHARE = 0.2;

  private static final double MIN_REPLAY_SHARE = 1 / 3.0;

  /** The rest of the capacity covers late checkpoints, their files and the trim's granularity. */
  private static final double PLANNED_CAPACITY_SHARE = 0.45;

  /** From this share on, gateways refuse more and more commits. */
  private static final double SLOWDOWN_CAPACITY_SHARE = 0.8;

  /** A point in the log: an offset, and the total size of the batches through it. */
  record LogPoint(long offset, long logBytes) {
    /** Returns the header of a file of {@code buckets} that starts here. */
    ManifestHeader createHeader(BucketRange buckets) {
      return new ManifestHeader(buckets, offset, logBytes, /* sizeBytes= */ 0);
    }
  }

  /**
   * @param checkpointBytes the size of a full checkpoint before compression
   * @param hasEvictedRecords selects the longest interval, because each lookup reads every layer,
   *     and each rewrite loads its slice
   */
  static CheckpointPace create(
      CheckpointSettings settings,
      long checkpointBytes,
      boolean hasEvictedRecords,
      DiskBudget budget,
      SharedHistory history) {
    double maxBytes = (double) settings.maxReplayBytes();
    double replayBytes =
        hasEvictedRecords
            ? maxBytes
            : Math.clamp(
                REPLAYED_CHECKPOINT_SHARE * checkpointBytes, MIN_REPLAY_SHARE * maxBytes, maxBytes);
    // Small data is cheap to checkpoint, so its restart need not replay as much.
    double logBytes = Math.min(replayBytes / (1 + DEADLINE_INTERVALS), 2.0 * checkpointBytes);
    double diskBytes = PLANNED_CAPACITY_SHARE * budget.capacityBytes() / (1 + DEADLINE_INTERVALS);
    return new CheckpointPace(
        Math.max(logBytes, (double) settings.minLogBytes()),
        Math.max(diskBytes, settings.minLogBytes() / 16.0),
        budget,
        history);
  }

  /** Returns the length of the log between {@code from} and {@code to} in intervals. */
  double countIntervals(LogPoint from, LogPoint to) {
    return Math.max(
        (to.logBytes() - from.logBytes()) / intervalLogBytes,
        countDiskBytes(from, to) / intervalDiskBytes);
  }

  boolean isLimitedByDisks() {
    return intervalDiskBytes < intervalLogBytes;
  }

  /**
   * Returns how far the log above {@code base} has overrun the plan for the disks, from 0 to 100.
   * It depends on the log and not on the disks' headroom, which shows a trim late.
   */
  int computeSlowdownPercent(LogPoint base, LogPoint now) {
    double share = countDiskBytes(base, now) / Math.max(1, budget.capacityBytes());
    double slowdown = (share - SLOWDOWN_CAPACITY_SHARE) / (1 - SLOWDOWN_CAPACITY_SHARE);
    return (int) (100 * Math.clamp(slowdown, 0, 1));
  }

  private double countDiskBytes(LogPoint from, LogPoint to) {
    return (to.logBytes() - from.logBytes())
        + (double) history.countEntries(from.offset(), to.offset()) * budget.entryOverheadBytes();
  }
}
