package io.sealstore.log;

import io.sealstore.protocol.runtime.Backoff;

/** A timeout that follows observed latency and backs off on expiry, as in RFC 6298. */
public final class AdaptiveTimeout {
  private final Backoff backoff;
  private long meanNanos;
  private long deviationNanos;
  private long timeoutNanos;

  public AdaptiveTimeout(Backoff backoff) {
    this.backoff = backoff;
    this.timeoutNanos = backoff.initialNanos();
  }

  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  public void recordLatency(long latencyNanos) {
    long errorNanos = Math.min(latencyNanos, backoff.maximumNanos()) - meanNanos;
    meanNanos += errorNanos / 8;
    deviationNanos += (Math.abs(errorNanos) - deviationNanos) / 4;
    timeoutNanos =
        Math.clamp(meanNanos + 4 * deviationNanos, backoff.initialNanos(), backoff.maximumNanos());
  }

  /** Doubles the timeout until the next {@link #recordLatency}. */
  public void backOff() {
    timeoutNanos = backoff.getNextDelayNanos(timeoutNanos);
  }
}
