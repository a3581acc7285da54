package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.Sockets;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the event streams of one listener and their unsent output, apart from all other requests.
 * If the output does not fit, the subscriber that has not read for the longest time is dropped.
 */
final class StreamBudget {
  private final int maxStreamCount;
  private final long maxBytes;

  /** In the order of the writes. A stream has at most one. */
  private final SequencedMap<Channel, Integer> unsentBytesByChannel = new LinkedHashMap<>();

  private volatile int streamCount;
  private volatile long usedBytes;
  private volatile long droppedCount;

  StreamBudget(HttpLimits limits, Metrics metrics) {
    this.maxStreamCount = limits.getMaxStreamCount();
    this.maxBytes = limits.maxBufferedBytes();
    metrics.setGauge("http_streams", "Open event streams", () -> streamCount);
    metrics.setGauge("http_stream_bytes", "Size of unsent events", () -> usedBytes);
    metrics.setGauge(
        "http_dropped_streams_total",
        "Streams closed to free their unsent events",
        () -> droppedCount);
  }

  /** Counts {@code channel} as a stream until it closes, or throws {@link HttpFailure}. */
  synchronized void addStream(Channel channel) {
    if (streamCount >= maxStreamCount) {
      throw new HttpFailure(
          ErrorCode.OVERLOADED, "the event streams reached maxStreamCount=" + maxStreamCount);
    }
    streamCount++;
    channel.closeFuture().addListener(_ -> removeStream());
  }

  synchronized void reserveBytes(Channel channel, int sizeBytes) {
    while (usedBytes + sizeBytes > maxBytes && !unsentBytesByChannel.isEmpty()) {
      Channel slowest = unsentBytesByChannel.firstEntry().getKey();
      releaseBytes(slowest);
      droppedCount++;
      slowest.eventLoop().execute(() -> Sockets.abortChannel(slowest));
    }
    unsentBytesByChannel.put(channel, sizeBytes);
    usedBytes += sizeBytes;
  }

  synchronized void releaseBytes(Channel channel) {
    Integer sizeBytes = unsentBytesByChannel.remove(channel);
    usedBytes -= sizeBytes == null ? 0 : sizeBytes;
  }

  private synchronized void removeStream() {
    streamCount--;
  }
}
