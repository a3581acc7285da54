package io.sealstore.log.sequencer;

import io.sealstore.log.client.AppendPath;
/**
 * Which batches a gateway sends to a stripe before they have an offset.
 *
 * @param maxBatchBytes a larger batch is transferred before it asks for an offset; 0 turns staging off
 * @param intervalNanos the minimum time between two rounds of binds of a busy sequencer
 */
public record StagingSettings(int maxBatchBytes, long intervalNanos) {
  /**
   * Staging saves a hop and most packets, and a paused gateway leaves no hole. It is off only on a
   * single host, where hops cost little and every replica would merge on the same CPUs. Turn it on
   * there if gateways are paused or starved separately. See journal/append-path.md.
   */
  public static final StagingSettings OFF = new StagingSettings(0, 0);

  /** Full batches come from bulk loads, which must spread over all stripes and delay nobody. */
  private static final int MAX_BATCH_BYTES = 256 << 10;

  public static StagingSettings ofInterval(long intervalNanos) {
    return new StagingSettings(MAX_BATCH_BYTES, intervalNanos);
  }

  public boolean isEnabled() {
    return maxBatchBytes > 0;
  }

  public AppendPath selectPath(int batchBytes) {
    if (!isEnabled()) {
      return AppendPath.DIRECT;
    }
    return batchBytes < maxBatchBytes ? AppendPath.STAGED : AppendPath.TRANSFERRED;
  }
}
