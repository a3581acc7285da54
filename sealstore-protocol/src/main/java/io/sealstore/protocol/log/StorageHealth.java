package io.sealstore.protocol.log;

/**
 * What a storage node reports in a heartbeat.
 *
 * @param isStorageReady whether the disk has been opened
 * @param sealedEpoch the highest sealed epoch, or -1
 * @param repairedEpoch the epoch in which it holds everything released of its stripe
 * @param missingOffset the first offset of its stripe that it lacks, or 0 if it is repaired
 * @param durableEndOffset it holds every untrimmed entry of its stripe below this offset
 * @param unrepairableFileCount the stored files that it lacks and has failed to copy
 * @param isDiskFull whether it refuses writes for lack of disk space
 * @param isDiskSlow whether its writes keep taking longer than a replica may lag
 * @param disk how much log it holds and can hold
 * @param trimOffset lower offsets are trimmed
 */
public record StorageHealth(
    boolean isStorageReady,
    long sealedEpoch,
    long repairedEpoch,
    long missingOffset,
    long durableEndOffset,
    int unrepairableFileCount,
    boolean isDiskFull,
    boolean isDiskSlow,
    DiskSpace disk,
    long trimOffset) {
  static final StorageHealth UNKNOWN =
      new StorageHealth(false, -1, 0, 0, 0, 0, false, false, DiskSpace.UNKNOWN, 0);

  StorageHealth withRepairedEpoch(long newEpoch) {
    return new StorageHealth(
        isStorageReady,
        sealedEpoch,
        newEpoch,
        missingOffset,
        durableEndOffset,
        unrepairableFileCount,
        isDiskFull,
        isDiskSlow,
        disk,
        trimOffset);
  }
}
