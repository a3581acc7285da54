package io.sealstore.log.storage;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import java.util.function.LongSupplier;

/** Limits a copy's rate. The limit grows with the append rate, so a copy keeps up with any load. */
final class CopyBudget {
  private static final int APPEND_RATE_FACTOR = 2;

  private final Environment environment;
  private final StorageSettings settings;
  private final LongSupplier appendedBytes;
  private long budgetBytes;
  private long lastRefillNanos;
  private long lastAppendedBytes;

  CopyBudget(Environment environment, StorageSettings settings, LongSupplier appendedBytes) {
    this.environment = environment;
    this.settings = settings;
    this.appendedBytes = appendedBytes;
  }

  /** Adds the budget for the time and the appends since the last call, within a bound on bursts. */
  void refill() {
    long nowNanos = environment.getNanoTime();
    long elapsedNanos =
        Math.min(nowNanos - lastRefillNanos, DetectionTiming.HEARTBEAT_INTERVAL_NANOS);
    long earnedBytes =
        Math.ceilDiv(settings.repairBytesPerSecond() * elapsedNanos, SECONDS.toNanos(1))
            + APPEND_RATE_FACTOR * (appendedBytes.getAsLong() - lastAppendedBytes);
    budgetBytes = Math.min(budgetBytes, 0) + earnedBytes;
    lastRefillNanos = nowNanos;
    lastAppendedBytes = appendedBytes.getAsLong();
  }

  void consume(long sizeBytes) {
    budgetBytes -= sizeBytes;
  }

  boolean isExhausted() {
    return budgetBytes <= 0;
  }
}
