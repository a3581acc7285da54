package io.sealstore.log.client;

import io.sealstore.protocol.runtime.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes that an appender has in flight. A replica still receives and writes the entries
 * that become no-ops, so a burst or its resends would keep a slow link or disk too busy for any
 * entry to be acknowledged in time. A full window doubles with each round trip below a fixed
 * latency, and halves with each above it. See journal/decisions/one-latency-target.md.
 */
final class AppendWindow {
  /** A limit grows beyond this only while it is reached, so the path has carried half of it. */
  private static final long INITIAL_BYTES = 1 << 20;

  private static final long BYTES_AFTER_LOSS = 256 << 10;

  /** Only a slow link lowers the limit this far. Read barriers wait behind the bytes on it. */
  private static final long MIN_BYTES = 16 << 10;

  /** The longest append that is no queue. Its client sends a copy after a loss timeout. */
  static final long TARGET_LATENCY_NANOS = Timing.LOSS_TIMEOUT_NANOS * 3 / 4;

  private long limitBytes = INITIAL_BYTES;
  private long lastFullNanos = Long.MIN_VALUE;

  /** Null unless the window has been full ever since a latency was too high. */
  private @Nullable DrainRate saturatedRate;

  /** When {@link #saturatedRate} expires. No completion corrects it while nothing is in flight. */
  private long rateExpiryNanos = Long.MAX_VALUE;

  long getLimitBytes() {
    return limitBytes;
  }

  /** Returns how long {@code sizeBytes} take to pass, or 0 unless the path is saturated. */
  long estimateDrainNanos(long sizeBytes, long nowNanos) {
    discardExpiredRate(nowNanos);
    return saturatedRate == null ? 0 : saturatedRate.estimateDrainNanos(sizeBytes);
  }

  /** {@code inFlightBytes} includes the entry that was sent. */
  void recordSend(long inFlightBytes, long nowNanos) {
    if (inFlightBytes >= limitBytes) {
      lastFullNanos = nowNanos;
    }
    discardExpiredRate(nowNanos);
    rateExpiryNanos = Long.MAX_VALUE;
  }

  private void discardExpiredRate(long nowNanos) {
    if (nowNanos >= rateExpiryNanos) {
      saturatedRate = null;
    }
  }

  void recordLoss() {
    limitBytes = Math.min(limitBytes, BYTES_AFTER_LOSS);
  }

  /** {@code inFlightBytes} includes {@code entryBytes}. */
  void recordCompletion(
      int entryBytes, long inFlightBytes, long sendNanos, long grantNanos, long nowNanos) {
    boolean wasFull = lastFullNanos >= sendNanos;
    // On a slow link, the grant follows the transfer, which must not make read barriers stall.
    boolean hasLinkQueue = grantNanos - sendNanos > Timing.MAX_LAG_NANOS / 2;
    boolean hasQueue = hasLinkQueue || nowNanos - sendNanos > TARGET_LATENCY_NANOS;
    if (!wasFull) {
      saturatedRate = null;
    } else if (saturatedRate != null) {
      saturatedRate.recordCompletion(entryBytes, sendNanos, nowNanos);
    } else if (hasQueue) {
      saturatedRate = new DrainRate();
      saturatedRate.recordCompletion(Math.max(limitBytes, inFlightBytes), sendNanos, nowNanos);
    }
    if (inFlightBytes == entryBytes) {
      rateExpiryNanos = nowNanos + DrainRate.MAX_HISTORY_NANOS;
    }
    if (hasQueue) {
      limitBytes =
          Math.max(hasLinkQueue ? MIN_BYTES : BYTES_AFTER_LOSS, limitBytes - entryBytes / 2);
    } else if (wasFull || limitBytes < INITIAL_BYTES) {
      limitBytes += entryBytes;
    }
  }
}
