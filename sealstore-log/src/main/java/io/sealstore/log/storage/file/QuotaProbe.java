package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import java.io.IOException;

/**
 * Finds a quota that the free space does not show, by a trial allocation before the log grows into
 * untried space. Only the tasks of one queue use an instance.
 */
final class QuotaProbe {
  /**
   * A quota is tried again, because it may be raised, when the log has not changed for this many
   * polls.
   */
  private static final int RETRY_POLL_COUNT = 50;

  /** Other programs lack the tried space for a moment, so it is a small part of what is free. */
  private static final int FREE_SPACE_DIVISOR = 4;

  /** The size up to which the log files are known to fit. */
  private long limitBytes;

  private boolean hasQuota;
  private long lastUsedBytes;
  private int unchangedPollCount;

  /**
   * Returns {@code freeBytes}, or less if a quota limits it.
   *
   * @param usedBytes the size of the log files
   * @param reserveBytes what the node must have left when it learns of a quota
   */
  long limitFreeBytes(Directory directory, long freeBytes, long usedBytes, long reserveBytes)
      throws IOException {
    unchangedPollCount = usedBytes == lastUsedBytes ? unchangedPollCount + 1 : 0;
    lastUsedBytes = usedBytes;
    long leftBytes = limitBytes - usedBytes;
    long trialBytes = Math.min(2 * reserveBytes + usedBytes, freeBytes / FREE_SPACE_DIVISOR);
    // A trial that fails can fail a concurrent write too, so a known quota is tried only while
    // idle.
    boolean isDue =
        hasQuota
            ? unchangedPollCount >= RETRY_POLL_COUNT && leftBytes < trialBytes
            : leftBytes < trialBytes / 2;
    if (isDue) {
      long allocatedBytes = directory.probeSpace(trialBytes);
      hasQuota = allocatedBytes < trialBytes;
      limitBytes = usedBytes + allocatedBytes;
      unchangedPollCount = 0;
    }
    return hasQuota ? Math.clamp(limitBytes - usedBytes, 0, freeBytes) : freeBytes;
  }
}
