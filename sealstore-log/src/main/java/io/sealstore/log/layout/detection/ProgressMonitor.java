package io.sealstore.log.layout.detection;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.GatewayState;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.GatewaySummary;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.runtime.Backoff;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Judges the epoch by whether commits and reads complete, and tells each gateway how the others do.
 * The epoch is stalled while most gateways are, or while the log releases nothing. It ends only if
 * the log fails some node, because no epoch speeds up a reader. See
 * journal/decisions/end-to-end-failover.md.
 */
public final class ProgressMonitor {
  /** A gateway too reports a stall after this many heartbeat intervals without a completion. */
  private static final int INTERVALS_UNTIL_STALL = 2;

  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  /**
   * An entry waits for at most three disk tasks, none of which counts as hung. After that, the
   * disks are busy with later entries, and do not explain a stall.
   */
  private static final long MAX_DISK_WAIT_NANOS = 3 * Timing.SETTLING_TIME_NANOS;

  private final String selfId;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final LinkMonitor links;
  private final PauseAwareClock clock;
  private final LayoutSettings settings;
  private long watermark = Layout.FIRST_OFFSET;

  /** The sequencer's heartbeats in a row that had outstanding offsets and this watermark. */
  private int unreleasedHeartbeatCount;

  private List<String> workingGatewayIds = List.of();
  private List<String> stalledGatewayIds = List.of();
  private final Map<String, GatewaySummary> summariesBySite = new HashMap<>();

  /** The last time at which the epoch was not stalled. */
  private long progressNanos;

  /** The last time at which something completed, or a known cause prevented that. */
  private long explainedNanos;

  /** Like {@link #explainedNanos}, without busy disks as a cause. */
  private long diskWaitStartNanos;

  /** Since when the log has failed each node without interruption, during this stall. */
  private final Map<String, Long> failureStartNanosByNode = new HashMap<>();

  private long epochStartNanos;
  private boolean shouldEndEpoch;

  /** Most clients would otherwise move to the few working gateways just before all work again. */
  private boolean isMoveExpected;

  /** If new epochs do not help, they become rarer. It is positive until a new sequencer works. */
  private int endedEpochCount;

  private @Nullable Member sequencer;

  public ProgressMonitor(
      NodeContext context,
      ClusterView cluster,
      NodeMonitor monitor,
      LinkMonitor links,
      PauseAwareClock clock,
      LayoutSettings settings) {
    this.selfId = context.environment().getSelf().nodeId();
    this.cluster = cluster;
    this.monitor = monitor;
    this.links = links;
    this.clock = clock;
    this.settings = settings;
    context.environment().addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    context.layouts().addListener(this::startEpoch);
  }

  /** Returns whether another sequencer should be tried. */
  boolean shouldEndEpoch() {
    return shouldEndEpoch;
  }

  /** Returns whether no gateway has completed a request for the silence timeout. */
  public boolean isOutage() {
    return workingGatewayIds.isEmpty()
        && getStallNanos(progressNanos) >= settings.silenceTimeoutNanos();
  }

  /** Returns whether busy disks have explained the stall within the silence timeout. */
  public boolean isAwaitingDisks() {
    return explainedNanos > diskWaitStartNanos
        && clock.getNanoTime() - explainedNanos < settings.silenceTimeoutNanos();
  }

  /**
   * Returns whether the stall needs only disks that have been completing slow writes, and is too
   * short for one of them to count as hung.
   */
  public boolean isAwaitingOnlySlowDisks() {
    return isAwaitingDisks()
        && hasQuorumsWithout(health ->
            health.isDiskStalled() || (health.isDiskBusy() && !health.storage().isDiskSlow()))
        && getStallNanos(progressNanos) < Timing.SETTLING_TIME_NANOS;
  }

  /** Returns the stalled gateways that have sent their clients to others. */
  public List<String> listUnavailableGatewayIds() {
    return stalledGatewayIds.stream()
        .filter(nodeId -> getState(nodeId).weight() == GatewayWeight.UNAVAILABLE)
        .toList();
  }

  /** Returns the highest watermark that the current sequencer has reported. */
  public long getWatermark() {
    return watermark;
  }

