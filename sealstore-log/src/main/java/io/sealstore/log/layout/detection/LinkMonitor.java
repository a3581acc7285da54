package io.sealstore.log.layout.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.CutLink;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.message.LayoutMessage.LinkReport;
import io.sealstore.protocol.message.LayoutMessage.LinkTest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds cut links, to choose the controller and the next sequencer, and to name them in the status.
 * All links between roles are tested once a second, and at once when a failover may be near. One
 * that has not been tested counts as working.
 */
public final class LinkMonitor {
  /** How long the result of a test is valid. The next test replaces it earlier. */
  static final long RESULT_EXPIRY_NANOS = 2 * Timing.REFRESH_INTERVAL_NANOS;

  /** Exceeds the validity of a result, so that a cut link has failed several tests. */
  private static final long MIN_CUT_NANOS = RESULT_EXPIRY_NANOS + Timing.REFRESH_INTERVAL_NANOS / 2;

  /** Testing every gateway against every node would add load in the middle of an outage. */
  private static final int MAX_FULLY_TESTED_GATEWAYS = 3;

  /**
   * {@code silenceStartsNanos} tells since when each link is silent while both its nodes are up.
   */
  private record Report(
      long receivedNanos, List<String> unreachableIds, Map<String, Long> silenceStartsNanos) {}

  private final String selfId;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final PauseAwareClock clock;
  private final LayoutSettings settings;
  private final Map<String, Report> reportsByNodeId = new TreeMap<>();
  private long nextTestNanos;
  private long nextFullTestNanos;

  public LinkMonitor(
      Environment environment,
      ClusterView cluster,
      NodeMonitor monitor,
      PauseAwareClock clock,
      LayoutSettings settings) {
    this.selfId = environment.getSelf().nodeId();
    this.cluster = cluster;
    this.monitor = monitor;
    this.clock = clock;
    this.settings = settings;
    environment.addMessageHandler(LinkReport.class, (_, report) -> handleReport(report));
  }

