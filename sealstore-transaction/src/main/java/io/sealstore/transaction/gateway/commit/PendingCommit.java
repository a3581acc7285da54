package io.sealstore.transaction.gateway.commit;

import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.Submission;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.admission.CompletionTracker;
import org.jspecify.annotations.Nullable;

/** A record on its way from a gateway to its verdict, through any number of batches. */
final class PendingCommit {
  /** Receives the outcome of a record, unless another step has answered its call. */
  interface OutcomeHandler {
    void handleOutcome(PendingCommit commit, Outcome outcome, boolean isFromLog);
  }

  final ClientCall call;
  final OutcomeHandler handler;

  // These are the same in every copy, and spare each later step the cache misses of the record.
  final boolean dependsOnTime;
  final boolean hasTimeToLive;

  /** The next copy, or the last one. */
  Submission submission;

  /** The parts that hold the mutations, or null if the record's batch does. */
  @Nullable PartReference parts;

  int uploadCount;

  /** When the commit began to wait for the log. */
  long arrivalNanos;

  /** Null unless the commit waits for the log. */
  CompletionTracker.@Nullable Cohort cohort;

  /** The time from which the last copy's times to live count. */
  long expiryBaseMillis;

  /** The log time at the last copy, once it has a verdict. */
  long logTimeMillis;

  PendingCommit(ClientCall call, Submission submission, OutcomeHandler handler) {
    this.call = call;
    this.submission = submission;
    this.handler = handler;
    this.dependsOnTime = getRecord().dependsOnTime();
    this.hasTimeToLive = getRecord().hasTimeToLive();
  }

  TransactionRecord getRecord() {
    return submission.transaction();
  }

  /**
   * Returns whether the committed record has times to live that count from {@link
   * #expiryBaseMillis}, and had not ended at its position. The verdict of a resubmission can be
   * that of a copy with another stamp.
   */
  boolean hasLiveExpiringWrites() {
    return hasTimeToLive
        && !submission.isResubmission()
        && logTimeMillis - expiryBaseMillis < getRecord().getMinTimeToLiveMillis();
  }

  /** Returns the approximate size that the record adds to an entry. */
  int getEntryBytes() {
    return (int) (call.sizeBytes() - (parts == null ? 0 : getRecord().getValueBytes()));
  }
}
