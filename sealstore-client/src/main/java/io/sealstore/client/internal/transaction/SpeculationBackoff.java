package io.sealstore.client.internal.transaction;

/**
 * Limits a speculation whose miss wastes an attempt. After a miss, it skips a number of
 * opportunities that doubles with each miss and halves with each hit.
 */
final class SpeculationBackoff {
  private static final int MAX_SKIP_COUNT = 1024;

  private int skipCountAfterMiss;
  private int remainingSkipCount;

  boolean isSkipping() {
    return remainingSkipCount > 0;
  }

  /** An opportunity has passed without the speculation. */
  void countSkip() {
    remainingSkipCount = Math.max(0, remainingSkipCount - 1);
  }

  void recordResult(boolean isHit) {
    skipCountAfterMiss =
        isHit ? skipCountAfterMiss / 2 : Math.min(2 * skipCountAfterMiss + 1, MAX_SKIP_COUNT);
    remainingSkipCount = isHit ? remainingSkipCount : skipCountAfterMiss;
  }
}
