package io.sealstore.transaction.format;

import io.sealstore.protocol.BucketSet;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.TransactionRecord;

/**
 * A record as a gateway presents it to the sequencer's filter.
 *
 * @param isResubmission whether a copy may already be in the log, so the filter must pass it
 * @param isRefreshed whether the gateway has tried to advance the snapshot, which it does only once
 * @param readBuckets a {@link BucketSet} that has the buckets of all reads
 * @param needsLease whether the filter must refuse it as {@code CANCELLED} if its reservation has
 *     ended
 */
public record Submission(
    TransactionRecord transaction,
    boolean isResubmission,
    boolean isRefreshed,
    Priority priority,
    Contention contention,
    BucketSet readBuckets,
    boolean needsLease) {
  public Submission(
      TransactionRecord transaction,
      boolean isResubmission,
      Priority priority,
      Contention contention) {
    this(transaction, isResubmission, priority, contention, BucketSet.ALL);
  }

  public Submission(
      TransactionRecord transaction,
      boolean isResubmission,
      Priority priority,
      Contention contention,
      BucketSet readBuckets) {
    this(transaction, isResubmission, false, priority, contention, readBuckets, false);
  }

  public Submission toResubmission() {
    return new Submission(
        transaction, /* isResubmission= */ true, priority, contention, readBuckets);
  }

  /** The reads must be unchanged through {@code snapshot}. */
  public Submission toRefreshed(long snapshot) {
    return new Submission(
        transaction.withSnapshot(snapshot),
        isResubmission,
        true,
        priority,
        contention,
        readBuckets,
        needsLease);
  }

  public Submission requireLease() {
    return new Submission(
        transaction, isResubmission, isRefreshed, priority, contention, readBuckets, true);
  }

  public Submission withoutReservation() {
    var unreserved = new Contention(Contention.NO_RESERVATION, contention.isLastAttempt());
    return new Submission(
        transaction, isResubmission, isRefreshed, priority, unreserved, readBuckets, false);
  }
}
