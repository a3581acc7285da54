package io.sealstore.transaction.replay;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A superset of the deadlines that were added, as a bounded number of ranges (rule 13). */
final class DeadlineRanges {
  /** Part of the log format. */
  static final int MAX_RANGE_COUNT = 64;

  /** The ranges are disjoint, and include both ends. */
  private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();

  boolean containsDeadline(long millis) {
    Map.Entry<Long, Long> range = lastByFirst.floorEntry(millis);
    return range != null && millis <= range.getValue();
  }

  void addDeadline(long millis, long logTimeMillis) {
    if (!containsDeadline(millis)) {
      addRange(millis, millis, logTimeMillis);
    }
  }

  /** Adds what the ranges of {@code bounds} hold up to {@code maxMillis}. */
  void addRanges(long[] bounds, long maxMillis, long logTimeMillis) {
    for (int index = 0; index < bounds.length; index += 2) {
      if (bounds[index] <= maxMillis) {
        addRange(bounds[index], Math.min(bounds[index + 1], maxMillis), logTimeMillis);
      }
    }
  }

  /** Returns the first and last value of each range, in ascending order. */
  long[] exportBounds() {
    return lastByFirst.entrySet().stream()
        .flatMapToLong(range -> LongStream.of(range.getKey(), range.getValue()))
        .toArray();
  }

  private void addRange(long firstMillis, long lastMillis, long logTimeMillis) {
    long first = firstMillis;
    long last = lastMillis;
    for (Map.Entry<Long, Long> range = lastByFirst.floorEntry(last);
        range != null && range.getValue() >= first;
        range = lastByFirst.floorEntry(last)) {
      first = Math.min(first, range.getKey());
      last = Math.max(last, range.getValue());
      lastByFirst.remove(range.getKey());
    }
    lastByFirst.put(first, last);
    if (lastByFirst.size() > MAX_RANGE_COUNT) {
      fillSmallestGap(logTimeMillis);
    }
  }

  /**
   * Sizes are relative to the distance from log time, so that the gap which a recent jump of the
   * clocks has left outlasts the longer ones of past idle periods.
   */
  private void fillSmallestGap(long logTimeMillis) {
    long[] bounds = exportBounds();
    int bestIndex = 1;
    double bestRatio = Double.POSITIVE_INFINITY;
    for (int index = 1; index + 1 < bounds.length; index += 2) {
      long start = bounds[index];
      long end = bounds[index + 1];
      double distance = Math.abs((double) Math.clamp(logTimeMillis, start, end) - logTimeMillis);
      double ratio = (end - start) / (distance + 1);
      if (ratio < bestRatio) {
        bestRatio = ratio;
        bestIndex = index;
      }
    }
    addRange(bounds[bestIndex], bounds[bestIndex + 1], logTimeMillis);
  }
}
