package io.sealstore.http.server;

import io.sealstore.protocol.runtime.Metrics;

/** Bounds the request and response bodies of all connections of one listener. */
final class BufferBudget {
  /** Such a body is always admitted, so large requests cannot lock out commits. */
  static final int SMALL_BODY_BYTES = 16 << 10;

  private final long maxBytes;
  private volatile long usedBytes;

  BufferBudget(long maxBytes, Metrics metrics) {
    this.maxBytes = maxBytes;
    metrics.setGauge("http_buffered_bytes", "Size of buffered HTTP bodies", () -> usedBytes);
  }

  /** Grows a body from {@code reservedBytes} to {@code sizeBytes}, or returns false. */
  synchronized boolean tryReserve(int reservedBytes, int sizeBytes) {
    long otherBytes = usedBytes - reservedBytes;
    if (sizeBytes > SMALL_BODY_BYTES && otherBytes > 0 && otherBytes + sizeBytes > maxBytes) {
      return false;
    }
    usedBytes = otherBytes + sizeBytes;
    return true;
  }

  /** Counts a body that cannot be refused. */
  synchronized void reserveBytes(int sizeBytes) {
    usedBytes += sizeBytes;
  }

  synchronized void releaseBytes(int sizeBytes) {
    usedBytes -= sizeBytes;
  }

  HttpFailure createOverloadFailure() {
    return new HttpFailure(
        ErrorCode.OVERLOADED,
        "the HTTP buffers hold usedBytes=" + usedBytes + " of maxBufferedBytes=" + maxBytes);
  }
}
