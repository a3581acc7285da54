package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * A monotonic clock that also advances by each forward jump of the wall clock. The host's monotonic
 * clock can stop while the machine is suspended, and only such a jump then shows the elapsed time.
 * The result can be too high, so it suits only a deadline that may safely pass early.
 */
public final class SuspensionAwareClock {
  /** A smaller difference between two readings is rounding or drift. */
  private static final long MIN_JUMP_NANOS = MILLISECONDS.toNanos(100);

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallClockMillis;
  private long lastMonotonicNanos;
  private long lastWallClockMillis;
  private long totalJumpNanos;

  public SuspensionAwareClock(LongSupplier monotonicNanos, LongSupplier wallClockMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallClockMillis = wallClockMillis;
    this.lastMonotonicNanos = monotonicNanos.getAsLong();
    this.lastWallClockMillis = wallClockMillis.getAsLong();
  }

  public long getNanoTime() {
    long nowNanos = monotonicNanos.getAsLong();
    long nowMillis = wallClockMillis.getAsLong();
    long jumpNanos =
        MILLISECONDS.toNanos(Math.max(0, nowMillis - lastWallClockMillis))
            - (nowNanos - lastMonotonicNanos);
    totalJumpNanos += jumpNanos >= MIN_JUMP_NANOS ? jumpNanos : 0;
    lastMonotonicNanos = nowNanos;
    lastWallClockMillis = nowMillis;
    return nowNanos + totalJumpNanos;
  }
}
