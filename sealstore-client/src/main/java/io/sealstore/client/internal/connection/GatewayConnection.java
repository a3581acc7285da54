package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Uses one gateway at a time. It <em>fails over</em> when that gateway is silent, disconnects or
 * reports itself unavailable, and then sends its requests again. It <em>migrates</em> when the
 * {@link GatewaySelector} prefers another that has answered a ping, and then no request is lost.
 * Silence is measured by a clock that stops while this process is paused.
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

  /** The delay of a reconnect, and of the next copy of a refused request. */
  public static final Backoff RETRY_BACKOFF = Backoff.ofDoublings(MILLISECONDS.toNanos(20), 5);

  private static final int MAX_DOUBLINGS = 4;
  private static final Backoff PING_DELAY =
      Backoff.ofDoublings(MILLISECONDS.toNanos(150), MAX_DOUBLINGS);
  private static final Backoff PING_TIMEOUT =
      Backoff.ofDoublings(MILLISECONDS.toNanos(450), MAX_DOUBLINGS);

  /**
   * A gateway queues handshakes when many clients connect at once; leaving would waste them. A
   * migration needs a handshake, so this is also the interval between migrations.
   */
  private static final Backoff HANDSHAKE_TIMEOUT =
      Backoff.ofDoublings(SECONDS.toNanos(3), MAX_DOUBLINGS);

  /**
   * After this many failovers in a row the cause is probably not the gateway, and timeouts double.
   */
  private static final int MAX_IMMEDIATE_FAILOVERS = 2;

  /** A ping on a new connection follows the handshakes. */
  private static final int PING_ROUND_TRIP_COUNT = 4;

  private static final long NO_PING = 0;
  private static final String HANDSHAKE_FAILURE = "did not complete the TLS handshake";

  private record Candidate(String gatewayId, Peer peer) {}

  private final GatewayRegistry registry;
  private final Environment environment;
  private final Listener listener;
  private final ConnectionActivity activity = new ConnectionActivity();
  private final GatewayProbe probe;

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
  private @Nullable GradualReturn gradualReturn;

  /** Includes the one that is running. */
  private int failedMigrationCount;

  private boolean hasMigrated;
  private long lastMigrationNanos;
  private long nextMigrationNanos;
  private long nextAvoidanceNanos = Long.MIN_VALUE;

  /** Until its first reply, such a gateway is probably busy with the handshakes of others. */
  private boolean wasHandshakeSlow;

  /** The previous gateway runs, and this one may be on the machine that caused the outage. */
  private boolean hasLeftUnavailableGateway;

  private long connectNanos;
  private long pingId = NO_PING;

  // By the pause-aware clock.
  private long connectTickNanos;
  private long pingTickNanos;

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
    this.probe = new GatewayProbe(registry, this);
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
      if (failureCount == 0) {
        getSelector().clearFailures(); // Those of avoidGateway.
      }
      startMigration(nowNanos);
    }
    return peer;
  }

  /** Returns {@code currentPeer}, or the previous one for the excess of a {@link GradualReturn}. */
  public Peer selectRecipient(Peer currentPeer) {
    return gradualReturn != null && registry.isOpen(gradualReturn.previousPeer)
        ? gradualReturn.selectRecipient(currentPeer)
        : currentPeer;
  }

  /** Counts a reply of either gateway. One that refuses quickly must not attract requests. */
  public void countReply(Peer sender, boolean isServed) {
    if (isServed) {
      registry.witnessKeeper.recordServedRequest(sender);
    }
    if (gradualReturn != null && (isServed || isCurrent(sender))) {
      gradualReturn.recordReply(sender);
    } else {
      gradualReturn = null;
    }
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
    nextResendNanos = wasLastReplyServed ? nowNanos : nowNanos + PING_TIMEOUT.initialNanos();
    return true;
  }

  /** Returns when a large message last advanced, behind which a request or its reply may wait. */
  public long getLastTransferTickNanos() {
    return activity.getLastTransferNanos();
  }

  /**
   * Migrates from a gateway that is available, but has not served a request that another may serve.
   * The connection returns less and less often.
   */
  public void avoidGateway(long nowNanos) {
    if (state == State.CONNECTED && candidate == null && nowNanos >= nextAvoidanceNanos) {
      nextAvoidanceNanos = nowNanos + HANDSHAKE_TIMEOUT.initialNanos();
      getSelector().recordFailure(gatewayId);
      startMigration(nowNanos);
      failedMigrationCount += candidate != null ? 1 : 0;
    }
  }

  /** Records the reply to a request that was sent at {@code sendTickNanos}. */
  public void recordReply(long tickNanos, long sendTickNanos, boolean isServed) {
    activity.recordDelay(tickNanos - sendTickNanos, timeoutCount > MAX_IMMEDIATE_FAILOVERS);
    recordReply(tickNanos, isServed);
  }

  private void recordReply(long tickNanos, boolean isServed) {
    nextResendNanos = isServed ? Long.MIN_VALUE : nextResendNanos;
    wasLastReplyServed = isServed;
    activity.recordActivity(tickNanos);
    probe.closePeer();
    if (wasHandshakeSlow && candidate != null) {
      // A queued handshake costs its gateway nothing if it is abandoned.
      registry.closePeer(candidate.peer());
      candidate = null;
      getSelector().clearFailures();
    }
    wasHandshakeSlow = false;
    pingId = NO_PING;
    if (isServed && failureCount > 0 && state == State.CONNECTED) {
      failureCount = 0;
      timeoutCount = 0;
      lastFailure = null;
      probe.clearHistory();
      getSelector().clearFailures();
    }
  }

  /**
   * Called for each slow or expiring request, which has been in flight since {@code sendTickNanos}.
   * Returns for how long further calls would have no effect.
   */
  public long checkHealth(long tickNanos, long sendTickNanos) {
    int doublingCount = timeoutCount - MAX_IMMEDIATE_FAILOVERS;
    if (peer != null
        && activity.detectTransfer(
            tickNanos, registry.host.getPartialFrameBytes(peer), peer.getQueuedBytes())) {
      pingTickNanos = tickNanos;
    }
    if (timeoutCount > 0) {
      updateProbe(tickNanos);
    }
    if (peer != null && registry.host.isAuthenticating(peer)) {
      wasHandshakeSlow = true;
      if (tickNanos - connectTickNanos > getHandshakeTimeoutNanos(doublingCount)) {
        timeoutCount++;
        failOver(HANDSHAKE_FAILURE);
      } else if (failureCount == 0 && tickNanos - connectTickNanos > getSilenceTimeoutNanos(0)) {
        // The gateway may be paused, or queue handshakes. The first of two to answer is used.
        avoidGateway(environment.getNanoTime());
      }
    } else if (pingId != NO_PING) {
      Backoff timeout = wasHandshakeSlow ? HANDSHAKE_TIMEOUT : PING_TIMEOUT;
      if (tickNanos - pingTickNanos > getPingTimeoutNanos(timeout, doublingCount)) {
        registry.counters.pingTimeouts().increment();
        timeoutCount++;
        failOver("did not answer a ping");
      }
    } else if (peer != null) {
      long silenceNanos = activity.measureSilence(tickNanos, sendTickNanos);
      if (silenceNanos <= PING_DELAY.getDelayNanos(doublingCount)) {
        return Math.max(0, PING_DELAY.initialNanos() - silenceNanos);
      }
      pingId = environment.createRequestId();
      pingTickNanos = tickNanos;
      peer.send(new Ping(pingId));
    }
    return 0;
  }

  /** Gateways often fall silent together, as those of one zone do. */
  private void updateProbe(long tickNanos) {
    if (hasGatewayAnswered()) {
      probe.closePeer();
    } else if (tickNanos - probe.getStartTickNanos(connectTickNanos) > getSilenceTimeoutNanos(0)) {
      probe.pingNextGateway(getSelector(), gatewayId, tickNanos);
    }
  }

  private boolean hasGatewayAnswered() {
    return peer != null && (activity.hasActivity() || registry.host.isEstablished(peer));
  }

  private void finishProbe(Peer sender, Pong pong, long nowNanos) {
    String targetId = probe.getGatewayId();
    if (!hasGatewayAnswered() && getSelector().acceptsConnection(targetId, pong.weights())) {
      probe.releasePeer();
      failOver("did not answer a new connection");
      getSelector().setWeights(pong.weights());
      transitionToConnected(targetId, sender, nowNanos);
      activity.recordActivity(connectTickNanos);
    }
  }

  private long getPingTimeoutNanos(Backoff timeout, int doublingCount) {
    return Math.max(
        timeout.getDelayNanos(doublingCount), PING_ROUND_TRIP_COUNT * activity.getRoundTripNanos());
  }

  private long getSilenceTimeoutNanos(int doublingCount) {
    return PING_DELAY.getDelayNanos(doublingCount)
        + getPingTimeoutNanos(PING_TIMEOUT, doublingCount);
  }

  private long getHandshakeTimeoutNanos(int doublingCount) {
    return hasLeftUnavailableGateway
        ? getSilenceTimeoutNanos(doublingCount)
        : getPingTimeoutNanos(HANDSHAKE_TIMEOUT, doublingCount);
  }

  @Override
  public void handlePong(Peer sender, Pong pong) {
    long nowNanos = environment.getNanoTime();
    if (candidate != null && sender.equals(candidate.peer())) {
      finishMigration(candidate, pong, nowNanos);
    } else if (probe.hasPeer(sender)) {
      finishProbe(sender, pong, nowNanos);
    } else if (isCurrent(sender)) {
      long tickNanos = registry.clock.getTickNanos();
      if (pingId != NO_PING && pong.requestId() == pingId) {
        activity.recordDelay(tickNanos - pingTickNanos, /* wasTimeoutDoubled= */ false);
      }
      recordReply(tickNanos, false);
      int previousWeight = getSelector().getWeight(gatewayId);
      getSelector().setWeights(pong.weights());
      state = getSelector().isUnavailable(gatewayId) ? State.UNAVAILABLE : State.CONNECTED;
      if (state == State.UNAVAILABLE) {
        leaveUnavailableGateway(nowNanos);
      } else if (candidate == null
          && (getSelector().getWeight(gatewayId) < previousWeight
              || !getSelector().acceptsConnection(gatewayId))) {
        // The gateway paces this by its changes of weight, and measures the result of each.
        startMigration(nowNanos);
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
    } else if (probe.hasPeer(closedPeer)) {
      probe.releasePeer();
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
    gradualReturn = null;
    lastFailure = cause;
    firstFailureNanos = failureCount == 0 ? environment.getNanoTime() : firstFailureNanos;
    pingId = NO_PING;
    wasHandshakeSlow = false;
    hasLeftUnavailableGateway = false;
    generation++;
    nextResendNanos = Long.MIN_VALUE;
    wasLastReplyServed = true; // The next gateway gets the whole backlog.
    listener.handleConnectionLoss();
    reconnectNanos =
        environment.getNanoTime()
            + RETRY_BACKOFF.drawDelayNanos(environment.getRandom(), failureCount++);
  }

  /** Is created on the environment's thread, because it draws random numbers. */
  private GatewaySelector getSelector() {
    if (selector == null) {
      selector = new GatewaySelector(registry, assignedIndex, preferredGatewayId);
    }
    return selector;
  }

  /**
   * If every gateway is unavailable, the handshakes of all clients must not add to the outage. So
   * the connection stays for as long as it had been failing before.
   */
  private void leaveUnavailableGateway(long nowNanos) {
    long minUseNanos =
        failureCount <= MAX_IMMEDIATE_FAILOVERS
            ? 0
            : Math.min(connectNanos - firstFailureNanos, PING_TIMEOUT.maximumNanos());
    if (registry.getGatewayIds().size() > 1 && nowNanos - connectNanos >= minUseNanos) {
      failOver("cannot serve requests");
      hasLeftUnavailableGateway = true;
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
    if (nowNanos - lastMigrationNanos > 4 * HANDSHAKE_TIMEOUT.maximumNanos()) {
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
    Peer previousPeer = peer;
    if (previousPeer == null
        || !getSelector().acceptsConnection(target.gatewayId(), pong.weights())) {
      return;
    }
    if (wasHandshakeSlow) {
      failOver(HANDSHAKE_FAILURE);
    } else {
      registry.counters.migrations().increment();
      hasMigrated = true;
      gradualReturn = null;
      if (getSelector().isHealthy(gatewayId)) {
        startGradualReturn(previousPeer);
      } else {
        closePeerLater(previousPeer);
      }
    }
    getSelector().setWeights(pong.weights());
    failedMigrationCount = Math.max(0, failedMigrationCount - 1);
    transitionToConnected(target.gatewayId(), target.peer(), nowNanos);
  }

  private void startGradualReturn(Peer previousPeer) {
    var started = new GradualReturn(previousPeer);
    gradualReturn = started;
    environment.schedule(
        HANDSHAKE_TIMEOUT.initialNanos(),
        () -> {
          gradualReturn = started.equals(gradualReturn) ? null : gradualReturn;
          if (started.hasUsedPreviousPeer()) {
            closePeerLater(previousPeer);
          } else {
            registry.closePeer(previousPeer);
          }
        });
  }

  /** The jitter spreads the handshakes of the clients that return to a recovered gateway. */
  private void scheduleMigration(long nowNanos) {
    long intervalNanos = HANDSHAKE_TIMEOUT.getDelayNanos(failedMigrationCount);
    nextMigrationNanos = nowNanos + intervalNanos + environment.getRandom().nextLong(intervalNanos);
  }

  /** A candidate has that time for its pong, and a previous gateway for its replies. */
  private void closePeerLater(Peer oldPeer) {
    environment.schedule(
        HANDSHAKE_TIMEOUT.initialNanos(),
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
    activity.resetForNewPeer();
    connectTickNanos = registry.clock.getTickNanos();
    connectNanos = nowNanos;
    listener.handleGatewayChange(gatewayId);
    scheduleMigration(nowNanos);
  }
}
