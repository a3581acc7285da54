package io.sealstore.client.internal.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Limits the new transactions of one connection as its gateway says. Those beyond a window wait
 * here in order, and the gateway is told how many, so it alone decides whether that is an overload.
 * Only then are they refused. See journal/decisions/overload.md.
 */
public final class Throttle {
  /** Bounds the queue in the socket, which the gateway can neither see nor refuse. */
  private static final int MAX_UNANSWERED_COUNT = 1024;

  /** Reads can complete while the log stalls. A gateway admits twice as much from a connection. */
  private static final int MAX_UNANSWERED_COMMIT_BYTES = 8 << 20;

  /** A gateway's overhead per request. */
  private static final int MIN_COMMIT_BYTES = 512;

  /** A few large commits must not hold back the other transactions of their connection. */
  private static final int MAX_COMMIT_BYTES = 64 << 10;

  private static final int MIN_WINDOW_COUNT = 256;
  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(20);

  private final Set<Request> waitingRequests = new LinkedHashSet<>();
  private OverloadNotice notice = new OverloadNotice();
  private int windowCount = MAX_UNANSWERED_COUNT;
  private long minDelayNanos = LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;

  /** Replaces {@link #minDelayNanos} after a period without an overload, which adds a queue. */
  private long periodMinDelayNanos = LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;

  private long periodStartNanos;
  private long intervalStartNanos;
  private int unansweredCount;
  private long unansweredCommitBytes;
  private int servedCount;

  private long nextReportNanos = Long.MIN_VALUE;
  private boolean hasReportedQueue;
  private boolean wasWindowFull;
  private int unreportedRefusalCount;

  Throttle() {}

  boolean allowsRequest(long nowNanos, RandomGenerator random) {
    boolean isOverloaded = notice.isValid(nowNanos);
    if (nowNanos - intervalStartNanos >= 2 * LoadTiming.LOAD_SAMPLE_INTERVAL_NANOS) {
      expireMinDelay(nowNanos, isOverloaded);
      windowCount = isOverloaded ? computeWindowCount(nowNanos) : MAX_UNANSWERED_COUNT;
      intervalStartNanos = nowNanos;
      servedCount = 0;
    }
    wasWindowFull |= isWindowFull();
    return !(isOverloaded && isWindowFull()) && notice.drawPermission(nowNanos, random);
  }

  /** Forgets what the connection's previous gateway said. */
  void changeGateway(OverloadNotice gatewayNotice) {
    notice = gatewayNotice;
    minDelayNanos = LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;
    periodMinDelayNanos = minDelayNanos;
    windowCount = MAX_UNANSWERED_COUNT;
    servedCount = 0;
  }

  void renewNotice(Overload overload, long nowNanos) {
    notice.renew(overload, nowNanos);
  }

  void recordCongestion(long nowNanos) {
    notice.recordCongestion(nowNanos);
  }

  boolean isGatewayCongested(long nowNanos) {
    return notice.isCongested(nowNanos);
  }

  int getUnansweredCount() {
    return unansweredCount;
  }

  /**
   * Returns whether further requests must wait in the client. Each first read can become a commit,
   * so the unanswered commits take their share of the same window.
   */
  boolean isWindowFull() {
    return unansweredCount + windowCount * unansweredCommitBytes / MAX_UNANSWERED_COMMIT_BYTES
        >= windowCount;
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

  /** Returns the part of the window of commits that {@code message} takes. */
  static int getCommitBytes(ClientMessage message) {
    return message instanceof CommitRequest commit
        ? Math.min(
            Math.max(commit.transaction().getEncoded().length, MIN_COMMIT_BYTES), MAX_COMMIT_BYTES)
        : 0;
  }

  /** Like {@link #addUnanswered}, for the result of {@link #getCommitBytes}. */
  void addUnansweredCommitBytes(int sizeBytes) {
    unansweredCommitBytes += sizeBytes;
  }

  /** Records how long the gateway took to serve a request. */
  void recordServedRequest(long delayNanos) {
    servedCount++;
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    periodMinDelayNanos = Math.min(periodMinDelayNanos, delayNanos);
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
      nextReportNanos = nowNanos + LoadTiming.LOAD_SAMPLE_INTERVAL_NANOS;
      hasReportedQueue = !waitingRequests.isEmpty();
      wasWindowFull = false;
      unreportedRefusalCount = 0;
    }
  }

  private void expireMinDelay(long nowNanos, boolean isOverloaded) {
    if (isOverloaded) {
      periodStartNanos = nowNanos;
    } else if (nowNanos - periodStartNanos >= Timing.SETTLING_TIME_NANOS) {
      minDelayNanos = periodMinDelayNanos;
      periodMinDelayNanos = LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;
      periodStartNanos = nowNanos;
    }
  }

  /** Applies Little's law. If the window itself limits the rate, the result is a larger window. */
  private int computeWindowCount(long nowNanos) {
    long count =
        servedCount * (2 * minDelayNanos + TARGET_QUEUE_NANOS) / (nowNanos - intervalStartNanos);
    return (int) Math.min(Math.max(count, MIN_WINDOW_COUNT), MAX_UNANSWERED_COUNT);
  }
}