  /** Runs on every tick. */
  public void checkProgress() {
    Map<Boolean, List<String>> gatewayIdsByStall =
        monitor.listLiveNodeIds(Role.GATEWAY).stream()
            .filter(nodeId -> !monitor.getHealth(nodeId).isStopping())
            .collect(partitioningBy(nodeId -> isLogStalled() || isGatewayStalled(nodeId)));
    workingGatewayIds = gatewayIdsByStall.getOrDefault(false, List.of());
    stalledGatewayIds = gatewayIdsByStall.getOrDefault(true, List.of());
    summariesBySite.clear();

    boolean isStalled =
        (isLogStalled() || stalledGatewayIds.size() > workingGatewayIds.size())
            && cluster.getLayout().isBootstrapped()
            && hasQuorumsWithout(report -> report.storage().isDiskFull());
    long nowNanos = clock.getNanoTime();
    if (!isStalled) {
      progressNanos = nowNanos;
      if (nowNanos - epochStartNanos > settings.stallTimeoutNanos()) {
        endedEpochCount = 0;
        monitor.setSequencerNew(false);
      }
    }
    if (!isStalled || !workingGatewayIds.isEmpty() || (!isLogStalled() && !isEveryShardServed())) {
      diskWaitStartNanos = nowNanos;
      explainedNanos = nowNanos;
    } else if (!hasQuorumsWithout(Health::isDiskBusy)
        && nowNanos - Math.max(diskWaitStartNanos, epochStartNanos) < MAX_DISK_WAIT_NANOS) {
      explainedNanos = nowNanos;
    }
    Set<String> failedIds = isStalled ? listNodesFailedByLog() : Set.of();
    failureStartNanosByNode.keySet().retainAll(failedIds);
    failedIds.forEach(nodeId -> failureStartNanosByNode.putIfAbsent(nodeId, nowNanos));
    boolean isLogFailing = !failedIds.isEmpty();
    links.requestTests(isStalled ? stalledGatewayIds : listUnavailableGatewayIds(), isLogFailing);
    boolean canImprove = isLogFailing && hasBetterSequencer();
    isMoveExpected = canImprove && getStallNanos(progressNanos) < settings.stallTimeoutNanos();
    shouldEndEpoch =
        hasTimedOut(explainedNanos, settings.stallTimeoutNanos())
            || (canImprove && hasTimedOut(progressNanos, settings.silenceTimeoutNanos()));
  }

  /** The last heartbeat of a gateway that failed together with the sequencer shows no stall. */
  private boolean isGatewayStalled(String gatewayId) {
    return getState(gatewayId).isStalled()
        || monitor.hasMissedHeartbeats(gatewayId, INTERVALS_UNTIL_STALL);
  }

  private boolean isLogStalled() {
    return unreleasedHeartbeatCount > INTERVALS_UNTIL_STALL;
  }

  private Set<String> listNodesFailedByLog() {
    return cluster.getTopology().nodes().stream()
        .map(Topology.Node::id)
        .filter(monitor::isUp)
        .filter(nodeId -> isLogStalled() || !monitor.getHealth(nodeId).isLogResponsive())
        .collect(toSet());
  }

  private boolean hasTimedOut(long startNanos, long timeoutNanos) {
    long failureStartNanos =
        failureStartNanosByNode.values().stream().reduce(clock.getNanoTime(), Math::min);
    return getStallNanos(Math.max(startNanos, Math.max(failureStartNanos, epochStartNanos)))
        >= Backoff.ofDoublings(timeoutNanos, MAX_TIMEOUT_DOUBLINGS).getDelayNanos(endedEpochCount);
  }

  /** Includes the time that passed before the stall was reported. */
  private long getStallNanos(long reportNanos) {
    return clock.getNanoTime()
        - reportNanos
        + INTERVALS_UNTIL_STALL * settings.heartbeatIntervalNanos();
  }

