package io.sealstore.client.internal.transaction;

import static io.sealstore.client.internal.transaction.RecentPosition.NO_POSITION;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.FailedPrecondition;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.Retry;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits fixed writes if preconditions hold, which the readers compare. */
final class ConditionalCommit implements Commit.Listener {
  private static final Set<Reason> LOST_ATTEMPT_REASONS =
      EnumSet.of(
          Reason.CONDITION_FAILED, Reason.CONFLICT, Reason.CANCELLED, Reason.SNAPSHOT_TOO_OLD);

  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;

  /** Has the id and origin position that the caller has fixed, or is null. */
  private final PrintableIds.@Nullable ParsedId fixedId;

  /** The caller's id, if it is from an exception and not for a new commit. */
  private final @Nullable String earlierCommitId;

  /** That the idempotency key is unused, if there is one, and then the preconditions. */
  private List<Condition> conditions;

  private final WriteBuffer writes = new WriteBuffer();
  private final CompletableFuture<TransactionResult<@Nullable Void>> result =
      new CompletableFuture<>();
  private final @Nullable KeyedCall<@Nullable Void> keyedCall;
  private final Contender contender;
  private final List<Retry> retries = new ArrayList<>();
  private Retry.Cause lastCause = Retry.Cause.CONFLICT;
  private long lastCauseHash;
  private boolean hasLostToExpiry;
  private ReadTime lastTime = ReadTime.NONE;

  /** Whether the preconditions are the reads of an attempt that the caller can run again. */
  private boolean isAttempt;

  private long readLogId = LogIds.NONE;

  /** Whether the caller of a fixed id runs further attempts, and closes the key itself. */
  private boolean isRetriedByCaller;

  /** The position after which a fence of the key ends the call, once that is known. */
  private long startPosition = NO_POSITION;

  private boolean hasSentCommit;

  /** The future that the caller can complete. */
  private volatile CompletableFuture<?> callerResult = result;

  /** Whether the log has decided the fixed id, so that another attempt would get that verdict. */
  private boolean isFixedIdDecided;

  ConditionalCommit(
      Session session,
      TransactionOptions options,
      @Nullable String transactionId,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer) {
    List<PrintableIds.ParsedId> ids =
        transactionId == null
            ? List.of()
            : PrintableIds.listRecordIds(transactionId).stream()
                .map(PrintableIds::parseId)
                .toList();
    this.session = session;
    this.options = options;
    this.deadlineNanos = session.computeDeadlineNanos(options);
    this.contender = new Contender(session, options, deadlineNanos);
    Limits.checkLimit("conditionCount", preconditions.size(), Limits.MAX_TRANSACTION_KEYS);
    writer.accept(writes);
    if (writes.isEmpty()) {
      throw new IllegalArgumentException("the writer of a conditional transaction wrote nothing");
    }
    IdempotencyKey key = addFingerprint(options.idempotencyKey(), writes);
    this.keyedCall =
        key == null
            ? null
            : new KeyedCall<@Nullable Void>(
                session, options, key, deadlineNanos, () -> retries, result);
    this.conditions = new ArrayList<>(preconditions.size() + 1);
    if (key != null) {
      conditions.add(Commit.createUnusedCondition(IdempotencyRecord.createKey(key.name())));
    }
    for (Precondition precondition : preconditions) {
      conditions.add(precondition.getCondition());
    }
    if (keyedCall == null) {
      writes.rejectStoredResult();
    } else {
      keyedCall.putRecord(writes);
    }
    Condition.checkLimits(conditions, writes.getSizeBytes());
    writes.seal();
    boolean isSingleUse =
        ids.size() == 1
            && PrintableIds.splitId(requireNonNull(transactionId)).size() == 1
            && ids.get(0).cancellation().id().isSingleUse();
    this.fixedId =
        isSingleUse
            ? ids.get(0).withFingerprint(Fingerprints.hashCommit(conditions, writes))
            : null;
    this.earlierCommitId = isSingleUse ? null : transactionId;
    if (fixedId != null) {
      startPosition = fixedId.cancellation().originPosition();
    }
  }

