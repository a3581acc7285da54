package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Peer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Selects one gateway at a time and detects its failure. It measures silence in the dispatcher's
 * ticks, which stop while this process is paused, so its own pause causes no failover.
 */
public final class GatewayConnection {
  private static final int PING_DELAY_TICKS = 15;
  private static final int PING_TIMEOUT_TICKS = 45;

  /** A gateway queues handshakes when many clients connect at once; leaving would waste them. */
  private static final int HANDSHAKE_TIMEOUT_TICKS = 300;

  /**
   * Applies after leaving an unhealthy gateway. That gateway is alive and recovers with the
   * cluster, while the next one may be on the machine whose failure caused the outage.
   */
  private static final int SHORT_HANDSHAKE_TIMEOUT_TICKS = PING_DELAY_TICKS + PING_TIMEOUT_TICKS;

  /**
   * These limits double with each stall in a row, so a slow link or cluster is not abandoned
   * forever.
   */
  private static final int MAX_STALL_SHIFT = 3;

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_BACKOFF_SHIFT = 5;
  private static final long NO_PING = 0;

  /** How often a connection that has left its home gateway tests whether it can return. */
  private static final long RETURN_INTERVAL_NANOS = SECONDS.toNanos(5);

  private static final int MAX_RETURN_SHIFT = 6;

  /** How long a peer stays open for its replies: the pong, or those sent before a move. */
  private static final long RETIRED_PEER_NANOS = SECONDS.toNanos(3);

  /** A gateway to which this connection moves if its pong shows spare capacity. */
  private record Candidate(String gatewayId, Peer peer) {}

  final ClientCore core;
  private final int homeIndex;
  final Throttle throttle = new Throttle();
  private final @Nullable String preferredGatewayId;
  private int gatewayIndex;
  private @Nullable Peer peer;
  private String gatewayId = "";
  private @Nullable Candidate candidate;
  private long nextRedirectNanos = Long.MIN_VALUE;
  private long returnNanos;
  private long lastReturnNanos;
  private int returnCount;
  private @Nullable String lastFailure;
  private int generation;
  private int failureCount;
  private int stallCount;
  private int handshakeTimeoutCount;
  private boolean hasLeftUnhealthyGateway;
  private long reconnectNanos;

  /** Until its first reply, such a gateway is probably busy with the handshakes of others. */
  private boolean wasHandshakeSlow;

  private long connectTick;
  private long lastReplyTick;
  private long pingId = NO_PING;
  private long pingTick;

  GatewayConnection(ClientCore core, int homeIndex, @Nullable String preferredGatewayId) {
    this.core = core;
    this.homeIndex = homeIndex;
    this.preferredGatewayId = preferredGatewayId;
  }

  /** Returns a client with its own id and read-your-writes position. Any thread may call this. */
  public AsyncSealstoreClient createClient() {
    return new Session(this);
  }

  /** Returns the current gateway, or null during the backoff after a failure. */
  @Nullable Peer getPeer(long nowNanos) {
    if (peer == null && nowNanos >= reconnectNanos) {
      gatewayId = generation == 0 ? getHomeId() : core.getGatewayId(gatewayIndex);
      peer = core.host.createPeer(gatewayId);
      throttle.changeGateway(core.getAdmissionRate(gatewayId));
      core.connectionsByPeer.put(peer, this);
      connectTick = core.dispatcher.getTick();
      scheduleReturn(nowNanos);
    } else if (peer != null && nowNanos >= returnNanos) {
      scheduleReturn(nowNanos);
      // Without returns, a rolling restart would leave the last gateway without connections.
      pingCandidate(getHomeId());
    }
    return peer;
  }

  boolean isCurrent(Peer other) {
    return other.equals(peer);
  }

  /** Returns a number that changes whenever the requests in flight are lost. */
  int getGeneration() {
    return generation;
  }

  /** Returns why the last gateway was left, or null if a request has been served since. */
  @Nullable String getLastFailure() {
    return lastFailure;
  }

  void recordReply(long tick, boolean isServed) {
    lastReplyTick = tick;
    wasHandshakeSlow = false;
    pingId = NO_PING;
    if (isServed && failureCount > 0) {
      failureCount = 0;
      stallCount = 0;
      handshakeTimeoutCount = 0;
      lastFailure = null;
    }
  }

  /**
   * Called for each slow request, which has been in flight since {@code sendTick}. Returns for how
   * many ticks further calls would have no effect.
   */
  long checkHealth(long tick, long sendTick) {
    int shift = Math.min(stallCount, MAX_STALL_SHIFT);
    if (peer != null && core.host.isAuthenticating(peer)) {
      wasHandshakeSlow = true;
      if (tick - connectTick > getHandshakeTimeoutTicks()) {
        stallCount++;
        handshakeTimeoutCount++;
        closePeer("gateway " + peer + " did not complete the TLS handshake");
      }
    } else if (pingId != NO_PING) {
      if (tick - pingTick > PING_TIMEOUT_TICKS << (wasHandshakeSlow ? MAX_STALL_SHIFT : shift)) {
        core.counters.pingTimeouts.increment();
        stallCount++;
        closePeer("gateway " + peer + " did not answer a ping");
      }
    } else if (peer != null) {
      long silentTicks = tick - Math.max(lastReplyTick, sendTick);
      if (silentTicks <= PING_DELAY_TICKS << shift) {
        return Math.max(0, PING_DELAY_TICKS - silentTicks);
      }
      pingId = core.environment.createRequestId();
      pingTick = tick;
      peer.send(new Ping(pingId));
    }
    return 0;
  }

