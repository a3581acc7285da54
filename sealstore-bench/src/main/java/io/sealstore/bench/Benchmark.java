package io.sealstore.bench;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.bench.BenchReport.CommitGap;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/** One run of a workload: load, warm up, measure, drain and audit. */
public final class Benchmark {
  private static final long DRAIN_TIMEOUT_SECONDS = 120;

  private final Store store;
  private final Workload workload;
  private final BenchOptions options;
  private final Consumer<String> progress;
  private final Violations violations = new Violations();
  private final long originNanos = System.nanoTime();
  private final Map<ScheduledExecutorService, Driver> drivers = new LinkedHashMap<>();

  public Benchmark(
      Store store, Workload workload, BenchOptions options, Consumer<String> progress) {
    this.store = store;
    this.workload = workload;
    this.options = options;
    this.progress = progress;
  }

  public BenchReport runBenchmark() throws InterruptedException {
    workload.prepareData(store, progress);
    createVisitors();
    store.measureUsage();
    double visitsPerClientSecond = options.visitsPerSecond() / options.clientCount();
    drivers.values().forEach(driver -> driver.startVisits(visitsPerClientSecond));
    observeSeconds(
        "warm-up", options.warmUp().toSeconds(), BenchOptions.Burst.NONE, new Statistics());

    store.measureUsage();
    takeMinCommitCount();
    takeStatistics();
    long startNanos = System.nanoTime();
    progress.accept("measurement started");
    var measured = new Statistics();
    List<BenchReport.Second> timeline =
        observeSeconds("run", options.duration().toSeconds(), options.burst(), measured);
    long endNanos = System.nanoTime();
    long minCommitCount = takeMinCommitCount();
    Store.Usage usage = store.measureUsage();

    // The transactions that were still open count towards latency and failures, but not rates.
    Statistics complete = drainVisits();
    complete.addStatistics(measured);
    progress.accept("auditing");
    workload.auditData(store, violations);

    double seconds = (endNanos - startNanos) / 1e9;
    double commitCount = Math.max(1, measured.getCount(Result.COMMITTED));
    List<CommitGap> commitGaps = findCommitGaps(startNanos, endNanos);
    return new BenchReport(
        options.scale(),
        options.clientCount(),
        options.connectionCount(),
        options.visitsPerSecond(),
        seconds,
        Math.round(measured.getVisitCount() / seconds),
        Math.round(measured.getCount(Result.COMMITTED) / seconds),
        Math.round(measured.getHotCommitCount() / seconds),
        Math.round(measured.getCount(LatencyClass.READ_ONLY) / seconds),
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
        minCommitCount,
        commitGaps.stream().mapToLong(CommitGap::durationMillis).max().orElse(0),
        usage.logRecordCount() / commitCount,
        usage.cpuMicros() / commitCount,
        violations.getDescriptions().isEmpty(),
        violations.getDescriptions(),
        commitGaps,
        timeline);
  }

  private void createVisitors() {
    var random = new SplittableRandom(options.seed());
    List<Store.Connection> connections = new ArrayList<>();
    for (int index = 0; index < options.clientCount(); index++) {
      if (index < options.connectionCount()) {
        connections.add(store.createConnection());
      }
      Store.Connection connection = connections.get(index % options.connectionCount());
      Driver driver =
          drivers.computeIfAbsent(
              connection.getEventLoop(),
              eventLoop ->
                  new Driver(
                      eventLoop, random.split(), violations, originNanos, options.hotShare()));
      driver.addClient(workload, connection.createClient());
    }
  }

  private List<BenchReport.Second> observeSeconds(
      String phase, long secondCount, BenchOptions.Burst burst, Statistics total)
      throws InterruptedException {
    List<BenchReport.Second> timeline = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int second = 1; second <= secondCount; second++) {
      double rateFactor = burst.getFactor(second - 1);
      drivers.values().forEach(driver -> driver.setRateFactor(rateFactor));
      NANOSECONDS.sleep(startNanos + SECONDS.toNanos(second) - System.nanoTime());
      Statistics statistics = takeStatistics();
      total.addStatistics(statistics);
      timeline.add(BenchReport.Second.summarize(statistics));
      progress.accept("%-7s %4d s %s".formatted(phase, second, timeline.getLast().formatText()));
    }
    return timeline;
  }

  private Statistics takeStatistics() {
    var total = new Statistics();
    drivers.values().stream()
        .map(Driver::takeStatistics)
        .toList()
        .forEach(statistics -> total.addStatistics(statistics.join()));
    return total;
  }

  private long takeMinCommitCount() {
    return drivers.values().stream().map(Driver::takeMinCommitCount).toList().stream()
        .mapToLong(CompletableFuture::join)
        .min()
        .orElse(0);
  }

  private Statistics drainVisits() {
    try {
      CompletableFuture.allOf(
              drivers.values().stream().map(Driver::stopVisits).toArray(CompletableFuture[]::new))
          .orTimeout(DRAIN_TIMEOUT_SECONDS, SECONDS)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof TimeoutException) {
        throw new IllegalStateException(
            "visits were still open after timeoutSeconds=" + DRAIN_TIMEOUT_SECONDS, e);
      }
      throw e;
    }
    return takeStatistics();
  }

  private List<CommitGap> findCommitGaps(long startNanos, long endNanos) {
    var commitMillis = new BitSet();
    drivers.values().forEach(driver -> commitMillis.or(driver.copyCommitMillis()));
    int startMillis = (int) NANOSECONDS.toMillis(startNanos - originNanos);
    int endMillis = (int) NANOSECONDS.toMillis(endNanos - originNanos);
    commitMillis.set(endMillis);
    Map<Long, CommitGap> gapsBySecond = new LinkedHashMap<>();
    int millis = startMillis;
    while (millis < endMillis) {
      int nextMillis = commitMillis.nextSetBit(millis + 1);
      var gap = new CommitGap(millis - startMillis, nextMillis - millis);
      gapsBySecond.merge(
          gap.startMillis() / 1000,
          gap,
          BinaryOperator.maxBy(Comparator.comparingLong(CommitGap::durationMillis)));
      millis = nextMillis;
    }
    return List.copyOf(gapsBySecond.values());
  }
}
