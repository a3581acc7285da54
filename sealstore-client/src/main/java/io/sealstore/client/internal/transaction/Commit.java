package io.sealstore.client.internal.transaction;

import static io.sealstore.client.internal.transaction.RecentPosition.NO_POSITION;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends one record exactly once (rule 9). If the client knows no recent released position, a
 * keyless read fetches the record's origin position first. If replay finds the snapshot too old,
 * but the readers find the reads unchanged, a second record with the readers' snapshot follows.
 */
final class Commit extends Request {
  /** Receives exactly one call. */
  interface Listener {
    /** The verdict is final and not {@code UNKNOWN}. */
    void handleOutcome(CommitReply reply);

    void handleFailure(RuntimeException failure);

    /** Returns whether the caller has completed the call's future, so that no record may follow. */
    default boolean isAbandoned() {
      return false;
    }

    /** Returns whether the commit is sent again, instead of failing, while a restore runs. */
    default boolean waitsForRestore() {
      return false;
    }

    /** See {@link Request#prefetchState}. */
    default long prefetchState() {
      return 0;
    }
  }

  /**
   * How often a last attempt is sent again for a reserved key that it has read, before it queues.
   */
  private static final int MAX_RESERVED_RESEND_COUNT = 3;

  private final Session session;
  private final Listener listener;
  private final WriteBuffer writes;
  private final Contention contention;
  private ReadSet reads = ReadSet.EMPTY;
  private boolean hasReadUnpurgedRecord;
  private long snapshot = NO_POSITION;

  /** The log of the snapshot or, without one, of the record. */
  private long logId = LogIds.NONE;

  private List<Condition> conditions = List.of();
  private boolean isBarrierFirst;
  private int reservedResendCount;
  private RetryRead retryRead = RetryRead.NONE;
  private long firstChangeMinimum;
  private @Nullable TransactionRecord record;

  /** The first record's {@code SNAPSHOT_TOO_OLD}, while its reads are being validated. */
  private @Nullable CommitReply abortReply;

  /** The position after which the idempotency key must be unwritten, if not the origin. */
  private long callStartPosition = NO_POSITION;

  /** Why a quota has refused a resubmission, whose cancellation is then sent instead. */
  private @Nullable String quotaDetail;

  private boolean isRefreshed;
  private long sendNanos;

  /** Null without an idempotency key. */
  private final @Nullable KeyedCall<?> keyedCall;

  /** The id that the caller has fixed, or null for one in a slot of the session. */
  private PrintableIds.@Nullable ParsedId fixedId;

  /** {@code writes} must be sealed. */
  Commit(
      Session session,
      TransactionOptions options,
      long deadlineNanos,
      WriteBuffer writes,
      Contention contention,
      @Nullable KeyedCall<?> keyedCall,
      Listener listener) {
    super(session, options, deadlineNanos);
    this.session = session;
    this.writes = writes;
    this.contention = contention;
    this.keyedCall = keyedCall;
    this.listener = listener;
  }

  /** Keeps the record out of every log but {@code readLogId}, in which its conditions were read. */
  void requireLog(long readLogId) {
    logId = readLogId;
  }

  void setCallStartPosition(long position) {
    callStartPosition = position;
  }

  /** See {@link CommitRequest#firstChangeMinimum}. */
  void preferFirstChange() {
    firstChangeMinimum = session.getKnownPosition();
  }

  /** Commits without reads, if {@code conditions} hold. */
  void commitWithConditions(List<Condition> conditions, boolean isBarrierFirst) {
    this.isBarrierFirst = isBarrierFirst;
    this.conditions = conditions;
    selectOrigin();
  }

  /** As {@link #commitWithConditions}, under the id and origin position of {@code cancellation}. */
  void commitWithFixedId(
      PrintableIds.ParsedId id, List<Condition> conditions, boolean isBarrierFirst) {
    this.isBarrierFirst = isBarrierFirst;
    this.conditions = conditions;
    this.fixedId = id;
    if (id.logId() == session.environment.getLogId() && !needsStartTime()) {
      sendFixedRecord(id);
    } else {
      // The keyless read shows which log the cluster has now.
      session.dispatcher.submitRequest(this);
    }
  }

