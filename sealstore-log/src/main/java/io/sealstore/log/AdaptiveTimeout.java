package io.sealstore.log;

/** A timeout that follows observed latency and backs off on expiry, as in RFC 6298. */
public final class AdaptiveTimeout {
  private final long minimumNanos;
  private final long maximumNanos;
  private long meanNanos;
  private long deviationNanos;
  private long timeoutNanos;

  public AdaptiveTimeout(long minimumNanos, long maximumNanos) {
    this.minimumNanos = minimumNanos;
    this.maximumNanos = maximumNanos;
    this.timeoutNanos = minimumNanos;
  }

  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  public void recordLatency(long latencyNanos) {
    long errorNanos = Math.min(latencyNanos, maximumNanos) - meanNanos;
    meanNanos += errorNanos / 8;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 4;
    timeoutNanos = Math.clamp(meanNanos + 4 * deviationNanos, minimumNanos, maximumNanos);
  }

  /** Doubles the timeout until the next {@link #recordLatency}. */
  public void backOff() {
    timeoutNanos = Math.min(2 * timeoutNanos, maximumNanos);
  }
}
