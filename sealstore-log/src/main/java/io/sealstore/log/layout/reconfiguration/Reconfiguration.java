package io.sealstore.log.layout.reconfiguration;

import static io.sealstore.log.Invariants.checkInvariant;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.MemberHistory;
import io.sealstore.log.layout.detection.NodeClassifier;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.paxos.Proposer;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.Preempted;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt of one controller to decide the next layout, with one ballot (rule 5). */
final class Reconfiguration {
  /** The phases in their order. */
  enum Phase {
    /** Paxos phase 1. If it finds an accepted layout, {@link #ACCEPTING} follows. */
    PREPARING,
    /** While commits still succeed: every planned member proves that it answers this controller. */
    PROBING,
    SEALING,
    COPYING,
    /** Paxos phase 2. */
    ACCEPTING,
    FINISHED,
    ABORTED
  }

  private static final int MAX_GRACE_FACTOR = 10;

  /** A vote or a spare's seal waits for two writes, neither of which counts as hung. */
  private static final long MAX_REPLY_WAIT_NANOS = 2 * Timing.SETTLING_TIME_NANOS;

  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final NodeClassifier classifier;
  private final MemberHistory history;
  private final LayoutSettings settings;
  private final Layout layout;
  private final Planner.Plan plan;
  private final Proposer proposer;
  private final SealRound sealRound;
  private final PlannedMembers plannedMembers;
  private final ControllerMetrics metrics;
  private final Map<Phase, Long> durationMillisByPhase = new EnumMap<>(Phase.class);
  private final long prepareNanos;
  private Phase phase = Phase.PREPARING;
  private long phaseStartNanos;
  private long progressNanos;
  private long sentNanos;
  private long graceEndNanos;
  private @Nullable SealMerge merge;
  private @Nullable EntryCopier copier;
  private @Nullable Layout proposal;
  private @Nullable Problem refusal;

  Reconfiguration(
      Environment environment,
      ClusterView cluster,
      NodeMonitor monitor,
      FailureDetector detector,
      NodeClassifier classifier,
      MemberHistory history,
      LayoutSettings settings,
      Planner.Plan plan,
      Ballot ballot) {
    this.environment = environment;
    this.cluster = cluster;
    this.monitor = monitor;
    this.classifier = classifier;
    this.history = history;
    this.settings = settings;
    this.plan = plan;
    layout = cluster.getLayout();
    metrics = ControllerMetrics.registerCounters(environment.getMetrics());
    proposer = new Proposer(layout, cluster.getRecoveryQuorum(), ballot, monitor::sendMessage);
    sealRound =
        new SealRound(
            layout,
            cluster.getRecoveryQuorum(),
            environment.createRequestId(),
            monitor::sendMessage);
    plannedMembers =
        new PlannedMembers(
            layout,
            plan.membership(),
            monitor,
            detector,
            proposer,
            sealRound,
            environment.createRequestId());
    prepareNanos = cluster.getRoleLease().getNanoTime();
    phaseStartNanos = environment.getNanoTime();
    enterPhase(Phase.PREPARING);
  }

  Phase getPhase() {
    return phase;
  }

  Map<Phase, Long> getDurationMillisByPhase() {
    return durationMillisByPhase;
  }

  Planner.Plan getPlan() {
    return plan;
  }

  /** Returns when the phase began or when its last copy, or wait for a slow disk, finished. */
  long getProgressNanos() {
    return progressNanos;
  }

  /** Returns the decided layout of a {@link Phase#FINISHED} attempt. */
  Layout getProposal() {
    return Objects.requireNonNull(proposal);
  }

  /** Returns the evidence of data loss that has aborted this attempt, if any. */
  @Nullable Problem getRefusal() {
    return refusal;
  }

  /** Returns the planned members that have not answered in {@link Phase#PROBING}. */
  Stream<Member> getUnresponsiveMembers() {
    return plannedMembers.getUnresponsiveMembers();
  }

  /** Records a reply. Replies to other attempts have no effect. */
  void handleReply(Message message) {
    switch (message) {
      case Promise promise -> proposer.handlePromise(promise);
      case Accepted accepted -> proposer.handleAccepted(accepted);
      case Preempted preempted when proposer.isPreemptedBy(preempted) -> phase = Phase.ABORTED;
      case Heartbeat heartbeat -> plannedMembers.handleHeartbeat(heartbeat);
      case Sealed sealed -> sealRound.handleSealed(sealed);
      case StoredEntries entries when copier != null -> copier.handleStoredEntries(entries);
      case Copied copied when copier != null -> handleCopied(copier, copied);
      default -> {}
    }
  }

