package io.sealstore.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call of a request with a {@link RequestHistory}. Only the environment's thread uses it. */
final class TrackedCall<T extends @Nullable Object> {
  final RequestHistory history;
  private final KeyedCall<T> call;
  private final Session session;

  /** The id whose limit binds this call, or null while the call is no repeat. */
  private @Nullable KeyId limitedId;

  /** Whether this call has shown that no earlier call can apply. */
  private boolean hasResolvedEarlierCalls;

  private boolean hasRecordedStart;
  private boolean hasEnded;

  TrackedCall(KeyedCall<T> call, CompletableFuture<?> callerResult) {
    this.call = call;
    this.session = call.session;
    this.history =
        session.histories.openHistory(
            call.key, session.sessionId, session.environment.getNanoTime());
    history.runningCount++;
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
            session.environment.getNanoTime(), call.key.lifetime().toNanos() / 100);
    if (recentTime != null) {
      recordStart(recentTime);
    }
    return history.keyId == null
        || (!hasRecordedStart
            && call.keyId.key().lifetimeMillis() < history.keyId.key().lifetimeMillis());
  }

  void recordStart(RecentPosition.PassedTime start) {
    hasRecordedStart = true;
    KeyId id = call.keyId.limitRepeats(start, session.environment.getLogId());
    if (history.keyId == null
        || (id.logId() == history.keyId.logId()
            && id.key().deadlineMillis() < history.keyId.key().deadlineMillis())) {
      history.keyId = id;
    }
  }

  /** A running call becomes a repeat once an overlapping one has applied, or may have. */
  KeyId getKeyId() {
    if (history.keyId != null && (history.hasUnknownReport() || history.appliedResult != null)) {
      limitedId = history.keyId;
    }
    return limitedId == null ? call.keyId : limitedId;
  }

  /** Runs {@code start} if no earlier call has applied or can, so that each answer is final. */
  void resolveEarlierCalls(Runnable start, Consumer<TransactionResult<T>> onDuplicate) {
    if (!history.hasUnknownReport()) {
      start.run();
      return;
    }
    resolveCommits(() -> {
      TransactionResult<?> earlierResult = history.appliedResult;
      call.sendClosure(
          null,
          reply -> {
            hasResolvedEarlierCalls = true;
            if (reply.status() == Status.FOUND) {
              call.completeRepeat(reply.record(), onDuplicate);
            } else if (reply.status() == Status.FORGOTTEN || getKeyId().mayAwaitRestore(session)) {
              reportEarlierResult(onDuplicate);
            } else {
              // A key that is absent before its limit was never written, or was deleted on purpose.
              if (earlierResult != null && earlierResult.equals(history.appliedResult)) {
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
    history.runningCount--;
    if (value != null && value.kind() != Kind.READ_ONLY) {
      history.appliedResult = createDuplicate(value);
      if (!isAbandoned) {
        history.recordSuccess();
      }
    } else if (failure instanceof OutcomeUnknownException unknown) {
      recordUnknownReport(unknown.isForgotten() && !isAbandoned);
    } else if (hasResolvedEarlierCalls && !isAbandoned) {
      history.recordRefusal();
    }
    if (isAbandoned) {
      recordUnknownReport(/* isForgotten= */ false);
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
    if (history.keyId != null) {
      history.recordUnknownReport(session.environment.getNanoTime(), isForgotten);
    }
  }

  private void resolveCommits(Runnable onResolved) {
    var unused =
        history
            .resolveCommits(session, call.createRemainingOptions())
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

  /** A result of another log may have been lost with that log. */
  private void reportEarlierResult(Consumer<TransactionResult<T>> onDuplicate) {
    KeyId id = getKeyId();
    if (history.appliedResult != null
        && !LogIds.areConflicting(id.logId(), session.environment.getLogId())) {
      onDuplicate.accept(createDuplicate(history.appliedResult));
    } else {
      reportUnknownOutcome(
          id.mayAwaitRestore(session)
              ? KeyedCall.NEW_CLUSTER_DETAIL
              : KeyedCall.describeEnd(id.key()),
          /* isForgotten= */ true);
    }
  }

  private TransactionResult<T> createDuplicate(TransactionResult<?> first) {
    return new TransactionResult<T>(
        Kind.DUPLICATE, null, first.position(), List.of(), first.storedResult().orElse(null));
  }

  private void reportUnknownOutcome(@Nullable String detail, boolean isForgotten) {
    List<String> ids = new ArrayList<>(history.listCommitIds());
    ids.add(getKeyId().formatId());
    call.reportUnknownOutcome(PrintableIds.joinIds(ids), String.valueOf(detail), isForgotten);
  }
}
