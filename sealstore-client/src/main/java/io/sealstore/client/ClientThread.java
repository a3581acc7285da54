package io.sealstore.client;

import io.netty.channel.EventLoop;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.internal.ClientCore;
import io.sealstore.client.internal.connection.ClientHost;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.UnsupportedVersionException;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.NetworkHost;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hosts one {@link ClientCore} on an event loop with real sockets. */
final class ClientThread implements ClientHost {
  private static final Logger LOG = LoggerFactory.getLogger(ClientThread.class);

  private final EventLoop eventLoop;
  private final NetworkHost host;
  private final ClientCore core;
  private final boolean knowsNodeIds;
  private final boolean hasTwoClusters;

  // The ids of each cluster's gateways. Only the event loop uses them.
  private List<String> firstGatewayIds;
  private List<String> secondGatewayIds;

  private volatile boolean waitsForPrimary = true;

  ClientThread(EventLoop eventLoop, ClusterAddresses addresses, List<String> gatewayIds) {
    this.eventLoop = eventLoop;
    this.knowsNodeIds = addresses.knowsIds();
    this.hasTwoClusters = addresses.secondClusterId() != null;
    this.firstGatewayIds =
        gatewayIds.stream().filter(id -> !id.startsWith(ClientConfig.STANDBY_PREFIX)).toList();
    this.secondGatewayIds =
        gatewayIds.stream().filter(id -> id.startsWith(ClientConfig.STANDBY_PREFIX)).toList();
    this.host = new NetworkHost(eventLoop, NetworkHost.CLIENT_NODE_ID, addresses);
    this.core = new ClientCore(host.getEnvironment(), this, gatewayIds);
    var unused =
        host.getTermination()
            .exceptionally(failure -> {
              LOG.error("Closing the client after an internal error", failure);
              return null;
            });
  }

  ClientConnection createConnection(int gatewayIndex, @Nullable String preferredGatewayId) {
    return new ClientConnection(
        core,
        core.createChannel(gatewayIndex, preferredGatewayId),
        eventLoop,
        host.getTermination());
  }

  void updateCluster(ClusterConfig cluster, @Nullable String site) {
    host.execute(() -> {
      host.addClusterId(cluster.clusterId());
      host.updateAddresses(cluster.toSocketAddresses());
      firstGatewayIds = cluster.toTopology().getNodeIds(Role.GATEWAY);
      updateGatewayIds();
      if (site != null) {
        core.setLocalGatewayIds(cluster.toTopology().getNodeIds(Role.GATEWAY, site));
      }
    });
  }

  void updateStandby(ClusterConfig cluster) {
    host.execute(() -> {
      host.addClusterId(cluster.clusterId());
      host.updateAddresses(ClientConfig.addStandbyPrefix(cluster.toSocketAddresses()));
      secondGatewayIds =
          ClientConfig.addStandbyPrefix(cluster.toTopology().getNodeIds(Role.GATEWAY));
      updateGatewayIds();
    });
  }

  private void updateGatewayIds() {
    core.setGatewayIds(Stream.concat(firstGatewayIds.stream(), secondGatewayIds.stream()).toList());
  }

  /** For a server of one cluster, whose own clients can turn to the other. */
  void stopWaitingForPrimary() {
    waitsForPrimary = false;
  }

  @Override
  public boolean waitsForPrimary() {
    return waitsForPrimary;
  }

  /** Must precede the first request. */
  void setLogId(long logId) {
    host.getEnvironment().setLogId(logId);
  }

  void close() {
    host.close();
  }

  @Override
  public Peer createPeer(String gatewayId) {
    return host.createPeer(gatewayId);
  }

  /** Bypasses the host, which drops tasks after termination and would leave their futures open. */
  @Override
  public void dispatchTask(Runnable task) {
    if (eventLoop.inEventLoop()) {
      task.run();
      return;
    }
    // Netty can accept a task after its last pass over the queue, and then never runs it. That pass
    // follows the change to isShutdown, so a task that was queued before the change does run.
    var isClaimed = new AtomicBoolean();
    eventLoop.execute(() -> {
      if (!isClaimed.getAndSet(true)) {
        task.run();
      }
    });
    if (eventLoop.isShutdown() && !isClaimed.getAndSet(true)) {
      throw new RejectedExecutionException("the event loop has ended");
    }
  }

  @Override
  public long getPartialFrameBytes(Peer peer) {
    return NetworkHost.getPartialFrameBytes(peer);
  }

  /** An address can lead to another node each time, so only the sender's own weight applies. */
  @Override
  public Pong translatePong(Peer sender, Pong pong) {
    if (knowsNodeIds) {
      return pong;
    }
    String nodeId = NetworkHost.getRemoteNodeId(sender);
    int weight =
        hasTwoClusters
            ? GatewayWeight.findPrimaryWeight(pong.weights(), nodeId)
            : GatewayWeight.findWeight(pong.weights(), nodeId);
    return new Pong(
        pong.requestId(),
        List.of(new GatewayWeight(NetworkHost.getConfiguredId(sender), weight)),
        pong.isCongested());
  }

  @Override
  public boolean isSameCluster(String gatewayId, String otherGatewayId) {
    return gatewayId.startsWith(ClientConfig.STANDBY_PREFIX)
        == otherGatewayId.startsWith(ClientConfig.STANDBY_PREFIX);
  }

  @Override
  public boolean hasUnsupportedVersion(Peer peer) {
    return host.getConnectionFailure(peer) instanceof UnsupportedVersionException;
  }

  @Override
  public String describeDisconnect(Peer peer) {
    Throwable failure = host.getConnectionFailure(peer);
    return "the connection to "
        + peer
        + " ended"
        + (failure == null ? "" : ": " + failure.getMessage());
  }
}
