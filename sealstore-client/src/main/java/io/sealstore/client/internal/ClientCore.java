package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of the client's state machine: the state that all connections and clients of one
 * {@link Environment} share. Its futures complete within the environment's events, so a simulation
 * that uses no asynchronous stage is deterministic.
 */
public final class ClientCore {
  /** Far less than the time for which replay's client table keeps a row at full load. */
  static final long MAX_ORIGIN_AGE_NANOS = SECONDS.toNanos(1);

  static final long NO_POSITION = -1;

  final Environment environment;
  final ClientHost host;
  final ClientCounters counters;
  final RequestDispatcher dispatcher;
  final Map<Peer, GatewayConnection> connectionsByPeer = new LinkedHashMap<>();
  private final Map<String, Throttle.Notice> noticesByGatewayId = new HashMap<>();
  List<String> gatewayIds;
  private long recentPosition = NO_POSITION;
  private long recentPositionNanos;

  /** Registers the client's handlers. The environment's shutdown fails all outstanding calls. */
  public ClientCore(Environment environment, ClientHost host, List<String> gatewayIds) {
    this.environment = environment;
    this.host = host;
    this.gatewayIds = List.copyOf(gatewayIds);
    this.counters = new ClientCounters(environment.getMetrics());
    this.dispatcher = new RequestDispatcher(environment, counters);
    environment.addMessageHandler(Pong.class, this::handlePong);

    environment.addMessageHandler(Overload.class, this::handleOverload);
    environment.addDisconnectHandler(this::handleDisconnect);
    environment.addShutdownHandler(this::closeConnections);
  }

  /**
   * Returns a connection that starts at {@code gatewayIndex} modulo the number of gateways. Any
   * thread may call this.
   */
  public GatewayConnection createConnection(int gatewayIndex) {
    return createConnection(gatewayIndex, null);
  }

  /** Returns a connection whose gateway is {@code preferredGatewayId} while that is configured. */
  public GatewayConnection createConnection(int gatewayIndex, @Nullable String preferredGatewayId) {
    return new GatewayConnection(this, gatewayIndex, preferredGatewayId);
  }

  /** Replaces the gateways. The connections then spread over them, as after a failover. */
  public void setGatewayIds(List<String> newGatewayIds) {
    gatewayIds = List.copyOf(newGatewayIds);
  }

  /** Returns a new peer whose pongs and disconnect go to {@code connection}. */
  Peer openPeer(String gatewayId, GatewayConnection connection) {
    Peer peer = host.createPeer(gatewayId);
    connectionsByPeer.put(peer, connection);
    return peer;
  }

  Throttle.Notice getOverloadNotice(String gatewayId) {
    return noticesByGatewayId.computeIfAbsent(gatewayId, id -> new Throttle.Notice());
  }

  /** Runs {@code task} on the environment's thread, or fails {@code result} if that has ended. */
  void dispatchTask(Runnable task, CompletableFuture<?> result) {
    try {
      host.dispatchTask(task);
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(
          new NotAppliedException(Reason.CLOSED, null, RequestDispatcher.CLOSED_DETAIL));
    }
  }

  /** Records a snapshot that was at the head of the released log a moment ago. */
  void recordRecentPosition(long snapshot) {
    if (snapshot >= recentPosition) {
      recentPosition = snapshot;
      recentPositionNanos = dispatcher.getRecentNanos();
    }
  }

  /** Returns a released snapshot that is recent enough to be an origin, or {@link #NO_POSITION}. */
  long getRecentPosition(long nowNanos) {
    return nowNanos - recentPositionNanos < MAX_ORIGIN_AGE_NANOS ? recentPosition : NO_POSITION;
  }

  void closeConnection(GatewayConnection connection) {
    dispatcher.failRequests(connection);
    List<Peer> peers =
        connectionsByPeer.entrySet().stream()
            .filter(entry -> entry.getValue().equals(connection))
            .map(Map.Entry::getKey)
            .toList();
    peers.forEach(connectionsByPeer::remove);
    peers.forEach(Peer::disconnect);
  }

  private void handlePong(Peer sender, Pong pong) {
    GatewayConnection connection = connectionsByPeer.get(sender);
    if (connection != null) {
      connection.handlePong(sender, host.translatePong(sender, pong));
    }
  }

  private void handleOverload(Peer sender, Overload overload) {
    GatewayConnection connection = connectionsByPeer.get(sender);
    if (connection != null && connection.isCurrent(sender)) {
      connection.throttle.getNotice().renew(overload, dispatcher.readClock());
      dispatcher.sendWaitingRequests(connection.throttle);
    }
  }

  private void handleDisconnect(Peer peer) {
    GatewayConnection connection = connectionsByPeer.remove(peer);
    if (connection != null && connection.isCurrent(peer)) {
      connection.handleDisconnect(host.describeDisconnect(peer));
    }
  }

  private void closeConnections() {
    dispatcher.close();
    List<Peer> peers = List.copyOf(connectionsByPeer.keySet());
    connectionsByPeer.clear();
    peers.forEach(Peer::disconnect);
  }
}
