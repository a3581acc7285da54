package io.sealstore.log.layout.detection;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.message.LayoutMessage.LinkReport;
import io.sealstore.protocol.message.LayoutMessage.LinkTest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.PauseAwareClock;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the cut links behind a stall, to choose the controller and the next sequencer, and to name
 * them in the status. Links are tested only during a stall, and one that has not been tested counts
 * as working.
 */
public final class LinkMonitor {
  /** Testing every gateway against every node would add load in the middle of an outage. */
  private static final int MAX_FULLY_TESTED_GATEWAYS = 3;

  private record Report(long receivedNanos, List<String> unreachableIds) {}

  private final String selfId;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final PauseAwareClock clock;
  private final LayoutSettings settings;
  private final Map<String, Report> reportsByNodeId = new TreeMap<>();
  private long nextTestNanos;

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
    environment.addMessageHandler(
        LinkReport.class,
        (_, report) ->
            reportsByNodeId.put(
                report.nodeId(), new Report(clock.getNanoTime(), report.unreachableIds())));
  }

  /**
   * Runs on every tick.
   *
   * @param isEpochStalled whether the links of the other roles are tested too
   */
  void requestTests(List<String> stalledGatewayIds, boolean isEpochStalled) {
    long nowNanos = clock.getNanoTime();
    reportsByNodeId
        .values()
        .removeIf(report -> nowNanos - report.receivedNanos() > settings.silenceTimeoutNanos());
    if (nowNanos < nextTestNanos || (stalledGatewayIds.isEmpty() && !isEpochStalled)) {
      return;
    }
    nextTestNanos = nowNanos + settings.heartbeatIntervalNanos();
    List<String> readerIds = monitor.listLiveNodeIds(Role.READER);
    List<String> replicaIds =
        cluster.getLayout().stripes().stream()
            .flatMap(stripe -> stripe.getNodeIds().stream())
            .toList();
    List<String> sequencerIds = monitor.listLiveNodeIds(Role.SEQUENCER);
    List<String> gatewayIds = stalledGatewayIds.stream().limit(MAX_FULLY_TESTED_GATEWAYS).toList();
    Map<String, Set<String>> targetsByNodeId = new LinkedHashMap<>();
    addTests(targetsByNodeId, gatewayIds, sequencerIds);
    addTests(targetsByNodeId, gatewayIds, readerIds);
    addTests(targetsByNodeId, gatewayIds, replicaIds);
    if (isEpochStalled) {
      addTests(targetsByNodeId, monitor.listLiveNodeIds(Role.GATEWAY), sequencerIds);
      addTests(targetsByNodeId, readerIds, sequencerIds);
      addTests(targetsByNodeId, readerIds, replicaIds);
      addTests(targetsByNodeId, replicaIds, sequencerIds);
      List<String> serverIds = cluster.getLayout().layoutServers().getNodeIds();
      addTests(targetsByNodeId, serverIds, serverIds);
      addTests(targetsByNodeId, serverIds, replicaIds);
    }
    targetsByNodeId.forEach(
        (nodeId, targetIds) -> monitor.sendMessage(nodeId, new LinkTest(List.copyOf(targetIds))));
  }

  /** The hosts of silent nodes may also be down or paused, so their links are optional. */
  public SortedSet<String> listCutLinks(boolean includesSilentNodes) {
    SortedSet<String> links = new TreeSet<>();
    reportsByNodeId.forEach((nodeId, report) ->
        report.unreachableIds().stream()
            .filter(otherId -> monitor.isUp(nodeId) && monitor.isUp(otherId))
            .forEach(otherId -> links.add(formatLink(nodeId, otherId))));
    for (Topology.Node node : cluster.getTopology().nodes()) {
      if (includesSilentNodes && monitor.isSilent(node.id())) {
        links.add(formatLink(selfId, node.id()));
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
    List<Group> stripes = cluster.getLayout().stripes();
    if (!stripes.stream().allMatch(stripe -> reachQuorum(sequencerId, sequencerId, stripe))) {
      return 0;
    }
    Collection<List<String>> readerIdsByShard =
        cluster.getTopology().getNodes(Role.READER).stream()
            .collect(groupingBy(Topology.Node::shard, mapping(Topology.Node::id, toList())))
            .values()
            .stream()
            .map(ids -> ids.stream().filter(id -> canFollowLog(id, sequencerId)).toList())
            .toList();
    return monitor.listLiveNodeIds(Role.GATEWAY).stream()
        .filter(gatewayId ->
            isConnected(gatewayId, sequencerId)
                && stripes.stream().anyMatch(stripe -> reachQuorum(gatewayId, sequencerId, stripe))
                && readerIdsByShard.stream().allMatch(ids -> countConnected(gatewayId, ids) > 0))
        .count();
  }

  private static String formatLink(String nodeId, String otherId) {
    return nodeId.compareTo(otherId) < 0 ? nodeId + "<->" + otherId : otherId + "<->" + nodeId;
  }

  private static void addTests(
      Map<String, Set<String>> targetsByNodeId, List<String> nodeIds, List<String> targetIds) {
    for (String nodeId : nodeIds) {
      targetsByNodeId.computeIfAbsent(nodeId, _ -> new LinkedHashSet<>()).addAll(targetIds);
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
