package io.sealstore.client.internal.connection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.client.internal.connection.ConnectionRace.Cause;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Uses one gateway at a time. When that gateway is silent or unavailable, or the {@link
 * GatewaySelector} prefers another, it starts a {@link ConnectionRace} and meanwhile keeps the
 * gateway. Leaving one that does not work is a <em>failover</em>, after which the requests in
 * flight are sent again. Leaving one that works is a <em>migration</em>, which loses no request.
 */
public final class GatewayConnection implements GatewayRegistry.PeerOwner {
  /** The layer that sends requests on the connection. */
  public interface Listener {
    /** Further requests go to {@code gatewayId}. */
    void handleGatewayChange(String gatewayId);

    /** The requests in flight are lost. */
    void handleConnectionLoss();

    /** The current gateway has reported that it is congested. */
    void handleCongestion();

    /** The current gateway has sent {@code overload}. */
    void handleOverload(Overload overload);
  }

  /** The delay of a reconnect, and of the next copy of a refused request. */
  public static final Backoff RETRY_BACKOFF = Backoff.ofDoublings(MILLISECONDS.toNanos(20), 5);

  private static final long OUTAGE_RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(450);

  /**
   * The duration of a race, which must cover a queued handshake, and the interval between
   * migrations. Each doubles after a failure.
   */
  private static final Backoff RACE_TIMEOUT = Backoff.ofDoublings(SECONDS.toNanos(3), 4);

  private final GatewayRegistry registry;
  private final Environment environment;
  private final Listener listener;
  private final SilenceDetector silence = new SilenceDetector();
  private final int assignedIndex;
  private final @Nullable String preferredGatewayId;
  private volatile boolean isClosed;

  private @Nullable GatewaySelector selector;
  private @Nullable Peer peer;
  private String gatewayId = "";
  private int generation;
  private @Nullable ConnectionRace race;
  private @Nullable GradualReturn gradualReturn;

  // Since a request was last served.
  private @Nullable String lastFailure;
  private int failoverCount;
  private int timedOutRaceCount;

  private long reconnectNanos;
  private long lastTransferTickNanos;

  /** Until then no request that is refused as unavailable is resent, unless one is served. */
  private long nextResendNanos = Long.MIN_VALUE;

  private boolean wasLastReplyServed;

  /** The recent migrations that found no gateway, or that had to be taken back. */
  private int failedMigrationCount;

