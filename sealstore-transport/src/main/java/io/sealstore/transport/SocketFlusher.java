package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when the connections of one host are written. Normally that is at the end of each event
 * batch. But a write costs as much as ten messages, so a host that makes very many of them lets
 * each busy client connection collect its messages for a millisecond. See journal/socket-io.md.
 */
final class SocketFlusher {
  private static final long LINGER_NANOS = Long.getLong("l", 1000) * 1000;
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(10);

  /** With fewer writes per window, saving some is not worth any latency. */
  private static final int MIN_WINDOW_WRITE_COUNT = 100;

  /** A write of this size is efficient already. */
  private static final int MAX_LINGERING_BYTES = 4096;

  private final NetworkHost host;
  private final Queue<SocketPeer> unflushedPeers = new ArrayDeque<>();
  private final Queue<SocketPeer> lingeringPeers = new ArrayDeque<>();
  private long windowStartNanos;
  private int windowWriteCount;
  private boolean isBusy;

  SocketFlusher(NetworkHost host) {
    this.host = host;
  }

  void addPeer(SocketPeer peer) {
    unflushedPeers.add(peer);
  }

  /** Returns the number of connections that the current batch has sent to. */
  int getPeerCount() {
    return unflushedPeers.size() + lingeringPeers.size();
  }

  void flushPeers() {
    if (unflushedPeers.isEmpty()) {
      return;
    }
    long nowNanos = host.getNanoTime();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      isBusy = windowWriteCount >= MIN_WINDOW_WRITE_COUNT && LINGER_NANOS > 0;
      windowStartNanos = nowNanos;
      windowWriteCount = 0;
    }
    while (!unflushedPeers.isEmpty()) {
      SocketPeer peer = unflushedPeers.remove();
      if (!isBusy || !peer.mayLinger || !isWorthWaiting(peer, nowNanos)) {
        flushPeer(peer, nowNanos);
        continue;
      }
      if (lingeringPeers.isEmpty()) {
        host.schedule(LINGER_NANOS, this::flushLingeringPeers);
      }
      lingeringPeers.add(peer);
    }
  }

  /** A connection that was written a moment ago is likely to get further messages soon. */
  private static boolean isWorthWaiting(SocketPeer peer, long nowNanos) {
    return nowNanos - peer.lastFlushNanos < LINGER_NANOS
        && peer.getQueuedBytes() < MAX_LINGERING_BYTES;
  }

  private void flushLingeringPeers() {
    long nowNanos = host.getNanoTime();
    while (!lingeringPeers.isEmpty()) {
      flushPeer(lingeringPeers.remove(), nowNanos);
    }
  }

  private void flushPeer(SocketPeer peer, long nowNanos) {
    windowWriteCount += peer.mayLinger ? 1 : 0;
    peer.lastFlushNanos = nowNanos;
    peer.flushOutput();
  }
}
