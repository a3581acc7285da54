package io.sealstore.server;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.runtime.Metrics;

/** Defines when each role of a node is ready, as gauges that {@code /ready} evaluates. */
final class RoleReadiness {
  private RoleReadiness() {}

  static void registerGauges(NodeContext context) {
    Metrics metrics = context.environment().getMetrics();
    Member self = context.environment().getSelf();
    var node = context.getTopology().getNode(self.nodeId());
    NodeHealth health = context.health();
    metrics.setReadinessGauge(
        "node", "The node knows a layout", () -> context.layouts().getLayout().isBootstrapped());
    if (node.hasRole(Role.LAYOUT)) {
      metrics.setReadinessGauge(
          "layout",
          "The layout server has read its disk, and its group names no earlier incarnation of it",
          () -> isLayoutServerReady(context.layouts().getLayout(), self, health));
    }
    if (node.hasRole(Role.STORAGE)) {
      metrics.setReadinessGauge(
          "storage",
          "The disk is open and not full, and the node is a spare or holds its whole stripe",
          () -> isStorageReady(context.layouts().getLayout(), self, health));
    }
    if (node.hasRole(Role.READER)) {
      metrics.setReadinessGauge(
          "reader",
          "The reader has loaded its shard and answers reads",
          () ->
              health.isReaderServing
                  && health.checkpointBytes > 0
                  && health.missedWatermark <= health.appliedOffset + 1);
    }
  }

  private static boolean isLayoutServerReady(Layout layout, Member self, NodeHealth health) {
    return health.storedEpoch >= 0
        && !health.isLayoutDiskFull
        && isDiskWorking(layout, self, health)
        && layout.layoutServers().hasNode(self.nodeId()) == layout.layoutServers().isNamed(self);
  }

  /**
   * Does not wait for the verification of the disk, which would delay the other roles of a node.
   */
  private static boolean isStorageReady(Layout layout, Member self, NodeHealth health) {
    boolean isSpare = layout.stripes().stream().noneMatch(group -> group.hasNode(self.nodeId()));
    boolean isComplete =
        health.missingOffset == 0
            && !health.isCopyingFiles
            && health.missedWatermark <= health.durableEndOffset;
    return health.isStorageReady
        && !health.isDiskFull
        && isDiskWorking(layout, self, health)
        && (isSpare || (layout.findStripeIndex(self) >= 0 && isComplete));
  }

  /** On a slow spare, each periodic rewrite of a state file can count as a stall. */
  private static boolean isDiskWorking(Layout layout, Member self, NodeHealth health) {
    return !health.isDiskStalled()
        || (layout.findStripeIndex(self) < 0 && health.isStorageDiskSlowButWorking.getAsBoolean());
  }
}
