package io.sealstore.log.layout.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.sealstore.log.layout.cluster.ClusterState;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.NodeState;
import io.sealstore.log.layout.cluster.NodeState.Degradation;
import io.sealstore.log.layout.placement.Candidate.Defect;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.log.SequencerHealth;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Lists the incarnations that the next layout may name in one role, as a function of the state. */
final class CandidateSelector {
  private final ClusterState state;
  private final Layout layout;
  private final Role role;

  /** The epoch ends anyway then, so groups have no reason to avoid quarantined nodes. */
  private final boolean isOutage;

  private final Map<String, Member> namedMembers = new LinkedHashMap<>();

  CandidateSelector(ClusterState state, Role role, boolean isOutage) {
    this.state = state;
    this.layout = state.layout();
    this.role = role;
    this.isOutage = isOutage;
    List<Member> members =
        switch (role) {
          case SEQUENCER -> List.of(layout.sequencer());
          case LAYOUT -> layout.layoutServers().members();
          case STORAGE -> Membership.of(layout).getReplicas();
          case READER, GATEWAY -> List.of();
        };
    members.forEach(member -> namedMembers.put(member.nodeId(), member));
  }

  List<Candidate> selectCandidates() {
    List<Candidate> candidates = new ArrayList<>();
    listNodesInOrder().forEach(node -> createCandidate(node).ifPresent(candidates::add));
    // A member that this server has no configuration for stays until f+1 servers lack it too.
    for (Member named : namedMembers.values()) {
      if (state.unconfiguredIds().contains(named.nodeId()) && isStillNamed(named)) {
        candidates.addFirst(
            new Candidate(
                named,
                named.nodeId(),
                shouldKeepMember(),
                Defect.NONE,
                false,
                false,
                NodeState.NO_STRIPE));
      }
    }
    if (role != Role.SEQUENCER) {
      return candidates;
    }
    if (isOutage) {
      return selectBestConnected(candidates);
    }
    if (state.hasSequencerDegradation(Degradation.SLOW_SEQUENCER)) {
      // The first preferred candidate wins, and the sort keeps the slow one before its equals.
      SequencerHealth current = state.getHealth(layout.sequencer().nodeId()).sequencer();
      candidates.sort(
          Comparator.comparingLong(candidate -> {
            SequencerHealth health = state.getHealth(candidate.member().nodeId()).sequencer();
            return (health.isMuchFasterThan(current) ? health : current).quorumLatencyNanos();
          }));
    }
    return candidates;
  }

  private Optional<Candidate> createCandidate(Topology.Node configured) {
    NodeState node = state.getNode(configured.id());
    Health health = node.health();
    Member named = namedMembers.get(configured.id());
    boolean isNamed = named != null && isStillNamed(named);
    Member member = isNamed ? named : node.findReadyMember(role);
    if (member == null
        || node.hasFailed()
        || !health.canWriteState(role)
        || (!isNamed && health.isStopping())) {
      return Optional.empty();
    }
    // A group keeps a drained member until a spare replaces it.
    boolean isLeavingGroup = isNamed && role != Role.SEQUENCER && state.isDrained(member);
    // The spares are needed for a missing stripe, which relieves all full members at once.
    boolean isStripeMissing = layout.stripes().size() < state.stripeCount();
    Defect defect = Defect.NONE;
    if (isLeavingGroup) {
      defect = Defect.DRAINED;
    } else if (role == Role.STORAGE
        && health.storage().isDiskFull()
        && !(isNamed && isStripeMissing)) {
      defect = Defect.FULL;
    } else if (role == Role.STORAGE && health.storage().isDiskSlow()) {
      defect = Defect.SLOW;
    }
    return Optional.of(
        new Candidate(
            member,
            configured.failureDomain(),
            (isLeavingGroup || !state.isDrained(member))
                && (isNamed ? shouldKeepMember() : shouldJoin(node, named != null)),
            defect,
            node.drainedIncarnation() != 0,
            !isOutage
                && node.isRunning(member)
                && health.storage().repairedEpoch() >= layout.epoch(),
            role == Role.STORAGE ? node.lastStripeIndex() : NodeState.NO_STRIPE));
  }

  private boolean isStillNamed(Member named) {
    return layout.isBootstrapped() && !state.isLost(named);
  }

  private boolean shouldKeepMember() {
    return role != Role.SEQUENCER || !state.hasSequencerDegradation(Degradation.HANDING_OVER);
  }

  private boolean shouldJoin(NodeState node, boolean hasRestarted) {
    if (role == Role.SEQUENCER) {
      return !hasRestarted && node.degradations().isEmpty();
    }
    return (isOutage || !node.hasDegradation(Degradation.QUARANTINED))
        && (hasRestarted || role != Role.STORAGE || !node.health().storage().isDiskFull());
  }

  /**
   * Keeps those that the most gateways could use. The stalled sequencer comes last whatever the
   * tests of its links say, so that a cause that they miss is removed too.
   */
  private List<Candidate> selectBestConnected(List<Candidate> sequencers) {
    NavigableMap<Long, List<Candidate>> candidatesByScore =
        sequencers.stream().collect(groupingBy(this::computeScore, TreeMap::new, toList()));
    return sequencers.isEmpty() ? sequencers : candidatesByScore.lastEntry().getValue();
  }

  private long computeScore(Candidate sequencer) {
    return state.isEpochStalled() && sequencer.member().equals(layout.sequencer())
        ? -1
        : state.connectedGatewayCounter().applyAsLong(sequencer.member().nodeId());
  }

  /** Sequencers rotate, so that successive failovers try every candidate. */
  private List<Topology.Node> listNodesInOrder() {
    List<Topology.Node> nodes = new ArrayList<>(state.getEligibleNodes(role));
    if (role == Role.SEQUENCER) {
      int currentIndex =
          nodes.stream().map(Topology.Node::id).toList().indexOf(layout.sequencer().nodeId());
      Collections.rotate(nodes, -Math.max(0, currentIndex));
    }
    return nodes;
  }
}
