package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Peer;
import org.jspecify.annotations.Nullable;

/**
 * Moves a working {@link GatewayConnection} to the target of a redirect, or back to its home
 * gateway, after that gateway has shown spare capacity.
 */
final class GatewayMover {
  /** How often a connection that has left its home gateway tests whether it can return. */
  private static final long RETURN_INTERVAL_NANOS = SECONDS.toNanos(5);

  private static final int MAX_RETURN_SHIFT = 6;
  private static final int MAX_PROBE_SHIFT = 3;

  /** How long a peer stays open for its replies: the pong, or those sent before a move. */
  private static final long RETIRED_PEER_NANOS = SECONDS.toNanos(3);

  /** A gateway to which this connection moves if its pong shows spare capacity. */
  private record Candidate(String gatewayId, Peer peer, boolean isReturn) {}

  private final ClientCore core;
  private final GatewayConnection connection;
  private @Nullable Candidate candidate;
  private long nextRedirectNanos = Long.MIN_VALUE;
  private long lastReturnNanos;
  private int returnCount;

  /** The pings of the home gateway after an outage that have led to no return. */
  private int probeCount;

  GatewayMover(ClientCore core, GatewayConnection connection) {
    this.core = core;
    this.connection = connection;
  }

  /** The interval bounds the connections that gateways can cause by redirecting to each other. */
  void handleRedirect(String targetId) {
    if (core.environment.getNanoTime() >= nextRedirectNanos) {
      nextRedirectNanos = core.environment.getNanoTime() + RETURN_INTERVAL_NANOS / 2;
      pingCandidate(targetId, /* isReturn= */ false);
    }
  }

  /** Only a return is gradual, because the sender of a redirect must lose the load at once. */
  void pingCandidate(String candidateId, boolean isReturn) {
    if (!candidateId.equals(connection.getGatewayId())) {
      Peer peer = core.openPeer(candidateId, connection);
      candidate = new Candidate(candidateId, peer, isReturn);
      peer.send(new Ping(core.environment.createRequestId()));
      retirePeer(peer);
    }
  }

  boolean isCandidate(Peer peer) {
    return candidate != null && peer.equals(candidate.peer());
  }

  /** Receives the candidate's answer. */
  void handlePong(Pong pong) {
    if (candidate != null && pong.hasSpareCapacity()) {
      connection.moveToGateway(candidate.gatewayId(), candidate.peer(), candidate.isReturn());
    }
    candidate = null;
  }

  void cancelMove() {
    candidate = null;
  }

  void recordPingAfterOutage() {
    probeCount++;
  }

  void resetProbeCount() {
    probeCount = 0;
  }

  void recordReturn(long nowNanos) {
    returnCount++;
    lastReturnNanos = nowNanos;
  }

  /**
   * The interval doubles with each recent return, because the home gateway may keep failing, and
   * with each ping after an outage, because their handshakes may be what overloads it.
   */
  long drawReturnNanos(long nowNanos) {
    if (nowNanos - lastReturnNanos > RETURN_INTERVAL_NANOS << (MAX_RETURN_SHIFT + 1)) {
      returnCount = 0;
    }
    int shift = returnCount + Math.min(probeCount, MAX_PROBE_SHIFT);
    long intervalNanos = RETURN_INTERVAL_NANOS << Math.min(shift, MAX_RETURN_SHIFT);
    return nowNanos + core.environment.getRandom().nextLong(intervalNanos, 2 * intervalNanos);
  }

  /** Closes {@code peer} after {@link #RETIRED_PEER_NANOS}, unless the connection then uses it. */
  void retirePeer(Peer peer) {
    core.environment.schedule(
        RETIRED_PEER_NANOS,
        () -> {
          if (!connection.isCurrent(peer) && core.connectionsByPeer.remove(peer) != null) {
            peer.disconnect();
          }
        });
  }
}
