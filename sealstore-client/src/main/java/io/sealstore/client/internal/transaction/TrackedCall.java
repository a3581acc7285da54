package io.sealstore.client.internal.transaction;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call of a request with a {@link RequestHistory}. Only the environment's thread uses it. */
final class TrackedCall<T extends @Nullable Object> {
  /** The steps of the call itself. */
  interface Steps<T extends @Nullable Object> {
    void sendClosure(
        @Nullable IdempotencyRecord refusal,
        Consumer<CloseKeyReply> onDecision,
        Consumer<NotAppliedException> onFailure);

    /** Ends the call with the outcome in {@code record}. */
    void completeRepeat(VersionedValue record, Consumer<TransactionResult<T>> onDuplicate);

    void reportUnknownOutcome(String transactionId, String detail, boolean isForgotten);

    /** Returns the options of a further request that must end with the call. */
    TransactionOptions createRemainingOptions();
  }

  final RequestHistory history;
  private final Steps<T> call;
  private final KeyId unlimitedId;
  private final Session session;
  private final boolean isLate;

  /** The id whose limit binds this call, or null while the call is no repeat. */
  private @Nullable KeyId limitedId;

  /** Whether this call has shown that no earlier call can apply. */
  private boolean hasResolvedEarlierCalls;

  private boolean hasRecordedStart;
  private boolean hasEnded;

  TrackedCall(
      Session session, IdempotencyKey key, Steps<T> call, CompletableFuture<?> callerResult) {
    this.call = call;
    this.session = session;
    this.unlimitedId = KeyId.ofKey(key, LogIds.NONE);
    long nowNanos = session.environment.getNanoTime();
    this.history = session.histories.openHistory(key, session.sessionId, nowNanos);
    this.limitedId = history.isCurrent(nowNanos) ? null : history.getKeyId();
    this.isLate = limitedId != null;
    history.recordStart(isLate);
    var unused =
        callerResult.handle((value, failure) -> {
          session.dispatcher.dispatchTask(this::handleCallerResult, callerResult);
          return null;
        });
  }

  /** An older time would shorten the period for repeats by over 1% of the lifetime. */
  boolean needsStartTime() {
    RecentPosition.PassedTime recentTime =
        session.recentPosition.findTime(
            session.environment.getNanoTime(),
            MILLISECONDS.toNanos(unlimitedId.key().lifetimeMillis()) / 100);
    if (recentTime != null) {
      recordStart(recentTime);
    }
    KeyId id = history.getKeyId();
    return id == null
        || (!hasRecordedStart && unlimitedId.key().lifetimeMillis() < id.key().lifetimeMillis());
  }

  void recordStart(RecentPosition.PassedTime start) {
    hasRecordedStart = true;
    history.limitRepeats(unlimitedId.limitRepeats(start, session.environment.getLogId()));
  }

  /** A running call becomes a repeat once an overlapping one has applied, or may have. */
  KeyId getKeyId() {
    if (history.getKeyId() != null
        && (history.hasUnknownReport() || history.getAppliedResult() != null)) {
      limitedId = history.getKeyId();
    }
    return limitedId == null ? unlimitedId : limitedId;
  }

  /** Runs {@code start} if no earlier call has applied or can, so that each answer is final. */
  void resolveEarlierCalls(Runnable start, Consumer<TransactionResult<T>> onDuplicate) {
    if (!history.hasUnknownReport()) {
      start.run();
      return;
    }
    resolveCommits(() -> {
      if (history.isDeleted()) {
        history.recordDeletion(session.environment.getNanoTime());
        limitedId = null;
        start.run();
        return;
      }
      TransactionResult<?> earlierResult = history.getAppliedResult();
      call.sendClosure(
          null,
          reply -> {
            hasResolvedEarlierCalls = true;
            if (reply.status() == Status.FOUND) {
              call.completeRepeat(reply.record(), onDuplicate);
            } else if (reply.status() == Status.FORGOTTEN
                || getKeyId()
                    .mayAwaitRestore(session.environment.getLogId(), session.getKnownPosition())) {
              reportEarlierResult(onDuplicate);
            } else {
              // A key that is absent before its limit was never written, or was deleted on purpose.
              if (earlierResult != null && earlierResult.equals(history.getAppliedResult())) {
                history.recordDeletion(session.environment.getNanoTime());
                limitedId = null;
              }
              start.run();
            }
          },
          failure -> reportUnknownOutcome(failure.getMessage(), /* isForgotten= */ false));
    });
  }

