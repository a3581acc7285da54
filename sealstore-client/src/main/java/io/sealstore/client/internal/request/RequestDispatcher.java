package io.sealstore.client.internal.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.internal.connection.ClientHost;
import io.sealstore.client.internal.connection.GatewayConnection;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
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
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Priority;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/**
 * Sends requests through their connection's {@link Throttle}, and pairs them with replies. While
 * any are outstanding, a timer visits those that are slow or waiting.
 */
public final class RequestDispatcher {
  /** The period of the timer, which advances the clock. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private static final String CLOSED_DETAIL = "the client is closed";

  /** Outlasts the failover from a paused gateway or sequencer. */
  private static final long MAX_WINDOW_WAIT_NANOS = MILLISECONDS.toNanos(1500);

  /** With one more frame this stays below the size at which the transport closes a connection. */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  private final Environment environment;
  private final ClientHost host;
  private final PauseAwareClock clock;
  private final RequestTable table;
  private final EarlierCopies earlierCopies;
  private final OverflowRoutes overflowRoutes;

  /** These fail after the requests, which explain a failure better. */
  private final RequestTable stageWaits;

  private final Map<String, OverloadNotice> noticesByGatewayId = new HashMap<>();
  private final Counter resentRequests;
  private final Counter refusals;
  private final Counter throttledRequests;
  private final Counter timeouts;
  private long recentNanos;
  private boolean isTickScheduled;
  private boolean hasNewConnectionLoss;
  private boolean isClosed;

  /** {@code connectGateway} returns a new connection that prefers the gateway with the given id. */
  public RequestDispatcher(
      Environment environment,
      ClientHost host,
      PauseAwareClock clock,
      Function<String, Requester> connectGateway) {
    this.environment = environment;
    this.host = host;
    this.clock = clock;
    this.table = new RequestTable(environment);
    this.earlierCopies = new EarlierCopies(table);
    this.overflowRoutes = new OverflowRoutes(environment, this::getOverloadNotice, connectGateway);
    this.stageWaits = new RequestTable(environment);
    Metrics metrics = environment.getMetrics();
    resentRequests = metrics.getCounter("client_resent_requests", "Unanswered requests sent again");
    refusals = metrics.getCounter("client_refusals", "Refusals received");
    throttledRequests =
        metrics.getCounter("client_throttled_requests", "Transactions refused without a request");
    timeouts = metrics.getCounter("client_timeouts", "Requests whose deadline passed");
    environment.setPrefetcher(table::prefetchRequests);
    environment.addMessageHandler(ReadReply.class, this::handleReply);
    environment.addMessageHandler(ScanReply.class, this::handleReply);
    environment.addMessageHandler(TableScanReply.class, this::handleReply);
    environment.addMessageHandler(ChangeReply.class, this::handleReply);
    environment.addMessageHandler(FeedReply.class, this::handleReply);
    environment.addMessageHandler(CommitReply.class, this::handleReply);
    environment.addMessageHandler(CloseKeyReply.class, this::handleReply);
    environment.addMessageHandler(ValidateReply.class, this::handleReply);
    environment.addMessageHandler(ReserveReply.class, this::handleReply);
    environment.addMessageHandler(Refusal.class, this::handleReply);
    environment.addMessageHandler(ColdNotice.class, this::handleColdNotice);
  }

  /** Runs {@code task} on the environment's thread, or fails {@code result} if that has ended. */
  public void dispatchTask(Runnable task, CompletableFuture<?> result) {
    try {
      host.dispatchTask(task);
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(new NotAppliedException(Reason.CLOSED, null, CLOSED_DETAIL));
    }
  }

  /** Submits {@code request} from any thread. */
  public void dispatchRequest(Request request) {
    try {
      host.dispatchTask(() -> submitRequest(request));
    } catch (RejectedExecutionException e) {
      request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
    }
  }

  public long readClock() {
    recentNanos = environment.getNanoTime();
    return recentNanos;
  }

  /** Returns the time of the last submission or tick, which saves a clock read per reply. */
  public long getRecentNanos() {
    return recentNanos;
  }

  public void submitRequest(Request request) {
    request.startSubmission();
    readClock();
    sendRequest(request);
  }

  /** Submits the read that starts an attempt, whose refusal wastes no earlier work. */
  public void submitFirstRead(Request request) {
    request.setThrottleable(request.priority != Priority.HIGH);
    request.setFirstRead(true);
    submitRequest(request);
  }

