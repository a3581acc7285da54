package io.sealstore.log.layout.detection;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterState;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.NodeState;
import io.sealstore.log.layout.cluster.NodeState.Degradation;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Turns this layout server's observations and its operators' requests into a {@link ClusterState}.
 */
public final class NodeClassifier {
  /** How long a member that stopped gracefully keeps its membership. */
  private static final long RESTART_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final FailureDetector detector;
  private final LinkMonitor links;
  private final SlowSequencerDetector slowSequencer;
  private final MemberHistory history;
  private final LongSupplier checkpointBytes;
  private final DrainedNodes drainedNodes;

  /** The epoch whose sequencer an operator has asked to hand over, or -1. */
  private long handOverEpoch = -1;

  public NodeClassifier(
      NodeContext context,
      ClusterView cluster,
      NodeMonitor monitor,
      FailureDetector detector,
      LinkMonitor links,
      MemberHistory history,
      LongSupplier checkpointBytes) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.detector = detector;
    this.links = links;
    this.history = history;
    this.checkpointBytes = checkpointBytes;
    slowSequencer = new SlowSequencerDetector(context, cluster, monitor);
    drainedNodes = new DrainedNodes(context, cluster);
  }

  /** Avoids {@code member} in all roles until its node restarts, and then prefers other spares. */
  public void drainMember(Member member) {
    drainedNodes.addMember(member);
  }

  public void requestHandOver() {
    handOverEpoch = cluster.getLayout().epoch();
  }

  public ClusterState classifyNodes() {
    Layout layout = cluster.getLayout();
    Map<String, NodeState> nodesById = new HashMap<>();
    Set<String> unconfiguredIds = new HashSet<>();
    for (String nodeId : cluster.listMemberCandidateIds()) {
      nodesById.put(nodeId, classifyNode(nodeId));
      if (cluster.findNode(nodeId) == null) {
        unconfiguredIds.add(nodeId);
      }
    }
    return new ClusterState(
        layout,
        cluster.getTopology().stripeCount(),
        checkpointBytes.getAsLong(),
        cluster.getEligibleNodes(),
        nodesById,
        unconfiguredIds,
        cluster.getRecoveryQuorum(),
        detector.isEpochStalled(),
        cluster.getAmendments().findPendingReason(layout),
        links::countConnectedGateways);
  }

  private NodeState classifyNode(String nodeId) {
    Layout layout = cluster.getLayout();
    NodeStatus status = monitor.getNodeStatus(nodeId);
    Set<Degradation> degradations = EnumSet.noneOf(Degradation.class);
    if (detector.isSuspectedByAny(nodeId)) {
      degradations.add(Degradation.SUSPECTED);
    }
    if (history.isQuarantined(nodeId)) {
      degradations.add(Degradation.QUARANTINED);
    }
    if (nodeId.equals(layout.sequencer().nodeId())) {
      if (handOverEpoch == layout.epoch() || status.health().isStopping()) {
        degradations.add(Degradation.HANDING_OVER);
      }
      if (slowSequencer.isSequencerSlow()) {
        degradations.add(Degradation.SLOW_SEQUENCER);
      }
    }
    return new NodeState(
        status.member(),
        status.isUp(),
        detector.hasFailed(nodeId),
        status.member().incarnation() != 0 && status.epoch() >= layout.epoch(),
        status.health(),
        degradations,
        drainedNodes.getDrainedIncarnation(nodeId),
        monitor.getStoppedIncarnation(nodeId, RESTART_TIMEOUT_NANOS),
        history.getLastStripeIndex(nodeId));
  }
}