  /** In a busy cluster some test always fails, so the cut links must explain the stall of most. */
  private boolean hasBetterSequencer() {
    long currentCount = links.countConnectedGateways(cluster.getLayout().sequencer().nodeId());
    return 2 * currentCount <= workingGatewayIds.size() + stalledGatewayIds.size()
        && monitor.listLiveNodeIds(Role.SEQUENCER).stream()
            .anyMatch(nodeId -> links.countConnectedGateways(nodeId) > currentCount);
  }

  private boolean hasQuorumsWithout(Predicate<Health> isImpaired) {
    Layout layout = cluster.getLayout();
    return layout.stripes().stream()
        .allMatch(stripe ->
            stripe.getNodeIds().stream()
                    .filter(nodeId ->
                        monitor.isUp(nodeId) && !isImpaired.test(monitor.getHealth(nodeId)))
                    .count()
                >= layout.getQuorumSize());
  }

  private boolean isEveryShardServed() {
    return BucketRange.ALL.isCoveredBy(
        monitor.listLiveNodeIds(Role.READER).stream()
            .map(monitor::getHealth)
            .filter(health -> health.reader().isReaderServing() && !health.isStopping())
            .map(report -> report.reader().readerBuckets())
            .toList());
  }

  private GatewayState getState(String gatewayId) {
    return monitor.getHealth(gatewayId).gateway();
  }

  private void startEpoch(Layout layout) {
    if (shouldEndEpoch) {
      endedEpochCount++;
    }
    if (sequencer != null && !sequencer.equals(layout.sequencer())) {
      endedEpochCount = Math.max(1, endedEpochCount);
      monitor.setSequencerNew(true);
    }
    sequencer = layout.isBootstrapped() ? layout.sequencer() : null;
    shouldEndEpoch = false;
    epochStartNanos = clock.getNanoTime();
    watermark = layout.startOffset();
    unreleasedHeartbeatCount = 0;
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Layout layout = cluster.getLayout();
    if (heartbeat.epoch() != layout.epoch() || heartbeat.probeId() != 0) {
      return;
    }
    if (heartbeat.node().equals(layout.sequencer())) {
      Health health = heartbeat.health();
      if (health.sequencer().watermark() > watermark) {
        watermark = health.sequencer().watermark();
        unreleasedHeartbeatCount = 0;
      }
      unreleasedHeartbeatCount += health.sequencer().nextOffset() > watermark ? 1 : 0;
    }
    Topology.Node node = cluster.findNode(heartbeat.node().nodeId());
    if (node != null
        && node.hasRole(Role.GATEWAY)
        && layout.layoutServers().hasNode(selfId)
        && monitor.isUp(node.id())) {
      sender.send(summariesBySite.computeIfAbsent(node.site(), this::createSummary));
    }
  }

  /** Its size grows only with the number of gateways that are slow, stalled or down. */
  private GatewaySummary createSummary(String site) {
    int workingCount = isMoveExpected ? 0 : workingGatewayIds.size();
    List<GatewayWeight> weights = new ArrayList<>();
    List<String> silentIds = new ArrayList<>();
    for (String nodeId : cluster.getNodeIds(Role.GATEWAY)) {
      int weight = getState(nodeId).weight();
      if (!monitor.isUp(nodeId)) {
        silentIds.add(nodeId);
      } else if (workingCount > 0
          && (isGatewayStalled(nodeId) || links.getConnectivity().areCommitsCut(nodeId))) {
        weights.add(new GatewayWeight(nodeId, GatewayWeight.UNAVAILABLE));
      } else if (weight < GatewayWeight.FULL) {
        weights.add(new GatewayWeight(nodeId, weight));
      }
    }
    long[] latenciesNanos =
        workingGatewayIds.stream()
            .filter(id -> isInSite(id, site))
            .mapToLong(id -> getState(id).latencyNanos())
            .sorted()
            .toArray();
    return new GatewaySummary(
        selfId,
        workingCount,
        latenciesNanos.length == 0 ? 0 : latenciesNanos[(latenciesNanos.length - 1) / 2],
        weights,
        silentIds);
  }

  private boolean isInSite(String nodeId, String site) {
    Topology.Node node = cluster.findNode(nodeId);
    return node != null && node.site().equals(site);
  }
}
