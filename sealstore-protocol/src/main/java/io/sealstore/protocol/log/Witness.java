package io.sealstore.protocol.log;

/**
 * The cluster's signed statement that it has released {@code offset} (rule 16). A client keeps the
 * latest one, so it outlives a rollback of the cluster's disks.
 *
 * @param timeline the one that contains {@code offset}
 * @param acceptedLossCount that of the {@link LogHistory} when the witness was issued
 */
public record Witness(
    long logId, LogHistory.Timeline timeline, long offset, int acceptedLossCount, long signature) {
  /** Belongs to no log. */
  public static final Witness NONE =
      new Witness(LogIds.NONE, new LogHistory.Timeline(0, 0, 0), 0, 0, 0);
}
