package io.sealstore.protocol.log;

import io.sealstore.protocol.codec.Since;

/**
 * How much log a storage node can hold.
 *
 * @param storedBytes the size of the node's log and of its replaced files
 * @param capacityBytes the size of the log at which the disk will count as full
 * @param entryOverheadBytes the most disk space that an entry takes beyond its size
 * @param fitsCheckpoint whether the disk would not be full after a full checkpoint and its trim
 * @param acceptsDeletes whether the free space exceeds what a checkpoint needs, failures included
 * @param acceptsCopies false if the free space may be too little for the copies of an epoch change
 * @param acceptsOutcomes whether at least half of the space for deletes is free
 */
public record DiskSpace(
    long storedBytes,
    long capacityBytes,
    int entryOverheadBytes,
    boolean fitsCheckpoint,
    boolean acceptsDeletes,
    boolean acceptsCopies,
    @Since(value = 6, isIgnorable = true) boolean acceptsOutcomes) {
  public static final DiskSpace UNKNOWN = new DiskSpace(0, 0, 0, false, false, true, false);
}
