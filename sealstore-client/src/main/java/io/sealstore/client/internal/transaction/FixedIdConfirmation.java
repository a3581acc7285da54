package io.sealstore.client.internal.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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
          Reason.IDEMPOTENCY_KEY_REUSED);

  /** Returns {@code result}, or the commit of another copy if the log has one. */
  CompletableFuture<TransactionResult<@Nullable Void>> confirmResult(
      CompletableFuture<TransactionResult<@Nullable Void>> result, BooleanSupplier isDecided) {
    return result
        .handle((value, failure) ->
            !isDecided.getAsBoolean()
                && id.logId() == session.environment.getLogId()
                && (failure == null
                    || (failure instanceof NotAppliedException refusal
                        && CONFIRMED_REASONS.contains(refusal.getReason()))))
        .thenCompose(needsLookup -> needsLookup ? lookUpOutcome(result) : result);
  }

  private CompletableFuture<TransactionResult<@Nullable Void>> lookUpOutcome(
      CompletableFuture<TransactionResult<@Nullable Void>> result) {
    long remainingNanos = Math.max(1, deadlineNanos - session.environment.getNanoTime());
    return new OutcomeLookup(
            session,
            options.withTimeout(Duration.ofNanos(remainingNanos)),
            PrintableIds.formatId(id.cancellation(), id.logId()))
        .startLookup()
        .thenCompose(position ->
            position.isEmpty()
                ? result
                : completedFuture(
                    new TransactionResult<@Nullable Void>(
                        TransactionResult.Kind.COMMITTED,
                        null,
                        position.get(),
                        List.of(),
                        writes.getStoredResult())));
  }
}
