package io.sealstore.log.storage.file;

import io.sealstore.log.disk.Directory;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Finds a quota that the free space does not show, by a trial allocation before the log grows into
 * untried space. Only the tasks of one queue use an instance.
 */
final class QuotaProbe {
  /** A quota may be raised, so it is tried again after this many polls. */
  private static final int RETRY_POLL_COUNT = 50;

  /** The trials of replicas that share a quota can overlap, so the first that fails is repeated. */
  private static final int CONFIRMATION_COUNT = 2;

  private static final int MEAN_CONFIRMATION_POLL_COUNT = 3;

  private final RandomGenerator random;
  private int pendingConfirmationCount;

  /** The size up to which the log files are known to fit. */
  private long limitBytes;

  private boolean hasQuota;
  private boolean wasFullSinceTrial;
  private long pollCountSinceTrial;

  QuotaProbe(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns false while {@link #limitFreeBytes} may return more than the quota leaves. */
  boolean isConfirmed() {
    return pendingConfirmationCount == 0;
  }

  /** The node lacks space, so a raised quota is worth another trial. */
  void recordFullDisk() {
    wasFullSinceTrial = true;
  }

  /**
   * Returns {@code freeBytes}, or less if a quota limits it.
   *
   * @param usedBytes the size of the log files
   * @param reserveBytes what the node must have left when it learns of a quota
   */
  long limitFreeBytes(Directory directory, long freeBytes, long usedBytes, long reserveBytes)
      throws IOException {
    pollCountSinceTrial++;
    long leftBytes = limitBytes - usedBytes;
    long trialBytes = Math.min(2 * reserveBytes + usedBytes, freeBytes / Directory.TRIAL_DIVISOR);
    // A trial that fails delays concurrent writes, and can fail those of other programs. So a known
    // quota is tried only if it has caused refusals.
    boolean isDue =
        hasQuota
            ? wasFullSinceTrial && pollCountSinceTrial >= RETRY_POLL_COUNT && leftBytes < trialBytes
            : leftBytes < trialBytes / 2;
    if (isDue
        || (pendingConfirmationCount > 0 && random.nextInt(MEAN_CONFIRMATION_POLL_COUNT) == 0)) {
      long allocatedBytes = directory.probeSpace(trialBytes);
      int confirmationCount =
          hasQuota ? Math.max(0, pendingConfirmationCount - 1) : CONFIRMATION_COUNT;
      hasQuota = allocatedBytes < trialBytes;
      pendingConfirmationCount = hasQuota ? confirmationCount : 0;
      limitBytes = Math.max(limitBytes, usedBytes + allocatedBytes);
      pollCountSinceTrial = 0;
      wasFullSinceTrial = false;
    }
    // An unconfirmed result must not make the disk full.
    long minFreeBytes = isConfirmed() ? 0 : reserveBytes;
    return hasQuota
        ? Math.min(Math.max(limitBytes - usedBytes, minFreeBytes), freeBytes)
        : freeBytes;
  }
}
