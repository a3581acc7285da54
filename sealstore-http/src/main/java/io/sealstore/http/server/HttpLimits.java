package io.sealstore.http.server;

import io.sealstore.Limits;
import java.time.Duration;

/**
 * The bounds on what HTTP clients can occupy.
 *
 * @param maxBodyBytes the size of one request body
 * @param maxBufferedBytes the size of all request bodies in progress and all unsent responses, and
 *     also that of all unsent events
 * @param timeout how long a client may take to start and finish a request, or to accept a response
 */
public record HttpLimits(
    int maxBodyBytes, long maxBufferedBytes, int maxConnectionCount, Duration timeout) {
  /** Holds the largest transaction in Base64. */
  private static final int MAX_BODY_BYTES = 2 * Limits.MAX_TRANSACTION_BYTES;

  /** A body is also parsed, copied into a transaction and encoded, in the heap of the roles. */
  private static final int HEAP_BYTES_PER_BUFFERED_BYTE = 32;

  private static final int MAX_CONNECTION_COUNT = 4096;
  private static final int HEAP_BYTES_PER_CONNECTION = 256 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Returns the size of the keys that all deletions can hold. They are copied less than bodies. */
  public long getMaxDeletionBytes() {
    return 2 * maxBufferedBytes;
  }

  /**
   * Returns how long an idle connection is kept, normally 630 s. A load balancer that keeps it for
   * longer can send a request while it closes: AWS's keeps it for 60 s, and Google's for 600 s.
   */
  Duration getMaxIdleTime() {
    return timeout.multipliedBy(21);
  }

  /** Returns how many of the connections can be event streams. */
  int getMaxStreamCount() {
    return Math.ceilDiv(maxConnectionCount, 16);
  }

  /** Returns how many of the connections can send other requests than probes. */
  int getMaxClientCount() {
    return maxConnectionCount - maxConnectionCount / 16;
  }

  /** Returns the limits for a process with this heap and this many file descriptors for HTTP. */
  public static HttpLimits ofResources(long maxHeapBytes, long descriptorCount) {
    long bufferedBytes = maxHeapBytes / HEAP_BYTES_PER_BUFFERED_BYTE;
    long connectionCount = Math.min(descriptorCount, maxHeapBytes / HEAP_BYTES_PER_CONNECTION);
    return new HttpLimits(
        (int) Math.min(MAX_BODY_BYTES, bufferedBytes),
        bufferedBytes,
        (int) Math.min(MAX_CONNECTION_COUNT, connectionCount),
        TIMEOUT);
  }
}
