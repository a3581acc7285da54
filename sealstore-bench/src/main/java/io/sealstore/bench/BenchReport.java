package io.sealstore.bench;

import io.sealstore.bench.store.Store.Result;
import java.util.List;
import java.util.Locale;

/** The result of a run. A transaction that was never answered has a latency of one hour. */
public record BenchReport(
    double scale,
    int clientCount,
    int connectionCount,
    double visitsPerSecond,
    double durationSeconds,
    long commitsPerSecond,
    long declinesPerSecond,
    long conflictsPerSecond,
    long rejectionsPerSecond,
    long timeoutCount,
    long unknownOutcomeCount,
    double coldP50Millis,
    double coldP99Millis,
    double hotP99Millis,
    double p999Millis,
    long maxCommitGapMillis,
    double logRecordsPerCommit,
    double serverCpuMicrosPerCommit,
    boolean auditPassed,
    List<String> violations,
    List<Second> timeline) {

  /** The transactions that ended in one second of the run. */
  public record Second(
      long commitCount,
      long rejectionCount,
      double coldP99Millis,
      double hotP99Millis,
      double p999Millis) {

    static Second summarize(Statistics statistics) {
      return new Second(
          statistics.getCount(Result.COMMITTED),
          statistics.getCount(Result.REJECTED),
          statistics.getPercentileMillis(99, LatencyClass.COLD),
          statistics.getPercentileMillis(99, LatencyClass.HOT),
          statistics.getPercentileMillis(99.9, LatencyClass.values()));
    }

    String formatText() {
      return String.format(
          Locale.ROOT,
          "%,9d commits/s   cold p99 %6.1f ms   hot p99 %6.1f ms",
          commitCount,
          coldP99Millis,
          hotP99Millis);
    }
  }

  /** Returns the report as lines for a terminal. */
  public String formatText() {
    return String.format(
        Locale.ROOT,
        """
        commits        %,d/s for %.0f s (%s, %,d clients on %,d connections, scale %s)
        others         %,d declines/s, %,d conflicts/s, %,d rejections/s, %,d timeouts, %,d unknown
        latency        cold p50 %.1f ms, cold p99 %.1f ms, hot p99 %.1f ms, p99.9 %.1f ms
        longest gap    %,d ms
        per commit     %.3f log records, %.1f us of server CPU
        audit          %s\
        """,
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
        coldP50Millis,
        coldP99Millis,
        hotP99Millis,
        p999Millis,
        maxCommitGapMillis,
        logRecordsPerCommit,
        serverCpuMicrosPerCommit,
        auditPassed ? "passed" : "FAILED\n  " + String.join("\n  ", violations));
  }
}
