package io.sealstore.log;

/**
 * When an entry travels to its stripe. An offset holds back all later ones until its entry is
 * durable, so the later it is assigned, the less a slow sender delays others.
 *
 * @param isEnabled whether an entry is sent together with the request for its offset, instead of
 *     after the grant
 * @param transferBytes an entry of this size reaches its stripe before it asks for an offset
 * @param intervalNanos the minimum time between two rounds of binds of a busy sequencer
 */
public record StagingSettings(boolean isEnabled, int transferBytes, long intervalNanos) {
  /**
   * Every append gets a grant, so no replica merges, at the cost of a hop. That was no faster even
   * on one host. Use it only to rule out staging as the cause of a fault. See
   * journal/decisions/append-path.md.
   */
  public static final StagingSettings OFF = new StagingSettings(false, 1 << 20, 0);

  /** Full batches come from bulk loads, which must spread over all stripes and delay nobody. */
  private static final int TRANSFER_BYTES = 256 << 10;

  public static StagingSettings ofInterval(long intervalNanos) {
    return new StagingSettings(true, TRANSFER_BYTES, intervalNanos);
  }
}
