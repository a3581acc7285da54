package io.sealstore.transaction.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An admitted request. Exactly one reply ends it and returns its share of the gateway's memory.
 *
 * @param commitId the transaction whose later copies this call also answers
 * @param replyHandler if not null, this is one step of the request, and its reply goes there
 */
public record ClientCall(
    AdmissionControl admission,
    ClientSession session,
    Kind kind,
    long requestId,
    long sizeBytes,
    CompletionTracker.@Nullable Cohort cohort,
    LatencySampler.@Nullable Measurement measurement,
    @Nullable TransactionId commitId,
    long deadlineNanos,
    @Nullable Consumer<ClientMessage> replyHandler) {
  /** Appending a smaller commit again costs little. */
  private static final long MIN_LARGE_COMMIT_BYTES = 256 << 10;

  private static final Outcome NO_VERDICT = new Outcome(Verdict.UNKNOWN, 0, 0);

  /** What a request waits for. */
  public enum Kind {
    /** A reader. It starts through {@link ClientSession#startRead}. */
    READ,
    /** The verdict of a commit. */
    COMMIT,
    /** The verdict of a validation. */
    VALIDATION,
    /** A future commit or a reservation, so its duration is no sign of overload. */
    LONG_POLL
  }

  /** Returns this call as that of {@code request}. It replaces this instance. */
  public ClientCall startCommit(CommitRequest request, long nowNanos) {
    TransactionRecord transaction = request.transaction();
    TransactionId id =
        !transaction.isCancellation() && session.tryAddCommit(transaction.id())
            ? transaction.id()
            : null;
    long timeoutNanos =
        Math.clamp(MILLISECONDS.toNanos(request.remainingMillis()), 0, Long.MAX_VALUE / 2);
    return new ClientCall(
        admission,
        session,
        kind,
        requestId,
        sizeBytes,
        cohort,
        measurement,
        id,
        nowNanos + timeoutNanos,
        replyHandler);
  }

  public ClientCall withDeadline(long newDeadlineNanos) {
    return new ClientCall(
        admission,
        session,
        kind,
        requestId,
        sizeBytes,
        cohort,
        measurement,
        commitId,
        newDeadlineNanos,
        replyHandler);
  }

  /** Returns a step of this request, whose reply does not end it. */
  public ClientCall createStep(Consumer<ClientMessage> onReply) {
    return new ClientCall(
        admission,
        session,
        kind,
        requestId,
        sizeBytes,
        cohort,
        measurement,
        commitId,
        deadlineNanos,
        onReply);
  }

  /** Returns whether the client no longer waits for the reply. */
  public boolean isAbandoned(long nowNanos) {
    return session.isClosed() || nowNanos >= deadlineNanos;
  }

  /** Ends a commit of which a copy may be in the log, so that a refusal could be wrong (rule 9). */
  public void dropCommit() {
    sendOutcome(NO_VERDICT, /* isFromLog= */ false);
  }

  public void sendOutcome(Outcome outcome, boolean isFromLog) {
    finishCall(new CommitReply(requestId, outcome, isFromLog));
  }

  /** Sends {@code reply} under the client's request id. */
  public void sendReply(ClientMessage reply) {
    finishCall(
        switch (reply) {
          case ReadReply read ->
              new ReadReply(requestId, read.snapshot(), read.values(), read.time());
          case ValidateReply validation ->
              new ValidateReply(requestId, validation.snapshot(), validation.outcome());
          case ScanReply scan ->
              new ScanReply(
                  requestId,
                  scan.snapshot(),
                  scan.rows(),
                  scan.hasMore(),
                  scan.lastSortKey(),
                  scan.time());
          case TableScanReply page ->
              new TableScanReply(
                  requestId, page.snapshot(), page.shardCount(), page.rows(), page.resumeToken());
          case ChangeReply page ->
              new ChangeReply(
                  requestId,
                  page.position(),
                  page.latestPosition(),
                  page.rows(),
                  page.commitTimesMillis(),
                  page.logTimeMillis());
          case CommitReply conflict -> conflict;
          case ReserveReply decision -> decision;
          case CloseKeyReply decision -> decision;
          case Refusal refusal ->
              new Refusal(requestId, refusal.reason(), refusal.detail(), refusal.passedMillis());
          default -> throw new IllegalArgumentException("reply=" + reply + " is not from a reader");
        });
  }

  private void finishCall(ClientMessage reply) {
    if (replyHandler != null) {
      replyHandler.accept(reply);
      return;
    }
    if (measurement != null) {
      measurement.recordEnd();
    }
    if (cohort != null) {
      cohort.finishRequest(!(reply instanceof Refusal));
    }
    admission.finishCall(this);
    if (kind == Kind.READ) {
      session.finishRead(reply);
    } else {
      session.client.send(reply);
    }
    if (commitId != null
        && sizeBytes >= MIN_LARGE_COMMIT_BYTES
        && reply instanceof CommitReply decided
        && decided.outcome().verdict() == Verdict.COMMITTED) {
      session.recordOutcome(commitId, decided.outcome());
    }
    Long copyRequestId = commitId == null ? null : session.removeCommit(commitId);
    if (copyRequestId != null) {
      // Any other answer depends on when the request arrived, so the client must send it again.
      session.client.send(
          reply instanceof CommitReply decided
                  && decided.isFromLog()
                  && decided.mismatches().isEmpty()
              ? new CommitReply(copyRequestId, decided.outcome(), /* isFromLog= */ true)
              : new CommitReply(copyRequestId, NO_VERDICT, /* isFromLog= */ false));
    }
  }
}