  /** Sends {@code notice}, which has no reply, once if the connection is open. */
  public void sendNotice(Requester requester, ClientMessage notice) {
    Peer peer = isClosed ? null : requester.connection.getPeer(readClock());
    if (peer != null) {
      peer.send(notice);
    }
  }

  /** Sends {@code request} again after a backoff. */
  public void resendAfterBackoff(Request request) {
    long delayNanos = request.drawBackoffNanos(environment.getRandom());
    addRequest(request, environment.getNanoTime() + delayNanos);
  }

  /** Fails {@code wait} at its deadline or on closing, unless {@link #endWait} comes first. */
  public void startWait(StageWait wait) {
    if (isClosed || wait.requester.connection.isClosed()) {
      wait.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
    } else {
      stageWaits.addRequest(wait, wait.getDeadlineNanos());
      scheduleTick();
    }
  }

  /** Returns whether {@code wait} had neither failed nor ended. */
  public boolean endWait(Request wait) {
    boolean isWaiting = wait.equals(stageWaits.findRequest(wait.getRequestId()));
    if (isWaiting) {
      stageWaits.removeRequest(wait);
    }
    return isWaiting;
  }

  /** Counts a deadline that has passed between two requests. */
  public void recordTimeout() {
    timeouts.increment();
  }

  /** Fails all outstanding and future requests. */
  public void close() {
    isClosed = true;
    table.collectAllRequests().forEach(this::failAsClosed);
    stageWaits.collectAllRequests().forEach(wait -> failWait(wait, Reason.CLOSED, CLOSED_DETAIL));
  }

  /** Any thread may call this. */
  void closeConnection(GatewayConnection connection) {
    connection.markClosed();
    Runnable closeTask =
        () -> {
          for (Request request : table.collectAllRequests()) {
            if (request.requester.connection.equals(connection)) {
              failAsClosed(request);
            }
          }
          for (Request wait : stageWaits.collectAllRequests()) {
            if (wait.requester.connection.equals(connection)) {
              failWait(wait, Reason.CLOSED, CLOSED_DETAIL);
            }
          }
          connection.closePeers();
        };
    // An event of its own, because the caller can be a callback within a pass over the requests.
    dispatchTask(() -> environment.schedule(0, closeTask), new CompletableFuture<>());
  }

  OverloadNotice getOverloadNotice(String gatewayId) {
    return noticesByGatewayId.computeIfAbsent(gatewayId, id -> new OverloadNotice());
  }

  /** Makes the next tick visit all slow requests, because some may have to be sent again. */
  void recordConnectionLoss() {
    hasNewConnectionLoss = true;
  }

  void sendWaitingRequests(Throttle throttle) {
    for (Request request = throttle.findReadyRequest(recentNanos);
        request != null;
        request = throttle.findReadyRequest(recentNanos)) {
      withdrawRequest(request);
      sendRequest(request);
    }
  }

  private void sendRequest(Request request) {
    if (isClosed || request.requester.connection.isClosed()) {
      request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
      return;
    }
    if (recentNanos >= request.getDeadlineNanos()) {
      timeouts.increment();
      RefusalPolicy.failAtDeadline(request);
      return;
    }
    if (LogIds.areConflicting(request.getLogId(), environment.getLogId())) {
      request.handleFailure(Reason.SNAPSHOT_TOO_OLD, "the cluster was created anew or restored");
      return;
    }
    request.setRoute(
        request.isFirstRead()
            ? overflowRoutes.selectRoute(request.requester, recentNanos)
            : request.requester);
    GatewayConnection connection = request.getRoute().connection;
    Peer peer = connection.getPeer(recentNanos);
    Throttle throttle = request.getRoute().throttle;
    boolean isHeldBack =
        request.isThrottleable() && !request.isOverflow() && holdBackRequest(request, throttle);
    // A report shares the packet of a request, unless the window lets none through.
    if (peer != null && (!isHeldBack || throttle.isWindowFull())) {
      throttle.reportBacklog(environment, peer, recentNanos);
    }
    if (isHeldBack) {
      return;
    }
    if (peer == null || peer.getQueuedBytes() > MAX_QUEUED_BYTES) {
      addRequest(request, recentNanos);
    } else if (request.isInOutage() && !connection.tryAcquireResend(recentNanos)) {
      resendAfterBackoff(request);
    } else {
      addRequest(request, recentNanos + Timing.POLL_INTERVAL_NANOS);
      ClientMessage message = request.createMessage(request.getRequestId());
      if ((message instanceof CommitRequest || message instanceof CloseKeyRequest)
          && isInOtherLog(request)) {
        table.removeRequest(request);
        failInOtherLog(request, Reason.INVALID_REQUEST);
        return;
      }
      Peer recipient = request.needsEveryStripe() ? peer : connection.selectRecipient(peer);
      request.transitionToInFlight(recipient, clock.getTickNanos(), message);
      if (request.traceId != null) {
        recipient.send(new TraceIdRequest(0, request.getRequestId(), request.traceId));
      }
      recipient.send(message);
    }
  }

