package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives a restore exclusive access to the cluster (rule 12). Its state is one counter, so every
 * shard has it, also after a restart. Each record of the restore updates that counter:
 *
 * <ol>
 *   <li>The first makes it negative, and commits only if nothing at all was written after its
 *       snapshot.
 *   <li>After the gap, the second lowers it to minus the last position before the new log.
 *   <li>Those with the data add 0.
 *   <li>The last adds that position again.
 * </ol>
 *
 * <p>The bounds of each update admit one value, so no record passes another restore's fence.
 */
public final class RestoreFence {
  /** The name of the counter. */
  public static final Key COUNTER_NAME = Key.ofSystemTable("restore", new byte[0], new byte[0]);

  /** The key of the record that holds the counter. */
  public static final Key COUNTER_KEY = COUNTER_NAME.toCounterKey();

  /** The first cluster version whose requests, resets and imports can name a fence. */
  private static final int FENCED_ENTRY_VERSION = 6;

  /** A restore in a log of version 1 set this value, which has no effect on verdicts. */
  private static final long VERSION_1_VALUE = -1;

  private final CounterTable counters;
  private final ConflictTable conflicts;
  private final List<Generations<?>> tables;
  private boolean isExclusive;

  RestoreFence(CounterTable counters, ConflictTable conflicts, List<Generations<?>> tables) {
    this.counters = counters;
    this.conflicts = conflicts;
    this.tables = tables;
  }

  /** Returns what an entry in {@code layout} can store of a request's {@code fenceValue}. */
  public static long selectEntryFence(Layout layout, long fenceValue) {
    return layout.clusterVersion() >= FENCED_ENTRY_VERSION ? Math.min(0, fenceValue) : 0;
  }

  boolean isSet() {
    return counters.getValue(COUNTER_KEY) != 0;
  }

  /** Must precede each batch, because a checkpoint may have set the counter. */
  void loadCounter() {
    isExclusive = counters.getValue(COUNTER_KEY) < VERSION_1_VALUE;
  }

  /** Returns null if the fence lets {@code record} pass. */
  @Nullable Outcome checkRecord(RecordView record, long position) {
    CounterUpdate update = record.hasCounterUpdates() ? findUpdate(record) : null;
    if (update == null) {
      return isExclusive ? new Outcome(Verdict.RESTORING, position, 0) : null;
    }
    if (update.delta() >= VERSION_1_VALUE) {
      return null;
    }
    if (isExclusive && update.minimum() == update.maximum() && update.minimum() >= -position) {
      return null;
    }
    if (isExclusive || update.delta() < -position) {
      return new Outcome(Verdict.RESTORING, position, 0);
    }
    long writePosition = conflicts.getLastWritePosition();
    return writePosition > record.getSnapshot()
        ? new Outcome(Verdict.CONFLICT, writePosition, 0)
        : null;
  }

  /**
   * Follows each write of a counter. Positions below the counter's belong to a log whose writes and
   * outcomes the tables never held, so they count as evicted.
   */
  void handleCounterWrite(Key key, long value) {
    if (key.equals(COUNTER_KEY)) {
      loadCounter();
      if (isExclusive) {
        tables.forEach(table -> table.raiseEvictedPosition(-value));
      }
    }
  }

  /** Returns the highest delta that a record of a restore in {@code section} adds to the fence. */
  public static OptionalLong findHighestDelta(ConflictSection section) {
    OptionalLong delta = OptionalLong.empty();
    for (int index = 0; index < section.getRecordCount(); index++) {
      RecordView record = section.getRecord(index);
      CounterUpdate update = record.hasCounterUpdates() ? findUpdate(record) : null;
      if (update != null) {
        delta = OptionalLong.of(Math.max(update.delta(), delta.orElse(Long.MIN_VALUE)));
      }
    }
    return delta;
  }

  /** Returns whether {@code record} is one of a restore. */
  public static boolean isRestoreRecord(RecordView record) {
    return record.hasCounterUpdates() && findUpdate(record) != null;
  }

  private static @Nullable CounterUpdate findUpdate(RecordView record) {
    for (CounterUpdate update : record.getCounterUpdates()) {
      if (update.key().equals(COUNTER_KEY)) {
        return update;
      }
    }
    return null;
  }
}
