package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Priority;
import java.util.List;

/**
 * Sends requests, pairs them with replies, and resends them after a loss or a refusal. One timer,
 * which ticks only while requests are outstanding, visits those that are slow or waiting.
 */
final class RequestDispatcher {
  static final String CLOSED_DETAIL = "the client is closed";

  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
  private static final long SLOW_REQUEST_NANOS = MILLISECONDS.toNanos(50);

  /** Covers a message that was lost although its connection works. Doubles with each resend. */
  private static final long RESEND_TICKS = 200;

  private static final int MAX_RESEND_SHIFT = 3;

  /** Outlasts the failover from a paused gateway or sequencer. */
  private static final long MAX_WINDOW_WAIT_NANOS = MILLISECONDS.toNanos(1500);

  /** With one more frame this stays below the size at which the transport closes a connection. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Environment environment;
  private final ClientCounters counters;
  private final RequestTable table;
  private long tick;
  private long recentNanos;
  private boolean isTickScheduled;
  private boolean hasNewDisconnect;
  private boolean isClosed;

  RequestDispatcher(Environment environment, ClientCounters counters) {
    this.environment = environment;
    this.counters = counters;
    this.table = new RequestTable(environment);
    environment.addMessageHandler(ReadReply.class, this::handleReply);
    environment.addMessageHandler(ScanReply.class, this::handleReply);
    environment.addMessageHandler(TableScanReply.class, this::handleReply);
    environment.addMessageHandler(ChangeReply.class, this::handleReply);
    environment.addMessageHandler(CommitReply.class, this::handleReply);
    environment.addMessageHandler(ValidateReply.class, this::handleReply);
    environment.addMessageHandler(Refusal.class, this::handleReply);
  }

  long getTick() {
    return tick;
  }

  /** Returns the time of the last submission or tick, which saves a clock read per reply. */
  long getRecentNanos() {
    return recentNanos;
  }

  void submitRequest(Request request) {
    request.resendCount = 0;
    request.refusalCount = 0;
    request.lastRefusal = null;
    recentNanos = environment.getNanoTime();
    sendRequest(request);
  }

  /** Submits the read that starts an attempt, whose refusal wastes no earlier work. */
  void submitFirstRead(Request request, long delayNanos) {
    request.isThrottleable = request.priority != Priority.HIGH;
    if (delayNanos == 0 || isClosed) {
      submitRequest(request);
      return;
    }
    // The table fails the request on close, but its ticks are too coarse for this delay.
    recentNanos = environment.getNanoTime();
    addRequest(request, recentNanos + delayNanos);
    long requestId = request.requestId;
    environment.schedule(
        delayNanos,
        () -> {
          if (table.findRequest(requestId) != null) {
            withdrawRequest(request);
            submitRequest(request);
          }
        });
  }

  /** Sends {@code request} again after a {@link Backoff}. */
  void resendAfterBackoff(Request request) {
    long delayNanos = Backoff.drawDelayNanos(environment.getRandom(), request.refusalCount++);
    addRequest(request, environment.getNanoTime() + delayNanos);
  }

  /** Makes the next tick visit all slow requests, because some may have to be sent again. */
  void recordDisconnect() {
    hasNewDisconnect = true;
  }

  void close() {
    isClosed = true;
    for (Request request : table.collectAllRequests()) {
      withdrawRequest(request);
      request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
    }
  }

