package io.sealstore.log.layout.detection;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Predicts from the cut links which gateways can work. It looks only at the groups that a cut link
 * touches, so its work is linear in the nodes and the cut links.
 */
final class Connectivity {
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final Layout layout;
  private final Map<String, Set<String>> cutIdsByNodeId = new HashMap<>();
  private final Map<String, Group> stripesByNodeId = new HashMap<>();

  Connectivity(ClusterView cluster, NodeMonitor monitor) {
    this.cluster = cluster;
    this.monitor = monitor;
    layout = cluster.getLayout();
    for (Group stripe : layout.stripes()) {
      stripe.members().forEach(member -> stripesByNodeId.put(member.nodeId(), stripe));
    }
  }

  void addCutLink(String nodeId, String otherId) {
    cutIdsByNodeId.computeIfAbsent(nodeId, _ -> new HashSet<>()).add(otherId);
    cutIdsByNodeId.computeIfAbsent(otherId, _ -> new HashSet<>()).add(nodeId);
  }

  /** Returns how many gateways would complete requests with the sequencer {@code sequencerId}. */
  long countConnectedGateways(String sequencerId) {
    if (!reachesAllStripes(sequencerId)) {
      return 0;
    }
    Map<String, List<String>> followerIdsByReaderId = new HashMap<>();
    for (List<String> readerIds : cluster.getReaderIdsByShard()) {
      List<String> followerIds =
          preferLiveNodes(readerIds).stream().filter(id -> canFollowLog(id, sequencerId)).toList();
      if (followerIds.isEmpty()) {
        return 0;
      }
      followerIds.forEach(readerId -> followerIdsByReaderId.put(readerId, followerIds));
    }
    return monitor.listLiveNodeIds(Role.GATEWAY).stream()
        .filter(id -> !getCutIds(id).contains(sequencerId) && canAppend(id, sequencerId))
        .map(this::getCutIds)
        .filter(cutIds ->
            cutIds.stream()
                .map(followerIdsByReaderId::get)
                .filter(Objects::nonNull)
                .noneMatch(cutIds::containsAll))
        .count();
  }

  /** Returns whether cut links stop only the gateway's commits, which its probes do not show. */
  boolean areCommitsCut(String gatewayId) {
    String sequencerId = layout.sequencer().nodeId();
    return !getCutIds(gatewayId).isEmpty()
        && !getCutIds(gatewayId).contains(sequencerId)
        && !canAppend(gatewayId, sequencerId)
        && reachesAllStripes(sequencerId);
  }

  /** A node that this server does not hear reports no cut links, but it may work. */
  private List<String> preferLiveNodes(List<String> nodeIds) {
    List<String> liveIds = nodeIds.stream().filter(monitor::isUp).toList();
    return liveIds.isEmpty() ? nodeIds : liveIds;
  }

  private boolean reachesAllStripes(String sequencerId) {
    return countStripesBelow(layout.getQuorumSize(), sequencerId, sequencerId) == 0;
  }

  /** The sequencer must reach all stripes. */
  private boolean canAppend(String gatewayId, String sequencerId) {
    return countStripesBelow(layout.getQuorumSize(), gatewayId, sequencerId)
        < layout.stripes().size();
  }

  private boolean canFollowLog(String readerId, String sequencerId) {
    return !getCutIds(readerId).contains(sequencerId)
        && countStripesBelow(1, readerId, readerId) == 0;
  }

  /** Counts those with a cut link to {@code nodeId} in which both nodes reach too few replicas. */
  private long countStripesBelow(int replicaCount, String nodeId, String otherId) {
    Set<String> cutIds = getCutIds(nodeId);
    Set<String> otherCutIds = getCutIds(otherId);
    return cutIds.stream()
        .map(stripesByNodeId::get)
        .filter(Objects::nonNull)
        .filter(stripe ->
            stripe.getNodeIds().stream()
                    .filter(id -> !cutIds.contains(id) && !otherCutIds.contains(id))
                    .count()
                < replicaCount)
        .distinct()
        .count();
  }

  private Set<String> getCutIds(String nodeId) {
    return cutIdsByNodeId.getOrDefault(nodeId, Set.of());
  }
}
