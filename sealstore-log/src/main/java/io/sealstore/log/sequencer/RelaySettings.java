package io.sealstore.log.sequencer;

/**
 * Which batches the sequencer writes on behalf of the gateways.
 *
 * @param maxBatchBytes a gateway relays the batches below this size, and writes the others itself
 * @param intervalNanos the minimum time between two merged entries of a busy sequencer
 */
public record RelaySettings(int maxBatchBytes, long intervalNanos) {
  /**
   * Relaying saves a hop and most packets, and a paused gateway leaves no hole. It is off because
   * the sequencer must then send 2f+1 copies of the log. Turn it on where packets cost more than
   * bytes, or where gateways pause. See journal/append-path.md.
   */
  public static final RelaySettings OFF = new RelaySettings(0, 0);

  private static final int MAX_BATCH_BYTES = 32 << 10;

  public static RelaySettings ofInterval(long intervalNanos) {
    return new RelaySettings(MAX_BATCH_BYTES, intervalNanos);
  }
}
