package io.sealstore.transaction.replay;

import io.sealstore.Position;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import org.jspecify.annotations.Nullable;

/** The last sequence and outcome of each recently used {@code (clientId, slot)} (rule 9). */
final class ClientTable {
  private static final int OUTCOME_COLUMN = 1;
  private static final int SEQUENCE_COLUMN = 2;
  private static final int CAUSE_HASH_COLUMN = 3;
  private static final int ROW_WIDTH = 4;
  private static final int VERDICT_BITS = 3;
  private static final Verdict[] VERDICTS = Verdict.values();

  /** Odd, so the slots of one client have distinct keys. Client ids are random. */
  private static final long SLOT_MULTIPLIER = 0xD6E8FEB86659FD93L;

  private final Generations<HashGeneration> rows;
  private final BatchSearch olderSequences;
  private final long[] sectionKeys = new long[Position.MAX_RECORDS_PER_ENTRY];

  ClientTable(ReplayFormat format) {
    this.rows =
        new Generations<>(
            format.generationCount(),
            () -> new HashGeneration(ROW_WIDTH, format.clientsPerGeneration()));
    this.olderSequences = new BatchSearch(rows, SEQUENCE_COLUMN);
  }

  /** Returns the generations, for checkpoints. */
  Generations<?> getTable() {
    return rows;
  }

  /** Looks up the slots of a whole section, before any of its records is decided. */
  void searchSection(ConflictSection section) {
    int recordCount = section.getRecordCount();
    for (int index = 0; index < recordCount; index++) {
      RecordView record = section.getRecord(index);
      sectionKeys[index] = getKey(record.getClientId(), record.getSlot());
    }
    olderSequences.startSearch(sectionKeys, recordCount);
    for (int index = 0; index < recordCount; index++) {
      olderSequences.addKeys(index, index + 1, section.getRecord(index).getOriginPosition());
    }
    olderSequences.searchOlderGenerations();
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
    HashGeneration generation = rows.getNewest();
    int row =
        generation == null || generation.highestPosition <= originPosition
            ? HashGeneration.NO_ROW
            : generation.findRow(key);
    if (row == HashGeneration.NO_ROW && originPosition < rows.getOlderPosition()) {
      if (olderSequences.getValue(index) < record.getSequence()
          && olderSequences.isCurrent()
          && originPosition >= rows.getEvictedPosition()) {
        return null;
      }
      generation = findGeneration(key, originPosition);
      row = generation == null ? HashGeneration.NO_ROW : generation.findRow(key);
    }
    if (generation == null || row == HashGeneration.NO_ROW) {
      return originPosition < rows.getEvictedPosition() ? createUnknownOutcome(position) : null;
    }
    long sequence = generation.getValue(row, SEQUENCE_COLUMN);
    if (sequence < record.getSequence()) {
      return null;
    }
    return sequence == record.getSequence()
        ? readOutcome(generation, row)
        : createUnknownOutcome(position);
  }

  /** Returns the outcome of {@code id} if it is the last of its slot and is not evicted. */
  @Nullable Outcome findOutcome(TransactionId id) {
    long key = getKey(id.clientId(), id.slot());
    HashGeneration generation = findGeneration(key, 0);
    if (generation == null) {
      return null;
    }
    int row = generation.findRow(key);
    return generation.getValue(row, SEQUENCE_COLUMN) == id.sequence()
        ? readOutcome(generation, row)
        : null;
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the log format.
  void insertRow(
      RecordView record, long position, Verdict verdict, long outcomePosition, long causeHash) {
    HashGeneration generation = rows.prepareInsert(position);
    long key = getKey(record.getClientId(), record.getSlot());
    int row = generation.findRow(key);
    if (row == HashGeneration.NO_ROW) {
      row = generation.addRow(key);
    }
    generation.setValue(row, OUTCOME_COLUMN, outcomePosition << VERDICT_BITS | verdict.ordinal());
    generation.setValue(row, SEQUENCE_COLUMN, record.getSequence());
    generation.setValue(row, CAUSE_HASH_COLUMN, causeHash);
  }

  private @Nullable HashGeneration findGeneration(long key, long originPosition) {
    for (int age = 0; rows.hasRowsAbove(age, originPosition); age++) {
      HashGeneration generation = rows.getGeneration(age);
      if (generation.findRow(key) != HashGeneration.NO_ROW) {
        return generation;
      }
    }
    return null;
  }

  private static Outcome readOutcome(HashGeneration generation, int row) {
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
