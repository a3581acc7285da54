package io.sealstore.transaction.gateway;

import io.sealstore.log.SlownessDetector;
import io.sealstore.protocol.log.GatewayWeight;

/**
 * Derives a gateway's weight from its probe latency, relative to the median of all gateways, so an
 * overload of all changes no weight. Near saturation the latency falls steeply with the load, so
 * the weight moves one step at a time and is then measured anew. See journal/slow-machines.md.
 */
final class LatencyWeight {
  private static final int STEP = 10;

  /** Clients need several samples' time to leave, and the queues to drain. */
  private static final int SETTLING_SAMPLES = 4;

  /** Clients need this long to return. It doubles whenever a raise has to be taken back. */
  private static final int MIN_RAISE_SAMPLES = 40;

  private static final int MAX_RAISE_DOUBLINGS = 5;

  private final SlownessDetector detector = new SlownessDetector();
  private int weight = GatewayWeight.FULL;
  private int reduction = STEP;
  private long sampleCount;
  private int raiseDoublingCount;
  private boolean wasRaised;

  int getWeight() {
    return weight;
  }

  long getLatencyNanos() {
    return detector.getMeanNanos();
  }

  /**
   * Adds the latency of one probe.
   *
   * @param medianNanos that of {@link #getLatencyNanos} over the gateways
   * @param isClusterBusy whether many others have reduced their weights too. Large steps would then
   *     pass the same clients around.
   */
  void addSample(long latencyNanos, long medianNanos, boolean isClusterBusy) {
    detector.addSample(latencyNanos, medianNanos);
    if (++sampleCount <= SETTLING_SAMPLES) {
      detector.clearEvidence();
    } else if (detector.isSlow(/* isSuspected= */ weight < GatewayWeight.FULL && !isClusterBusy)) {
      // A gateway that is slow again at once has a fault, or far too many clients.
      boolean isRepeated = !wasRaised && sampleCount <= 3 * SETTLING_SAMPLES;
      reduction = isRepeated ? Math.min(2 * reduction, GatewayWeight.FULL) : STEP;
      raiseDoublingCount = Math.min(raiseDoublingCount + (wasRaised ? 1 : 0), MAX_RAISE_DOUBLINGS);
      setWeight(weight - reduction);
    } else if (weight < GatewayWeight.FULL
        && detector.getFastSampleCount() >= MIN_RAISE_SAMPLES << raiseDoublingCount) {
      raiseDoublingCount -= wasRaised && raiseDoublingCount > 0 ? 1 : 0;
      setWeight(weight / STEP * STEP + STEP);
    }
  }

  private void setWeight(int newWeight) {

    wasRaised = newWeight > weight;
    sampleCount = 0;
    weight = Math.clamp(newWeight, GatewayWeight.LOWEST, GatewayWeight.FULL);
  }
}