  /**
   * Runs on every tick.
   *
   * @param isEpochStalled whether the links of the other roles are tested at once too
   */
  void requestTests(List<String> stalledGatewayIds, boolean isEpochStalled) {
    long nowNanos = clock.getNanoTime();
    reportsByNodeId
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > RESULT_EXPIRY_NANOS);
    reportsByNodeId.forEach((nodeId, report) ->
        report.silenceStartsNanos().keySet().removeIf(otherId -> !areUp(nodeId, otherId)));
    boolean isFullTestDue = nowNanos >= nextFullTestNanos;
    boolean testsAllRoles = isFullTestDue || isEpochStalled || isSequencerOverdue();
    if (nowNanos < nextTestNanos || (stalledGatewayIds.isEmpty() && !testsAllRoles)) {
      return;
    }
    nextTestNanos = nowNanos + settings.heartbeatIntervalNanos();
    List<String> liveGatewayIds = monitor.listLiveNodeIds(Role.GATEWAY);
    if (isFullTestDue) {
      nextFullTestNanos = nowNanos + Timing.REFRESH_INTERVAL_NANOS;
      sendTests(liveGatewayIds, testsAllRoles);
    } else {
      sendTests(
          Stream.concat(
                  stalledGatewayIds.stream(),
                  testsAllRoles ? liveGatewayIds.stream() : Stream.empty())
              .distinct()
              .limit(MAX_FULLY_TESTED_GATEWAYS)
              .toList(),
          testsAllRoles);
    }
  }

  /** The results of tests that start now arrive before the sequencer is suspected. */
  private boolean isSequencerOverdue() {
    String sequencerId = cluster.getLayout().sequencer().nodeId();
    return monitor.isUp(sequencerId)
        && MILLISECONDS.toNanos(monitor.getNodeStatus(sequencerId).silenceMillis())
            > 2 * settings.heartbeatIntervalNanos();
  }

  /** The spares get the reports too, so only the members ask. */
  private void sendTests(List<String> gatewayIds, boolean testsAllRoles) {
    List<String> serverIds = cluster.getLayout().layoutServers().getNodeIds();
    if (!serverIds.contains(selfId)) {
      return;
    }
    List<String> readerIds = monitor.listLiveNodeIds(Role.READER);
    List<String> sequencerIds = monitor.listLiveNodeIds(Role.SEQUENCER);
    Set<String> storageIds = new LinkedHashSet<>(monitor.listLiveNodeIds(Role.STORAGE));
    cluster.getLayout().stripes().forEach(stripe -> storageIds.addAll(stripe.getNodeIds()));
    Map<String, Set<String>> targetsByNodeId = new LinkedHashMap<>();
    addTests(targetsByNodeId, gatewayIds, sequencerIds);
    addTests(targetsByNodeId, gatewayIds, readerIds);
    addTests(targetsByNodeId, gatewayIds, storageIds);
    if (testsAllRoles) {
      addTests(targetsByNodeId, monitor.listLiveNodeIds(Role.GATEWAY), sequencerIds);
      addTests(targetsByNodeId, readerIds, sequencerIds);
      addTests(targetsByNodeId, readerIds, storageIds);
      addTests(targetsByNodeId, storageIds, sequencerIds);
      for (Group stripe : cluster.getLayout().stripes()) {
        addTests(targetsByNodeId, stripe.getNodeIds(), stripe.getNodeIds());
      }
      for (Collection<String> targetIds :
          List.of(serverIds, storageIds, sequencerIds, readerIds, gatewayIds)) {
        addTests(targetsByNodeId, serverIds, targetIds);
      }
    }
    targetsByNodeId.forEach(
        (nodeId, targetIds) -> monitor.sendMessage(nodeId, new LinkTest(List.copyOf(targetIds))));
  }

  private void handleReport(LinkReport report) {
    long nowNanos = clock.getNanoTime();
    Report previous = reportsByNodeId.get(report.nodeId());
    Map<String, Long> silenceStartsNanos = new TreeMap<>();
    for (String otherId : report.silentIds()) {
      silenceStartsNanos.put(
          otherId,
          previous == null
              ? nowNanos
              : previous.silenceStartsNanos().getOrDefault(otherId, nowNanos));
    }
    reportsByNodeId.put(
        report.nodeId(), new Report(nowNanos, report.unreachableIds(), silenceStartsNanos));
  }

  /** Returns the links that have answered none of several tests, not even late. */
  public List<CutLink> listCutLinks() {
    Set<CutLink> links = new LinkedHashSet<>();
    reportsByNodeId.forEach((nodeId, report) ->
        report
            .silenceStartsNanos()
            .forEach((otherId, startNanos) -> {
              if (report.receivedNanos() - startNanos >= MIN_CUT_NANOS) {
                links.add(CutLink.of(nodeId, otherId));
              }
            }));
    return List.copyOf(links);
  }

  /**
   * Returns the links that have failed their last test. The hosts of silent nodes may also be down
   * or paused, so their links are optional.
   */
  public List<CutLink> listSuspectedLinks(boolean includesSilentNodes) {
    List<CutLink> links = new ArrayList<>();
    reportsByNodeId.forEach((nodeId, report) ->
        report.unreachableIds().stream()
            .filter(otherId -> areUp(nodeId, otherId))
            .forEach(otherId -> links.add(CutLink.of(nodeId, otherId))));
    for (Topology.Node node : cluster.getTopology().nodes()) {
      if (includesSilentNodes && monitor.isSilent(node.id())) {
        links.add(CutLink.of(selfId, node.id()));
      }
    }
    return links;
  }

  List<String> getUnreachableIds(String nodeId) {
    Report report = reportsByNodeId.get(nodeId);
    return report == null ? List.of() : report.unreachableIds();
  }

  /** Predicts how many gateways would complete requests with the sequencer {@code sequencerId}. */
  public long countConnectedGateways(String sequencerId) {
    if (!reachesAllStripes(sequencerId)) {
      return 0;
    }
    Collection<List<String>> readerIdsByShard =
        cluster.getTopology().getNodes(Role.READER).stream()
            .collect(groupingBy(Topology.Node::shard, mapping(Topology.Node::id, toList())))
            .values()
            .stream()
            .map(ids ->
                preferLiveNodes(ids).stream().filter(id -> canFollowLog(id, sequencerId)).toList())
            .toList();
    return monitor.listLiveNodeIds(Role.GATEWAY).stream()
        .filter(gatewayId ->
            isConnected(gatewayId, sequencerId)
                && canAppend(gatewayId, sequencerId)
                && readerIdsByShard.stream().allMatch(ids -> countConnected(gatewayId, ids) > 0))
        .count();
  }

  /** Returns whether cut links stop only the gateway's commits, which its probes do not show. */
  boolean areCommitsCut(String gatewayId) {
    String sequencerId = cluster.getLayout().sequencer().nodeId();
    return isConnected(gatewayId, sequencerId)
        && !canAppend(gatewayId, sequencerId)
        && reachesAllStripes(sequencerId);
  }

  /** A node that this server does not hear reports no cut links, but it may work. */
  private List<String> preferLiveNodes(List<String> nodeIds) {
    List<String> liveIds = nodeIds.stream().filter(monitor::isUp).toList();
    return liveIds.isEmpty() ? nodeIds : liveIds;
  }

  private boolean reachesAllStripes(String sequencerId) {
    return cluster.getLayout().stripes().stream()
        .allMatch(stripe -> reachQuorum(sequencerId, sequencerId, stripe));
  }

  private boolean canAppend(String gatewayId, String sequencerId) {
    return cluster.getLayout().stripes().stream()
        .anyMatch(stripe -> reachQuorum(gatewayId, sequencerId, stripe));
  }

  private boolean areUp(String nodeId, String otherId) {
    return monitor.isUp(nodeId) && monitor.isUp(otherId);
  }

  private void addTests(
      Map<String, Set<String>> targetsByNodeId,
      Collection<String> nodeIds,
      Collection<String> targetIds) {
    for (String nodeId : nodeIds) {
      if (monitor.isUp(nodeId)) {
        targetsByNodeId.computeIfAbsent(nodeId, _ -> new LinkedHashSet<>()).addAll(targetIds);
      }
    }
  }

  private boolean canFollowLog(String readerId, String sequencerId) {
    return isConnected(readerId, sequencerId)
        && cluster.getLayout().stripes().stream()
            .allMatch(stripe -> countConnected(readerId, stripe.getNodeIds()) > 0);
  }

  private boolean reachQuorum(String nodeId, String otherId, Group stripe) {
    return stripe.getNodeIds().stream()
            .filter(id -> isConnected(nodeId, id) && isConnected(otherId, id))
            .count()
        >= cluster.getLayout().getQuorumSize();
  }

  private long countConnected(String nodeId, List<String> otherIds) {
    return otherIds.stream().filter(otherId -> isConnected(nodeId, otherId)).count();
  }

  private boolean isConnected(String nodeId, String otherId) {
    return !getUnreachableIds(nodeId).contains(otherId)
        && !getUnreachableIds(otherId).contains(nodeId);
  }
}
