package io.sealstore.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.log.GatewayWeight;

/**
 * The percentage of its load that a node should keep, given its latency and a reference. It sums
 * the logarithms of their ratios (CUSUM), so noise cancels out and a large ratio acts sooner than a
 * small one. Near saturation the latency falls steeply with the load, so the weight moves one step
 * at a time and is then measured anew. See journal/slow-machines.md.
 */
public final class LatencyWeight {
  /** Added to both latencies, because a smaller difference is of no consequence. */
  private static final long TOLERATED_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private static final double LOG_FAST_RATIO = StrictMath.log(1.25);
  private static final double LOG_SLOW_RATIO = StrictMath.log(1.5);

  /** Noise rarely exceeds this ratio, so the part above it counts three times. */
  private static final double LOG_SEVERE_RATIO = StrictMath.log(4);

  /** Bounds the effect of one sample. */
  private static final double LOG_MAX_RATIO = StrictMath.log(12);

  /** A ratio of 2 reaches this after 174 samples, one of 3 after 73, and one of 12 after 12. */
  private static final double SLOW_EVIDENCE = 50;

  private static final double SMOOTHING_FACTOR = 0.2;
  private static final int STEP = 10;

  /** Clients need several samples' time to leave, and the queues to drain. */
  private static final int SETTLING_SAMPLES = 4;

  /** Clients need this long to return. It doubles whenever a raise has to be taken back. */
  private static final int MIN_RAISE_SAMPLES = 40;

  private static final int MAX_RAISE_DOUBLINGS = 5;

  private double meanLogLatency = getLogLatency(0);
  private int weight = GatewayWeight.FULL;
  private int reduction = STEP;
  private int raiseDoublingCount;
  private boolean wasRaised;

  // Since the last step.
  private long sampleCount;
  private double slowEvidence;
  private long fastEvidence;

  public int getWeight() {
    return weight;
  }

  /** Returns a geometric mean of the recent latencies. */
  public long getLatencyNanos() {
    return Math.max(0, Math.round(StrictMath.exp(meanLogLatency)) - TOLERATED_DELAY_NANOS);
  }

  /**
   * Adds one of about ten samples a second.
   *
   * @param isClusterBusy whether many others have reduced their weights too. Quick steps would then
   *     pass the same clients around.
   */
  public void addSample(long latencyNanos, long referenceNanos, boolean isClusterBusy) {
    double logLatency = getLogLatency(latencyNanos);
    meanLogLatency += SMOOTHING_FACTOR * (logLatency - meanLogLatency);
    if (++sampleCount <= SETTLING_SAMPLES) {
      return;
    }
    addEvidence(logLatency, getLogLatency(referenceNanos));
    boolean isReduced = weight < GatewayWeight.FULL;
    if (slowEvidence >= (isReduced && !isClusterBusy ? SLOW_EVIDENCE / 10 : SLOW_EVIDENCE)) {
      // A node that is slow again at once has a fault, or far too much load.
      boolean isRepeated = !wasRaised && sampleCount <= 3 * SETTLING_SAMPLES;
      reduction = isRepeated ? Math.min(2 * reduction, GatewayWeight.FULL) : STEP;
      raiseDoublingCount = Math.min(raiseDoublingCount + (wasRaised ? 1 : 0), MAX_RAISE_DOUBLINGS);
      setWeight(weight - reduction);
    } else if (isReduced && fastEvidence >= MIN_RAISE_SAMPLES << raiseDoublingCount) {
      raiseDoublingCount -= wasRaised && raiseDoublingCount > 0 ? 1 : 0;
      setWeight(weight / STEP * STEP + STEP);
    }
  }

  private void addEvidence(double logLatency, double logReference) {
    double logRatio = Math.min(logLatency - logReference, LOG_MAX_RATIO);
    double severity = Math.max(0, logRatio - LOG_SEVERE_RATIO);
    slowEvidence = Math.max(0, slowEvidence + logRatio - LOG_SLOW_RATIO + 2 * severity);
    boolean isFast = meanLogLatency - logReference < LOG_FAST_RATIO;
    fastEvidence = Math.max(0, fastEvidence + (isFast ? 1 : -1));
  }

  private void setWeight(int newWeight) {
    wasRaised = newWeight > weight;
    weight = Math.clamp(newWeight, GatewayWeight.LOWEST, GatewayWeight.FULL);
    sampleCount = 0;
    slowEvidence = 0;
    fastEvidence = 0;
  }

  /** The simulator needs the same result on every platform. */
  private static double getLogLatency(long latencyNanos) {
    return StrictMath.log((double) (latencyNanos + TOLERATED_DELAY_NANOS));
  }
}
