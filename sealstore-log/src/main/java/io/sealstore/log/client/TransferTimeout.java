package io.sealstore.log.client;

import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Timing;

/** The part of a request's timeout that grows with its size. It adapts to a slow link. */
final class TransferTimeout {
  /** The timeout of a smaller request says nothing about the link's rate. */
  private static final long MIN_SAMPLE_BYTES = 1 << 20;

  private static final Backoff NANOS_PER_BYTE =
      Backoff.ofDoublings(Timing.TRANSFER_NANOS_PER_BYTE, 6);

  private long nanosPerByte = NANOS_PER_BYTE.initialNanos();

  long computeTimeoutNanos(long sentBytes) {
    return sentBytes * nanosPerByte;
  }

  void recordTimeout(long sentBytes) {
    if (sentBytes >= MIN_SAMPLE_BYTES) {
      nanosPerByte = NANOS_PER_BYTE.getNextDelayNanos(nanosPerByte);
    }
  }

  void recordReply(long sentBytes, long latencyNanos) {
    if (latencyNanos < computeTimeoutNanos(sentBytes) / 4) {
      nanosPerByte = Math.max(nanosPerByte / 2, NANOS_PER_BYTE.initialNanos());
    }
  }
}
