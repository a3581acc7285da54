package io.sealstore.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.log.GatewayWeight;

/**
 * The percentage of its load that a node should keep, given its latency and a reference. It sums
 * the logarithms of their ratios (CUSUM), so noise cancels out and a large ratio acts sooner than a
 * small one. Near saturation the latency falls steeply with the load, so the weight moves one step
 * at a time and is then measured anew. A node that is slow even without load has a fault instead,
 * and gets its whole weight back when that ends. See journal/decisions/slow-machines.md.
 */
public final class LatencyWeight {
  /** Added to both latencies, because a smaller difference is of no consequence. */
  private static final long TOLERATED_DELAY_NANOS = MILLISECONDS.toNanos(2);

  private static final double LOG_FAST_RATIO = StrictMath.log(1.25);
  private static final double LOG_SLOW_RATIO = StrictMath.log(1.5);

  /** Noise rarely exceeds this ratio, so the part above it counts more. */
  private static final double LOG_SEVERE_RATIO = StrictMath.log(5);

  private static final int SEVERITY_FACTOR = 10;

  /** Bounds the effect of one sample. */
  private static final double LOG_MAX_RATIO = StrictMath.log(9);

  /** A ratio of 2 reaches this after 174 samples, one of 3 after 73, and one of 9 after 7. */
  private static final double SLOW_EVIDENCE = 50;

  /** The reference consists of such means, and must follow a rise of all latencies in time. */
  private static final double SMOOTHING_FACTOR = 0.4;

  /** A starved process answers some probes at once, so its last samples do not show severity. */
  private static final double EVIDENCE_SMOOTHING_FACTOR = 0.1;

  /** After so many samples, the reference has followed a sudden rise of all latencies. */
  private static final int REFERENCE_DELAY_SAMPLES = 7;

  private static final int STEP = 10;

  /** Near saturation a whole step is more than the others can take, or than this node can. */
  private static final int SMALL_STEP = STEP / 2;

  /** Clients need several samples' time to leave, and the queues to drain. */
  private static final int SETTLING_SAMPLES = 4;

  /** A step to this weight moves only the clients that are about to return to another node. */
  private static final int NEARLY_FULL = GatewayWeight.FULL - 1;

  /** Those clients leave, and the other node's latency under their load reaches the reference. */
  private static final int RETURN_SAMPLES = 20;

  /** Without that step, a node that has come back has its own clients again after this time. */
  private static final int MAX_RETURN_SAMPLES = 60;

  /** Clients need this long to return. It doubles whenever a raise has to be taken back. */
  private static final int MIN_RAISE_SAMPLES = 40;

  private static final int MAX_RAISE_DOUBLINGS = 5;

  private double meanLogLatency = getLogLatency(0);
  private double lastLogReference;
  private double meanEvidence;
  private int weight = GatewayWeight.FULL;
  private int reduction = STEP;
  private int raiseDoublingCount;
  private boolean wasRaised;
  private int remainingReturnSamples;

  // Since the last step.
  private long sampleCount;
  private double slowEvidence;
  private int slowSampleCount;
  private long fastEvidence;
  private boolean wasSlowWithoutLoad;

  public int getWeight() {
    return weight;
  }

  /** Returns a geometric mean of the recent latencies. */
  public long getLatencyNanos() {
    return Math.max(0, Math.round(StrictMath.exp(meanLogLatency)) - TOLERATED_DELAY_NANOS);
  }

  /** Another node has come back. Until it has clients, its latency is no valid reference. */
  public void recordNodeReturn() {
    remainingReturnSamples = MAX_RETURN_SAMPLES;
  }

