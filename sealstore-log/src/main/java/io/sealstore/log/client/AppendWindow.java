package io.sealstore.log.client;

import io.sealstore.protocol.runtime.Timing;

/**
 * Limits the bytes that an appender has in flight after a loss. A replica still writes the entries
 * that become no-ops, so resending everything at once would keep its disk too busy for any entry to
 * be acknowledged in time. The limit doubles with each round trip that has little queueing.
 */
final class AppendWindow {
  private static final long MIN_BYTES = 256 << 10;

  /** Above what a gateway admits. From here on there is no limit until the next loss. */
  private static final long MAX_BYTES = 64 << 20;

  /** Well below the longest timeout of a hole. */
  private static final long MAX_LATENCY_NANOS = Timing.MAX_LAG_NANOS / 2;

  /** A write can wait for the sync of the previous group before its own starts. */
  private static final int BASE_LATENCY_FACTOR = 2;

  private long limitBytes = MAX_BYTES;

  /** The lowest latency since the limit was last at its minimum. No smaller limit lowers it. */
  private long baseLatencyNanos;

  boolean isLimited() {
    return limitBytes < MAX_BYTES;
  }

  /** The next entry's own size is left out, so that one of any size can be sent. */
  boolean isFull(long inFlightBytes) {
    return inFlightBytes >= limitBytes;
  }

  void recordLoss() {
    limitBytes = MIN_BYTES;
  }

  void recordCompletion(int entryBytes, long latencyNanos) {
    if (isLimited()) {
      baseLatencyNanos =
          limitBytes == MIN_BYTES ? latencyNanos : Math.min(baseLatencyNanos, latencyNanos);
      limitBytes =
          latencyNanos <= Math.max(MAX_LATENCY_NANOS, BASE_LATENCY_FACTOR * baseLatencyNanos)
              ? limitBytes + entryBytes
              : Math.max(MIN_BYTES, limitBytes - entryBytes / 2);
    }
  }
}
