package io.sealstore.log.layout.placement;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.LinkMonitor;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.detection.SequencerLatencyMonitor;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists the incarnations that the next layout may name in each role. */
public final class CandidateSelector {
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final FailureDetector detector;
  private final LinkMonitor links;
  private final SequencerLatencyMonitor latencies;
  private final MemberHistory history;
  private final DrainedNodes drainedNodes;

  /** The epoch whose sequencer an operator has asked to hand over, or -1. */
  private long handOverEpoch = -1;

  public CandidateSelector(
      ClusterView cluster,
      NodeMonitor monitor,
      FailureDetector detector,
      LinkMonitor links,
      SequencerLatencyMonitor latencies,
      MemberHistory history,
      DrainedNodes drainedNodes) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.detector = detector;
    this.links = links;
    this.latencies = latencies;
    this.history = history;
    this.drainedNodes = drainedNodes;
  }

  /** Avoids {@code member} in all roles until its node restarts, and then prefers other spares. */
  public void drainMember(Member member) {
    drainedNodes.addMember(member);
  }

  public void requestHandOver() {
    handOverEpoch = cluster.getLayout().epoch();
  }

  boolean isDrainPending() {
    Layout layout = cluster.getLayout();
    return isHandOverPending()
        || Membership.of(layout).getMembers().stream().anyMatch(this::isDrained);
  }

  /** Returns the running incarnation of {@code nodeId} if its disk is ready for {@code role}. */
  @Nullable Member findReadyMember(String nodeId, Role role) {
    Health health = monitor.getHealth(nodeId);
    boolean isReady =
        switch (role) {
          case LAYOUT -> health.layout().storedEpoch() >= 0;
          case STORAGE -> health.storage().isStorageReady();
          case SEQUENCER, READER, GATEWAY -> true;
        };
    return isReady && health.canWriteState(role) ? monitor.findRunningMember(nodeId) : null;
  }

  /**
   * During an outage the epoch ends anyway, so groups have no reason to avoid quarantined nodes.
   */
  List<Candidate> selectCandidates(Role role, boolean isOutage) {
    Map<String, Member> namedMembers = getNamedMembers(role);
    List<Candidate> candidates = new ArrayList<>();
    for (Topology.Node node : getNodesInOrder(role, namedMembers.keySet())) {
      Member named = namedMembers.get(node.id());
      boolean isNamed =
          named != null && cluster.getLayout().isBootstrapped() && !detector.isLost(named);
      Member member = isNamed ? named : findReadyMember(node.id(), role);
      Health health = monitor.getHealth(node.id());
      if (member == null
          || !health.canWriteState(role)
          || detector.hasFailed(node.id())
          || (!isNamed && health.isStopping())) {
        continue;
      }
      // A group keeps a drained member until a spare replaces it.
      boolean isLeavingGroup = isNamed && role != Role.SEQUENCER && isDrained(member);
      boolean isPreferred =
          (isLeavingGroup || !isDrained(member))
              && (isNamed
                  ? shouldKeepMember(role)
                  : shouldJoin(node.id(), role, named != null, isOutage));
      candidates.add(
          new Candidate(
              member,
              node.failureDomain(),
              isPreferred,
              isLeavingGroup
                  || (role == Role.STORAGE
                      && (health.storage().isDiskFull() || health.storage().isDiskSlow())),
              drainedNodes.wasDrained(node.id()),
              !isOutage
                  && monitor.isUp(member)
                  && health.storage().repairedEpoch() >= cluster.getLayout().epoch(),
              role == Role.STORAGE ? history.getLastStripeIndex(node.id()) : Candidate.NO_STRIPE));
    }
    // A member that this server has no configuration for stays until f+1 servers lack it too.
    for (Member named : namedMembers.values()) {
      if (cluster.findNode(named.nodeId()) == null
          && cluster.getLayout().isBootstrapped()
          && !detector.isLost(named)) {
        candidates.addFirst(
            new Candidate(
                named,
                named.nodeId(),
                shouldKeepMember(role),
                false,
                false,
                false,
                Candidate.NO_STRIPE));
      }
    }
    if (role == Role.SEQUENCER && !isOutage && detector.isSequencerSlow()) {
      // The first preferred candidate wins, and the slow sequencer stays only if there is none.
      candidates.sort(
          Comparator.comparing((Candidate next) -> namedMembers.containsValue(next.member()))
              .thenComparingLong(next -> latencies.estimateLatencyNanos(next.member().nodeId())));
    }
    return role == Role.SEQUENCER && isOutage ? selectBestConnected(candidates) : candidates;
  }

  public boolean isDrained(Member member) {
    return drainedNodes.isDrained(member);
  }

  /**
   * Keeps those that the most gateways could use. The stalled sequencer comes last whatever the
   * tests of its links say, so that a cause that they miss is removed too.
   */
  private List<Candidate> selectBestConnected(List<Candidate> sequencers) {
    Member stalled = detector.isEpochStalled() ? cluster.getLayout().sequencer() : null;
    ToLongFunction<Candidate> getScore =
        candidate ->
            candidate.member().equals(stalled)
                ? -1
                : links.countConnectedGateways(candidate.member().nodeId());
    long bestScore = sequencers.stream().mapToLong(getScore).max().orElse(0);
    return sequencers.stream().filter(next -> getScore.applyAsLong(next) == bestScore).toList();
  }

  private boolean shouldKeepMember(Role role) {
    return role != Role.SEQUENCER || !isHandOverPending();
  }

  private boolean isHandOverPending() {
    Layout layout = cluster.getLayout();
    return handOverEpoch == layout.epoch()
        || monitor.getHealth(layout.sequencer().nodeId()).isStopping();
  }

  private boolean shouldJoin(String nodeId, Role role, boolean hasRestarted, boolean isOutage) {
    if (role == Role.SEQUENCER) {
      return !hasRestarted && !history.isQuarantined(nodeId) && !detector.isSuspectedByAny(nodeId);
    }
    return (isOutage || !history.isQuarantined(nodeId))
        && (hasRestarted
            || role != Role.STORAGE
            || !monitor.getHealth(nodeId).storage().isDiskFull());
  }

  private Map<String, Member> getNamedMembers(Role role) {
    Membership membership = Membership.of(cluster.getLayout());
    List<Member> members =
        switch (role) {
          case SEQUENCER -> List.of(membership.sequencer());
          case LAYOUT -> membership.layoutServers().members();
          case STORAGE -> membership.getReplicas();
          case READER, GATEWAY -> List.of();
        };
    Map<String, Member> membersByNode = new LinkedHashMap<>();
    members.forEach(member -> membersByNode.put(member.nodeId(), member));
    return membersByNode;
  }

  /** Sequencers rotate, so that successive failovers try every candidate. */
  private List<Topology.Node> getNodesInOrder(Role role, Set<String> namedNodeIds) {
    List<Topology.Node> nodes = new ArrayList<>(cluster.getEligibleNodes(role));
    if (role == Role.SEQUENCER) {
      int currentIndex =
          IntStream.range(0, nodes.size())
              .filter(index -> namedNodeIds.contains(nodes.get(index).id()))
              .findFirst()
              .orElse(0);
      Collections.rotate(nodes, -currentIndex);
    }
    return nodes;
  }
}
