package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.Redirect;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends this gateway's clients to other gateways while it is slow or refuses requests and they do
 * not. If the whole cluster is overloaded, no gateway is better and no client reconnects. A round
 * is one window of the {@link DelayMonitor}. See journal/gateway-failover.md.
 */
final class ClientRedirector {
  /** A smaller delay, or difference between two delays, is of no consequence. */
  private static final long TOLERATED_DELAY_NANOS = MILLISECONDS.toNanos(3);

  private static final int SLOWNESS_FACTOR = 3;
  private static final int MAX_PINGS_PER_ROUND = 8;

  /** A round redirects this fraction of the clients, and twice as many as the one before it. */
  private static final int INITIAL_SHARE_DIVISOR = 8;

  /** Bounds the TLS handshakes that a round causes at one gateway. */
  private static final int MAX_REDIRECTS_PER_TARGET = 512;

  /** How long this gateway counts as slow. Within this time a client closes its old connection. */
  private static final long HOLD_NANOS = SECONDS.toNanos(4);

  private record Candidate(String gatewayId, long delayNanos) {}

  private final NodeContext context;
  private final Environment environment;
  private final AdmissionControl admission;
  private final DelayMonitor delayMonitor;
  private final Counter redirectCount;
  private final Map<Long, String> gatewayIdsByPingId = new HashMap<>();
  private final List<Candidate> candidates = new ArrayList<>();
  private long previousDelayNanos;
  private boolean wasOverloaded;
  private long slowUntilNanos = Long.MIN_VALUE;
  private int shareDivisor = INITIAL_SHARE_DIVISOR;

  ClientRedirector(NodeContext context, AdmissionControl admission) {
    this.context = context;
    this.environment = context.environment();
    this.admission = admission;
    this.delayMonitor = new DelayMonitor(context, this::finishRound);
    this.redirectCount =
        environment.getMetrics().getCounter("gateway_redirects", "Clients sent to another gateway");
    environment
        .getMetrics()
        .setGauge(
            "gateway_queue_delay_microseconds",
            "Median delay of this gateway's timers and round trips",
            () -> NANOSECONDS.toMicros(delayMonitor.getDelayNanos()));
    environment.addMessageHandler(Pong.class, (_, pong) -> handlePong(pong));
  }

  Pong createPong(long requestId, boolean isHealthy) {
    return new Pong(
        requestId,
        isHealthy,
        isHealthy && !isSlow() && !admission.isOverloaded(),
        // When all gateways become slow at once, another's median can rise before this one's.
        Math.max(delayMonitor.getDelayNanos(), delayMonitor.getLastSampleNanos()));
  }

  private boolean isSlow() {
    return environment.getNanoTime() < slowUntilNanos;
  }

  private void handlePong(Pong pong) {
    String gatewayId = gatewayIdsByPingId.remove(pong.requestId());
    if (gatewayId != null && pong.hasSpareCapacity()) {
      candidates.add(new Candidate(gatewayId, pong.delayNanos()));
    }
  }

  /** The candidates answered between two windows, and both windows must be worse than they are. */
  private void finishRound() {
    long delayNanos = delayMonitor.getDelayNanos();
    boolean isOverloaded = admission.isOverloaded();
    redirectToBetterGateways(
        Math.min(previousDelayNanos, delayNanos), wasOverloaded && isOverloaded);
    previousDelayNanos = delayNanos;
    wasOverloaded = isOverloaded;
    candidates.clear();
    gatewayIdsByPingId.clear();
    if (delayNanos > TOLERATED_DELAY_NANOS || isOverloaded) {
      pingGateways();
    }
  }

  private void redirectToBetterGateways(long delayNanos, boolean isOverloaded) {
    List<String> targetIds =
        findCandidatesBelow(
            Math.max(
                (delayNanos - 2 * TOLERATED_DELAY_NANOS) / SLOWNESS_FACTOR,
                isOverloaded ? TOLERATED_DELAY_NANOS : 0));
    if (targetIds.isEmpty()) {
      shareDivisor = INITIAL_SHARE_DIVISOR;
      if (isSlow()) {
        // Without its clients a slow gateway has little delay, but they must not return yet.
        targetIds = findCandidatesBelow(delayNanos - TOLERATED_DELAY_NANOS);
      }
    }
    if (!targetIds.isEmpty()) {
      slowUntilNanos = environment.getNanoTime() + HOLD_NANOS;
      redirectClients(targetIds);
      shareDivisor = Math.max(1, shareDivisor / 2);
    }
  }

  private List<String> findCandidatesBelow(long delayNanos) {
    return candidates.stream()
        .filter(candidate -> candidate.delayNanos() < delayNanos)
        .map(Candidate::gatewayId)
        .toList();
  }

  private void redirectClients(List<String> targetIds) {
    long nowNanos = environment.getNanoTime();
    List<ClientSession> sessions = new ArrayList<>(admission.getSessions());
    sessions.removeIf(session -> nowNanos < session.nextRedirectNanos);
    Collections.shuffle(sessions, environment.getRandom());
    int count =
        Math.min(
            Math.ceilDiv(sessions.size(), shareDivisor),
            MAX_REDIRECTS_PER_TARGET * targetIds.size());
    for (int index = 0; index < count; index++) {
      ClientSession session = sessions.get(index);
      session.nextRedirectNanos = nowNanos + HOLD_NANOS;
      session.client.send(
          new Redirect(environment.createRequestId(), targetIds.get(index % targetIds.size())));
    }
    redirectCount.add(count);
  }

  private void pingGateways() {
    List<String> gatewayIds = new ArrayList<>(context.topology().getNodeIds(Role.GATEWAY));
    gatewayIds.remove(environment.getSelf().nodeId());
    Collections.shuffle(gatewayIds, environment.getRandom());
    for (String gatewayId : gatewayIds.stream().limit(MAX_PINGS_PER_ROUND).toList()) {
      long pingId = environment.createRequestId();
      gatewayIdsByPingId.put(pingId, gatewayId);
      environment.getPeer(gatewayId).send(new Ping(pingId));
    }
  }
}
