package io.sealstore.log.layout.detection;

import io.sealstore.log.IdlePeriod;
import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.DrainNotice;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.KeepAlive;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Probe;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;

/**
 * Reports a node's incarnation, epoch and health to the layout servers, and which of its links
 * fail. Every node runs one.
 */
public final class HeartbeatSender {
  private final NodeContext context;
  private final Environment environment;
  private final ClusterView cluster;

  public HeartbeatSender(NodeContext context, LayoutSettings settings) {
    this.context = context;
    environment = context.environment();
    cluster = new ClusterView(context);
    context.health().highestVersion = environment.getVersions().highest();
    long intervalNanos = settings.heartbeatIntervalNanos();
    new LinkTester(environment, cluster, intervalNanos);
    if (context.getTopology().getNode(environment.getSelf().nodeId()).hasRole(Role.SEQUENCER)) {
      new QuorumLatencyProbe(context, cluster);
      environment.scheduleRepeatedly(settings.tickNanos(), this::sendKeepAlives);
    }
    environment.addMessageHandler(Probe.class, this::handleProbe);
    environment.addMessageHandler(DrainNotice.class, (_, notice) -> handleDrainNotice(notice));
    environment.schedule(0, this::sendHeartbeats);
    var lagObserver = new LagObserver(context);
    var idleMonitor = new IdleMonitor(context, cluster);
    var period = new IdlePeriod(context);
    environment.scheduleRepeatedly(
        intervalNanos,
        () -> {
          lagObserver.updateHealth();
          idleMonitor.updateHealth();
          if (period.pollDue()) {
            sendHeartbeats();
          }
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

  private void sendKeepAlives() {
    Layout layout = cluster.getLayout();
    if (layout.sequencer().equals(environment.getSelf())) {
      var keepAlive = new KeepAlive(layout.sequencer(), layout.epoch());
      cluster.getLayoutNodeIds().stream()
          .filter(layout.layoutServers()::hasNode)
          .forEach(nodeId -> environment.getPeer(nodeId).send(keepAlive));
    }
  }

  private void handleProbe(Peer sender, Probe probe) {
    if (probe.epoch() < cluster.getLayout().epoch()) {
      sender.send(new NewLayout(cluster.getLayout()));
    }
    sender.send(createHeartbeat(probe.requestId()));
  }

  private void handleDrainNotice(DrainNotice notice) {
    if (context.health().drainedIncarnation != environment.getSelf().incarnation()) {
      context.health().drainedIncarnation = notice.incarnation();
    }
  }

  private Heartbeat createHeartbeat(long probeId) {
    context.health().wallClockMillis = environment.getWallClockMillis();
    return new Heartbeat(
        environment.getSelf(),
        cluster.getLayout().epoch(),
        probeId,
        context.health().createSnapshot());
  }
}
