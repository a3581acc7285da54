package io.sealstore.simulator;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** How many runs reached each fault and each counted path of the roles, and how often. */
public final class Coverage {
  private record PathTotals(long seedCount, long eventCount) {}

  private final Map<String, PathTotals> totalsByPath = new TreeMap<>();

  public synchronized void addRun(Map<String, Long> pathCounts) {
    pathCounts.forEach((name, count) ->
        totalsByPath.merge(
            name,
            new PathTotals(count > 0 ? 1 : 0, count),
            (left, right) ->
                new PathTotals(
                    left.seedCount() + right.seedCount(), left.eventCount() + right.eventCount())));
  }

  public synchronized long getSeedCount(String pathName) {
    return totalsByPath.getOrDefault(pathName, new PathTotals(0, 0)).seedCount();
  }

  public synchronized String formatTable() {
    String rowFormat = "%-48s %10s %14s%n";
    var table = new StringBuilder(String.format(Locale.ROOT, rowFormat, "path", "seeds", "events"));
    totalsByPath.forEach((name, totals) ->
        table.append(
            String.format(Locale.ROOT, rowFormat, name, totals.seedCount(), totals.eventCount())));
    return table.toString();
  }
}
