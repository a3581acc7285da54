package io.sealstore.client.internal.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Verdict;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the log decide an id that the caller has fixed. Another process may have sent the same id,
 * as after a proxy's repeat. Its commit can be what fails a condition here, or can follow (rule 9).
 */
record FixedIdConfirmation(
    Session session,
    TransactionOptions options,
    long deadlineNanos,
    PrintableIds.ParsedId id,
    WriteBuffer writes) {
  /** After a refusal for capacity, a cancellation would take what the cluster lacks. */
  private static final Set<Reason> CONFIRMED_REASONS =
      EnumSet.of(
          Reason.CONDITION_FAILED,
          Reason.CONFLICT,
          Reason.CANCELLED,
          Reason.SNAPSHOT_TOO_OLD,
          Reason.INVALID_REQUEST,
          Reason.PERMISSION_DENIED,
          Reason.ALREADY_REFUSED,
          Reason.IDEMPOTENCY_KEY_REUSED);

  /** Not a conflict, after which the caller would send the request under a new id. */
  static NotAppliedException createReuseFailure(Outcome otherCommit) {
    return new NotAppliedException(
        Reason.IDEMPOTENCY_KEY_REUSED,
        null,
        "a different request with this transactionId was committed at position="
            + otherCommit.position());
  }

  /**
   * Returns {@code result}, or the commit of another copy if the log has one. The outcome of an id
   * of another log is unknown, unless its idempotency key shows a duplicate.
   */
  CompletableFuture<TransactionResult<@Nullable Void>> confirmResult(
      CompletableFuture<TransactionResult<@Nullable Void>> result, BooleanSupplier isDecided) {
    return result
        .handle((value, failure) ->
            !isDecided.getAsBoolean()
                && (failure == null
                    ? id.logId() == session.environment.getLogId()
                    : needsConfirmation(failure)))
        .thenCompose(needsLookup -> needsLookup ? lookUpOutcome(result) : result);
  }

  /** A repeat can report an earlier id, whose outcome says nothing about this one. */
  private boolean needsConfirmation(Throwable failure) {
    if (failure instanceof OutcomeUnknownException unknown) {
      String ownId = PrintableIds.formatId(id.cancellation(), id.logId());
      return !unknown.getTransactionId().equals(ownId);
    }
    return failure instanceof NotAppliedException refusal
        && CONFIRMED_REASONS.contains(refusal.getReason());
  }

  /** An identity that may not even cancel its id gets the denial, and no unknown outcome. */
  private static CompletableFuture<Outcome> confirmDenial(
      CompletableFuture<?> result, Throwable lookupFailure) {
    return result.<Outcome>handle((value, failure) -> {
      throw new CompletionException(
          isDenial(failure) && isDenial(lookupFailure.getCause()) ? failure : lookupFailure);
    });
  }

  private static boolean isDenial(@Nullable Throwable failure) {
    return failure instanceof NotAppliedException refusal
        && refusal.getReason() == Reason.PERMISSION_DENIED;
  }

  private CompletableFuture<TransactionResult<@Nullable Void>> lookUpOutcome(
      CompletableFuture<TransactionResult<@Nullable Void>> result) {
    long remainingNanos = Math.max(1, deadlineNanos - session.environment.getNanoTime());
    return new OutcomeLookup(session, options.withTimeout(Duration.ofNanos(remainingNanos)), id)
        .fetchOutcome()
        .exceptionallyCompose(failure -> confirmDenial(result, failure))
        .thenCompose(outcome -> {
          if (outcome.verdict() != Verdict.COMMITTED) {
            return result;
          } else if (outcome.isCommitOfOtherRequest()) {
            // A duplicate by the idempotency key remains right, and so does its unknown outcome.
            return result.exceptionallyCompose(failure ->
                failedFuture(
                    failure instanceof NotAppliedException
                        ? createReuseFailure(outcome)
                        : failure));
          }
          return completedFuture(
              new TransactionResult<@Nullable Void>(
                  TransactionResult.Kind.COMMITTED,
                  null,
                  new Position(outcome.position()),
                  List.of(),
                  writes.getStoredResult()));
        });
  }
}
