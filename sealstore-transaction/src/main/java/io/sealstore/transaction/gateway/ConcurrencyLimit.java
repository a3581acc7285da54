package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.runtime.OverloadDetector;

/**
 * Computes how many requests may be in flight during an overload. By Little's law, the count in
 * flight divided by the completion rate is the mean delay, wherever the requests wait: at a reader,
 * in the log, or in this gateway's own sockets.
 *
 * <p>There is no limit until the {@link OverloadDetector} reports one. See journal/overload.md.
 */
final class ConcurrencyLimit {
  static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** So few requests are no queue, so their delay is that of the network and the disks. */
  static final int MIN_LIMIT = 512;

  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(25);
  private static final long OVERLOAD_QUEUE_NANOS = 2 * TARGET_QUEUE_NANOS;
  private static final long MAX_BASE_DELAY_NANOS = MILLISECONDS.toNanos(250);

  /** Outlasts the time for which throttled clients send too little to be refused. */
  private static final long RECOVERY_NANOS = MILLISECONDS.toNanos(1000);

  private static final double SMOOTHING_NANOS = 4 * SAMPLE_INTERVAL_NANOS;
  private static final long BASE_WINDOW_NANOS = MILLISECONDS.toNanos(500);

  /** Covers the error of the base delay, which is a minimum of noisy means. */
  private static final double BASE_DELAY_FACTOR = 1.5;

  /** Continuing transactions can hold the count slightly above a limit of {@link #MIN_LIMIT}. */
  private static final double MAX_UNQUEUED_COUNT = 1.25 * MIN_LIMIT;

  /** On a CPU-bound gateway, a sample is one loop iteration, and an answer takes up to three. */
  private static final int MIN_STALL_SAMPLES = 4;

  private final OverloadDetector detector = new OverloadDetector(RECOVERY_NANOS);
  private int limit = UNLIMITED;
  private double completionsPerNano;
  private double baseDelayNanos;
  private long windowNanos;
  private long windowRequestNanos;
  private long windowCompletionCount;
  private int completionCount;

  /** Returns the limit for new transactions of normal priority, or {@link #UNLIMITED}. */
  int getLimit() {
    return limit;
  }

  void recordCompletion() {
    completionCount++;
    windowCompletionCount++;
  }

  void recordRefusal() {
    detector.recordRefusal();
  }

  /**
   * Ends a sample.
   *
   * @param stallNanos how long the log has left requests without any answer
   */
  void updateLimit(long elapsedNanos, int inFlightCount, long stallNanos) {
    int sampleCount = completionCount;
    completionCount = 0;
    if (stallNanos >= MIN_STALL_SAMPLES * elapsedNanos) {
      detector.recordStall();
      return;
    }
    double sampleRate = (double) sampleCount / elapsedNanos;
    completionsPerNano +=
        (sampleRate - completionsPerNano) * Math.min(1, elapsedNanos / SMOOTHING_NANOS);
    updateBaseDelay(elapsedNanos, inFlightCount);
    boolean hasQueue = inFlightCount > computeCount(OVERLOAD_QUEUE_NANOS);
    detector.addSample(elapsedNanos, sampleCount, hasQueue ? inFlightCount : 0);
    limit = detector.isOverloaded() ? computeCount(TARGET_QUEUE_NANOS) : UNLIMITED;
  }

  /** If the network becomes slower, the limit falls to its minimum, where this measures it anew. */
  private void updateBaseDelay(long elapsedNanos, int inFlightCount) {
    windowNanos += elapsedNanos;
    windowRequestNanos += inFlightCount * elapsedNanos;
    if (windowNanos >= BASE_WINDOW_NANOS) {
      double delayNanos = (double) windowRequestNanos / Math.max(1, windowCompletionCount);
      boolean hadNoQueue = windowRequestNanos <= MAX_UNQUEUED_COUNT * windowNanos;
      baseDelayNanos = Math.min(delayNanos, hadNoQueue ? MAX_BASE_DELAY_NANOS : baseDelayNanos);
      windowNanos = 0;
      windowRequestNanos = 0;
      windowCompletionCount = 0;
    }
  }

  /** Returns the count in flight at which a request would queue for {@code queueNanos}. */
  private int computeCount(long queueNanos) {
    return Math.max(
        MIN_LIMIT, (int) (completionsPerNano * (BASE_DELAY_FACTOR * baseDelayNanos + queueNanos)));
  }
}
