package io.sealstore.log.layout.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.sealstore.log.LatencyWeight;
import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.protocol.message.LayoutMessage.EchoReply;
import io.sealstore.protocol.runtime.Environment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Compares the round trip to the sequencer with those to the standbys. A sequencer may be slow only
 * because it has the load, so each node is also judged by its latency when it last had it. An
 * overload therefore tries each candidate once. See journal/decisions/slow-machines.md.
 */
public final class SequencerLatencyMonitor {
  /** A standby is idle, so the sequencer is compared with twice its latency plus this. */
  private static final long LOAD_DELAY_NANOS = MILLISECONDS.toNanos(3);

  private static final long HISTORY_NANOS = MINUTES.toNanos(10);

  /** An overload has ended once the sequencer was as fast as an idle node for this many echoes. */
  private static final int RECOVERY_SAMPLE_COUNT = 50;

  private static final class Measurement {
    LatencyWeight latency = new LatencyWeight();
    long pendingEchoId;
    long sendNanos;
    long loadedLatencyNanos;
    long loadedExpiryNanos = Long.MIN_VALUE;

    long estimateFromIdleNanos() {
      return 2 * latency.getLatencyNanos() + LOAD_DELAY_NANOS;
    }
  }

  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final LayoutSettings settings;
  private final Map<String, Measurement> measurementsByNodeId = new HashMap<>();
  private String sequencerId = "";
  private long fastSampleCount;

  public SequencerLatencyMonitor(
      NodeContext context, ClusterView cluster, NodeMonitor monitor, LayoutSettings settings) {
    this.environment = context.environment();
    this.cluster = cluster;
    this.monitor = monitor;
    this.settings = settings;
    environment.addMessageHandler(EchoReply.class, (_, reply) -> handleReply(reply));
    context.layouts().addListener(this::startEpoch);
    scheduleEchoes();
  }

  boolean isSequencerSlow() {
    return getMeasurement(sequencerId).latency.getWeight() < GatewayWeight.FULL
        && findFastestStandby().isPresent();
  }

  /** Returns the latency that {@code nodeId} can be expected to have as the sequencer. */
  public long estimateLatencyNanos(String nodeId) {
    Measurement measurement = getMeasurement(nodeId);
    return Math.max(
        measurement.estimateFromIdleNanos(),
        environment.getNanoTime() < measurement.loadedExpiryNanos
            ? measurement.loadedLatencyNanos
            : 0);
  }

  /** The round trip to this server's own node says nothing about that node's network. */
  private Optional<String> findFastestStandby() {
    return monitor.listLiveNodeIds(Role.SEQUENCER).stream()
        .filter(nodeId -> !nodeId.equals(sequencerId))
        .min(
            Comparator.<String, Boolean>comparing(environment.getSelf().nodeId()::equals)
                .thenComparingLong(this::estimateLatencyNanos));
  }

  private Measurement getMeasurement(String nodeId) {
    return measurementsByNodeId.computeIfAbsent(nodeId, _ -> new Measurement());
  }

  private void startEpoch(Layout layout) {
    String previousId = sequencerId;
    sequencerId = layout.sequencer().nodeId();
    if (!sequencerId.equals(previousId)) {
      Measurement previous = getMeasurement(previousId);
      previous.loadedLatencyNanos = previous.latency.getLatencyNanos();
      previous.loadedExpiryNanos = environment.getNanoTime() + HISTORY_NANOS;
      getMeasurement(sequencerId).latency = new LatencyWeight();
      fastSampleCount = 0;
    }
  }

  /** The intervals are random, because a fixed one could always miss a periodic pause. */
  private void scheduleEchoes() {
    environment.schedule(
        environment.getRandom().nextLong(2 * settings.heartbeatIntervalNanos()),
        () -> {
          if (cluster.getLayout().layoutServers().hasNode(environment.getSelf().nodeId())) {
            sendEchoes(monitor.listLiveNodeIds(Role.SEQUENCER));
          }
          scheduleEchoes();
        });
  }

  private void sendEchoes(List<String> nodeIds) {
    long nowNanos = environment.getNanoTime();
    for (String nodeId : nodeIds) {
      Measurement measurement = getMeasurement(nodeId);
      if (measurement.pendingEchoId == 0
          || nowNanos - measurement.sendNanos > settings.silenceTimeoutNanos()) {
        measurement.pendingEchoId = environment.createRequestId();
        measurement.sendNanos = nowNanos;
        monitor.sendMessage(nodeId, new Echo(measurement.pendingEchoId));
      }
    }
  }

  private void handleReply(EchoReply reply) {
    for (String nodeId : cluster.getTopology().getNodeIds(Role.SEQUENCER)) {
      Measurement measurement = getMeasurement(nodeId);
      if (measurement.pendingEchoId == reply.requestId()) {
        measurement.pendingEchoId = 0;
        long latencyNanos = environment.getNanoTime() - measurement.sendNanos;
        long referenceNanos =
            findFastestStandby()
                .filter(_ -> nodeId.equals(sequencerId))
                .map(this::estimateLatencyNanos)
                .orElse(latencyNanos);
        measurement.latency.addSample(latencyNanos, referenceNanos, /* isLoadShifting= */ false);
        if (nodeId.equals(sequencerId)) {
          detectEndOfOverload(measurement.latency.getLatencyNanos());
        }
      }
    }
  }

  private void detectEndOfOverload(long sequencerLatencyNanos) {
    boolean isFast =
        findFastestStandby()
            .filter(
                nodeId -> sequencerLatencyNanos <= getMeasurement(nodeId).estimateFromIdleNanos())
            .isPresent();
    fastSampleCount = isFast ? fastSampleCount + 1 : 0;
    if (fastSampleCount == RECOVERY_SAMPLE_COUNT) {
      measurementsByNodeId.values().forEach(measurement -> measurement.loadedLatencyNanos = 0);
    }
  }
}