  void handlePong(Peer sender, Pong pong) {
    if (candidate != null && sender.equals(candidate.peer())) {
      if (pong.hasSpareCapacity() && peer != null) {
        moveToCandidate(peer, candidate);
      }
      candidate = null;
    } else if (pong.requestId() == pingId) {
      recordReply(core.dispatcher.getTick(), false);
      if (!pong.isHealthy()) {
        leaveUnhealthyGateway();
      }
    }
  }

  /** The interval bounds the connections that gateways can cause by redirecting to each other. */
  void handleRedirect(String targetId) {
    if (core.environment.getNanoTime() >= nextRedirectNanos) {
      nextRedirectNanos = core.environment.getNanoTime() + RETURN_INTERVAL_NANOS / 2;
      pingCandidate(targetId);
    }
  }

  /** Moves to another gateway, if there is one. */
  void leaveUnhealthyGateway() {
    if (core.gatewayIds.size() > 1) {
      stallCount++;
      closePeer("gateway " + peer + " cannot serve requests");
      hasLeftUnhealthyGateway = true;
    }
  }

  void handleDisconnect(String cause) {
    core.counters.failovers.increment();
    core.connectionsByPeer.remove(peer);
    peer = null;
    candidate = null;
    throttle.changeGateway(new AdmissionRate());
    lastFailure = cause;
    pingId = NO_PING;
    wasHandshakeSlow = false;
    hasLeftUnhealthyGateway = false;
    generation++;
    core.dispatcher.recordDisconnect();
    RandomGenerator random = core.environment.getRandom();
    int gatewayCount = core.gatewayIds.size();
    if (gatewayCount > 1) {
      gatewayIndex = core.gatewayIds.indexOf(gatewayId) + random.nextInt(1, gatewayCount);
    }
    long maxBackoffNanos = MIN_BACKOFF_NANOS << Math.min(failureCount++, MAX_BACKOFF_SHIFT);
    reconnectNanos = core.environment.getNanoTime() + random.nextLong(maxBackoffNanos);
  }

  private String getHomeId() {
    return preferredGatewayId != null && core.gatewayIds.contains(preferredGatewayId)
        ? preferredGatewayId
        : core.getGatewayId(homeIndex);
  }

  /** Doubles only with handshake timeouts, because other stalls say nothing about handshakes. */
  private int getHandshakeTimeoutTicks() {
    int ticks = hasLeftUnhealthyGateway ? SHORT_HANDSHAKE_TIMEOUT_TICKS : HANDSHAKE_TIMEOUT_TICKS;
    return ticks << Math.min(handshakeTimeoutCount, MAX_STALL_SHIFT);
  }

  /** The interval doubles with each recent return, because the home gateway may keep failing. */
  private void scheduleReturn(long nowNanos) {
    if (nowNanos - lastReturnNanos > RETURN_INTERVAL_NANOS << (MAX_RETURN_SHIFT + 1)) {
      returnCount = 0;
    }
    long intervalNanos = RETURN_INTERVAL_NANOS << Math.min(returnCount, MAX_RETURN_SHIFT);
    returnNanos =
        nowNanos + core.environment.getRandom().nextLong(intervalNanos, 2 * intervalNanos);
  }

  private void pingCandidate(String candidateId) {
    if (!candidateId.equals(gatewayId)) {
      Peer candidatePeer = core.host.createPeer(candidateId);
      candidate = new Candidate(candidateId, candidatePeer);
      core.connectionsByPeer.put(candidatePeer, this);
      candidatePeer.send(new Ping(core.environment.createRequestId()));
      retirePeer(candidatePeer);
    }
  }

  /** The generation stays, because the requests in flight are still answered on the old peer. */
  private void moveToCandidate(Peer oldPeer, Candidate target) {
    core.counters.gatewayMoves.increment();
    retirePeer(oldPeer);
    peer = target.peer();
    gatewayId = target.gatewayId();
    pingId = NO_PING;
    throttle.changeGateway(core.getAdmissionRate(gatewayId));
    long nowNanos = core.environment.getNanoTime();
    if (gatewayId.equals(getHomeId())) {
      returnCount++;
      lastReturnNanos = nowNanos;
    }
    scheduleReturn(nowNanos);
  }

  private void retirePeer(Peer retiredPeer) {
    core.environment.schedule(
        RETIRED_PEER_NANOS,
        () -> {
          if (!isCurrent(retiredPeer) && core.connectionsByPeer.remove(retiredPeer) != null) {
            retiredPeer.disconnect();
          }
        });
  }

  private void closePeer(String cause) {
    Peer closedPeer = peer;
    if (closedPeer != null) {
      handleDisconnect(cause);
      closedPeer.disconnect();
    }
  }
}
