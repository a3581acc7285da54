package io.sealstore.transaction.replay;

import io.sealstore.protocol.transaction.Contention;
import io.sealstore.transaction.format.RecordView;

/** One attempt of a transaction, as it competes for {@link Reservations}. */
record Claimant(long clientId, int priorityLevel, Contention contention) {
  /** With fewer conflicts, a retry is likely to commit or to write nothing without any help. */
  static final int STARVATION_CONFLICT_COUNT = 3;

  /** Is the same in all attempts of a transaction. */
  record Id(long clientId, long firstSnapshot) {}

  static Claimant of(RecordView record, int priorityLevel, Contention contention) {
    return new Claimant(record.getClientId(), priorityLevel, contention);
  }

  Id getId() {
    return new Id(clientId, contention.firstSnapshot());
  }

  boolean isStarving() {
    return contention.conflictCount() >= STARVATION_CONFLICT_COUNT;
  }

  /** A strict order by priority and then by age, so reservations cannot deadlock. */
  boolean takesPrecedenceOver(Claimant other) {
    if (priorityLevel != other.priorityLevel) {
      return priorityLevel > other.priorityLevel;
    }
    return getStartPosition() != other.getStartPosition()
        ? getStartPosition() < other.getStartPosition()
        : clientId < other.clientId;
  }

  private long getStartPosition() {
    return contention.conflictCount() == 0 ? Long.MAX_VALUE : contention.firstSnapshot();
  }
}
