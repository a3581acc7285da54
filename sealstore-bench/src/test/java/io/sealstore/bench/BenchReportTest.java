package io.sealstore.bench;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.bench.store.Store;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BenchReportTest {
  private static final BenchOptions OPTIONS =
      new BenchOptions(
          1, 1, 1, 0, BenchOptions.Burst.NONE, 0, Duration.ZERO, Duration.ofSeconds(1), 1);

  private final Statistics statistics = new Statistics();

  /** One in ten cold transactions is never answered. */
  BenchReportTest() {
    for (int index = 0; index < 100; index++) {
      statistics.recordLatency(
          LatencyClass.COLD, index < 10 ? Long.MAX_VALUE : MICROSECONDS.toNanos(100));
      statistics.recordLatency(LatencyClass.HOT, MICROSECONDS.toNanos(200));
    }
  }

  @Test
  void printsPercentileAmongUnansweredTransactionsAsUnbounded() {
    BenchReport report = createReport();

    assertThat(report.formatText())
        .contains("cold p50 0.1 ms, cold p99 unbounded, hot p99 0.2 ms, p99.9 unbounded\n");
    // JSON has no infinity, and scripts compare these fields with limits.
    assertThat(report.coldP99Millis()).isFinite().isGreaterThanOrEqualTo(3_600_000);
    assertThat(report.timeline().getFirst().p999Millis()).isEqualTo(report.coldP99Millis());
  }

  @Test
  void excludesUnansweredTransactionsFromReadOnlyRate() {
    statistics.recordLatency(LatencyClass.READ_ONLY, MICROSECONDS.toNanos(100));
    statistics.recordLatency(LatencyClass.READ_ONLY, Long.MAX_VALUE);

    assertThat(createReport().readOnlyPerSecond()).isEqualTo(1);
  }

  @Test
  void keepsFieldsOfProgressLine() {
    assertThat(BenchReport.Second.summarize(statistics).formatText())
        .isEqualTo("        0 commits/s   cold p99    inf ms   hot p99    0.2 ms");
  }

  private BenchReport createReport() {
    List<byte[]> seconds = List.of(statistics.encode(), new Statistics().encode());
    var measurement =
        new Measurement(1000, 0, 0, new Store.Usage(0, 0), List.of(), seconds, List.of());
    return ReportMerger.mergeMeasurements(OPTIONS, "interactive", List.of(measurement), List.of());
  }
}
