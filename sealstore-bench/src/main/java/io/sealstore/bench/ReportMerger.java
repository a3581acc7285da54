package io.sealstore.bench;

import io.sealstore.bench.BenchReport.CommitGap;
import io.sealstore.bench.store.Store.Result;
import io.sealstore.bench.store.Store.Usage;
import io.sealstore.bench.trace.LatencyBudget;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the report of a run from the histograms and commit times of all its generators. */
final class ReportMerger {
  private ReportMerger() {}

  static BenchReport mergeMeasurements(
      BenchOptions options,
      String form,
      List<Measurement> measurements,
      List<LatencyBudget> budgets) {
    Measurement leader = measurements.getFirst();
    Measurement total = Measurement.addAll(measurements);
    int secondCount = leader.seconds().size() - 1;
    var measured = new Statistics();
    List<BenchReport.Second> timeline = new ArrayList<>();
    for (int second = 0; second < secondCount; second++) {
      Statistics statistics = Statistics.decode(total.seconds().get(second));
      measured.addStatistics(statistics);
      timeline.add(BenchReport.Second.summarize(statistics));
    }
    // The transactions that were still open count towards latency and failures, but not rates.
    Statistics complete = Statistics.decode(total.seconds().get(secondCount));
    complete.addStatistics(measured);

    double seconds = leader.durationMillis() / 1e3;
    double commitCount = Math.max(1, measured.getCount(Result.COMMITTED));
    int endMillis = (int) leader.durationMillis();
    List<CommitGap> commitGaps = total.commitGaps();
    List<String> violations = total.violations();
    return new BenchReport(
        form,
        options.scale(),
        options.clientCount(),
        options.connectionCount(),
        options.visitsPerSecond(),
        seconds,
        Math.round(measured.getVisitCount() / seconds),
        Math.round(measured.getCount(Result.COMMITTED) / seconds),
        Math.round(measured.getHotCommitCount() / seconds),
        Math.round(measured.getAnsweredCount(LatencyClass.READ_ONLY) / seconds),
        Math.round(measured.getCount(Result.DECLINED) / seconds),
        Math.round(measured.getConflictCount() / seconds),
        Math.round(measured.getCount(Result.REJECTED) / seconds),
        complete.getCount(Result.TIMED_OUT),
        complete.getCount(Result.UNKNOWN),
        complete.getPercentileMillis(50, LatencyClass.COLD),
        complete.getPercentileMillis(99, LatencyClass.COLD),
        complete.getPercentileMillis(99, LatencyClass.HOT),
        complete.getPercentileMillis(99, LatencyClass.READ_ONLY),
        complete.getPercentileMillis(99.9, LatencyClass.values()),
        measured.getMeanReadToCommitMillis(),
        total.connectMillis(),
        total.minCommitCount(),
        commitGaps.stream().mapToLong(CommitGap::durationMillis).max().orElse(0),
        computePerCommit(leader.usage().logRecordCount(), commitCount),
        computePerCommit(leader.usage().cpuMicros(), commitCount),
        violations.isEmpty(),
        violations,
        commitGaps,
        leader.commitMillisByThread().stream()
            .map(commitMillis -> CommitGaps.findGaps(List.of(commitMillis), endMillis))
            .toList(),
        timeline,
        budgets);
  }

  private static @Nullable Double computePerCommit(long usage, double commitCount) {
    return usage == Usage.UNKNOWN ? null : usage / commitCount;
  }
}
