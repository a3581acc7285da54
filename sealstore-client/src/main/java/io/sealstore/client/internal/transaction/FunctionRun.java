package io.sealstore.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.internal.request.RequestDispatcher;
import io.sealstore.client.internal.request.StageWait;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a transaction's function on one {@link Attempt}, and seals the attempt's writes. With an
 * idempotency key, it also reads the key's record.
 */
final class FunctionRun<T extends @Nullable Object> {
  /** Receives at most one call, on the environment's thread. */
  interface Listener {
    void handleFunctionEnd();

    void handleFailure(RuntimeException failure);
  }

  private final Attempt attempt;
  private final @Nullable KeyedCall<?> keyedCall;
  private final Listener listener;

  /** That of the transaction, which fails if the environment's thread has ended. */
  private final CompletableFuture<?> result;

  private @Nullable CompletableFuture<VersionedValue> keyLookup;
  private @Nullable VersionedValue keyOutcome;

  /** Whether the deadline can end the wait for the function's stage. */
  private boolean isAwaitingStage;

  private @Nullable StageWait stageWait;
  private @Nullable T value;
  private @Nullable Throwable error;

  FunctionRun(
      Attempt attempt,
      @Nullable KeyedCall<?> keyedCall,
      Listener listener,
      CompletableFuture<?> result) {
    this.attempt = attempt;
    this.keyedCall = keyedCall;
    this.listener = listener;
    this.result = result;
  }

  @Nullable T getValue() {
    return value;
  }

  @Nullable Throwable getError() {
    return error;
  }

  /** Returns the record of the idempotency key if that holds an earlier call's outcome. */
  @Nullable VersionedValue getKeyOutcome() {
    return keyOutcome;
  }

  void startFunction(Function<AsyncTransaction, CompletionStage<T>> function) {
    if (keyedCall != null) {
      keyLookup = deferKeyLookup(keyedCall.recordKey);
    }
    attempt.holdReads();
    try {
      CompletionStage<T> stage = function.apply(new ReadWriteView(attempt));
      isAwaitingStage = !(stage instanceof BlockingStage);
      // Unlike whenComplete, handle creates no exception with a stack trace for a failed stage.
      var unused = stage.handle(this::endFunction);
    } catch (Throwable thrown) {
      endFunction(null, thrown);
    } finally {
      attempt.releaseReads();
    }
    if (!attempt.hasSentRead()) {
      limitStageWait();
    }
  }

  /** See {@link TransactionContext#limitStageWait}. */
  void limitStageWait() {
    if (isAwaitingStage && stageWait == null) {
      TransactionContext transaction = attempt.transaction;
      stageWait =
          new StageWait(
              transaction.getSession(), transaction.getDeadlineNanos(), this::abandonFunction);
      getDispatcher().startWait(stageWait);
    }
  }

  /** Runs on the thread that has completed the function's stage. */
  @Nullable Void endFunction(@Nullable T returned, @Nullable Throwable thrown) {
    attempt.calls.close(() -> sealWrites(returned, thrown));
    return null;
  }

  /** The function's stage is still incomplete, and its result will be ignored. */
  private void abandonFunction(NotAppliedException failure) {
    NotAppliedException readFailure = attempt.getFailure();
    attempt.endAttempt();
    listener.handleFailure(
        readFailure != null && readFailure.getReason() == failure.getReason()
            ? readFailure
            : failure);
  }

  /**
   * The function of a repeat sees no value, because the attempt ends before its first read does.
   */
  private CompletableFuture<VersionedValue> deferKeyLookup(Key recordKey) {
    var read =
        new KeyRead<>(
            attempt,
            /* isTracked= */ true,
            List.of(recordKey),
            /* maxBytes= */ Long.MAX_VALUE,
            (keys, values) -> values[0]);
    attempt.deferKeyLookup(read);
    return read.result.whenComplete((record, failure) -> {
      if (failure != null || IdempotencyRecord.isOutcome(record)) {
        attempt.endAttempt();
      }
    });
  }

  private void sealWrites(@Nullable T returned, @Nullable Throwable thrown) {
    value = returned;
    error = Failures.unwrapError(thrown != null ? thrown : attempt.calls.getUnreportedFailure());
    if (error == null) {
      try {
        if (keyedCall == null) {
          attempt.writes.rejectStoredResult();
        } else {
          keyedCall.putRecord(attempt.writes);
        }
      } catch (IllegalArgumentException limitFailure) {
        error = limitFailure;
      }
    }
    attempt.writes.seal();
    getDispatcher().dispatchTask(this::awaitKeyLookup, result);
  }

  private void awaitKeyLookup() {
    isAwaitingStage = false;
    if (stageWait != null && !getDispatcher().endWait(stageWait)) {
      return; // The transaction has failed.
    }
    if (keyLookup == null) {
      listener.handleFunctionEnd();
      return;
    }
    attempt.runDeferredRead();
    var unused =
        keyLookup.handle((record, failure) -> {
          if (failure != null) {
            error = Failures.unwrapError(failure);
          } else if (IdempotencyRecord.isOutcome(record)) {
            keyOutcome = record;
            error = null;
            // The key may have been deleted since the snapshot, so its read is validated too.
            attempt.retainRead(requireNonNull(keyedCall).recordKey);
          }
          listener.handleFunctionEnd();
          return null;
        });
  }

  private RequestDispatcher getDispatcher() {
    return attempt.transaction.getSession().dispatcher;
  }
}
