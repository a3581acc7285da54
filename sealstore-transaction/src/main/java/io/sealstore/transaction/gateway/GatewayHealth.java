package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.LatencyWeight;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.GatewayState;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.LayoutMessage.GatewaySummary;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.commit.CommitBatcher;
import io.sealstore.transaction.gateway.read.ReadProber;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Sets this gateway's weight by one rule: it sends its clients away while it completes no commits,
 * or no reads of some shard, and another gateway does. The layout servers say whether another does.
 * In a failover none does, so no client reconnects. See journal/decisions/end-to-end-failover.md.
 */
final class GatewayHealth {
  /** Within this time the other gateways report a stall that they share, or their recovery. */
  private static final long REPORT_DELAY_NANOS = 5 * DetectionTiming.HEARTBEAT_INTERVAL_NANOS;

  private record ReceivedSummary(long receiveNanos, GatewaySummary summary) {}

  private final NodeContext context;
  private final Environment environment;
  private final PauseAwareClock clock;
  private final AdmissionControl admission;
  private final CommitBatcher batcher;
  private final DiskPressureTracker diskPressure;
  private final ReadProber prober;
  private final LatencyWeight latencyWeight = new LatencyWeight();
  private final Metrics.Counter exclusionCount;
  private final Map<String, ReceivedSummary> summariesByServerId = new TreeMap<>();
  private final Map<String, Integer> weightsByGatewayId = new TreeMap<>();
  private long stallNanos = ReadProber.NEVER_ANSWERED_NANOS;

  /** Omits a stall of only some shards, for which a load balancer must not drop every gateway. */
  private long totalStallNanos = ReadProber.NEVER_ANSWERED_NANOS;

  private long lastOutageNanos;

  /** The last time at which this gateway was not stalled, or no other may have worked. */
  private long lagStartNanos;

  private boolean isExcluded;

  GatewayHealth(
      NodeContext context,
      ReadRouter router,
      AdmissionControl admission,
      CommitBatcher batcher,
      DiskPressureTracker diskPressure) {
    this.context = context;
    this.environment = context.environment();
    this.clock = new PauseAwareClock(environment, DetectionTiming.HEARTBEAT_INTERVAL_NANOS);
    this.admission = admission;
    this.batcher = batcher;
    this.diskPressure = diskPressure;
    this.prober = new ReadProber(context, router, this::recordProbeLatency);
    Metrics metrics = environment.getMetrics();
    this.exclusionCount =
        metrics.getCounter("gateway_exclusions", "Stalls for which the clients were sent away");
    metrics.setGauge("gateway_weight", "Percentage of its clients that it keeps", this::getWeight);
    metrics.setGauge(
        "gateway_probe_latency_microseconds",
        "Smoothed latency of a read with a barrier",
        () -> NANOSECONDS.toMicros(latencyWeight.getLatencyNanos()));
    metrics.setReadinessGauge(
        "gateway",
        "Commits complete, and reads of every shard that another gateway reaches",
        () ->
            !context.health().isStopping
                && !isExcluded
                && totalStallNanos < DetectionTiming.STALL_TIMEOUT_NANOS + REPORT_DELAY_NANOS);
    environment.addMessageHandler(GatewaySummary.class, (_, summary) -> handleSummary(summary));
    environment.scheduleRepeatedly(DetectionTiming.HEARTBEAT_INTERVAL_NANOS, this::checkHealth);
  }

  /** Tells the heartbeats and the clients of a change. */
  void publishWeights() {
    int weight = getWeight();
    boolean mustMostClientsLeave = weight <= context.health().gateway.weight() / 2;
    // A new epoch does not speed up a saturated link, and the entries on it would be sent again.
    boolean isStalled = stallNanos >= DetectionTiming.STALL_TIMEOUT_NANOS + computeLinkDelayNanos();
    context.health().gateway = new GatewayState(isStalled, weight, latencyWeight.getLatencyNanos());
    weightsByGatewayId.put(environment.getSelf().nodeId(), weight);
    admission.setWeights(
        Stream.concat(
                weightsByGatewayId.entrySet().stream()
                    .filter(entry -> entry.getValue() < GatewayWeight.FULL)
                    .map(entry -> new GatewayWeight(entry.getKey(), entry.getValue())),
                context.layouts().getLayout().getReplication().isStandalone()
                    ? Stream.empty()
                    : Stream.of(GatewayWeight.ofRole(context.isPrimary())))
            .toList(),
        /* isUrgent= */ mustMostClientsLeave);
  }

  private long computeLinkDelayNanos() {
    return Math.min(batcher.backlog.computeLinkDelayNanos(), Timing.MAX_LAG_NANOS);
  }

  private int getWeight() {
    return isExcluded || context.health().isStopping
        ? GatewayWeight.UNAVAILABLE
        : latencyWeight.getWeight();
  }

