package io.sealstore.log.layout.reconfiguration;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.detection.FailureDetector;
import io.sealstore.log.layout.detection.MemberHistory;
import io.sealstore.log.layout.detection.NodeClassifier;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.paxos.AcceptorStore;
import io.sealstore.log.layout.paxos.RestartQuery;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Ballot;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Preempted;
import io.sealstore.protocol.message.LayoutMessage.Promise;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a {@link Reconfiguration} when the {@link Planner} has a plan and it is this layout
 * server's turn. Turns only save work: competing controllers are safe.
 */
public final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  private final NodeContext context;
  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final FailureDetector detector;
  private final NodeClassifier classifier;
  private final MemberHistory history;
  private final EpochLog epochLog;
  private final AcceptorStore store;
  private final RestartQuery restartQuery;
  private final LayoutSettings settings;
  private final ControllerMetrics metrics;
  private final ControllerTurn turn;
  private @Nullable Reconfiguration attempt;
  private @Nullable Problem refusal;
  private boolean isBootstrapRequested;
  private long highestRound;
  private long nextPlanNanos;

  public Controller(
      NodeContext context,
      ClusterView cluster,
      NodeMonitor monitor,
      FailureDetector detector,
      NodeClassifier classifier,
      MemberHistory history,
      EpochLog epochLog,
      AcceptorStore store,
      RestartQuery restartQuery,
      LayoutSettings settings) {
    this.context = context;
    environment = context.environment();
    this.cluster = cluster;
    this.monitor = monitor;
    this.detector = detector;
    this.classifier = classifier;
    this.history = history;
    this.epochLog = epochLog;
    this.store = store;
    this.restartQuery = restartQuery;
    this.settings = settings;
    metrics = ControllerMetrics.registerCounters(environment.getMetrics());
    turn = new ControllerTurn(environment, cluster, monitor, detector, settings);
    for (Class<? extends Message> type :
        List.of(Promise.class, Accepted.class, Sealed.class, StoredEntries.class, Copied.class)) {
      environment.addMessageHandler(type, (_, reply) -> handleReply(reply));
    }
    environment.addMessageHandler(Preempted.class, (_, reply) -> handlePreempted(reply));
    environment.addMessageHandler(Heartbeat.class, (_, heartbeat) -> handleHeartbeat(heartbeat));
    context.layouts().addListener(_ -> startEpoch());
  }

  /** Allows one attempt to decide epoch 1. */
  public void requestBootstrap() {
    isBootstrapRequested = true;
  }

  /** Returns the evidence of data loss that this server has found in this epoch. */
  public Optional<Problem> findRefusal() {
    return restartQuery
        .findRefusal()
        .or(() -> Optional.ofNullable(hasAcceptedLayout() ? null : refusal));
  }

  public void clearRefusal() {
    refusal = null;
  }

  /** Runs on every tick, and whenever a suspicion changes. */
  public void checkCluster() {
    publishSuspicions();
    if (attempt != null && isOvertakenByOutage(attempt)) {
      attempt = null;
    }
    if (attempt == null) {
      startAttemptIfDue();
    } else {
      advanceAttempt(attempt);
    }
  }

  private boolean isOvertakenByOutage(Reconfiguration current) {
    return current.getPhase() == Reconfiguration.Phase.PROBING
        && createPlanner().findOutage().isPresent();
  }

  private void startAttemptIfDue() {
    // Placement is most of an idle server's work, and only an urgent change needs it on every tick.
    if (!turn.isWaiting()
        && environment.getNanoTime() < nextPlanNanos
        && !createPlanner().isChangeUrgent()) {
      return;
    }
    nextPlanNanos = environment.getNanoTime() + settings.heartbeatIntervalNanos();
    Optional<Planner.Plan> plan = mayControl() ? createPlan() : Optional.empty();
    if (plan.isEmpty() || detector.findPeerReconfiguration().isPresent()) {
      turn.cancelWait();
    } else if (turn.pollTurn(plan.get().urgency(), isBootstrapRequested)) {
      startAttempt(plan.get());
    }
  }

  private boolean mayControl() {
    Layout layout = cluster.getLayout();
    return store.isLoaded()
        && (layout.isBootstrapped()
            ? layout.layoutServers().hasNode(environment.getSelf().nodeId())
            : isBootstrapRequested || hasAcceptedLayout());
  }

  private boolean hasAcceptedLayout() {
    return store.getState().acceptedLayout().isBootstrapped();
  }

  private Optional<Planner.Plan> createPlan() {
    Planner planner = createPlanner();
    Optional<Planner.Plan> plan = planner.createPlan();
    if (!hasAcceptedLayout()
        || !planner.hasLayoutQuorum()
        || plan.filter(found -> found.urgency() == Planner.Urgency.OUTAGE).isPresent()) {
      return plan;
    }
    // The accepted layout may be decided and running, and finishing it needs no storage node.
    return Optional.of(
        new Planner.Plan(
            Planner.Urgency.OUTAGE,
            "an earlier epoch change was unfinished",
            Membership.of(store.getState().acceptedLayout())));
  }

  private void startAttempt(Planner.Plan plan) {
    highestRound = Math.max(highestRound, store.getState().promisedBallot().round()) + 1;
    LOG.info(
        "Ending epoch={} in round={}: {}",
        cluster.getLayout().epoch(),
        highestRound,
        plan.reason());
    metrics.attempts().increment();
    attempt =
        new Reconfiguration(
            environment,
            cluster,
            monitor,
            detector,
            classifier,
            history,
            settings,
            plan,
            new Ballot(highestRound, environment.getSelf().incarnation()));
    publishSuspicions();
  }

  private void handlePreempted(Preempted reply) {
    highestRound = Math.max(highestRound, reply.promisedBallot().round());
    metrics.preemptions().increment();
    handleReply(reply);
  }

  private void handleHeartbeat(Heartbeat heartbeat) {
    if (heartbeat.probeId() != 0) {
      handleReply(heartbeat);
    }
  }

  private void handleReply(Message reply) {
    Reconfiguration current = attempt;
    if (current != null) {
      current.handleReply(reply);
      advanceAttempt(current);
    }
  }

  private void advanceAttempt(Reconfiguration current) {
    current.advancePhase();
    if (current.getPhase() == Reconfiguration.Phase.FINISHED) {
      metrics.decisions().increment();
      announceLayout(current.getProposal());
      LOG.info(
          "Decided epoch={} after phaseMillis={}",
          current.getProposal().epoch(),
          current.getDurationMillisByPhase());
      epochLog.recordDecision(current.getProposal().epoch(), current.getPlan().reason());
    } else if (current.getPhase() == Reconfiguration.Phase.ABORTED) {
      abortAttempt(current);
    } else if (environment.getNanoTime() - current.getProgressNanos()
        >= turn.getPhaseTimeoutNanos()) {
      metrics.timeouts().increment();
      LOG.warn(
          "The change of epoch={} timed out in phase={}",
          cluster.getLayout().epoch(),
          current.getPhase());
      if (current.getPhase() == Reconfiguration.Phase.PROBING) {
        current.getUnresponsiveMembers().forEach(member -> history.quarantineNode(member.nodeId()));
      }
      abortAttempt(current);
    }
  }

  private void abortAttempt(Reconfiguration current) {
    Problem newRefusal = current.getRefusal();
    if (newRefusal != null) {
      metrics.refusals().increment();
      LOG.error("Refusing to end epoch={}: {}", cluster.getLayout().epoch(), newRefusal.cause());
      refusal = newRefusal;
    }
    turn.backOff();
    isBootstrapRequested = false;
    attempt = null;
    publishSuspicions();
  }

  /**
   * The members come first, because the other nodes send to them as soon as they have the layout.
   */
  private void announceLayout(Layout decided) {
    Set<String> nodeIds = new LinkedHashSet<>();
    Membership.of(decided).getMembers().forEach(member -> nodeIds.add(member.nodeId()));
    cluster.getTopology().nodes().stream()
        .map(Topology.Node::id)
        .filter(monitor::isUp)
        .forEach(nodeIds::add);
    monitor.broadcastMessage(List.copyOf(nodeIds), new NewLayout(decided));
    context.layouts().adoptLayout(decided);
  }

  private void startEpoch() {
    attempt = null;
    refusal = null;
    isBootstrapRequested = false;
    turn.resetBackoff();
  }

  private void publishSuspicions() {
    detector.publishSuspicions(
        attempt == null ? "" : attempt.getPlan().reason(), findRefusal().stream().toList());
  }

  private Planner createPlanner() {
    return new Planner(classifier.classifyNodes());
  }
}
