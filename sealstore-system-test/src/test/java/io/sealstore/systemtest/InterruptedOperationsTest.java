package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.chaos.ProxyNetwork;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Operations that meet a fault, an interruption or a cluster without redundancy. */
@Execution(ExecutionMode.CONCURRENT)
class InterruptedOperationsTest {
  @TempDir Path directory;

  @Test
  void changesShardCountWithOneReaderPerShard() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0)) {
      cluster.runSubcommand("put", "seat", "a", "--value", "sold").assertSuccess();

      runCommand("local", "start", "--dir", directory, "--shards", 2).assertSuccess();

      assertThat(ClusterConfig.load(cluster.getClusterFile()).toTopology().getNodeIds(Role.READER))
          .containsExactly("reader-1", "reader-2");
      cluster.runSubcommand("get", "seat", "a").assertSuccess();
    }
  }

  @Test
  void repeatsRestartThatWasKilledWhileItsNodeStopped() throws Exception {
    try (var cluster = new ProcessCluster(directory, new LocalTopology(1, 0, 1, 0, 1, 2, 1))) {
      cluster.startNodes();
      cluster.runSubcommand("status", "--wait").assertSuccess();
      Process restart =
          CommandResult.createCommand("restart", "--config", cluster.getClusterFile(), "reader-1")
              .start();
      try {
        HttpEndpoint endpoint = HttpEndpoint.ofNode(cluster, "reader-1");
        Polling.waitUntil(
            ProcessCluster.TIMEOUT,
            () -> Optional.of("reader-1 is ready").filter(_ -> isReady(endpoint)));
      } finally {
        restart.destroyForcibly().waitFor();
      }

      cluster.runSubcommand("restart", "reader-1", "--timeout", 120).assertSuccess();
    }
  }

  private static boolean isReady(HttpEndpoint endpoint) {
    try {
      return endpoint.getPath("/ready").status() == 200;
    } catch (Exception _) {
      return false;
    }
  }

  /** The first reader takes the first third, and the second still has the second half. */
  @Test
  void restartsReaderForBucketsThatCrashLeftUnserved() throws Exception {
    try (var cluster = new ProcessCluster(directory, new LocalTopology(1, 0, 1, 0, 2, 1, 1))) {
      cluster.startNodes();
      ClusterConfig config = ClusterConfig.load(cluster.getClusterFile());
      ClusterConfig template =
          new LocalTopology(cluster.getBasePort(), 0, 1, 0, 3, 1, 2)
              .createConfig(config.clusterId());
      NodeConfig spare = template.getNode("gateway-2");
      List<NodeConfig> nodes = new ArrayList<>(config.nodes());
      nodes.add(
          new NodeConfig(
              "reader-3", spare.address(), List.of(Role.READER), "data/reader-3", null, 2, null));
      template.withNodes(nodes).save(cluster.getClusterFile());
      cluster.runSubcommand("reload").assertSuccess();
      cluster.killNode("reader-1");
      var launcher = new LocalCluster(directory);
      launcher.launchNode("reader-1");
      launcher.launchNode("reader-3");
      cluster.waitUntilStatus(
          status -> status.get("problems").toString().contains("sealstore restart reader-2"));

      cluster.runSubcommand("restart", "reader-2", "--timeout", 120).assertSuccess();

      assertThat(cluster.fetchStatus().get("available").asBoolean()).isTrue();
    }
  }

  @Test
  void checkpointsThroughAnotherReaderIfFirstIsCutOff() throws Exception {
    try (var cluster = new ProcessCluster(directory, new LocalTopology(1, 0, 1, 0, 1, 2, 1));
        ProxyNetwork network = cluster.startNodesWithProxies()) {
      network.addRule(
          new ProxyNetwork.Rule(
              (sourceId, _) -> sourceId.equals("reader-1"), ProxyNetwork.INFINITE_DELAY));

      cluster.runSubcommand("checkpoint", "--timeout", 120).assertSuccess();
    }
  }

  /** The command cannot tell whether the reader had appended its request. */
  @Test
  void reportsUnknownOutcomeOfCheckpointWhoseReaderFails() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 0)) {
      cluster.killNode("reader-1");

      CommandResult result = cluster.runSubcommand("checkpoint");

      assertThat(result.errorOutput()).contains("may still take effect");
      assertThat(result.exitCode()).isEqualTo(3);
    }
  }

  @Test
  void namesStorageNodeThatCheckpointHasNotTrimmed() throws Exception {
    try (var cluster = new ProcessCluster(directory, new LocalTopology(1, 1, 1, 0, 1, 1, 1));
        ProxyNetwork network = cluster.startNodesWithProxies()) {
      var rule =
          new ProxyNetwork.Rule(
              (sourceId, targetId) ->
                  targetId.equals("storage-1") && sourceId.matches("(reader|storage)-.*"),
              ProxyNetwork.INFINITE_DELAY);
      network.addRule(rule);

      CommandResult result = cluster.runSubcommand("checkpoint", "--timeout", 120);

      assertThat(result.output()).contains("nodes=[storage-1]");
      assertThat(result.exitCode()).isEqualTo(3);
      network.removeRule(rule);
      assertThat(cluster.runSubcommand("checkpoint", "--json").parseJson().get("untrimmedNodes"))
          .isEmpty();
    }
  }

  @Test
  void connectsToSecondAddressOfHostName(@TempDir Path files) throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0)) {
      Path hosts = Files.writeString(files.resolve("hosts"), "127.0.0.2 db\n127.0.0.1 db\n");
      Path clusterFile =
          Files.writeString(
              files.resolve("cluster.toml"),
              Files.readString(cluster.getClusterFile()).replace("127.0.0.1", "db"));
      ProcessBuilder put =
          CommandResult.createCommand(
              "put", "--config", clusterFile, "--insecure", "seat", "a", "--value", "sold");
      put.environment().put("SEALSTORE_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + hosts);

      CommandResult.runProcess(put).assertSuccess();
    }
  }
}