  /**
   * Commits if {@code reads} are unchanged since {@code snapshot}, which was read {@code ageNanos}
   * ago.
   */
  void commitWithReads(
      long logId,
      long snapshot,
      long ageNanos,
      ReadSet reads,
      boolean hasReadUnpurgedRecord,
      RetryRead retryRead) {
    this.hasReadUnpurgedRecord = hasReadUnpurgedRecord;
    this.retryRead = retryRead;
    this.logId = logId;
    this.snapshot = snapshot;
    this.reads = reads;
    if (ageNanos < RecentPosition.MAX_ORIGIN_AGE_NANOS && !needsStartTime()) {
      sendRecord(snapshot);
    } else {
      // An origin below the client table's evicted position would make the verdict UNKNOWN.
      selectOrigin();
    }
  }

  /** Returns the first condition of a commit with a key: no write follows its origin position. */
  static Condition createUnusedCondition(Key recordKey) {
    return Condition.ofAbsenceSince(recordKey, /* position= */ Long.MAX_VALUE);
  }

  /** Returns the exception for an {@code OUT_OF_BOUNDS} or {@code MEMORY_FULL} outcome. */
  static NotAppliedException createCounterFailure(WriteBuffer writes, Outcome outcome) {
    CounterUpdate update =
        writes.getCounterUpdates().stream()
            .filter(candidate -> candidate.key().getHash() == outcome.causeHash())
            .findFirst()
            .orElse(null);
    if (update == null) {
      return new NotAppliedException(
          Reason.CANCELLED, null, "another request has used this transaction id; use a new id");
    }
    Key name = update.key().toCounterName();
    if (outcome.verdict() == Verdict.MEMORY_FULL) {
      return new NotAppliedException(
          Reason.MEMORY_FULL,
          name,
          "a reader has no memory for a new counter; see the cluster's status");
    }
    String detail =
        "adding delta=%s would pass minimum=%s or maximum=%s"
            .formatted(update.delta(), update.minimum(), update.maximum());
    return new NotAppliedException(Reason.OUT_OF_BOUNDS, name, detail);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    if (abortReply != null) {
      return new ValidateRequest(requestId, priority, snapshot, reads);
    }
    if (record == null) {
      var selector =
          new SnapshotSelector(SnapshotSelector.Mode.FRESH, session.getKnownPosition(), 0);
      return new ReadRequest(requestId, priority, selector, List.of());
    }
    if (quotaDetail != null) {
      var cancellation = TransactionRecord.ofCancellation(record.id(), record.originPosition());
      return new CommitRequest(
          requestId, priority, /* isResubmission= */ true, cancellation, List.of());
    }
    return new CommitRequest(
        requestId,
        priority,
        hasUnansweredCopy(),
        record,
        hasReadUnpurgedRecord,
        conditions,
        contention,
        retryRead,
        isBarrierFirst,
        NANOSECONDS.toMillis(getDeadlineNanos() - session.dispatcher.getRecentNanos()) + 1,
        firstChangeMinimum);
  }

  @Override
  protected long prefetchReferents() {
    return super.prefetchReferents()
        + writes.getKeyFilter()
        + (record == null ? 0 : record.getConflictBytes())
        + (listener instanceof TransactionContext ? 1 : 0);
  }

  @Override
  protected long prefetchState() {
    return session.prefetchState()
        + listener.prefetchState()
        + (record == null ? 0 : record.id().slot());
  }

  @Override
  protected long getLogId() {
    return logId;
  }

  @Override
  protected boolean waitsForRestore() {
    return listener.waitsForRestore();
  }

  @Override
  protected boolean isRefusalFinal() {
    return record == null || !hasUnansweredCopy();
  }

