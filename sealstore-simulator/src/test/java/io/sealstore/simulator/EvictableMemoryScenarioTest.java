package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Readers above their memory limit, all of whose records can be evicted. */
class EvictableMemoryScenarioTest {
  private static final long LIMIT_BYTES = 100_000;
  private static final int PARTITION_COUNT = 250;
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);

  /** The partitions' headers take nearly all of the memory. */
  private final List<Key> keys =
      IntStream.range(0, PARTITION_COUNT)
          .mapToObj(index -> Key.of("orders", "p".repeat(1000) + index, "row"))
          .toList();

  @Test
  void reportsNoFullMemoryWhilePartitionsWithLongKeysAwaitCheckpoint() {
    cluster.holdMessages(DigestReply.class).setDelay(Duration.ofMillis(500).toNanos());
    putRecords();

    assertThat(measureMaxUsedBytes()).isGreaterThan(LIMIT_BYTES);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(readers).allMatch(node -> node.getMetric("reader_used_bytes") < LIMIT_BYTES);
  }

  /** The read holds what has arrived until all of its partitions are resident. */
  @Test
  void reportsNoFullMemoryWhileReadHoldsPartitions() {
    assertThat(measureHeldRead()).isGreaterThan(LIMIT_BYTES);
  }

  @Test
  @ExpectedToFail(value = "held-reads-exceed-memory-limit", withExceptions = AssertionError.class)
  void boundsMemoryOfHeldRead() {
    assertThat(measureHeldRead()).isLessThan(LIMIT_BYTES * 5 / 4);
  }

  @Test
  void evictsWhileOtherShardHasNoReader() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0).withSettings(createSpec().settings());
    try (var sharded = SimulatedCluster.startCluster(1, spec)) {
      List<SimulatedNode> nodes = sharded.getNodes(Role.READER);
      List<SimulatedNode> running =
          nodes.stream()
              .filter(node -> node.getHealth().reader().readerBuckets().contains(0))
              .toList();
      nodes.stream().filter(node -> !running.contains(node)).forEach(SimulatedNode::kill);
      AsyncSealstoreClient writer = sharded.connectClient().getApi();
      List<CompletableFuture<?>> commits = new ArrayList<>();
      for (Key key : keys) {
        if (BucketRange.ofShard(0, 2).contains(BucketRange.getBucket(key.getPartitionHash()))) {
          commits.add(
              writer.commitConditionally(
                  OPTIONS, List.of(), writes -> writes.put(key, new byte[2000])));
          sharded.runFor(Duration.ofMillis(100));
        }
      }
      sharded.runFor(Duration.ofSeconds(5));

      assertThat(running).allMatch(node -> node.getMetric("reader_used_bytes") < LIMIT_BYTES);

      // The restarted readers load the revisions, and the next generation replaces those.
      running.forEach(SimulatedNode::kill);
      running.forEach(SimulatedNode::start);
      sharded.runFor(Duration.ofSeconds(5));
      assertThat(running).allMatch(node -> node.getMetric("reader_used_bytes") < LIMIT_BYTES);
      nodes.stream().filter(node -> !running.contains(node)).forEach(SimulatedNode::start);
      sharded.runFor(Duration.ofSeconds(10));
      assertThat(
              sharded.waitForResult(writer.runReadOnly(OPTIONS, view -> view.getAll(keys))).value())
          .filteredOn(Optional::isPresent)
          .hasSameSizeAs(commits);
      new ConvergenceCheck(sharded).waitUntilConverged();
    }
  }

  private long measureHeldRead() {
    putRecords();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.holdMessages(FileData.class).setDelay(Duration.ofMillis(30).toNanos());
    var _ = client.runReadOnly(OPTIONS, view -> view.getAll(keys));
    return measureMaxUsedBytes();
  }

  /** Fails if a reader reports a full memory meanwhile. */
  private long measureMaxUsedBytes() {
    long maxUsedBytes = 0;
    for (int count = 0; count < 300; count++) {
      cluster.runFor(Duration.ofMillis(10));
      for (SimulatedNode reader : readers) {
        maxUsedBytes = Math.max(maxUsedBytes, reader.getMetric("reader_used_bytes"));
        assertThat(reader.getHealth().reader().isMemoryFull()).isFalse();
      }
    }
    return maxUsedBytes;
  }

  private void putRecords() {
    cluster.waitForResult(
        client.commitConditionally(
            OPTIONS, List.of(), writes -> keys.forEach(key -> writes.put(key, new byte[1]))));
  }

  /** Only the memory causes checkpoints. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    return spec.withSettings(
        spec.settings()
            .withCheckpoints(CheckpointSettings.DEFAULT)
            .withReaderMemoryLimit(LIMIT_BYTES));
  }
}
