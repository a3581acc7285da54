package io.sealstore.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.ReadMode;
import io.sealstore.client.Retry;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.IdempotencyRecord.RefusalCause;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs attempts until one commits or is validated (rule 10), or the transaction fails. */
final class TransactionRunner<T extends @Nullable Object>
    implements TransactionContext, FunctionRun.Listener, Commit.Listener, Validation.Listener {
  /**
   * A function that takes this fraction of the timeout never runs on values that may be superseded.
   */
  private static final int FIRST_CHANGE_TIMEOUT_DIVISOR = 16;

  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private final SnapshotPolicy snapshotPolicy;

  /** Null if the caller runs and commits a single attempt itself. */
  private final @Nullable Function<AsyncTransaction, CompletionStage<T>> function;

  private final CompletableFuture<TransactionResult<T>> result = new CompletableFuture<>();
  private Attempt attempt = new Attempt(this);
  private FunctionRun<T> run;

  /** Null until an attempt has conflicted. */
  private @Nullable Contender contender;

  private List<Retry> retries = List.of();

  /** From the first read of the last attempt to its commit request. */
  private long attemptNanos;

  private final @Nullable KeyedCall<T> keyedCall;
  private @Nullable CommitReply conflictReply;

  /** The future that the caller can complete. */
  private volatile CompletableFuture<?> callerResult = result;

  private boolean isReadOnly;
  private boolean hasRequestedFirstChange;

  /** Whether the attempt runs at the first change of its reads, and another has followed. */
  private boolean isAttemptSuperseded;

  TransactionRunner(
      Session session,
      TransactionOptions options,
      @Nullable Function<AsyncTransaction, CompletionStage<T>> function) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = session.computeDeadlineNanos(options);
    this.snapshotPolicy = new SnapshotPolicy(session, options);

    this.function = function;
    IdempotencyKey key = options.idempotencyKey();
    this.keyedCall =
        key == null
            ? null
            : new KeyedCall<T>(session, options, key, deadlineNanos, () -> retries, result);
    this.run = new FunctionRun<>(attempt, keyedCall, this, result);
    prepareLastAttempt();
  }

  /** The caller sees each value as it is read, so no later validation could make it current. */
  static AsyncTransaction beginSingleAttempt(Session session, TransactionOptions options) {
    ReadMode readMode = options.readMode() == ReadMode.STALE ? ReadMode.STALE : ReadMode.BARRIER;
    TransactionOptions singleOptions = options.withMaxAttemptCount(1).withReadMode(readMode);
    return new ReadWriteView(
        new TransactionRunner<@Nullable Void>(session, singleOptions, null).attempt);
  }

  CompletableFuture<TransactionResult<T>> startTransaction() {
    if (keyedCall != null) {
      return bindCallerResult(
          keyedCall.startCall(
              /* hasFixedId= */ false, this::startAttempt, this::finishAsDuplicate, result));
    }
    if (function instanceof BlockingStage.Starter) {
      startAttempt(); // This uses no state of the session, and saves a wake-up of each thread.
    } else {
      session.dispatcher.dispatchTask(this::startAttempt, result);
    }
    return result;
  }

  /** Starts a call whose function cannot write. */
  CompletableFuture<TransactionResult<T>> startReadOnly() {
    isReadOnly = true;
    return startTransaction();
  }

  /** Returns {@code future}, whose completion keeps this transaction from starting a commit. */
  <R> CompletableFuture<R> bindCallerResult(CompletableFuture<R> future) {
    callerResult = future;
    return future;
  }

  @Override
  public boolean isAbandoned() {
    return callerResult.isDone();
  }

  @Override
  public Session getSession() {
    return session;
  }

  @Override
  public TransactionOptions getOptions() {
    return options;
  }

  @Override
  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public SnapshotPolicy getSnapshotPolicy() {
    return snapshotPolicy;
  }

  @Override
  public CompletableFuture<Position> commitSingleAttempt() {
    if (function != null) {
      throw new IllegalStateException("runTransaction commits when its function returns");
    }
    attempt.writes.rejectStoredResult();
    run.endFunction(null, null);
    return bindCallerResult(result.thenApply(TransactionResult::position));
  }

  @Override
  public void handleOutcome(CommitReply reply) {
    Outcome outcome = reply.outcome();
    if (contender != null) {
      contender.finishAttempt(reply);
    }
    if (keyedCall != null && outcome.isPastDeadline()) {
      keyedCall.handlePastDeadline();
      return;
    }
    switch (outcome.verdict()) {
      case COMMITTED -> completeTransaction(Kind.COMMITTED, outcome.position());
      case OUT_OF_BOUNDS, MEMORY_FULL ->
          handleFailure(Commit.createCounterFailure(attempt.writes, outcome));
      case CANCELLED ->
          handleFailure(
              new NotAppliedException(Reason.CANCELLED, null, "the log cancelled the record"));
      default -> {
        // A position from the log is already the session's known position.
        if (!reply.isFromLog() && outcome.verdict() == Verdict.CONFLICT) {
          snapshotPolicy.preferPosition(outcome.position());
        }
        conflictReply = reply.values().isEmpty() ? null : reply;
        retryAfterAbort(outcome, /* isCommitConflict= */ true);
      }
    }
  }

  @Override
  public void handleFailure(RuntimeException failure) {
    if (contender != null) {
      contender.abandonTurn();
    }
    if (failure instanceof NotAppliedException notApplied
        && notApplied.getReason() == Reason.SNAPSHOT_TOO_OLD
        && canRetry()) {
      snapshotPolicy.requireBarrier();
      retryTransaction(new Retry(Retry.Cause.SNAPSHOT_TOO_OLD, Optional.empty()));
    } else if (keyedCall != null
        && failure instanceof NotAppliedException refusal
        && refusal.getReason() == Reason.QUOTA_EXCEEDED) {
      // The refused read has included the key, and a repeat needs no quota.
      keyedCall.lookUpOutcome(() -> keyedCall.failCall(failure, attempt.writes));
    } else if (keyedCall != null) {
      keyedCall.failCall(failure, attempt.writes);
    } else {
      result.completeExceptionally(Failures.addRetries(failure, retries));
    }
  }

  /**
   * A caller that limits the attempts gets none that is likely to be wasted. A key with a lifetime
   * needs the time of a served snapshot.
   */
  @Override
  public boolean mayReuseWrites() {
    return retries.isEmpty()
        && (keyedCall == null || keyedCall.key.deadline().isPresent())
        && options.readMode() == ReadMode.OPTIMISTIC
        && options.maxAttemptCount() == Integer.MAX_VALUE;
  }

  @Override
  public long prefetchState() {
    return result.getNumberOfDependents()
        + snapshotPolicy.getPassedMillis()
        + attempt.getSnapshot()
        + (run.getError() == null ? 0 : 1)
        + (function instanceof BlockingStage.Starter ? 1 : 0);
  }

  @Override
  public void limitStageWait() {
    run.limitStageWait();
  }

  @Override
  public void handleValidation(long barrierSnapshot, Outcome outcome) {
    snapshotPolicy.acceptBarrierSnapshot(barrierSnapshot);
    session.advanceKnownPosition(barrierSnapshot);
    if (outcome.verdict() == Verdict.COMMITTED) {
      returnWithoutWrites(barrierSnapshot);
    } else {
      retryAfterAbort(outcome, /* isCommitConflict= */ false);
    }
  }

  /** As in any repeat, the function starts, its reads fail, and its outcome is ignored. */
  private void finishAsDuplicate(TransactionResult<T> duplicate) {
    attempt.endAttempt();
    // Only the thread of a blocking call runs its function, and that stops at the result.
    var unused =
        CompletableFuture.completedFuture(new ReadWriteView(attempt))
            .thenApply(requireNonNull(function))
            .<Boolean>thenCompose(stage ->
                stage instanceof BlockingStage
                    ? stage.thenApply(value -> true)
                    : CompletableFuture.completedFuture(true))
            .handle((value, error) -> result.complete(duplicate));
  }

  private void startAttempt() {
    run.startFunction(requireNonNull(function));
  }

  @Override
  public void handleFunctionEnd() {
    attempt.endAttempt();
    NotAppliedException readFailure = attempt.getFailure();
    boolean isCommit =
        run.getError() == null && run.getKeyOutcome() == null && !attempt.writes.isEmpty();
    if (isAttemptSuperseded) {
      session.firstChangeBackoff.recordResult(/* isHit= */ !isCommit);
    }
    if (readFailure != null) {
      handleFailure(readFailure);
    } else if (isCommit && attempt.needsBarrierForExpiry() && canRetry()) {
      snapshotPolicy.requireBarrier();
      retryTransaction(new Retry(Retry.Cause.UNVALIDATED_READS, Optional.empty()));
    } else if (isCommit) {
      commitAttempt();
    } else {
      if (contender != null) {
        contender.declineTurn();
      }
      finishWithoutWrites();
    }
  }

  private void finishWithoutWrites() {
    if (!attempt.hasSnapshot()) {
      finishWithoutReads();
    } else if (snapshotPolicy.isFreshEnough()) {
      returnWithoutWrites(attempt.getSnapshot());
    } else if (!attempt.hasUntrackedReads() && attempt.reads.isWithinLimit()) {
      session.counters.validations.increment();
      session.dispatcher.submitRequest(
          new Validation(attempt, attempt.reads.createReadSet(), this));
    } else {
      retryTransaction(new Retry(Retry.Cause.UNVALIDATED_READS, Optional.empty()));
    }
  }

  /** The position of a result is as current as that of a snapshot would have been. */
  private void finishWithoutReads() {
    long minimumPosition = Math.max(session.getKnownPosition(), options.minimumPosition().value());
    if (run.getError() != null || snapshotPolicy.isFreshEnough()) {
      returnWithoutWrites(snapshotPolicy.selectUnreadPosition(minimumPosition));
      return;
    }
    var unused =
        new LatestPositionRead(session, options, deadlineNanos, minimumPosition)
            .startRequest()
            .handle((position, failure) -> {
              if (failure == null) {
                returnWithoutWrites(position.value());
              } else {
                result.completeExceptionally(failure);
              }
              return null;
            });
  }

  private void commitAttempt() {
    commitAttempt(attempt.hasSnapshot() ? attempt.getSnapshot() : RecentPosition.NO_POSITION);
  }

  private void commitAttempt(long snapshot) {
    FenceCheck fenceCheck = keyedCall == null ? null : keyedCall.getFenceCheck();
    if (fenceCheck == null) {
      sendCommit(snapshot);
      return;
    }
    fenceCheck.checkSnapshot(
        snapshot,
        () -> sendCommit(snapshot),
        failure -> {
          getContender().abandonTurn();
          requireNonNull(keyedCall).failCall(failure, attempt.writes);
        });
  }

  private void sendCommit(long snapshot) {
    var contention = new Contention(getReservationId(), !canRetry());
    var commit =
        new Commit(session, options, deadlineNanos, attempt.writes, contention, keyedCall, this);
    if (!attempt.hasSnapshot()) {
      commit.commitWithConditions(List.of(), /* isBarrierFirst= */ false);
      return;
    }
    attemptNanos = session.environment.getNanoTime() - attempt.getFirstReadNanos();
    ReadSet reads;
    try {
      reads = attempt.reads.createReadSet();
    } catch (IllegalArgumentException limitFailure) {
      handleFailure(limitFailure);
      return;
    }
    if (keyedCall != null && attempt.getSnapshotTime().passedMillis() != 0) {
      keyedCall.recordStart(
          RecentPosition.PassedTime.ofRead(attempt.getSnapshotTime(), attempt.getSnapshot()));
    }
    hasRequestedFirstChange = prefersFirstChange();
    if (hasRequestedFirstChange) {
      commit.preferFirstChange();
    }
    commit.commitWithReads(
        attempt.getLogId(),
        snapshot,
        attemptNanos,
        reads,
        attempt.reads.hasUnpurgedRecord(),
        selectRetryRead());
  }

  /** The values of the written keys help only if the retry is likely to read nothing else. */
  private RetryRead selectRetryRead() {
    if (!canRetry()
        || attempt.writes.getSizeBytes() > RetryRead.MAX_TRANSACTION_BYTES
        || !attempt.reads.isCoveredBy(attempt.writes)) {
      return RetryRead.NONE;
    }
    return snapshotPolicy.isFreshEnough() ? RetryRead.AT_LEAST : RetryRead.FRESH;
  }

  /**
   * A retry that sees the write that it has lost to often writes nothing, and is then done. On the
   * newest values, a slow one would compete again whenever that write has been undone meanwhile.
   */
  private boolean prefersFirstChange() {
    long functionNanos = attempt.getFirstReadNanos() + attemptNanos - attempt.getSnapshotNanos();
    return options.maxAttemptCount() == Integer.MAX_VALUE
        && functionNanos < options.timeout().toNanos() / FIRST_CHANGE_TIMEOUT_DIVISOR
        && !session.firstChangeBackoff.isSkipping();
  }

  /** Returns whether the conflict has brought the values of a first change that another follows. */
  private boolean hasSupersededValues() {
    return hasRequestedFirstChange
        && conflictReply != null
        && conflictReply.snapshot() < conflictReply.outcome().position();
  }

  private void retryAfterAbort(Outcome outcome, boolean isCommitConflict) {
    if (outcome.verdict() != Verdict.CONFLICT) {
      String detail =
          "the writes since snapshot="
              + new Position(attempt.getSnapshot())
              + " are no longer known";
      handleFailure(new NotAppliedException(Reason.SNAPSHOT_TOO_OLD, null, detail));
      return;
    }
    Key conflictKey =
        outcome.isExpired()
            ? attempt.reads.getFirstExpiringKey()
            : attempt.reads.findKey(outcome.causeHash());
    var retry =
        new Retry(
            outcome.isReserved() ? Retry.Cause.RESERVED : Retry.Cause.CONFLICT,
            Optional.ofNullable(ReadTracker.toCallerKey(conflictKey)));
    Contender contender = getContender();
    contender.recordReadDelay(attempt, attemptNanos);
    // The turn of a slow client delays all others, so it first checks whether it still has to
    // write.
    boolean needsTurn = contender.recordConflict(outcome, attemptNanos) && !hasSupersededValues();
    if (outcome.isReserved() && (!attempt.hasSnapshot() || !canRetry())) {
      // No write has invalidated this attempt, so its record is sent again.
      contender.awaitTurn(
          ReadSet.EMPTY,
          attempt.writes,
          0,
          conflictKey,
          position -> commitAttempt(),
          this::handleFailure);
    } else if (needsTurn && isCommitConflict && canRetry()) {
      conflictReply = null;
      contender.retryInTurn(
          attempt, attemptNanos, conflictKey, () -> retryTransaction(retry), this::handleFailure);
    } else if (canRetry()) {
      retryTransaction(retry);
    } else if (isCommitConflict && isIdempotencyRecord(conflictKey)) {
      lookUpDuplicate(() ->
          contender.awaitTurn(
              attempt.reads.createReadSet(),
              attempt.writes,
              0,
              null,
              position -> requireNonNull(keyedCall).findUnusedSnapshot(this::validateCallerReads),
              this::handleFailure));
    } else {
      String detail =
          (outcome.isExpired()
                  ? "a record that the transaction read has expired"
                  : "a concurrent transaction wrote the key")
              + "; attemptCount="
              + (retries.size() + 1);
      handleFailure(new NotAppliedException(Reason.CONFLICT, retry.key().orElse(null), detail));
    }
  }

  private boolean isIdempotencyRecord(@Nullable Key key) {
    return keyedCall != null && keyedCall.recordKey.equals(key);
  }

  /**
   * A fence that does not end the call changes nothing that the function has read. The last attempt
   * commits at {@code keySnapshot}, where its key is unused, if its other reads still hold there.
   */
  private void validateCallerReads(long keySnapshot) {
    ReadSet reads = attempt.reads.createReadSet();
    long recordHash = requireNonNull(keyedCall).recordKey.getHash();
    long[] callerHashes =
        Arrays.stream(reads.keyHashes()).filter(hash -> hash != recordHash).toArray();
    var listener =
        new Validation.Listener() {
          @Override
          public void handleValidation(long barrierSnapshot, Outcome outcome) {
            if (outcome.verdict() == Verdict.COMMITTED) {
              commitAttempt(keySnapshot);
            } else {
              retryAfterAbort(outcome, /* isCommitConflict= */ false);
            }
          }

          @Override
          public void handleFailure(RuntimeException failure) {
            TransactionRunner.this.handleFailure(failure);
          }
        };
    session.dispatcher.submitRequest(
        new Validation(
            attempt,
            new ReadSet(callerHashes, reads.ranges(), reads.optionalValidity()),
            listener));
  }

  /** Completes this transaction as a repeat, or runs {@code onUnused} if its key is unused. */
  private void lookUpDuplicate(Runnable onUnused) {
    var unused = result.whenComplete((value, failure) -> getContender().abandonTurn());
    requireNonNull(keyedCall).lookUpOutcome(onUnused);
  }

  private Contender getContender() {
    if (contender == null) {
      contender = new Contender(session, options, deadlineNanos);
    }
    return contender;
  }

  private long getReservationId() {
    return contender == null ? Contention.NO_RESERVATION : contender.getReservationId();
  }

  private boolean canRetry() {
    return retries.size() + 1 < options.maxAttemptCount();
  }

  /** No retry can follow a failed or impossible validation, so the last attempt needs none. */
  private void prepareLastAttempt() {
    if (!canRetry()) {
      snapshotPolicy.avoidValidation();
    }
  }

  /**
   * A retry often decides to write nothing, and a barrier now is cheaper than a validation then.
   */
  private void retryTransaction(Retry retry) {
    if (session.environment.getNanoTime() >= deadlineNanos) {
      session.dispatcher.recordTimeout();
      String detail = "the deadline has passed; the last attempt ended with " + retry.cause();
      handleFailure(new NotAppliedException(Reason.TIMEOUT, retry.key().orElse(null), detail));
      return;
    }
    session.counters.retries.increment();
    snapshotPolicy.startRetry(getReservationId());
    retries = AppendLists.appendAll(retries, List.of(retry));
    prepareLastAttempt();
    Attempt failedAttempt = attempt;
    failedAttempt.recordResult(/* isSuccessful= */ false);
    attempt = new Attempt(this);
    if (contender != null) {
      contender.startAttempt(attempt);
    }
    run = new FunctionRun<>(attempt, keyedCall, this, result);
    isAttemptSuperseded = hasSupersededValues();
    if (conflictReply != null) {
      attempt.acceptPrefetchedValues(failedAttempt.writes, conflictReply);
      if (!hasRequestedFirstChange) {
        session.firstChangeBackoff.countSkip();
      }
    }
    conflictReply = null;
    startAttempt();
  }

  private void returnWithoutWrites(long snapshot) {
    Throwable error = run.getError();
    VersionedValue keyOutcome = run.getKeyOutcome();
    Runnable report =
        error == null
            ? () -> completeTransaction(Kind.READ_ONLY, snapshot)
            : () ->
                result.completeExceptionally(
                    isReadOnly ? error : Failures.wrapOutcomeOfOtherCall(error));
    if (keyedCall == null) {
      report.run();
    } else if (error != null) {
      keyedCall.refuseRequest(RefusalCause.EXCEPTION, null, report);
    } else if (keyOutcome != null) {
      String detail = "the idempotency key has been deleted since the snapshot";
      keyedCall.acceptOutcome(
          keyOutcome,
          () -> handleFailure(new NotAppliedException(Reason.SNAPSHOT_TOO_OLD, null, detail)));
    } else {
      keyedCall.refuseRequest(RefusalCause.NO_WRITES, attempt.writes.getStoredResult(), report);
    }
  }

  private void completeTransaction(Kind kind, long position) {
    attempt.recordResult(/* isSuccessful= */ true);
    result.complete(
        new TransactionResult<T>(
            kind,
            run.getValue(),
            new Position(position),
            retries,
            kind == Kind.COMMITTED ? attempt.writes.getStoredResult() : null));
  }
}
