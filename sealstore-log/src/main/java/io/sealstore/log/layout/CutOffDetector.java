package io.sealstore.log.layout;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Detects a sequencer that the layout servers hear, but no gateway or no reader of some shard. It
 * grants or releases nothing that is outstanding, so to the {@link StallDetector} it looks idle.
 */
final class CutOffDetector {
  private static final int MAX_TIMEOUT_DOUBLINGS = 5;

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final ObserverClock clock;
  private final long silenceTimeoutNanos;
  private long epochStartNanos;
  private boolean isCutOff;

  /** If the clients reach no sequencer at all, epoch changes become rarer. */
  private int timeoutDoublingCount;

  CutOffDetector(
      NodeContext context,
      ClusterView cluster,
      NodeMonitor monitor,
      ObserverClock clock,
      LayoutSettings settings) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.clock = clock;
    silenceTimeoutNanos = settings.silenceTimeoutNanos();
    context
        .environment()
        .addMessageHandler(Heartbeat.class, (_, heartbeat) -> handleHeartbeat(heartbeat));
    context.layouts().addListener(_ -> startEpoch());
  }

  boolean isSequencerCutOff() {
    return isCutOff;
  }

  private void startEpoch() {
    if (isCutOff) {
      timeoutDoublingCount = Math.min(timeoutDoublingCount + 1, MAX_TIMEOUT_DOUBLINGS);
    }
    isCutOff = false;
    epochStartNanos = clock.getNanoTime();
  }

  private void handleHeartbeat(Heartbeat heartbeat) {
    if (isCutOff || heartbeat.health().sequencerSilenceNanos() >= getTimeoutNanos()) {
      isCutOff = isAnyClientGroupCutOff();
    }
    if (!isCutOff && clock.getNanoTime() - epochStartNanos > 2 * getTimeoutNanos()) {
      timeoutDoublingCount = 0;
    }
  }

  private boolean isAnyClientGroupCutOff() {
    Topology topology = cluster.getTopology();
    return isCutOff(topology.getNodes(Role.GATEWAY))
        || topology.getNodes(Role.READER).stream()
            .collect(Collectors.groupingBy(Topology.Node::shard))
            .values()
            .stream()
            .anyMatch(this::isCutOff);
  }

  private boolean isCutOff(List<Topology.Node> nodes) {
    List<NodeStatus> liveNodes =
        nodes.stream()
            .map(node -> monitor.getNodeStatus(node.id()))
            .filter(NodeStatus::isUp)
            .toList();
    return !liveNodes.isEmpty()
        && liveNodes.stream()
            .allMatch(node ->
                node.epoch() == cluster.getLayout().epoch()
                    && node.health().sequencerSilenceNanos() >= getTimeoutNanos());
  }

  private long getTimeoutNanos() {
    return silenceTimeoutNanos << timeoutDoublingCount;
  }
}
