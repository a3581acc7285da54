package io.sealstore.server;

import static java.util.Objects.requireNonNull;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.NodeListReply;
import io.sealstore.protocol.message.AdminMessage.NodeListRequest;
import io.sealstore.protocol.message.AdminMessage.ReloadRequest;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transport.NetworkHost;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a node's newest configuration, and reads it again when an operator asks. */
final class ConfigReloader {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigReloader.class);

  private final String nodeId;
  private volatile ClientConfig config;

  /** Belongs to the event loop. */
  private boolean isReading;

  /** Belongs to the event loop. */
  private boolean hasReloaded;

  ConfigReloader(ClientConfig config, String nodeId) {
    this.config = config;
    this.nodeId = nodeId;
  }

  ClientConfig getConfig() {
    return config;
  }

  ClusterConfig getCluster() {
    return config.cluster();
  }

  /** Serves the requests to one incarnation. Must run on its event loop. */
  void attachTo(NetworkHost host, NodeContext context) {
    isReading = false;
    publishAddresses(host, context);
    context
        .environment()
        .addMessageHandler(
            ReloadRequest.class, (sender, request) -> startReload(host, context, sender, request));
    context
        .environment()
        .addMessageHandler(
            NodeListRequest.class,
            (sender, request) ->
                sender.send(new NodeListReply(request.requestId(), getCluster().listAddresses())));
  }

  private void startReload(
      NetworkHost host, NodeContext context, Peer sender, ReloadRequest request) {
    if (isReading) {
      sender.send(new AdminFailure(request.requestId(), "another reload is in progress"));
      return;
    }
    isReading = true;
    // Reading the file and resolving its addresses can block.
    var _ =
        CompletableFuture.supplyAsync(() -> readConfig(request.configDigest()))
            .whenCompleteAsync(
                (newConfig, failure) -> {
                  isReading = false;
                  if (failure != null) {
                    String detail = String.valueOf(requireNonNull(failure.getCause()).getMessage());
                    sender.send(new AdminFailure(request.requestId(), detail));
                    return;
                  }
                  if (!request.isDryRun()) {
                    // As an event of its own, an exception in a role ends the incarnation.
                    host.execute(() -> applyConfig(host, context, newConfig));
                  }
                  host.execute(() -> sender.send(new AdminSuccess(request.requestId())));
                },
                host);
  }

  private void applyConfig(NetworkHost host, NodeContext context, ClientConfig newConfig) {
    config = newConfig;
    hasReloaded = true;
    publishAddresses(host, context);
    context.topologies().setTopology(getCluster().toTopology());
    LOG.info(
        "Reloaded file={} with nodeCount={}", config.clusterFile(), getCluster().nodes().size());
  }

  private void publishAddresses(NetworkHost host, NodeContext context) {
    host.updateAddresses(getCluster().toSocketAddresses());
    context.health().addressHash =
        getCluster().nodes().stream().map(node -> node.address().toString()).toList().hashCode();
    context.health().hasReloaded = hasReloaded;
  }

  private ClientConfig readConfig(String expectedDigest) {
    ClientConfig newConfig = config.reloadCluster();
    ClusterConfig current = getCluster();
    ClusterConfig next = newConfig.cluster();
    if (!next.computeDigest().equals(expectedDigest)) {
      throw new IllegalArgumentException(
          "file=" + config.clusterFile() + " differs from the operator's; copy that to this host");
    }
    checkUnchanged("cluster_id", current.clusterId(), next.clusterId());
    checkUnchanged("tolerance", current.tolerance(), next.tolerance());
    checkUnchanged(
        "credentials_directory", current.credentialsDirectory(), next.credentialsDirectory());
    NodeConfig currentNode = current.getNode(nodeId);
    NodeConfig nextNode = next.getNode(nodeId);
    checkUnchanged("roles", Set.copyOf(currentNode.roles()), Set.copyOf(nextNode.roles()));
    checkUnchanged("address", currentNode.address(), nextNode.address());
    checkUnchanged("listen_address", currentNode.listenAddress(), nextNode.listenAddress());
    checkUnchanged("http_address", currentNode.httpAddress(), nextNode.httpAddress());
    checkUnchanged(
        "http_listen_address", currentNode.httpListenAddress(), nextNode.httpListenAddress());
    checkUnchanged("probe_address", currentNode.probeAddress(), nextNode.probeAddress());
    checkUnchanged("data_directory", currentNode.dataDirectory(), nextNode.dataDirectory());
    var _ = newConfig.toClusterAddresses(); // Refuses new addresses that would need TLS.
    return newConfig;
  }

  private static void checkUnchanged(String key, @Nullable Object current, @Nullable Object next) {
    if (!Objects.equals(current, next)) {
      throw new IllegalArgumentException(
          key + "=" + current + " of a running node cannot change to " + next);
    }
  }
}