  /** Returns whether {@code request} must not be sent now, and then delays or refuses it. */
  private boolean holdBackRequest(Request request, Throttle throttle) {
    if (!throttle.allowsRequest(recentNanos, environment.getRandom())) {
      // A caller that retries from its callback must not keep the event loop from its sockets.
      request.transitionToThrottled();
      addRequest(request, recentNanos);
      return true;
    }
    if (throttle.isWindowFull()) {
      request.transitionToWaitingForWindow();
      addRequest(request, recentNanos + MAX_WINDOW_WAIT_NANOS);
      return true;
    }
    return false;
  }

  private void addRequest(Request request, long dueNanos) {
    table.addRequest(request, Math.min(dueNanos, request.getDeadlineNanos()));
    scheduleTick();
  }

  /** Removes {@code request} before an answer, so a late reply to its copy matches nothing. */
  private void withdrawRequest(Request request) {
    table.removeRequest(request);
    request.transitionToUnsent(/* isAnswered= */ false);
  }

  private void failAsClosed(Request request) {
    withdrawRequest(request);
    request.handleFailure(Reason.CLOSED, CLOSED_DETAIL);
  }

  /** The failure of an earlier wait can have ended this one. */
  private void failWait(Request wait, Reason reason, String detail) {
    if (endWait(wait)) {
      timeouts.add(reason == Reason.TIMEOUT ? 1 : 0);
      wait.handleFailure(reason, detail);
    }
  }

  private void handleReply(Peer sender, ClientMessage reply) {
    Request request = table.findRequest(reply.requestId());
    if (request == null && !(reply instanceof Refusal)) {
      request = earlierCopies.findRequest(reply.requestId());
    } else if (request != null && !request.isInFlightTo(sender)) {
      request = null;
    }
    if (request == null) {
      return;
    }
    table.removeRequest(request);
    request.transitionToUnsent(/* isAnswered= */ true);
    Requester requester = request.requester;
    Refusal refusal = reply instanceof Refusal refused ? refused : null;
    GatewayConnection connection = request.getRoute().connection;
    connection.countReply(sender, refusal == null);
    request.getRoute().recordReply(refusal == null);
    request.setFirstRead(request.isFirstRead() && refusal != null);
    // After a migration, the previous gateway's replies say nothing about the current one.
    if (connection.isCurrent(sender)) {
      connection.recordReply(clock.getTickNanos(), request.getSendTickNanos(), refusal == null);
      if (request.needsEveryStripe()
          && refusal != null
          && refusal.reason() == Refusal.Reason.UNAVAILABLE) {
        connection.avoidGateway(recentNanos);
      }
    }
    if (request.isThrottleable()) {
      if (refusal == null && !request.isOverflow()) {
        requester.throttle.recordServedRequest(clock.getTickNanos() - request.getSendTickNanos());
      }
      request.setThrottleable(refusal != null && refusal.reason() == Refusal.Reason.OVERLOADED);
      sendWaitingRequests(requester.throttle);
    }
    // A feed's position can also lie beyond the end of the other log.
    if (request.needsEveryStripe()
        && (refusal == null || refusal.reason() == Refusal.Reason.INVALID_REQUEST)
        && isInOtherLog(request)) {
      failInOtherLog(request, Reason.POSITION_TRIMMED);
    } else if (refusal == null) {
      requester.refillRetryBudget();
      request.handleReply(reply);
    } else {
      handleRefusal(request, refusal);
    }
  }

  private void handleColdNotice(Peer sender, ColdNotice notice) {
    Request request = table.findRequest(notice.requestId());
    if (request != null && request.isInFlightTo(sender)) {
      request.leaveWindow();
      sendWaitingRequests(request.requester.throttle);
    }
  }

