package io.sealstore.transaction.gateway.admission;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.ColdNotice;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.FeedReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TraceIdRequest;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.Verdict;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An admitted request. Exactly one reply ends it and returns its share of the gateway's memory. */
public final class ClientCall implements Consumer<ClientMessage> {
  static final Outcome NO_VERDICT = new Outcome(Verdict.UNKNOWN, 0, 0);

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

  /** Assigned by {@link CommitCopies}. */
  long commitSequence;

  /** Whether it has waited for an evicted partition. Assigned by {@link AdmissionControl}. */
  boolean isCold;

  private final AdmissionControl admission;
  private final ClientSession session;
  private final Kind kind;
  private final long requestId;
  private final long sizeBytes;
  private final CompletionTracker.@Nullable Cohort cohort;
  private final LatencySampler.@Nullable Measurement measurement;

  /** The transaction whose later copies this call also answers. */
  private @Nullable TransactionId commitId;

  /** If not null, this is one step of the request, and its reply goes there. */
  private @Nullable Consumer<ClientMessage> replyHandler;

  private ClientCall admittedCall = this;
  private boolean isFinished;
  private long deadlineNanos = Long.MAX_VALUE;

  private final @Nullable String traceId;
  private final long startNanos;
  private long stageStartNanos;
  private @Nullable Map<RequestStage, Long> nanosByStage;

  ClientCall(
      AdmissionControl admission,
      ClientSession session,
      Kind kind,
      long requestId,
      long sizeBytes,
      CompletionTracker.@Nullable Cohort cohort,
      LatencySampler.@Nullable Measurement measurement) {
    this.admission = admission;
    this.session = session;
    this.kind = kind;
    this.requestId = requestId;
    this.sizeBytes = sizeBytes;
    this.cohort = cohort;
    this.measurement = measurement;
    TraceIdRequest trace = session.lastTrace;
    this.traceId = trace != null && trace.tracedRequestId() == requestId ? trace.traceId() : null;
    this.startNanos = admission.slowRequests.getNowNanos();
    this.stageStartNanos = startNanos;
  }

  public AdmissionControl admission() {
    return admission;
  }

  public ClientSession session() {
    return session;
  }

  public Kind kind() {
    return kind;
  }

  public long requestId() {
    return requestId;
  }

  public long sizeBytes() {
    return sizeBytes;
  }

  /** Makes this the call of {@code request}. */
  public void startCommit(CommitRequest request, long nowNanos) {
    deadlineNanos =
        nowNanos
            + Math.clamp(MILLISECONDS.toNanos(request.remainingMillis()), 0, Long.MAX_VALUE / 2);
    if (!request.transaction().isCancellation()) {
      commitId = request.transaction().id();
      admission.commitCopies.addCommit(this);
    }
  }

  public void setDeadline(long newDeadlineNanos) {
    deadlineNanos = newDeadlineNanos;
  }

  /** Counts the time since the end of the previous stage toward {@code stage}. */
  public void finishStage(RequestStage stage) {
    long nowNanos = admission.slowRequests.getNowNanos();
    if (nowNanos - stageStartNanos >= RequestStage.MIN_DURATION_NANOS) {
      if (nanosByStage == null) {
        nanosByStage = new EnumMap<>(RequestStage.class);
      }
      nanosByStage.merge(stage, nowNanos - stageStartNanos, Long::sum);
    }
    stageStartNanos = nowNanos;
  }

  /** Returns a step of this request, whose reply does not end it. */
  public ClientCall createStep(Consumer<ClientMessage> onReply) {
    var step = new ClientCall(admission, session, kind, requestId, sizeBytes, null, null);
    step.deadlineNanos = deadlineNanos;
    step.replyHandler = onReply;
    step.admittedCall = admittedCall;
    return step;
  }

  /** Takes a reader's {@link ColdNotice}, which can follow the refusal of another shard. */
  public void handleColdNotice() {
    if (!admittedCall.isFinished && !admittedCall.isCold && kind != Kind.LONG_POLL) {
      admission.excludeColdCall(admittedCall);
      session.client.send(new ColdNotice(requestId));
      if (kind == Kind.READ) {
        session.releaseRead();
      }
    }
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

  /** The same as {@link #sendReply}. */
  @Override
  public void accept(ClientMessage reply) {
    sendReply(reply);
  }

  /** Sends {@code reply} under the client's request id. */
  public void sendReply(ClientMessage reply) {
    finishCall(
        switch (reply) {
          case ReadReply read ->
              new ReadReply(requestId, read.snapshot(), read.values(), read.time());
          case ValidateReply validation ->
              new ValidateReply(
                  requestId,
                  validation.snapshot(),
                  validation.outcome(),
                  validation.coversRemovals());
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
                  requestId,
                  page.snapshot(),
                  page.shardCount(),
                  page.rows(),
                  page.resumeToken(),
                  page.passedMillis());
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
          case FeedReply feed -> feed;
          case Refusal refusal ->
              new Refusal(requestId, refusal.reason(), refusal.detail(), refusal.passedMillis());
          default -> throw new IllegalArgumentException("reply=" + reply + " is not from a reader");
        });
  }

  TransactionId getCommitId() {
    return requireNonNull(commitId);
  }

  private void finishCall(ClientMessage reply) {
    if (replyHandler != null) {
      replyHandler.accept(reply);
      return;
    }
    isFinished = true;
    if (measurement != null) {
      measurement.recordEnd();
    }
    if (cohort != null) {
      cohort.finishRequest(!(reply instanceof Refusal));
    }
    long durationNanos = admission.slowRequests.getNowNanos() - startNanos;
    if (durationNanos >= SlowRequestLog.THRESHOLD_NANOS && kind != Kind.LONG_POLL) {
      finishStage(kind == Kind.COMMIT ? RequestStage.CHECKS : RequestStage.READER);
      admission.slowRequests.recordRequest(this, durationNanos, nanosByStage, traceId, reply);
    }
    admission.finishCall(this, reply);
    if (kind == Kind.READ) {
      session.finishRead(this, reply);
    } else {
      session.client.send(reply);
    }
    if (commitId != null) {
      admission.commitCopies.finishCommit(this, reply);
    }
  }
}
