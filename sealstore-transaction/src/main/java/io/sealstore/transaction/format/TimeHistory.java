package io.sealstore.transaction.format;

import io.sealstore.protocol.transaction.LogTime;
import java.util.List;

/**
 * The state of log time without its pins, as checkpoints store it and a restore imports it.
 *
 * @param seenDeadlines the first and last value of each range that holds deadlines of records
 * @param closedDeadlines likewise, for those of them that had passed before a reset
 */
public record TimeHistory(
    long millis, List<LogTime.Reset> resets, long[] seenDeadlines, long[] closedDeadlines) {
  public TimeHistory {
    if (millis < 0) {
      throw new IllegalArgumentException("millis=" + millis + " is negative");
    }
    checkBounds("seenDeadlines", seenDeadlines);
    checkBounds("closedDeadlines", closedDeadlines);
  }

  /** Returns whether no entry has had a stamp or a deadline, as in a log of version 3. */
  public boolean isEmpty() {
    return millis == 0 && resets.isEmpty() && seenDeadlines.length == 0;
  }

  private static void checkBounds(String name, long[] bounds) {
    for (int index = 0; index < bounds.length; index += 2) {
      if (index + 1 == bounds.length || bounds[index] <= 0 || bounds[index] > bounds[index + 1]) {
        throw new IllegalArgumentException(name + " has no valid range at index=" + index);
      }
    }
  }
}
