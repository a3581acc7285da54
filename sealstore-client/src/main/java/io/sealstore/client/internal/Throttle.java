package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Limits the new transactions of one connection as its gateway says. Those beyond a window wait
 * here in order, and the gateway is told how many, so it alone decides whether that is an overload.
 * Only then are they refused. See journal/overload.md.
 */
final class Throttle {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  /** Bounds the queue in the socket, which the gateway can neither see nor refuse. */
  private static final int MAX_UNANSWERED_COUNT = 1024;

  private static final int MIN_WINDOW_COUNT = 256;
  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(20);

  /**
   * The last overload notice of one gateway. All connections of a thread share it, because one with
   * a single client gets too few answers.
   */
  static final class Notice {
    private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(250);

    /** Null once it has grown to all transactions. */
    private @Nullable Overload overload;

    private long receivedNanos;
    private long expiryNanos = Long.MIN_VALUE;

    void renew(Overload newOverload, long nowNanos) {
      overload = newOverload;
      receivedNanos = nowNanos;
      expiryNanos = nowNanos + VALIDITY_NANOS;
    }

    boolean isValid(long nowNanos) {
      return nowNanos < expiryNanos;
    }

    boolean drawPermission(long nowNanos, RandomGenerator random) {
      double share = overload == null ? 1 : overload.getSendShare(nowNanos - receivedNanos);
      overload = share == 1 ? null : overload;
      return share == 1 || random.nextDouble() < share;
    }
  }

  private final Set<Request> waitingRequests = new LinkedHashSet<>();
  private Notice notice = new Notice();
  private int windowCount = MAX_UNANSWERED_COUNT;
  private long minDelayNanos = MILLISECONDS.toNanos(250);
  private long intervalStartNanos;
  private int unansweredCount;
  private int servedCount;

  private long nextReportNanos = Long.MIN_VALUE;
  private boolean hasReportedQueue;
  private boolean wasWindowFull;
  private int unreportedRefusalCount;

  boolean allowsRequest(long nowNanos, RandomGenerator random) {
    boolean isOverloaded = notice.isValid(nowNanos);
    if (nowNanos - intervalStartNanos >= 2 * INTERVAL_NANOS) {
      windowCount = isOverloaded ? computeWindowCount(nowNanos) : MAX_UNANSWERED_COUNT;
      intervalStartNanos = nowNanos;
      servedCount = 0;
    }
    wasWindowFull |= isWindowFull();
    return !(isOverloaded && isWindowFull()) && notice.drawPermission(nowNanos, random);
  }

  /** Forgets what the connection's previous gateway said. */
  void changeGateway(Notice gatewayNotice) {
    notice = gatewayNotice;
    windowCount = MAX_UNANSWERED_COUNT;
    servedCount = 0;
  }

  Notice getNotice() {
    return notice;
  }

  /** Returns whether further requests must wait in the client. */
  boolean isWindowFull() {
    return unansweredCount >= windowCount;
  }

  void addWaitingRequest(Request request) {
    waitingRequests.add(request);
  }

  void removeWaitingRequest(Request request) {
    waitingRequests.remove(request);
  }

  /** Returns the oldest waiting request if it can now be sent or must be refused. */
  @Nullable Request findReadyRequest(long nowNanos) {
    return waitingRequests.isEmpty() || (isWindowFull() && !notice.isValid(nowNanos))
        ? null
        : waitingRequests.iterator().next();
  }

  /** Adds 1 for a request that is sent, and -1 for one that is answered or given up. */
  void addUnanswered(int count) {
    unansweredCount += count;
  }

  /** Records how long the gateway took to serve a request. */
  void recordServedRequest(long delayNanos) {
    servedCount++;
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
  }

  void recordLocalRefusal() {
    unreportedRefusalCount++;
  }

  /** Tells {@code gateway} what it cannot see, if there is anything and a report is due. */
  void reportBacklog(Environment environment, Peer gateway, long nowNanos) {
    boolean hasQueueEnded = hasReportedQueue && waitingRequests.isEmpty();
    boolean hasNews = wasWindowFull || unreportedRefusalCount > 0 || !waitingRequests.isEmpty();
    if (hasQueueEnded || (hasNews && nowNanos >= nextReportNanos)) {
      gateway.send(
          new Backlog(
              environment.createRequestId(),
              wasWindowFull,
              waitingRequests.size(),
              unreportedRefusalCount));
      nextReportNanos = nowNanos + INTERVAL_NANOS;
      hasReportedQueue = !waitingRequests.isEmpty();
      wasWindowFull = false;
      unreportedRefusalCount = 0;
    }
  }

  /** Applies Little's law. If the window itself limits the rate, the result is a larger window. */
  private int computeWindowCount(long nowNanos) {
    long count =
        servedCount * (2 * minDelayNanos + TARGET_QUEUE_NANOS) / (nowNanos - intervalStartNanos);
    return (int) Math.min(Math.max(count, MIN_WINDOW_COUNT), MAX_UNANSWERED_COUNT);
  }
}