  private void sendRequest(Request request) {
    if (isClosed) {
      request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
      return;
    }
    if (recentNanos >= request.deadlineNanos) {
      failAtDeadline(request);
      return;
    }
    GatewayConnection connection = request.session.connection;
    Peer peer = connection.getPeer(recentNanos);
    if (request.isThrottleable && holdBackRequest(request, connection.throttle)) {
      return;
    }
    if (peer == null || peer.getQueuedBytes() > MAX_QUEUED_BYTES) {
      addRequest(request, recentNanos);
      return;
    }
    if (request.refusalCount > 0 && !connection.tryAcquireResend(recentNanos)) {
      resendAfterBackoff(request);
      return;
    }
    addRequest(request, recentNanos + SLOW_REQUEST_NANOS);
    request.recipient = peer;
    connection.throttle.addUnanswered(request.isThrottleable ? 1 : 0);
    request.connectionGeneration = connection.getGeneration();
    request.sendTick = tick;
    request.lastRefusal = null;
    peer.send(request.createMessage(request.requestId));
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

  private void sendWaitingRequests(Throttle throttle) {
    for (Request request = throttle.findReadyRequest(recentNanos);
        request != null;
        request = throttle.findReadyRequest(recentNanos)) {
      removeRequest(request);
      sendRequest(request);
    }
  }

  private void addRequest(Request request, long dueNanos) {
    table.addRequest(request, Math.min(dueNanos, request.deadlineNanos));
    scheduleTick();
  }

  /** Removes {@code request} before an answer, so a late reply to its copy matches nothing. */
  private void withdrawRequest(Request request) {
    request.hasUnansweredCopy |= request.recipient != null;
    removeRequest(request);
  }

  private void removeRequest(Request request) {
    table.removeRequest(request);
    if (request.isThrottleable && request.recipient != null) {
      request.session.connection.throttle.addUnanswered(-1);
    }
    if (request.isWaitingForWindow) {
      request.isWaitingForWindow = false;
      request.session.connection.throttle.removeWaitingRequest(request);
    }
    request.recipient = null;
  }

  private void handleReply(Peer sender, ClientMessage reply) {
    Request request = table.findRequest(reply.requestId());
    if (request == null || !sender.equals(request.recipient)) {
      return;
    }
    removeRequest(request);
    // After a move, the previous gateway's refusals say nothing about the current one.
    boolean isFromCurrentGateway = request.session.connection.isCurrent(sender);
    if (request.isThrottleable) {
      boolean isOverloaded =
          reply instanceof Refusal refusal && refusal.reason() == Refusal.Reason.OVERLOADED;
      Throttle throttle = request.session.connection.throttle;
      if (isFromCurrentGateway) {
        throttle.recordAnswer(!isOverloaded);
      }
      if (!(reply instanceof Refusal)) {
        throttle.recordDelay((tick - request.sendTick) * TICK_NANOS);
      }
      request.isThrottleable = isOverloaded;
      sendWaitingRequests(throttle);
    }
    if (reply instanceof Refusal refusal) {
      handleRefusal(request, refusal, isFromCurrentGateway);
    } else {
      request.session.connection.recordReply(tick, true);
      request.session.refillRetryBudget();
      request.handleReply(reply);
    }
  }

  private void handleRefusal(Request request, Refusal refusal, boolean isFromCurrentGateway) {
    counters.refusals.increment();
    GatewayConnection connection = request.session.connection;
    connection.recordReply(tick, false);
    request.lastRefusal = refusal;
    if (refusal.reason() == Refusal.Reason.UNAVAILABLE && isFromCurrentGateway) {
      connection.recordUnavailable();
      // A failover resends all of the connection's requests, so one refusal is not enough for it.
      if (request.refusalCount > 0) {
        connection.leaveUnhealthyGateway();
      }
    }
    if (!request.isRefusalFinal()) {
      resendAfterBackoff(request);
      return;
    }
    switch (refusal.reason()) {
      case UNAVAILABLE -> resendAfterBackoff(request);
      case OVERLOADED -> {
        if (request.priority == Priority.HIGH || request.session.trySpendRetryBudget()) {
          resendAfterBackoff(request);
        } else {
          request.handleFailure(
              Reason.OVERLOADED, "the retry budget is exhausted: " + refusal.detail());
        }
      }
      case SNAPSHOT_TOO_OLD -> request.handleFailure(Reason.SNAPSHOT_TOO_OLD, refusal.detail());
      case POSITION_TRIMMED -> request.handleFailure(Reason.POSITION_TRIMMED, refusal.detail());
      case DISK_FULL -> request.handleFailure(Reason.DISK_FULL, refusal.detail());
      case MEMORY_FULL -> request.handleFailure(Reason.MEMORY_FULL, refusal.detail());
      case PERMISSION_DENIED -> request.handleFailure(Reason.PERMISSION_DENIED, refusal.detail());
      case INVALID_REQUEST -> request.handleFailure(Reason.INVALID_REQUEST, refusal.detail());
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      environment.schedule(TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    isTickScheduled = false;
    tick++;
    recentNanos = environment.getNanoTime();
    List<Request> dueRequests = table.collectDueRequests(recentNanos, hasNewDisconnect);
    hasNewDisconnect = false;
    for (Request request : dueRequests) {
      checkRequest(request);
    }
    // Only now, because sending can complete a request that the first loop has yet to visit.
    for (Request request : dueRequests) {
      sendWaitingRequests(request.session.connection.throttle);
    }
    if (!table.isEmpty()) {
      scheduleTick();
    }
  }

  private void checkRequest(Request request) {
    if (request.isThrottled
        || (request.isWaitingForWindow && recentNanos < request.deadlineNanos)) {
      counters.throttledRequests.increment();
      withdrawRequest(request);
      request.handleFailure(Reason.OVERLOADED, "the gateway cannot take more new transactions");
      return;
    }
    if (request.recipient != null && recentNanos < request.deadlineNanos) {
      GatewayConnection connection = request.session.connection;
      // The recipient can be a gateway that the connection has moved from.
      if (request.connectionGeneration == connection.getGeneration()
          && connection.core.connectionsByPeer.containsKey(request.recipient)) {
        if (tick - request.sendTick
            < RESEND_TICKS << Math.min(request.resendCount, MAX_RESEND_SHIFT)) {
          postponeCheck(request, connection.checkHealth(tick, request.sendTick));
          return;
        }
        request.resendCount++;
      }
      counters.resentRequests.increment();
    }
    withdrawRequest(request);
    sendRequest(request);
  }

  /** Under overload most requests are slow, and visiting each on every tick would add to it. */
  private void postponeCheck(Request request, long tickCount) {
    table.postponeRequest(
        request, Math.min(recentNanos + tickCount * TICK_NANOS, request.deadlineNanos));
  }

  private void failAtDeadline(Request request) {
    counters.timeouts.increment();
    Refusal refusal = request.lastRefusal;
    String cause = refusal != null ? refusal.detail() : request.session.connection.getLastFailure();
    boolean isOverloaded = refusal != null && refusal.reason() == Refusal.Reason.OVERLOADED;
    request.handleFailure(
        isOverloaded ? Reason.OVERLOADED : Reason.TIMEOUT,
        "the deadline has passed" + (cause == null ? "" : "; " + cause));
  }
}
