package io.sealstore.transaction.sequencer;

import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.replay.ConflictTable;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.RestoreFence;
import java.util.List;

/**
 * Recognizes, at the sequencer, the records whose check would be expensive for replay or would end
 * as {@code SNAPSHOT_TOO_OLD}. Their gateway refreshes the snapshot first, at its client's expense.
 */
final class RefreshPolicy {
  /** The rest of the conflict table is the margin for the way to the log. */
  private static final int GENERATION_DIVISOR = 4;

  private static final int RANGE_STEP_DIVISOR = 64;

  private final List<ConflictTable> tables;
  private final int writesPerGeneration;

  /** A ring of the positions at which the recent generations of replay's table became full. */
  private final long[] generationPositions;

  private int oldestIndex;
  private int writeCount;

  /** {@code tables} hold the recent writes, with the limit of {@link #getMaxRangeSteps}. */
  RefreshPolicy(ReplayFormat format, List<ConflictTable> tables) {
    this.tables = tables;
    this.writesPerGeneration = format.writesPerGeneration();
    this.generationPositions = new long[1 + format.generationCount() / GENERATION_DIVISOR];
  }

  /** Returns the steps that the filter may spend on the ranges of one record. */
  static int getMaxRangeSteps(ReplayFormat format) {
    return Math.ceilDiv(format.maxRangeSteps(), RANGE_STEP_DIVISOR);
  }

  void recordWrites(RecordView record, long position) {
    writeCount += record.getWriteEnd() - record.getWriteStart() + record.getCounterUpdates().size();
    for (; writeCount >= writesPerGeneration; writeCount -= writesPerGeneration) {
      generationPositions[oldestIndex] = position;
      oldestIndex = (oldestIndex + 1) % generationPositions.length;
    }
  }

  boolean needsRefresh(ConflictSection section, RecordView record) {
    // The fence conflicts with any write after its snapshot, and a refresh checks only reads.
    if (RestoreFence.isRestoreRecord(record)) {
      return false;
    }
    if (record.getRanges().isEmpty()) {
      return record.getSnapshot() < generationPositions[oldestIndex] && record.hasKeyReads();
    }
    for (ConflictTable table : tables) {
      Outcome outcome = table.findConflict(section, record, EntryKind.FORMAT_VERSION);
      if (table.isSnapshotTooOld(record.getSnapshot(), record.hasKeyReads(), true)
          || (outcome != null && outcome.verdict() == Verdict.SNAPSHOT_TOO_OLD)) {
        return true;
      }
    }
    return false;
  }
}
