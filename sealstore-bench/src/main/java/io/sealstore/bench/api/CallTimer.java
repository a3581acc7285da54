package io.sealstore.bench.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Repeats calls for a fixed time and collects their timings. */
final class CallTimer {
  private static final int MIN_CALL_COUNT = 3;
  private static final int SIGNIFICANT_DIGITS = 2;

  private final Pattern filter;
  private final Duration duration;
  private final Consumer<String> progress;
  private final List<CallTiming> timings = new ArrayList<>();

  CallTimer(Pattern filter, Duration duration, Consumer<String> progress) {
    this.filter = filter;
    this.duration = duration;
    this.progress = progress;
  }

  static Histogram createHistogram() {
    return new ConcurrentHistogram(SIGNIFICANT_DIGITS);
  }

  static void recordCall(Histogram latencies, Runnable call) {
    long startNanos = System.nanoTime();
    call.run();
    latencies.recordValue(System.nanoTime() - startNanos);
  }

  List<CallTiming> getTimings() {
    return List.copyOf(timings);
  }

  /** Times {@code call}, which handles {@code recordCount} records, after a warm-up as long. */
  void timeCalls(String name, int recordCount, Runnable call) {
    timeCalls(name, recordCount, () -> {}, call);
  }

  /** As above, with an untimed {@code preparation} before each call. */
  void timeCalls(String name, int recordCount, Runnable preparation, Runnable call) {
    if (filter.matcher(name).find()) {
      repeatCall(preparation, call);
      Histogram latencies = repeatCall(preparation, call);
      addTiming(name, latencies, recordCount * 1e9 / latencies.getMean());
    }
  }

  void addTiming(String name, Histogram latencies, double recordsPerSecond) {
    timings.add(
        new CallTiming(
            name,
            latencies.getTotalCount(),
            latencies.getValueAtPercentile(50) / 1e6,
            latencies.getValueAtPercentile(99) / 1e6,
            Math.round(recordsPerSecond)));
    progress.accept(timings.getLast().formatRow());
  }

  private Histogram repeatCall(Runnable preparation, Runnable call) {
    Histogram latencies = createHistogram();
    long endNanos = System.nanoTime() + duration.toNanos();
    while (latencies.getTotalCount() < MIN_CALL_COUNT || System.nanoTime() - endNanos < 0) {
      preparation.run();
      recordCall(latencies, call);
    }
    return latencies;
  }
}