  private boolean isInOtherLog(Request request) {
    return LogIds.conflictsWithStoredId(
        request.requester.getRequiredLogId(), environment.getLogId());
  }

  private static void failInOtherLog(Request request, Reason reason) {
    request.handleFailure(
        reason,
        "logId="
            + request.requester.getRequiredLogId()
            + " is not that of the cluster, which was created anew or restored");
  }

  private void handleRefusal(Request request, Refusal refusal) {
    refusals.increment();
    request.recordRefusal(refusal);
    if (!host.waitsForPrimary() && refusal.detail().startsWith(Refusal.NOT_PRIMARY_PREFIX)) {
      // Like a deadline, this says nothing about the request or its earlier copies.
      request.handleFailure(Reason.TIMEOUT, refusal.detail());
    } else if (!RefusalPolicy.failIfFinal(request, refusal)) {
      resendAfterBackoff(request);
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
    clock.advanceTime();
    long nowNanos = readClock();
    List<Request> dueRequests = table.collectDueRequests(nowNanos, hasNewConnectionLoss);
    hasNewConnectionLoss = false;
    dueRequests.forEach(this::checkRequest);
    // Only now, because sending can complete a request that the first loop has yet to visit.
    for (Request request : dueRequests) {
      sendWaitingRequests(request.requester.throttle);
    }
    for (Request wait : stageWaits.collectDueRequests(nowNanos, /* includesPostponed= */ false)) {
      failWait(
          wait, Reason.TIMEOUT, "the deadline has passed, and the caller's stage is incomplete");
    }
    if (!table.isEmpty() || !stageWaits.isEmpty()) {
      scheduleTick();
    } else {
      earlierCopies.purgeCopies();
    }
  }

  /**
   * A gateway that has just reported its congestion is not silent, and the pings and handshakes of
   * thousands of connections would lengthen its queue.
   */
  private boolean isQueuedAtLiveGateway(Request request) {
    return request.getRoute().throttle.isGatewayCongested(recentNanos)
        && clock.getTickNanos() - request.getSendTickNanos() < Timing.MAX_LAG_NANOS;
  }

  private void checkRequest(Request request) {
    Request.State state = request.getState();
    boolean isBeforeDeadline = recentNanos < request.getDeadlineNanos();
    if (state == Request.State.THROTTLED
        || (state == Request.State.WAITING_FOR_WINDOW && isBeforeDeadline)) {
      throttledRequests.increment();
      request.requester.throttle.recordLocalRefusal();
      withdrawRequest(request);
      request.handleFailure(Reason.OVERLOADED, "the gateway cannot take more new transactions");
      return;
    }
    if (request.canReceiveReply()) {
      // The connection also counts the silence of requests that expire before it would ping.
      GatewayConnection connection = request.getRoute().connection;
      long idleNanos =
          isQueuedAtLiveGateway(request)
              ? LoadTiming.LOAD_SAMPLE_INTERVAL_NANOS
              : connection.checkHealth(clock.getTickNanos(), request.getSendTickNanos());
      // The connection may have migrated because the previous gateway cannot serve this request.
      boolean mustMove = request.needsEveryStripe() && !request.isInFlightToCurrentGateway();
      if (isBeforeDeadline && !mustMove && !request.checkLoss(clock.getTickNanos())) {
        // Under overload most requests are slow, and visiting each on every tick would add to it.
        long dueNanos = recentNanos + idleNanos;
        table.postponeRequest(request, Math.min(dueNanos, request.getDeadlineNanos()));
        return;
      }
      if (request.acceptsReplyToEarlierCopy()) {
        earlierCopies.addCopy(request);
      }
      if (isBeforeDeadline && !mustMove && request.needsEveryStripe()) {
        connection.avoidGateway(recentNanos);
      }
    }
    Peer recipient = request.getRecipient();
    if (recipient != null && host.hasUnsupportedVersion(recipient)) {
      // The copy counts as unanswered, because it may have used an earlier connection.
      withdrawRequest(request);
      request.handleFailure(Reason.UNSUPPORTED_VERSION, host.describeDisconnect(recipient));
      return;
    }
    if (state == Request.State.IN_FLIGHT && isBeforeDeadline) {
      resentRequests.increment();
    }
    withdrawRequest(request);
    sendRequest(request);
  }
}
