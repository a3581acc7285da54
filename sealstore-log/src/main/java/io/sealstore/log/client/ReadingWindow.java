package io.sealstore.log.client;

import static io.sealstore.log.client.ClockReadings.MAX_SKEW_MILLIS;
import static io.sealstore.log.client.ClockReadings.MAX_SPREAD_MILLIS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clocks that were wrong at different times from forming a quorum (rule 13). Only readings
 * that arrive within {@link #WINDOW_MILLIS} of their round's start establish a time. Later ones can
 * confirm or widen the bounds of the last such round, so that a saturated link still has a time.
 */
public final class ReadingWindow {
  public static final long WINDOW_MILLIS = 250;

  /** Both clocks of this node. A suspension of the host can stop either of them. */
  record LocalTime(long monotonicMillis, long wallClockMillis) {
    static LocalTime readClocks(Environment environment) {
      return new LocalTime(
          NANOSECONDS.toMillis(environment.getNanoTime()), environment.getWallClockMillis());
    }

    long computeMillisSince(LocalTime start) {
      return Math.max(
          monotonicMillis - start.monotonicMillis, wallClockMillis - start.wallClockMillis);
    }

    long getOffsetMillis() {
      return wallClockMillis - monotonicMillis;
    }
  }

  /** The bounds of the true time minus this node's monotonic time. */
  private record OffsetRange(long minMillis, long maxMillis) {}

  /** From the last round in its window whose clocks agreed. */
  private @Nullable OffsetRange knownOffset;

  /** The upper bound of that difference after the last accepted round. */
  private long maxOffsetMillis;

  /** Returns a time that has not passed at {@code monotonicMillis}, if that clock is correct. */
  long computeUpperMillis(long monotonicMillis) {
    return monotonicMillis + maxOffsetMillis;
  }

  /**
   * Returns the bounds that follow from {@code time}, or null if the round must be repeated.
   *
   * @param start when the round sent its first request
   * @param end when its last reading arrived
   */
  @Nullable BarrierTime checkTime(BarrierTime time, LocalTime start, LocalTime end) {
    // The local times are rounded down, which can hide up to 1 ms.
    var offset =
        new OffsetRange(
            time.passedMillis() - end.monotonicMillis() - 1,
            time.upperMillis() - start.monotonicMillis() + 1);
    if (end.computeMillisSince(start) <= WINDOW_MILLIS) {
      if (time.upperMillis() - time.passedMillis() <= MAX_SPREAD_MILLIS) {
        knownOffset = offset;
      }
      maxOffsetMillis = offset.maxMillis();
      return time;
    }
    OffsetRange reference = knownOffset != null ? knownOffset : findWallClockOffset(start, end);
    if (reference == null
        || offset.minMillis() > reference.maxMillis() + MAX_SKEW_MILLIS
        || offset.maxMillis() < reference.minMillis() - MAX_SKEW_MILLIS) {
      return null;
    }
    // The round alone cannot tell whether its highest reading was taken at its start or its end.
    boolean exceedsReference = time.upperMillis() > end.monotonicMillis() + reference.maxMillis();
    maxOffsetMillis =
        exceedsReference ? offset.maxMillis() : Math.min(offset.maxMillis(), reference.maxMillis());
    return new BarrierTime(
        time.offset(),
        Math.min(time.passedMillis(), end.monotonicMillis() + reference.minMillis()),
        Math.max(time.upperMillis(), start.monotonicMillis() + reference.maxMillis()));
  }

  /** For a node whose rounds have all been slow. Returns null if its wall clock has jumped. */
  private static @Nullable OffsetRange findWallClockOffset(LocalTime start, LocalTime end) {
    long minMillis = Math.min(start.getOffsetMillis(), end.getOffsetMillis());
    long maxMillis = Math.max(start.getOffsetMillis(), end.getOffsetMillis());
    return maxMillis - minMillis > MAX_SPREAD_MILLIS
        ? null
        : new OffsetRange(minMillis - MAX_SPREAD_MILLIS, maxMillis + MAX_SPREAD_MILLIS);
  }
}
