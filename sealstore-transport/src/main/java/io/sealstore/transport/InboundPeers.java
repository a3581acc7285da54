package io.sealstore.transport;

import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.security.Identity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The accepted connections of one host. It bounds their partial frames and unsent output in total,
 * by closing those that hold the most.
 */
final class InboundPeers {
  private static final Logger LOG = LoggerFactory.getLogger(InboundPeers.class);

  private record Usage(InboundPeer peer, long sizeBytes) {}

  final PendingHandshakes handshakes = new PendingHandshakes();

  private final Set<InboundPeer> peers = new HashSet<>();
  private final Map<Identity, Identity> identities = new HashMap<>();
  private final long maxBufferedBytes;
  private final Metrics.Counter evictedConnections;

  /** The last measured total plus all growth since, so releasing a buffer needs no accounting. */
  private long upperBoundBytes;

  InboundPeers(long maxBufferedBytes, Metrics metrics) {
    this.maxBufferedBytes = maxBufferedBytes;
    this.evictedConnections =
        metrics.getCounter(
            "transport_evicted_connections", "Connections closed at the node's buffer limit");
    metrics.setGauge("transport_inbound_connections", "Accepted connections", peers::size);
  }

  void addPeer(InboundPeer peer) {
    peers.add(peer);
  }

  void removePeer(InboundPeer peer) {
    peers.remove(peer);
  }

  /** Every message needs its sender's identity, and one that connections share stays cached. */
  Identity internIdentity(Identity identity) {
    return identities.computeIfAbsent(identity, unused -> identity);
  }

  int getCount() {
    return peers.size();
  }

  /** Returns a copy, so the caller may disconnect its elements. */
  List<InboundPeer> listPeers() {
    return List.copyOf(peers);
  }

  /** Called after a peer's buffers have grown. It can disconnect any peer, that one included. */
  void recordBufferGrowth(long sizeBytes) {
    upperBoundBytes += sizeBytes;
    if (upperBoundBytes > maxBufferedBytes) {
      evictLargestPeers();
    }
  }

  /** Leaves a quarter of the limit free, which keeps these measurements infrequent. */
  private void evictLargestPeers() {
    List<Usage> usages =
        peers.stream()
            .map(peer -> new Usage(peer, peer.getBufferedBytes()))
            .filter(usage -> usage.sizeBytes() > 0)
            .sorted(Comparator.comparingLong(Usage::sizeBytes).reversed())
            .toList();
    upperBoundBytes = usages.stream().mapToLong(Usage::sizeBytes).sum();
    int evictedCount = 0;
    while (upperBoundBytes > maxBufferedBytes - maxBufferedBytes / 4) {
      Usage largest = usages.get(evictedCount++);
      upperBoundBytes -= largest.sizeBytes();
      largest.peer().disconnect();
    }
    if (evictedCount > 0) {
      evictedConnections.add(evictedCount);
      LOG.warn(
          "Closed connectionCount={} to stay within maxBufferedBytes={}; the largest was {}",
          evictedCount,
          maxBufferedBytes,
          usages.get(0));
    }
  }
}
