package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code export} while a shard has no reader, or clocks are wrong. */
class ExportOutageTest {
  @TempDir Path directory;

  /** Readers can need longer than a call's default timeout to load their shard. */
  @Test
  void exportsTableOnceItsReaderHasRestarted() throws Exception {
    Path file = directory.resolve("seats.jsonl");
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0)) {
      cluster.runSubcommand("put", "seat", "section-1", "--value=sold").assertSuccess();
      cluster.killNode("reader-1");

      var export = new FutureTask<>(() -> cluster.runSubcommand("export", "seat", "--to", file));
      Thread.startVirtualThread(export);
      Thread.sleep(TransactionOptions.DEFAULT.timeout().plusSeconds(2));
      cluster.startNodes();

      export.get().assertSuccess();
      assertThat(file).content().contains("sold");
    }
  }

  @Test
  void omitsOverdueRecordThatLogTimeHasNotReached() throws Exception {
    Path file = directory.resolve("holds.jsonl");
    Duration timeToLive = Duration.ofSeconds(3);
    try (var cluster = ProcessCluster.startShardedCluster(directory.resolve("cluster"));
        var client = cluster.connectClient()) {
      Topology topology = ClusterConfig.load(cluster.getClusterFile()).toTopology();
      int bucket = BucketRange.getBucket(Key.of("hold", "section-1").getPartitionHash());
      client.commitConditionally(
          Map.of(),
          writes -> {
            writes.put(Key.of("hold", "section-1", "overdue"), new byte[1], timeToLive);
            writes.put(Key.of("hold", "section-1", "live"), new byte[1], Duration.ofHours(1));
          });
      for (Topology.Node reader : topology.getNodes(Role.READER)) {
        if (BucketRange.ofShard(reader.shard(), topology.shardCount()).contains(bucket)) {
          cluster.killNode(reader.id());
        }
      }
      Thread.sleep(timeToLive.plusSeconds(2));

      cluster.runSubcommand("export", "hold", "--from-log", "--to", file).assertSuccess();

      assertThat(Files.readAllLines(file)).singleElement().asString().contains("live");
    }
  }

  @Test
  void keepsLiveRecordWhileLayoutClocksAreAhead() throws Exception {
    Path file = directory.resolve("holds.jsonl");
    var clock = new ShiftedClock(directory.resolve("clock"));
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 1)) {
      for (int number = 1; number <= 3; number++) {
        cluster.killNode("layout-" + number);
      }
      clock.runCommand(cluster.getStartArguments()).assertSuccess();
      try (var client = cluster.connectClient()) {
        client.commitConditionally(
            Map.of(),
            writes -> writes.put(Key.of("hold", "live"), new byte[1], Duration.ofHours(1)));
      }
      clock.setOffset(Duration.ofHours(2));

      cluster
          .runSubcommand("export", "hold", "--from-log", "--allow-empty", "--to", file)
          .assertSuccess();

      assertThat(Files.readAllLines(file)).singleElement().asString().contains("live");
    }
  }
}
