package io.sealstore.transaction.standby;

import io.sealstore.log.NodeContext;
import io.sealstore.log.RoleLease;
import io.sealstore.log.sequencer.CopyTarget;
import io.sealstore.log.sequencer.Sequencer;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.ReadUpload;
import io.sealstore.protocol.message.LayoutMessage.TermNotice;
import io.sealstore.protocol.message.LayoutMessage.TermQuery;
import io.sealstore.protocol.message.LayoutMessage.TermReport;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.RemoteConnection;
import io.sealstore.protocol.runtime.Timing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the sequencer of a paired cluster reach the other one: as a {@link Mirror} in a standby, in
 * a primary to ask for the standby's term, and after a failover to depose the former primary (rule
 * 19). The log's failover thereby covers both.
 */
public final class PeerService {
  private final NodeContext context;
  private final Environment environment;
  private final Sequencer sequencer;
  private final Map<Long, RemoteConnection> connectionsByLogId = new TreeMap<>();

  private @Nullable Mirror mirror;
  private @Nullable LagMeter lag;
  private boolean hasHandlers;

  /** Must follow the creation of {@code sequencer}, which has to learn each layout first. */
  public PeerService(NodeContext context, Sequencer sequencer) {
    this.context = context;
    this.environment = context.environment();
    this.sequencer = sequencer;
    context.layouts().addListener(this::handleLayout);
    environment.addMessageHandler(TermQuery.class, (_, query) -> forwardQuery(query));
    environment.addShutdownHandler(this::closeConnections);
  }

  private void handleLayout(Layout layout) {
    closeConnections();
    Replication replication = layout.getReplication();
    CopyTarget target = sequencer.findCopyTarget();
    if (target != null) {
      lag = lag == null ? new LagMeter(environment) : lag;
      mirror = new Mirror(context, target, lag);
      context.health().mirror = mirror::createHealth;
      addHandlers();
      return;
    }
    lag = null;
    // The layout servers of a primary that needs leases announce its term while they have one.
    if (layout.isPrimary()
        && RoleLease.findStandbyLogId(layout) == LogIds.NONE
        && replication.hasPeer()
        && !replication.history().lostRanges().isEmpty()
        && layout.sequencer().equals(environment.getSelf())) {
      announceTerm(replication);
    }
  }

  private void announceTerm(Replication replication) {
    Environment remote = connectPeer(replication.peer());
    var notice = new TermNotice(replication.signTerm());
    List<String> nodeIds = replication.peer().toTopology().getNodeIds(Role.LAYOUT);
    remote.scheduleRepeatedly(
        Timing.RETRY_INTERVAL_NANOS,
        () -> nodeIds.forEach(nodeId -> remote.getPeer(nodeId).send(notice)));
  }

  /** Only the sequencer nodes need a route to the other cluster. */
  private void forwardQuery(TermQuery request) {
    for (RemoteCluster standby : context.layouts().getLayout().getReplication().listStandbys()) {
      if (request.query().standbyLogId() == standby.logId()) {
        Environment remote = connectPeer(standby);
        for (String nodeId : standby.toTopology().getNodeIds(Role.LAYOUT)) {
          sendInNewEvent(remote, nodeId, request);
        }
      }
    }
  }

  /** Returns the environment of a primary's connection to {@code peer} in this epoch. */
  private Environment connectPeer(RemoteCluster peer) {
    RemoteConnection connection = connectionsByLogId.get(peer.logId());
    if (connection == null || !connection.isOpen()) {
      if (connection != null) {
        connection.close();
      }
      connection = environment.connectCluster(peer);
      connectionsByLogId.put(peer.logId(), connection);
      connection
          .getEnvironment()
          .addMessageHandler(
              TermReport.class,
              (_, report) -> sendInNewEvent(environment, report.query().sender().nodeId(), report));
    }
    return connection.getEnvironment();
  }

  /** Only an event of {@code sender} transmits what it has queued. */
  private static void sendInNewEvent(Environment sender, String nodeId, Message message) {
    sender.schedule(0, () -> sender.getPeer(nodeId).send(message));
  }

  /** Only a node that has been a mirror has them. */
  private void addHandlers() {
    if (hasHandlers) {
      return;
    }
    hasHandlers = true;
    // A reader on this node would answer that it lacks the file.
    environment.addMessageFilter(ReadUpload.class, (_, _) -> mirror == null);
    environment.addMessageHandler(
        ReadUpload.class,
        (sender, read) -> runIfMirror(active -> active.handleReadUpload(sender, read)));
    environment.addMessageHandler(
        FileStored.class, (_, stored) -> runIfMirror(active -> active.handleFileStored(stored)));
    environment.addMessageHandler(
        Anchor.class, (_, anchor) -> runIfMirror(active -> active.handleAnchor(anchor)));
    environment.addFlushHandler(FlushStage.MIRROR_WRITES, () -> runIfMirror(Mirror::copyItems));
    environment.scheduleRepeatedly(
        Timing.RETRY_INTERVAL_NANOS, () -> runIfMirror(Mirror::retryRequests));
  }

  private void runIfMirror(Consumer<Mirror> action) {
    if (mirror != null) {
      action.accept(mirror);
    }
  }

  private void closeConnections() {
    runIfMirror(Mirror::close);
    mirror = null;
    context.health().mirror = () -> MirrorHealth.NONE;
    connectionsByLogId.values().forEach(RemoteConnection::close);
    connectionsByLogId.clear();
  }
}
