package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.checkpoint.CheckpointPace.LogPoint;

/** The token bucket of the records that a paced checkpoint may examine. */
final class CopyCredit {
  /** Bounds the burst after a stall. */
  private static final int MAX_CREDIT_STEPS = 16;

  private final CheckpointSettings settings;
  private double creditBytes;
  private long creditedNanos;
  private LogPoint creditedPoint = new LogPoint(0, 0);

  CopyCredit(CheckpointSettings settings) {
    this.settings = settings;
  }

  double getBytes() {
    return creditBytes;
  }

  /** Returns the point of the last {@link #skipTo}. */
  LogPoint getPoint() {
    return creditedPoint;
  }

  /** Adds {@code pacedBytes}, or more if the log has been idle since the last {@link #skipTo}. */
  void addBytes(long nowNanos, double pacedBytes) {
    double idleBytes = (nowNanos - creditedNanos) / 1e9 * settings.minBytesPerSecond();
    creditBytes =
        Math.min(
            creditBytes + Math.max(idleBytes, pacedBytes),
            (double) MAX_CREDIT_STEPS * settings.stepBytes());
  }

  void spendBytes(long sizeBytes) {
    creditBytes -= sizeBytes;
  }

  void clearBytes() {
    creditBytes = 0;
  }

  /** The time and the log so far earn no further credit. */
  void skipTo(long nowNanos, LogPoint now) {
    creditedNanos = nowNanos;
    creditedPoint = now;
  }
}
