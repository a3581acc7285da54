package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Admits a number of log messages per second, and counts the others. */
public final class LogRateLimiter {
  private final int maxCountPerSecond;
  private long windowStartNanos;
  private int windowCount;
  private long suppressedCount;

  public LogRateLimiter(int maxCountPerSecond) {
    this.maxCountPerSecond = maxCountPerSecond;
  }

  /** Returns how many messages were suppressed since the last one, or -1 to suppress this one. */
  public long admitMessage(long nowNanos) {
    if (windowCount == 0 || nowNanos - windowStartNanos >= SECONDS.toNanos(1)) {
      windowStartNanos = nowNanos;
      windowCount = 0;
    }
    if (windowCount == maxCountPerSecond) {
      suppressedCount++;
      return -1;
    }
    windowCount++;
    long count = suppressedCount;
    suppressedCount = 0;
    return count;
  }
}