  @Override
  protected void handleRefusedCopy(Refusal refusal) {
    if (refusal.reason() == Refusal.Reason.QUOTA_EXCEEDED) {
      quotaDetail = refusal.detail();
    }
  }

  @Override
  protected void handleReply(ClientMessage message) {
    if (abortReply != null) {
      handleValidation((ValidateReply) message, abortReply);
      return;
    }
    if (record == null) {
      long originPosition = ((ReadReply) message).snapshot();
      RecentPosition.PassedTime time = session.recordBarrier((ReadReply) message);
      if (keyedCall != null) {
        keyedCall.recordStart(time);
      }
      if (fixedId == null) {
        sendRecord(originPosition);
      } else {
        sendFixedRecord(fixedId);
      }
      return;
    }
    var reply = (CommitReply) message;
    Outcome outcome = reply.outcome();
    if (!reply.isFromLog() && !isRefusalFinal()) {
      session.dispatcher.resendAfterBackoff(this);
    } else if (outcome.isReserved() && isAboutToConflict(outcome.causeHash())) {
      reservedResendCount++;
      session.dispatcher.resendAfterBackoff(this);
    } else if (outcome.verdict() == Verdict.CANCELLED && quotaDetail != null) {
      releaseSlot(record.id());
      listener.handleFailure(new NotAppliedException(Reason.QUOTA_EXCEEDED, null, quotaDetail));
    } else if (outcome.verdict() == Verdict.RESTORING) {
      releaseSlot(record.id());
      if (waitsForRestore()) {
        listener.handleOutcome(reply);
      } else {
        listener.handleFailure(
            new NotAppliedException(Reason.INVALID_REQUEST, null, Refusal.RESTORE_DETAIL));
      }
    } else if (outcome.verdict() == Verdict.UNKNOWN) {
      // Even if this client sent one copy, the gateway may have appended two.
      reportUnknownOutcome(
          record, "the cluster no longer knows whether an earlier copy took effect");
    } else {
      if (reply.isFromLog()) {
        session.advanceKnownPosition(outcome.position());
      }
      if (!reply.mismatches().isEmpty()) {
        session.advanceKnownPosition(reply.snapshot());
        session.recordRecentPosition(reply.snapshot());
      }
      // The verdict of a fixed id can be that of a request with other writes.
      if (outcome.verdict() == Verdict.COMMITTED && fixedId == null) {
        session.lastCommit.replaceCommit(
            writes, outcome.position(), session.dispatcher.getRecentNanos());
        if (reply.expiryBaseMillis() != 0 && !hasUnansweredCopy()) {
          session.lastCommit.acceptExpiryBase(
              reply.expiryBaseMillis(),
              record.getMinTimeToLiveMillis(),
              session.dispatcher.getRecentNanos() - sendNanos);
        }
      }
      // A resubmission can return the position of a much earlier copy.
      if (outcome.verdict() == Verdict.COMMITTED && !hasUnansweredCopy()) {
        session.recordRecentPosition(
            Position.getSnapshotAt(Position.getOffset(outcome.position())));
      }
      releaseSlot(record.id());
      if (canRefresh(reply)) {
        record = null;
        abortReply = reply;
        session.dispatcher.submitRequest(this);
      } else {
        listener.handleOutcome(reply);
      }
    }
  }

  /** No reader would ever reach a snapshot that is not below the record's position. */
  private boolean canRefresh(CommitReply reply) {
    return reply.outcome().verdict() == Verdict.SNAPSHOT_TOO_OLD
        && !isRefreshed
        && !reads.isEmpty()
        && snapshot < reply.outcome().position();
  }

  private void handleValidation(ValidateReply validation, CommitReply abort) {
    abortReply = null;
    isRefreshed = true;
    session.advanceKnownPosition(validation.snapshot());
    if (validation.outcome().verdict() == Verdict.COMMITTED) {
      snapshot = validation.snapshot();
      sendRecord(snapshot);
    } else {
      listener.handleOutcome(
          new CommitReply(abort.requestId(), validation.outcome(), abort.isFromLog()));
    }
  }

