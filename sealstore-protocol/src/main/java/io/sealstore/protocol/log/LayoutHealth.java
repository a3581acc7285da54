package io.sealstore.protocol.log;

/**
 * What a layout server reports in a heartbeat.
 *
 * @param storedEpoch the epoch of the layout on its disk, or -1 until that is read
 * @param isLayoutDiskFull whether a write of its state waits for disk space
 */
public record LayoutHealth(long storedEpoch, boolean isLayoutDiskFull) {
  static final LayoutHealth UNKNOWN = new LayoutHealth(-1, false);
}
