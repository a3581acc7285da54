package io.sealstore.log.layout.cluster;

import static java.util.Objects.requireNonNull;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * All that a plan depends on, at one moment.
 *
 * @param stripeCount that of the cluster file
 * @param checkpointBytes the expected size of a checkpoint of all shards, or -1 if it is unknown
 * @param eligibleNodes for each role, the nodes that a layout may name, in the order of preference
 * @param nodesById every node that the layout names or the next one may
 * @param isEpochStalled whether f+1 layout servers want to try another sequencer
 * @param amendment why an operator or a witness needs another layout, or empty
 * @param connectedGatewayCounter predicts how many gateways would work with a sequencer
 */
public record ClusterState(
    Layout layout,
    int stripeCount,
    long checkpointBytes,
    Map<Role, List<Topology.Node>> eligibleNodes,
    Map<String, NodeState> nodesById,
    Set<String> unconfiguredIds,
    RecoveryQuorum recoveryQuorum,
    boolean isEpochStalled,
    Optional<String> amendment,
    ToLongFunction<String> connectedGatewayCounter) {
  public NodeState getNode(String nodeId) {
    return requireNonNull(nodesById.get(nodeId), nodeId);
  }

  public List<Topology.Node> getEligibleNodes(Role role) {
    return requireNonNull(eligibleNodes.get(role));
  }

  public Health getHealth(String nodeId) {
    return getNode(nodeId).health();
  }

  public boolean isUp(Member member) {
    return getNode(member.nodeId()).isRunning(member);
  }

  /** Returns whether the incarnation {@code member} has failed or was succeeded by another. */
  public boolean isLost(Member member) {
    NodeState node = getNode(member.nodeId());
    return node.hasFailed() || node.hasReplaced(member);
  }

  public boolean isDrained(Member member) {
    return member.incarnation() != 0
        && getNode(member.nodeId()).drainedIncarnation() == member.incarnation();
  }

  public boolean isStopping(Member member) {
    return isUp(member) && getHealth(member.nodeId()).isStopping();
  }

  public boolean hasSequencerDegradation(NodeState.Degradation degradation) {
    return getNode(layout.sequencer().nodeId()).hasDegradation(degradation);
  }

  /** Returns false if full disks keep {@code stripe} from having f+1 members that accept writes. */
  public boolean hasDiskSpace(Group stripe) {
    return stripe.getNodeIds().stream()
            .map(this::getNode)
            .filter(node -> !node.health().storage().isDiskFull() && !node.hasFailed())
            .count()
        >= layout.getQuorumSize();
  }
}
