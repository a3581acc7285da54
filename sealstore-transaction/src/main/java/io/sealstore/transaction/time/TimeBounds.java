package io.sealstore.transaction.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collection;

/**
 * What the clock readings of one round prove. The nanos are of the local monotonic clock.
 *
 * @param passedMillis had passed at {@code endNanos}
 * @param unpassedMillis had not passed at {@code startNanos}
 */
record TimeBounds(long passedMillis, long endNanos, long unpassedMillis, long startNanos) {
  /**
   * Returns bounds that hold if any one of {@code quorumSize} clocks is right.
   *
   * @param readings at least {@code quorumSize} wall clocks, read between the two nanos
   */
  static TimeBounds ofReadings(
      Collection<Long> readings, int quorumSize, long startNanos, long endNanos) {
    long[] sorted = readings.stream().mapToLong(Long::longValue).sorted().toArray();
    // A reading is rounded down.
    return new TimeBounds(
        sorted[sorted.length - quorumSize], endNanos, sorted[quorumSize - 1] + 1, startNanos);
  }

  /** Continues {@code passedMillis} with the monotonic clock. */
  long computeEarliestMillis(long nowNanos) {
    return passedMillis + NANOSECONDS.toMillis(nowNanos - endNanos);
  }

  /** Continues {@code unpassedMillis} with the monotonic clock. */
  long computeLatestMillis(long nowNanos) {
    return unpassedMillis + NANOSECONDS.toMillis(nowNanos - startNanos) + 1;
  }

  /**
   * Returns by how much {@code wallClockMillis}, read between the two nanos, is ahead of the
   * continuation of these bounds. The result is negative if it is behind.
   */
  long computeErrorMillis(long wallClockMillis, long sendNanos, long nowNanos) {
    long earliestMillis = computeEarliestMillis(sendNanos);
    long latestMillis = Math.max(earliestMillis, computeLatestMillis(nowNanos));
    return wallClockMillis - Math.clamp(wallClockMillis, earliestMillis, latestMillis);
  }

  /** Returns the difference between the clocks that the duration of the round does not explain. */
  long computeSpreadMillis() {
    return unpassedMillis - passedMillis - NANOSECONDS.toMillis(endNanos - startNanos);
  }

  /** Returns by how much the continuation of {@code earlier} misses these bounds. */
  long computeDistanceMillis(TimeBounds earlier) {
    return Math.max(
        passedMillis - earlier.computeLatestMillis(endNanos),
        earlier.computeEarliestMillis(startNanos) - unpassedMillis);
  }

  /** Returns bounds that hold if these do, or {@code other} of the same round. */
  TimeBounds uniteWith(TimeBounds other) {
    return new TimeBounds(
        Math.min(passedMillis, other.passedMillis), endNanos,
        Math.max(unpassedMillis, other.unpassedMillis), startNanos);
  }

  /** Returns bounds that hold if these do, or the continuation of {@code earlier}. */
  TimeBounds widenBy(TimeBounds earlier) {
    return new TimeBounds(
        Math.min(passedMillis, earlier.computeEarliestMillis(endNanos)), endNanos,
        Math.max(unpassedMillis, earlier.computeLatestMillis(startNanos)), startNanos);
  }
}
