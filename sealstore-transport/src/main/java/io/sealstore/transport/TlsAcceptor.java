package io.sealstore.transport;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.sealstore.transport.security.Credentials;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Starts the TLS handshakes of accepted connections a few per loop iteration, so thousands of them
 * delay neither heartbeats nor established clients. A waiting connection has no TLS state, and
 * costs nothing if its client leaves.
 */
final class TlsAcceptor {
  private static final int MAX_HANDSHAKES_PER_ITERATION = 16;

  private final NetworkHost host;

  /** The host's connection limit bounds this. */
  private final Map<InboundPeer, Channel> waitingConnections = new LinkedHashMap<>();

  TlsAcceptor(NetworkHost host, Credentials credentials) {
    this.host = host;
    host.getEnvironment().addShutdownHandler(this::closeWaitingConnections);
    var metrics = host.getEnvironment().getMetrics();
    metrics.setGauge("tls_waiting_handshakes", "Queued connections", waitingConnections::size);
    metrics.setGauge(
        "tls_certificate_remaining_seconds",
        "Time until this node's certificate or its authority expires",
        () -> Duration.between(Instant.now(), credentials.getExpiry()).toSeconds());
    metrics.setGauge(
        "tls_reload_failed",
        "1 while the credentials files are unusable, so that earlier ones are in use",
        () -> credentials.hasReloadFailed() ? 1 : 0);
  }

  void addConnection(InboundPeer peer, Channel channel) {
    channel.config().setAutoRead(false);
    if (waitingConnections.isEmpty()) {
      host.schedule(0, this::startHandshakes);
    }
    waitingConnections.put(peer, channel);
  }

  void removeConnection(InboundPeer peer) {
    waitingConnections.remove(peer);
  }

  private void closeWaitingConnections() {
    waitingConnections.values().forEach(Sockets::abortChannel);
    waitingConnections.clear();
  }

  private void startHandshakes() {
    int startedCount = 0;
    while (startedCount < MAX_HANDSHAKES_PER_ITERATION && !waitingConnections.isEmpty()) {
      InboundPeer peer = waitingConnections.keySet().iterator().next();
      Channel channel = requireNonNull(waitingConnections.remove(peer));
      if (channel.isActive()) {
        peer.attachChannel(channel);
        channel.config().setAutoRead(true);
        startedCount++;
      } else {
        host.inboundPeers.removePeer(peer);
      }
    }
    if (!waitingConnections.isEmpty()) {
      // A timer runs only after the loop has polled its sockets again.
      host.schedule(0, this::startHandshakes);
    }
  }
}
