package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.Sockets;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the event streams of one listener and their unsent output, apart from all other requests.
 * If the output does not fit, the subscriber that has not read for the longest time is dropped.
 */
final class StreamBudget {
  private final int maxStreamCount;
  private final long maxBytes;

  /** In the order of the streams' last progress. */
  private final SequencedMap<Channel, byte[]> eventsByChannel = new LinkedHashMap<>();

  /** Streams at the same position share one array, which counts once. */
  private final IdentityHashMap<byte[], Integer> streamCountsByEvents = new IdentityHashMap<>();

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

  /** Holds {@code events} for {@code channel}, which must have no others. */
  synchronized void addEvents(Channel channel, byte[] events) {
    if (streamCountsByEvents.merge(events, 1, Integer::sum) == 1) {
      while (usedBytes + events.length > maxBytes && !eventsByChannel.isEmpty()) {
        Channel slowest = eventsByChannel.firstEntry().getKey();
        removeEvents(slowest);
        droppedCount++;
        slowest.eventLoop().execute(() -> Sockets.abortChannel(slowest));
      }
      usedBytes += events.length;
    }
    eventsByChannel.put(channel, events);
  }

  /** Records progress of {@code channel}, and returns its events, or null if it was dropped. */
  synchronized byte @Nullable [] continueEvents(Channel channel) {
    byte[] events = eventsByChannel.get(channel);
    if (events != null) {
      eventsByChannel.putLast(channel, events);
    }
    return events;
  }

  synchronized void removeEvents(Channel channel) {
    byte[] events = eventsByChannel.remove(channel);
    if (events != null && streamCountsByEvents.merge(events, -1, Integer::sum) == 0) {
      streamCountsByEvents.remove(events);
      usedBytes -= events.length;
    }
  }

  private synchronized void removeStream() {
    streamCount--;
  }
}
