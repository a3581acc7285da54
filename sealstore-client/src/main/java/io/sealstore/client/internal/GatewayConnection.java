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

  private static final int MAX_IMMEDIATE_MOVE_COUNT = 3;
  private static final int MIN_STAY_TICKS = 200;

  /** An outage ends when no gateway has been unhealthy for this long. */
  private static final long OUTAGE_END_NANOS = SECONDS.toNanos(5);

  private static final long UNAVAILABLE_RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private static final long NO_PING = 0;

  final ClientCore core;
  final Throttle throttle = new Throttle();
  final GatewayMover mover;
  private final int homeIndex;
  private final @Nullable String preferredGatewayId;
  private int gatewayIndex;
  private @Nullable Peer peer;
  private String gatewayId = "";
  private long returnNanos;
  private @Nullable String lastFailure;
  private int generation;
  private int failureCount;
  private int stallCount;
  private int handshakeTimeoutCount;
  private boolean hasLeftUnhealthyGateway;
  private long reconnectNanos;

  /** A served reply does not reset this, because shards recover one at a time. */
  private int outageMoveCount;

  private long outageEndNanos = Long.MIN_VALUE;

  /** Whether a request has been refused as unavailable, and none has been served since. */
  private boolean isUnavailable;

  private long nextResendNanos = Long.MIN_VALUE;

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

  /** Returns the current gateway, or null during the backoff after a failure. */
  @Nullable Peer getPeer(long nowNanos) {
    if (peer == null && nowNanos >= reconnectNanos) {
      String newGatewayId = generation == 0 ? getHomeId() : core.getGatewayId(gatewayIndex);
      useGateway(newGatewayId, core.openPeer(newGatewayId, this), nowNanos);
      connectTick = core.dispatcher.getTick();
    } else if (peer != null && nowNanos >= returnNanos) {
      returnNanos = mover.drawReturnNanos(nowNanos);
      // Without returns, a rolling restart would leave the last gateway without connections.
      if (outageMoveCount < MAX_IMMEDIATE_MOVE_COUNT) {
        mover.pingCandidate(getHomeId());
      } else if (nowNanos >= outageEndNanos) {
        returnAfterOutage(nowNanos);
      }
    }
    return peer;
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
    isUnavailable &= !isServed;
    if (isServed && failureCount > 0) {
      failureCount = 0;
      stallCount = 0;
      handshakeTimeoutCount = 0;
      lastFailure = null;
    }
  }

  void recordUnavailable() {
    isUnavailable = true;
  }

  /**
   * Returns whether a refused request may be sent again now. One request at a time detects the end
   * of an outage, whereas the refusals of the whole backlog would saturate the gateways.
   */
  boolean tryAcquireResend(long nowNanos) {
    if (!isUnavailable
        || outageMoveCount < MAX_IMMEDIATE_MOVE_COUNT
        || nowNanos >= outageEndNanos) {
      return true;
    }
    if (nowNanos < nextResendNanos) {
      return false;
    }
    nextResendNanos = nowNanos + UNAVAILABLE_RESEND_INTERVAL_NANOS;
    return true;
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
      recordReply(core.dispatcher.getTick(), false);
      if (!pong.isHealthy()) {
        leaveUnhealthyGateway();
      }
    }
  }

  /** The generation stays, because the requests in flight are still answered on the old peer. */
  void moveToGateway(String targetId, Peer targetPeer) {
    if (peer != null) {
      core.counters.gatewayMoves.increment();
      mover.retirePeer(peer);
      pingId = NO_PING;
      long nowNanos = core.environment.getNanoTime();
      if (targetId.equals(getHomeId())) {
        mover.recordReturn(nowNanos);
      }
      useGateway(targetId, targetPeer, nowNanos);
    }
  }

  /**
   * Moves to another gateway, if there is one. When several in a row were unhealthy, the cluster is
   * probably down, and the handshakes of all its clients would keep it from recovering. Each stay
   * then lasts twice as long as the one before.
   */
  void leaveUnhealthyGateway() {
    long nowNanos = core.environment.getNanoTime();
    if (nowNanos >= outageEndNanos) {
      outageMoveCount = 0;
    }
    outageEndNanos = nowNanos + OUTAGE_END_NANOS;
    outageMoveCount = Math.max(stallCount, outageMoveCount);
    long minStayTicks =
        outageMoveCount < MAX_IMMEDIATE_MOVE_COUNT
            ? 0
            : MIN_STAY_TICKS
                << Math.min(outageMoveCount - MAX_IMMEDIATE_MOVE_COUNT, MAX_STALL_SHIFT);
    if (core.gatewayIds.size() > 1 && core.dispatcher.getTick() - connectTick >= minStayTicks) {
      stallCount++;
      outageMoveCount++;
      closePeer("gateway " + peer + " cannot serve requests");
      hasLeftUnhealthyGateway = true;
    }
  }

  void handleDisconnect(String cause) {
    core.counters.failovers.increment();
    core.connectionsByPeer.remove(peer);
    peer = null;
    mover.cancelMove();
    throttle.changeGateway(new AdmissionRate());
    lastFailure = cause;
    pingId = NO_PING;
    wasHandshakeSlow = false;
    hasLeftUnhealthyGateway = false;
    nextResendNanos = Long.MIN_VALUE;
    generation++;
    core.dispatcher.recordDisconnect();
    RandomGenerator random = core.environment.getRandom();
    int gatewayCount = core.gatewayIds.size();
    if (gatewayCount > 1) {
      gatewayIndex = core.gatewayIds.indexOf(gatewayId) + random.nextInt(1, gatewayCount);
    }
    reconnectNanos =
        core.environment.getNanoTime() + Backoff.drawDelayNanos(random, failureCount++);
  }

  /** Nearly all clients have left their home gateways, which cannot take their pings at once. */
  private void returnAfterOutage(long nowNanos) {
    if (gatewayId.equals(getHomeId())) {
      outageMoveCount = 0;
    } else {
      mover.recordPingAfterOutage();
      returnNanos = mover.drawReturnNanos(nowNanos);
      mover.pingCandidate(getHomeId());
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
