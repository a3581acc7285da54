package io.sealstore.transaction.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.runtime.Timing;

/**
 * Distinguishes an overload, which must be refused, from the backlog of a stall or a slowdown,
 * which must drain, and from a higher latency, which no refusal lowers. An overload starts when the
 * work above one latency target grows quickly or does not shrink, and ends when few requests are
 * refused. See journal/decisions/one-latency-target.md.
 */
final class OverloadDetector {
  /** A queue of less work is no overload, and one that has grown by as much is. */
  private static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(175);

  /** In this time a queue must drain, and throttled clients send enough to be refused again. */
  private static final long PERIOD_NANOS = Timing.MAX_LAG_NANOS;

  private static final double DRAINING_RATIO = 0.9;

  /** The limits of an overload refuse some requests at every fluctuation of a normal load. */
  private static final double TOLERATED_REFUSAL_SHARE = 0.1;

  private boolean isOverloaded;
  private long standingQueueAgeNanos = PERIOD_NANOS;
  private double completionsPerNano;
  private long initialQueueCount;
  private long queueAgeNanos;
  private long refusalCount;
  private long refusalAgeNanos;

  boolean isOverloaded() {
    return isOverloaded;
  }

  /** Unlike {@link #isOverloaded}, this includes the backlog of a slowdown. */
  boolean hadStandingQueue() {
    return isOverloaded || standingQueueAgeNanos < PERIOD_NANOS;
  }

  void recordRefusals(int count) {
    refusalCount += count;
  }

  /** Replaces a sample in which the server did not answer, which says nothing about capacity. */
  void recordStall() {
    initialQueueCount = 0;
  }

  /**
   * @param queueCount the unanswered requests at the end of the sample
   * @param unqueuedCount how many of them the path holds without a queue
   * @param backlogCount how many of them a slowdown has left
   */
  void addSample(
      long elapsedNanos,
      int completionCount,
      long queueCount,
      long unqueuedCount,
      long backlogCount) {
    completionsPerNano +=
        (completionCount - completionsPerNano * elapsedNanos)
            / Math.max(PERIOD_NANOS / 2.0, (double) elapsedNanos);
    refusalAgeNanos += elapsedNanos;
    boolean isStanding =
        hasStandingQueue(elapsedNanos, queueCount > unqueuedCount ? queueCount : 0);
    standingQueueAgeNanos = isStanding ? 0 : standingQueueAgeNanos + elapsedNanos;
    if ((isStanding && queueCount - backlogCount > completionsPerNano * TARGET_LATENCY_NANOS)
        || refusalCount > TOLERATED_REFUSAL_SHARE * completionsPerNano * PERIOD_NANOS) {
      startRecoveryPeriod(/* isOverloadedNow= */ true);
    } else if (refusalAgeNanos >= PERIOD_NANOS) {
      startRecoveryPeriod(/* isOverloadedNow= */ false);
    }
  }

  private void startRecoveryPeriod(boolean isOverloadedNow) {
    isOverloaded = isOverloadedNow;
    refusalCount = 0;
    refusalAgeNanos = 0;
  }

  private boolean hasStandingQueue(long elapsedNanos, long queueCount) {
    if (initialQueueCount == 0 || queueCount < DRAINING_RATIO * initialQueueCount) {
      initialQueueCount = queueCount;
      queueAgeNanos = 0;
      return false;
    }
    double targetCount = completionsPerNano * TARGET_LATENCY_NANOS;
    queueAgeNanos = queueCount > targetCount ? queueAgeNanos + elapsedNanos : 0;
    boolean isGrowing = queueCount - initialQueueCount > targetCount;
    return queueAgeNanos >= (isGrowing ? TARGET_LATENCY_NANOS / 2 : PERIOD_NANOS);
  }
}
