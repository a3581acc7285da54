package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.checker.HistoryChecker;
import io.sealstore.checker.workload.Workload;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The rolling upgrade of docs/operations.md, to a {@link NextRelease}, while old clients commit.
 */
class RollingUpgradeTest {
  private static final int NEW_VERSION = NextRelease.VERSION;
  private static final int OLD_VERSION = NEW_VERSION - 1;
  private static final String NO_WARM_UP = "--gateway-warm-up=0";

  @TempDir Path directory;

  @Test
  void upgradesRollsBackAndFinalizesWithoutFailedTransaction() throws Exception {
    var next = new NextRelease(directory.resolve("next"));
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1))) {
      startNodes(cluster);
      String config = "--config=" + cluster.getClusterFile();
      var settings = new Workload.Settings(/* clientCount= */ 4, /* rate= */ 50, /* seed= */ 1);
      try (var workload = new Workload(ClientConfig.load(cluster.getClusterFile()), settings);
          var client = cluster.connectClient();
          var increments = new IncrementLoop(client)) {
        next.runCommand("restart", config, NO_WARM_UP, "node-1", "node-2").assertSuccess();
        next.runCommand("upgrade", "finalize", config)
            .assertFailure("nodes=[node-3] do not support version=" + NEW_VERSION);
        cluster.runSubcommand("restart", NO_WARM_UP, "node-1", "node-2").assertSuccess();
        assertVersions(cluster, OLD_VERSION, OLD_VERSION);

        cluster.killNode("node-1");
        next.runCommand("local", "start", "--dir", directory).assertSuccess();
        next.runCommand("restart", config, NO_WARM_UP, "node-2", "node-3").assertSuccess();
        assertVersions(cluster, OLD_VERSION, NEW_VERSION);
        next.runCommand("upgrade", "finalize", config).assertSuccess();
        assertVersions(cluster, NEW_VERSION, NEW_VERSION);
        assertThat(next.runCommand("upgrade", "finalize", config).assertSuccess())
            .contains("Nothing changed");

        increments.finishAndCheck();
        workload.finishHistory();
        assertThat(HistoryChecker.checkHistory(workload.getHistory()).violations()).isEmpty();
      }
      String refusal = "finalized at clusterVersion=" + NEW_VERSION;
      cluster.runSubcommand("backup", "--to", directory.resolve("backup")).assertFailure(refusal);
      cluster.killNode("node-1");
      CommandResult result = cluster.runSubcommand("server", "--node=node-1");
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.errorOutput()).contains(refusal);
    }
  }

  private void startNodes(ProcessCluster cluster) throws Exception {
    List<NodeConfig> nodes =
        IntStream.rangeClosed(1, 3)
            .mapToObj(number ->
                new NodeConfig(
                    "node-" + number,
                    new Address("127.0.0.1", cluster.getBasePort() + number),
                    List.of(Role.values()),
                    "data/node-" + number,
                    null,
                    0,
                    null))
            .toList();
    new ClusterConfig("upgrade", 1, 1, 1, null, nodes).save(cluster.getClusterFile());
    cluster.launchNodes();
    cluster.runSubcommand("bootstrap").assertSuccess();
    cluster.runSubcommand("status", "--wait").assertSuccess();
  }

  private static void assertVersions(ProcessCluster cluster, int clusterVersion, int nodeVersion)
      throws Exception {
    JsonNode status = cluster.runSubcommand("status", "--wait", "--json").parseJson();
    assertThat(status.get("clusterVersion").asInt()).isEqualTo(clusterVersion);
    assertThat(status.get("nodes").values())
        .map(node -> node.get("highestVersion").asInt())
        .containsOnly(nodeVersion);
  }
}
