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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends this gateway's clients to other gateways while it is slow or refuses requests and most of
 * them do not. If the whole cluster is overloaded or noisy, no client reconnects. A round is one
 * window of the {@link DelayMonitor}. See journal/gateway-failover.md.
 */
final class ClientRedirector {
  /** A smaller delay, or difference between two delays, is of no consequence. */
  private static final long TOLERATED_DELAY_NANOS = MILLISECONDS.toNanos(3);

  private static final int SLOWNESS_FACTOR = 3;
  private static final int MAX_PINGS_PER_ROUND = 8;

  /** This gateway is judged by the best of its last rounds, and others by the mean of theirs. */
  private static final int EVIDENCE_ROUND_COUNT = 3;

  private static final int HISTORY_ROUND_COUNT = 8;

  /** The first round redirects this fraction of the clients, and each next one twice as many. */
  private static final int INITIAL_SHARE_DIVISOR = 8;

  /** Per round. A TLS handshake takes 1 to 2 ms of the target's event loop. */
  private static final int MAX_REDIRECTS_PER_TARGET = 64;

  /** How long this gateway counts as slow. Within this time a client closes its old connection. */
  private static final long HOLD_NANOS = SECONDS.toNanos(4);

  /** Outlasts the backlog and the refusals of a gateway that only had too many clients. */
  private static final long BALANCE_PAUSE_NANOS = SECONDS.toNanos(2);

  private record Target(String gatewayId, int clientCount) {}

  private final NodeContext context;
  private final Environment environment;
  private final AdmissionControl admission;
  private final DelayMonitor delayMonitor;
  private final Counter redirectCount;
  private final Map<Long, String> gatewayIdsByPingId = new LinkedHashMap<>();
  private final Map<Long, Pong> pongsByPingId = new HashMap<>();
  private final Deque<Long> recentDelaysNanos = new ArrayDeque<>();
  private long meanDelayNanos;
  private int overloadedRoundCount;
  private long slowUntilNanos = Long.MIN_VALUE;
  private long pauseUntilNanos = Long.MIN_VALUE;
  private int previousRedirectCount;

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

  Pong createPong(long requestId, GatewayHealth health) {
    return new Pong(
        requestId,
        health.shouldKeepClients(),
        health.isReady() && !health.isImpaired() && !isSlow() && !admission.isOverloaded(),
        // When all gateways become slow at once, another's median can rise before this one's.
        Math.max(
            meanDelayNanos,
            Math.max(delayMonitor.getDelayNanos(), delayMonitor.getLastSampleNanos())),
        admission.getSessions().size());
  }

  private boolean isSlow() {
    return environment.getNanoTime() < slowUntilNanos;
  }

  private void handlePong(Pong pong) {
    if (gatewayIdsByPingId.containsKey(pong.requestId())) {
      pongsByPingId.put(pong.requestId(), pong);
    }
  }

  private void finishRound() {
    long delayNanos = delayMonitor.getDelayNanos();
    recentDelaysNanos.addFirst(delayNanos);
    if (recentDelaysNanos.size() > HISTORY_ROUND_COUNT) {
      recentDelaysNanos.removeLast();
    }
    meanDelayNanos = recentDelaysNanos.stream().reduce(0L, Long::sum) / recentDelaysNanos.size();
    overloadedRoundCount = admission.isOverloaded() ? overloadedRoundCount + 1 : 0;
    redirectToBetterGateways(
        Collections.min(recentDelaysNanos.stream().limit(EVIDENCE_ROUND_COUNT).toList()));
    pongsByPingId.clear();
    gatewayIdsByPingId.clear();
    if (delayNanos > TOLERATED_DELAY_NANOS || overloadedRoundCount > 0) {
      pingGateways();
    }
  }

