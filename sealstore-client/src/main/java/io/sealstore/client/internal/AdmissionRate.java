package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.random.RandomGenerator;

/**
 * Refuses a part of the new transactions for one gateway locally while it refuses many of them,
 * because even a refusal costs the gateway CPU. It sends somewhat more than the gateway admits, and
 * so notices when the overload ends. All connections of a thread share it, because one with a
 * single client sees too few answers.
 */
final class AdmissionRate {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1000);
  private static final int MIN_SAMPLE_COUNT = 16;
  private static final double REQUESTS_PER_ADMISSION = 1.3;
  private static final double MIN_SEND_PROBABILITY = 0.02;

  /** Bounds the reaction to a short interval in which the gateway admits nothing. */
  private static final double MIN_ADJUSTMENT = 0.7;

  private double sendProbability = 1;
  private long intervalEndNanos;
  private int sentCount;
  private int answerCount;
  private int admissionCount;

  boolean allowsRequest(long nowNanos, RandomGenerator random) {
    if (nowNanos >= intervalEndNanos) {
      updateProbability(nowNanos);
    }
    boolean isAllowed = sendProbability == 1 || random.nextDouble() < sendProbability;
    sentCount += isAllowed ? 1 : 0;
    return isAllowed;
  }

  boolean isThrottling() {
    return sendProbability < 1;
  }

  void recordAnswer(boolean isAdmitted) {
    answerCount++;
    admissionCount += isAdmitted ? 1 : 0;
  }

  private void updateProbability(long nowNanos) {
    if (nowNanos >= intervalEndNanos + IDLE_NANOS) {
      sendProbability = 1;
    } else if (answerCount >= MIN_SAMPLE_COUNT) {
      multiplyProbability(REQUESTS_PER_ADMISSION * admissionCount / answerCount);
    } else if (sentCount < MIN_SAMPLE_COUNT) {
      // With few requests there is little to save, and few answers would end the throttling.
      multiplyProbability(2);
    } else {
      return; // The gateway has yet to answer.
    }
    intervalEndNanos = nowNanos + INTERVAL_NANOS;
    sentCount = 0;
    answerCount = 0;
    admissionCount = 0;
  }

  private void multiplyProbability(double factor) {
    double probability = sendProbability * Math.max(factor, MIN_ADJUSTMENT);
    sendProbability = Math.min(Math.max(probability, MIN_SEND_PROBABILITY), 1);
  }
}
