package io.sealstore.client.internal.connection;

import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.UploadProgress;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The configured gateways and the open peers of all connections of one thread. It passes the events
 * of a peer to the connection that opened it.
 */
public final class GatewayRegistry {
  /** Receives the events of its peers while they are open. */
  interface PeerOwner {
    void handlePong(Peer sender, Pong pong);

    void handleOverload(Peer sender, Overload overload);

    void handleUploadProgress(Peer sender);

    void handleDisconnect(Peer closedPeer);
  }

  record Counters(Counter failovers, Counter migrations, Counter pingTimeouts) {}

  /**
   * A TLS handshake takes about 1 ms of this thread, so thousands at once would stop its requests
   * for seconds. With this bound, they use the time that requests leave. See
   * journal/decisions/gateway-socket-thread.md.
   */
  private static final int MAX_MIGRATION_COUNT = 32;

  final Environment environment;
  final ClientHost host;
  final PauseAwareClock clock;
  final Counters counters;
  final WitnessKeeper witnessKeeper;
  private final Map<Peer, PeerOwner> ownersByPeer = new LinkedHashMap<>();
  private List<String> gatewayIds;
  private List<String> localGatewayIds = List.of();

  /** The migrations whose first attempt is neither answered nor overdue. */
  private int startingMigrationCount;

  public GatewayRegistry(
      Environment environment, ClientHost host, PauseAwareClock clock, List<String> gatewayIds) {
    this.environment = environment;
    this.host = host;
    this.clock = clock;
    this.gatewayIds = List.copyOf(gatewayIds);
    this.witnessKeeper = new WitnessKeeper(environment, ownersByPeer::containsKey);
    Metrics metrics = environment.getMetrics();
    this.counters =
        new Counters(
            metrics.getCounter("client_failovers", "Connections that left their gateway"),
            metrics.getCounter(
                "client_gateway_moves", "Connections that migrated to a better gateway"),
            metrics.getCounter("client_ping_timeouts", "Pings that got no answer"));
    environment.addMessageHandler(Pong.class, this::handlePong);
    environment.addMessageHandler(Overload.class, this::handleOverload);
    environment.addMessageHandler(
        UploadProgress.class, (sender, unused) -> handleUploadProgress(sender));
    environment.addDisconnectHandler(this::handleDisconnect);
  }

  public void setGatewayIds(List<String> newGatewayIds) {
    gatewayIds = List.copyOf(newGatewayIds);
  }

  public void setLocalGatewayIds(List<String> newGatewayIds) {
    localGatewayIds = List.copyOf(newGatewayIds);
  }

  public void closeAllPeers() {
    List.copyOf(ownersByPeer.keySet()).forEach(this::closePeer);
  }

  List<String> getGatewayIds() {
    return gatewayIds;
  }

  /** Returns the gateways of the client's site, or all if it has none. */
  List<String> getLocalGatewayIds() {
    return localGatewayIds.isEmpty() ? gatewayIds : localGatewayIds;
  }

  /** Returns whether a connection may now leave a gateway that works. */
  boolean allowsMigration() {
    return startingMigrationCount < MAX_MIGRATION_COUNT;
  }

  void addStartingMigrations(int count) {
    startingMigrationCount += count;
  }

  Peer openPeer(String gatewayId, PeerOwner owner) {
    Peer peer = host.createPeer(gatewayId);
    ownersByPeer.put(peer, owner);
    witnessKeeper.presentWitness(peer);
    return peer;
  }

  boolean isOpen(Peer peer) {
    return ownersByPeer.containsKey(peer);
  }

  /** Disconnects {@code peer} if it is open. Its owner gets no further event of it. */
  void closePeer(Peer peer) {
    if (ownersByPeer.remove(peer) != null) {
      peer.disconnect();
    }
  }

  void closePeers(PeerOwner owner) {
    ownersByPeer.keySet().stream()
        .filter(peer -> owner.equals(ownersByPeer.get(peer)))
        .toList()
        .forEach(this::closePeer);
  }

  private void handlePong(Peer sender, Pong pong) {
    PeerOwner owner = ownersByPeer.get(sender);
    if (owner != null) {
      owner.handlePong(sender, host.translatePong(sender, pong));
    }
  }

  private void handleOverload(Peer sender, Overload overload) {
    PeerOwner owner = ownersByPeer.get(sender);
    if (owner != null) {
      owner.handleOverload(sender, overload);
    }
  }

  private void handleUploadProgress(Peer sender) {
    PeerOwner owner = ownersByPeer.get(sender);
    if (owner != null) {
      owner.handleUploadProgress(sender);
    }
  }

  private void handleDisconnect(Peer peer) {
    PeerOwner owner = ownersByPeer.remove(peer);
    if (owner != null) {
      owner.handleDisconnect(peer);
    }
  }
}
