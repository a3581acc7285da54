package io.sealstore.transport;

import io.netty.channel.Channel;
import io.sealstore.transport.security.Credentials;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Starts the TLS handshakes of accepted connections a few per loop iteration, so thousands of them
 * delay neither heartbeats nor established clients. A waiting connection has no TLS state, and
 * costs nothing if its client leaves.
 */
final class TlsAcceptor {
  private static final int MAX_HANDSHAKES_PER_ITERATION = 16;

  private record Connection(InboundPeer peer, Channel channel) {}

  private final NetworkHost host;

  /** The host's connection limit bounds this. */
  private final Queue<Connection> waitingConnections = new ArrayDeque<>();

  TlsAcceptor(NetworkHost host, Credentials credentials) {
    this.host = host;
    host.getEnvironment().addShutdownHandler(this::closeWaitingConnections);
    var metrics = host.getEnvironment().getMetrics();
    metrics.setGauge("tls_waiting_handshakes", "Queued connections", waitingConnections::size);
    metrics.setGauge(
        "tls_certificate_remaining_seconds",
        "Time until this node's certificate expires",
        () -> Duration.between(Instant.now(), credentials.getExpiry()).toSeconds());
  }

  void addConnection(InboundPeer peer, Channel channel) {
    channel.config().setAutoRead(false);
    if (waitingConnections.isEmpty()) {
      host.schedule(0, this::startHandshakes);
    }
    waitingConnections.add(new Connection(peer, channel));
  }

  private void closeWaitingConnections() {
    waitingConnections.forEach(connection -> Sockets.abortChannel(connection.channel()));
    waitingConnections.clear();
  }

  private void startHandshakes() {
    int startedCount = 0;
    while (startedCount < MAX_HANDSHAKES_PER_ITERATION && !waitingConnections.isEmpty()) {
      Connection connection = waitingConnections.remove();
      if (connection.channel().isActive()) {
        connection.peer().attachChannel(connection.channel());
        connection.channel().config().setAutoRead(true);
        startedCount++;
      } else {
        host.inboundPeers.removePeer(connection.peer());
      }
    }
    if (!waitingConnections.isEmpty()) {
      // A timer runs only after the loop has polled its sockets again.
      host.schedule(0, this::startHandshakes);
    }
  }
}
