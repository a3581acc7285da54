package io.sealstore.peers;

import io.sealstore.bench.BenchReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.json.JsonMapper;

/**
 * Prints the runs that scripts/benchmark compare has recorded, one JSON object per line, as a
 * table.
 */
public final class ComparisonTable {
  private static final String SEALSTORE = "sealstore";
  private static final String HEADER =
      """
      | Store                 | Clients | Median commits/s |    Best |   Worst | Cold p99 ms \
      | Hot p99 ms | Server CPU us/commit | Max steal % | Audit  |
      |-----------------------|--------:|-----------------:|--------:|--------:|------------:\
      |-----------:|---------------------:|------------:|--------|
      """;

  private record Report(
      int clientCount,
      long commitsPerSecond,
      double coldP99Millis,
      double hotP99Millis,
      double serverCpuMicrosPerCommit,
      boolean auditPassed) {}

  private record Run(String store, double stealPercent, Report report) {
    long getRate() {
      return report.commitsPerSecond();
    }
  }

  private ComparisonTable() {}

  public static void main(String[] arguments) throws IOException {
    System.out.print(formatTable(Files.readAllLines(Path.of(arguments[0]))));
  }

  static String formatTable(List<String> jsonLines) {
    List<Run> runs =
        jsonLines.stream()
            .map(line -> JsonMapper.shared().readValue(line, Run.class))
            .sorted(Comparator.comparingLong(Run::getRate).reversed())
            .toList();
    Map<String, List<Run>> runsByStore =
        runs.stream()
            .collect(Collectors.groupingBy(Run::store, LinkedHashMap::new, Collectors.toList()));
    var table = new StringBuilder(HEADER);
    runsByStore.values().forEach(storeRuns -> table.append(formatRow(storeRuns)));
    table.append("\nLatency and CPU time are those of the median run.\n");
    List<Run> ownRuns = runsByStore.get(SEALSTORE);
    if (ownRuns != null) {
      runs.stream()
          .filter(run -> !run.store().equals(SEALSTORE))
          .findFirst()
          .ifPresent(bestPeerRun -> table.append(formatRatio(getMedian(ownRuns), bestPeerRun)));
    }
    return table.toString();
  }

  private static String formatRow(List<Run> descendingRuns) {
    Run median = getMedian(descendingRuns);
    return String.format(
        Locale.ROOT,
        "| %-21s | %,7d | %,16d | %,7d | %,7d | %11s | %10s | %20.1f | %11.1f | %-6s |\n",
        median.store(),
        median.report().clientCount(),
        median.getRate(),
        descendingRuns.getFirst().getRate(),
        descendingRuns.getLast().getRate(),
        formatLatency(median.report().coldP99Millis()),
        formatLatency(median.report().hotP99Millis()),
        median.report().serverCpuMicrosPerCommit(),
        descendingRuns.stream().mapToDouble(Run::stealPercent).max().orElseThrow(),
        descendingRuns.stream().allMatch(run -> run.report().auditPassed()) ? "passed" : "FAILED");
  }

  private static String formatLatency(double millis) {
    return BenchReport.isUnbounded(millis)
        ? "unbounded"
        : String.format(Locale.ROOT, "%.1f", millis);
  }

  private static String formatRatio(Run ownRun, Run peerRun) {
    return String.format(
        Locale.ROOT,
        "Sealstore's median run is %.1fx the best run of the best peer (%s).\n",
        (double) ownRun.getRate() / peerRun.getRate(),
        peerRun.store());
  }

  /** Of an even number of runs, returns the slower of the middle two. */
  private static Run getMedian(List<Run> descendingRuns) {
    return descendingRuns.get(descendingRuns.size() / 2);
  }
}
