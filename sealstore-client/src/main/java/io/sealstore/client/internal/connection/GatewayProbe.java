package io.sealstore.client.internal.connection;

import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.runtime.Peer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Pings further gateways, one at a time, while the one that a connection chose after a timeout has
 * not answered. That one may only queue the handshakes of many clients, so it keeps its timeout,
 * and an unanswered probe does not change the ranking.
 */
final class GatewayProbe {
  /** Bounds the handshakes that an outage adds, whatever its length and the number of gateways. */
  private static final int MAX_PROBE_COUNT = 2;

  private final GatewayRegistry registry;
  private final GatewayRegistry.PeerOwner owner;
  private final Set<String> triedIds = new HashSet<>(0);
  private int probeCount;
  private @Nullable Peer peer;
  private String gatewayId = "";
  private long startTickNanos;

  GatewayProbe(GatewayRegistry registry, GatewayRegistry.PeerOwner owner) {
    this.registry = registry;
    this.owner = owner;
  }

  /** Returns when the open probe started, or {@code defaultTickNanos} if there is none. */
  long getStartTickNanos(long defaultTickNanos) {
    return peer != null ? startTickNanos : defaultTickNanos;
  }

  /** Replaces the open probe by one of the next gateway. The last one stays open. */
  void pingNextGateway(GatewaySelector selector, String currentId, long tickNanos) {
    triedIds.add(currentId);
    String nextId = probeCount < MAX_PROBE_COUNT ? selector.selectUntriedGateway(triedIds) : null;
    if (nextId == null) {
      probeCount = MAX_PROBE_COUNT;
      return;
    }
    closePeer();
    probeCount++;
    triedIds.add(nextId);
    gatewayId = nextId;
    startTickNanos = tickNanos;
    peer = registry.openPeer(nextId, owner);
    peer.send(new Ping(registry.environment.createRequestId()));
  }

  boolean hasPeer(Peer other) {
    return other.equals(peer);
  }

  String getGatewayId() {
    return gatewayId;
  }

  /** Ends the probe without closing its peer. */
  void releasePeer() {
    peer = null;
  }

  void closePeer() {
    if (peer != null) {
      registry.closePeer(peer);
      peer = null;
    }
  }

  /** Called at the end of an outage, so that the next one can probe every gateway again. */
  void clearHistory() {
    triedIds.clear();
    probeCount = 0;
  }
}
