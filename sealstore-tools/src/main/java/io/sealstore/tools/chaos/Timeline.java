package io.sealstore.tools.chaos;

import static java.util.Comparator.comparingLong;

import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.Status;
import java.util.Arrays;
import java.util.List;

/** The commits of a history over time, in intervals of equal length. */
final class Timeline {
  private static final int MAX_INTERVAL_COUNT = 500;
  private static final long MIN_INTERVAL_NANOS = 100_000_000;

  final long intervalNanos;

  /** For each interval, the sorted latencies of the commits that completed in it. */
  final long[][] latencyNanos;

  private final long[] completionNanos;

  Timeline(List<Operation> history, long endNanos) {
    List<Operation> commits =
        history.stream()
            .filter(operation -> operation.status() == Status.COMMITTED)
            .sorted(comparingLong(Operation::completeNanos))
            .toList();
    completionNanos = commits.stream().mapToLong(Operation::completeNanos).toArray();
    intervalNanos = Math.max(MIN_INTERVAL_NANOS, endNanos / MAX_INTERVAL_COUNT);
    latencyNanos = new long[(int) (endNanos / intervalNanos)][];
    for (int interval = 0; interval < latencyNanos.length; interval++) {
      latencyNanos[interval] =
          commits
              .subList(
                  countCommits(interval * intervalNanos),
                  countCommits((interval + 1) * intervalNanos))
              .stream()
              .mapToLong(commit -> commit.completeNanos() - commit.invokeNanos())
              .sorted()
              .toArray();
    }
  }

  /** Returns the longest time from {@code fromNanos} to {@code toNanos} with no commit. */
  long findLongestGap(long fromNanos, long toNanos) {
    long gapNanos = 0;
    long previousNanos = fromNanos;
    int endIndex = countCommits(toNanos);
    for (int index = countCommits(fromNanos); index < endIndex; index++) {
      gapNanos = Math.max(gapNanos, completionNanos[index] - previousNanos);
      previousNanos = completionNanos[index];
    }
    return Math.max(gapNanos, toNanos - previousNanos);
  }

  private int countCommits(long timeNanos) {
    int index = Arrays.binarySearch(completionNanos, timeNanos);
    return index < 0 ? -index - 1 : index;
  }
}