  private void handleSummary(GatewaySummary summary) {
    summariesByServerId.put(summary.serverId(), new ReceivedSummary(clock.getTickNanos(), summary));
  }

  private List<GatewaySummary> listSummaries() {
    return summariesByServerId.values().stream().map(ReceivedSummary::summary).toList();
  }

  private void checkHealth() {
    clock.advanceTime();
    long tickNanos = clock.getTickNanos();
    // A summary from before a stall does not show that another gateway works now.
    summariesByServerId
        .values()
        .removeIf(
            received -> tickNanos - received.receiveNanos() > DetectionTiming.STALL_TIMEOUT_NANOS);
    batcher.appends.advanceTime(tickNanos);
    admission.requests.advanceTime(tickNanos);
    // At a fixed time within the tick, a probe could always miss a periodic pause of this process.
    prober.advanceTime(
        tickNanos,
        environment.getRandom().nextLong(DetectionTiming.HEARTBEAT_INTERVAL_NANOS / 2),
        /* probesAllShards= */ admission.requests.getWaitNanos() > 0);
    // Commits that wait for disk space, or in a former primary, would wait at any gateway.
    long commitStallNanos =
        diskPressure.isFull() || !context.isPrimary() ? 0 : batcher.appends.getStallNanos();
    stallNanos = Math.max(prober.getStallNanos(), commitStallNanos);
    totalStallNanos = Math.max(prober.getTotalStallNanos(), commitStallNanos);

    List<GatewaySummary> summaries = listSummaries();
    // Any working gateway that a quorum hears is known to some member of another quorum.
    boolean hasQuorum = summaries.size() > context.layouts().getLayout().tolerance();
    updateExclusion(hasQuorum && summaries.stream().allMatch(next -> next.workingCount() == 0));
    if (hasQuorum) {
      mergeWeights(summaries);
    }
    publishWeights();
  }

  private void updateExclusion(boolean isOutage) {
    if (isOutage || isExcluded) {
      lastOutageNanos = environment.getNanoTime();
    }
    if (stallNanos < DetectionTiming.STALL_TIMEOUT_NANOS || isOutage) {
      lagStartNanos = clock.getTickNanos();
      isExcluded = false;
      return;
    }
    // Short stalls of the commits and of each shard can follow each other without a gap.
    long lagNanos = Math.min(clock.getTickNanos() - lagStartNanos, stallNanos);
    // The clients of a saturated link would send all their commits again, and saturate the next.
    if (lagNanos >= REPORT_DELAY_NANOS + computeLinkDelayNanos() && !isExcluded) {
      isExcluded = true;
      exclusionCount.increment();
    }
  }

  /** A gateway is down if no layout server hears it. */
  private void mergeWeights(List<GatewaySummary> summaries) {
    int unavailableCount = countUnavailableGateways();
    weightsByGatewayId.clear();
    for (GatewaySummary summary : summaries) {
      for (GatewayWeight entry : summary.weights()) {
        weightsByGatewayId.merge(entry.gatewayId(), entry.weight(), Math::min);
      }
    }
    for (String gatewayId : summaries.getFirst().silentIds()) {
      if (summaries.stream().allMatch(summary -> summary.silentIds().contains(gatewayId))) {
        weightsByGatewayId.put(gatewayId, GatewayWeight.UNAVAILABLE);
      }
    }
    // After an outage of all gateways, each still has its own clients.
    if (countUnavailableGateways() < unavailableCount
        && environment.getNanoTime() - lastOutageNanos > REPORT_DELAY_NANOS) {
      latencyWeight.recordNodeReturn();
    }
  }

  private int countUnavailableGateways() {
    return Collections.frequency(weightsByGatewayId.values(), GatewayWeight.UNAVAILABLE);
  }

  private boolean isClusterBusy() {
    long slowCount =
        weightsByGatewayId.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(environment.getSelf().nodeId()))
            .mapToInt(Map.Entry::getValue)
            .filter(weight -> weight > GatewayWeight.UNAVAILABLE && weight < GatewayWeight.FULL)
            .count();
    return 4 * slowCount
        >= context.getTopology().getNodes(Role.GATEWAY).size() - countUnavailableGateways();
  }

  /** A probe that waited through an outage says nothing about speed. */
  private void recordProbeLatency(long latencyNanos) {
    if (environment.getNanoTime() - latencyNanos > lastOutageNanos) {
      long medianNanos =
          listSummaries().stream()
              .filter(summary -> summary.workingCount() > 1)
              .mapToLong(GatewaySummary::medianLatencyNanos)
              .max()
              .orElse(latencyNanos);
      // Every gateway has a backlog after an outage, and migrations would add handshakes to it.
      boolean isSettled = environment.getNanoTime() - lastOutageNanos > Timing.SETTLING_TIME_NANOS;
      latencyWeight.addSample(
          latencyNanos + environment.measureSocketDelayNanos(),
          medianNanos,
          isClusterBusy(),
          isSettled && admission.isOverloaded());
    }
  }
}
