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
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the answer of a call with an idempotency key final, if that call commits nothing (rule 9).
 * An earlier commit with the key, of any client, may still be in flight. It has read the key's
 * record, so a new version of that record aborts it. The key remains unused.
 */
final class IdempotencyFence<T extends @Nullable Object> implements Commit.Listener {
  /** For the other reasons, the key is in use, or the fence would fail as the call has. */
  private static final Set<Reason> FENCED_REASONS =
      EnumSet.of(
          Reason.CONDITION_FAILED, Reason.OUT_OF_BOUNDS, Reason.CONFLICT, Reason.SNAPSHOT_TOO_OLD);

  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private final IdempotencyKey key;
  private final List<Retry> retries;
  private final CompletableFuture<TransactionResult<T>> result;
  private final Runnable onCommit;
  private final Key recordKey;
  private final WriteBuffer writes = new WriteBuffer();
  private final Contender contender;
  private List<Condition> conditions = List.of();

  /** Whether the expected version was current after a barrier of this call. */
  private boolean isVersionFresh;

  /**
   * Runs {@code onCommit} when the fence is committed. Otherwise it completes {@code result}, as a
   * repeat if the key has been used meanwhile, or with the reason for which the fence has failed.
   */
  IdempotencyFence(
      Session session,
      TransactionOptions options,
      long deadlineNanos,
      IdempotencyKey key,
      List<Retry> retries,
      CompletableFuture<TransactionResult<T>> result,
      Runnable onCommit) {
    this.session = session;
    this.options = options.withMaxAttemptCount(Integer.MAX_VALUE);
    this.deadlineNanos = deadlineNanos;
    this.key = key;
    this.retries = retries;
    this.result = result;
    this.onCommit = onCommit;
    this.recordKey = IdempotencyRecord.createKey(key.name());
    this.contender = new Contender(session, this.options, deadlineNanos);
  }

  /** Returns whether a fence must precede the report of {@code failure} of a commit. */
  static boolean isRequiredFor(RuntimeException failure) {
    return failure instanceof IllegalArgumentException
        || (failure instanceof NotAppliedException refusal
            && FENCED_REASONS.contains(refusal.getReason()));
  }

  /** {@code expectedVersion} is the version with which the call has found the key unused. */
  void commitFence(long expectedVersion, WriteBuffer refusedWrites) {
    if (hasOnlyDeletes(refusedWrites)) {
      // A full store admits deletes with the record of their key, and so also their fence.
      writes.delete(IdempotencyRecord.ABSENT_KEY);
    }
    writes.putInternalRecord(recordKey, IdempotencyRecord.encodeFence(), key.lifetime());
    writes.seal();
    replaceVersion(expectedVersion);
  }

  private boolean hasOnlyDeletes(WriteBuffer refusedWrites) {
    return !refusedWrites.isEmpty()
        && refusedWrites.getCounterUpdates().isEmpty()
        && refusedWrites.getMutations().stream()
            .allMatch(mutation -> mutation.isDelete() || mutation.key().equals(recordKey));
  }

  private void replaceVersion(long expectedVersion) {
    conditions = List.of(Condition.ofVersion(recordKey, expectedVersion));
    sendCommit();
  }

  @Override
  public void handleOutcome(CommitReply reply) {
    Outcome outcome = reply.outcome();
    contender.finishAttempt(reply);
    if (outcome.verdict() == Verdict.COMMITTED) {
      onCommit.run();
    } else if (!reply.mismatches().isEmpty()) {
      handleMismatch(reply.mismatches().get(0));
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
    } else {
      result.completeExceptionally(
          failure instanceof NotAppliedException refusal && !retries.isEmpty()
              ? refusal.withRetries(retries)
              : failure);
    }
  }

  private void handleMismatch(Mismatch mismatch) {
    if (isVersionFresh && IdempotencyRecord.isFence(mismatch.record().value())) {
      // A concurrent call has written this fence since, and it aborts the same commits.
      onCommit.run();
    } else if (IdempotencyRecords.isUnused(mismatch)) {
      isVersionFresh = true;
      replaceVersion(mismatch.record().version());
    } else {
      IdempotencyRecords.lookUpDuplicate(
          session, options, deadlineNanos, key, retries, result, this::sendCommit);
    }
  }

  private void sendCommit() {
    var contention = new Contention(contender.getReservationId(), /* isLastAttempt= */ false);
    new Commit(session, options.priority(), deadlineNanos, writes, contention, this)
        .commitWithConditions(conditions, /* isBarrierFirst= */ false);
  }
}
