package io.sealstore.server.identity;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.LogReport;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Binds an incarnation to one log, and keeps the messages of every other log from its roles (rule
 * 15). The log is that of its data directory, or else that of the layout nodes.
 */
public final class LogGuard {
  private final NodeContext context;
  private final Environment environment;
  private final ClusterView cluster;
  private final Disk roleDisk;
  private final AbandonedLog abandonedLog;

  /** Null if no role of this node uses the disk. */
  private final @Nullable OwnedDisk ownedDisk;

  /** When each layout node has last answered from another log, on its open connection. */
  private final Map<String, Long> conflictNanosByNodeId = new TreeMap<>();

  /** The last answer of each layout node, until this node has joined a log. */
  private final Map<String, Long> logIdsByLayoutNodeId = new TreeMap<>();

  /** Delivers the last layout that has arrived before the disk was read. */
  private Runnable delayedLayoutDelivery = () -> {};

  private @Nullable ReadBarrier gatewayBarrier;
  private boolean hasBeenNamed;

  /**
   * Whether a layout node of this log was named, or an epoch has begun, since this node started.
   */
  private boolean hasLogRun;

  private long firstEpoch;

  public LogGuard(NodeContext context, Disk disk, AbandonedLog abandonedLog) {
    this.context = context;
    this.abandonedLog = abandonedLog;
    this.environment = context.environment();
    this.cluster = new ClusterView(context);
    Topology.Node node = context.getTopology().getNode(environment.getSelf().nodeId());
    if (node.hasRole(Role.STORAGE) || node.hasRole(Role.LAYOUT)) {
      ownedDisk = new OwnedDisk(context, disk, () -> delayedLayoutDelivery.run());
      Disk layoutDisk = new StateFileRepair(context, ownedDisk, Disk.Queue.LAYOUT);
      roleDisk = new StateFileRepair(context, layoutDisk, Disk.Queue.STORAGE_STATE);
    } else {
      ownedDisk = null;
      roleDisk = disk;
      // Only refuses the directory of another node, whose own is then probably misplaced too.
      disk.submit(Disk.Queue.BACKGROUND, new OwnerFile(DiskOwner.of(context))::read, _ -> {});
    }
    context.layouts().addListener(this::handleLayout);
    environment.addMessageHandler(LogReport.class, (_, report) -> hasLogRun |= report.isNamed());
    environment.setLogMismatchHandler(this::handleMismatch);
    // The next incarnation of that layout node can belong to this log.
    environment.addDisconnectHandler(peer ->
        conflictNanosByNodeId.keySet().removeIf(id -> environment.getPeer(id).equals(peer)));
  }

  /** Returns the disk that the roles must use. */
  public Disk getDisk() {
    return roleDisk;
  }

  /** Makes this node answer the clients of another log, as a gateway must. */
  public void setGatewayBarrier(ReadBarrier barrier) {
    gatewayBarrier = barrier;
  }

  private void handleLayout(Layout layout) {
    firstEpoch = firstEpoch == 0 ? layout.epoch() : firstEpoch;
    hasBeenNamed |= isNamed();
    hasLogRun |= hasBeenNamed || layout.epoch() > firstEpoch;
  }

  private void handleMismatch(Peer sender, long senderLogId, Message message) {
    if (message instanceof Heartbeat && environment.getLogId() != LogIds.NONE) {
      sender.send(new LogReport(isNamed(), /* isSuccessor= */ false));
    }
    if (senderLogId == LogIds.NONE
        || message instanceof StatusRequest
        || message instanceof WitnessRequest
        || message instanceof Ping) {
      environment.deliverMessage(sender, message);
    } else if (message instanceof ClientMessage request) {
      refuseRequest(sender, senderLogId, request);
    } else if (environment.getLogId() == LogIds.NONE) {
      handleWithoutLog(sender, senderLogId, message);
    } else if (message instanceof LogReport report) {
      recordConflict(sender, senderLogId, report);
    }
  }

  private void handleWithoutLog(Peer sender, long senderLogId, Message message) {
    if (ownedDisk != null && !ownedDisk.isLoaded()) {
      if (message instanceof NewLayout) {
        delayedLayoutDelivery = () -> environment.deliverMessage(sender, senderLogId, message);
      }
    } else if (recordLogAnswer(sender, senderLogId, message)) {
      environment.setLogId(senderLogId);
      if (ownedDisk != null) {
        ownedDisk.storeLogId();
      }
      environment.deliverMessage(sender, message);
    } else if (message instanceof Heartbeat heartbeat) {
      environment.deliverMessage(sender, removeLogState(heartbeat));
    } else if (message instanceof Sealed) {
      // It makes the bootstrap refuse.
      environment.deliverMessage(sender, message);
    }
  }

  /**
   * Returns whether this node may now join the log {@code senderLogId}. An empty storage directory
   * is bound for good, so it needs more than the f layout nodes that can have a former disk. A
   * layout node cannot wait for those, because it may be needed to repair a group of which one is
   * left.
   */
  private boolean recordLogAnswer(Peer sender, long senderLogId, Message message) {
    String senderId = findLayoutNodeId(sender);
    boolean isSenderNamed = message instanceof LogReport report && report.isNamed();
    if (senderId == null || (senderLogId == abandonedLog.logId && !isSenderNamed)) {
      return false;
    }
    logIdsByLayoutNodeId.put(senderId, senderLogId);
    Member self = environment.getSelf();
    return ownedDisk == null
        || cluster.getLayoutNodeIds().contains(self.nodeId())
        || (message instanceof NewLayout(Layout layout) && layout.findStripeIndex(self) >= 0)
        || Collections.frequency(logIdsByLayoutNodeId.values(), senderLogId)
            > context.getTopology().tolerance();
  }

