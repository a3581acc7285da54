package io.sealstore.bench;

import static java.util.stream.Collectors.joining;

import io.sealstore.bench.store.Store.Result;
import io.sealstore.bench.trace.LatencyBudget;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. A transaction that was refused or never answered has a latency of one hour,
 * so that JSON holds a number above every limit. Text shows such a percentile as unbounded.
 *
 * @param form {@code interactive} or {@code one-round-trip}
 * @param readToCommitMillis the mean time from a hot transaction's last read to its acknowledgement
 * @param connectMillis the time until all clients, connecting at once, had read a record
 * @param minCommitsPerClient the fewest commits of any client
 * @param logRecordsPerCommit null if no reader served throughout
 * @param serverCpuMicrosPerCommit null if a node started or stopped
 * @param commitGaps the longest gap of any generator that began in each second
 * @param commitGapsByThread the same for the clients of each event loop of the first generator
 */
public record BenchReport(
    String form,
    double scale,
    int clientCount,
    int connectionCount,
    double visitsPerSecond,
    double durationSeconds,
    long finishedVisitsPerSecond,
    long commitsPerSecond,
    long hotCommitsPerSecond,
    long readOnlyPerSecond,
    long declinesPerSecond,
    long conflictsPerSecond,
    long rejectionsPerSecond,
    long timeoutCount,
    long unknownOutcomeCount,
    double coldP50Millis,
    double coldP99Millis,
    double hotP99Millis,
    double readOnlyP99Millis,
    double p999Millis,
    double readToCommitMillis,
    long connectMillis,
    long minCommitsPerClient,
    long maxCommitGapMillis,
    @Nullable Double logRecordsPerCommit,
    @Nullable Double serverCpuMicrosPerCommit,
    boolean auditPassed,
    List<String> violations,
    List<CommitGap> commitGaps,
    List<List<CommitGap>> commitGapsByThread,
    List<Second> timeline,
    List<LatencyBudget> latencyBudgets) {

  /** A time without any acknowledged commit, from {@code startMillis} into the measurement. */
  public record CommitGap(long startMillis, long durationMillis) {}

  /** The transactions that ended in one second, and how long its commits and rejections took. */
  public record Second(
      long commitCount,
      long rejectionCount,
      double coldP99Millis,
      double hotP99Millis,
      double p999Millis,
      double commitP99Millis,
      double rejectionP99Millis) {

    static Second summarize(Statistics statistics) {
      return new Second(
          statistics.getCount(Result.COMMITTED),
          statistics.getCount(Result.REJECTED),
          statistics.getPercentileMillis(99, LatencyClass.COLD),
          statistics.getPercentileMillis(99, LatencyClass.HOT),
          statistics.getPercentileMillis(99.9, LatencyClass.values()),
          statistics.getPercentileMillis(99, Result.COMMITTED),
          statistics.getPercentileMillis(99, Result.REJECTED));
    }

    public String formatText() {
      return String.format(Locale.ROOT, "%,9d commits/s   ", commitCount)
          + (rejectionCount == 0
              ? String.format(
                  Locale.ROOT,
                  "cold p99 %6s ms   hot p99 %6s ms",
                  formatNumber(coldP99Millis),
                  formatNumber(hotP99Millis))
              : String.format(
                  Locale.ROOT,
                  "p99 %6.1f ms   %,9d rejections/s   p99 %6.1f ms",
                  commitP99Millis,
                  rejectionCount,
                  rejectionP99Millis));
    }

    /** Scripts parse the progress lines, so each latency stays a number that its unit follows. */
    private static String formatNumber(double millis) {
      return isUnbounded(millis) ? "inf" : String.format(Locale.ROOT, "%.1f", millis);
    }
  }

  /** Returns the report as lines for a terminal. */
  public String formatText() {
    return latencyBudgets.stream().map(budget -> budget.formatText() + "\n").collect(joining())
        + formatSummary();
  }

  private String formatSummary() {
    return String.format(
        Locale.ROOT,
        """
        form           %s transactions
        commits        %,d/s for %.0f s (%s, %,d clients on %,d connections, scale %s)
        others         %,d declines/s, %,d conflicts/s, %,d rejections/s, %,d timeouts, %,d unknown
        latency        cold p50 %s, cold p99 %s, hot p99 %s, p99.9 %s
        hot            %,d commits/s, %.2f ms from read to commit
        read-only      %,d/s, p99 %s
        progress       connected in %,d ms, longest gap %,d ms, at least %,d commits per client
        per commit     %s log records, %s us of server CPU
        audit          %s\
        """,
        form,
        commitsPerSecond,
        durationSeconds,
        visitsPerSecond > 0 ? "open loop" : "closed loop",
        clientCount,
        connectionCount,
        scale,
        declinesPerSecond,
        conflictsPerSecond,
        rejectionsPerSecond,
        timeoutCount,
        unknownOutcomeCount,
        formatLatency(coldP50Millis),
        formatLatency(coldP99Millis),
        formatLatency(hotP99Millis),
        formatLatency(p999Millis),
        hotCommitsPerSecond,
        readToCommitMillis,
        readOnlyPerSecond,
        formatLatency(readOnlyP99Millis),
        connectMillis,
        maxCommitGapMillis,
        minCommitsPerClient,
        formatUsage("%.3f", logRecordsPerCommit),
        formatUsage("%.1f", serverCpuMicrosPerCommit),
        auditPassed ? "passed" : "FAILED\n  " + String.join("\n  ", violations));
  }

  /** Returns whether a percentile of {@code millis} falls among the unanswered transactions. */
  public static boolean isUnbounded(double millis) {
    return millis * 1000 >= Statistics.INFINITE_MICROS;
  }

  private static String formatUsage(String format, @Nullable Double value) {
    return value == null ? "unknown" : String.format(Locale.ROOT, format, value);
  }

  private static String formatLatency(double millis) {
    return isUnbounded(millis) ? "unbounded" : String.format(Locale.ROOT, "%.1f ms", millis);
  }
}