  /** Enters every phase that the replies so far allow, and repeats unanswered requests. */
  void advancePhase() {
    Phase previousPhase;
    do {
      previousPhase = phase;
      switch (phase) {
        case PREPARING -> finishPreparing();
        case PROBING -> finishProbing();
        case SEALING -> finishSealing();
        case COPYING -> finishCopying();
        case ACCEPTING -> finishAccepting();
        case FINISHED, ABORTED -> {}
      }
    } while (phase != previousPhase);
    // The check scans all remaining copies, so it must not follow each reply.
    if (environment.getNanoTime() - progressNanos >= settings.tickNanos()
        && isPlannedChangeAwaitingDisks()) {
      postponeTimeout(Timing.SETTLING_TIME_NANOS);
    }
    if (isVoteAwaitingDisk()) {
      postponeTimeout(MAX_REPLY_WAIT_NANOS);
    }
    if (environment.getNanoTime() - sentNanos >= settings.heartbeatIntervalNanos()) {
      sendRequests();
    }
  }

  private void postponeTimeout(long maxWaitNanos) {
    progressNanos =
        Math.max(
            progressNanos, Math.min(environment.getNanoTime(), phaseStartNanos + maxWaitNanos));
  }

  /** The next attempt would have another ballot, and need another write of that disk. */
  private boolean isVoteAwaitingDisk() {
    return switch (phase) {
      case PREPARING, ACCEPTING -> plannedMembers.hasBusyVoter(layout.layoutServers().getNodeIds());
      case PROBING ->
          plannedMembers.hasBusyVoter(plannedMembers.getLayoutServerIds()) && !hasFasterSpares();
      case SEALING, COPYING, FINISHED, ABORTED -> false;
    };
  }

  /** The timeout quarantines a slow spare, so that one that has promised can join instead. */
  private boolean hasFasterSpares() {
    List<String> plannedIds = plannedMembers.getLayoutServerIds();
    Group servers = layout.layoutServers();
    return !plannedMembers.hasBusyVoter(plannedIds.stream().filter(servers::hasNode).toList())
        && createPlanner()
            .placeMembers(
                plan.urgency(),
                (role, member) -> role != Role.LAYOUT || proposer.hasPromised(member))
            .filter(next -> next.layoutServers().members().size() >= plannedIds.size())
            .isPresent();
  }

  /** After a timeout, the change would continue as an outage, which leaves out slow members. */
  private boolean isPlannedChangeAwaitingDisks() {
    return plan.urgency() != Planner.Urgency.OUTAGE
        && (phase == Phase.SEALING || phase == Phase.COPYING)
        && plannedMembers.hasBusyReplica()
        && !plannedMembers.isSealAwaitingLink()
        && !areCopiesAwaitingLink();
  }

  private boolean areCopiesAwaitingLink() {
    return copier != null
        && copier.getRemainingCount() > 0
        && copier.canCompleteWith(plannedMembers::listIdleStripeNodeIds);
  }

  private void handleCopied(EntryCopier activeCopier, Copied copied) {
    int remainingCount = activeCopier.getRemainingCount();
    activeCopier.handleCopied(copied);
    if (activeCopier.getRemainingCount() < remainingCount) {
      progressNanos = environment.getNanoTime();
    }
  }

  private void finishPreparing() {
    refusal = proposer.findRefusal().orElse(null);
    if (refusal != null) {
      enterPhase(Phase.ABORTED);
      return;
    }
    if (!proposer.hasPromiseQuorum()) {
      return;
    }
    proposal = proposer.getRequiredProposal();
    if (proposal != null) {
      metrics.adoptedProposals().increment();
      enterPhase(Phase.ACCEPTING);
    } else if (plan.urgency() == Planner.Urgency.OUTAGE) {
      // Nodes that failed together with the sequencer may have been detected after the plan.
      createPlanner().placeMembers(plan.urgency()).ifPresent(plannedMembers::setMembership);
      startSealing();
    } else {
      enterPhase(Phase.PROBING);
    }
  }

  private void finishProbing() {
    if (getUnresponsiveMembers().findAny().isEmpty()) {
      startSealing();
    } else if (plannedMembers.isAwaitingOnlyDisks() && !createPlanner().isChangeUrgent()) {
      // No commit waits, so a slow disk may take until it counts as hung.
      postponeTimeout(MAX_REPLY_WAIT_NANOS);
    }
  }

  private void startSealing() {
    enterPhase(createPlanner().canSeal() ? Phase.SEALING : Phase.ABORTED);
  }

  private void finishSealing() {
    // Bootstrap hears every storage node, because any of them may hold the data of a lost layout.
    if (layout.isBootstrapped()
        ? !sealRound.hasRecoveryQuorums()
        : !getSealTargets().stream().allMatch(sealRound::hasReplied)) {
      return;
    }
    refusal = sealRound.findRefusal().orElse(null);
    if (refusal == null) {
      merge = sealRound.mergeReplies(monitor.getWitnessedWatermark());
      refusal = merge.findRefusal().orElse(null);
    }
    if (refusal == null) {
      startCopying(Objects.requireNonNull(merge));
    } else if (plannedMembers.isAwaitingLiveReplica()) {
      // Its disk may hold what the others lack.
      refusal = null;
    } else {
      enterPhase(Phase.ABORTED);
    }
  }

