package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.runtime.OverloadDetector;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Limits the new transactions of one connection, by its gateway's {@link AdmissionRate} and by a
 * window.
 *
 * <p>Transactions beyond a window wait here in order, as during a failover. If that queue does not
 * drain although the gateway answers, they are refused instead. See journal/overload.md.
 */
final class Throttle {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final int MIN_SAMPLE_COUNT = 16;

  /** Bounds the queue in the socket, which the gateway can neither see nor refuse. */
  private static final int MAX_UNANSWERED_COUNT = 1024;

  private static final int MIN_WINDOW_COUNT = 256;
  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(20);

  private static final long RECOVERY_NANOS = MILLISECONDS.toNanos(250);

  private final Set<Request> waitingRequests = new LinkedHashSet<>();
  private OverloadDetector detector = new OverloadDetector(RECOVERY_NANOS);
  private int windowCount = MAX_UNANSWERED_COUNT;
  private long minDelayNanos = MILLISECONDS.toNanos(250);
  private AdmissionRate admissionRate = new AdmissionRate();
  private long intervalEndNanos;
  private int unansweredCount;
  private int answerCount;
  private int admissionCount;

  boolean allowsRequest(long nowNanos, RandomGenerator random) {
    if (nowNanos >= intervalEndNanos
        && (answerCount >= MIN_SAMPLE_COUNT || unansweredCount < MIN_SAMPLE_COUNT)) {
      finishInterval(nowNanos);
    }
    if (isWindowFull() && isOverloaded()) {
      detector.recordRefusal();
      return false;
    }
    return admissionRate.allowsRequest(nowNanos, random);
  }

  /** Forgets what was learned about the connection's previous gateway. */
  void changeGateway(AdmissionRate gatewayRate) {
    admissionRate = gatewayRate;
    detector = new OverloadDetector(RECOVERY_NANOS);
    windowCount = MAX_UNANSWERED_COUNT;
    answerCount = 0;
    admissionCount = 0;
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
  @Nullable Request findReadyRequest() {
    return waitingRequests.isEmpty() || (isWindowFull() && !detector.isOverloaded())
        ? null
        : waitingRequests.iterator().next();
  }

  /** Adds 1 for a request that is sent, and -1 for one that is answered or given up. */
  void addUnanswered(int count) {
    unansweredCount += count;
  }

  /** Records the gateway's answer to a request that {@link #allowsRequest} has let pass. */
  void recordAnswer(boolean isAdmitted) {
    admissionRate.recordAnswer(isAdmitted);
    answerCount++;
    admissionCount += isAdmitted ? 1 : 0;
  }

  /** Records how long the gateway took to serve a request. */
  void recordDelay(long delayNanos) {
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
  }

  private boolean isOverloaded() {
    return admissionRate.isThrottling() || detector.isOverloaded();
  }

  private void finishInterval(long nowNanos) {
    long elapsedNanos = nowNanos - intervalEndNanos + INTERVAL_NANOS;
    if (elapsedNanos > 2 * INTERVAL_NANOS && !waitingRequests.isEmpty()) {
      detector.recordStall();
    } else {
      // A queue that one interval's answers would empty is no overload.
      int waitingCount = waitingRequests.size();
      detector.addSample(elapsedNanos, answerCount, waitingCount > answerCount ? waitingCount : 0);
    }
    windowCount = isOverloaded() ? computeWindowCount(elapsedNanos) : MAX_UNANSWERED_COUNT;
    intervalEndNanos = nowNanos + INTERVAL_NANOS;
    answerCount = 0;
    admissionCount = 0;
  }

  /** Applies Little's law. If the window itself limits the rate, the result is a larger window. */
  private int computeWindowCount(long elapsedNanos) {
    long count = admissionCount * (2 * minDelayNanos + TARGET_QUEUE_NANOS) / elapsedNanos;
    return (int) Math.min(Math.max(count, MIN_WINDOW_COUNT), MAX_UNANSWERED_COUNT);
  }
}
