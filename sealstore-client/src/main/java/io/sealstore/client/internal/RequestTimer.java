package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.runtime.Environment;
import java.util.List;

/**
 * Visits the requests that are slow or waiting, and has the {@link RequestDispatcher} send those
 * that are lost or due. It ticks only while requests are outstanding.
 */
final class RequestTimer {
  static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  /** Covers a message that was lost although its connection works. Doubles with each resend. */
  private static final long RESEND_TICKS = 200;

  private static final int MAX_RESEND_SHIFT = 3;

  private final Environment environment;
  private final ClientCounters counters;
  private final RequestTable table;
  private final RequestDispatcher dispatcher;
  private long tick;
  private boolean isTickScheduled;
  private boolean hasNewDisconnect;

  RequestTimer(
      Environment environment,
      ClientCounters counters,
      RequestTable table,
      RequestDispatcher dispatcher) {
    this.environment = environment;
    this.counters = counters;
    this.table = table;
    this.dispatcher = dispatcher;
  }

  long getTick() {
    return tick;
  }

  /** Makes the next tick visit all slow requests, because some may have to be sent again. */
  void recordDisconnect() {
    hasNewDisconnect = true;
  }

  void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      environment.schedule(TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    isTickScheduled = false;
    tick++;
    long nowNanos = dispatcher.readClock();
    List<Request> dueRequests = table.collectDueRequests(nowNanos, hasNewDisconnect);
    hasNewDisconnect = false;
    for (Request request : dueRequests) {
      checkRequest(request, dispatcher.getRecentNanos());
    }
    // Only now, because sending can complete a request that the first loop has yet to visit.
    for (Request request : dueRequests) {
      dispatcher.sendWaitingRequests(request.session.connection.throttle);
    }
    if (!table.isEmpty()) {
      scheduleTick();
    }
  }

  private void checkRequest(Request request, long nowNanos) {
    if (request.isThrottled || (request.isWaitingForWindow && nowNanos < request.deadlineNanos)) {
      counters.throttledRequests.increment();
      request.session.connection.throttle.recordLocalRefusal();
      dispatcher.withdrawRequest(request);
      request.handleFailure(Reason.OVERLOADED, "the gateway cannot take more new transactions");
      return;
    }
    if (request.recipient != null && nowNanos < request.deadlineNanos) {
      GatewayConnection connection = request.session.connection;
      // The recipient can be a gateway that the connection has moved from.
      if (request.connectionGeneration == connection.getGeneration()
          && connection.core.connectionsByPeer.containsKey(request.recipient)) {
        if (tick - request.sendTick
            < RESEND_TICKS << Math.min(request.resendCount, MAX_RESEND_SHIFT)) {
          // Under overload most requests are slow, and visiting each on every tick would add to it.
          long dueNanos = nowNanos + connection.checkHealth(tick, request.sendTick) * TICK_NANOS;
          table.postponeRequest(request, Math.min(dueNanos, request.deadlineNanos));
          return;
        }
        request.resendCount++;
      }
      counters.resentRequests.increment();
    }
    dispatcher.withdrawRequest(request);
    dispatcher.sendRequest(request);
  }
}
