package io.sealstore.protocol.runtime;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The counters and gauges of one state machine, read and written by its thread only. */
public final class Metrics {
  private record Metric(String description, LongSupplier value) {}

  /** The value of one metric. The name of a counter ends in {@code _total}. */
  public record Sample(String name, String description, long value) {}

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