  /**
   * Adds one of about ten samples a second.
   *
   * @param isLoadShifting whether clients are already moving between the others. Quick steps would
   *     then pass the same clients around.
   * @param isOverloaded whether the node has a standing queue. Refusals cap its latency, so a ratio
   *     that could be noise otherwise is then enough.
   */
  public void addSample(
      long latencyNanos, long referenceNanos, boolean isLoadShifting, boolean isOverloaded) {
    boolean isReturnPending = remainingReturnSamples > 0;
    boolean allowsQuickSteps = !isLoadShifting && !isReturnPending;
    remainingReturnSamples -= isReturnPending ? 1 : 0;
    double logLatency = getLogLatency(latencyNanos);
    meanLogLatency += SMOOTHING_FACTOR * (logLatency - meanLogLatency);
    double logReference = getLogLatency(referenceNanos);
    // After a rise of all latencies, the last samples were compared with an outdated reference.
    // Without a report of the median, the reference is this node's own latency.
    if (logReference - lastLogReference > LOG_SLOW_RATIO && referenceNanos != latencyNanos) {
      slowEvidence = 0;
    }
    lastLogReference = logReference;
    if (++sampleCount <= SETTLING_SAMPLES) {
      return;
    }
    addEvidence(logLatency, logReference);
    boolean isReduced = weight < NEARLY_FULL;
    boolean isOverloadLocal =
        isOverloaded
            && slowSampleCount >= REFERENCE_DELAY_SAMPLES
            && meanLogLatency - logReference > LOG_SLOW_RATIO;
    boolean isCauseKnown = isOverloadLocal || (isReduced && allowsQuickSteps);
    boolean isSlow = slowEvidence >= (isCauseKnown ? SLOW_EVIDENCE / 10 : SLOW_EVIDENCE);
    if (isSlow && weight == GatewayWeight.LOWEST) {
      wasSlowWithoutLoad |= !isLastStepRecent();
      slowEvidence = 0;
      fastEvidence = 0;
    } else if (isSlow && isReturnPending && weight == GatewayWeight.FULL) {
      setWeight(NEARLY_FULL);
      sampleCount = SETTLING_SAMPLES - RETURN_SAMPLES;
      remainingReturnSamples = 0;
    } else if (isSlow) {
      reduceWeight(
          /* isSevere= */ !isReduced
              && allowsQuickSteps
              && (isOverloadLocal || meanEvidence > LOG_SEVERE_RATIO - LOG_SLOW_RATIO));
    } else if (weight < GatewayWeight.FULL
        && fastEvidence >= MIN_RAISE_SAMPLES << raiseDoublingCount) {
      int step = raiseDoublingCount > 0 ? SMALL_STEP : STEP;
      raiseDoublingCount -= wasRaised && raiseDoublingCount > 0 ? 1 : 0;
      setWeight(wasSlowWithoutLoad ? GatewayWeight.FULL : weight / step * step + step);
    }
  }

  /** A severely slow node keeps half at first, because the others may not have room for more. */
  private void reduceWeight(boolean isSevere) {
    if (weight < NEARLY_FULL && !wasRaised && isLastStepRecent()) {
      // A node that is slow again at once has a fault, or far too much load.
      reduction = Math.min(2 * reduction, GatewayWeight.FULL);
    } else {
      reduction = isSevere ? GatewayWeight.FULL / 2 : SMALL_STEP;
    }
    raiseDoublingCount = Math.min(raiseDoublingCount + (wasRaised ? 1 : 0), MAX_RAISE_DOUBLINGS);
    setWeight(Math.ceilDiv(weight, SMALL_STEP) * SMALL_STEP - reduction);
  }

  private boolean isLastStepRecent() {
    return sampleCount <= 3 * SETTLING_SAMPLES;
  }

  private void addEvidence(double logLatency, double logReference) {
    double logRatio = Math.min(logLatency - logReference, LOG_MAX_RATIO);
    double severity = Math.max(0, logRatio - LOG_SEVERE_RATIO);
    double evidence = logRatio - LOG_SLOW_RATIO + SEVERITY_FACTOR * severity;
    slowEvidence = Math.max(0, slowEvidence + evidence);
    slowSampleCount = slowEvidence > 0 ? slowSampleCount + 1 : 0;
    meanEvidence += EVIDENCE_SMOOTHING_FACTOR * (evidence - meanEvidence);
    boolean isFast = meanLogLatency - logReference < LOG_FAST_RATIO;
    fastEvidence = Math.max(0, fastEvidence + (isFast ? 1 : -1));
  }

  private void setWeight(int newWeight) {
    wasRaised = newWeight > weight;
    weight = Math.clamp(newWeight, GatewayWeight.LOWEST, GatewayWeight.FULL);
    sampleCount = 0;
    slowSampleCount = 0;
    wasSlowWithoutLoad = false;
    slowEvidence = 0;
    fastEvidence = 0;
  }

  /** The simulator needs the same result on every platform. */
  private static double getLogLatency(long latencyNanos) {
    return StrictMath.log((double) (latencyNanos + TOLERATED_DELAY_NANOS));
  }
}
