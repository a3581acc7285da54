package io.sealstore.transaction.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.runtime.LoadTiming;

/**
 * Computes how many requests may be in flight during an overload. By Little's law, the count in
 * flight divided by the completion rate is the mean delay, wherever the requests wait: at a reader,
 * in the log, or in this gateway's own sockets.
 *
 * <p>There is no limit until the {@link OverloadDetector} reports one. See
 * journal/decisions/overload.md.
 */
final class ConcurrencyLimit {
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** So few requests are no queue, so their delay is that of the network and the disks. */
  static final int MIN_LIMIT = 512;

  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(25);

  private static final double SMOOTHING_NANOS = 4 * LoadTiming.LOAD_SAMPLE_INTERVAL_NANOS;
  private static final long BASE_WINDOW_NANOS = MILLISECONDS.toNanos(500);

  /** Covers the error of the base delay, which is a minimum of noisy means. */
  private static final double BASE_DELAY_FACTOR = 1.5;

  /** Per window. It follows the load within seconds, but not the start of an overload. */
  private static final long BASE_DELAY_GROWTH_NANOS = MILLISECONDS.toNanos(2);

  /** Continuing transactions can hold the count slightly above a limit of {@link #MIN_LIMIT}. */
  private static final double MAX_UNQUEUED_COUNT = 1.25 * MIN_LIMIT;

  /** On a CPU-bound gateway, a sample is one loop iteration, and an answer takes up to three. */
  private static final int MIN_STALL_SAMPLES = 4;

  private static final double MIN_SEND_SHARE = 0.02;

  /** Bounds the reaction to a short interval in which nothing is admitted. */
  private static final double MIN_SHARE_FACTOR = 0.7;

  /** The queue's multiple of the limit from which clients should read at other gateways. */
  private static final double CONGESTION_FACTOR = 1.5;

  private final OverloadDetector detector = new OverloadDetector();
  private final CompletionDeficit deficit = new CompletionDeficit();
  private boolean isCongested;
  private double sendShare = 1;
  private long shareAgeNanos;
  private int newRequestCount;
  private int admittedCount;
  private int limit = UNLIMITED;
  private double completionsPerNano;

  /** The delay before the overload, which batching can keep well above that of an idle cluster. */
  private double baseDelayNanos;

  private long windowNanos;
  private long windowRequestNanos;
  private long windowCompletionCount;
  private int completionCount;

  /** Returns the limit for new transactions of normal priority, or {@link #UNLIMITED}. */
  int getLimit() {
    return limit;
  }

  boolean hasLimit() {
    return limit != UNLIMITED;
  }

  /** Returns whether the queue is long, or near the limit of an overload. */
  boolean isCongested() {
    return isCongested;
  }

  /** Returns whether a queue has recently stood, whether it was refused or not. */
  boolean hasStandingQueue() {
    return detector.hadStandingQueue();
  }

  void recordCompletion() {
    completionCount++;
    windowCompletionCount++;
  }

  /** Returns the percentage of their new transactions that refused clients should still send. */
  int getSendPercent() {
    return (int) (100 * sendShare);
  }

  /** Returns how many requests are in a queue whose delay is {@code delayNanos}. */
  long estimateQueueCount(long delayNanos) {
    return (long) (completionsPerNano * delayNanos);
  }

  void recordRefusals(int count) {
    detector.recordRefusals(count);
  }

  void recordNewTransaction(boolean isAdmitted) {
    newRequestCount++;
    admittedCount += isAdmitted ? 1 : 0;
  }

  /**
   * Ends a sample.
   *
   * @param waitingCount the requests that wait in clients or for a socket thread
   * @param stallNanos how long the log has left requests without any answer
   */
  void updateLimit(long elapsedNanos, int inFlightCount, long waitingCount, long stallNanos) {
    if (inFlightCount > 2L * limit) {
      // Nothing is admitted until the queue has drained. A share that fell meanwhile would keep
      // the clients throttled for up to 750 ms afterwards.
      admittedCount = Math.min(admittedCount + completionCount, newRequestCount);
    }
    updateSendShare(elapsedNanos);
    int sampleCount = completionCount;
    completionCount = 0;
    long queueCount = inFlightCount + waitingCount;
    if (stallNanos >= MIN_STALL_SAMPLES * elapsedNanos) {
      detector.recordStall();
      deficit.addSample(elapsedNanos, sampleCount, queueCount, /* hasQueue= */ true);
      return;
    }
    double sampleRate = (double) sampleCount / elapsedNanos;
    completionsPerNano +=
        (sampleRate - completionsPerNano) * Math.min(1, elapsedNanos / SMOOTHING_NANOS);
    updateBaseDelay(elapsedNanos, inFlightCount);
    int targetCount =
        Math.max(
            MIN_LIMIT,
            (int) (completionsPerNano * (BASE_DELAY_FACTOR * baseDelayNanos + TARGET_QUEUE_NANOS)));
    deficit.addSample(elapsedNanos, sampleCount, queueCount, queueCount > targetCount);
    detector.addSample(
        elapsedNanos, sampleCount, queueCount, targetCount, deficit.getBacklogCount());
    isCongested = queueCount > (detector.isOverloaded() ? 0.5 : CONGESTION_FACTOR) * targetCount;
    limit = detector.isOverloaded() ? targetCount : UNLIMITED;
    if (hasLimit()) {
      deficit.recordOverload();
    }
  }

  /** Even a refusal costs CPU, so clients are asked to send little more than is admitted. */
  private void updateSendShare(long elapsedNanos) {
    shareAgeNanos += elapsedNanos;
    if (shareAgeNanos >= Overload.GROWTH_INTERVAL_NANOS) {
      double admittedShare = (admittedCount + 1.0) / (newRequestCount + 1);
      double factor = Math.max(Overload.GROWTH_FACTOR * admittedShare, MIN_SHARE_FACTOR);
      sendShare = Math.clamp(sendShare * factor, MIN_SEND_SHARE, 1);
      shareAgeNanos = 0;
      newRequestCount = 0;
      admittedCount = 0;
    }
  }

  /** If the network becomes slower, the limit falls to its minimum, where this measures it anew. */
  private void updateBaseDelay(long elapsedNanos, int inFlightCount) {
    windowNanos += elapsedNanos;
    windowRequestNanos += inFlightCount * elapsedNanos;
    if (windowNanos >= BASE_WINDOW_NANOS) {
      double delayNanos = (double) windowRequestNanos / Math.max(1, windowCompletionCount);
      boolean hadNoQueue = windowRequestNanos <= MAX_UNQUEUED_COUNT * windowNanos;
      double maxDelayNanos = baseDelayNanos + (limit == UNLIMITED ? BASE_DELAY_GROWTH_NANOS : 0);
      baseDelayNanos =
          Math.min(delayNanos, hadNoQueue ? LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS : maxDelayNanos);
      windowNanos = 0;
      windowRequestNanos = 0;
      windowCompletionCount = 0;
    }
  }
}
