package io.sealstore.log.sequencer;

/**
 * Which batches a gateway sends to a stripe before they have an offset.
 *
 * @param maxBatchBytes a gateway stages the batches below this size, and writes the others itself
 * @param intervalNanos the minimum time between two rounds of binds of a busy sequencer
 */
public record StagingSettings(int maxBatchBytes, long intervalNanos) {
  /**
   * Staging saves a hop and most packets, and a paused gateway leaves no hole. It is off only on a
   * single host, where hops cost little and every replica would merge on the same CPUs. Turn it on
   * there if gateways are paused or starved separately. See journal/append-path.md.
   */
  public static final StagingSettings OFF = new StagingSettings(0, 0);

  /** Full batches come from bulk loads, which must spread over all stripes. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  public static StagingSettings ofInterval(long intervalNanos) {
    return new StagingSettings(MAX_BATCH_BYTES, intervalNanos);
  }
}
