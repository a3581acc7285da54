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
}