  @Override
  protected void handleFailure(Reason reason, String detail) {
    if (record != null) {
      if (hasUnansweredCopy()) {
        reportUnknownOutcome(record, detail);
        return;
      }
      releaseSlot(record.id());
    }
    listener.handleFailure(new NotAppliedException(reason, null, detail));
  }

  /**
   * The holder of a key usually writes it, and then a last attempt need not wait for a turn to
   * fail. But holders that only read the key can follow each other indefinitely.
   */
  private boolean isAboutToConflict(long reservedHash) {
    return contention.isLastAttempt()
        && contention.reservationId() == Contention.NO_RESERVATION
        && reservedResendCount < MAX_RESERVED_RESEND_COUNT
        && Arrays.stream(reads.keyHashes()).anyMatch(hash -> hash == reservedHash);
  }

  private boolean needsStartTime() {
    return keyedCall != null && keyedCall.needsStartTime();
  }

  private void selectOrigin() {
    long recentPosition = session.recentPosition.getPosition(session.environment.getNanoTime());
    if (recentPosition == NO_POSITION || needsStartTime()) {
      session.dispatcher.submitRequest(this);
    } else {
      sendRecord(recentPosition);
    }
  }

  private void sendFixedRecord(PrintableIds.ParsedId id) {
    if (id.logId() == session.environment.getLogId()) {
      sendRecord(id.cancellation().originPosition());
    } else {
      handleFailure(Reason.CANCELLED, PrintableIds.OTHER_LOG_DETAIL);
    }
  }

  private void sendRecord(long originPosition) {
    if (listener.isAbandoned()) {
      listener.handleFailure(
          new NotAppliedException(Reason.TIMEOUT, null, "the caller has completed the future"));
      return;
    }
    if (logId == LogIds.NONE) {
      logId = session.environment.getLogId();
    }
    TransactionId id =
        fixedId != null ? fixedId.cancellation().id() : session.transactionIds.acquireId();
    try {
      record =
          new TransactionRecord(
              id,
              Math.max(originPosition, snapshot),
              snapshot == NO_POSITION ? originPosition : snapshot,
              keyedCall == null ? reads : keyedCall.getRequestKey().addDeadline(reads),
              writes.getMutations(),
              writes.getCounterUpdates());
    } catch (IllegalArgumentException limitFailure) {
      releaseSlot(id);
      listener.handleFailure(limitFailure);
      return;
    }
    if (keyedCall != null && !conditions.isEmpty()) {
      conditions =
          bindOrigin(
              conditions, callStartPosition == NO_POSITION ? originPosition : callStartPosition);
    }
    session.lastCommit.forgetCommit();
    sendNanos = session.dispatcher.getRecentNanos();
    forgetUnansweredCopies();
    quotaDetail = null;
    session.dispatcher.submitRequest(this);
  }

  /** Puts {@code originPosition} into the result of {@link #createUnusedCondition}. */
  private static List<Condition> bindOrigin(List<Condition> conditions, long originPosition) {
    List<Condition> boundConditions = new ArrayList<>(conditions);
    if (conditions.get(0).kind() == Condition.Kind.ABSENT_SINCE) {
      boundConditions.set(0, Condition.ofAbsenceSince(conditions.get(0).key(), originPosition));
    }
    return boundConditions;
  }

  private void releaseSlot(TransactionId id) {
    if (fixedId == null) {
      session.transactionIds.releaseId(id);
    }
  }

  /**
   * The slot is never reused, because a later sequence would replace the row that a lookup needs.
   */
  private void reportUnknownOutcome(TransactionRecord sentRecord, String detail) {
    session.counters.unknownOutcomes.increment();
    listener.handleFailure(
        new OutcomeUnknownException(PrintableIds.formatId(sentRecord, logId), detail));
  }
}
