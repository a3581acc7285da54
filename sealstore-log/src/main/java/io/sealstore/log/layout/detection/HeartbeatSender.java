package io.sealstore.log.layout.detection;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.protocol.message.LayoutMessage.EchoReply;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.LinkReport;
import io.sealstore.protocol.message.LayoutMessage.LinkTest;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Probe;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reports a node's incarnation, epoch and health to the layout servers, and on request which of its
 * links work. Every node runs one.
 */
public final class HeartbeatSender {
  private final NodeContext context;
  private final Environment environment;
  private final ClusterView cluster;
  private final long intervalNanos;
  private final Map<Long, String> unansweredNodeIds = new LinkedHashMap<>();
  private boolean isTesting;

  public HeartbeatSender(NodeContext context, LayoutSettings settings) {
    this.context = context;
    environment = context.environment();
    cluster = new ClusterView(context);
    intervalNanos = settings.heartbeatIntervalNanos();
    environment.addMessageHandler(LinkTest.class, (_, test) -> startLinkTest(test));
    environment.addMessageHandler(
        Echo.class, (sender, echo) -> sender.send(new EchoReply(echo.requestId())));
    environment.addMessageHandler(
        EchoReply.class, (_, reply) -> unansweredNodeIds.remove(reply.requestId()));
    environment.addMessageHandler(Probe.class, this::handleProbe);
    environment.schedule(0, this::sendHeartbeats);
    var lagObserver = new LagObserver(context);
    environment.scheduleRepeatedly(
        intervalNanos,
        () -> {
          lagObserver.updateHealth();
          sendHeartbeats();
        });
    context.topologies().addListener(this::hashTopology);
    hashTopology();
    // A heartbeat of an old epoch does not count. The timer runs after every role has the layout.
    context.layouts().addListener(_ -> environment.schedule(0, this::sendHeartbeats));
  }

  /** Unlike its text, the hash code of an enum differs between processes. */
  private void hashTopology() {
    context.health().topologyHash = context.getTopology().toString().hashCode();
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

  private void startLinkTest(LinkTest test) {
    if (isTesting) {
      return;
    }
    isTesting = true;
    for (String nodeId : test.nodeIds()) {
      if (cluster.findNode(nodeId) != null) {
        unansweredNodeIds.put(environment.createRequestId(), nodeId);
      }
    }
    sendEchoes();
    // After a pause of this process, the second timer leaves time to read the replies.
    environment.schedule(
        intervalNanos,
        () -> {
          sendEchoes();
          environment.schedule(intervalNanos, this::finishLinkTest);
        });
  }

  private void sendEchoes() {
    unansweredNodeIds.forEach(
        (requestId, nodeId) -> environment.getPeer(nodeId).send(new Echo(requestId)));
  }

  private void finishLinkTest() {
    var report =
        new LinkReport(environment.getSelf().nodeId(), List.copyOf(unansweredNodeIds.values()));
    cluster.getLayoutNodeIds().forEach(nodeId -> environment.getPeer(nodeId).send(report));
    unansweredNodeIds.clear();
    isTesting = false;
  }

  private Heartbeat createHeartbeat(long probeId) {
    return new Heartbeat(
        environment.getSelf(),
        cluster.getLayout().epoch(),
        probeId,
        context.health().createSnapshot());
  }
}
