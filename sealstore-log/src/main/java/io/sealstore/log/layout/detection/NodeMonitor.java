package io.sealstore.log.layout.detection;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.KeepAlive;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Probe;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.PauseAwareClock;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one layout server has heard from each node, and its connections to them. A node is up,
 * suspected, or neither while this server has not been able to observe it for long enough.
 */
public final class NodeMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMonitor.class);

  /** The first disconnect can be any broken connection. The second is the failed reconnect. */
  private static final int DISCONNECTS_OF_DEAD_PROCESS = 2;

  private static final long MAX_QUEUED_BYTES = 1 << 20;
  private static final int MAX_SENDS_PER_EVENT = 128;

  /** A node is probed after this many heartbeats without an answer to a probe. */
  private static final int HEARTBEATS_PER_PROBE = 10;

  /** After this many, and so after several probes, it can send but not receive. */
  private static final int MAX_HEARTBEATS_WITHOUT_ANSWER = HEARTBEATS_PER_PROBE + 5;

  /** After this many without an answer at its address, it accepts no connection. */
  private static final int MAX_HEARTBEATS_WITHOUT_OUTBOUND_ANSWER = 4 * HEARTBEATS_PER_PROBE;

  private static final class Observation {
    final String nodeId;
    final Peer outboundPeer;
    @Nullable Peer inboundPeer;
    @Nullable Heartbeat heartbeat;

    /** The incarnation that has last answered on the open connection to the node's address. */
    @Nullable Member addressedMember;

    @Nullable Member ignoredMember;
    long heartbeatNanos;
    boolean sendsKeepAlives;
    int disconnectCount;
    int heartbeatsWithoutAnswer;
    int heartbeatsWithoutOutboundAnswer;
    long disconnectNanos;
    @Nullable Member stoppingMember;
    long stopDeadlineNanos;
    long stopNanos;

    Observation(String nodeId, Peer outboundPeer) {
      this.nodeId = nodeId;
      this.outboundPeer = outboundPeer;
    }
  }

  private final Environment environment;
  private final ClusterView cluster;
  private final PauseAwareClock clock;
  private final LayoutSettings settings;
  private final Map<String, Observation> observations = new HashMap<>();
  private final Map<Peer, Observation> observationsByPeer = new HashMap<>();
  private final Metrics.Counter failedReconnectCounter;
  private Runnable failedReconnectListener = () -> {};

  /** The last time at which this server heard fewer than f+1 layout servers. */
  private long isolatedNanos;

  private boolean isSequencerNew;
  private long witnessedWatermark = Layout.FIRST_OFFSET;

  public NodeMonitor(
      Environment environment,
      ClusterView cluster,
      PauseAwareClock clock,
      LayoutSettings settings) {
    this.environment = environment;
    this.cluster = cluster;
    this.clock = clock;
    this.settings = settings;
    updateNodes();
    failedReconnectCounter =
        environment
            .getMetrics()
            .getCounter("layout_failed_reconnects", "Nodes suspected after a failed reconnect");
    environment.addMessageHandler(Heartbeat.class, this::handleHeartbeat);
    environment.addMessageHandler(KeepAlive.class, (_, keepAlive) -> handleKeepAlive(keepAlive));
    environment.addDisconnectHandler(this::handleDisconnect);
  }

  /** Starts and stops observing nodes, to match the topology. */
  public void updateNodes() {
    observations.keySet().removeIf(nodeId -> cluster.findNode(nodeId) == null);
    observationsByPeer
        .values()
        .removeIf(observation -> !observations.containsKey(observation.nodeId));
    for (Topology.Node node : cluster.getTopology().nodes()) {
      if (!observations.containsKey(node.id())) {
        var observation = new Observation(node.id(), environment.getPeer(node.id()));
        observations.put(node.id(), observation);
        observationsByPeer.put(observation.outboundPeer, observation);
      }
    }
  }

  public void setFailedReconnectListener(Runnable listener) {
    failedReconnectListener = listener;
  }

  /** A new sequencer gets a longer timeout, because it takes the whole backlog with cold code. */
  void setSequencerNew(boolean isNew) {
    isSequencerNew = isNew;
  }

  /** A server that is cut off suspects nobody, and starts all timeouts anew when it reconnects. */
  public void checkIsolation() {
    Layout layout = cluster.getLayout();
    if (layout.layoutServers().getNodeIds().stream().filter(this::isUp).count()
        < cluster.getObserverQuorumSize()) {
      isolatedNanos = clock.getNanoTime();
    }
  }

  public boolean isUp(String nodeId) {
    Observation observation = observations.get(nodeId);
    return observation != null
        && observation.heartbeat != null
        && observation.disconnectCount < DISCONNECTS_OF_DEAD_PROCESS
        && clock.getNanoTime() - observation.heartbeatNanos < getSilenceTimeoutNanos(observation);
  }

  /** Returns whether exactly this incarnation is up. */
  public boolean isUp(Member member) {
    return member.equals(findRunningMember(member.nodeId()));
  }

  /** Returns false for a node that is up on its own connection, but not at its address. */
  public boolean isReachable(String nodeId) {
    Observation observation = observations.get(nodeId);
    return observation == null
        || observation.heartbeatsWithoutOutboundAnswer <= MAX_HEARTBEATS_WITHOUT_OUTBOUND_ANSWER
        || !isUp(nodeId);
  }

  /** Returns whether the node has stopped answering, unlike a dead process on a running host. */
  boolean isSilent(String nodeId) {
    Observation observation = observations.get(nodeId);
    return observation != null
        && observation.heartbeat != null
        && observation.disconnectCount < DISCONNECTS_OF_DEAD_PROCESS
        && !isUp(nodeId);
  }

  /** Returns the configured nodes, except the elastic gateways that are not up. */
  public List<String> listExpectedNodeIds() {
    return cluster.getTopology().nodes().stream()
        .filter(node -> !node.isElastic() || isUp(node.id()))
        .map(Topology.Node::id)
        .toList();
  }

  List<String> listLiveNodeIds(Role role) {
    return cluster.getNodeIds(role).stream().filter(this::isUp).toList();
  }

  /** A node that is not configured is always suspected. */
  boolean isSuspected(String nodeId) {
    Observation observation = observations.get(nodeId);
    if (observation == null) {
      return true;
    }
    return getNanosUntilTimeout(observation) <= 0
        || (observation.disconnectCount >= DISCONNECTS_OF_DEAD_PROCESS
            && observation.disconnectNanos > isolatedNanos);
  }

  /** Returns whether another incarnation of the node of {@code member} knows the current epoch. */
  public boolean hasRestarted(Member member) {
    Heartbeat heartbeat = findHeartbeat(member.nodeId());
    return heartbeat != null
        && heartbeat.epoch() >= cluster.getLayout().epoch()
        && !heartbeat.node().equals(member);
  }

  /** Returns the incarnation of {@code nodeId} that is up, if any. */
  public @Nullable Member findRunningMember(String nodeId) {
    Heartbeat heartbeat = findHeartbeat(nodeId);
    return heartbeat != null && isUp(nodeId) ? heartbeat.node() : null;
  }

  /** Returns the highest watermark that a sequencer or reader has shown to this incarnation. */
  public long getWitnessedWatermark() {
    return witnessedWatermark;
  }

  /** Returns the one that has stopped gracefully within {@code maxAgeNanos}, or 0. */
  long getStoppedIncarnation(String nodeId, long maxAgeNanos) {
    Observation observation = observations.get(nodeId);
    return observation != null
            && observation.stoppingMember != null
            && clock.getNanoTime() - observation.stopNanos < maxAgeNanos
        ? observation.stoppingMember.incarnation()
        : 0;
  }

  /** Returns whether the node is up, but has missed a third of its silence timeout. */
  boolean isOverdue(String nodeId) {
    Observation observation = observations.get(nodeId);
    return observation != null
        && isUp(nodeId)
        && clock.getNanoTime() - observation.heartbeatNanos
            > getSilenceTimeoutNanos(observation) / 3;
  }

  public Health getHealth(String nodeId) {
    Heartbeat heartbeat = findHeartbeat(nodeId);
    return heartbeat == null ? Health.UNKNOWN : heartbeat.health();
  }

  public NodeStatus getNodeStatus(String nodeId) {
    Observation observation = observations.get(nodeId);
    if (observation == null || observation.heartbeat == null) {
      return new NodeStatus(new Member(nodeId, 0), false, true, -1, 0, Health.UNKNOWN);
    }
    Heartbeat heartbeat = observation.heartbeat;
    long silenceMillis = NANOSECONDS.toMillis(clock.getNanoTime() - observation.heartbeatNanos);
    Topology.Node node = cluster.findNode(nodeId);
    return new NodeStatus(
        heartbeat.node(),
        isUp(nodeId),
        isReachable(nodeId),
        silenceMillis,
        heartbeat.epoch(),
        heartbeat.health(),
        node != null && node.hasRole(Role.STORAGE));
  }

  /** Sends on the connection of the node's heartbeats, so that a failover opens no connection. */
  public void sendMessage(String nodeId, Message message) {
    Observation observation = observations.get(nodeId);
    if (observation != null) {
      Peer inboundPeer = observation.inboundPeer;
      (inboundPeer != null && isUp(nodeId) ? inboundPeer : observation.outboundPeer).send(message);
    }
  }

  /** Sends to the first nodes at once, and to the others in later events of a bounded length. */
  public void broadcastMessage(List<String> nodeIds, Message message) {
    int count = Math.min(nodeIds.size(), MAX_SENDS_PER_EVENT);
    nodeIds.subList(0, count).forEach(nodeId -> sendMessage(nodeId, message));
    if (count < nodeIds.size()) {
      environment.schedule(
          0, () -> broadcastMessage(nodeIds.subList(count, nodeIds.size()), message));
    }
  }

  /** Returns whether the node has sent nothing for {@code periodCount} heartbeat periods. */
  boolean hasMissedHeartbeats(String nodeId, int periodCount) {
    Observation observation = observations.get(nodeId);
    return observation != null
        && NANOSECONDS.toMillis(clock.getNanoTime() - observation.heartbeatNanos)
            > NANOSECONDS.toMillis(periodCount * settings.heartbeatIntervalNanos())
                * cluster.getIdleFactor(nodeId);
  }

  /** Returns how much longer the sequencer may be silent, or at most 0 if it is suspected. */
  public long getNanosUntilSequencerTimeout() {
    Observation observation = observations.get(cluster.getLayout().sequencer().nodeId());
    return observation == null ? 0 : getNanosUntilTimeout(observation);
  }

  private long getNanosUntilTimeout(Observation observation) {
    return Math.max(observation.heartbeatNanos, isolatedNanos)
        + getSilenceTimeoutNanos(observation)
        - clock.getNanoTime();
  }

  private long getSilenceTimeoutNanos(Observation observation) {
    if (isSequencerNew && observation.nodeId.equals(cluster.getLayout().sequencer().nodeId())) {
      return settings.stallTimeoutNanos();
    }
    return observation.sendsKeepAlives
        ? settings.getSequencerSilenceTimeoutNanos()
        : settings.silenceTimeoutNanos() * cluster.getIdleFactor(observation.nodeId);
  }

  private void handleKeepAlive(KeepAlive keepAlive) {
    Observation observation = observations.get(keepAlive.sequencer().nodeId());
    if (observation != null
        && keepAlive.epoch() == cluster.getLayout().epoch()
        && isUp(keepAlive.sequencer())
        && observation.heartbeatsWithoutAnswer <= MAX_HEARTBEATS_WITHOUT_ANSWER) {
      observation.sendsKeepAlives = true;
      observation.heartbeatNanos = clock.getNanoTime();
    }
  }

  private @Nullable Heartbeat findHeartbeat(String nodeId) {
    Observation observation = observations.get(nodeId);
    return observation == null ? null : observation.heartbeat;
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Layout layout = cluster.getLayout();
    if (heartbeat.epoch() < layout.epoch()) {
      // It does not count, because a node that can send but not receive is of no use.
      if (sender.getQueuedBytes() < MAX_QUEUED_BYTES) {
        sender.send(new NewLayout(layout));
      }
      return;
    }
    if (heartbeat.epoch() > layout.epoch() && heartbeat.probeId() == 0) {
      sender.send(createProbe());
    }
    Observation observation = observations.get(heartbeat.node().nodeId());
    if (observation == null || !checkAddress(sender, observation, heartbeat.node())) {
      return;
    }
    if (!checkReception(sender, observation, heartbeat)) {
      return;
    }
    if (!isUp(heartbeat.node()) && heartbeat.probeId() == 0) {
      // Opening the connection now ends its reconnect backoff, which would delay the next
      // detection.
      observation.outboundPeer.send(createProbe());
    }
    checkReachability(sender, observation, heartbeat);
    recordStop(observation, heartbeat);
    if (heartbeat.epoch() == layout.epoch()) {
      Health health = heartbeat.health();
      witnessedWatermark =
          Math.max(
              witnessedWatermark,
              Math.max(health.sequencer().watermark(), health.reader().appliedOffset() + 1));
    }
    observation.heartbeat = heartbeat;
    observation.heartbeatNanos = clock.getNanoTime();
    observation.disconnectCount = 0;
    observation.sendsKeepAlives &= heartbeat.node().equals(layout.sequencer());
    if (!sender.equals(observation.outboundPeer) && !sender.equals(observation.inboundPeer)) {
      observationsByPeer.remove(observation.inboundPeer);
      observationsByPeer.put(sender, observation);
      observation.inboundPeer = sender;
    }
  }

  /**
   * Returns false while another incarnation is up at the node's address. The host that a node has
   * moved from may start it again, and each process would make the other look restarted.
   */
  private boolean checkAddress(Peer sender, Observation observation, Member member) {
    if (sender.equals(observation.outboundPeer)) {
      observation.addressedMember = member;
    }
    Member addressed = observation.addressedMember;
    if (addressed == null || addressed.equals(member) || !isUp(addressed)) {
      return true;
    }
    // After a restart, the new incarnation answers this.
    if (!member.equals(observation.ignoredMember)) {
      observation.ignoredMember = member;
      observation.outboundPeer.send(createProbe());
      LOG.warn(
          "Ignoring member={} on connection={} while member={} answers at its address. If both run, stop the first",
          member,
          sender,
          addressed);
    }
    return false;
  }

  /**
   * Returns whether the node receives this server's messages. It counts heartbeats instead of time,
   * so the bound holds at any speed of the node; a burst of queued heartbeats is only ignored.
   */
  private boolean checkReception(Peer sender, Observation observation, Heartbeat heartbeat) {
    Heartbeat previous = observation.heartbeat;
    if (heartbeat.probeId() != 0 || previous == null || !previous.node().equals(heartbeat.node())) {
      observation.heartbeatsWithoutAnswer = 0;
    } else if (++observation.heartbeatsWithoutAnswer >= HEARTBEATS_PER_PROBE) {
      // The first probe goes to the node's address, which it tests too.
      Peer peer =
          observation.heartbeatsWithoutAnswer == HEARTBEATS_PER_PROBE
              ? observation.outboundPeer
              : sender;
      if (peer.getQueuedBytes() < MAX_QUEUED_BYTES) {
        peer.send(createProbe());
      }
    }
    return observation.heartbeatsWithoutAnswer <= MAX_HEARTBEATS_WITHOUT_ANSWER;
  }

  private static void checkReachability(Peer sender, Observation observation, Heartbeat heartbeat) {
    Heartbeat previous = observation.heartbeat;
    if (sender.equals(observation.outboundPeer)
        || previous == null
        || !previous.node().equals(heartbeat.node())) {
      observation.heartbeatsWithoutOutboundAnswer = 0;
    } else {
      observation.heartbeatsWithoutOutboundAnswer++;
    }
  }

  private void recordStop(Observation observation, Heartbeat heartbeat) {
    if (heartbeat.health().isStopping()) {
      if (!heartbeat.node().equals(observation.stoppingMember)) {
        observation.stoppingMember = heartbeat.node();
        observation.stopDeadlineNanos = clock.getNanoTime() + Timing.READ_TIMEOUT_NANOS;
      }
      observation.stopNanos = Math.min(clock.getNanoTime(), observation.stopDeadlineNanos);
    }
  }

  private void handleDisconnect(Peer peer) {
    Observation observation = observationsByPeer.get(peer);
    if (observation == null) {
      return;
    }
    boolean wasUp = isUp(observation.nodeId);
    if (peer.equals(observation.outboundPeer)) {
      observation.addressedMember = null;
      observation.disconnectCount++;
      observation.disconnectNanos = clock.getNanoTime();
    } else {
      observationsByPeer.remove(peer);
      observation.inboundPeer = null;
    }
    if (isUp(observation.nodeId)) {
      observation.outboundPeer.send(createProbe());
    } else if (wasUp) {
      failedReconnectCounter.increment();
      failedReconnectListener.run();
    }
  }

  private Probe createProbe() {
    return new Probe(environment.createRequestId(), cluster.getLayout().epoch());
  }
}
