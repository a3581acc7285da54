package io.sealstore.client.internal;

import static io.sealstore.client.internal.ClientCore.NO_POSITION;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs attempts until one commits or is validated (rule 10), or the transaction fails. */
final class TransactionRunner<T extends @Nullable Object> implements Commit.Listener {
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(250);
  private static final int MAX_BACKOFF_SHIFT = 10;

  final Session session;
  final TransactionOptions options;
  final long deadlineNanos;
  final SnapshotPolicy snapshotPolicy;

  /** Null if the caller runs and commits a single attempt itself. */
  private final @Nullable Function<AsyncTransaction, CompletionStage<T>> function;

  private final CompletableFuture<TransactionResult<T>> result = new CompletableFuture<>();
  private Attempt attempt = new Attempt(this, 0);
  private int backoffCount;
  private long nextDelayNanos;
  private int attemptCount = 1;
  private int conflictCount;
  private long firstSnapshot = NO_POSITION;
  private @Nullable Key lastConflictKey;
  private @Nullable VersionedRecord idempotencyRecord;
  private @Nullable CommitReply conflictReply;
  private @Nullable T functionValue;
  private @Nullable Throwable functionError;

  TransactionRunner(
      Session session,
      TransactionOptions options,
      @Nullable Function<AsyncTransaction, CompletionStage<T>> function) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = session.computeDeadlineNanos(options);
    this.snapshotPolicy = new SnapshotPolicy(session, options);
    this.function = function;
  }

  /** The caller sees each value as it is read, so no later validation could make it current. */
  static AsyncTransaction beginSingleAttempt(Session session, TransactionOptions options) {
    ReadMode readMode = options.readMode() == ReadMode.STALE ? ReadMode.STALE : ReadMode.BARRIER;
    TransactionOptions singleOptions = options.withMaxAttemptCount(1).withReadMode(readMode);
    return new ReadWriteView(
        new TransactionRunner<@Nullable Void>(session, singleOptions, null).attempt);
  }

  CompletableFuture<TransactionResult<T>> startTransaction() {
    session.core.dispatchTask(this::startAttempt, result);
    return result;
  }

  CompletableFuture<Position> commitSingleAttempt() {
    if (function != null) {
      throw new IllegalStateException("runTransaction commits when its function returns");
    }
    IdempotencyRecords.putRecord(attempt.writes, options.idempotencyKey());
    if (!attempt.writes.trySeal()) {
      throw new IllegalStateException(Attempt.ENDED_DETAIL);
    }
    session.core.dispatchTask(this::finishAttempt, result);
    return result.thenApply(TransactionResult::position);
  }

  @Override
  public void handleOutcome(CommitReply reply) {
    Outcome outcome = reply.outcome();
    switch (outcome.verdict()) {
      case COMMITTED -> completeTransaction(Kind.COMMITTED, outcome.position());
      case OUT_OF_BOUNDS, MEMORY_FULL ->
          handleFailure(Commit.createCounterFailure(attempt.writes, outcome));
      case CANCELLED -> {
        if (attempt.getReusedVersions().isEmpty()) {
          handleFailure(
              new NotAppliedException(Reason.CANCELLED, null, "the log cancelled the record"));
        } else {
          handleFailure(
              new NotAppliedException(
                  Reason.SNAPSHOT_TOO_OLD,
                  null,
                  "a record has changed since this client wrote it"));
        }
      }
      default -> {
        // A position from the log is already the session's known position.
        if (!reply.isFromLog() && outcome.verdict() == Verdict.CONFLICT) {
          if (outcome.position() > attempt.getSnapshot()) {
            snapshotPolicy.preferPosition(outcome.position());
          } else {
            nextDelayNanos = drawBackoffNanos();
          }
        }
        conflictReply = reply.values().isEmpty() ? null : reply;
        retryAfterAbort(outcome);
      }
    }
  }

  @Override
  public void handleFailure(RuntimeException failure) {
    if (failure instanceof NotAppliedException notApplied) {
      if (notApplied.getReason() == Reason.SNAPSHOT_TOO_OLD && canRetry()) {
        snapshotPolicy.requireBarrier();
        retryTransaction();
        return;
      }
      if (notApplied.getReason() == Reason.TIMEOUT && lastConflictKey != null) {
        String detail = "the deadline has passed after conflictCount=" + conflictCount;
        result.completeExceptionally(
            new NotAppliedException(Reason.TIMEOUT, lastConflictKey, detail).initCause(failure));
        return;
      }
    }
    result.completeExceptionally(failure);
  }

  /** A caller that limits the attempts gets none that is likely to be wasted. */
  boolean mayReuseWrites() {
    return attemptCount == 1
        && options.idempotencyKey() == null
        && options.readMode() == ReadMode.OPTIMISTIC
        && options.maxAttemptCount() == Integer.MAX_VALUE;
  }

  void handleValidation(long barrierSnapshot, Outcome outcome) {
    snapshotPolicy.acceptBarrierSnapshot(barrierSnapshot);
    session.advanceKnownPosition(barrierSnapshot);
    if (outcome.verdict() == Verdict.COMMITTED) {
      returnWithoutWrites(barrierSnapshot);
    } else {
      retryAfterAbort(outcome);
    }
  }

  private void startAttempt() {
    var transaction = new ReadWriteView(attempt);
    idempotencyRecord = null;
    IdempotencyKey idempotencyKey = options.idempotencyKey();
    if (idempotencyKey == null) {
      runFunction(transaction);
      return;
    }
    var unused =
        transaction
            .getRecord(IdempotencyRecord.createKey(idempotencyKey.name()))
            .handle((record, error) -> {
              if (error != null) {
                handleFunctionResult(null, error);
              } else if (record
                  .isPresent()) { // The key may have been deleted since the snapshot, so this read
                // is validated too.
                idempotencyRecord = record.get();
                handleFunctionResult(null, null);
              } else {
                runFunction(transaction);
              }
              return null;
            });
  }

  private void runFunction(AsyncTransaction transaction) {
    try {
      // Unlike whenComplete, handle creates no exception with a stack trace for a failed stage.
      var unused = requireNonNull(function).apply(transaction).handle(this::handleFunctionResult);
    } catch (Throwable error) {
      handleFunctionResult(null, error);
    }
  }

  /** Runs on the thread that completed the function's stage. */
  private @Nullable Void handleFunctionResult(@Nullable T value, @Nullable Throwable error) {
    functionValue = value;
    functionError =
        error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    if (error == null) {
      try {
        IdempotencyRecords.putRecord(attempt.writes, options.idempotencyKey());
      } catch (IllegalArgumentException limitFailure) {
        functionError = limitFailure;
      }
    }
    attempt.writes.trySeal();
    session.core.dispatchTask(this::finishAttempt, result);
    return null;
  }

  private void finishAttempt() {
    attempt.endAttempt();
    NotAppliedException readFailure = attempt.getFailure();
    if (firstSnapshot == NO_POSITION) {
      firstSnapshot = attempt.getSnapshot();
    }
    if (readFailure != null) {
      handleFailure(readFailure);
    } else if (functionError == null && !attempt.writes.isEmpty()) {
      commitAttempt();
    } else if (!attempt.hasSnapshot()) {
      returnWithoutWrites(session.getKnownPosition());
    } else if (snapshotPolicy.isFreshEnough()) {
      returnWithoutWrites(attempt.getSnapshot());
    } else if (!attempt.hasUntrackedReads() && attempt.reads.isWithinLimit()) {
      session.core.counters.validations.increment();
      session.core.dispatcher.submitRequest(new Validation(attempt));
    } else if (canRetry()) {
      retryTransaction();
    } else {
      handleFailure(
          new NotAppliedException(
              Reason.SNAPSHOT_TOO_OLD,
              null,
              "the reads cannot be validated; use ReadMode.BARRIER"));
    }
  }

  private void commitAttempt() {
    var commit = new Commit(session, options.priority(), deadlineNanos, attempt.writes, this);
    if (!attempt.hasSnapshot()) {
      commit.commitWithConditions(List.of());
      return;
    }
    long ageNanos = session.core.environment.getNanoTime() - attempt.getFirstReadNanos();
    if (!attempt.getReusedVersions().isEmpty()
        && ageNanos >= ClientCore.MAX_ORIGIN_AGE_NANOS
        && attempt.writes.getSizeBytes() <= RetryRead.MAX_TRANSACTION_BYTES) {
      // A comparison of versions works at any age, whereas replay forgets old writes.
      commit.commitWithConditions(attempt.getReusedVersions());
      return;
    }
    ReadSet reads;
    try {
      reads = attempt.reads.createReadSet();
    } catch (IllegalArgumentException limitFailure) {
      handleFailure(limitFailure);
      return;
    }
    int attemptMicros = (int) Math.min(NANOSECONDS.toMicros(ageNanos), Integer.MAX_VALUE);
    Contention contention =
        conflictCount == 0
            ? Contention.NONE
            : new Contention(conflictCount, firstSnapshot, attemptMicros);
    commit.commitWithReads(attempt.getSnapshot(), ageNanos, reads, contention, selectRetryRead());
  }

  /** The values of the written keys help only if the retry is likely to read nothing else. */
  private RetryRead selectRetryRead() {
    if (attemptCount >= options.maxAttemptCount()
        || attempt.writes.getSizeBytes() > RetryRead.MAX_TRANSACTION_BYTES
        || !attempt.reads.isCoveredBy(attempt.writes)) {
      return RetryRead.NONE;
    }
    return snapshotPolicy.isFreshEnough() ? RetryRead.AT_LEAST : RetryRead.FRESH;
  }

  private void retryAfterAbort(Outcome outcome) {
    if (outcome.verdict() != Verdict.CONFLICT) {
      String detail =
          "the writes since snapshot="
              + new Position(attempt.getSnapshot())
              + " are no longer known";
      handleFailure(new NotAppliedException(Reason.SNAPSHOT_TOO_OLD, null, detail));
      return;
    }
    conflictCount++;
    lastConflictKey = attempt.reads.findKey(outcome.causeHash());
    if (canRetry()) {
      retryTransaction();
    } else {
      String detail = "a concurrent transaction wrote the key; attemptCount=" + attemptCount;
      handleFailure(new NotAppliedException(Reason.CONFLICT, lastConflictKey, detail));
    }
  }

  /**
   * An older transaction has reserved the key. If all that wait for it retried at once, each commit
   * would cost one attempt per contender.
   */
  private long drawBackoffNanos() {
    long attemptNanos = session.core.environment.getNanoTime() - attempt.getFirstReadNanos();
    int shift = Math.min(++backoffCount, MAX_BACKOFF_SHIFT);
    long maxNanos = Math.min(Math.max(attemptNanos, 1) << shift, MAX_BACKOFF_NANOS);
    return session.core.environment.getRandom().nextLong(maxNanos / 2, maxNanos);
  }

  private boolean canRetry() {
    return attemptCount < options.maxAttemptCount()
        && session.core.environment.getNanoTime() < deadlineNanos;
  }

  /**
   * A retry often decides to write nothing, and a barrier now is cheaper than a validation then.
   */
  private void retryTransaction() {
    session.core.counters.retries.increment();
    snapshotPolicy.avoidValidation();
    attemptCount++;
    Attempt failedAttempt = attempt;
    failedAttempt.recordResult(/* isSuccessful= */ false);
    attempt = new Attempt(this, nextDelayNanos);
    if (conflictReply != null) {
      attempt.acceptPrefetchedValues(
          conflictReply.snapshot(), failedAttempt.writes.getMutations(), conflictReply.values());
    }
    conflictReply = null;
    nextDelayNanos = 0;
    startAttempt();
  }

  private void returnWithoutWrites(long snapshot) {
    if (functionError != null) {
      result.completeExceptionally(functionError);
    } else if (idempotencyRecord != null) {
      IdempotencyRecords.completeRepeat(
          requireNonNull(options.idempotencyKey()), idempotencyRecord, attemptCount, result);
    } else {
      completeTransaction(Kind.READ_ONLY, snapshot);
    }
  }

  private void completeTransaction(Kind kind, long position) {
    attempt.recordResult(/* isSuccessful= */ true);
    result.complete(
        new TransactionResult<T>(
            kind,
            functionValue,
            new Position(position),
            attemptCount,
            kind == Kind.COMMITTED ? attempt.writes.getStoredResult() : null));
  }
}
