package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Priority;

/** Sends requests through their connection's {@link Throttle}, and pairs them with replies. */
final class RequestDispatcher {
  static final String CLOSED_DETAIL = "the client is closed";

  private static final long SLOW_REQUEST_NANOS = MILLISECONDS.toNanos(50);

  /** Outlasts the failover from a paused gateway or sequencer. */
  private static final long MAX_WINDOW_WAIT_NANOS = MILLISECONDS.toNanos(1500);

  /** With one more frame this stays below the size at which the transport closes a connection. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  final RequestTimer timer;
  private final Environment environment;
  private final ClientCounters counters;
  private final RequestTable table;
  private long recentNanos;
  private boolean isClosed;

  RequestDispatcher(Environment environment, ClientCounters counters) {
    this.environment = environment;
    this.counters = counters;
    this.table = new RequestTable(environment);
    this.timer = new RequestTimer(environment, counters, table, this);
    environment.addMessageHandler(ReadReply.class, this::handleReply);
    environment.addMessageHandler(ScanReply.class, this::handleReply);
    environment.addMessageHandler(TableScanReply.class, this::handleReply);
    environment.addMessageHandler(ChangeReply.class, this::handleReply);
    environment.addMessageHandler(CommitReply.class, this::handleReply);
    environment.addMessageHandler(ValidateReply.class, this::handleReply);
    environment.addMessageHandler(ReserveReply.class, this::handleReply);
    environment.addMessageHandler(Refusal.class, this::handleReply);
  }

  long readClock() {
    recentNanos = environment.getNanoTime();
    return recentNanos;
  }

  /** Returns the time of the last submission or tick, which saves a clock read per reply. */
  long getRecentNanos() {
    return recentNanos;
  }

  void submitRequest(Request request) {
    request.resendCount = 0;
    request.refusalCount = 0;
    request.lastRefusal = null;
    readClock();
    sendRequest(request);
  }

  /** Submits the read that starts an attempt, whose refusal wastes no earlier work. */
  void submitFirstRead(Request request) {
    request.isThrottleable = request.priority != Priority.HIGH;
    submitRequest(request);
  }

  /** Sends {@code notice}, which has no reply, once if the connection is open. */
  void sendNotice(Session session, ClientMessage notice) {
    Peer peer = isClosed ? null : session.connection.getPeer(readClock());
    if (peer != null) {
      peer.send(notice);
    }
  }

  /** Sends {@code request} again after a {@link Backoff}. */
  void resendAfterBackoff(Request request) {
    long delayNanos = Backoff.drawDelayNanos(environment.getRandom(), request.refusalCount++);
    addRequest(request, environment.getNanoTime() + delayNanos);
  }

  void close() {
    isClosed = true;
    for (Request request : table.collectAllRequests()) {
      withdrawRequest(request);
      request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
    }
  }

  void failRequests(GatewayConnection closedConnection) {
    for (Request request : table.collectAllRequests()) {
      if (request.session.connection.equals(closedConnection)) {
        withdrawRequest(request);
        request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
      }
    }
  }

  void sendRequest(Request request) {
    if (isClosed || request.session.connection.isClosed()) {
      request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
      return;
    }
    if (recentNanos >= request.deadlineNanos) {
      counters.timeouts.increment();
      RefusalPolicy.failAtDeadline(request);
      return;
    }
    GatewayConnection connection = request.session.connection;
    Peer peer = connection.getPeer(recentNanos);
    Throttle throttle = connection.throttle;
    boolean isHeldBack = request.isThrottleable && holdBackRequest(request, throttle);
    // A report shares the packet of a request, unless the window lets none through.
    if (peer != null && (!isHeldBack || throttle.isWindowFull())) {
      throttle.reportBacklog(environment, peer, recentNanos);
    }
    if (isHeldBack) {
      return;
    }
    if (peer == null || peer.getQueuedBytes() > MAX_QUEUED_BYTES) {
      addRequest(request, recentNanos);
      return;
    }

    if (isInOutage(request) && !connection.tryAcquireResend(recentNanos)) {
      resendAfterBackoff(request);
      return;
    }
    addRequest(request, recentNanos + SLOW_REQUEST_NANOS);
    request.recipient = peer;

    countUnanswered(request, 1);
    request.connectionGeneration = connection.getGeneration();
    request.sendTick = timer.getTick();
    request.lastRefusal = null;
    peer.send(request.createMessage(request.requestId));
  }

