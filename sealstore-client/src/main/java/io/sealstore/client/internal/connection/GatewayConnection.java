package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Uses one gateway at a time. It <em>fails over</em> when that gateway is silent, disconnects or
 * reports itself unavailable, and then sends its requests again. It <em>migrates</em> when the
 * {@link GatewaySelector} prefers another that has answered a ping, and then no request is lost.
 * Silence is measured in the timer's ticks, which stop while this process is paused.
 */
public final class GatewayConnection implements GatewayRegistry.PeerOwner {
  /** The layer that sends requests on the connection. */
  public interface Listener {
    /** Further requests go to {@code gatewayId}. */
    void handleGatewayChange(String gatewayId);

    /** The requests in flight are lost. */
    void handleConnectionLoss();

    /** The current gateway has sent {@code overload}. */
    void handleOverload(Overload overload);
  }

  /** A migration leads from either state with a gateway to {@link #CONNECTED}. */
  private enum State {
    /** There is no peer. The first request after the backoff leads to {@link #CONNECTED}. */
    DISCONNECTED,

    /** A pong can lead to {@link #UNAVAILABLE}, and a failover to {@link #DISCONNECTED}. */
    CONNECTED,

    /** The gateway cannot serve requests, and is used until a failover is permitted. */
    UNAVAILABLE
  }

  private static final int PING_DELAY_TICKS = 15;
  private static final int PING_TIMEOUT_TICKS = 45;

  /** A gateway queues handshakes when many clients connect at once; leaving would waste them. */
  private static final int HANDSHAKE_TIMEOUT_TICKS = 300;

  /** After this many failovers in a row, the cause is probably not the gateway. */
  private static final int MAX_IMMEDIATE_FAILOVERS = 2;

  /** Timeouts double with further failovers, and the migration interval with failed migrations. */
  private static final int MAX_DOUBLINGS = 4;

  /** Also how long a peer that is not the current one stays open for its replies. */
  private static final long MIGRATION_INTERVAL_NANOS = SECONDS.toNanos(3);

  private static final long NO_PING = 0;

  private record Candidate(String gatewayId, Peer peer) {}

  private final GatewayRegistry registry;
  private final Environment environment;
  private final Listener listener;

  private volatile boolean isClosed;
  private final int assignedIndex;
  private final @Nullable String preferredGatewayId;
  private @Nullable GatewaySelector selector;
  private @Nullable Peer peer;
  private String gatewayId = "";
  private State state = State.DISCONNECTED;
  private int generation;

  private @Nullable String lastFailure;
  private int failureCount;
  private long firstFailureNanos;

  /** The failovers among {@link #failureCount} that followed a timeout. */
  private int timeoutCount;

  private long reconnectNanos;

  /** Until then no request that is refused as unavailable is resent, unless one is served. */
  private long nextResendNanos = Long.MIN_VALUE;

  private boolean wasLastReplyServed;

  private @Nullable Candidate candidate;

  /** Includes the one that is running. */
  private int failedMigrationCount;

  private boolean hasMigrated;
  private long lastMigrationNanos;
  private long nextMigrationNanos;

  /** Until its first reply, such a gateway is probably busy with the handshakes of others. */
  private boolean wasHandshakeSlow;

  private long connectTick;
  private long connectNanos;
  private long lastReplyTick;
  private long pingId = NO_PING;
  private long pingTick;

  /** Any thread may call this. */
  public GatewayConnection(
      GatewayRegistry registry,
      int assignedIndex,
      @Nullable String preferredGatewayId,
      Listener listener) {
    this.registry = registry;
    this.environment = registry.environment;
    this.assignedIndex = assignedIndex;
    this.preferredGatewayId = preferredGatewayId;
    this.listener = listener;
  }

  /**
   * Ends the use of the connection, which {@link #closePeers} must follow. Any thread may call
   * this.
   */
  public void markClosed() {
    isClosed = true;
  }

