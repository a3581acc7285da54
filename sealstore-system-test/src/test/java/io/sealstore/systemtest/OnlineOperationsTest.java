package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.checker.HistoryChecker;
import io.sealstore.checker.workload.Workload;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Runs the procedures of docs/operations.md on real processes while clients commit. */
@Execution(ExecutionMode.CONCURRENT)
class OnlineOperationsTest {
  @TempDir Path directory;

  private final List<NodeConfig> nodes = new ArrayList<>();

  @Test
  void changesClusterWithoutFailedTransaction() throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1))) {
      var supervisor = new LocalCluster(directory);
      addNodes(cluster, 3, /* shard= */ 0);
      saveConfig(cluster, /* stripeAndShardCount= */ 1);
      launchNodes(supervisor, nodes);
      cluster.runSubcommand("bootstrap").assertSuccess();
      cluster.runSubcommand("status", "--wait").assertSuccess();

      var settings = new Workload.Settings(/* clientCount= */ 4, /* rate= */ 50, /* seed= */ 1);
      try (var workload = new Workload(ClientConfig.load(cluster.getClusterFile()), settings);
          var client = cluster.connectClient();
          var increments = new IncrementLoop(client)) {
        addStripeAndShard(cluster, supervisor);
        // A stall can take any one node out of the layout, but two stripes keep four members.
        reloadWithReplacedNodes(cluster, "node-[2-5]").assertFailure("still needs node=node-");
        removeNode(cluster, supervisor, cluster.fetchStatus().get("sequencer").asString());
        increments.finishAndCheck();
        workload.finishHistory();
        assertThat(HistoryChecker.checkHistory(workload.getHistory()).violations()).isEmpty();
      }
      cluster.runSubcommand("status", "--wait").assertSuccess();
    }
  }

  @Test
  void replacesDeadHostWhileGatewayIsDown() throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1))) {
      var supervisor = new LocalCluster(directory);
      addNodes(cluster, 3, /* shard= */ 0);
      List<Role> dataRoles = List.of(Role.LAYOUT, Role.STORAGE);
      addNode(cluster, "gateway-1", List.of(Role.GATEWAY));
      addNode(cluster, "data-1", dataRoles);
      saveConfig(cluster, /* stripeAndShardCount= */ 1);
      launchNodes(supervisor, nodes);
      cluster.runSubcommand("bootstrap").assertSuccess();
      cluster.runSubcommand("status", "--wait").assertSuccess();
      cluster.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();
      cluster.findProcess("gateway-1").orElseThrow().destroyForcibly();
      cluster.findProcess("node-3").orElseThrow().destroyForcibly();

      addNode(cluster, "data-2", dataRoles);
      saveConfig(cluster, /* stripeAndShardCount= */ 1);
      cluster.runSubcommand("reload").assertSuccess();
      supervisor.launchNode("data-2");
      cluster.runSubcommand("drain", "node-3", "gateway-1").assertSuccess();
      nodes.removeIf(node -> node.id().equals("node-3"));
      saveConfig(cluster, /* stripeAndShardCount= */ 1);
      cluster.runSubcommand("reload").assertSuccess();
      assertThat(cluster.fetchStatus().get("nodes")).hasSize(5);

      supervisor.launchNode("gateway-1");
      JsonNode status = cluster.runSubcommand("status", "--wait", "--json").parseJson();
      assertThat(status.get("available").asBoolean()).isTrue();
      assertThat(status.get("fullyReplicated").asBoolean()).isTrue();
      cluster.runSubcommand("get", "seat", "1").assertSuccess();
    }
  }

  @Test
  void usesElasticGatewayWhileItRunsWithoutReload() throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(0))) {
      var supervisor = new LocalCluster(directory);
      addNodes(cluster, 1, /* shard= */ 0);
      // A gateway sheds its clients if it is slower than those of its site. On a busy machine it
      // would be, because node-1 reaches all roles without a switch of process.
      nodes.replaceAll(node -> node.withSite("permanent"));
      for (String id : List.of("elastic-1", "elastic-2")) {
        var address = new Address("127.0.0.1", cluster.getBasePort() + nodes.size());
        nodes.add(
            new NodeConfig(id, address, List.of(Role.GATEWAY), "data/" + id, null, null, null)
                .toElasticGateway()
                .withSite("elastic"));
      }
      new ClusterConfig("elastic", 0, 1, 1, null, nodes).save(cluster.getClusterFile());
      supervisor.launchNode("node-1");
      cluster.runSubcommand("bootstrap").assertSuccess();
      assertHealthyWithNodeCount(cluster, 1);

      ClientConfig config = ClientConfig.load(cluster.getClusterFile());
      try (var admin = new ClusterAdmin(config);
          var client = SealstoreClient.connect(config.withPreferredGateway("elastic-1"));
          var increments = new IncrementLoop(client)) {
        supervisor.launchNode("elastic-1");
        waitUntilBatchesAreAppended(admin, "elastic-1");
        assertHealthyWithNodeCount(cluster, 2);

        JsonNode restart =
            cluster.runSubcommand("restart", "--json", "elastic-1", "elastic-2").parseJson();
        assertThat(restart.get("restartedNodes")).hasSize(1);
        waitUntilBatchesAreAppended(admin, "elastic-1");

        supervisor.terminateNode("elastic-1");
        assertHealthyWithNodeCount(cluster, 1);
        increments.finishAndCheck();
      }
    }
  }

  private static void assertHealthyWithNodeCount(ProcessCluster cluster, int nodeCount)
      throws Exception {
    cluster.runSubcommand("status", "--wait").assertSuccess();
    cluster.waitUntilStatus(
        status -> status.get("healthy").asBoolean() && status.get("nodes").size() == nodeCount);
  }

  private static void waitUntilBatchesAreAppended(ClusterAdmin admin, String nodeId)
      throws Exception {
    Polling.waitUntil(
        Duration.ofMinutes(1),
        () ->
            admin
                    .fetchMetrics(nodeId)
                    .thenApply(reply ->
                        reply.samples().stream()
                            .anyMatch(sample ->
                                sample.name().equals("gateway_batches_total")
                                    && sample.value() > 20))
                    .exceptionally(_ -> false)
                    .join()
                ? Optional.empty()
                : Optional.of("node=" + nodeId + " has appended too few batches"));
  }

  @Test
  void resizesLocalCluster() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 0)) {
      Path clusterFile = cluster.getClusterFile();
      Files.writeString(
          clusterFile,
          "bind_interval_micros = 1500\nlog_capacity_mib = 256\n" + Files.readString(clusterFile));
      for (int gatewayCount : new int[] {2, 1}) {
        CommandResult.runCommand("local", "start", "--dir", directory, "--gateways", gatewayCount)
            .assertSuccess();

        assertThat(cluster.fetchStatus().get("nodes")).hasSize(3 + gatewayCount);
        assertThat(cluster.findProcess("gateway-2").isPresent()).isEqualTo(gatewayCount == 2);
        assertThat(ClusterConfig.load(clusterFile).bindIntervalMicros()).isEqualTo(1500);
        assertThat(ClusterConfig.load(clusterFile).logCapacityMib()).isEqualTo(256);
      }
      cluster.runSubcommand("restart", "gateway-1").assertFailure("no other node has role=GATEWAY");
      cluster.runSubcommand("drain", "storage-1").assertFailure("add a replacement first");
      reloadWithReplacedNodes(cluster, "storage-1").assertFailure("still needs node=storage-1");
    }
  }

  /** Each change is interrupted just before its first restart of a reader. */
  @Test
  void completesInterruptedResizeOfLocalCluster() throws Exception {
    try (var cluster = new ProcessCluster(directory, new LocalTopology(1, 0, 1, 0, 1, 2, 1))) {
      cluster.startNodes();
      for (int shardCount : new int[] {2, 1}) {
        var target = new LocalTopology(cluster.getBasePort(), 0, 1, 0, shardCount, 2, 1);
        Consumer<String> interrupter =
            step -> {
              if (step.startsWith("Restarting")) {
                throw new CancellationException();
              }
            };
        assertThatThrownBy(() -> new LocalCluster(directory).startNodes(target, interrupter))
            .isInstanceOf(CancellationException.class);

        CommandResult.runCommand("local", "start", "--dir", directory).assertSuccess();

        JsonNode reload = cluster.runSubcommand("reload", "--json").parseJson();
        assertThat(reload.get("nodesToRestart")).isEmpty();
        assertThat(cluster.fetchStatus().get("nodes")).hasSize(3 + 2 * shardCount);
      }
    }
  }

  @Test
  void addsShardWhileReadersAreFull() throws Exception {
    try (var cluster = new ProcessCluster(directory, new LocalTopology(1, 0, 1, 0, 1, 2, 1))) {
      ProcessBuilder start = CommandResult.createCommand(cluster.getStartArguments());
      start.environment().put("SEALSTORE_JAVA_OPTIONS", "-Dsealstore.readerMemoryLimitMiB=16");
      CommandResult.runProcess(start).assertSuccess();
      try (var client = cluster.connectClient()) {
        ThrowingCallable writer =
            () -> {
              for (int index = 0; index < 1000; index++) {
                // A reader evicts no idempotency key.
                client.commitConditionally(
                    TransactionOptions.DEFAULT.withIdempotencyKey("request-" + index),
                    Map.of(),
                    writes -> {
                      writes.put(Key.of("blob", "p"), new byte[1]);
                      writes.setStoredResult(new byte[Limits.MAX_STORED_RESULT_BYTES]);
                    });
              }
            };
        assertThatThrownBy(writer).hasMessageContaining("MEMORY_FULL");
      }
      cluster.waitUntilStatus(status -> status.get("problems").toString().contains("Add shards"));

      CommandResult.runCommand("local", "start", "--dir", directory, "--shards=2").assertSuccess();

      cluster.runSubcommand("put", "blob", "added", "--value=value").assertSuccess();
    }
  }

  private void addStripeAndShard(ProcessCluster cluster, LocalCluster supervisor) throws Exception {
    addNodes(cluster, 4, /* shard= */ 1);
    saveConfig(cluster, /* stripeAndShardCount= */ 2);
    JsonNode reload = cluster.runSubcommand("reload", "--json").parseJson();
    assertThat(reload.get("nodesToRestart")).hasSize(3);
    launchNodes(supervisor, nodes.subList(3, 7));

    long oldPid = cluster.findProcess("node-1").orElseThrow().pid();
    cluster
        .runSubcommand("restart", "--gateway-warm-up=0", "node-1", "node-2", "node-3")
        .assertSuccess();
    assertThat(cluster.findProcess("node-1").orElseThrow().pid()).isNotEqualTo(oldPid);
  }

  private void removeNode(ProcessCluster cluster, LocalCluster supervisor, String nodeId)
      throws Exception {
    cluster.runSubcommand("drain", nodeId).assertSuccess();
    supervisor.terminateNode(nodeId);
    assertThat(supervisor.getNodeProcess(nodeId).getLogFile()).content().endsWith("Stopped\n");
    nodes.removeIf(node -> node.id().equals(nodeId));
    saveConfig(cluster, /* stripeAndShardCount= */ 2);
    JsonNode reload = cluster.runSubcommand("reload", "--json").parseJson();
    assertThat(reload.get("nodesToRestart")).isEmpty();
  }

  /** Runs reload with a file that has a new node instead of each whose id matches the pattern. */
  private CommandResult reloadWithReplacedNodes(ProcessCluster cluster, String nodeIdPattern)
      throws Exception {
    Path changedFile = directory.resolve("changed.toml");
    Files.writeString(
        changedFile,
        Files.readString(cluster.getClusterFile()).replaceAll(nodeIdPattern, "new-$0"));
    return CommandResult.runCommand("reload", "--config", changedFile);
  }

  /** Each node has all roles, which keeps the number of processes small. */
  private void addNodes(ProcessCluster cluster, int count, int shard) {
    for (int index = 0; index < count; index++) {
      String id = "node-" + (nodes.size() + 1);
      var address = new Address("127.0.0.1", cluster.getBasePort() + nodes.size());
      nodes.add(
          new NodeConfig(id, address, List.of(Role.values()), "data/" + id, null, shard, null));
    }
  }

  private void addNode(ProcessCluster cluster, String id, List<Role> roles) {
    var address = new Address("127.0.0.1", cluster.getBasePort() + nodes.size());
    nodes.add(new NodeConfig(id, address, roles, "data/" + id, null, null, null));
  }

  private void saveConfig(ProcessCluster cluster, int stripeAndShardCount) {
    new ClusterConfig("operations", 1, stripeAndShardCount, stripeAndShardCount, null, nodes)
        .save(cluster.getClusterFile());
  }

  private static void launchNodes(LocalCluster supervisor, List<NodeConfig> addedNodes)
      throws Exception {
    for (NodeConfig node : addedNodes) {
      supervisor.launchNode(node.id());
    }
  }
}
