package io.sealstore.log.client;

import io.sealstore.protocol.runtime.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes that an appender has in flight. A replica still receives and writes the entries
 * that become no-ops, so a burst or its resends would keep a slow link or disk too busy for any
 * entry to be acknowledged in time. A full window doubles with each round trip that has little
 * queueing. See journal/bugs/time/slow-disks-collapse-goodput-and-expiry.md.
 */
final class AppendWindow {
  /** A limit grows beyond this only while it is reached, so the path has carried half of it. */
  private static final long INITIAL_BYTES = 1 << 20;

  private static final long BYTES_AFTER_LOSS = 256 << 10;

  /** Only a slow link lowers the limit this far. Read barriers wait behind the bytes on it. */
  private static final long MIN_BYTES = 16 << 10;

  /** Well below the longest timeout of a hole. */
  private static final long MAX_LATENCY_NANOS = Timing.MAX_LAG_NANOS / 2;

  /** A write can wait for the sync of the previous group before its own starts. */
  private static final int BASE_LATENCY_FACTOR = 2;

  /** The base latency falls over this many round trips, because one fast sync says little. */
  private static final int BASE_LATENCY_ROUND_COUNT = 4;

  private long limitBytes = INITIAL_BYTES;
  private long lastFullNanos = Long.MIN_VALUE;

  /** The last send that left more than {@link #BYTES_AFTER_LOSS} in flight. */
  private long lastLoadedNanos = Long.MIN_VALUE;

  /**
   * The time from a grant to its completion without queueing. It rises only while the limit or the
   * bytes in flight are at most {@link #BYTES_AFTER_LOSS}, and falls towards each shorter time. It
   * excludes the transfer over a slow link, on which more bytes only queue.
   */
  private long baseLatencyNanos;

  /**
   * Limits a rise of the base latency by the shorter of the last two round trips that do not
   * overlap, because a pause or the backlog of lost entries delays all entries of one.
   */
  private long maxBaseLatencyNanos;

  private long lastSampleLatencyNanos;
  private long lastSampleEndNanos = Long.MIN_VALUE;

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
    if (inFlightBytes > BYTES_AFTER_LOSS) {
      lastLoadedNanos = nowNanos;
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
    long latencyNanos = nowNanos - sendNanos;
    long writeNanos = nowNanos - grantNanos;
    long windowBytes = Math.max(limitBytes, inFlightBytes);
    boolean wasLightlyLoaded = lastLoadedNanos < sendNanos;
    boolean hasMinLimit = limitBytes <= BYTES_AFTER_LOSS;
    if ((hasMinLimit || wasLightlyLoaded) && sendNanos >= lastSampleEndNanos) {
      maxBaseLatencyNanos = BASE_LATENCY_FACTOR * Math.min(lastSampleLatencyNanos, writeNanos);
      lastSampleLatencyNanos = writeNanos;
      lastSampleEndNanos = nowNanos;
    }
    if (hasMinLimit || (wasLightlyLoaded && writeNanos > baseLatencyNanos)) {
      if (writeNanos <= Math.max(baseLatencyNanos, maxBaseLatencyNanos)) {
        baseLatencyNanos = writeNanos;
      }
    } else if (writeNanos < baseLatencyNanos) {
      long roundBytes = wasLightlyLoaded ? Math.max(1, inFlightBytes) : windowBytes;
      baseLatencyNanos -=
          (baseLatencyNanos - writeNanos) / (BASE_LATENCY_ROUND_COUNT * roundBytes) * entryBytes;
    }
    boolean wasFull = lastFullNanos >= sendNanos;
    boolean hasQueue =
        latencyNanos > Math.max(MAX_LATENCY_NANOS, BASE_LATENCY_FACTOR * baseLatencyNanos);
    if (!wasFull) {
      saturatedRate = null;
    } else if (saturatedRate != null) {
      saturatedRate.recordCompletion(entryBytes, sendNanos, nowNanos);
    } else if (hasQueue) {
      saturatedRate = new DrainRate();
      saturatedRate.recordCompletion(windowBytes, sendNanos, nowNanos);
    }
    if (inFlightBytes == entryBytes) {
      rateExpiryNanos = nowNanos + DrainRate.MAX_HISTORY_NANOS;
    }
    if (hasQueue) {
      boolean isLinkSlow = grantNanos - sendNanos > writeNanos;
      limitBytes = Math.max(isLinkSlow ? MIN_BYTES : BYTES_AFTER_LOSS, limitBytes - entryBytes / 2);
    } else if (wasFull || limitBytes < INITIAL_BYTES) {
      limitBytes += entryBytes;
    }
  }
}
