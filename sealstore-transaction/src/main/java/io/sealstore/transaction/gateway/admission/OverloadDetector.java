package io.sealstore.transaction.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Distinguishes an overload, which must be refused, from the backlog of a stall, which must drain.
 * An overload starts when a queue grows quickly or does not shrink, and ends when few requests are
 * refused. See journal/decisions/overload.md.
 */
final class OverloadDetector {
  /** In service time. After a stall a queue still grows, while the JVMs recompile their code. */
  private static final long MAX_GROWTH_NANOS = MILLISECONDS.toNanos(200);

  private static final long GROWTH_DETECTION_NANOS = MILLISECONDS.toNanos(150);

  /** A queue drains if it falls to {@link #DRAINING_RATIO} of its length within this time. */
  private static final long DRAINING_NANOS = MILLISECONDS.toNanos(1000);

  private static final double DRAINING_RATIO = 0.9;

  /** The limits of an overload refuse some requests at every fluctuation of a normal load. */
  private static final double TOLERATED_REFUSAL_SHARE = 0.1;

  private static final double SMOOTHING_NANOS = MILLISECONDS.toNanos(500);

  /** Outlasts the time for which throttled clients send too little to be refused. */
  private static final long RECOVERY_NANOS = MILLISECONDS.toNanos(1000);

  private boolean isOverloaded;
  private double completionsPerNano;
  private long initialQueueCount;
  private long queueAgeNanos;
  private long refusalCount;
  private long refusalAgeNanos;

  boolean isOverloaded() {
    return isOverloaded;
  }

  void recordRefusals(int count) {
    refusalCount += count;
  }

  /** Replaces a sample in which the server did not answer, which says nothing about capacity. */
  void recordStall() {
    initialQueueCount = 0;
  }

  /** {@code queueCount} is the queue's length at the end of the sample, or 0 if it is short. */
  void addSample(long elapsedNanos, int completionCount, long queueCount) {
    completionsPerNano +=
        (completionCount - completionsPerNano * elapsedNanos)
            / Math.max(SMOOTHING_NANOS, (double) elapsedNanos);
    refusalAgeNanos += elapsedNanos;
    if (hasStandingQueue(elapsedNanos, queueCount)
        || refusalCount > TOLERATED_REFUSAL_SHARE * completionsPerNano * RECOVERY_NANOS) {
      startRecoveryPeriod(/* isOverloadedNow= */ true);
    } else if (refusalAgeNanos >= RECOVERY_NANOS) {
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
    queueAgeNanos += elapsedNanos;
    boolean isGrowing = queueCount - initialQueueCount > completionsPerNano * MAX_GROWTH_NANOS;
    return queueAgeNanos >= (isGrowing ? GROWTH_DETECTION_NANOS : DRAINING_NANOS);
  }
}