  private void redirectToBetterGateways(long delayNanos) {
    List<Target> targets =
        findMajorityBelow(
            Math.max(
                (delayNanos - 2 * TOLERATED_DELAY_NANOS) / SLOWNESS_FACTOR,
                overloadedRoundCount >= EVIDENCE_ROUND_COUNT ? TOLERATED_DELAY_NANOS : 0));
    if (targets.isEmpty()) {
      previousRedirectCount = 0;
      if (isSlow()) {
        // Without its clients a slow gateway has little delay, but they must not return yet.
        targets = findMajorityBelow(delayNanos - TOLERATED_DELAY_NANOS);
      }
    }
    if (!targets.isEmpty() && environment.getNanoTime() >= pauseUntilNanos) {
      slowUntilNanos = environment.getNanoTime() + HOLD_NANOS;
      redirectClients(targets);
    }
  }

  /** A minority is no evidence: of many gateways with noisy delays, one is always fast. */
  private List<Target> findMajorityBelow(long delayNanos) {
    List<Target> targets = new ArrayList<>();
    gatewayIdsByPingId.forEach((pingId, gatewayId) -> {
      Pong pong = pongsByPingId.get(pingId);
      if (pong != null && pong.hasSpareCapacity() && pong.delayNanos() < delayNanos) {
        targets.add(new Target(gatewayId, pong.clientCount()));
      }
    });
    return 2 * targets.size() > pongsByPingId.size() ? targets : List.of();
  }

  /** Uses as few targets as possible, because the clients of one machine can share packets. */
  private void redirectClients(List<Target> targets) {
    long nowNanos = environment.getNanoTime();
    List<ClientSession> sessions = new ArrayList<>(admission.getSessions());
    sessions.removeIf(session -> nowNanos < session.nextRedirectNanos);
    Collections.shuffle(sessions, environment.getRandom());
    int initialCount =
        Math.min(Math.ceilDiv(sessions.size(), INITIAL_SHARE_DIVISOR), MAX_REDIRECTS_PER_TARGET);
    int count =
        Math.min(
            Math.max(initialCount, 2 * previousRedirectCount),
            Math.min(sessions.size(), MAX_REDIRECTS_PER_TARGET * targets.size()));
    int surplusCount = getSurplusCount(sessions.size(), targets);
    previousRedirectCount = count;
    if (surplusCount > 0 && count >= surplusCount) {
      // Further moves need evidence that this gateway is worse with no more clients than the
      // others.
      count = surplusCount;
      previousRedirectCount = 0;
      slowUntilNanos = Long.MIN_VALUE;
      pauseUntilNanos = nowNanos + BALANCE_PAUSE_NANOS;
    }
    for (int index = 0; index < count; index++) {
      ClientSession session = sessions.get(index);
      session.nextRedirectNanos = nowNanos + HOLD_NANOS;
      String targetId = targets.get(index / MAX_REDIRECTS_PER_TARGET).gatewayId();
      session.client.send(new Redirect(environment.createRequestId(), targetId));
    }
    redirectCount.add(count);
  }

  /** Returns by how much {@code clientCount} exceeds the mean of it and those of the targets. */
  private int getSurplusCount(int clientCount, List<Target> targets) {
    // The targets answered before the clients of the previous round had arrived.
    int totalCount =
        clientCount + previousRedirectCount + targets.stream().mapToInt(Target::clientCount).sum();
    return clientCount - Math.ceilDiv(totalCount, targets.size() + 1);
  }

  /** Returns the next gateways of the cluster file, so each gateway keeps to targets of its own. */
  static List<String> listComparedGatewayIds(NodeContext context) {
    List<String> gatewayIds = new ArrayList<>(context.getTopology().getNodeIds(Role.GATEWAY));
    Collections.rotate(gatewayIds, -gatewayIds.indexOf(context.environment().getSelf().nodeId()));
    return gatewayIds.stream().skip(1).limit(MAX_PINGS_PER_ROUND).toList();
  }

  private void pingGateways() {
    for (String gatewayId : listComparedGatewayIds(context)) {
      long pingId = environment.createRequestId();
      gatewayIdsByPingId.put(pingId, gatewayId);
      environment.getPeer(gatewayId).send(new Ping(pingId));
    }
  }
}