  /** A bootstrap must know that the node runs, but none of its epochs and offsets. */
  private static Heartbeat removeLogState(Heartbeat heartbeat) {
    var health = new NodeHealth();
    health.isStorageReady = heartbeat.health().storage().isStorageReady();
    return new Heartbeat(
        heartbeat.node(), Layout.NONE.epoch(), heartbeat.probeId(), health.createSnapshot());
  }

  /**
   * The client changes to the log of a gateway that works, and leaves one that does not. Only a
   * barrier proves that, because a gateway that has just resumed is not stalled yet.
   */
  private void refuseRequest(Peer sender, long senderLogId, ClientMessage request) {
    if (gatewayBarrier == null || request instanceof Refusal || request instanceof Pong) {
      return;
    }
    long requestId = request.requestId();
    if (environment.getLogId() == LogIds.NONE || context.health().gateway.isStalled()) {
      sendRefusal(sender, requestId);
      return;
    }
    var _ =
        gatewayBarrier.requestBarrier(
            _ -> {
              // Rule 19: no client turns to a deposed cluster, or to a standby without a primary.
              if (!context.health().isSuperseded
                  && context.health().hasRoleLease.getAsBoolean()
                  && cluster.getLayout().getReplication().hasCurrentHistory()) {
                sender.send(new LogReport(isNamed(), isSuccessorOf(senderLogId)));
              }
              sendRefusal(sender, requestId);
            },
            () -> sendRefusal(sender, requestId));
  }

  private boolean isSuccessorOf(long historyId) {
    return cluster.getLayout().getReplication().history().lostRanges().stream()
        .anyMatch(range -> range.historyId() == historyId);
  }

  private void sendRefusal(Peer client, long requestId) {
    environment.deliverMessage(client, new Ping(0));
    client.send(
        new Refusal(
            requestId,
            Refusal.Reason.UNAVAILABLE,
            "the gateway has not joined the log that this client has used"));
  }

  /**
   * Ends the incarnation if another log has f+1 layout nodes, and its own cannot have a quorum. A
   * layout node that no layout names also yields to most layout nodes, and a node without a disk to
   * a log that runs if its own does not.
   */
  private void recordConflict(Peer sender, long senderLogId, LogReport report) {
    String senderId = findLayoutNodeId(sender);
    if (senderId == null) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    conflictNanosByNodeId.put(senderId, nowNanos);
    conflictNanosByNodeId.values().removeIf(nanos -> nowNanos - nanos > Timing.LOSS_TIMEOUT_NANOS);
    // Until a layout has arrived, any layout node can be a server of this log.
    Layout layout = cluster.getLayout();
    Collection<String> serverIds =
        layout.isBootstrapped() ? layout.layoutServers().getNodeIds() : cluster.getLayoutNodeIds();
    long remainingServerCount =
        serverIds.stream()
            .filter(id -> cluster.findNode(id) != null && !conflictNanosByNodeId.containsKey(id))
            .count();
    int tolerance = context.getTopology().tolerance();
    boolean isUnused = ownedDisk != null && ownedDisk.wasEmpty() && !hasBeenNamed;
    boolean isOutvoted =
        2 * conflictNanosByNodeId.size() > cluster.getLayoutNodeIds().size()
            && cluster.getLayoutNodeIds().contains(environment.getSelf().nodeId())
            && (report.isNamed() || isUnused)
            && !isNamed();
    boolean isAbandoned = ownedDisk == null && report.isNamed() && !hasLogRun;
    if (conflictNanosByNodeId.size() <= tolerance
        || (remainingServerCount > tolerance && !isOutvoted && !isAbandoned)) {
      return;
    }
    String detail =
        "logId=%016x, but the layout nodes=%s have logId=%016x: the cluster was created anew"
            .formatted(environment.getLogId(), conflictNanosByNodeId.keySet(), senderLogId);
    var restart = new FormerLogException("this process has " + detail);
    if (ownedDisk == null) {
      abandonedLog.logId = isAbandoned ? environment.getLogId() : LogIds.NONE;
      throw restart;
    }
    if (!isUnused) {
      throw new IncompatibleDiskException(
          "the data directory has " + detail + "; start the node with an empty data directory");
    }
    // It may have followed one layout node with a former disk, and no log depends on its files.
    ownedDisk.changeLog(
        senderLogId,
        () -> {
          throw restart;
        });
  }

  private boolean isNamed() {
    return Membership.of(cluster.getLayout()).getMembers().contains(environment.getSelf());
  }

  /** Only a connection that this node has opened proves which node is at its other end. */
  private @Nullable String findLayoutNodeId(Peer peer) {
    return cluster.getLayoutNodeIds().stream()
        .filter(nodeId -> environment.getPeer(nodeId).equals(peer))
        .findFirst()
        .orElse(null);
  }
}