  void finishAfterLimit(Consumer<TransactionResult<T>> onDuplicate) {
    resolveCommits(() -> reportEarlierResult(onDuplicate));
  }

  void endCall(
      @Nullable TransactionResult<T> value, @Nullable Throwable failure, boolean isAbandoned) {
    hasEnded = true;
    TransactionResult<T> duplicate =
        value == null || value.kind() == Kind.READ_ONLY ? null : createDuplicate(value);
    history.recordEnd(duplicate, isLate);
    if (isAbandoned) {
      recordUnknownReport(/* isForgotten= */ false);
    } else if (duplicate != null) {
      session.histories.recordAnswer(history);
    } else if (failure instanceof OutcomeUnknownException unknown) {
      // A fixed id can be unknown although this client has no commit in flight.
      if (history.hasUnknownReport() || !history.listCommits().isEmpty()) {
        recordUnknownReport(unknown.isForgotten());
      }
    } else if (hasResolvedEarlierCalls) {
      history.recordRefusal();
    }
    session.histories.releaseHistory(history);
  }

  /** A caller that completes its future itself, as by a timeout, does not know the outcome. */
  private void handleCallerResult() {
    if (!hasEnded) {
      recordUnknownReport(/* isForgotten= */ false);
    }
  }

  private void recordUnknownReport(boolean isForgotten) {
    if (history.getKeyId() != null) {
      history.recordUnknownReport(session.environment.getNanoTime(), isForgotten);
    }
  }

  private void resolveCommits(Runnable onResolved) {
    var unused =
        CompletableFuture.allOf(
                history.listCommits().stream()
                    .map(this::resolveCommit)
                    .toArray(CompletableFuture<?>[]::new))
            .handle((value, failure) -> {
              if (failure == null) {
                onResolved.run();
              } else {
                var unknown = (OutcomeUnknownException) requireNonNull(failure.getCause());
                reportUnknownOutcome(unknown.getDetail(), /* isForgotten= */ false);
              }
              return null;
            });
  }

  /** Cancels {@code commit} or learns its result. It fails if the commit can still apply. */
  private CompletableFuture<?> resolveCommit(RequestHistory.UnknownCommit commit) {
    return new OutcomeLookup(session, call.createRemainingOptions(), commit.transactionId())
        .startLookup()
        .handle((position, failure) -> {
          if (failure instanceof OutcomeUnknownException unknown && !unknown.isForgotten()) {
            throw unknown;
          }
          history.recordLookup(commit, failure == null ? position : Optional.empty());
          return null;
        });
  }

  /** A result of another log may have been lost with that log. */
  private void reportEarlierResult(Consumer<TransactionResult<T>> onDuplicate) {
    KeyId id = getKeyId();
    if (history.getAppliedResult() != null
        && !LogIds.areConflicting(id.logId(), session.environment.getLogId())) {
      onDuplicate.accept(createDuplicate(history.getAppliedResult()));
    } else {
      reportUnknownOutcome(
          id.mayAwaitRestore(session.environment.getLogId(), session.getKnownPosition())
              ? KeyId.NEW_CLUSTER_DETAIL
              : id.describeEnd(),
          /* isForgotten= */ true);
    }
  }

  private TransactionResult<T> createDuplicate(TransactionResult<?> first) {
    return new TransactionResult<T>(
        Kind.DUPLICATE, null, first.position(), List.of(), first.storedResult().orElse(null));
  }

  private void reportUnknownOutcome(@Nullable String detail, boolean isForgotten) {
    List<String> ids = new ArrayList<>();
    history.listCommits().forEach(commit -> ids.add(commit.transactionId()));
    ids.add(getKeyId().formatId());
    call.reportUnknownOutcome(PrintableIds.joinIds(ids), String.valueOf(detail), isForgotten);
  }
}