  private static boolean isInOutage(Request request) {
    return request.lastRefusal != null
        && request.lastRefusal.reason() == Refusal.Reason.UNAVAILABLE
        && Backoff.hasReachedLimit(request.refusalCount);
  }

  /** Returns whether {@code request} must not be sent now, and then delays or refuses it. */
  private boolean holdBackRequest(Request request, Throttle throttle) {
    if (!throttle.allowsRequest(recentNanos, environment.getRandom())) {
      // A caller that retries from its callback must not keep the event loop from its sockets.
      request.isThrottled = true;
      addRequest(request, recentNanos);
      return true;
    }
    if (throttle.isWindowFull()) {
      request.isWaitingForWindow = true;
      throttle.addWaitingRequest(request);
      addRequest(request, recentNanos + MAX_WINDOW_WAIT_NANOS);
      return true;
    }
    return false;
  }

  void sendWaitingRequests(Throttle throttle) {
    for (Request request = throttle.findReadyRequest(recentNanos);
        request != null;
        request = throttle.findReadyRequest(recentNanos)) {
      removeRequest(request);
      sendRequest(request);
    }
  }

  private void addRequest(Request request, long dueNanos) {
    table.addRequest(request, Math.min(dueNanos, request.deadlineNanos));
    timer.scheduleTick();
  }

  /** Removes {@code request} before an answer, so a late reply to its copy matches nothing. */
  void withdrawRequest(Request request) {
    request.hasUnansweredCopy |= request.recipient != null;
    removeRequest(request);
  }

  private void removeRequest(Request request) {
    table.removeRequest(request);
    countUnanswered(request, -1);
    if (request.isWaitingForWindow) {
      request.isWaitingForWindow = false;
      request.session.connection.throttle.removeWaitingRequest(request);
    }
    request.recipient = null;
  }

  private static void countUnanswered(Request request, int count) {
    if (request.recipient != null && request.isThrottleable) {
      request.session.connection.throttle.addUnanswered(count);
    }
  }

  private void handleReply(Peer sender, ClientMessage reply) {
    Request request = table.findRequest(reply.requestId());
    if (request == null || !sender.equals(request.recipient)) {
      return;
    }
    removeRequest(request);
    // After a move, the previous gateway's replies say nothing about the current one.
    if (request.session.connection.isCurrent(sender)) {
      request.session.connection.recordReply(timer.getTick(), !(reply instanceof Refusal));
    }

    if (request.isThrottleable) {
      boolean isOverloaded =
          reply instanceof Refusal refusal && refusal.reason() == Refusal.Reason.OVERLOADED;
      Throttle throttle = request.session.connection.throttle;

      if (!(reply instanceof Refusal)) {
        throttle.recordServedRequest(
            (timer.getTick() - request.sendTick) * RequestTimer.TICK_NANOS);
      }
      request.isThrottleable = isOverloaded;
      sendWaitingRequests(throttle);
    }
    if (reply instanceof Refusal refusal) {
      handleRefusal(request, refusal);
    } else {
      request.session.refillRetryBudget();
      request.handleReply(reply);
    }
  }

  private void handleRefusal(Request request, Refusal refusal) {
    counters.refusals.increment();
    request.lastRefusal = refusal;
    if (!RefusalPolicy.failIfFinal(request, refusal)) {
      resendAfterBackoff(request);
    }
  }
}
