package io.sealstore.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides whether a latency is persistently above a reference. It sums the logarithms of their
 * ratios (CUSUM), so noise cancels out and a large ratio is detected sooner than a small one. See
 * journal/slow-machines.md.
 */
public final class SlownessDetector {
  /** Added to both latencies, because a smaller difference is of no consequence. */
  private static final long TOLERATED_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private static final double FAST_RATIO = 1.25;
  private static final double SLOW_RATIO = 1.5;

  /** Noise rarely exceeds this ratio, so the part above it counts three times. */
  private static final double SEVERE_RATIO = 4;

  /** Bounds the effect of one sample. */
  private static final double MAX_RATIO = 12;

  /** A ratio of 2 reaches this after 174 samples, one of 3 after 73, and one of 12 after 12. */
  private static final double SLOW_EVIDENCE = 50;

  private static final double SUSPECTED_SLOW_EVIDENCE = 5;
  private static final double SMOOTHING_FACTOR = 0.2;

  private double meanLogLatency = getLogLatency(0);
  private double evidence;
  private int fastSampleCount;

  public void addSample(long latencyNanos, long referenceNanos) {
    double logLatency = getLogLatency(latencyNanos);
    double logReference = getLogLatency(referenceNanos);
    meanLogLatency += SMOOTHING_FACTOR * (logLatency - meanLogLatency);
    double logRatio = Math.min(logLatency - logReference, StrictMath.log(MAX_RATIO));
    double severity = Math.max(0, logRatio - StrictMath.log(SEVERE_RATIO));
    evidence =
        Math.clamp(
            evidence + logRatio - StrictMath.log(SLOW_RATIO) + 2 * severity, 0, SLOW_EVIDENCE);
    boolean isFast = meanLogLatency - logReference < StrictMath.log(FAST_RATIO);
    fastSampleCount = Math.max(0, fastSampleCount + (isFast ? 1 : -1));
  }

  /** Returns a geometric mean of the recent latencies. */
  public long getMeanNanos() {
    return Math.max(0, Math.round(StrictMath.exp(meanLogLatency)) - TOLERATED_DELAY_NANOS);
  }

  /** Less evidence is enough if the latency was found slow before, and so {@code isSuspected}. */
  public boolean isSlow(boolean isSuspected) {
    return evidence >= (isSuspected ? SUSPECTED_SLOW_EVIDENCE : SLOW_EVIDENCE);
  }

  /** Returns how many more samples have been close to the reference than above it. */
  public int getFastSampleCount() {
    return fastSampleCount;
  }

  public void clearEvidence() {
    evidence = 0;
    fastSampleCount = 0;
  }

  /** The simulator needs the same result on every platform. */
  private static double getLogLatency(long latencyNanos) {
    return StrictMath.log((double) (latencyNanos + TOLERATED_DELAY_NANOS));
  }
}
