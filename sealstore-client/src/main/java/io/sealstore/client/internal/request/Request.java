package io.sealstore.client.internal.request;

import static io.sealstore.client.internal.connection.GatewayConnection.RETRY_BACKOFF;

import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A message that the dispatcher sends, as often as needed, until it calls either {@link
 * #handleReply} or {@link #handleFailure}. After that the request can be submitted again.
 */
public abstract class Request {
  /** Every transition leads from or to {@link #UNSENT}. */
  enum State {
    /** Not submitted, or waiting for a connection or for the end of a backoff. */
    UNSENT,

    /** In the queue of the {@link Throttle}. */
    WAITING_FOR_WINDOW,

    /** Refused by the {@link Throttle}. It fails on the next tick. */
    THROTTLED,

    IN_FLIGHT
  }

  /** Covers a message that was lost although its connection works. */
  private static final Backoff RESEND_TIMEOUT = Backoff.ofDoublings(Timing.LOSS_TIMEOUT_NANOS, 3);

  protected final Priority priority;
  final Requester requester;

  /** Has the connection of the current copy: {@link #requester}, or an overflow route. */
  private Requester route;

  final @Nullable String traceId;
  private long deadlineNanos;
  private State state = State.UNSENT;
  private long requestId;

  /** Null unless the request is in flight. */
  private @Nullable Peer recipient;

  private int connectionGeneration;
  private long sendTickNanos;
  private int submissionCount;
  private int resendCount;
  private int refusalCount;
  private @Nullable Refusal lastRefusal;
  private long refusedPassedMillis;
  private boolean isThrottleable;
  private boolean isFirstRead;
  private boolean isInWindow;
  private int commitBytes;
  private boolean hasUnansweredCopy;

  protected Request(Requester requester, Priority priority, long deadlineNanos) {
    this(requester, priority, /* traceId= */ null, deadlineNanos);
  }

  protected Request(Requester requester, TransactionOptions options, long deadlineNanos) {
    this(requester, options.priority(), options.traceId(), deadlineNanos);
  }

  private Request(
      Requester requester, Priority priority, @Nullable String traceId, long deadlineNanos) {
    this.requester = requester;
    this.route = requester;
    this.traceId = traceId;
    this.priority = priority;
    this.deadlineNanos = deadlineNanos;
  }

  protected abstract ClientMessage createMessage(long requestId);

  protected abstract void handleReply(ClientMessage reply);

  protected abstract void handleFailure(Reason reason, String detail);

  /**
   * Loads the objects in this request's fields into the cache, and changes nothing. Returns a sum
   * of their fields, which keeps the compiler from removing the loads.
   */
  protected long prefetchReferents() {
    return requester.getRequiredLogId() + (state == State.IN_FLIGHT ? 1 : 0);
  }

  /** As {@link #prefetchReferents}, for the objects behind those that {@link #handleReply} uses. */
  protected long prefetchState() {
    return 0;
  }

  /** Returns the log whose positions the message holds. It is never sent to another (rule 15). */
  protected long getLogId() {
    return LogIds.NONE;
  }

  /** Returns whether the reply to any copy answers the request, as it does for a read. */
  protected boolean acceptsReplyToEarlierCopy() {
    return false;
  }

  /** Returns whether a gateway can be unable to serve this request although it is available. */
  protected boolean needsEveryStripe() {
    return false;
  }

  /** Returns whether a rate quota delays this read, instead of wasting the pages before it. */
  protected boolean waitsForRateQuota() {
    return false;
  }

  /** Returns whether a restore delays this request like an outage, instead of failing it. */
  protected boolean waitsForRestore() {
    return false;
  }

  /** Returns whether a refusal of one copy proves that the request had no effect. */
  protected boolean isRefusalFinal() {
    return true;
  }

  /** Receives a refusal that does not end the request, before its next copy is sent. */
  protected void handleRefusedCopy(Refusal refusal) {}

  /** Returns whether a copy was given up without an answer, and so may still take effect. */
  protected final boolean hasUnansweredCopy() {
    return hasUnansweredCopy;
  }

  /** For a request whose next submission sends a different message. */
  protected final void forgetUnansweredCopies() {
    hasUnansweredCopy = false;
  }

  /** Returns {@code selector} with the time of a copy that was refused while it awaited a tick. */
  protected final SnapshotSelector addRefusedTime(SnapshotSelector selector) {
    return refusedPassedMillis == 0
        ? selector
        : selector.withAttempt(refusedPassedMillis, selector.reservationId());
  }

  /** Sets the deadline of the next submission. */
  protected final void setDeadlineNanos(long newDeadlineNanos) {
    deadlineNanos = newDeadlineNanos;
  }

  protected final long getDeadlineNanos() {
    return deadlineNanos;
  }

  final State getState() {
    return state;
  }

  final long getRequestId() {
    return requestId;
  }

  final void setRequestId(long newRequestId) {
    requestId = newRequestId;
  }

  final long getSendTickNanos() {
    return sendTickNanos;
  }

  final @Nullable Refusal getLastRefusal() {
    return lastRefusal;
  }

  /** Returns whether the request is subject to its connection's {@link Throttle}. */
  final boolean isThrottleable() {
    return isThrottleable;
  }

  final void setThrottleable(boolean isThrottleable) {
    this.isThrottleable = isThrottleable;
  }

  /** Returns whether the request starts an attempt, and so may use an overflow route. */
  final boolean isFirstRead() {
    return isFirstRead;
  }

  final void setFirstRead(boolean isFirstRead) {
    this.isFirstRead = isFirstRead;
  }

  final Requester getRoute() {
    return route;
  }

  /** The request must be {@link State#UNSENT}. */
  final void setRoute(Requester newRoute) {
    route = newRoute;
  }

  final boolean isOverflow() {
    return !route.equals(requester);
  }

  final int getSubmissionCount() {
    return submissionCount;
  }

  final void startSubmission() {
    submissionCount++;
    resendCount = 0;
    refusalCount = 0;
    lastRefusal = null;
    refusedPassedMillis = 0;
  }

  final void recordRefusal(Refusal refusal) {
    lastRefusal = refusal;
    if (refusal.passedMillis() != 0) {
      refusedPassedMillis = refusal.passedMillis();
    }
  }

  final long drawBackoffNanos(RandomGenerator random) {
    return RETRY_BACKOFF.drawDelayNanos(random, refusalCount++);
  }

  final boolean isInOutage() {
    return lastRefusal != null
        && lastRefusal.reason() == Refusal.Reason.UNAVAILABLE
        && RETRY_BACKOFF.hasReachedMaximum(refusalCount);
  }

  final @Nullable Peer getRecipient() {
    return recipient;
  }

  final boolean isInFlightTo(Peer peer) {
    return peer.equals(recipient);
  }

  /** Returns whether a copy is in flight on a connection that can still deliver its reply. */
  final boolean canReceiveReply() {
    return recipient != null && route.connection.canReceiveReply(recipient, connectionGeneration);
  }

  final boolean isInFlightToCurrentGateway() {
    return recipient != null && route.connection.isCurrent(recipient);
  }

  /** Returns whether the copy in flight has waited for so long that it must be sent again. */
  final boolean checkLoss(long tickNanos) {
    long startNanos = Math.max(sendTickNanos, route.connection.getLastTransferTickNanos());
    boolean isLost = tickNanos - startNanos >= RESEND_TIMEOUT.getDelayNanos(resendCount);
    resendCount += isLost ? 1 : 0;
    return isLost;
  }

  final void transitionToThrottled() {
    leaveUnsent(State.THROTTLED);
  }

  final void transitionToWaitingForWindow() {
    leaveUnsent(State.WAITING_FOR_WINDOW);
    requester.throttle.addWaitingRequest(this);
  }

  final void transitionToInFlight(Peer peer, long tickNanos, ClientMessage message) {
    leaveUnsent(State.IN_FLIGHT);
    recipient = peer;
    connectionGeneration = route.connection.getGeneration();
    sendTickNanos = tickNanos;
    lastRefusal = null;
    isInWindow = isThrottleable || isOverflow();
    if (isInWindow) {
      route.throttle.addUnanswered(1);
    }
    commitBytes = Throttle.getCommitBytes(message);
    requester.throttle.addUnansweredCommitBytes(commitBytes);
  }

  final void transitionToUnsent(boolean isAnswered) {
    if (state == State.WAITING_FOR_WINDOW) {
      requester.throttle.removeWaitingRequest(this);
    } else if (state == State.IN_FLIGHT) {
      hasUnansweredCopy |= !isAnswered;
      recipient = null;
      leaveWindow();
    }
    state = State.UNSENT;
  }

  /** The copy in flight stops counting toward the windows of its connection. */
  final void leaveWindow() {
    route.throttle.addUnanswered(isInWindow ? -1 : 0);
    isInWindow = false;
    requester.throttle.addUnansweredCommitBytes(-commitBytes);
    commitBytes = 0;
  }

  private void leaveUnsent(State newState) {
    if (state != State.UNSENT) {
      throw new IllegalStateException("a request in state=" + state + " cannot become " + newState);
    }
    state = newState;
  }
}
