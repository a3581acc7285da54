package io.sealstore.simulator;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.oracle.LogOracle;
import io.sealstore.simulator.oracle.VerdictOracle;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.Transmission;
import io.sealstore.simulator.runtime.ValueFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The production roles on a simulated network, disks and clocks. Time passes only in the methods
 * that wait. The oracles check every message and layout meanwhile, and a violation makes the
 * waiting method throw a {@link io.sealstore.simulator.runtime.OracleFailure}.
 */
public final class SimulatedCluster implements AutoCloseable {
  /** Longer than the longest quarantine and backoff together. */
  public static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

  public static final String OPERATOR_ID = "operator";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final Simulation simulation;

  private final SimulatedNetwork network;
  private final Map<String, SimulatedNode> nodes = new LinkedHashMap<>();
  private final Operator operator;
  private ClusterSpec spec;
  private LogOracle logOracle = new LogOracle(this::applyDecision);
  private HistoryOracles historyOracles;
  private FileOracle fileOracle = new FileOracle(this);
  private @Nullable Long formerLogId;
  private int clientCount;
  private boolean isForStandby;

  /** The other cluster of a pair. */
  private @Nullable SimulatedCluster peer;

  /** Creates a cluster whose nodes have not been started. */
  public SimulatedCluster(Simulation simulation, ClusterSpec spec) {
    this.simulation = simulation;
    this.spec = spec;
    this.network = new SimulatedNetwork(simulation, spec.networkLatencyNanos());
    this.historyOracles = new HistoryOracles(simulation, spec, logOracle);
    network.observeSends(this::observeSend);
    for (var node : spec.topology().nodes()) {
      nodes.put(
          node.id(),
          new SimulatedNode(simulation, spec, network.addHost(node.id()), this::observeLayout));
    }
    this.operator = new Operator(simulation, network.addHost(OPERATOR_ID));
  }

  /** Returns a bootstrapped cluster. The system property {@code trace=true} prints its trace. */
  public static SimulatedCluster startCluster(long seed, ClusterSpec spec) {
    var simulation = new Simulation(seed);
    if (Boolean.getBoolean("trace")) {
      simulation.setTraceOutput(System.out::println);
    }
    var cluster = new SimulatedCluster(simulation, spec);
    cluster.startNodes();
    cluster.waitUntilServing();
    return cluster;
  }

  /** Returns a second cluster like this one, not yet started, that is bootstrapped as a standby. */
  public SimulatedCluster createPeer() {
    var other = new SimulatedCluster(simulation, spec);
    other.network.joinNetwork(network);
    historyOracles.enableForks();
    other.historyOracles = historyOracles;
    other.logOracle.setPeer(logOracle);
    logOracle.setPeer(other.logOracle);
    other.peer = this;
    other.isForStandby = true;
    peer = other;
    return other;
  }

  /** Starts all nodes, and asks random layout servers to bootstrap until epoch 1 exists. */
  public void startNodes() {
    nodes.values().forEach(SimulatedNode::start);
    requestBootstrap();
  }

  /**
   * Kills all nodes but {@code pausedNodes}, which it pauses, and gives the killed ones empty
   * disks. The oracles ignore the present log from now on. {@link #startNodes} creates the next.
   */
  public void abandonLog(Collection<SimulatedNode> pausedNodes) {
    long logId = getLayout().logId();
    formerLogId = logId;
    for (SimulatedNode node : nodes.values()) {
      node.abandonLog(logId, /* isPaused= */ pausedNodes.contains(node));
    }
    logOracle = new LogOracle(this::applyDecision);
    historyOracles = new HistoryOracles(simulation, spec, logOracle);
    fileOracle = new FileOracle(this);
  }

  /** Returns the id of the {@linkplain #abandonLog abandoned} log, if there is one. */
  public Optional<Long> findFormerLogId() {
    return Optional.ofNullable(formerLogId);
  }

  public void waitUntilServing() {
    pollUntil(
        "every reader serves",
        () ->
            getNodes(Role.READER).stream()
                .allMatch(node -> node.getHealth().reader().isReaderServing()));
  }

