package io.sealstore.protocol.log;

/**
 * How much log a storage node can hold.
 *
 * @param fileSystemId equal for the nodes that share a file system, or 0 if nothing is measured
 * @param storedBytes the size of the node's log
 * @param capacityBytes the size of the log at which the disk will count as full
 */
public record DiskSpace(long fileSystemId, long storedBytes, long capacityBytes) {
  public static final DiskSpace UNKNOWN = new DiskSpace(0, 0, 0);

  /** Covers the framing of chunks, an error of the estimate, and the commits in flight. */
  public static final double CHECKPOINT_RESERVE_FACTOR = 1.2;

  /** The least share of a node's space that is reserved, also while no reader reports a size. */
  public static final double MIN_RESERVE_SHARE = 0.2;
}