  CompletableFuture<TransactionResult<@Nullable Void>> startCommit() {
    if (earlierCommitId != null) {
      // Without a fingerprint, its verdict could be that of another request.
      return CompletableFuture.failedFuture(
          new OutcomeUnknownException(
              earlierCommitId,
              "the id is that of an earlier commit, which is not sent again; resolve its outcome"));
    }
    CompletableFuture<TransactionResult<@Nullable Void>> confirmedResult =
        fixedId == null
            ? result
            : new FixedIdConfirmation(session, options, deadlineNanos, fixedId, writes)
                .confirmResult(result, () -> isFixedIdDecided);
    if (keyedCall == null) {
      session.dispatcher.dispatchTask(this::checkCallerPositions, result);
    } else {
      confirmedResult =
          keyedCall.startCall(
              fixedId != null, this::checkCallerPositions, result::complete, confirmedResult);
    }
    callerResult = confirmedResult;
    return confirmedResult;
  }

  @Override
  public boolean isAbandoned() {
    return callerResult.isDone();
  }

  /**
   * Makes the preconditions the reads of an attempt in the log {@code logId}. If they are outdated,
   * no refusal is stored, because the caller runs its function again. A fence after {@code
   * firstTransactionId} ends all attempts of that call.
   */
  ConditionalCommit asAttempt(long logId, @Nullable String firstTransactionId) {
    isAttempt = true;
    readLogId = logId;
    if (firstTransactionId != null
        && fixedId != null
        && keyedCall != null
        && !keyedCall.key.storesRefusal()) {
      isRetriedByCaller = true;
      long firstPosition = PrintableIds.parseCancellation(firstTransactionId).originPosition();
      startPosition = Math.min(startPosition, firstPosition);
    }
    return this;
  }

  /** Starts a commit that ends the turn of {@code reservationId}. */
  CompletableFuture<TransactionResult<@Nullable Void>> startCommitInTurn(long reservationId) {
    contender.adoptTurn(reservationId);
    return startCommit();
  }

  @Override
  public void handleOutcome(CommitReply reply) {
    Outcome outcome = reply.outcome();
    lastTime = reply.time();
    isFixedIdDecided = fixedId != null && reply.isFromLog();
    if (outcome.isCommitOfOtherRequest()) {
      contender.finishAttempt(reply);
      handleFailure(FixedIdConfirmation.createReuseFailure(outcome));
      return;
    }
    if (keyedCall != null && outcome.isPastDeadline()) {
      contender.finishAttempt(reply);
      keyedCall.handlePastDeadline();
      return;
    }
    List<Mismatch> mismatches = acceptUnusedKey(reply.mismatches());
    if (mismatches.isEmpty() && !reply.mismatches().isEmpty()) {
      handleFence(reply);
      return;
    }
    if (!reply.isFromLog() && !mismatches.stream().allMatch(this::isOutdatedRead)) {
      contender.declineTurn();
    }
    contender.finishAttempt(reply);
    switch (outcome.verdict()) {
      case COMMITTED ->
          result.complete(
              new TransactionResult<>(
                  Kind.COMMITTED,
                  null,
                  new Position(outcome.position()),
                  retries,
                  writes.getStoredResult()));
      case OUT_OF_BOUNDS, MEMORY_FULL ->
          handleFailure(Commit.createCounterFailure(writes, outcome));
      default -> {
        hasLostToExpiry = outcome.isExpired();
        lastCauseHash = hasLostToExpiry ? lastTime.firstExpiringHash() : outcome.causeHash();
        lastCause =
            outcome.verdict() == Verdict.CONFLICT
                ? Retry.Cause.CONFLICT
                : Retry.Cause.SNAPSHOT_TOO_OLD;
        if (!mismatches.isEmpty()) {
          handleMismatches(mismatches);
        } else if (isFixedIdDecided && outcome.verdict() == Verdict.CANCELLED) {
          handleFailure(
              new NotAppliedException(Reason.CANCELLED, null, "the log cancelled the record"));
        } else if (outcome.verdict() != Verdict.CONFLICT
            || !contender.recordConflict(outcome, /* attemptNanos= */ 0)) {
          retryOrFail();
        } else if (outcome.isReserved() && mustCallerQueue()) {
          retries.add(new Retry(Retry.Cause.RESERVED, Optional.ofNullable(findConflictKey())));
          failWithConflict();
        } else if (outcome.isReserved()) {
          awaitTurn(this::sendCommit); // No attempt was lost to a write.
        } else if (canRetry()) {
          awaitTurn(this::retryOrFail);
        } else {
          retryOrFail();
        }
      }
    }
  }

