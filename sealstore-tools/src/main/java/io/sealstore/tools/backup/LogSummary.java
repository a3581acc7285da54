package io.sealstore.tools.backup;

import static io.sealstore.tools.backup.BackupManifest.UNKNOWN_TIME;

import io.sealstore.Position;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.replay.RestoreFence;
import java.util.OptionalLong;

/**
 * What the batches of a backup imply for its range and its retention.
 *
 * @param firstOffset the first that can be restored, or 0 for the empty log
 * @param firstTimeMillis no commit through {@code firstOffset} is later, or {@link
 *     BackupManifest#UNKNOWN_TIME}
 * @param isFirstTimeFinal whether a manifest has reported {@code firstTimeMillis}
 * @param highestTimeMillis of all commits, or 0
 * @param lastCommitTimeMillis of the last commit that has a time, or 0
 * @param restoreBaseBound a restore whose base position is lower has created the log, because no
 *     commit precedes it; 0 once it has ended
 */
public record LogSummary(
    long firstOffset,
    long firstTimeMillis,
    boolean isFirstTimeFinal,
    long highestTimeMillis,
    long lastCommitTimeMillis,
    long restoreBaseBound) {
  /** {@code manifestOffset} is that of the backup's last checkpoint, or 0. */
  static LogSummary createEmpty(long manifestOffset) {
    return new LogSummary(
        manifestOffset, manifestOffset == 0 ? 0 : UNKNOWN_TIME, false, 0, 0, Long.MAX_VALUE);
  }

  /** For a manifest of format version 1 or 2, which has no summary. */
  static LogSummary createForTimes(long manifestOffset, long firstTimeMillis, long lastTimeMillis) {
    return new LogSummary(
        manifestOffset, firstTimeMillis, firstTimeMillis != UNKNOWN_TIME, lastTimeMillis, 0, 0);
  }

  LogSummary withBatch(long offset, BatchEntry batch) {
    if (batch.getSection().getRecordCount() == 0) {
      return this;
    }
    long timeMillis = batch.getTimeMillis();
    long newHighestMillis = Math.max(highestTimeMillis, timeMillis);
    OptionalLong fenceDelta = RestoreFence.findHighestDelta(batch.getSection());
    long newBaseBound =
        fenceDelta.isPresent()
            ? restoreBaseBound
            : Math.min(restoreBaseBound, Position.pack(offset, 0));
    // The last record of a restore adds its base position. The log has no state of its own before.
    long basePosition = fenceDelta.orElse(0);
    boolean endsRestore = basePosition > 1 && basePosition < newBaseBound;
    long newFirstOffset = endsRestore ? Math.max(firstOffset, offset) : firstOffset;
    long newFirstMillis = firstTimeMillis;
    if (offset <= newFirstOffset || firstTimeMillis == UNKNOWN_TIME) {
      newFirstMillis = timeMillis == 0 ? UNKNOWN_TIME : newHighestMillis;
    } else if (newHighestMillis == 0 && !isFirstTimeFinal) {
      // A commit without a time, as in version 1, precedes the next one with a time.
      newFirstMillis = UNKNOWN_TIME;
    }
    return new LogSummary(
        newFirstOffset,
        newFirstMillis,
        isFirstTimeFinal,
        newHighestMillis,
        timeMillis == 0 ? lastCommitTimeMillis : timeMillis,
        endsRestore ? 0 : newBaseBound);
  }

  /** Adopts the end of a restore that {@code computed} has found in the same log. */
  LogSummary withStartOf(LogSummary computed) {
    boolean keepsTime =
        computed.firstOffset == firstOffset
            || firstTimeMillis == UNKNOWN_TIME
            || computed.firstTimeMillis == UNKNOWN_TIME;
    return new LogSummary(
        computed.firstOffset,
        keepsTime ? firstTimeMillis : computed.firstTimeMillis,
        isFirstTimeFinal,
        highestTimeMillis,
        lastCommitTimeMillis,
        computed.restoreBaseBound);
  }

  /** Adopts the first time that a manifest with the summary {@code earlier} has reported. */
  LogSummary withFirstTimeOf(LogSummary earlier) {
    return firstOffset == earlier.firstOffset ? withFinalTime(earlier.firstTimeMillis) : this;
  }

  /** Returns the summary for a manifest that ends at {@code endTimeMillis}. */
  LogSummary withEndTime(long endTimeMillis) {
    return withFinalTime(firstTimeMillis == UNKNOWN_TIME ? endTimeMillis : firstTimeMillis);
  }

  private LogSummary withFinalTime(long timeMillis) {
    return new LogSummary(
        firstOffset, timeMillis, true, highestTimeMillis, lastCommitTimeMillis, restoreBaseBound);
  }
}
