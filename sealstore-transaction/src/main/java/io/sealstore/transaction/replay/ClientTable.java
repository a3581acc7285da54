package io.sealstore.transaction.replay;

import io.sealstore.Position;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last sequence and outcome of each recently used {@code (clientId, slot)} (rule 9). Clients
 * reuse their slots, so a generation that holds all active ones rarely becomes full, and an outcome
 * lasts however many commits follow. In version 1 of the log, generations are too small for that.
 */
final class ClientTable {
  private static final int OUTCOME_COLUMN = 1;
  private static final int SEQUENCE_COLUMN = 2;
  private static final int CAUSE_HASH_COLUMN = 3;

  private static final int VERDICT_BITS = 3;
  private static final Verdict[] VERDICTS = Verdict.values();

  /** Odd, so the slots of one client have distinct keys. Client ids are random. */
  private static final long SLOT_MULTIPLIER = 0xD6E8FEB86659FD93L;

  private final Generations<SlotGeneration> rows;
  private final ReplayFormat format;
  private final long[] sectionKeys = new long[Position.MAX_RECORDS_PER_ENTRY];
  private final int[] prefetchScratch = new int[Position.MAX_RECORDS_PER_ENTRY];
  private int slotsPerGeneration;

  ClientTable(ReplayFormat format) {
    this.format = format;
    this.rows =
        new Generations<>(
            format.generationCount(), () -> new SlotGeneration(() -> slotsPerGeneration));
  }

  /** Returns the generations, for checkpoints. */
  Generations<?> getTable() {
    return rows;
  }

  /** Prefetches the slots of a whole section, before any of its records is decided. */
  void searchSection(ConflictSection section, int formatVersion) {
    slotsPerGeneration = format.getSlotsPerGeneration(formatVersion);
    int recordCount = section.getRecordCount();
    for (int index = 0; index < recordCount; index++) {
      RecordView record = section.getRecord(index);
      sectionKeys[index] = getKey(record.getClientId(), record.getSlot());
    }
    SlotGeneration newest = rows.getNewest();
    if (newest != null) {
      newest.prefetchRows(sectionKeys, recordCount, prefetchScratch);
    }
  }

  /**
   * Returns null if {@code record}, at {@code position}, is certainly the first copy. Otherwise it
   * must have no effect, and the result is the first copy's outcome or {@code UNKNOWN}.
   *
   * @param index the index of {@code record} in the last {@linkplain #searchSection section}
   */
  @Nullable Outcome findEarlierOutcome(RecordView record, int index, long position) {
    long originPosition = record.getOriginPosition();
    // A later copy would skip the row of a copy at or below the origin position, so such a copy
    // cannot decide anything.
    if (originPosition >= position) {
      return createUnknownOutcome(position);
    }
    long key = sectionKeys[index];
    SlotGeneration generation = findGeneration(key, originPosition);
    if (generation == null) {
      return originPosition < rows.getEvictedPosition() ? createUnknownOutcome(position) : null;
    }
    int row = generation.findRow(key);
    long sequence = generation.getValue(row, SEQUENCE_COLUMN);
    if (sequence != record.getSequence() && record.getSlot() == TransactionId.SINGLE_USE_SLOT) {
      return readOutcome(generation, row).toOtherRequest();
    }
    if (sequence < record.getSequence()) {
      return null;
    }
    return sequence == record.getSequence()
        ? readOutcome(generation, row)
        : createUnknownOutcome(position);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the log format.
  void insertRow(
      RecordView record, long position, Verdict verdict, long outcomePosition, long causeHash) {
    SlotGeneration newest = rows.getNewest();
    if (newest != null && newest.isFull()) {
      evictGenerations();
    }
    SlotGeneration generation = rows.prepareInsert(position);
    int row = generation.findOrAddRow(getKey(record.getClientId(), record.getSlot()));
    generation.setValue(row, OUTCOME_COLUMN, outcomePosition << VERDICT_BITS | verdict.ordinal());
    generation.setValue(row, SEQUENCE_COLUMN, record.getSequence());
    generation.setValue(row, CAUSE_HASH_COLUMN, causeHash);
  }

  /** Keeps the fewest generations that have the rows of {@code generationCount - 1} small ones. */
  private void evictGenerations() {
    List<SlotGeneration> generations = rows.getGenerations();
    long minRowCount = (format.generationCount() - 1L) * format.clientsPerGeneration();
    long rowCount = generations.stream().mapToLong(SlotGeneration::getRowCount).sum();
    while (rowCount - generations.getLast().getRowCount() >= minRowCount) {
      rowCount -= generations.getLast().getRowCount();
      rows.discardOldest();
    }
  }

  private @Nullable SlotGeneration findGeneration(long key, long originPosition) {
    for (int age = 0; rows.hasRowsAbove(age, originPosition); age++) {
      SlotGeneration generation = rows.getGeneration(age);
      if (generation.findRow(key) != SlotGeneration.NO_ROW) {
        return generation;
      }
    }
    return null;
  }

  private static Outcome readOutcome(SlotGeneration generation, int row) {
    long packedOutcome = generation.getValue(row, OUTCOME_COLUMN);
    return new Outcome(
        VERDICTS[(int) packedOutcome & ((1 << VERDICT_BITS) - 1)],
        packedOutcome >>> VERDICT_BITS,
        generation.getValue(row, CAUSE_HASH_COLUMN));
  }

  private static Outcome createUnknownOutcome(long position) {
    return new Outcome(Verdict.UNKNOWN, position, 0);
  }

  private static long getKey(long clientId, int slot) {
    return clientId + slot * SLOT_MULTIPLIER;
  }
}
