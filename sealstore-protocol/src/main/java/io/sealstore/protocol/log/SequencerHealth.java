package io.sealstore.protocol.log;

/**
 * What a sequencer reports in a heartbeat.
 *
 * @param nextOffset the lowest offset that has not been granted
 * @param watermark the lowest offset that has not been released
 */
public record SequencerHealth(long nextOffset, long watermark) {
  static final SequencerHealth UNKNOWN = new SequencerHealth(0, 0);
}
