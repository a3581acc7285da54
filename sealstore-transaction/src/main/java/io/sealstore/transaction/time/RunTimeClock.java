package io.sealstore.transaction.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;

/**
 * A lower bound of how long this incarnation has run. It counts timer events, so a jump of the wall
 * clock or the monotonic clock advances it by at most one interval.
 */
final class RunTimeClock {
  private static final long INTERVAL_NANOS = Timing.RETRY_INTERVAL_NANOS;

  private long tickCount;

  RunTimeClock(Environment environment) {
    environment.scheduleRepeatedly(INTERVAL_NANOS, () -> tickCount++);
  }

  long getRunTimeMillis() {
    return NANOSECONDS.toMillis(tickCount * INTERVAL_NANOS);
  }
}
