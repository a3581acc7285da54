package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.admin.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node on a hardened or restricted machine. */
class NodeResourcesTest {
  @TempDir Path directory;

  private int port;
  private Path clusterFile;
  private ProcessBuilder command;

  @BeforeEach
  void createCommand() throws IOException {
    port = PortRanges.reserveRange();
    clusterFile =
        Files.writeString(
            directory.resolve("cluster.toml"),
            """
            cluster_id = "real"
            tolerance = 0
            stripes = 1
            shards = 1
            [[nodes]]
            id = "node-1"
            roles = ["layout", "sequencer", "storage", "reader", "gateway"]
            data_directory = "data"
            address = "127.0.0.1:%s"
            http_address = "127.0.0.1:%s"
            """
                .formatted(port, port + 1));
    command =
        CommandResult.createCommand("server", "--config", clusterFile, "--node=node-1")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("node.log").toFile());
  }

  @Test
  void runsWithoutUsableTemporaryDirectory() throws Exception {
    command.environment().put("SEALSTORE_JAVA_OPTIONS", "-Djava.io.tmpdir=" + clusterFile);
    Process node = command.start();
    try {
      runCommand("bootstrap", "--config", clusterFile).assertSuccess();
      runCommand("checkpoint", "--config", clusterFile).assertSuccess();

      assertThat(Files.readString(Path.of("/proc/" + node.pid() + "/maps")))
          .contains("libzstd-jni", "libnetty_transport_native_epoll");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void waitsUntilOwnHostNameResolves() throws Exception {
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
    Path nodeFile =
        Files.writeString(
            directory.resolve("named.toml"),
            Files.readString(clusterFile).replace("127.0.0.1", "db"));
    command
        .command(
            command.command().getFirst(),
            "server",
            "--config=" + nodeFile,
            "--node=node-1",
            "--insecure")
        .environment()
        .put("SEALSTORE_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
    Process node = command.start();
    try {
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () ->
              Files.readString(directory.resolve("node.log")).contains("does not resolve")
                  ? Optional.empty()
                  : Optional.of("the node has not reported its lookup"));
      Files.writeString(hosts, "127.0.0.1 localhost db\n");

      runCommand("bootstrap", "--config", clusterFile).assertSuccess();
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void acceptsConnectionsAfterRestartOfIncarnationWithFewDescriptors() throws Exception {
    Process node = command.start();
    try {
      runCommand("bootstrap", "--config", clusterFile).assertSuccess();
      limitDescriptors(node, 10);
      // The scrubber cannot open the log file.
      WarmUpTest.waitForLogMessage(directory.resolve("node.log"), "Incarnation failed");
      limitDescriptors(node, 200);

      runCommand("checkpoint", "--config", clusterFile).assertSuccess();
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private static void limitDescriptors(Process process, int count) throws Exception {
    var prlimit =
        new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--nofile=" + count + ":");
    assertThat(prlimit.start().waitFor()).isZero();
  }

  @Test
  void appliesJavaOptionsOnSeveralLines() throws Exception {
    command
        .command(command.command().getFirst(), "--version")
        .redirectOutput(ProcessBuilder.Redirect.PIPE)
        .environment()
        .put("SEALSTORE_JAVA_OPTIONS", "-XX:+UseParallelGC\r\n-XX:+PrintCommandLineFlags\n");
    Process process = command.start();

    assertThat(process.getInputStream()).asString(UTF_8).contains("-XX:+UseParallelGC");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void skipsWarmUpWithFewFileDescriptors() throws Exception {
    List<String> arguments =
        new ArrayList<>(List.of("bash", "-c", "ulimit -n 1024 && exec \"$@\"", "bash"));
    arguments.addAll(command.command());
    command.environment().remove("SEALSTORE_WARM_UP");
    command.environment().put("SEALSTORE_JAVA_OPTIONS", "-Xmx2g");
    Process node = command.command(arguments).start();
    try {
      runCommand("bootstrap", "--config", clusterFile).assertSuccess();

      assertThat(new HttpEndpoint("http://127.0.0.1:" + (port + 1)).getPath("/metrics").body())
          .contains("sealstore_process_warm_up_pending 0.0");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }
}
