package io.sealstore.transaction.replay;

import java.util.Arrays;

/** A superset of the deadlines that were added, as a bounded number of ranges (rule 13). */
final class DeadlineRanges {
  /** Part of the log format. */
  static final int MAX_RANGE_COUNT = 64;

  /** The first and last value of each range, in ascending order. The ranges are disjoint. */
  private final long[] sortedBounds = new long[2 * (MAX_RANGE_COUNT + 1)];

  private int boundCount;

  boolean containsDeadline(long millis) {
    int endIndex = findEndIndex(millis);
    return endIndex > 0 && millis <= sortedBounds[endIndex - 1];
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
    return Arrays.copyOf(sortedBounds, boundCount);
  }

  /** Returns the index after the last range that starts at or below {@code millis}. */
  private int findEndIndex(long millis) {
    // New deadlines are in or near the last range.
    int endIndex = boundCount;
    while (endIndex > 0 && sortedBounds[endIndex - 2] > millis) {
      endIndex -= 2;
    }
    return endIndex;
  }

  private void addRange(long firstMillis, long lastMillis, long logTimeMillis) {
    long first = firstMillis;
    long last = lastMillis;
    int endIndex = findEndIndex(last);
    int startIndex = endIndex;
    for (; startIndex > 0 && sortedBounds[startIndex - 1] >= first; startIndex -= 2) {
      first = Math.min(first, sortedBounds[startIndex - 2]);
      last = Math.max(last, sortedBounds[startIndex - 1]);
    }
    System.arraycopy(sortedBounds, endIndex, sortedBounds, startIndex + 2, boundCount - endIndex);
    sortedBounds[startIndex] = first;
    sortedBounds[startIndex + 1] = last;
    boundCount += startIndex + 2 - endIndex;
    if (boundCount > 2 * MAX_RANGE_COUNT) {
      fillSmallestGap(logTimeMillis);
    }
  }

  /**
   * Sizes are relative to the distance from log time, so that the gap which a recent jump of the
   * clocks has left outlasts the longer ones of past idle periods.
   */
  private void fillSmallestGap(long logTimeMillis) {
    int bestIndex = 1;
    double bestRatio = Double.POSITIVE_INFINITY;
    for (int index = 1; index + 1 < boundCount; index += 2) {
      long start = sortedBounds[index];
      long end = sortedBounds[index + 1];
      double distance = Math.abs((double) Math.clamp(logTimeMillis, start, end) - logTimeMillis);
      double ratio = (end - start) / (distance + 1);
      if (ratio < bestRatio) {
        bestRatio = ratio;
        bestIndex = index;
      }
    }
    addRange(sortedBounds[bestIndex], sortedBounds[bestIndex + 1], logTimeMillis);
  }
}
