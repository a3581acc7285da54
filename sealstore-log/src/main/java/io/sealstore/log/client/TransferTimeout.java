package io.sealstore.log.client;

import io.sealstore.protocol.runtime.AppendTiming;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Timing;

/** The part of a request's timeout that grows with its size. It adapts to a slow link. */
final class TransferTimeout {
  /** The timeout of a smaller request says nothing about the link's rate. */
  private static final long MIN_SAMPLE_BYTES = 1 << 20;

  /** The transfer time of fewer bytes is mostly the round trip. */
  private static final long MIN_MEASURED_BYTES = 64 << 10;

  private static final Backoff NANOS_PER_BYTE =
      Backoff.ofDoublings(AppendTiming.TRANSFER_NANOS_PER_BYTE, 6);

  /** Awaiting a shorter transfer costs more, in a round trip, than its offset would hold back. */
  private static final long SHORT_TRANSFER_NANOS = Timing.RETRY_INTERVAL_NANOS;

  private static final int MAX_SHORT_TRANSFER_COUNT = 16;

  private long nanosPerByte = NANOS_PER_BYTE.initialNanos();
  private int shortTransferCount;

  long computeTimeoutNanos(long sentBytes) {
    return sentBytes * nanosPerByte;
  }

  /** Returns by which factor the allowance per byte exceeds that of a link of the assumed rate. */
  long getSlowdownFactor() {
    return nanosPerByte / NANOS_PER_BYTE.initialNanos();
  }

  /** Allows at least twice the {@code durationNanos} in which {@code sentBytes} have arrived. */
  void recordTransfer(long sentBytes, long durationNanos) {
    if (sentBytes >= MIN_MEASURED_BYTES) {
      nanosPerByte =
          Math.clamp(2 * durationNanos / sentBytes, nanosPerByte, NANOS_PER_BYTE.maximumNanos());
    }
  }

  void recordTimeout(long sentBytes) {
    if (sentBytes >= MIN_SAMPLE_BYTES) {
      nanosPerByte = NANOS_PER_BYTE.getNextDelayNanos(nanosPerByte);
    }
  }

  void recordReply(long sentBytes, long latencyNanos) {
    if (latencyNanos < computeTimeoutNanos(sentBytes) / 4) {
      halveAllowance();
    }
  }

  /**
   * Notes a transfer that was awaited because the link seemed slow. On a long round trip no reply
   * disproves that, since a sender that does not fill its link measures only its own rate.
   */
  void recordAwaitedTransfer(long durationNanos) {
    shortTransferCount = durationNanos < SHORT_TRANSFER_NANOS ? shortTransferCount + 1 : 0;
    if (shortTransferCount == MAX_SHORT_TRANSFER_COUNT) {
      shortTransferCount = 0;
      halveAllowance();
    }
  }

  private void halveAllowance() {
    nanosPerByte = Math.max(nanosPerByte / 2, NANOS_PER_BYTE.initialNanos());
  }
}
