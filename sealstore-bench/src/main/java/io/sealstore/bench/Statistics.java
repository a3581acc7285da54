package io.sealstore.bench;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.bench.store.Store.Result;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The results and latencies of the transactions that ended in one interval. */
final class Statistics {
  /** The latency of a transaction that was never answered. */
  private static final long INFINITE_MICROS = HOURS.toMicros(1);

  private static final int SIGNIFICANT_DIGITS = 2;

  private final Map<Result, long[]> resultCounts = new EnumMap<>(Result.class);
  private final Map<LatencyClass, Histogram> latencies = new EnumMap<>(LatencyClass.class);
  private long conflictCount;

  void recordResult(Result result, int conflicts) {
    getCounter(result)[0]++;
    conflictCount += conflicts;
  }

  void recordLatency(LatencyClass latencyClass, long latencyNanos) {
    getHistogram(latencyClass)
        .recordValue(Math.min(NANOSECONDS.toMicros(latencyNanos), INFINITE_MICROS));
  }

  void addStatistics(Statistics other) {
    other.resultCounts.forEach((result, counter) -> getCounter(result)[0] += counter[0]);
    other.latencies.forEach((latencyClass, histogram) -> getHistogram(latencyClass).add(histogram));
    conflictCount += other.conflictCount;
  }

  long getCount(Result result) {
    return getCounter(result)[0];
  }

  long getConflictCount() {
    return conflictCount;
  }

  /** Returns a percentile of the latencies of the given classes together. */
  double getPercentileMillis(double percentile, LatencyClass... latencyClasses) {
    Histogram merged = createHistogram();
    for (LatencyClass latencyClass : latencyClasses) {
      merged.add(getHistogram(latencyClass));
    }
    return merged.getValueAtPercentile(percentile) / 1000.0;
  }

  private long[] getCounter(Result result) {
    return resultCounts.computeIfAbsent(result, _ -> new long[1]);
  }

  private Histogram getHistogram(LatencyClass latencyClass) {
    return latencies.computeIfAbsent(latencyClass, _ -> createHistogram());
  }

  private static Histogram createHistogram() {
    return new Histogram(INFINITE_MICROS, SIGNIFICANT_DIGITS);
  }
}
