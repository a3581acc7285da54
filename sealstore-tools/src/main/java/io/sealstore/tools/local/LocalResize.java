package io.sealstore.tools.local;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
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
    List<String> removedIds = new ArrayList<>(removedNodes.stream().map(NodeConfig::id).toList());

    progress.accept("Changing the cluster to " + topology);
    try {
      applyConfig(union, removedIds);
    } catch (RollingRestart.RefusedException _) {
      progress.accept("Starting temporary readers, because a shard has only one");
      List<NodeConfig> readers = createTemporaryReaders(union);
      readers.forEach(reader -> removedIds.add(reader.id()));
      applyConfig(
          union.withNodes(Stream.concat(union.nodes().stream(), readers.stream()).toList()),
          removedIds);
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

  /** Starts the new nodes, gives the readers their new buckets, and drains {@code removedIds}. */
  private void applyConfig(ClusterConfig config, List<String> removedIds)
      throws IOException, InterruptedException {
    if (config.usesTls()) {
      new CredentialIssuer(cluster.getClusterFile(), config).issueMissingCredentials();
    }
    cluster.saveConfig(config);
    try (var admin = cluster.openAdmin()) {
      var _ = new Reload(admin).reloadNodes();
      cluster.launchNodes(config, admin);
      var restart = new RollingRestart(admin, new LocalSupervisor(cluster), STEP_TIMEOUT, progress);
      // The layout servers know the buckets only of the readers that they consider up.
      restart.waitUntilRestartable();
      List<String> readerIds = new ArrayList<>(new Reload(admin).reloadNodes().nodesToRestart());
      readerIds.removeAll(removedIds);
      restart.restartNodes(readerIds, RollingRestart.DEFAULT_GATEWAY_WARM_UP);
      new Drain(admin, STEP_TIMEOUT, progress).drainNodes(removedIds);
    }
  }

  /** Returns one more reader for each shard. Its id includes its port, and so is unused. */
  private static List<NodeConfig> createTemporaryReaders(ClusterConfig config) {
    List<NodeConfig> readers = new ArrayList<>();
    for (int shard = 0; shard < config.shards(); shard++) {
      int port = getHighestPort(config) + (shard + 1) * LocalTopology.PORTS_PER_NODE;
      String id = "temporary-reader-" + port;
      var address = new Address(config.nodes().getFirst().address().host(), port);
      readers.add(
          new NodeConfig(id, address, List.of(Role.READER), "data/" + id, null, shard, null));
    }
    return readers;
  }

  private static int getHighestPort(ClusterConfig config) {
    return config.nodes().stream().mapToInt(node -> node.address().port()).max().orElseThrow();
  }

  /** Existing nodes keep their addresses, and new ones take the ports after the highest in use. */
  private static ClusterConfig createTargetConfig(ClusterConfig current, LocalTopology topology) {
    ClusterConfig template = topology.reshapeConfig(current);
    int port = getHighestPort(current);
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
        node.httpAddress(),
        node.listenAddress(),
        node.httpListenAddress(),
        node.site(),
        node.probeAddress(),
        node.elastic());
  }
}
