package io.sealstore.log.layout.placement;

import static java.util.stream.Collectors.joining;

import io.sealstore.log.layout.cluster.ClusterState;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.NodeState;
import io.sealstore.log.layout.cluster.NodeState.Degradation;
import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the epoch should end, and which members the next layout should name. Each method
 * is a pure function of one {@link ClusterState}.
 */
public final class Planner {
  /** How soon an epoch change is needed. */
  public enum Urgency {
    /** No commit can succeed until the next epoch. */
    OUTAGE,
    /** An operator waits for a node to leave the layout or to stop. */
    DRAIN,
    /** Commits succeed, but with fewer members than possible. */
    REPAIR
  }

  /** A reason to end the epoch, and the members that are available for the next one. */
  public record Plan(Urgency urgency, String reason, Membership membership) {}

  private final ClusterState state;
  private final Layout layout;
  private final ChangeReasons reasons;

  public Planner(ClusterState state) {
    this.state = state;
    this.layout = state.layout();
    this.reasons = new ChangeReasons(state);
  }

  public ClusterState getState() {
    return state;
  }

  /** Returns nothing if no epoch change is needed, or if too few nodes are up to finish one. */
  public Optional<Plan> createPlan() {
    if (!canSeal()) {
      return Optional.empty();
    }
    Optional<String> outage = findOutage();
    if (outage.isPresent()) {
      return placeMembers(Urgency.OUTAGE)
          .map(membership -> new Plan(Urgency.OUTAGE, outage.get(), membership));
    }
    Membership current = Membership.of(layout);
    if (!isStoppingNodeWaiting() && current.getMembers().stream().anyMatch(this::isRestarting)) {
      return Optional.empty();
    }
    Optional<String> amendment = state.amendment();
    if (amendment.isPresent()) {
      return placeMembers(Urgency.DRAIN)
          .map(next -> new Plan(Urgency.DRAIN, amendment.get(), next));
    }
    boolean isOperatorWaiting = isOperatorWaiting();
    return placeMembers(Urgency.REPAIR)
        .filter(next -> isImprovement(current, next))
        .map(next ->
            new Plan(
                isOperatorWaiting ? Urgency.DRAIN : Urgency.REPAIR,
                reasons.describeChange(current, next),
                next));
  }

  public boolean isChangeUrgent() {
    return isOperatorWaiting() || findOutage().isPresent();
  }

  /** A seal is irreversible, so it starts only if the heartbeats promise every recovery quorum. */
  public boolean canSeal() {
    return hasLayoutQuorum()
        && layout.stripes().stream().allMatch(this::hasStripeQuorum)
        && (layout.isBootstrapped() || getUnreadyStorageNodeIds().isEmpty());
  }

  public boolean hasLayoutQuorum() {
    return state
        .recoveryQuorum()
        .isReached(
            layout,
            layout.layoutServers(),
            nodeId -> state.getNode(nodeId).findReadyMember(Role.LAYOUT));
  }

  /** Fewer than f+1 members may seal a shrunken stripe only if other nodes can complete it. */
  public boolean hasStripeQuorum(Group stripe) {
    RecoveryQuorum quorum = state.recoveryQuorum();
    Function<String, @Nullable Member> findMember =
        nodeId -> state.getNode(nodeId).findReadyMember(Role.STORAGE);
    return quorum.isReached(layout, stripe, findMember)
        || (quorum.isReachedForSeal(layout, stripe, findMember) && canFillGroups(Role.STORAGE));
  }

  public List<String> getUnreadyStorageNodeIds() {
    return state.getEligibleNodes(Role.STORAGE).stream()
        .map(Topology.Node::id)
        .filter(nodeId -> state.getNode(nodeId).findReadyMember(Role.STORAGE) == null)
        .toList();
  }

  public Optional<Membership> placeMembers(Urgency urgency) {
    return placeMembers(urgency, (_, _) -> true);
  }

  /** Returns the best membership of the candidates that pass {@code isAllowed}, if there is one. */
  public Optional<Membership> placeMembers(Urgency urgency, BiPredicate<Role, Member> isAllowed) {
    Function<Role, List<Candidate>> getCandidates =
        role ->
            new CandidateSelector(state, role, urgency == Urgency.OUTAGE)
                .selectCandidates().stream()
                    .filter(candidate -> isAllowed.test(role, candidate.member()))
                    .toList();
    Optional<Member> sequencer =
        Placement.placeSequencer(layout.sequencer(), getCandidates.apply(Role.SEQUENCER));
    Optional<List<Group>> layoutServers =
        placeGroups(Role.LAYOUT, getCandidates.apply(Role.LAYOUT));
    Optional<List<Group>> stripes = placeGroups(Role.STORAGE, getCandidates.apply(Role.STORAGE));
    if (sequencer.isEmpty() || layoutServers.isEmpty() || stripes.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        new Membership(sequencer.get(), layoutServers.get().getFirst(), stripes.get()));
  }

