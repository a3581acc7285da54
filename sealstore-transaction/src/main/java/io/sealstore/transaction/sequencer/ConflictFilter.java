package io.sealstore.transaction.sequencer;

import io.sealstore.Position;
import io.sealstore.log.sequencer.GrantFilter;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.FilterFormat.Refusal;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.replay.ConflictTable;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.reservation.ReservationQueue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the conflict check at the sequencer, so that records that would abort stay out of the log.
 * It is advisory (rule 9). If it records a write that replay does not commit, as when log time
 * aborts the record, it refuses only snapshots below that write's position, so the retry passes.
 */
public final class ConflictFilter implements GrantFilter {
  private static final int GENERATION_COUNT = 2;
  private static final int HOLE_TABLE_SIZE = 4096;

  private final FilterFormat input = new FilterFormat();
  private final PassedWrites passedWrites = new PassedWrites();
  private final ConflictTable writes;

  /**
   * The writes of records with counter updates, which only replay can decide. A stream of records
   * that are all out of bounds must not refuse others indefinitely, so these writes refuse nobody.
   */
  private final ConflictTable uncertainWrites;

  private final RefreshPolicy refreshPolicy;
  private final ReservationQueue reservations;
  private final HotKeys hotKeys;
  private final Metrics.Counter conflictCounter;
  private final Metrics.Counter refreshCounter;
  private final Metrics.Counter malformedInputCounter;

  /** The most recent hole for each value of {@code offset % HOLE_TABLE_SIZE}. */
  private final long[] holeOffsets = new long[HOLE_TABLE_SIZE];

  /** Merged requests share an offset, so the indexes of one continue those of the previous. */
  private long lastOffset;

  private int nextIndex;

  public ConflictFilter(
      Environment environment,
      ReplayFormat format,
      HotKeys hotKeys,
      ReservationQueue reservations) {
    Metrics metrics = environment.getMetrics();
    int maxRangeSteps = RefreshPolicy.getMaxRangeSteps(format);
    this.writes = new ConflictTable(format, GENERATION_COUNT, maxRangeSteps);
    this.uncertainWrites = new ConflictTable(format, GENERATION_COUNT, maxRangeSteps);
    this.refreshPolicy = new RefreshPolicy(format, List.of(writes, uncertainWrites));
    this.refreshCounter =
        metrics.getCounter(
            "filter_refreshes", "Records returned to their gateway for a newer snapshot");
    this.reservations = reservations;
    this.hotKeys = hotKeys;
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
      return new Decision(true, FilterFormat.encodeOutput(List.of()), /* writeHashes= */ null);
    }
    writes.searchSection(section);
    if (offset != lastOffset
        || nextIndex + section.getRecordCount() > Position.MAX_RECORDS_PER_ENTRY) {
      lastOffset = offset;
      nextIndex = 0;
    }
    List<Refusal> refusals = new ArrayList<>();
    for (int index = 0; index < section.getRecordCount(); index++) {
      Outcome refusal = filterRecord(section, index, Position.pack(offset, nextIndex));
      if (refusal != null) {
        refusals.add(new Refusal(index, refusal));
      } else {
        nextIndex++;
        passedWrites.addRecord(section, section.getRecord(index));
      }
    }
    // A tick has no record.
    return new Decision(
        refusals.isEmpty() || refusals.size() < section.getRecordCount(),
        FilterFormat.encodeOutput(refusals),
        passedWrites.takeHashes());
  }

  @Override
  public void handleHole(long offset) {
    holeOffsets[(int) (offset % HOLE_TABLE_SIZE)] = offset;
  }

  /** Returns null if the record at {@code index} passes, and then it gets {@code position}. */
  private @Nullable Outcome filterRecord(ConflictSection section, int index, long position) {
    RecordView record = section.getRecord(index);
    if (record.isPin()) {
      return null;
    }
    long reservationId = input.getReservationId(index);
    Outcome conflict = record.isCancellation() ? null : findConflict(section, record);
    if (!record.isCancellation() && !input.isResubmission(index)) {
      // Where transactions take turns, a reservation hides a conflict, so that the retry queues.
      Outcome reserved =
          record.isPurge()
                  || (conflict != null
                      && (input.isLastAttempt(index)
                          || !reservations.isSerial(conflict.causeHash())))
              ? null
              : reservations.findRefusal(
                  section, record, input.getPriorityLevel(index), reservationId);
      Outcome refusal = reserved == null ? conflict : reserved;
      if (refusal != null) {
        conflictCounter.increment();
        hotKeys.recordConflict(refusal.causeHash());
        return refusal;
      }
      if (!input.isRefreshed(index) && refreshPolicy.needsRefresh(section, record)) {
        refreshCounter.increment();
        return new Outcome(Verdict.SNAPSHOT_TOO_OLD, record.getSnapshot(), 0);
      }
    }
    reservations.handlePassedRecord(position, reservationId);
    // A resubmission that conflicts is a later copy or will abort, so it writes nothing.
    if (conflict == null) {
      recordWrites(section, record, position);
    }
    return null;
  }

  private void recordWrites(ConflictSection section, RecordView record, long position) {
    refreshPolicy.recordWrites(record, position);
    if (record.getCounterUpdates().isEmpty()) {
      writes.insertWrites(section, record, position);
    } else {
      uncertainWrites.insertWrites(section, record, position);
      for (CounterUpdate update : record.getCounterUpdates()) {
        uncertainWrites.insertWrite(update.key(), position);
      }
    }
  }

  private @Nullable Outcome findConflict(ConflictSection section, RecordView record) {
    Outcome outcome = writes.findConflict(section, record, EntryKind.FORMAT_VERSION);
    return outcome == null || outcome.verdict() != Verdict.CONFLICT || isHole(outcome.position())
        ? null
        : outcome;
  }

  private boolean isHole(long position) {
    long offset = Position.getOffset(position);
    return holeOffsets[(int) (offset % HOLE_TABLE_SIZE)] == offset;
  }
}
