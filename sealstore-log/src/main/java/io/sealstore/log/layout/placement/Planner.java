package io.sealstore.log.layout.placement;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether the epoch should end, and which members the next layout should name. */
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

  /** How long a member that stopped gracefully keeps its membership. */
  private static final long RESTART_TIMEOUT_NANOS = SECONDS.toNanos(15);

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final FailureDetector detector;

  private final CandidateSelector selector;

  public Planner(
      ClusterView cluster,
      NodeMonitor monitor,
      FailureDetector detector,
      CandidateSelector selector) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.detector = detector;

    this.selector = selector;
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
    Membership current = Membership.of(cluster.getLayout());
    if (!isStoppingNodeWaiting() && current.getMembers().stream().anyMatch(this::isRestarting)) {
      return Optional.empty();
    }
    Optional<String> amendment = findAmendment();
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
                describeChange(current, next),
                next));
  }

  private Optional<String> findAmendment() {
    return cluster.getAmendments().findPendingReason(cluster.getLayout());
  }

  public boolean isChangeUrgent() {
    return isOperatorWaiting() || findOutage().isPresent();
  }

  /** A seal is irreversible, so it starts only if the heartbeats promise every recovery quorum. */
  public boolean canSeal() {
    Layout layout = cluster.getLayout();
    return hasLayoutQuorum()
        && layout.stripes().stream().allMatch(this::hasStripeQuorum)
        && (layout.isBootstrapped() || getUnreadyStorageNodeIds().isEmpty());
  }

  public boolean hasLayoutQuorum() {
    Layout layout = cluster.getLayout();
    return cluster
        .getRecoveryQuorum()
        .isReached(
            layout,
            layout.layoutServers(),
            nodeId -> selector.findReadyMember(nodeId, Role.LAYOUT));
  }

  /** Fewer than f+1 members may seal a shrunken stripe only if other nodes can complete it. */
  public boolean hasStripeQuorum(Group stripe) {
    RecoveryQuorum quorum = cluster.getRecoveryQuorum();
    Function<String, @Nullable Member> findMember =
        nodeId -> selector.findReadyMember(nodeId, Role.STORAGE);
    return quorum.isReached(cluster.getLayout(), stripe, findMember)
        || (quorum.isReachedForSeal(cluster.getLayout(), stripe, findMember)
            && canFillGroups(Role.STORAGE));
  }

  public List<String> getUnreadyStorageNodeIds() {
    return cluster.getTopology().getNodeIds(Role.STORAGE).stream()
        .filter(nodeId -> selector.findReadyMember(nodeId, Role.STORAGE) == null)
        .toList();
  }

  public Optional<Membership> placeMembers(Urgency urgency) {
    return placeMembers(urgency, (_, _) -> true);
  }

  /** Returns the best membership of the candidates that pass {@code isAllowed}, if there is one. */
  public Optional<Membership> placeMembers(Urgency urgency, BiPredicate<Role, Member> isAllowed) {
    Layout layout = cluster.getLayout();
    Function<Role, List<Candidate>> getCandidates =
        role ->
            selector.selectCandidates(role, urgency == Urgency.OUTAGE).stream()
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
            selector.selectCandidates(role, /* isOutage= */ true).stream()
                .filter(candidate -> monitor.isUp(candidate.member()))
                .toList())
        .isPresent();
  }

  private Optional<List<Group>> placeGroups(Role role, List<Candidate> candidates) {
    Layout layout = cluster.getLayout();
    return role == Role.LAYOUT
        ? Placement.placeGroups(List.of(layout.layoutServers()), 1, layout.tolerance(), candidates)
        : Placement.placeGroups(
                layout.stripes(),
                cluster.getTopology().stripeCount(),
                layout.tolerance(),
                candidates)
            .filter(groups -> !groups.isEmpty());
  }

  /** Returns why no commit can succeed in this epoch, if a new epoch can end that. */
  public Optional<String> findOutage() {
    Layout layout = cluster.getLayout();
    if (!layout.isBootstrapped()) {
      return Optional.of("bootstrap");
    }
    if (detector.isLost(layout.sequencer())) {
      return Optional.of("sequencer " + describeRemoval(layout.sequencer()));
    }
    for (Group stripe : layout.stripes()) {
      List<Member> lostMembers = stripe.members().stream().filter(detector::isLost).toList();
      if (stripe.members().size() - lostMembers.size() < layout.getQuorumSize()) {
        return Optional.of(lostMembers.stream().map(this::describeRemoval).collect(joining(", ")));
      }
      for (Member replica : stripe.members()) {
        if (monitor.isUp(replica)
            && monitor.getHealth(replica.nodeId()).storage().sealedEpoch() >= layout.epoch()) {
          return Optional.of("the epoch is sealed on " + replica.nodeId());
        }
      }
    }
    if (detector.isEpochStalled()) {
      return Optional.of("requests are stalled with sequencer " + layout.sequencer().nodeId());
    }
    return Optional.empty();
  }

  /** Returns false if full disks keep {@code stripe} from having f+1 members that accept writes. */
  public boolean hasDiskSpace(Group stripe) {
    return stripe.getNodeIds().stream()
            .filter(nodeId ->
                !monitor.getHealth(nodeId).storage().isDiskFull() && !detector.hasFailed(nodeId))
            .count()
        >= cluster.getLayout().getQuorumSize();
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
                group.selectNodeIds(member -> !isStopping(member)).size()
                    >= cluster.getLayout().getQuorumSize());
    boolean isOnlyRemoval =
        next.sequencer().equals(current.sequencer())
            && current.layoutServers().members().containsAll(next.layoutServers().members())
            && new HashSet<>(current.getReplicas()).containsAll(next.getReplicas());
    return keepsQuorums
        && hasSpaceForCopies(next)
        && (!isOnlyRemoval || next.stripes().stream().allMatch(this::hasDiskSpace));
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
    Layout layout = cluster.getLayout();
    return IntStream.range(0, layout.stripes().size())
        .allMatch(index -> {
          Group stripe = layout.stripes().get(index);
          List<String> acceptingIds =
              Stream.of(stripe, next.stripes().get(index))
                  .flatMap(group -> group.getNodeIds().stream())
                  .distinct()
                  .filter(nodeId ->
                      !detector.hasFailed(nodeId)
                          && monitor.getHealth(nodeId).storage().disk().acceptsCopies())
                  .toList();
          int holderCount = acceptingIds.stream().anyMatch(stripe::hasNode) ? 1 : 0;
          return acceptingIds.size() - holderCount >= layout.tolerance();
        });
  }

  private boolean isOperatorWaiting() {
    return selector.isDrainPending() || findAmendment().isPresent() || isStoppingNodeWaiting();
  }

  /** A stopping node delays its exit while it is the sequencer, or its group depends on it. */
  private boolean isStoppingNodeWaiting() {
    Layout layout = cluster.getLayout();
    return Membership.of(layout).getMembers().stream()
        .anyMatch(member ->
            isStopping(member) && (member.equals(layout.sequencer()) || layout.dependsOn(member)));
  }

  private boolean isStopping(Member member) {
    return monitor.isUp(member) && monitor.getHealth(member.nodeId()).isStopping();
  }

  /** Replacing a member that is about to return would copy its whole stripe to a spare. */
  private boolean isRestarting(Member member) {
    if (monitor.findStopAgeNanos(member).orElse(RESTART_TIMEOUT_NANOS) >= RESTART_TIMEOUT_NANOS) {
      return false;
    }
    Layout layout = cluster.getLayout();
    String nodeId = member.nodeId();
    return !monitor.hasRestarted(member)
        || (layout.layoutServers().isNamed(member)
            && selector.findReadyMember(nodeId, Role.LAYOUT) == null)
        || (layout.findStripeIndex(member) >= 0
            && selector.findReadyMember(nodeId, Role.STORAGE) == null);
  }

  private String describeChange(Membership current, Membership next) {
    List<String> changes = new ArrayList<>();
    Set<Member> nextMembers = new HashSet<>(next.getMembers());
    if (detector.isSequencerSlow() && !next.sequencer().equals(current.sequencer())) {
      changes.add("sequencer " + current.sequencer().nodeId() + " is slow");
      nextMembers.add(current.sequencer());
    }
    current.getMembers().stream()
        .filter(member -> !nextMembers.contains(member))
        .forEach(member -> changes.add(describeRemoval(member)));
    if (!next.sequencer().equals(current.sequencer())) {
      changes.add(next.sequencer().nodeId() + " becomes the sequencer");
    }
    describeAdditions(
        current.layoutServers().members(),
        next.layoutServers().members(),
        "the layout servers",
        changes);
    describeAdditions(current.getReplicas(), next.getReplicas(), "a stripe", changes);
    return changes.isEmpty()
        ? "the configured roles or failure domains have changed"
        : String.join(", ", changes);
  }

  private static void describeAdditions(
      List<Member> current, List<Member> next, String groupName, List<String> changes) {
    Set<Member> currentMembers = new HashSet<>(current);
    next.stream()
        .filter(member -> !currentMembers.contains(member))
        .forEach(member -> changes.add(member.nodeId() + " joins " + groupName));
  }

  private String describeRemoval(Member member) {
    if (cluster.findNode(member.nodeId()) == null) {
      return member.nodeId() + " is not configured";
    }
    if (monitor.hasRestarted(member)) {
      return member.nodeId() + " restarted";
    }
    if (detector.hasFailed(member.nodeId())) {
      return member.nodeId() + " is down";
    }
    Health health = monitor.getHealth(member.nodeId());
    if (health.isStopping()) {
      return member.nodeId() + " is stopping";
    }
    if (health.isDiskStalled()) {
      return member.nodeId() + " has a disk that hangs";
    }
    if (health.storage().isDiskSlow()) {
      return member.nodeId() + " has a slow disk";
    }
    if (health.storage().isDiskFull() || health.layout().isLayoutDiskFull()) {
      return member.nodeId() + " has a full disk";
    }
    return member.nodeId()
        + (cluster.listMembersInSharedDomains().contains(member.nodeId())
                && !selector.isDrained(member)
            ? " shares its failure domain"
            : " is drained");
  }
}