  private void startCopying(SealMerge result) {
    metrics.copiedEntries().add(result.getCopies().size());
    metrics.sealedNoOps().add(result.getNoOpCount());
    copier =
        new EntryCopier(
            environment,
            layout,
            result.getCopies(),
            monitor::sendMessage,
            this::listCopyTargets,
            cluster::isDeclaredLost);
    // When the quorums were slow, the other nodes are probably slow for the same reason. Outside an
    // outage, a late member that is left out would need another repair, which could leave out
    // another.
    long nowNanos = environment.getNanoTime();
    graceEndNanos =
        nowNanos
            + (plan.urgency() == Planner.Urgency.OUTAGE
                ? Math.clamp(
                    nowNanos - progressNanos,
                    settings.sealGraceNanos(),
                    MAX_GRACE_FACTOR * settings.sealGraceNanos())
                : settings.phaseTimeoutNanos() - settings.heartbeatIntervalNanos());
    enterPhase(Phase.COPYING);
  }

  private List<String> listCopyTargets(long offset) {
    return plannedMembers.listStripeNodeIds(offset).filter(sealRound::hasReplied).toList();
  }

  private void finishCopying() {
    if (Objects.requireNonNull(copier).getRemainingCount() > 0) {
      return;
    }
    if (plannedMembers.streamAwaitedMembers().anyMatch(this::shouldWaitFor)) {
      progressNanos = environment.getNanoTime();
      return;
    }
    Optional<Membership> membership =
        createPlanner().placeMembers(plan.urgency(), plannedMembers::isConfirmed);
    if (membership.isPresent()) {
      Layout next = Objects.requireNonNull(merge).createNextLayout(membership.get());
      proposal = cluster.getAmendments().amendLayout(next, environment.getSecretRandom());
      cluster.getRoleLease().recordProposal(layout, proposal, prepareNanos);
      enterPhase(Phase.ACCEPTING);
    }
  }

  /**
   * A member that was just too late would be so again. Outside an outage, it is therefore awaited
   * for as long as a disk can take without counting as hung.
   */
  private boolean shouldWaitFor(Member member) {
    boolean isKnownToBeSlow =
        plan.urgency() != Planner.Urgency.OUTAGE && history.wasOmitted(member);
    return environment.getNanoTime()
        < graceEndNanos + (isKnownToBeSlow ? Timing.SETTLING_TIME_NANOS : 0);
  }

  private void finishAccepting() {
    if (proposer.isDecided()) {
      enterPhase(Phase.FINISHED);
    }
  }

  private List<String> getSealTargets() {
    return layout.isBootstrapped()
        ? plannedMembers.getStorageNodeIds()
        : cluster.getTopology().getNodeIds(Role.STORAGE);
  }

  private void enterPhase(Phase nextPhase) {
    checkInvariant(
        nextPhase.compareTo(phase) >= 0, "nextPhase=%s precedes phase=%s", nextPhase, phase);
    durationMillisByPhase.put(
        phase, NANOSECONDS.toMillis(environment.getNanoTime() - phaseStartNanos));
    phase = nextPhase;
    phaseStartNanos = environment.getNanoTime();
    progressNanos = phaseStartNanos;
    sentNanos = phaseStartNanos;
    sendPhaseRequests();
  }

  /** Earlier phases ended at a quorum, but later replies still make their senders eligible. */
  private void sendRequests() {
    sentNanos = environment.getNanoTime();
    if (phase == Phase.PROBING || phase == Phase.SEALING || phase == Phase.COPYING) {
      sendPrepare();
    }
    if (phase == Phase.COPYING) {
      sealRound.sendSeal(getSealTargets());
    }
    sendPhaseRequests();
  }

  private void sendPrepare() {
    Set<String> nodeIds = new LinkedHashSet<>(cluster.getLayoutNodeIds());
    nodeIds.addAll(plannedMembers.getLayoutServerIds());
    proposer.sendPrepare(nodeIds);
  }

  private void sendPhaseRequests() {
    switch (phase) {
      case PREPARING -> sendPrepare();
      case PROBING -> plannedMembers.sendProbes();
      case SEALING -> sealRound.sendSeal(getSealTargets());
      case COPYING -> Objects.requireNonNull(copier).sendRequests();
      case ACCEPTING -> proposer.sendAccept(getProposal());
      case FINISHED, ABORTED -> {}
    }
  }

  private Planner createPlanner() {
    return new Planner(classifier.classifyNodes());
  }
}
