package io.sealstore.transaction.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.LatencyWeight;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.GatewayState;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.LayoutMessage.GatewaySummary;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sets this gateway's weight by one rule: it sends its clients away while it completes no commits,
 * or no reads of some shard, and another gateway does. The layout servers say whether another does.
 * In a failover none does, so no client reconnects. Durations are counted in ticks, which a pause
 * of this process cannot skew. See journal/end-to-end-failover.md.
 */
final class GatewayHealth {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);
  private static final int STALL_TICKS = 2;

  /** Within this time the other gateways report a stall that they share, or their recovery. */
  private static final int REPORT_TICKS = 5;

  /** A gateway that has come back has its own clients again after this time. */
  private static final int RETURN_TICKS = 60;

  private record ReceivedSummary(long tick, GatewaySummary summary) {}

  private final NodeContext context;
  private final Environment environment;
  private final AdmissionControl admission;
  private final CompletionTracker appends;
  private final DiskPressureTracker diskPressure;
  private final ReadProber prober;
  private final LatencyWeight latencyWeight = new LatencyWeight();
  private final Metrics.Counter exclusionCount;
  private final Map<String, ReceivedSummary> summariesByServerId = new TreeMap<>();
  private final Map<String, Integer> weightsByGatewayId = new TreeMap<>();
  private long tick;
  private long stallTicks = Integer.MAX_VALUE;
  private long lastOutageNanos;

  /** Until then the median may be that of a gateway without clients. */
  private long returnEndTick;

  /** The ticks in a row at which this gateway was stalled and another may have worked. */
  private int lagTicks;

  private boolean isExcluded;

  GatewayHealth(
      NodeContext context,
      ReadRouter router,
      AdmissionControl admission,
      CompletionTracker appends,
      DiskPressureTracker diskPressure) {
    this.context = context;
    this.environment = context.environment();
    this.admission = admission;
    this.appends = appends;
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
        "Commits, and reads of every shard, complete",
        () -> !context.health().isStopping && stallTicks < STALL_TICKS + REPORT_TICKS);
    environment.addMessageHandler(GatewaySummary.class, (_, summary) -> handleSummary(summary));
    environment.scheduleRepeatedly(TICK_NANOS, this::checkHealth);
  }

  /** Tells the heartbeats and the clients of a change. */
  void publishWeights() {
    int weight = getWeight();
    context.health().gateway =
        new GatewayState(stallTicks >= STALL_TICKS, weight, latencyWeight.getLatencyNanos());
    weightsByGatewayId.put(environment.getSelf().nodeId(), weight);
    admission.setWeights(
        weightsByGatewayId.entrySet().stream()
            .filter(entry -> entry.getValue() < GatewayWeight.FULL)
            .map(entry -> new GatewayWeight(entry.getKey(), entry.getValue()))
            .toList(),
        /* isUrgent= */ weight == GatewayWeight.UNAVAILABLE);
  }

  private int getWeight() {
    return isExcluded || context.health().isStopping
        ? GatewayWeight.UNAVAILABLE
        : latencyWeight.getWeight();
  }

  private void handleSummary(GatewaySummary summary) {
    summariesByServerId.put(summary.serverId(), new ReceivedSummary(tick, summary));
  }

  private List<GatewaySummary> listSummaries() {
    return summariesByServerId.values().stream().map(ReceivedSummary::summary).toList();
  }

  private void checkHealth() {
    tick++;
    // A summary from before a stall does not show that another gateway works now.
    summariesByServerId.values().removeIf(received -> tick - received.tick() > STALL_TICKS);
    appends.advanceTick();
    admission.requests.advanceTick();
    // At a fixed time within the tick, a probe could always miss a periodic pause of this process.
    prober.advanceTick(
        environment.getRandom().nextLong(TICK_NANOS / 2),
        /* probesAllShards= */ admission.requests.getWaitTicks() > 0);
    // Commits that wait for disk space would wait at any gateway.
    stallTicks =
        Math.max(prober.getStallTicks(), diskPressure.isFull() ? 0 : appends.getStallTicks());
    List<GatewaySummary> summaries = listSummaries();
    // Any working gateway that a quorum hears is known to some member of another quorum.
    boolean hasQuorum = summaries.size() > context.getTopology().tolerance();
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
    if (stallTicks < STALL_TICKS || isOutage) {
      lagTicks = 0;
      isExcluded = false;
      return;
    }
    if (++lagTicks >= REPORT_TICKS && !isExcluded) {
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
        && environment.getNanoTime() - lastOutageNanos > REPORT_TICKS * TICK_NANOS) {
      returnEndTick = tick + RETURN_TICKS;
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
    return 4 * slowCount >= context.getTopology().getNodes(Role.GATEWAY).size();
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
      latencyWeight.addSample(
          latencyNanos, medianNanos, /* isLoadShifting= */ tick < returnEndTick || isClusterBusy());
    }
  }
}
