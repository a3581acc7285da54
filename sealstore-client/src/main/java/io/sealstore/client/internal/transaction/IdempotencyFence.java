package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Retry;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the answer of a call with an idempotency key final, if that call commits nothing (rule 9).
 * An earlier commit with the key, of any client, may still be in flight. It has read the key's
 * record, so a write of that record aborts it. The fence deletes the record while it is absent, so
 * it stores nothing, and a full store admits it.
 */
final class IdempotencyFence<T extends @Nullable Object> implements Commit.Listener {
  /** For the other reasons, the key is in use, or the fence would fail as the call has. */
  private static final Set<Reason> FENCED_REASONS =
      EnumSet.of(
          Reason.CONDITION_FAILED,
          Reason.OUT_OF_BOUNDS,
          Reason.CONFLICT,
          Reason.CANCELLED,
          Reason.SNAPSHOT_TOO_OLD,
          Reason.INVALID_REQUEST);

  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private final IdempotencyKey key;
  private final List<Retry> retries;
  private final CompletableFuture<TransactionResult<T>> result;
  private final Runnable onFinal;
  private final Key recordKey;
  private final WriteBuffer writes = new WriteBuffer();
  private final Contender contender;
  private List<Condition> conditions = List.of();

  /** Whether the condition held after a barrier of this call. Only the first one may not have. */
  private boolean isConditionFresh;

  /**
   * Calls {@code onFinal} when the answer may be reported. Otherwise it completes {@code result},
   * as a repeat if the key has been used meanwhile, or with the reason for which the fence has
   * failed.
   */
  IdempotencyFence(
      Session session,
      TransactionOptions options,
      long deadlineNanos,
      IdempotencyKey key,
      List<Retry> retries,
      CompletableFuture<TransactionResult<T>> result,
      Runnable onFinal) {
    this.session = session;
    this.options = options.withMaxAttemptCount(Integer.MAX_VALUE);
    this.deadlineNanos = deadlineNanos;
    this.key = key;
    this.retries = retries;
    this.result = result;
    this.onFinal = onFinal;
    this.recordKey = IdempotencyRecord.createKey(key.name());
    this.contender = new Contender(session, this.options, deadlineNanos);
  }

  /** Returns whether a fence must precede the report of {@code failure} of a commit. */
  static boolean isRequiredFor(RuntimeException failure) {
    return failure instanceof IllegalArgumentException
        || (failure instanceof NotAppliedException refusal
            && FENCED_REASONS.contains(refusal.getReason()));
  }

  void commitFence() {
    writes.delete(recordKey);
    writes.seal();
    conditions = List.of(IdempotencyRecords.createUnusedCondition(recordKey));
    sendCommit();
  }

  @Override
  public void handleOutcome(CommitReply reply) {
    Outcome outcome = reply.outcome();
    contender.finishAttempt(reply);
    if (outcome.verdict() == Verdict.COMMITTED) {
      onFinal.run();
    } else if (!reply.mismatches().isEmpty()) {
      handleMismatch(reply.mismatches().get(0), reply.snapshot());
    } else if (outcome.verdict() == Verdict.CONFLICT
        && contender.recordConflict(outcome, /* attemptNanos= */ 0)) {
      contender.awaitTurn(
          Condition.createReadSet(conditions),
          writes,
          0,
          null,
          position -> sendCommit(),
          this::handleFailure);
    } else {
      sendCommit();
    }
  }

  @Override
  public void handleFailure(RuntimeException failure) {
    contender.abandonTurn();
    if (failure instanceof OutcomeUnknownException) {
      // The caller's writes have no effect in any case. After the deadline, this fails as not
      // applied.
      sendCommit();
    } else if (failure instanceof NotAppliedException denial
        && denial.getReason() == Reason.PERMISSION_DENIED) {
      // A client that cannot commit repeats no commit. It only looks the key up.
      onFinal.run();
    } else {
      result.completeExceptionally(
          failure instanceof NotAppliedException refusal && !retries.isEmpty()
              ? refusal.withRetries(retries)
              : failure);
    }
  }

  /** The restore may bring the commit of the key, so no answer is final before its end. */
  @Override
  public boolean waitsForRestore() {
    return true;
  }

  private void handleMismatch(Mismatch mismatch, long snapshot) {
    VersionedValue record = mismatch.record();
    if (!IdempotencyRecords.isUnused(mismatch)) {
      IdempotencyRecords.lookUpDuplicate(
          session, options, deadlineNanos, key, retries, result, this::sendCommit);
    } else if (isConditionFresh && !record.isOmitted()) {
      // A concurrent call has written a fence since, which aborts the same commits.
      onFinal.run();
    } else {
      isConditionFresh = true;
      conditions =
          List.of(
              record.isPresent()
                  ? Condition.ofVersion(recordKey, record.version())
                  : Condition.ofAbsenceSince(recordKey, snapshot));
      sendCommit();
    }
  }

  private void sendCommit() {
    var contention = new Contention(contender.getReservationId(), /* isLastAttempt= */ false);
    new Commit(session, options.priority(), deadlineNanos, writes, contention, this)
        .commitWithConditions(conditions, /* isBarrierFirst= */ false);
  }
}
