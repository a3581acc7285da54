package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.SequencerHealth;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;

/**
 * Finds the sequencer slow once a standby has been much faster for {@link #MIN_SLOW_NANOS}. A
 * sequencer may be slow only because it has the load. So after a move, the next one waits until the
 * sequencer has been fast for a while. See journal/decisions/failure-detection-as-one-mechanism.md.
 */
final class SlowSequencerDetector {
  private static final long MIN_SLOW_NANOS = Timing.SETTLING_TIME_NANOS / 2;

  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private long lastFastNanos;
  private long lastSlowNanos;
  private boolean isMoveAllowed = true;
  private String sequencerId = "";

  SlowSequencerDetector(NodeContext context, ClusterView cluster, NodeMonitor monitor) {
    this.environment = context.environment();
    this.cluster = cluster;
    this.monitor = monitor;
    context.layouts().addListener(this::startEpoch);
    environment.scheduleRepeatedly(
        DetectionTiming.HEARTBEAT_INTERVAL_NANOS, this::compareLatencies);
  }

  boolean isSequencerSlow() {
    return isMoveAllowed && lastSlowNanos - lastFastNanos >= MIN_SLOW_NANOS;
  }

  private void startEpoch(Layout layout) {
    if (!layout.sequencer().nodeId().equals(sequencerId)) {
      sequencerId = layout.sequencer().nodeId();
      isMoveAllowed &= !isSequencerSlow();
      lastFastNanos = environment.getNanoTime();
      lastSlowNanos = lastFastNanos;
    }
  }

  private void compareLatencies() {
    SequencerHealth current =
        monitor.getHealth(cluster.getLayout().sequencer().nodeId()).sequencer();
    long nowNanos = environment.getNanoTime();
    // The last report of a sequencer that this server does not hear may be outdated.
    if (monitor.isUp(cluster.getLayout().sequencer())
        && monitor.listLiveNodeIds(Role.SEQUENCER).stream()
            .anyMatch(nodeId -> monitor.getHealth(nodeId).sequencer().isMuchFasterThan(current))) {
      lastSlowNanos = nowNanos;
    } else {
      lastFastNanos = nowNanos;
      isMoveAllowed |= nowNanos - lastSlowNanos >= Timing.SETTLING_TIME_NANOS;
    }
  }
}
