package io.sealstore.bench.api;

import java.util.Locale;

/** The latency of one kind of call, and the rate of records that consecutive calls reach. */
public record CallTiming(
    String name, long callCount, double p50Millis, double p99Millis, long recordsPerSecond) {
  public static final String TABLE_HEADER =
      "| Call | Calls | p50 ms | p99 ms | Records/s |\n|---|--:|--:|--:|--:|";

  /** Returns a row for {@link #TABLE_HEADER}. */
  public String formatRow() {
    return String.format(
        Locale.ROOT,
        "| %-52s | %,6d | %8.2f | %8.2f | %,10d |",
        name,
        callCount,
        p50Millis,
        p99Millis,
        recordsPerSecond);
  }
}
