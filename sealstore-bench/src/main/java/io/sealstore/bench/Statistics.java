package io.sealstore.bench;

import io.sealstore.protocol.runtime.Sums;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.bench.store.Store.Result;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The results and latencies of the transactions that ended in one interval. */
final class Statistics {
  /** The latency of a transaction that was never answered. */
  static final long INFINITE_MICROS = HOURS.toMicros(1);

  private static final int SIGNIFICANT_DIGITS = 2;

  /** The time until each result, which is finite for a failure too. */
  private final Map<Result, Histogram> resultTimes = new EnumMap<>(Result.class);

  private final Map<LatencyClass, Histogram> latencies = new EnumMap<>(LatencyClass.class);
  private long conflictCount;
  private long visitCount;
  private long hotCommitCount;
  private long readToCommitNanos;

  static Statistics decode(byte[] bytes) {
    var buffer = ByteBuffer.wrap(bytes);
    var statistics = new Statistics();
    statistics.conflictCount = buffer.getLong();
    statistics.visitCount = buffer.getLong();
    statistics.hotCommitCount = buffer.getLong();
    statistics.readToCommitNanos = buffer.getLong();
    for (Histogram histogram : statistics.listHistograms()) {
      histogram.add(Histogram.decodeFromByteBuffer(buffer, INFINITE_MICROS));
    }
    return statistics;
  }

  byte[] encode() {
    List<Histogram> histograms = listHistograms();
    int histogramBytes = histograms.stream().mapToInt(Histogram::getNeededByteBufferCapacity).sum();
    var buffer = ByteBuffer.allocate(4 * Long.BYTES + histogramBytes);
    buffer.putLong(conflictCount).putLong(visitCount);
    buffer.putLong(hotCommitCount).putLong(readToCommitNanos);
    histograms.forEach(histogram -> histogram.encodeIntoByteBuffer(buffer));
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  void recordResult(Result result, int conflicts, long elapsedNanos) {
    recordTime(getHistogram(resultTimes, result), elapsedNanos);
    conflictCount += conflicts;
  }

  void recordLatency(LatencyClass latencyClass, long latencyNanos) {
    Sums.addDuration(latencyClass.name(), Math.min(latencyNanos, 1_000_000_000L));
    recordTime(getHistogram(latencies, latencyClass), latencyNanos);
  }

  /** Records a hot commit that was acknowledged {@code elapsedNanos} after its last read. */
  void recordHotCommit(long elapsedNanos) {
    hotCommitCount++;
    readToCommitNanos += elapsedNanos;
  }

  void addStatistics(Statistics other) {
    other.resultTimes.forEach((key, histogram) -> getHistogram(resultTimes, key).add(histogram));
    other.latencies.forEach((key, histogram) -> getHistogram(latencies, key).add(histogram));
    conflictCount += other.conflictCount;
    visitCount += other.visitCount;
    hotCommitCount += other.hotCommitCount;
    readToCommitNanos += other.readToCommitNanos;
  }

  long getCount(Result result) {
    return getHistogram(resultTimes, result).getTotalCount();
  }

  /** Returns the number of transactions of {@code latencyClass} that have a finite latency. */
  long getAnsweredCount(LatencyClass latencyClass) {
    Histogram histogram = getHistogram(latencies, latencyClass);
    return histogram.getTotalCount() - histogram.getCountAtValue(INFINITE_MICROS);
  }

  void recordVisit() {
    visitCount++;
  }

  long getVisitCount() {
    return visitCount;
  }

  long getConflictCount() {
    return conflictCount;
  }

  long getHotCommitCount() {
    return hotCommitCount;
  }

  double getMeanReadToCommitMillis() {
    return readToCommitNanos / 1e6 / Math.max(1, hotCommitCount);
  }

  /** Returns a percentile of the time until {@code result}. */
  double getPercentileMillis(double percentile, Result result) {
    return getHistogram(resultTimes, result).getValueAtPercentile(percentile) / 1000.0;
  }

  /** Returns a percentile of the latencies of the given classes together. */
  double getPercentileMillis(double percentile, LatencyClass... latencyClasses) {
    Histogram merged = createHistogram();
    for (LatencyClass latencyClass : latencyClasses) {
      merged.add(getHistogram(latencies, latencyClass));
    }
    return merged.getValueAtPercentile(percentile) / 1000.0;
  }

  private List<Histogram> listHistograms() {
    return Stream.concat(
            Stream.of(Result.values()).map(result -> getHistogram(resultTimes, result)),
            Stream.of(LatencyClass.values()).map(key -> getHistogram(latencies, key)))
        .toList();
  }

  private static void recordTime(Histogram histogram, long nanos) {
    histogram.recordValue(Math.min(NANOSECONDS.toMicros(nanos), INFINITE_MICROS));
  }

  private static <K> Histogram getHistogram(Map<K, Histogram> histograms, K key) {
    return histograms.computeIfAbsent(key, _ -> createHistogram());
  }

  private static Histogram createHistogram() {
    return new Histogram(INFINITE_MICROS, SIGNIFICANT_DIGITS);
  }
}
