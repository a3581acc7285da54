package io.sealstore.bench.isolation;

import java.util.Locale;

/** The calls of one kind in one phase. The latencies include the calls that failed. */
public record Latencies(
    int callCount, int failureCount, double p50Millis, double p99Millis, double maxMillis) {
  String formatText() {
    return String.format(
        Locale.ROOT,
        "%6d calls %5d failed  p50 %7.1f  p99 %7.1f  max %7.1f ms",
        callCount,
        failureCount,
        p50Millis,
        p99Millis,
        maxMillis);
  }
}
