package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;

/**
 * The pacing rule: every record is rewritten once per cycle, and a cycle is a fixed growth of the
 * log. So checkpoints are a constant share of the log at any load. A cycle ends when either the
 * batches or their disk space reach their limit. See journal/decisions/rolling-checkpoints.md.
 *
 * @param checkpointBytes the size of one cycle's checkpoints
 * @param storedBytes the same after compression
 * @param cycleLogBytes the batches of a cycle, limited by the time of a restart
 * @param cycleDiskBytes the disk space of those batches, limited by the disks' capacity
 * @param entryOverheadBytes the most disk space that an entry takes beyond its size
 */
record CheckpointPace(
    long checkpointBytes,
    double storedBytes,
    double cycleLogBytes,
    double cycleDiskBytes,
    int entryOverheadBytes) {
  static final int TABLE_CHECKPOINTS_PER_CYCLE = 2;

  /** Replay starts at the last tables before the oldest slice, at most this many cycles ago. */
  static final double MAX_REPLAYED_CYCLES = 1 + 1.0 / TABLE_CHECKPOINTS_PER_CYCLE;

  /** The rest of the capacity covers late checkpoints and the granularity of the trim. */
  private static final double PLANNED_CAPACITY_SHARE = 0.8;

  /** A first cycle follows no earlier one whose delay it could inherit. */
  private static final double FIRST_CYCLE_CAPACITY_SHARE = 0.89;

  /** With the whole period of the tables, checkpoints would start during a bulk load. */
  private static final double MAX_FIRST_CYCLE_LEAD = 0.35;

  /** A point in the log: an offset, and the total size of the batches through it. */
  record LogPoint(long offset, long logBytes) {}

  /** Returns the pace with the longest cycle that the disks and the time of a restart allow. */
  static CheckpointPace create(
      CheckpointSettings settings,
      long checkpointBytes,
      double compressionRatio,
      DiskBudget budget,
      boolean isFirstCycle) {
    double storedBytes = compressionRatio * checkpointBytes;
    double replayBytes =
        Math.clamp(settings.maxReplayBytes(), checkpointBytes, 3 * checkpointBytes);
    // Just before a trim, the log holds those batches and the chunks of as many cycles. At the end
    // of a first cycle it holds the bulk load, the batches since, and its own chunks.
    double fittingBytes =
        Math.min(
            PLANNED_CAPACITY_SHARE * budget.capacityBytes() / MAX_REPLAYED_CYCLES - storedBytes,
            (FIRST_CYCLE_CAPACITY_SHARE * budget.capacityBytes() - checkpointBytes - storedBytes)
                / (MAX_REPLAYED_CYCLES - MAX_FIRST_CYCLE_LEAD));
    // Later cycles overlap, and shorter ones would only add the chunks of late writers.
    long minCycleBytes = checkpointBytes / (isFirstCycle ? 12 : 3);
    double minFittingBytes = (double) Math.max(minCycleBytes, settings.minLogBytes() / 16);
    return new CheckpointPace(
        checkpointBytes,
        storedBytes,
        Math.max(replayBytes / MAX_REPLAYED_CYCLES, (double) settings.minLogBytes()),
        Math.max(fittingBytes, minFittingBytes),
        budget.entryOverheadBytes());
  }

  /** Returns the length of the log between {@code from} and {@code to} in cycles. */
  double countCycles(LogPoint from, LogPoint to) {
    return Math.max(
        (to.logBytes() - from.logBytes()) / cycleLogBytes,
        countDiskBytes(from, to) / cycleDiskBytes);
  }

  /**
   * Returns the share of {@code capacityBytes} that the log above {@code base} will fill when this
   * pace has rewritten {@code dueShare} of the slices, or 0 if none is due or no pace fits. It
   * depends on the log and not on the disks' reports, which show a trim late.
   */
  double forecastFillShare(Checkpoint base, LogPoint now, double dueShare, long capacityBytes) {
    double cycleBytes = Math.min(cycleLogBytes, cycleDiskBytes);
    if (dueShare == 0
        || MAX_REPLAYED_CYCLES * (cycleBytes + storedBytes)
            > FIRST_CYCLE_CAPACITY_SHARE * capacityBytes) {
      return 0;
    }
    var start =
        new LogPoint(
            base.getStartOffset(),
            base.equals(Checkpoint.NONE) ? 0 : base.header().startLogBytes());
    // A base from before a bulk load is followed by only one cycle of slices.
    boolean isFirstCycle = start.logBytes() < checkpointBytes / 2;
    double chunkBytes = (isFirstCycle ? 1 : MAX_REPLAYED_CYCLES) * storedBytes;
    return (countDiskBytes(start, now) + dueShare * cycleBytes + chunkBytes) / capacityBytes;
  }

  /**
   * Returns how many cycles earlier the first one after a bulk load or an unpaced cycle starts. It
   * frees nothing before its end, so the log then holds two copies of every record.
   */
  double computeFirstCycleLead() {
    return Math.min(
        MAX_FIRST_CYCLE_LEAD,
        (checkpointBytes - (MAX_REPLAYED_CYCLES - 1) * storedBytes) / cycleDiskBytes);
  }

  /**
   * Returns the cycles since the start of {@code checkpoint}. A log without checkpoints counts as
   * one up to their size, so a bulk load writes none.
   */
  double computeAge(Checkpoint checkpoint, LogPoint now) {
    long startLogBytes =
        checkpoint.equals(Checkpoint.NONE)
            ? Math.min(checkpointBytes, now.logBytes())
            : checkpoint.header().startLogBytes();
    return countCycles(new LogPoint(checkpoint.getStartOffset(), startLogBytes), now);
  }

  private double countDiskBytes(LogPoint from, LogPoint to) {
    return (to.logBytes() - from.logBytes())
        + (double) (to.offset() - from.offset()) * entryOverheadBytes;
  }
}
