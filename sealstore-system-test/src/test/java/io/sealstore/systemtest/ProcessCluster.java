package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.Role;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.chaos.ProxyNetwork;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import io.sealstore.tools.local.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A cluster of real processes on free loopback ports, driven through {@code bin/sealstore}. */
final class ProcessCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final LocalCluster localCluster;
  private final LocalTopology topology;

  /** Starts nothing yet. */
  ProcessCluster(Path directory, LocalTopology topology) throws IOException {
    this.directory = directory;
    this.localCluster = new LocalCluster(directory);
    this.topology = topology.withBasePort(PortRanges.reserveRange());
  }

  /** Returns a serving cluster of the default topology. */
  static ProcessCluster startCluster(Path directory, int tolerance) throws Exception {
    return startCluster(directory, LocalTopology.createDefault(tolerance));
  }

  /** Returns a serving cluster with two stripes, two shards and two gateways, and no redundancy. */
  static ProcessCluster startShardedCluster(Path directory) throws Exception {
    return startCluster(directory, new LocalTopology(1, 0, 2, 0, 2, 1, 2));
  }

  private static ProcessCluster startCluster(Path directory, LocalTopology topology)
      throws Exception {
    var cluster = new ProcessCluster(directory, topology);
    try {
      cluster.startNodes();
    } catch (AssertionError e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  int getBasePort() {
    return topology.basePort();
  }

  Path getClusterFile() {
    return localCluster.getClusterFile();
  }

  NodeConfig getNode(String nodeId) {
    return ClusterConfig.load(getClusterFile()).getNode(nodeId);
  }

  Path getDataDirectory(String nodeId) {
    return getNode(nodeId).resolveDataDirectory(getClusterFile());
  }

  Object[] getStartArguments() {
    return new Object[] {
      "local",
      "start",
      "--dir=" + directory,
      "--base-port=" + topology.basePort(),
      "--tolerance=" + topology.tolerance(),
      "--stripes=" + topology.stripeCount(),
      "--spares=" + topology.spareCount(),
      "--shards=" + topology.shardCount(),
      "--reader-replicas=" + topology.readerReplicaCount(),
      "--gateways=" + topology.gatewayCount()
    };
  }

  /** Starts the nodes that are down and waits until the cluster serves. */
  void startNodes() throws Exception {
    runCommand(getStartArguments()).assertSuccess();
  }

  /** Starts all nodes of a stopped cluster, and does not wait until it serves. */
  void launchNodes() throws Exception {
    for (NodeConfig node : ClusterConfig.load(getClusterFile()).nodes()) {
      localCluster.launchNode(node.id());
    }
  }

  /** Starts a new cluster whose nodes reach each other through the returned proxies. */
  ProxyNetwork startNodesWithProxies() throws Exception {
    ClusterConfig config = localCluster.prepareConfig(topology, /* isTlsRequired= */ false);
    var network = new ProxyNetwork(config);
    for (NodeConfig node : config.nodes()) {
      network.createProxiedConfig(node.id()).save(localCluster.getOverrideFile(node.id()));
    }
    startNodes();
    return network;
  }

  CommandResult stopNodes() throws Exception {
    return runCommand("local", "stop", "--dir", directory);
  }

  /** Sends SIGKILL to all nodes and waits until they have exited. */
  void killNodes() throws Exception {
    localCluster.stopNodes();
  }

  /** Runs a subcommand with this cluster's {@code --config}. */
  CommandResult runSubcommand(String subcommand, Object... arguments) throws Exception {
    Stream<Object> prefix = Stream.of(subcommand, "--config", getClusterFile());
    return runCommand(Stream.concat(prefix, Arrays.stream(arguments)).toArray());
  }

  SealstoreClient connectClient() {
    return SealstoreClient.connect(ClientConfig.load(getClusterFile()));
  }

  JsonNode fetchStatus() throws Exception {
    return runSubcommand("status", "--json").parseJson();
  }

  void waitUntilStatus(Predicate<JsonNode> condition) throws Exception {
    Polling.waitUntil(
        TIMEOUT,
        () -> {
          JsonNode status =
              runCommand("status", "--config", getClusterFile(), "--json").parseJson();
          return condition.test(status) ? Optional.empty() : Optional.of("status=" + status);
        });
  }

  NodeProcess getNodeProcess(String nodeId) {
    return localCluster.getNodeProcess(nodeId);
  }

  Optional<ProcessHandle> findProcess(String nodeId) throws IOException {
    return getNodeProcess(nodeId).findProcess();
  }

  /** Sends SIGKILL and waits until the node has exited. */
  void killNode(String nodeId) throws Exception {
    var _ = findProcess(nodeId).orElseThrow();
    localCluster.stopNode(nodeId);
  }

  /** Sends SIGKILL to all nodes and starts them, without waiting until the cluster serves. */
  void killAndLaunchNodes() throws Exception {
    localCluster.stopNodes();
    for (NodeConfig node : ClusterConfig.load(getClusterFile()).nodes()) {
      localCluster.launchNode(node.id());
    }
  }

  /** Requests a checkpoint, and kills all nodes when its first file reaches a storage node. */
  void killNodesDuringCheckpoint() throws Exception {
    ClusterConfig config = ClusterConfig.load(getClusterFile());
    List<ProcessHandle> processes = new ArrayList<>();
    for (NodeConfig node : config.nodes()) {
      processes.add(findProcess(node.id()).orElseThrow());
    }
    try (WatchService watcher = directory.getFileSystem().newWatchService()) {
      for (String nodeId : config.toTopology().getNodeIds(Role.STORAGE)) {
        getDataDirectory(nodeId).register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      }
      Process command =
          CommandResult.createCommand("checkpoint", "--config", getClusterFile()).start();
      try {
        waitForStoredFile(watcher);
        processes.forEach(ProcessHandle::destroyForcibly);
      } finally {
        command.destroyForcibly().waitFor();
      }
    }
    killNodes();
  }

  private static void waitForStoredFile(WatchService watcher) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      WatchKey key = watcher.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (key == null) {
        throw new AssertionError("no stored file was created within timeout=" + TIMEOUT);
      }
      if (key.pollEvents().stream()
          .anyMatch(
              event -> String.valueOf(event.context()).startsWith(Directory.STORED_FILE_PREFIX))) {
        return;
      }
      key.reset();
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    if (Files.exists(getClusterFile())) {
      localCluster.stopNodes();
    }
  }
}
