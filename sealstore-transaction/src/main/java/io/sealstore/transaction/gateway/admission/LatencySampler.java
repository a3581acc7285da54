package io.sealstore.transaction.gateway.admission;

import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.LatencyHistogram;
import org.jspecify.annotations.Nullable;

/**
 * Times every call at a low rate and one in {@value #STRIDE} at a high rate, where reading the
 * clock twice per call would cost throughput. A timed call also stands for the untimed ones before
 * it, so the histogram's count stays exact to within the stride.
 */
final class LatencySampler {
  private static final int STRIDE = 31;

  /** Calls that arrive faster than one per interval are sampled. */
  private static final long MIN_INTERVAL_NANOS = 100_000;

  /** One timed call. */
  final class Measurement {
    private final long startNanos;
    private final int weight;

    private Measurement(long startNanos, int weight) {
      this.startNanos = startNanos;
      this.weight = weight;
    }

    void recordEnd() {
      histogram.recordDuration(environment.getNanoTime() - startNanos, weight);
    }
  }

  private final Environment environment;
  private final LatencyHistogram histogram;
  private int stride = 1;
  private int callCount;
  private int windowCallCount;
  private long windowStartNanos;

  LatencySampler(Environment environment, String name, String description) {
    this.environment = environment;
    this.histogram = environment.getMetrics().getHistogram(name, description);
  }

  /** Returns null if the call that starts now is not timed. */
  @Nullable Measurement startCall() {
    if (++callCount < stride) {
      return null;
    }
    long nowNanos = environment.getNanoTime();
    var measurement = new Measurement(nowNanos, callCount);
    windowCallCount += callCount;
    callCount = 0;
    if (windowCallCount >= STRIDE) {
      stride = nowNanos - windowStartNanos < STRIDE * MIN_INTERVAL_NANOS ? STRIDE : 1;
      windowCallCount = 0;
      windowStartNanos = nowNanos;
    }
    return measurement;
  }
}
