package io.sealstore.log.layout.detection;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.LagNotice;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds the readers and replicas that report being current and are not. A node measures its lag
 * against the releases that it receives, which stop if it is cut off.
 */
public final class LagDetector {
  /** A node that judges itself correctly can be twice the maximum lag behind. */
  private static final long WINDOW_NANOS = 3 * Timing.MAX_LAG_NANOS;

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final ProgressMonitor progress;
  private final long sampleCount;

  /** The watermark at each of the last ticks, oldest first. */
  private final Deque<Long> watermarks = new ArrayDeque<>();

  public LagDetector(
      Environment environment,
      ClusterView cluster,
      NodeMonitor monitor,
      ProgressMonitor progress,
      LayoutSettings settings) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.progress = progress;
    watermarks.add(0L);
    sampleCount = WINDOW_NANOS / settings.tickNanos();
    environment.addMessageHandler(Heartbeat.class, this::handleHeartbeat);
  }

  public boolean isLagging(String nodeId) {
    return isReaderLagging(nodeId) || isReplicaLagging(nodeId);
  }

  /** Returns the node's health, without the claims that this server's observations refute. */
  public Health getVerifiedHealth(String nodeId) {
    Health health = monitor.getHealth(nodeId);
    boolean isReachable = monitor.isReachable(nodeId);
    return health.withProgress(
        isReachable && !isReplicaLagging(nodeId) ? health.storage().repairedEpoch() : 0,
        isReachable && !isReaderLagging(nodeId) && health.reader().isReaderServing());
  }

  private boolean isReaderLagging(String nodeId) {
    Health health = monitor.getHealth(nodeId);
    return monitor.isUp(nodeId)
        && health.reader().isReaderServing()
        && isBehind(health, health.reader().appliedOffset() + 1);
  }

  public boolean isReplicaLagging(String nodeId) {
    Health health = monitor.getHealth(nodeId);
    Member member = monitor.findRunningMember(nodeId);
    return member != null
        && health.storage().isStorageReady()
        && health.storage().missingOffset() == 0
        && isBehind(health, health.storage().durableEndOffset())
        && cluster.getLayout().findStripeIndex(member) >= 0;
  }

  /** In an idle log, only the silence of a running sequencer shows that the node cannot follow. */
  private boolean isBehind(Health health, long endOffset) {
    Layout layout = cluster.getLayout();
    return endOffset < watermarks.getFirst()
        || (health.isSequencerSilent() && monitor.isUp(layout.sequencer()));
  }

  /**
   * Runs on every tick. The readers tell the watermark to a server that does not hear the
   * sequencer.
   */
  public void sampleWatermark() {
    watermarks.addLast(
        monitor.listLiveNodeIds(Role.READER).stream()
            .mapToLong(nodeId -> monitor.getHealth(nodeId).reader().appliedOffset() + 1)
            .reduce(progress.getWatermark(), Math::max));
    if (watermarks.size() > sampleCount) {
      watermarks.removeFirst();
    }
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    if (heartbeat.probeId() == 0 && isLagging(heartbeat.node().nodeId())) {
      sender.send(new LagNotice(watermarks.getLast()));
    }
  }
}
