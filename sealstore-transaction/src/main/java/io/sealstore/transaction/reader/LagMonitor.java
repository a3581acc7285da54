package io.sealstore.transaction.reader;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;

/** Decides, with hysteresis, whether a reader is close enough to the end of the log to serve. */
final class LagMonitor {
  /** Recognizes a reader that starts far behind, before it can have measured its lag in time. */
  private static final long MAX_LAG_OFFSETS = 20_000;

  private static final long NO_TARGET = 0;

  private final Environment environment;

  /** The end of the log at {@code targetNanos}. The time to reach it is the lag. */
  private long targetOffset = NO_TARGET;

  private long targetNanos;
  private boolean isCaughtUp;

  LagMonitor(Environment environment) {
    this.environment = environment;
  }

  /** Returns whether a reader that applies {@code nextOffset} next has caught up. */
  boolean updateLag(long nextOffset, long endOffset) {
    if (nextOffset >= endOffset) {
      targetOffset = NO_TARGET;
      isCaughtUp = true;
      return true;
    }
    long nowNanos = environment.getNanoTime();
    if (nextOffset >= targetOffset) {
      isCaughtUp |= targetOffset != NO_TARGET && nowNanos - targetNanos <= Timing.MAX_LAG_NANOS / 2;
      targetOffset = endOffset;
      targetNanos = nowNanos;
    }
    isCaughtUp &=
        nowNanos - targetNanos <= Timing.MAX_LAG_NANOS && endOffset - nextOffset <= MAX_LAG_OFFSETS;
    return isCaughtUp;
  }

  /** Is called when the reader continues at an earlier offset. */
  void clearMeasurements() {
    targetOffset = NO_TARGET;
    isCaughtUp = false;
  }
}