  public void closePeers() {
    registry.closePeers(this);
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Returns the gateway for the next request, or null if closed or in the backoff of a failure. */
  public @Nullable Peer getPeer(long nowNanos) {
    if (isClosed) {
      return null;
    }
    if (state == State.UNAVAILABLE) {
      leaveUnavailableGateway(nowNanos);
    }
    if (state == State.DISCONNECTED && nowNanos >= reconnectNanos) {
      String newGatewayId = getSelector().selectGateway();
      // The weights were those of the previous gateway. This one sends its own unless all are full.
      getSelector().setWeights(List.of());
      transitionToConnected(newGatewayId, registry.openPeer(newGatewayId, this), nowNanos);
    } else if (state != State.DISCONNECTED && nowNanos >= nextMigrationNanos) {
      startMigration(nowNanos);
    }
    return peer;
  }

  public boolean isCurrent(Peer other) {
    return other.equals(peer);
  }

  /** Returns a number that changes whenever the requests in flight are lost. */
  public int getGeneration() {
    return generation;
  }

  /** Returns whether a request that was sent to {@code recipient} can still be answered. */
  public boolean canReceiveReply(Peer recipient, int sendGeneration) {
    // The recipient can be a gateway that the connection has migrated from.
    return sendGeneration == generation && registry.isOpen(recipient);
  }

  /** Returns why the last gateway was left, or null if a request has been served since. */
  public @Nullable String getLastFailure() {
    return lastFailure;
  }

  /**
   * Returns whether a request that keeps being refused as unavailable may be sent now. One at a
   * time detects the end of an outage, whereas refusing the whole backlog would saturate the
   * gateways.
   */
  public boolean tryAcquireResend(long nowNanos) {
    if (nowNanos < nextResendNanos) {
      return false;
    }
    nextResendNanos =
        wasLastReplyServed ? nowNanos : nowNanos + PING_TIMEOUT_TICKS * TickClock.TICK_NANOS;
    return true;
  }

  public void recordReply(long tick, boolean isServed) {
    nextResendNanos = isServed ? Long.MIN_VALUE : nextResendNanos;
    wasLastReplyServed = isServed;
    lastReplyTick = tick;
    wasHandshakeSlow = false;
    pingId = NO_PING;
    if (isServed && failureCount > 0 && state == State.CONNECTED) {
      failureCount = 0;
      timeoutCount = 0;
      lastFailure = null;
      getSelector().clearFailures();
    }
  }

  /**
   * Called for each slow request, which has been in flight since {@code sendTick}. Returns for how
   * many ticks further calls would have no effect.
   */
  public long checkHealth(long tick, long sendTick) {
    int doublings = getTimeoutDoublings();
    if (peer != null && registry.host.isAuthenticating(peer)) {
      wasHandshakeSlow = true;
      if (tick - connectTick > HANDSHAKE_TIMEOUT_TICKS << doublings) {
        timeoutCount++;
        failOver("did not complete the TLS handshake");
      }
    } else if (pingId != NO_PING) {
      if (tick - pingTick
          > (wasHandshakeSlow ? HANDSHAKE_TIMEOUT_TICKS : PING_TIMEOUT_TICKS) << doublings) {
        registry.counters.pingTimeouts().increment();
        timeoutCount++;
        failOver("did not answer a ping");
      }
    } else if (peer != null) {
      long silentTicks = tick - Math.max(lastReplyTick, sendTick);
      if (silentTicks <= PING_DELAY_TICKS << doublings) {
        return Math.max(0, PING_DELAY_TICKS - silentTicks);
      }
      pingId = environment.createRequestId();
      pingTick = tick;
      peer.send(new Ping(pingId));
    }
    return 0;
  }

  @Override
  public void handlePong(Peer sender, Pong pong) {
    long nowNanos = environment.getNanoTime();
    if (candidate != null && sender.equals(candidate.peer())) {
      finishMigration(candidate, pong, nowNanos);
    } else if (isCurrent(sender)) {
      recordReply(registry.clock.getTick(), false);
      getSelector().setWeights(pong.weights());
      state = getSelector().isUnavailable(gatewayId) ? State.UNAVAILABLE : State.CONNECTED;
      if (state == State.UNAVAILABLE) {
        leaveUnavailableGateway(nowNanos);
      } else if (candidate == null && !getSelector().acceptsConnection(gatewayId)) {
        // The gateway paces this by its changes of weight, and measures the result of each.
        nextMigrationNanos = nowNanos;
      }
    }
  }

  @Override
  public void handleOverload(Peer sender, Overload overload) {
    if (isCurrent(sender)) {
      listener.handleOverload(overload);
    }
  }

  @Override
  public void handleDisconnect(Peer closedPeer) {
    if (isCurrent(closedPeer)) {
      transitionToDisconnected(registry.host.describeDisconnect(closedPeer));
    }
  }

  private void transitionToDisconnected(String cause) {
    state = State.DISCONNECTED;
    registry.counters.failovers().increment();
    getSelector().recordFailure(gatewayId);
    // A gateway that fails after each return is tried less and less often.
    failedMigrationCount += hasMigrated ? 1 : 0;
    hasMigrated = false;
    peer = null;
    candidate = null;
    lastFailure = cause;
    firstFailureNanos = failureCount == 0 ? environment.getNanoTime() : firstFailureNanos;
    pingId = NO_PING;
    wasHandshakeSlow = false;
    generation++;
    nextResendNanos = Long.MIN_VALUE;
    wasLastReplyServed = true; // The next gateway gets the whole backlog.
    listener.handleConnectionLoss();
    reconnectNanos =
        environment.getNanoTime() + Backoff.drawDelayNanos(environment.getRandom(), failureCount++);
  }

  /** Is created on the environment's thread, because it draws random numbers. */
  private GatewaySelector getSelector() {
    if (selector == null) {
      selector = new GatewaySelector(registry, assignedIndex, preferredGatewayId);
    }
    return selector;
  }

  private int getTimeoutDoublings() {
    return Math.min(Math.max(0, timeoutCount - MAX_IMMEDIATE_FAILOVERS), MAX_DOUBLINGS);
  }

  /**
   * If every gateway is unavailable, the handshakes of all clients must not add to the outage. So
   * the connection stays for as long as it had been failing before.
   */
  private void leaveUnavailableGateway(long nowNanos) {
    long maxUseNanos = TickClock.TICK_NANOS * (PING_TIMEOUT_TICKS << MAX_DOUBLINGS);
    long minUseNanos =
        failureCount <= MAX_IMMEDIATE_FAILOVERS
            ? 0
            : Math.min(connectNanos - firstFailureNanos, maxUseNanos);
    if (registry.getGatewayIds().size() > 1 && nowNanos - connectNanos >= minUseNanos) {
      failOver("cannot serve requests");
    }
  }

  private void failOver(String cause) {
    Peer closedPeer = peer;
    if (closedPeer != null) {
      transitionToDisconnected("gateway " + closedPeer + " " + cause);
      registry.closePeer(closedPeer);
    }
  }

  private void startMigration(long nowNanos) {
    if (nowNanos - lastMigrationNanos > MIGRATION_INTERVAL_NANOS << (MAX_DOUBLINGS + 2)) {
      failedMigrationCount = 0;
    }
    String targetId = getSelector().selectGateway();
    if (!targetId.equals(gatewayId) && getSelector().acceptsConnection(targetId)) {
      failedMigrationCount++;
      lastMigrationNanos = nowNanos;
      candidate = new Candidate(targetId, registry.openPeer(targetId, this));
      candidate.peer().send(new Ping(environment.createRequestId()));
      closePeerLater(candidate.peer());
    }
    scheduleMigration(nowNanos);
  }

  /** The generation stays, because the requests in flight are still answered on the old peer. */
  private void finishMigration(Candidate target, Pong pong, long nowNanos) {
    candidate = null;
    if (peer != null && getSelector().acceptsConnection(target.gatewayId(), pong.weights())) {
      getSelector().setWeights(pong.weights());
      registry.counters.migrations().increment();
      failedMigrationCount = Math.max(0, failedMigrationCount - 1);
      hasMigrated = true;
      closePeerLater(peer);
      transitionToConnected(target.gatewayId(), target.peer(), nowNanos);
    }
  }

  private long getMigrationIntervalNanos() {
    return MIGRATION_INTERVAL_NANOS << Math.min(failedMigrationCount, MAX_DOUBLINGS);
  }

  /** The jitter spreads the handshakes of the clients that return to a recovered gateway. */
  private void scheduleMigration(long nowNanos) {
    long intervalNanos = getMigrationIntervalNanos();
    nextMigrationNanos = nowNanos + intervalNanos + environment.getRandom().nextLong(intervalNanos);
  }

  private void closePeerLater(Peer oldPeer) {
    environment.schedule(
        MIGRATION_INTERVAL_NANOS,
        () -> {
          candidate = candidate != null && oldPeer.equals(candidate.peer()) ? null : candidate;
          if (!isCurrent(oldPeer)) {
            registry.closePeer(oldPeer);
          }
        });
  }

  private void transitionToConnected(String newGatewayId, Peer newPeer, long nowNanos) {
    gatewayId = newGatewayId;
    peer = newPeer;
    state = State.CONNECTED;
    pingId = NO_PING;
    connectTick = registry.clock.getTick();
    connectNanos = nowNanos;
    listener.handleGatewayChange(gatewayId);
    scheduleMigration(nowNanos);
  }
}
