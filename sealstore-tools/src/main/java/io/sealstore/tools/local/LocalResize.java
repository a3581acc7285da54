package io.sealstore.tools.local;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.admin.Drain;
import io.sealstore.tools.admin.Reload;
import io.sealstore.tools.admin.RollingRestart;
import io.sealstore.tools.security.CredentialIssuer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a running local cluster other counts, by the steps that an operator would take. */
final class LocalResize {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);

  private final LocalCluster cluster;
  private final Consumer<String> progress;

  LocalResize(LocalCluster cluster, Consumer<String> progress) {
    this.cluster = cluster;
    this.progress = progress;
  }

  /** Works from any state that an interrupted call has left, also for another {@code topology}. */
  void resizeCluster(ClusterConfig current, LocalTopology topology)
      throws IOException, InterruptedException {
    ClusterConfig target = createTargetConfig(current, topology);
    List<NodeConfig> removedNodes =
        current.nodes().stream().filter(node -> findNode(target, node.id()).isEmpty()).toList();
    // The removed readers keep serving their old buckets, whatever shard the file gives them.
    Stream<NodeConfig> retainedNodes =
        removedNodes.stream().map(node -> withShard(node, node.shard() == null ? null : 0));
    ClusterConfig union =
        target.withNodes(Stream.concat(target.nodes().stream(), retainedNodes).toList());
    List<String> removedIds = removedNodes.stream().map(NodeConfig::id).toList();

    progress.accept("Changing the cluster to " + topology);
    if (union.usesTls()) {
      new CredentialIssuer(cluster.getClusterFile(), union).issueMissingCredentials();
    }
    cluster.saveConfig(union);
    try (var admin = cluster.openAdmin()) {
      var _ = new Reload(admin).reloadNodes();
      cluster.launchNodes(union, admin);
      // The layout servers know the buckets only of the readers that they consider up.
      var _ = admin.waitUntilHealthy(STEP_TIMEOUT);
      List<String> readerIds = new ArrayList<>(new Reload(admin).reloadNodes().nodesToRestart());
      readerIds.removeAll(removedIds);
      new RollingRestart(admin, cluster::relaunchNode, STEP_TIMEOUT, progress)
          .restartNodes(readerIds, RollingRestart.DEFAULT_GATEWAY_WARM_UP);
      new Drain(admin, STEP_TIMEOUT, progress).drainNodes(removedIds);
    }
    for (String nodeId : removedIds) {
      cluster.terminateNode(nodeId);
    }
    cluster.saveConfig(target);
    if (target.usesTls()) {
      new CredentialIssuer(cluster.getClusterFile(), target).deleteRemovedNodes();
    }
    try (var admin = cluster.openAdmin()) {
      var _ = new Reload(admin).reloadNodes();
    }
  }

  /** Existing nodes keep their addresses, and new ones take the ports after the highest in use. */
  private static ClusterConfig createTargetConfig(ClusterConfig current, LocalTopology topology) {
    ClusterConfig template = topology.reshapeConfig(current);
    int port = current.nodes().stream().mapToInt(node -> node.address().port()).max().orElseThrow();
    int portsPerNode = template.nodes().get(1).address().port() - topology.basePort();
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeConfig node : template.nodes()) {
      Optional<NodeConfig> existing = findNode(current, node.id());
      if (existing.isPresent()) {
        nodes.add(withShard(existing.get(), node.shard()));
      } else {
        port += portsPerNode;
        nodes.add(movePorts(node, port - node.address().port()));
      }
    }
    return template.withNodes(nodes);
  }

  private static Optional<NodeConfig> findNode(ClusterConfig config, String nodeId) {
    return config.nodes().stream().filter(node -> node.id().equals(nodeId)).findFirst();
  }

  private static NodeConfig movePorts(NodeConfig node, int distance) {
    Function<Address, Address> move =
        address -> new Address(address.host(), address.port() + distance);
    return new NodeConfig(
        node.id(),
        move.apply(node.address()),
        node.roles(),
        node.dataDirectory(),
        node.failureDomain(),
        node.shard(),
        node.httpAddress() == null ? null : move.apply(node.httpAddress()));
  }

  private static NodeConfig withShard(NodeConfig node, @Nullable Integer shard) {
    return new NodeConfig(
        node.id(),
        node.address(),
        node.roles(),
        node.dataDirectory(),
        node.failureDomain(),
        shard,
        node.httpAddress());
  }
}
