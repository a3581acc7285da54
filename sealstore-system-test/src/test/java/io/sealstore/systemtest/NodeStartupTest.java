package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.createCommand;
import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts that are interrupted, obstructed or misconfigured. */
class NodeStartupTest {
  private static final LocalTopology TOPOLOGY = LocalTopology.createDefault(0);

  @TempDir Path directory;
  private ProcessCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ProcessCluster(directory, TOPOLOGY);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void continuesInterruptedStart() throws Exception {
    Process start = createCommand(cluster.getStartArguments()).start();
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> cluster.findProcess("layout-1").isPresent() ? Optional.empty() : Optional.of("down"));
    start.destroyForcibly().waitFor();

    cluster.startNodes();

    cluster.runSubcommand("put", "table", "key", "--value=value").assertSuccess();
    runCommand("local", "start", "--dir", directory, "--tolerance=1")
        .assertFailure("tolerance=0", "tolerance=1");
  }

  @Test
  void namesNodeWhosePortIsInUseAndLeavesNoProcess() throws Exception {
    int storagePort = cluster.getBasePort() + LocalTopology.PORTS_PER_NODE;
    try (var _ = new ServerSocket(storagePort, 1, InetAddress.getLoopbackAddress())) {
      runCommand(cluster.getStartArguments())
          .assertFailure("node=storage-1 failed to start", "cannot listen", ":" + storagePort);
    }

    assertThat(cluster.findProcess("layout-1")).isEmpty();
  }

  @Test
  void refusesDiskOfAnotherCluster(@TempDir Path otherDirectory) throws Exception {
    cluster.startNodes();
    cluster.stopNodes().assertSuccess();
    var otherConfig = TOPOLOGY.withBasePort(cluster.getBasePort()).createConfig("other");
    otherConfig.save(otherDirectory.resolve("cluster.toml"));
    Files.move(directory.resolve("data"), otherDirectory.resolve("data"));

    runCommand("server", "--config", otherDirectory.resolve("cluster.toml"), "--node=storage-1")
        .assertFailure("other");
  }

  @Test
  void refusesNonLoopbackAddressWithoutInsecureFlag() throws Exception {
    Path clusterFile = saveClusterFile();
    Files.writeString(clusterFile, Files.readString(clusterFile).replace("127.0.0.1", "0.0.0.0"));

    cluster.runSubcommand("server", "--node=gateway-1").assertFailure("0.0.0.0", "--insecure");
    cluster.runSubcommand("get", "table", "key").assertFailure("0.0.0.0", "--insecure");
  }

  @Test
  void refusesUnknownNodeAndMissingClusterFile() throws Exception {
    cluster.runSubcommand("server", "--node=layout-1").assertFailure("cluster.toml");
    saveClusterFile();
    cluster.runSubcommand("server", "--node=absent").assertFailure("nodeId=absent");
  }

  @Test
  void ignoresPidFileOfUnrelatedProcess() throws Exception {
    saveClusterFile();
    Process unrelated = new ProcessBuilder("cat").start();
    try {
      Path pidFile = Files.createDirectory(directory.resolve("pids")).resolve("layout-1.pid");
      Files.writeString(pidFile, Long.toString(unrelated.pid()));

      assertThat(cluster.stopNodes().assertSuccess()).contains("Stopped 0 nodes");
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  private Path saveClusterFile() {
    TOPOLOGY
        .withBasePort(cluster.getBasePort())
        .createConfig("test")
        .save(cluster.getClusterFile());
    return cluster.getClusterFile();
  }
}
