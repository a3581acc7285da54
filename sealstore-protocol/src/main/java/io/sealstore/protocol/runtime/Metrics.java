package io.sealstore.protocol.runtime;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The counters, gauges and histograms of one state machine, read and written by its thread only.
 */
public final class Metrics {
  /** Ends the name of a gauge that is 1 while a condition of readiness holds, and 0 otherwise. */
  public static final String READINESS_SUFFIX = "_ready";

  private record Metric(String description, LongSupplier value) {}

  /** The value of one metric. The name of a counter ends in {@code _total}. */
  public record Sample(String name, String description, long value) {
    /** Returns whether this is a {@linkplain #setReadinessGauge readiness gauge} that is 0. */
    public boolean isUnmetCondition() {
      return name.endsWith(READINESS_SUFFIX) && value == 0;
    }
  }

  /** A count of events since the start of this incarnation. */
  public static final class Counter {
    private long count;

    public void increment() {
      count++;
    }

    public void add(long delta) {
      count += delta;
    }

    public long getCount() {
      return count;
    }
  }

  private final Map<String, Metric> metrics = new TreeMap<>();
  private final Map<String, Counter> counters = new TreeMap<>();
  private final Map<String, LatencyHistogram> histograms = new TreeMap<>();

  /** Returns the counter {@code name + "_total"}, which is created on first use. */
  public Counter getCounter(String name, String description) {
    Counter counter = counters.computeIfAbsent(name, unused -> new Counter());
    metrics.put(name + "_total", new Metric(description, counter::getCount));
    return counter;
  }

  /** Registers or replaces the gauge {@code name}. */
  public void setGauge(String name, String description, LongSupplier value) {
    metrics.put(name, new Metric(description, value));
  }

  /** Registers the gauge {@code name + "_ready"}. The node is ready while all conditions hold. */
  public void setReadinessGauge(String name, String description, BooleanSupplier condition) {
    setGauge(name + READINESS_SUFFIX, description, () -> condition.getAsBoolean() ? 1 : 0);
  }

  /** Returns the histogram {@code name}, which is created on first use. */
  public LatencyHistogram getHistogram(String name, String description) {
    return histograms.computeIfAbsent(name, unused -> new LatencyHistogram(name, description));
  }

  /** Returns all histograms, ordered by name. */
  public List<LatencyHistogram.Snapshot> collectHistograms() {
    return histograms.values().stream().map(LatencyHistogram::createSnapshot).toList();
  }

  /** Returns the current value of the sample {@code name}, which must be registered. */
  public long getValue(String name) {
    Metric metric = metrics.get(name);
    if (metric == null) {
      throw new IllegalArgumentException("name=" + name + " is not a registered metric");
    }
    return metric.value().getAsLong();
  }

  /** Returns all current values, ordered by name. */
  public List<Sample> collectSamples() {
    return metrics.entrySet().stream()
        .map(entry ->
            new Sample(
                entry.getKey(),
                entry.getValue().description(),
                entry.getValue().value().getAsLong()))
        .toList();
  }
}
