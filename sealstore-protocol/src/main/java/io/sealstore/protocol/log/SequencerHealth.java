package io.sealstore.protocol.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.codec.Since;

/**
 * What a node with the sequencer role reports in a heartbeat.
 *
 * @param nextOffset the lowest offset that has not been granted
 * @param watermark the lowest offset that has not been released
 * @param quorumLatencyNanos its median round trip to f+1 replicas, also as a standby, or 0 while it
 *     is a busy sequencer
 */
public record SequencerHealth(
    long nextOffset, long watermark, long quorumLatencyNanos, @Since(5) MirrorHealth mirror) {
  /** The latency of a node that has too few measurements, or that no quorum answers. */
  public static final long UNKNOWN_LATENCY_NANOS = Long.MAX_VALUE;

  static final SequencerHealth UNKNOWN =
      new SequencerHealth(0, 0, UNKNOWN_LATENCY_NANOS, MirrorHealth.NONE);

  /** A smaller gain can be due to the load, which only the sequencer has. */
  private static final long MIN_GAIN_NANOS = MILLISECONDS.toNanos(10);

  /** Returns whether a move from the sequencer {@code other} to this node is worth an epoch. */
  public boolean isMuchFasterThan(SequencerHealth other) {
    return quorumLatencyNanos < (other.quorumLatencyNanos - MIN_GAIN_NANOS) / 2;
  }
}
