package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The other tests of this module disable the warm-up, which takes a minute of CPU time. */
class WarmUpTest {
  @Test
  void servesDuringWarmUpAndShowsNothingOfPrivateCluster(@TempDir Path directory) throws Exception {
    int port = PortRanges.reserveRange();
    Path clusterFile =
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
            address = "127.0.0.1:%d"
            http_address = "127.0.0.1:%d"
            """
                .formatted(port, port + 1));
    Path logFile = directory.resolve("node.log");
    var command = CommandResult.createCommand("server", "--config", clusterFile, "--node=node-1");
    command.environment().remove("SEALSTORE_WARM_UP");
    // Without the optimizing compiler, a round takes half of the CPU time.
    command
        .environment()
        .put("SEALSTORE_JAVA_OPTIONS", "-Xmx2g -XX:TieredStopAtLevel=1 -Dsealstore.logLevel=DEBUG");
    Process node = command.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
    var http = new HttpEndpoint("http://127.0.0.1:" + (port + 1));
    try (var client = SealstoreClient.connect(ClientConfig.load(clusterFile))) {
      runCommand("bootstrap", "--config", clusterFile).assertSuccess();
      client.runTransaction(transaction -> {
        transaction.put(Key.of("seat", "A"), new byte[1]);
        return true;
      });
      assertThat(http.getPath("/ready").parseJson(503).get("unmetConditions").propertyNames())
          .contains("warm_up_ready");

      waitForLogMessage(logFile, "Ran a round");

      assertThat(http.getPath("/metrics").body())
          .contains("sealstore_process_warm_up_pending 1.0", "sealstore_reader_records 1.0");
      assertThat(Files.readString(logFile)).doesNotContain("layout-1", "storage-1", "reader-1");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  static void waitForLogMessage(Path logFile, String message)
      throws IOException, InterruptedException {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> Optional.of(Files.readString(logFile)).filter(log -> !log.contains(message)));
  }
}
