package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.function.LongSupplier;

/**
 * A monotonic clock that also advances by each jump of the wall clock. The host's monotonic clock
 * can stop while the machine is suspended, and only such a jump then shows the elapsed time. A
 * backward jump counts too, because it can be the sum of a suspension and a correction.
 *
 * <p>The result can be too high, so it suits only a deadline that may safely pass early. An
 * instance counts only the jumps that it sees, so readings of two instances are not comparable.
 */
public final class SuspensionAwareClock {
  /** A smaller change of the offset is rounding or drift. It counts once it has accumulated. */
  private static final long MIN_JUMP_MILLIS = 100;

  /** Keeps the sum of the jumps from overflowing. */
  private static final long MAX_JUMP_MILLIS = DAYS.toMillis(1);

  private final LongSupplier monotonicNanos;
  private final LongSupplier wallClockMillis;
  private long offsetMillis;
  private long totalJumpNanos;

  public SuspensionAwareClock(LongSupplier monotonicNanos, LongSupplier wallClockMillis) {
    this.monotonicNanos = monotonicNanos;
    this.wallClockMillis = wallClockMillis;
    this.offsetMillis = readOffsetMillis(monotonicNanos.getAsLong());
  }

  public long getNanoTime() {
    long nowNanos = monotonicNanos.getAsLong();
    if (Math.abs(readOffsetMillis(nowNanos) - offsetMillis) >= MIN_JUMP_MILLIS) {
      // A pause between the two readings looks like a jump, so this repeats them.
      nowNanos = monotonicNanos.getAsLong();
      long jumpMillis = readOffsetMillis(nowNanos) - offsetMillis;
      offsetMillis += jumpMillis;
      totalJumpNanos += MILLISECONDS.toNanos(Math.min(Math.abs(jumpMillis), MAX_JUMP_MILLIS));
    }
    return nowNanos + totalJumpNanos;
  }

  /** Returns the wall clock's time minus the monotonic time {@code nowNanos}. */
  private long readOffsetMillis(long nowNanos) {
    return wallClockMillis.getAsLong() - NANOSECONDS.toMillis(nowNanos);
  }
}