  private boolean hasMigrated;
  private long lastMigrationNanos;
  private long nextMigrationNanos;
  private long nextAvoidanceNanos = Long.MIN_VALUE;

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
    endRace();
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
    if (peer == null && nowNanos >= reconnectNanos) {
      String newGatewayId = getSelector().rankGateways().get(0);
      // The weights were those of the previous gateway. This one sends its own unless all are full.
      getSelector().setWeights(List.of());
      adoptPeer(newGatewayId, registry.openPeer(newGatewayId, this));
    } else if (peer != null && nowNanos >= nextMigrationNanos) {
      if (lastFailure == null && race == null) {
        getSelector().clearFailures(); // Those of avoidGateway.
      }
      checkWeight();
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

  /** Returns the gateways of the client's site, or all if it has none. */
  public List<String> getLocalGatewayIds() {
    return registry.getLocalGatewayIds();
  }

  /** Returns whether {@code otherId} may serve reads in place of the current gateway. */
  public boolean acceptsOverflow(String otherId) {
    return getSelector().acceptsOverflow(otherId, gatewayId);
  }

  /** Returns whether the connection has used its preferred gateway, and has lost or left it. */
  public boolean hasLeftPreferredGateway() {
    return !gatewayId.isEmpty() && (peer == null || !gatewayId.equals(preferredGatewayId));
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

  /** Returns why a gateway last failed, or null if a request has been served since. */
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
    nextResendNanos = wasLastReplyServed ? nowNanos : nowNanos + OUTAGE_RESEND_INTERVAL_NANOS;
    return true;
  }

  /** Returns when a large message last advanced, behind which a request or its reply may wait. */
  public long getLastTransferTickNanos() {
    return lastTransferTickNanos;
  }

  /**
   * Migrates from a gateway that is available, but has not served a request that another may serve.
   * The connection returns less and less often.
   */
  public void avoidGateway(long nowNanos) {
    if (peer != null && race == null && nowNanos >= nextAvoidanceNanos) {
      nextAvoidanceNanos = nowNanos + RACE_TIMEOUT.initialNanos();
      getSelector().recordFailure(gatewayId);
      startMigration();
      failedMigrationCount += race != null ? 1 : 0;
    }
  }

  /** Records the reply to a request that was sent at {@code sendTickNanos}. */
  public void recordReply(long tickNanos, long sendTickNanos, boolean isServed) {
    silence.recordDelay(tickNanos - sendTickNanos);
    recordActivity(tickNanos);
    wasLastReplyServed = isServed;
    nextResendNanos = isServed ? Long.MIN_VALUE : nextResendNanos;
    if (isServed && lastFailure != null && !getSelector().isUnavailable(gatewayId)) {
      lastFailure = null;
      failoverCount = 0;
      timedOutRaceCount = 0;
      silence.resetBackoff();
      getSelector().clearFailures();
    }
  }

  /**
   * Called for each slow or expiring request, which has been in flight since {@code sendTickNanos}.
   * Returns for how long further calls would have no effect.
   */
  public long checkHealth(long tickNanos, long sendTickNanos) {
    if (peer == null) {
      return 0;
    }
    if (silence.detectDownload(registry.host.getPartialFrameBytes(peer))) {
      recordTransfer(tickNanos);
    }
    long idleNanos = silence.computeTimeUntilPing(tickNanos, sendTickNanos);
    if (idleNanos == 0 && silence.tryStartPing(tickNanos)) {
      peer.send(new Ping(environment.createRequestId()));
    } else if (silence.checkPingTimeout(tickNanos) && !isRacing(Cause.SILENCE)) {
      registry.counters.pingTimeouts().increment();
      startFailover(Cause.SILENCE, "did not answer a ping");
    }
    return idleNanos;
  }

  @Override
  public void handlePong(Peer sender, Pong pong) {
    if (isCurrent(sender)) {
      recordActivity(registry.clock.getTickNanos());
      if (pong.isCongested()) {
        listener.handleCongestion();
        if (pong.requestId() == 0 && getSelector().hasWeights(pong.weights())) {
          return; // Such a report precedes most replies, and must not repeat a failed migration.
        }
      }
      int previousWeight = getSelector().getWeight(gatewayId);
      getSelector().setWeights(pong.weights());
      if (isRacing(Cause.UNAVAILABILITY) && !getSelector().isUnavailable(gatewayId)) {
        endRace();
      }
      // The gateway paces migrations by its changes of weight, and measures the result of each.
      if (getSelector().getWeight(gatewayId) < previousWeight
          || !getSelector().acceptsConnection(gatewayId)) {
        checkWeight();
      }
    } else if (race != null) {
      handleRacePong(race, sender, pong);
    }
  }

  @Override
  public void handleOverload(Peer sender, Overload overload) {
    if (isCurrent(sender)) {
      listener.handleOverload(overload);
    }
  }

  @Override
  public void handleUploadProgress(Peer sender) {
    if (isCurrent(sender)) {
      recordTransfer(registry.clock.getTickNanos());
    }
  }

  @Override
  public void handleDisconnect(Peer closedPeer) {
    if (isCurrent(closedPeer)) {
      lastFailure = registry.host.describeDisconnect(closedPeer);
      reconnectNanos =
          environment.getNanoTime()
              + RETRY_BACKOFF.drawDelayNanos(environment.getRandom(), failoverCount);
      endRace();
      dropPeer(closedPeer);
    } else if (race != null) {
      race.removePeer(closedPeer);
    }
  }

  /** Is created on the environment's thread, because it draws random numbers. */
  private GatewaySelector getSelector() {
    if (selector == null) {
      selector = new GatewaySelector(registry, assignedIndex, preferredGatewayId);
    }
    return selector;
  }

  /** A ping or its pong waits behind a large message, so its progress counts as activity. */
  private void recordTransfer(long tickNanos) {
    lastTransferTickNanos = tickNanos;
    recordActivity(tickNanos);
  }

  private void recordActivity(long tickNanos) {
    silence.recordActivity(tickNanos);
    if (isRacing(Cause.SILENCE)) {
      endRace();
    }
  }

  private void checkWeight() {
    boolean isAvailable = !getSelector().isUnavailable(gatewayId);
    if (isAvailable && !registry.allowsMigration()) {
      nextMigrationNanos = Long.MIN_VALUE; // The next request asks again.
      return;
    }
    scheduleMigration();
    if (isAvailable) {
      startMigration();
    } else if (race == null || race.cause == Cause.PREFERENCE) {
      startFailover(Cause.UNAVAILABILITY, "cannot serve requests");
    }
  }

  /** A silent gateway takes part too, because only the connection to it may be broken. */
  private void startFailover(Cause cause, String failure) {
    lastFailure = "gateway " + peer + " " + failure;
    getSelector().recordFailure(gatewayId);
    List<String> gatewayIds = new ArrayList<>(getSelector().rankGateways());
    if (gatewayIds.remove(gatewayId) && cause == Cause.SILENCE) {
      gatewayIds.add(gatewayId);
    }
    startRace(cause, gatewayIds, RACE_TIMEOUT.getDelayNanos(timedOutRaceCount));
  }

  private void startMigration() {
    List<String> gatewayIds = getSelector().listPreferredGateways(gatewayId);
    if (race != null || gatewayIds.isEmpty()) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    boolean isRecent = nowNanos - lastMigrationNanos <= 4 * RACE_TIMEOUT.maximumNanos();
    failedMigrationCount = isRecent ? failedMigrationCount + 1 : 1;
    lastMigrationNanos = nowNanos;
    scheduleMigration();
    startRace(Cause.PREFERENCE, gatewayIds, RACE_TIMEOUT.initialNanos());
  }

  /** The jitter spreads the handshakes of the clients that return to a recovered gateway. */
  private void scheduleMigration() {
    long intervalNanos = RACE_TIMEOUT.getDelayNanos(failedMigrationCount);
    nextMigrationNanos =
        environment.getNanoTime() + intervalNanos + environment.getRandom().nextLong(intervalNanos);
  }

  private void startRace(Cause cause, List<String> gatewayIds, long timeoutNanos) {
    endRace();
    var started = new ConnectionRace(registry, this, cause, gatewayIds);
    race = started;
    environment.schedule(
        timeoutNanos,
        () -> {
          if (started.equals(race)) {
            endRace();
            if (cause != Cause.PREFERENCE) {
              timedOutRaceCount++;
              started.getPendingIds().forEach(getSelector()::recordFailure);
              nextMigrationNanos = Long.MIN_VALUE;
            }
          }
        });
  }

  private boolean isRacing(Cause cause) {
    return race != null && race.cause == cause;
  }

  private void endRace() {
    if (race != null) {
      race.endRace();
      race = null;
    }
  }

  private void handleRacePong(ConnectionRace current, Peer sender, Pong pong) {
    String targetId = current.findGatewayId(sender);
    if (targetId == null) {
      return;
    }
    boolean isAccepted =
        current.cause == Cause.PREFERENCE
            ? getSelector().acceptsConnection(targetId, pong.weights())
            : GatewayWeight.findWeight(pong.weights(), targetId) != GatewayWeight.UNAVAILABLE;
    if (!isAccepted) {
      // An unrequested pong must not start a second series of pings.
      if (current.cause != Cause.PREFERENCE && pong.requestId() != 0) {
        current.repeatPing(sender);
      }
      return;
    }
    current.removePeer(sender);
    endRace();
    Peer previousPeer = requireNonNull(peer);
    if (current.cause == Cause.PREFERENCE) {
      finishMigration(previousPeer);
    } else {
      if (current.cause == Cause.SILENCE) {
        silence.backOff();
      }
      dropPeer(previousPeer);
    }
    getSelector().setWeights(pong.weights());
    adoptPeer(targetId, sender);
  }

  /** The previous gateway still answers its requests, and takes the excess of a return. */
  private void finishMigration(Peer previousPeer) {
    registry.counters.migrations().increment();
    hasMigrated = true;
    failedMigrationCount = Math.max(0, failedMigrationCount - 1);
    GradualReturn started =
        getSelector().isHealthy(gatewayId) ? new GradualReturn(previousPeer) : null;
    gradualReturn = started;
    environment.schedule(
        RACE_TIMEOUT.initialNanos(),
        () -> {
          gradualReturn = Objects.equals(started, gradualReturn) ? null : gradualReturn;
          boolean hasRecentRequests = started != null && started.hasUsedPreviousPeer();
          environment.schedule(
              hasRecentRequests ? RACE_TIMEOUT.initialNanos() : 0,
              () -> registry.closePeer(previousPeer));
        });
  }

  private void dropPeer(Peer failedPeer) {
    registry.counters.failovers().increment();
    registry.closePeer(failedPeer);
    getSelector().recordFailure(gatewayId);
    // A gateway that fails after each return is tried less and less often.
    failedMigrationCount += hasMigrated ? 1 : 0;
    hasMigrated = false;
    failoverCount++;
    peer = null;
    gradualReturn = null;
    generation++;
    nextResendNanos = Long.MIN_VALUE;
    wasLastReplyServed = true; // The next gateway gets the whole backlog.
    listener.handleConnectionLoss();
  }

  private void adoptPeer(String newGatewayId, Peer newPeer) {
    gatewayId = newGatewayId;
    peer = newPeer;
    silence.resetForNewPeer();
    listener.handleGatewayChange(gatewayId);
    scheduleMigration();
  }
}
