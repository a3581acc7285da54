package io.sealstore.client.internal;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Peer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Selects one gateway at a time and detects its failure. It measures silence in the timer's ticks,
 * which stop while this process is paused, so its own pause causes no failover.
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

  private static final long NO_PING = 0;

  final ClientCore core;
  final Throttle throttle = new Throttle();
  final OutageTracker outage = new OutageTracker();
  final GatewayMover mover;
  private final int homeIndex;
  private final @Nullable String preferredGatewayId;
  private int gatewayIndex;
  private @Nullable Peer peer;
  private @Nullable GradualReturn gradualReturn;
  private String gatewayId = "";
  private long returnNanos;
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
    this.mover = new GatewayMover(core, this);
    this.homeIndex = homeIndex;
    this.preferredGatewayId = preferredGatewayId;
  }

  /** Returns a client with its own id and read-your-writes position. Any thread may call this. */
  public AsyncSealstoreClient createClient() {
    return new Session(this);
  }

  /** Returns the gateway for the next request, or null during the backoff after a failure. */
  @Nullable Peer getPeer(long nowNanos) {
    if (peer == null && nowNanos >= reconnectNanos) {
      String newGatewayId = generation == 0 ? getHomeId() : core.getGatewayId(gatewayIndex);
      useGateway(newGatewayId, core.openPeer(newGatewayId, this), nowNanos);
      connectTick = core.dispatcher.timer.getTick();
    } else if (peer != null && nowNanos >= returnNanos) {
      probeHomeGateway(nowNanos);
    }
    if (gradualReturn != null && gradualReturn.hasEnded(nowNanos)) {
      gradualReturn = null;
    }
    return peer == null || gradualReturn == null ? peer : gradualReturn.selectPeer(peer);
  }

  @Nullable GradualReturn getGradualReturn() {
    return gradualReturn;
  }

  boolean isCurrent(Peer other) {
    return other.equals(peer);
  }

  String getGatewayId() {
    return gatewayId;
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
    if (isServed) {
      outage.recordServedReply();
    }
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
    if (mover.isCandidate(sender)) {
      mover.handlePong(pong);
    } else if (pong.requestId() == pingId) {
      recordReply(core.dispatcher.timer.getTick(), false);
      if (!pong.isHealthy()) {
        leaveUnhealthyGateway();
      }
    }
  }

  /** The generation stays, because the requests in flight are still answered on the old peer. */
  void moveToGateway(String targetId, Peer targetPeer, boolean isGradual) {
    if (peer != null) {
      core.counters.gatewayMoves.increment();
      mover.retirePeer(peer);
      pingId = NO_PING;
      long nowNanos = core.environment.getNanoTime();
      gradualReturn = isGradual ? new GradualReturn(core, peer, nowNanos) : null;
      if (targetId.equals(getHomeId())) {
        mover.recordReturn(nowNanos);
      }
      useGateway(targetId, targetPeer, nowNanos);
    }
  }

  /** Moves to another gateway, if there is one and no outage requires a longer stay. */
  void leaveUnhealthyGateway() {
    outage.recordUnhealthyGateway(core.environment.getNanoTime(), stallCount);
    long stayTicks = core.dispatcher.timer.getTick() - connectTick;
    if (core.gatewayIds.size() > 1 && stayTicks >= outage.getMinStayTicks()) {
      stallCount++;
      outage.recordMove();
      closePeer("gateway " + peer + " cannot serve requests");
      hasLeftUnhealthyGateway = true;
    }
  }

  void handleDisconnect(String cause) {
    core.counters.failovers.increment();
    core.connectionsByPeer.remove(peer);
    peer = null;
    gradualReturn = null;
    mover.cancelMove();
    throttle.changeGateway(new AdmissionRate());
    lastFailure = cause;
    pingId = NO_PING;
    wasHandshakeSlow = false;
    hasLeftUnhealthyGateway = false;
    outage.recordDisconnect();
    generation++;
    core.dispatcher.timer.recordDisconnect();
    RandomGenerator random = core.environment.getRandom();
    int gatewayCount = core.gatewayIds.size();
    if (gatewayCount > 1) {
      gatewayIndex = core.gatewayIds.indexOf(gatewayId) + random.nextInt(1, gatewayCount);
    }
    reconnectNanos =
        core.environment.getNanoTime() + Backoff.drawDelayNanos(random, failureCount++);
  }

  /** Without returns, a rolling restart would leave the last gateway without connections. */
  private void probeHomeGateway(long nowNanos) {
    if (outage.hasEnded(nowNanos)) {
      if (gatewayId.equals(getHomeId())) {
        outage.resetMoveCount();
      } else {
        // Nearly all clients have left their home gateways, which cannot take their pings at once.
        mover.recordPingAfterOutage();
      }
    }
    returnNanos = mover.drawReturnNanos(nowNanos);
    if (!outage.isOngoing(nowNanos)) {
      mover.pingCandidate(getHomeId(), /* isReturn= */ true);
    }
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

  private void useGateway(String newGatewayId, Peer newPeer, long nowNanos) {
    gatewayId = newGatewayId;
    peer = newPeer;
    throttle.changeGateway(core.getAdmissionRate(gatewayId));
    if (gatewayId.equals(getHomeId())) {
      mover.resetProbeCount();
    }
    returnNanos = mover.drawReturnNanos(nowNanos);
  }

  private void closePeer(String cause) {
    Peer closedPeer = peer;
    if (closedPeer != null) {
      handleDisconnect(cause);
      closedPeer.disconnect();
    }
  }
}
