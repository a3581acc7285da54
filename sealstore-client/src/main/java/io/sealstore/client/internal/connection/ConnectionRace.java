package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Connects to one gateway after another and pings it, without closing the earlier attempts. A
 * client cannot tell a paused gateway from one that queues handshakes, so only an answer decides.
 */
final class ConnectionRace {
  /** Why the connection looks for another gateway. */
  enum Cause {
    SILENCE,
    UNAVAILABILITY,
    /** The current gateway works, and answers the requests that it has. */
    PREFERENCE
  }

  private static final long ATTEMPT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Bounds the handshakes that an outage adds, whatever the number of gateways. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  final Cause cause;
  private final GatewayRegistry registry;
  private final GatewayRegistry.PeerOwner owner;
  private final Deque<String> remainingIds = new ArrayDeque<>();
  private final Map<Peer, String> gatewayIdsByPeer = new LinkedHashMap<>();
  private boolean isEnded;
  private boolean isStartingMigration;

  /** Starts the first attempt. {@code gatewayIds} has the best gateway first. */
  ConnectionRace(
      GatewayRegistry registry,
      GatewayRegistry.PeerOwner owner,
      Cause cause,
      List<String> gatewayIds) {
    this.registry = registry;
    this.owner = owner;
    this.cause = cause;
    gatewayIds.stream().limit(MAX_ATTEMPT_COUNT).forEach(remainingIds::add);
    if (cause == Cause.PREFERENCE) {
      isStartingMigration = true;
      registry.addStartingMigrations(1);
      registry.environment.schedule(ATTEMPT_INTERVAL_NANOS, this::endMigrationStart);
    }
    startAttempt();
  }

  @Nullable String findGatewayId(Peer peer) {
    return gatewayIdsByPeer.get(peer);
  }

  /** Returns the gateways that have neither won nor disconnected. */
  Collection<String> getPendingIds() {
    return gatewayIdsByPeer.values();
  }

  /** Asks a gateway that cannot take the connection yet again, which needs no further handshake. */
  void repeatPing(Peer peer) {
    registry.environment.schedule(
        ATTEMPT_INTERVAL_NANOS,
        () -> {
          if (!isEnded && registry.isOpen(peer)) {
            sendPing(peer);
          }
        });
  }

  /** Takes the winner or a disconnected peer out of the race. */
  void removePeer(Peer peer) {
    gatewayIdsByPeer.remove(peer);
  }

  /** Closes all remaining attempts. A queued handshake costs its gateway nothing then. */
  void endRace() {
    isEnded = true;
    endMigrationStart();
    gatewayIdsByPeer.keySet().forEach(registry::closePeer);
  }

  private void endMigrationStart() {
    registry.addStartingMigrations(isStartingMigration ? -1 : 0);
    isStartingMigration = false;
  }

  private void startAttempt() {
    remainingIds.retainAll(registry.getGatewayIds());
    if (isEnded || remainingIds.isEmpty()) {
      return;
    }
    String gatewayId = remainingIds.remove();
    Peer peer = registry.openPeer(gatewayId, owner);
    gatewayIdsByPeer.put(peer, gatewayId);
    sendPing(peer);
    if (!remainingIds.isEmpty()) {
      registry.environment.schedule(ATTEMPT_INTERVAL_NANOS, this::startAttempt);
    }
  }

  private void sendPing(Peer peer) {
    peer.send(new Ping(registry.environment.createRequestId()));
  }
}
