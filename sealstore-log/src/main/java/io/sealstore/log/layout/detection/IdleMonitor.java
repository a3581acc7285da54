package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.protocol.runtime.Timing;
import org.jspecify.annotations.Nullable;

/** A gateway or reader is idle while it is healthy and the log has not grown for a second. */
final class IdleMonitor {
  private final NodeContext context;
  private final ClusterView cluster;
  private long offset;
  private long activityNanos;

  IdleMonitor(NodeContext context, ClusterView cluster) {
    this.context = context;
    this.cluster = cluster;
    context.layouts().addListener(_ -> recordActivity());
    // The report expires unless each heartbeat renews it.
    context.environment().addMessageHandler(DiskPressure.class, (_, _) -> recordActivity());
  }

  /** Runs in each heartbeat interval. */
  void updateHealth() {
    NodeHealth health = context.health();
    String selfId = context.environment().getSelf().nodeId();
    int factor = cluster.getIdleFactor(selfId);
    long newOffset = Math.max(health.appliedOffset, health.barrierOffset);
    if (factor == 1 || newOffset != offset || !isHealthy(cluster.findNode(selfId))) {
      recordActivity();
    }
    offset = newOffset;
    long idleNanos = context.environment().getNanoTime() - activityNanos;
    health.idleFactor = idleNanos > Timing.MAX_LAG_NANOS ? factor : 1;
  }

  private boolean isHealthy(Topology.@Nullable Node self) {
    NodeHealth health = context.health();
    return self != null
        && health.isLogResponsive()
        && !health.isStopping
        && (!self.hasRole(Role.READER) || health.isReaderServing)
        && (!self.hasRole(Role.GATEWAY)
            || (!health.gateway.isStalled() && health.gateway.weight() == GatewayWeight.FULL));
  }

  private void recordActivity() {
    activityNanos = context.environment().getNanoTime();
  }
}
