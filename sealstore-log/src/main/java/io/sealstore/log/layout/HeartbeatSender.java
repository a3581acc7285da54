package io.sealstore.log.layout;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Probe;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;

/** Reports a node's incarnation, epoch and health to the layout servers. Every node runs one. */
public final class HeartbeatSender {
  private final NodeContext context;
  private final Environment environment;
  private final ClusterView cluster;

  public HeartbeatSender(NodeContext context, LayoutSettings settings) {
    this.context = context;
    environment = context.environment();
    cluster = new ClusterView(context);
    environment.addMessageHandler(Probe.class, this::handleProbe);
    environment.schedule(0, this::sendHeartbeats);
    environment.scheduleRepeatedly(settings.heartbeatIntervalNanos(), this::sendHeartbeats);
    // A heartbeat of an old epoch does not count. The timer runs after every role has the layout.
    context.layouts().addListener(_ -> environment.schedule(0, this::sendHeartbeats));
  }

  private void sendHeartbeats() {
    Heartbeat heartbeat = createHeartbeat(0);
    for (String nodeId : cluster.getLayoutNodeIds()) {
      environment.getPeer(nodeId).send(heartbeat);
    }
  }

  private void handleProbe(Peer sender, Probe probe) {
    if (probe.epoch() < cluster.getLayout().epoch()) {
      sender.send(new NewLayout(cluster.getLayout()));
    }
    sender.send(createHeartbeat(probe.requestId()));
  }

  private Heartbeat createHeartbeat(long probeId) {
    return new Heartbeat(
        environment.getSelf(),
        cluster.getLayout().epoch(),
        probeId,
        context.health().createSnapshot());
  }
}