  @Override
  public void handleFailure(RuntimeException failure) {
    contender.abandonTurn();
    Reason reason = failure instanceof NotAppliedException refusal ? refusal.getReason() : null;
    if (keyedCall == null) {
      reportFailure(failure);
    } else if (reason == Reason.DISK_FULL
        || reason == Reason.MEMORY_FULL
        || reason == Reason.QUOTA_EXCEEDED) {
      // The gateway checks the capacity before the key, and a repeat needs none.
      keyedCall.lookUpOutcome(() -> reportFailure(failure));
    } else if (isRetriedByCaller && LOST_ATTEMPT_REASONS.contains(reason)) {
      reportFailure(failure); // A fence would end the caller's next attempt.
    } else if (isAttempt
        && keyedCall.key.storesRefusal()
        && LOST_ATTEMPT_REASONS.contains(reason)) {
      keyedCall.failAttempt(failure);
    } else {
      keyedCall.failCall(failure, writes);
    }
  }

  private void reportFailure(RuntimeException failure) {
    result.completeExceptionally(Failures.addRetries(failure, retries));
  }

  /**
   * The conditions are no part of it, because a repeat may have read the first commit's versions.
   */
  private static @Nullable IdempotencyKey addFingerprint(
      @Nullable IdempotencyKey key, WriteBuffer writes) {
    return key == null || key.fingerprint().isPresent() || !key.allowsDefaultFingerprint()
        ? key
        : key.withFingerprintHash(Fingerprints.hashWrites(writes));
  }

  /** Updates the condition on the idempotency key if that is unused, and returns the rest. */
  private List<Mismatch> acceptUnusedKey(List<Mismatch> mismatches) {
    if (keyedCall == null
        || mismatches.isEmpty()
        || mismatches.get(0).index() != 0
        || IdempotencyRecord.isOutcome(mismatches.get(0).record())) {
      return mismatches;
    }
    VersionedValue record = mismatches.get(0).record();
    Key key = conditions.get(0).key();
    // A request that was sent keeps the list.
    conditions = new ArrayList<>(conditions);
    conditions.set(
        0,
        record.isPresent()
            ? Condition.ofVersion(key, record.version())
            : Commit.createUnusedCondition(key));
    return mismatches.subList(1, mismatches.size());
  }

  /** Only a fence that follows the call's start ends it. Another costs no attempt and no turn. */
  private void handleFence(CommitReply reply) {
    if (reply.isFromLog()) {
      contender.finishAttempt(reply);
    }
    KeyedCall<?> call = requireNonNull(keyedCall);
    VersionedValue record = reply.mismatches().get(0).record();
    boolean isAfterStart =
        startPosition != NO_POSITION && (!record.isPresent() || record.version() > startPosition);
    if (fixedId == null && record.isPresent() && call.isUnidentified()) {
      contender.abandonTurn();
      call.reportStoredFence();
    } else if (isAfterStart && (fixedId == null || isRetriedByCaller)) {
      if (record.isOmitted() || !record.isPresent()) {
        advanceStart(call);
      } else {
        endCall(call, new KeyWrittenException(startPosition, record.version()));
      }
    } else if (isAfterStart || isFixedIdDecided) {
      cancelFixedId(call, record);
    } else {
      if (startPosition == NO_POSITION && call.getFenceCheck() != null) {
        conditions = new ArrayList<>(conditions);
        conditions.set(0, Commit.createUnusedCondition(call.recordKey));
      }
      lastCauseHash = conditions.get(0).getCauseHash();
      var conflict = new Outcome(Verdict.CONFLICT, reply.snapshot(), lastCauseHash);
      if (contender.recordConflict(conflict, /* attemptNanos= */ 0)) {
        awaitTurn(this::sendCommit);
      } else {
        sendCommit();
      }
    }
  }

