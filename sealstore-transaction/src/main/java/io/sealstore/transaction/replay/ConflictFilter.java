package io.sealstore.transaction.replay;

import io.sealstore.Position;
import io.sealstore.log.sequencer.GrantFilter;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.ConflictSection.RecordView;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.FilterFormat.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the conflict check at the sequencer, so that records that would abort stay out of the log.
 * It is advisory (rule 9). If it records a write that replay does not commit, it refuses only
 * snapshots below that write's position, so the retry passes.
 */
public final class ConflictFilter implements GrantFilter {
  private static final int GENERATION_COUNT = 2;
  private static final int HOLE_TABLE_SIZE = 4096;

  private final FilterFormat input = new FilterFormat();
  private final ConflictTable conflicts;
  private final Metrics.Counter conflictCounter;
  private final Metrics.Counter malformedInputCounter;

  /** The most recent hole for each value of {@code offset % HOLE_TABLE_SIZE}. */
  private final long[] holeOffsets = new long[HOLE_TABLE_SIZE];

  public ConflictFilter(Environment environment, ReplayFormat format) {
    Metrics metrics = environment.getMetrics();
    this.conflicts = new ConflictTable(format, GENERATION_COUNT);
    this.conflictCounter = metrics.getCounter("filter_conflicts", "Records refused for a conflict");
    this.malformedInputCounter =
        metrics.getCounter("filter_malformed_inputs", "Requests passed without a check");
  }

  @Override
  public Decision filterRequest(long offset, byte[] encodedInput) {
    ConflictSection section;
    try {
      section = input.decodeInput(encodedInput);
    } catch (MalformedDataException e) {
      malformedInputCounter.increment();
      return new Decision(true, FilterFormat.encodeOutput(List.of()));
    }
    conflicts.prefetchRows(section);
    List<Refusal> refusals = new ArrayList<>();
    for (int index = 0; index < section.getRecordCount(); index++) {
      Outcome refusal =
          filterRecord(section, index, Position.pack(offset, index - refusals.size()));
      if (refusal != null) {
        refusals.add(new Refusal(index, refusal));
      }
    }
    return new Decision(
        refusals.size() < section.getRecordCount(), FilterFormat.encodeOutput(refusals));
  }

  @Override
  public void handleHole(long offset) {
    holeOffsets[(int) (offset % HOLE_TABLE_SIZE)] = offset;
  }

  /** Returns null if the record at {@code index} passes, and then it gets {@code position}. */
  private @Nullable Outcome filterRecord(ConflictSection section, int index, long position) {
    RecordView record = section.getRecord(index);
    if (record.isCancellation()) {
      return null;
    }
    Outcome conflict = findConflict(section, record);
    if (conflict != null) {
      if (input.isResubmission(index)) {
        return null;
      }
      conflictCounter.increment();
      return conflict;
    }
    // Only replay knows whether a counter allows the record. Recording the writes of a stream of
    // records that are all out of bounds would refuse other transactions indefinitely.
    if (record.getCounterUpdates().isEmpty()) {
      conflicts.insertWrites(section, record, position);
    }
    return null;
  }

  private @Nullable Outcome findConflict(ConflictSection section, RecordView record) {
    Outcome outcome =
        conflicts.findConflict(
            record.getSnapshot(),
            section.getReadHashes(),
            record.getReadStart(),
            record.getReadEnd(),
            record.getRanges());
    return outcome == null || outcome.verdict() != Verdict.CONFLICT || isHole(outcome.position())
        ? null
        : outcome;
  }

  private boolean isHole(long position) {
    long offset = Position.getOffset(position);
    return holeOffsets[(int) (offset % HOLE_TABLE_SIZE)] == offset;
  }
}