  /** Returns whether the nodes that are up give each group of {@code role} f+1 members. */
  public boolean canFillGroups(Role role) {
    return placeGroups(
            role,
            new CandidateSelector(state, role, /* isOutage= */ true)
                .selectCandidates().stream()
                    .filter(candidate -> state.isUp(candidate.member()))
                    .toList())
        .isPresent();
  }

  private Optional<List<Group>> placeGroups(Role role, List<Candidate> candidates) {
    return role == Role.LAYOUT
        ? Placement.placeGroups(List.of(layout.layoutServers()), 1, layout.tolerance(), candidates)
        : Placement.placeGroups(
                new StripeRemoval(state).listKeptStripes(),
                state.stripeCount(),
                layout.tolerance(),
                candidates)
            .filter(groups -> !groups.isEmpty());
  }

  /** Returns why no commit can succeed in this epoch, if a new epoch can end that. */
  public Optional<String> findOutage() {
    if (!layout.isBootstrapped()) {
      return Optional.of("bootstrap");
    }
    if (state.isLost(layout.sequencer())) {
      return Optional.of("sequencer " + reasons.describeRemoval(layout.sequencer()));
    }
    for (Group stripe : layout.stripes()) {
      List<Member> lostMembers = stripe.members().stream().filter(state::isLost).toList();
      if (stripe.members().size() - lostMembers.size() < layout.getQuorumSize()) {
        return Optional.of(
            lostMembers.stream().map(reasons::describeRemoval).collect(joining(", ")));
      }
      for (Member replica : stripe.members()) {
        if (state.isUp(replica)
            && state.getHealth(replica.nodeId()).storage().sealedEpoch() >= layout.epoch()) {
          return Optional.of("the epoch is sealed on " + replica.nodeId());
        }
      }
    }
    if (state.isEpochStalled()) {
      return Optional.of("requests are stalled with sequencer " + layout.sequencer().nodeId());
    }
    return Optional.empty();
  }

  /** Returns whether a change for which no commit waits is worth its seal. */
  private boolean isImprovement(Membership current, Membership next) {
    if (next.equals(current)) {
      return false;
    }
    // When all nodes stop one after another, a hand-over would only shrink the groups.
    boolean keepsQuorums =
        Stream.concat(Stream.of(next.layoutServers()), next.stripes().stream())
            .allMatch(group ->
                group.selectNodeIds(member -> !state.isStopping(member)).size()
                    >= layout.getQuorumSize());
    boolean isOnlyRemoval =
        next.sequencer().equals(current.sequencer())
            && current.layoutServers().members().containsAll(next.layoutServers().members())
            && new HashSet<>(current.getReplicas()).containsAll(next.getReplicas());
    return keepsQuorums
        && hasSpaceForCopies(next)
        && (!isOnlyRemoval || next.stripes().stream().allMatch(state::hasDiskSpace));
  }

  /** Returns whether the next epoch change may need more disk space than there is. */
  public boolean lacksSpaceForCopies() {
    return placeMembers(Urgency.OUTAGE).filter(next -> !hasSpaceForCopies(next)).isPresent();
  }

  /**
   * A seal stops reads too, until it has copied each unreleased entry. Any one member may hold
   * that, and f other nodes must then accept it.
   */
  private boolean hasSpaceForCopies(Membership next) {
    return IntStream.range(0, layout.stripes().size())
        .allMatch(index -> {
          Group stripe = layout.stripes().get(index);
          List<String> acceptingIds =
              Stream.of(stripe, next.getOwners(index))
                  .flatMap(group -> group.getNodeIds().stream())
                  .distinct()
                  .filter(nodeId ->
                      !state.getNode(nodeId).hasFailed()
                          && state.getHealth(nodeId).storage().disk().acceptsCopies())
                  .toList();
          int holderCount = acceptingIds.stream().anyMatch(stripe::hasNode) ? 1 : 0;
          return acceptingIds.size() - holderCount >= layout.tolerance();
        });
  }

  private boolean isOperatorWaiting() {
    return state.hasSequencerDegradation(Degradation.HANDING_OVER)
        || Membership.of(layout).getMembers().stream().anyMatch(state::isDrained)
        || state.amendment().isPresent()
        || isStoppingNodeWaiting();
  }

  /** A stopping node delays its exit while it is the sequencer, or its group depends on it. */
  private boolean isStoppingNodeWaiting() {
    return Membership.of(layout).getMembers().stream()
        .anyMatch(member ->
            state.isStopping(member)
                && (member.equals(layout.sequencer()) || layout.dependsOn(member)));
  }

  /** Replacing a member that is about to return would copy its whole stripe to a spare. */
  private boolean isRestarting(Member member) {
    NodeState node = state.getNode(member.nodeId());
    return node.stoppedIncarnation() == member.incarnation()
        && (!node.hasReplaced(member)
            || (layout.layoutServers().isNamed(member) && node.findReadyMember(Role.LAYOUT) == null)
            || (layout.findStripeIndex(member) >= 0 && node.findReadyMember(Role.STORAGE) == null));
  }
}
