package io.sealstore.server.access;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.runtime.Environment;
import java.util.List;

/**
 * Detects when a new standby has copied the log that its primary had when they were paired. Until
 * then, its settings can lack changes that were confirmed to an operator.
 */
final class StandbyCatchUp {
  private final NodeContext context;
  private final Environment environment;

  /** The first watermark of the primary that this node has seen, or 0. */
  private long targetWatermark;

  private boolean hasReachedTarget;

  StandbyCatchUp(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    environment.addMessageHandler(StatusReply.class, (_, reply) -> handleStatus(reply.status()));
  }

  /** Returns whether the standby has caught up, and otherwise asks a layout server. */
  boolean pollCompletion() {
    Layout layout = context.layouts().getLayout();
    if (!hasReachedTarget && layout.getReplication().isPaired()) {
      List<String> serverIds = layout.layoutServers().getNodeIds();
      environment
          .getPeer(serverIds.get(environment.getRandom().nextInt(serverIds.size())))
          .send(new StatusRequest(environment.createRequestId()));
    }
    return hasReachedTarget;
  }

  private void handleStatus(ClusterStatus status) {
    Replication replication = status.layout().getReplication();
    if (status.layout().logId() != environment.getLogId() || !replication.isPaired()) {
      return;
    }
    if (targetWatermark == 0) {
      targetWatermark = status.findMirror().map(MirrorHealth::primaryWatermark).orElse(0L);
    }
    hasReachedTarget |= targetWatermark > 0 && status.watermark() >= targetWatermark;
  }
}
