package io.sealstore.transaction.format;

import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.TransactionRecord;

/**
 * A record as a gateway presents it to the sequencer's filter.
 *
 * @param isResubmission whether a copy may already be in the log, so the filter must pass it
 * @param isRefreshed whether the gateway has tried to advance the snapshot, which it does only once
 */
public record Submission(
    TransactionRecord transaction,
    boolean isResubmission,
    boolean isRefreshed,
    Priority priority,
    Contention contention) {
  public Submission(
      TransactionRecord transaction,
      boolean isResubmission,
      Priority priority,
      Contention contention) {
    this(transaction, isResubmission, false, priority, contention);
  }

  public Submission toResubmission() {
    return new Submission(transaction, /* isResubmission= */ true, priority, contention);
  }

  /** The reads must be unchanged through {@code snapshot}. */
  public Submission toRefreshed(long snapshot) {
    return new Submission(
        transaction.withSnapshot(snapshot), isResubmission, true, priority, contention);
  }
}