  /** Reloads all nodes. Added ones are not started yet, and removed ones must have been stopped. */
  public void reloadTopology(Topology topology) {
    spec = spec.withTopology(topology);
    nodes.keySet().retainAll(topology.nodes().stream().map(Topology.Node::id).toList());
    for (var node : topology.nodes()) {
      nodes.computeIfAbsent(
          node.id(),
          id -> new SimulatedNode(simulation, spec, network.addHost(id), this::observeLayout));
    }
    nodes.values().forEach(node -> node.reloadSpec(spec));
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public ClusterSpec getSpec() {
    return spec;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public Operator getOperator() {
    return operator;
  }

  public LogOracle getLogOracle() {
    return logOracle;
  }

  public FileOracle getFileOracle() {
    return fileOracle;
  }

  public VerdictOracle getVerdictOracle() {
    return historyOracles.verdicts;
  }

  /** Returns the newest layout that any node has adopted. */
  public Layout getLayout() {
    return logOracle.getLayout();
  }

  public SimulatedNode getNode(String nodeId) {
    SimulatedNode node = nodes.get(nodeId);
    if (node == null) {
      throw new IllegalArgumentException("nodeId=" + nodeId + " is not among " + nodes.keySet());
    }
    return node;
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes.values());
  }

  public List<SimulatedNode> getNodes(Role role) {
    return spec.topology().getNodeIds(role).stream().map(this::getNode).toList();
  }

  /** Returns this cluster, unless the other one of its pair is the primary. */
  public SimulatedCluster getPrimary() {
    return peer != null && peer.getLayout().isPrimary() ? peer : this;
  }

  /** Returns whether any reader had a memory limit, also in the other cluster of a pair. */
  public boolean hasHadMemoryLimit() {
    return Stream.concat(Stream.of(this), Stream.ofNullable(peer))
        .flatMap(cluster -> cluster.getNodes().stream())
        .anyMatch(SimulatedNode::hasHadMemoryLimit);
  }

  public SimulatedNode getSequencer() {
    return getNode(getLayout().sequencer().nodeId());
  }

  /** Returns the nodes that the newest layout names for a stripe. */
  public List<SimulatedNode> getReplicas(int stripeIndex) {
    return getLayout().stripes().get(stripeIndex).getNodeIds().stream().map(this::getNode).toList();
  }

  /** Starts {@code client-0}, {@code client-1} and so on, each at the next gateway. */
  public SimulatedClient connectClient() {
    return connectClient(/* usesPeer= */ peer != null);
  }

  /** With {@code usesPeer}, the client also has the gateways of the other cluster of a pair. */
  public SimulatedClient connectClient(boolean usesPeer) {
    List<String> gatewayIds = new ArrayList<>(spec.topology().getNodeIds(Role.GATEWAY));
    if (usesPeer) {
      spec.topology()
          .getNodeIds(Role.GATEWAY)
          .forEach(id -> gatewayIds.add(SimulatedNetwork.PEER_PREFIX + id));
    }
    int index = clientCount++;
    return new SimulatedClient(simulation, network.addHost("client-" + index), gatewayIds, index);
  }

  /** Withholds every message of {@code type} between hosts until the rule is ended. */
  public MessageRule holdMessages(Class<? extends Message> type) {
    return network.holdMessages(sent -> type.isInstance(sent.message()));
  }

  public void runFor(Duration duration) {
    simulation.runUntil(() -> false, duration.toNanos());
  }

  /** Runs until {@code condition}, which is tested after every event and must not wait, holds. */
  public void waitUntil(BooleanSupplier condition, Duration timeout) {
    if (!simulation.runUntil(condition, timeout.toNanos())) {
      throw createTimeoutFailure("the condition holds", timeout);
    }
  }

  /** Runs until {@code future} is done and returns its value, or throws as its {@code join}. */
  public <T> T waitForResult(CompletableFuture<T> future) {
    waitUntil(future::isDone, RECOVERY_TIMEOUT);
    return future.join();
  }

  /** Runs until {@code condition} holds. It is tested at intervals and may itself wait. */
  public void pollUntil(String description, BooleanSupplier condition) {
    if (!tryPollUntil(condition, RECOVERY_TIMEOUT)) {
      throw createTimeoutFailure(description, RECOVERY_TIMEOUT);
    }
  }

  /** Like {@link #pollUntil}, but returns false after {@code timeout}. */
  public boolean tryPollUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = simulation.getNanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNanoTime() > deadlineNanos) {
        return false;
      }
      runFor(POLL_INTERVAL);
    }
    return true;
  }

  /** Asks all layout nodes, and returns the status that the command-line tool would show. */
  public Optional<ClusterStatus> fetchStatus() {
    return ClusterStatus.selectNewest(
        spec.topology().getNodeIds(Role.LAYOUT).stream()
            .flatMap(id -> operator.fetchReply(id, StatusRequest::new, StatusReply.class).stream())
            .map(StatusReply::status));
  }

  /** Returns whether every group has 2f+1 running named members that report being repaired. */
  public boolean isFullyReplicated() {
    Layout layout = getLayout();
    return layout.stripes().size() == spec.topology().stripeCount()
        && layout.sequencer().equals(getSequencer().findMember())
        && isRepaired(layout.layoutServers(), report -> report.layout().storedEpoch())
        && layout.stripes().stream()
            .allMatch(stripe -> isRepaired(stripe, report -> report.storage().repairedEpoch()));
  }

  /** Ends all processes, which frees native memory and adds their counters to the path counts. */
  @Override
  public void close() {
    network.getHostIds().forEach(id -> network.getHost(id).killProcess());
  }

  private void requestBootstrap() {
    if (!getLayout().isBootstrapped()) {
      operator.sendRequest(
          simulation.drawElement(getNodes(Role.LAYOUT)).getId(),
          id -> new BootstrapRequest(id, /* isForRestore= */ false, isForStandby));
      simulation.schedule(POLL_INTERVAL.toNanos(), this::requestBootstrap);
    }
  }

  private boolean isRepaired(Group group, ToLongFunction<Health> getRepairedEpoch) {
    for (Member member : group.members()) {
      SimulatedNode node = getNode(member.nodeId());
      if (!member.equals(node.findMember())
          || getRepairedEpoch.applyAsLong(node.getHealth()) < getLayout().epoch()) {
        return false;
      }
    }
    return group.members().size() == 2 * spec.topology().tolerance() + 1;
  }

  private boolean isFormerLog(long logId) {
    return formerLogId != null && formerLogId == logId;
  }

  private void observeSend(Transmission sent) {
    if (isFormerLog(sent.logId())) {
      return;
    }
    logOracle.observeMessage(sent.message());
    historyOracles.observeRequest(sent.message(), logOracle.getHistoryEndOffset());
    if (peer != null && hasForked()) {
      // A client can send its requests to the gateways of both clusters.
      peer.historyOracles.observeRequest(sent.message(), peer.logOracle.getEndOffset());
    }
    historyOracles.replies.checkReply(sent.message());
    fileOracle.observeSend(sent);
    if (sent.message() instanceof Confirm confirm) {
      long errorMillis = network.getHost(sent.senderId()).getWallClockError().toMillis();
      var requester = network.getHost(sent.receiverId()).findProcess();
      boolean canMeasureWindow = requester != null && requester.hasCorrectMonotonicClock();
      historyOracles.observeReading(clocks ->
          clocks.observeReading(
              sent.receiverId(),
              confirm.requestId(),
              sent.senderId(),
              errorMillis,
              canMeasureWindow));
    }
  }

  private void applyDecision(LogOracle.Decision decision) {
    historyOracles.applyDecision(decision);
  }

  private boolean hasForked() {
    return peer != null && !peer.historyOracles.equals(historyOracles);
  }

  private void observeLayout(Layout layout) {
    if (peer != null && !hasForked() && !layout.getReplication().history().lostRanges().isEmpty()) {
      for (SimulatedCluster cluster : List.of(this, peer)) {
        cluster.logOracle.setPeer(null);
        cluster.historyOracles = cluster.historyOracles.createFork(cluster.logOracle);
      }
    }
    if (isFormerLog(layout.logId())) {
      return;
    }
    if (layout.epoch() > getLayout().epoch() && simulation.isTracing()) {
      simulation.writeTrace("decided " + ValueFormat.formatValue(layout));
    }
    simulation.runCheck(() -> logOracle.observeLayout(layout));
  }

  private AssertionError createTimeoutFailure(String description, Duration timeout) {
    return simulation.createFailure(
        Property.LIVENESS.createViolation(
            "timeout=%s passed while waiting until %s; epoch=%d, problems=%s"
                .formatted(
                    timeout,
                    description,
                    getLayout().epoch(),
                    Stream.concat(Stream.of(this), Stream.ofNullable(peer))
                        .flatMap(cluster -> cluster.fetchStatus().stream())
                        .flatMap(status -> status.listAllProblems().stream())
                        .toList())));
  }
}
