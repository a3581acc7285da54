package io.sealstore.log.client;

import static io.sealstore.log.client.ClockReadings.MAX_SKEW_MILLIS;
import static io.sealstore.log.client.ClockReadings.MAX_SPREAD_MILLIS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.runtime.Environment;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clocks that were wrong at different times from forming a quorum (rule 13). Only readings
 * that arrive within {@link #WINDOW_MILLIS} of their round's start establish a time. Later ones can
 * confirm or widen the bounds of the last such round, so that a saturated link still has a time. If
 * they contradict it, or there is none, they count only after consecutive rounds have repeated
 * them.
 */
public final class ReadingWindow {
  public static final long WINDOW_MILLIS = 250;

  /** To pass so many, the wrong clock must change within each of them and between them. */
  private static final int REPEATED_ROUND_COUNT = 3;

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
  }

  /** The bounds of the true time minus this node's monotonic time. */
  private record OffsetRange(long minMillis, long maxMillis) {}

  /** The first of {@code roundCount} consecutive slow rounds with the same bounds. */
  private record Repetition(OffsetRange offset, long durationMillis, int roundCount) {}

  private @Nullable Repetition repetition;

  /** From the last round in its window whose clocks agreed. */
  private @Nullable OffsetRange knownOffset;

  /** The upper bound of that difference after the last accepted round. */
  private long maxOffsetMillis;

  /** Returns a time that has not passed at {@code monotonicMillis}, if that clock is correct. */
  long computeUpperMillis(long monotonicMillis) {
    return monotonicMillis + maxOffsetMillis;
  }

  /**
   * Returns the bounds that follow from {@code time}, or null if all running rounds must be
   * repeated.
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
      repetition = null;
      maxOffsetMillis = offset.maxMillis();
      return time;
    }
    OffsetRange reference = knownOffset;
    if (reference == null
        || offset.minMillis() > reference.maxMillis() + MAX_SKEW_MILLIS
        || offset.maxMillis() < reference.minMillis() - MAX_SKEW_MILLIS) {
      if (!confirmByRepetition(offset, end.monotonicMillis() - start.monotonicMillis())) {
        return null;
      }
      knownOffset = null;
      maxOffsetMillis = offset.maxMillis();
      return time;
    }
    repetition = null;
    // The round alone cannot tell whether its highest reading was taken at its start or its end.
    boolean exceedsReference = time.upperMillis() > end.monotonicMillis() + reference.maxMillis();
    maxOffsetMillis =
        exceedsReference ? offset.maxMillis() : Math.min(offset.maxMillis(), reference.maxMillis());
    return new BarrierTime(
        time.offset(),
        Math.min(time.passedMillis(), end.monotonicMillis() + reference.minMillis()),
        Math.max(time.upperMillis(), start.monotonicMillis() + reference.maxMillis()));
  }

  /** Returns whether enough consecutive rounds have had bounds that {@code offset} encloses. */
  private boolean confirmByRepetition(OffsetRange offset, long durationMillis) {
    Repetition first = repetition;
    if (first != null) {
      long slackMillis = Math.max(durationMillis, first.durationMillis()) + MAX_SKEW_MILLIS;
      long minRiseMillis = offset.minMillis() - first.offset().minMillis();
      long maxDropMillis = first.offset().maxMillis() - offset.maxMillis();
      boolean isConfirmed = first.roundCount() == REPEATED_ROUND_COUNT;
      if (Math.max(minRiseMillis, maxDropMillis) <= slackMillis
          && (isConfirmed || Math.min(minRiseMillis, maxDropMillis) >= -slackMillis)) {
        int roundCount = Math.min(first.roundCount() + 1, REPEATED_ROUND_COUNT);
        repetition = new Repetition(first.offset(), first.durationMillis(), roundCount);
        return roundCount == REPEATED_ROUND_COUNT;
      }
    }
    repetition = new Repetition(offset, durationMillis, 1);
    return false;
  }
}
