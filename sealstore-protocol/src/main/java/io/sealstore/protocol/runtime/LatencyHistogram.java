package io.sealstore.protocol.runtime;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Counts durations in fixed buckets, so that the histograms of several nodes can be added. */
public final class LatencyHistogram {
  /**
   * The state of one histogram.
   *
   * @param counts the durations up to each of {@link #getBoundsNanos} and above the previous bound,
   *     followed by those above the last bound
   */
  public record Snapshot(String name, String description, long[] counts, long sumMicros) {}

  private static final long[] BOUNDS_NANOS =
      Arrays.stream(
              new long[] {
                100,
                200,
                300,
                500,
                750,
                1_000,
                1_500,
                2_000,
                3_000,
                5_000,
                7_500,
                10_000,
                15_000,
                20_000,
                30_000,
                50_000,
                100_000,
                200_000,
                300_000,
                500_000,
                1_000_000,
                10_000_000
              })
          .map(TimeUnit.MICROSECONDS::toNanos)
          .toArray();

  private final String name;
  private final String description;
  private final long[] counts = new long[BOUNDS_NANOS.length + 1];
  private long sumMicros;

  LatencyHistogram(String name, String description) {
    this.name = name;
    this.description = description;
  }

  /** Returns the inclusive upper bounds of the buckets. */
  public static long[] getBoundsNanos() {
    return BOUNDS_NANOS.clone();
  }

  /** Records a duration that stands for {@code weight} operations. */
  public void recordDuration(long durationNanos, int weight) {
    int index = Arrays.binarySearch(BOUNDS_NANOS, durationNanos);
    counts[index >= 0 ? index : -index - 1] += weight;
    sumMicros += TimeUnit.NANOSECONDS.toMicros(durationNanos * weight);
  }

  Snapshot createSnapshot() {
    return new Snapshot(name, description, counts.clone(), sumMicros);
  }
}
