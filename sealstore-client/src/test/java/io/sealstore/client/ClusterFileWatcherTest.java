package io.sealstore.client;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of the cluster file that reach a client. */
class ClusterFileWatcherTest {
  private static final String TEXT =
      """
      cluster_id = "test"
      tolerance = 0
      stripes = 1
      shards = 1

      [[nodes]]
      id = "NODE_ID"
      address = "127.0.0.1:7001"
      roles = ["layout", "sequencer", "storage", "reader", "gateway"]
      data_directory = "data"
      """;

  @TempDir Path directory;
  private final CompletableFuture<ClusterConfig> update = new CompletableFuture<>();

  @Test
  void reportsChangeBetweenLoadAndConnect() throws Exception {
    ClientConfig config = ClientConfig.load(writeFile("old", 1000));
    writeFile("new", 2000);

    try (var unused = new ClusterFileWatcher(config, /* isPair= */ false, update::complete)) {
      assertThat(update.get(1, MINUTES).nodes().get(0).id()).isEqualTo("new");
    }
  }

  @Test
  void retriesChangeAfterTransientFailure() throws Exception {
    var hasFailed = new AtomicBoolean();
    try (var unused =
        new ClusterFileWatcher(
            ClientConfig.load(writeFile("old", 1000)),
            /* isPair= */ false,
            cluster -> {
              if (!hasFailed.getAndSet(true)) {
                throw new UncheckedIOException(new IOException("too many open files"));
              }
              if (cluster.nodes().get(0).id().equals("new")) {
                update.complete(cluster);
              }
            })) {
      writeFile("new", 2000);

      assertThat(update).succeedsWithin(1, MINUTES);
    }
  }

  @Test
  void reportsNewClusterIdWithinPair() throws Exception {
    Path file = writeFile("node", 1000);
    ClientConfig config = ClientConfig.load(file);
    Files.writeString(file, Files.readString(file).replace("test", "rebuilt"));

    try (var unused = new ClusterFileWatcher(config, /* isPair= */ true, update::complete)) {
      assertThat(update.get(1, MINUTES).clusterId()).isEqualTo("rebuilt");
    }
  }

  private Path writeFile(String nodeId, long modifiedMillis) throws IOException {
    Path file =
        Files.writeString(directory.resolve("cluster.toml"), TEXT.replace("NODE_ID", nodeId));
    return Files.setLastModifiedTime(file, FileTime.fromMillis(modifiedMillis));
  }
}