  /** The conflict table has the position of the key's last write, and outlasts old versions. */
  private void advanceStart(KeyedCall<?> call) {
    var start = CompletableFuture.completedFuture(new Position(startPosition));
    requireNonNullElseGet(
            call.getFenceCheck(),
            () -> new FenceCheck(session, options, deadlineNanos, call.recordKey, start))
        .validateKey(
            position -> {
              startPosition = position;
              if (isFixedIdDecided) {
                failWithConflict();
              } else {
                sendCommit();
              }
            },
            failure -> endCall(call, failure));
  }

  private void endCall(KeyedCall<?> call, RuntimeException failure) {
    contender.abandonTurn();
    call.failCall(failure, writes);
  }

  private void cancelFixedId(KeyedCall<?> call, VersionedValue record) {
    if (record.isOmitted()) {
      String detail = "the writes since the transaction id are no longer known; use a new id";
      handleFailure(new NotAppliedException(Reason.SNAPSHOT_TOO_OLD, null, detail));
      return;
    }
    String detail = "a call with the same idempotency key has ended without a commit; use a new id";
    var failure = new NotAppliedException(Reason.CANCELLED, null, detail);
    if (call.key.storesRefusal()
        || call.getRequestKey().hasDeadline()
        || (record.isPresent() && record.version() <= startPosition)) {
      // Closing the key distinguishes its expiry from a fence, and cancels the earlier ids.
      handleFailure(failure);
    } else {
      // That fence has cancelled the earlier ids too, and another would cancel later ones.
      contender.abandonTurn();
      reportFailure(failure);
    }
  }

  /**
   * Only a reader knows whether a restore has omitted the caller's minimum position. And it would
   * wait for the position of a condition that the log has not reached, with the commit in flight.
   */
  private void checkCallerPositions() {
    long knownPosition =
        Math.max(
            session.getKnownPosition(),
            fixedId == null ? 0 : fixedId.cancellation().originPosition());
    if (options.minimumPosition().value() == 0 && findConditionAbove(knownPosition) == null) {
      sendCommit();
      return;
    }
    var unused =
        new LatestPositionRead(session, options, deadlineNanos, /* minimumPosition= */ 0)
            .startRequest()
            .handle((position, failure) -> {
              if (failure == null) {
                handleLatestPosition(position);
              } else {
                handleFailure((RuntimeException) failure);
              }
              return null;
            });
  }

  private void handleLatestPosition(Position latestPosition) {
    Condition condition = findConditionAbove(latestPosition.value());
    if (condition == null) {
      sendCommit();
      return;
    }
    String detail =
        "position=%s is not of this cluster, whose log ends at latestPosition=%s"
            .formatted(condition.getMinimumPosition(), latestPosition.value());
    handleFailure(new NotAppliedException(Reason.SNAPSHOT_TOO_OLD, condition.key(), detail));
  }

  private @Nullable Condition findConditionAbove(long position) {
    for (Condition condition : conditions) {
      if (condition.getMinimumPosition() > position) {
        return condition;
      }
    }
    return null;
  }

  /**
   * The caller is likely to read again and to write, so the waiters keep their turns. A version
   * that no commit has expects no record, or makes the request a mere validation of the other
   * conditions.
   */
  private boolean isOutdatedRead(Mismatch mismatch) {
    Condition condition = conditions.get(mismatch.index());
    return condition.kind() == Condition.Kind.UNCHANGED_RANGE
        || condition.kind() == Condition.Kind.UNCHANGED_KEY
        || (condition.kind() == Condition.Kind.VERSION
            && condition.version() >= Position.pack(Layout.FIRST_OFFSET, 0));
  }

  /**
   * The holder of a key that this attempt has read is about to write it, so a turn of this commit
   * would be wasted. A caller that names the log of its reads can queue for its next attempt.
   */
  private boolean mustCallerQueue() {
    return readLogId != LogIds.NONE
        && contender.getReservationId() == Contention.NO_RESERVATION
        && findConflictKey() != null;
  }

