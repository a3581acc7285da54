package io.sealstore.log.storage;

import io.sealstore.log.storage.file.FileSettings;

/**
 * The sizes and rates of a storage node.
 *
 * @param maxBacklogBytes entries are refused while this much waits for an fsync
 * @param cacheBytes the size of the most recent entries that are served from memory
 * @param maxReplyBytes bounds a reply to a read, which always holds at least one entry
 * @param maxReadBytes bounds what is read from disk for one reply
 * @param maxPeerQueueBytes pushes and replies to reads are dropped while this much is queued
 * @param repairBytesPerSecond the rate at which an unverified disk is read, and the repair rate of
 *     an idle node, to which twice the append rate is added
 * @param scrubBytesPerSecond the rate at which a verified disk is read again
 */
public record StorageSettings(
    FileSettings files,
    long maxBacklogBytes,
    long cacheBytes,
    int maxReplyBytes,
    int maxReadBytes,
    long maxPeerQueueBytes,
    long repairBytesPerSecond,
    int scrubBytesPerSecond) {
  public static final StorageSettings DEFAULT =
      new StorageSettings(
          FileSettings.DEFAULT,
          /* maxBacklogBytes= */ 64 << 20,
          /* cacheBytes= */ 4 << 20,
          /* maxReplyBytes= */ 1 << 20,
          /* maxReadBytes= */ 8 << 20,
          /* maxPeerQueueBytes= */ 16 << 20,
          /* repairBytesPerSecond= */ 100 << 20,
          /* scrubBytesPerSecond= */ 4 << 20);

  public StorageSettings withFiles(FileSettings newFiles) {
    return new StorageSettings(
        newFiles,
        maxBacklogBytes,
        cacheBytes,
        maxReplyBytes,
        maxReadBytes,
        maxPeerQueueBytes,
        repairBytesPerSecond,
        scrubBytesPerSecond);
  }
}
