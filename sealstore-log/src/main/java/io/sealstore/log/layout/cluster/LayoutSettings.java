package io.sealstore.log.layout.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.runtime.DetectionTiming;

/**
 * The timing of failure detection and reconfiguration (journal/decisions/failure-detection.md).
 *
 * @param tickNanos how often a layout server checks its timeouts
 * @param heartbeatIntervalNanos also the interval at which unanswered requests are sent again
 * @param silenceTimeoutNanos how long a node can be silent before it is suspected
 * @param stallTimeoutNanos how long the watermark can stand still while offsets are outstanding
 * @param replacementDelayNanos the delay of an epoch change for which no commit is waiting
 * @param takeoverDelayNanos how much later than the previous rank a controller starts
 * @param sealGraceNanos the minimum time that live nodes get to answer after the recovery quorums
 * @param phaseTimeoutNanos how long a controller's first attempt can make no progress
 */
public record LayoutSettings(
    long tickNanos,
    long heartbeatIntervalNanos,
    long silenceTimeoutNanos,
    long stallTimeoutNanos,
    long replacementDelayNanos,
    long takeoverDelayNanos,
    long sealGraceNanos,
    long phaseTimeoutNanos) {
  public static final LayoutSettings DEFAULT =
      new LayoutSettings(
          /* tickNanos= */ MILLISECONDS.toNanos(25),
          /* heartbeatIntervalNanos= */ DetectionTiming.HEARTBEAT_INTERVAL_NANOS,
          /* silenceTimeoutNanos= */ MILLISECONDS.toNanos(500),
          /* stallTimeoutNanos= */ MILLISECONDS.toNanos(1000),
          /* replacementDelayNanos= */ MILLISECONDS.toNanos(1000),
          /* takeoverDelayNanos= */ MILLISECONDS.toNanos(75),
          /* sealGraceNanos= */ MILLISECONDS.toNanos(50),
          /* phaseTimeoutNanos= */ MILLISECONDS.toNanos(1000));

  /** The sequencer sends a message on every tick, so less of its silence is normal. */
  public long getSequencerSilenceTimeoutNanos() {
    return silenceTimeoutNanos * 2 / 3;
  }
}