  private void awaitTurn(Runnable onTurn) {
    contender.awaitTurn(
        lastTime.bindReads(Condition.createReadSet(conditions), contender.getReservationId()),
        writes,
        0,
        findContendedKey(),
        position -> onTurn.run(),
        this::handleFailure);
  }

  /** A reservation also refuses the write of a key without a condition. */
  private @Nullable Key findContendedKey() {
    Key conflictKey = findConflictKey();
    return conflictKey != null
        ? conflictKey
        : writes
            .streamKeys()
            .filter(
                key -> key.getHash() == lastCauseHash || key.getPartitionHash() == lastCauseHash)
            .findFirst()
            .orElse(null);
  }

  /** Only the first record is sent without the call's start, whose barrier runs beside it. */
  private void sendCommit() {
    FenceCheck fenceCheck = keyedCall == null ? null : keyedCall.getFenceCheck();
    if (fenceCheck != null && (hasSentCommit || fenceCheck.hasStart())) {
      fenceCheck.awaitStart(
          position -> {
            startPosition = position;
            sendRecord();
          },
          this::handleFailure);
    } else {
      sendRecord();
    }
  }

  private void sendRecord() {
    hasSentCommit = true;
    var contention = new Contention(contender.getReservationId(), /* isLastAttempt= */ false);
    var commit = new Commit(session, options, deadlineNanos, writes, contention, keyedCall, this);
    commit.requireLog(readLogId);
    commit.setCallStartPosition(startPosition);
    boolean isBarrierFirst = options.readMode() == ReadMode.BARRIER;
    if (fixedId == null) {
      commit.commitWithConditions(conditions, isBarrierFirst);
    } else {
      commit.commitWithFixedId(fixedId, conditions, isBarrierFirst);
    }
  }

  private void handleMismatches(List<Mismatch> mismatches) {
    Mismatch first = mismatches.get(0);
    if (keyedCall != null && first.index() == 0) {
      if (first.hasValue()) {
        keyedCall.acceptOutcome(first.record(), this::retryOrFail);
      } else {
        keyedCall.lookUpOutcome(this::retryOrFail);
      }
      return;
    }
    List<FailedPrecondition> failures = new ArrayList<>(mismatches.size());
    for (Mismatch mismatch : mismatches) {
      Key key = conditions.get(mismatch.index()).key();
      if (mismatch.record().isOmitted()) {
        var position = new Position(conditions.get(mismatch.index()).version());
        String detail = "the writes since position=" + position + " are no longer known";
        handleFailure(new NotAppliedException(Reason.SNAPSHOT_TOO_OLD, key, detail));
        return;
      }
      int index = mismatch.index() - (keyedCall == null ? 0 : 1);
      failures.add(
          new FailedPrecondition(index, key, mismatch.record().version(), createRecord(mismatch)));
    }
    handleFailure(new NotAppliedException(failures));
  }

  private Optional<VersionedRecord> createRecord(Mismatch mismatch) {
    VersionedValue stored = mismatch.record();
    return mismatch.hasValue()
        ? Optional.of(
            new VersionedRecord(
                conditions.get(mismatch.index()).key(),
                stored.value(),
                stored.version(),
                Mutation.toExpiryTime(stored.expiryMillis())))
        : Optional.empty();
  }

  /** A conflict does not prove that a condition fails, and the other write may be discarded. */
  private void retryOrFail() {
    if (canRetry()) {
      session.counters.retries.increment();
      retries.add(new Retry(lastCause, Optional.ofNullable(findConflictKey())));
      sendCommit();
    } else {
      failWithConflict();
    }
  }

  private boolean canRetry() {
    return !isFixedIdDecided && retries.size() + 1 < options.maxAttemptCount();
  }

  private void failWithConflict() {
    String detail =
        hasLostToExpiry
            ? "a compared record has expired"
            : "a concurrent write followed the comparison";
    handleFailure(new NotAppliedException(Reason.CONFLICT, findConflictKey(), detail));
  }

  private @Nullable Key findConflictKey() {
    // The record of the idempotency key is not the caller's.
    return conditions.stream()
        .skip(keyedCall == null ? 0 : 1)
        .filter(condition -> condition.getCauseHash() == lastCauseHash)
        .map(Condition::key)
        .findFirst()
        .orElse(null);
  }
}
