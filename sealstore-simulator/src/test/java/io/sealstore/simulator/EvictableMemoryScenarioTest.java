package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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
    var _ = putRecords();

    assertThat(measureMaxUsedBytes()).isGreaterThan(LIMIT_BYTES);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(readers).allMatch(node -> node.getMetric("reader_used_bytes") < LIMIT_BYTES);
  }

  @Test
  void boundsMemoryOfHeldRead() {
    evictRecords(/* fileDelay= */ Duration.ofMillis(30));
    var read = client.runReadOnly(OPTIONS, view -> view.getAll(keys));

    assertThat(measureMaxUsedBytes()).isLessThan(LIMIT_BYTES);
    assertThat(cluster.waitForResult(read).value()).allMatch(Optional::isPresent);
  }

  @Test
  void boundsMemoryOfHeldComparison() {
    long version = evictRecords(/* fileDelay= */ Duration.ofMillis(5));
    Map<Key, Long> versions = new LinkedHashMap<>();
    keys.forEach(key -> versions.put(key, version));
    var commit =
        client.commitConditionally(OPTIONS, versions, writes -> writes.delete(keys.getFirst()));

    assertThat(measureMaxUsedBytes()).isLessThan(LIMIT_BYTES);
    cluster.waitForResult(commit);
  }

  /** The reader sees no manifest, so it stays above its limit. */
  @Test
  void acceptsPutsWhileReaderThatLacksMemoryIsCutOffFromLog() {
    SimulatedNode reader = readers.getLast();
    MessageRule heldDigests = cluster.holdMessages(DigestReply.class);
    var _ = putRecords();
    cluster.waitUntil(
        () -> reader.getMetric("reader_used_bytes") > 2 * LIMIT_BYTES, Duration.ofSeconds(1));
    List<String> storageIds = cluster.getSpec().topology().getNodeIds(Role.STORAGE);
    var _ = cluster.getNetwork().blockLinks(storageIds, List.of(reader.getId()));
    heldDigests.releaseMessages();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(reader.getMetric("reader_used_bytes")).isGreaterThan(LIMIT_BYTES * 9 / 8);
    cluster.waitForResult(putRecord(Key.of("seats", "a"), 1));
  }

  /** A reader writes no checkpoint before it has loaded its shard. */
  @Test
  void refusesPutsAsOverloadWhileLoadingReadersLackMemory() {
    var _ = putRecords();
    cluster.runFor(Duration.ofSeconds(10));
    MessageRule delayedData = cluster.holdMessages(FileData.class);
    delayedData.setDelay(Duration.ofMillis(200).toNanos());
    readers.forEach(SimulatedNode::kill);
    readers.forEach(SimulatedNode::start);
    cluster.waitUntil(
        () -> readers.stream().allMatch(node -> node.getHealth().reader().isReaderServing()),
        Duration.ofSeconds(10));
    Key partition = Key.of("seats", "section");
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, 0);
    var read = new ShardRead(1, new ReadRequest(1, Priority.NORMAL, selector, List.of(partition)));
    readers.forEach(node -> cluster.getOperator().sendRequest(node.getId(), _ -> read));
    cluster.runFor(Duration.ofMillis(500));
    delayedData.releaseMessages();
    MessageRule heldData = cluster.holdMessages(FileData.class);

    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 40; index++) {
                cluster.waitForResult(putRecord(partition.withSortKey(new byte[index]), 4000));
                cluster.runFor(Duration.ofMillis(100));
              }
            })
        .hasMessageContaining("the checkpoint that frees them is behind");

    assertThat(readers).allMatch(node -> node.getMetric("reader_loading") == 1);
    assertThat(measureMaxUsedBytes()).isBetween(LIMIT_BYTES, LIMIT_BYTES * 5 / 4);
    heldData.releaseMessages();
    cluster.pollUntil(
        "the readers have loaded",
        () -> readers.stream().allMatch(node -> node.getMetric("reader_loading") == 0));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.waitForResult(putRecord(partition, 1));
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

  /** Returns their version. */
  private long evictRecords(Duration fileDelay) {
    long version = putRecords();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.holdMessages(FileData.class).setDelay(fileDelay.toNanos());
    return version;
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

  private long putRecords() {
    return cluster
        .waitForResult(
            client.commitConditionally(
                OPTIONS, List.of(), writes -> keys.forEach(key -> writes.put(key, new byte[1]))))
        .position()
        .value();
  }

  private CompletableFuture<?> putRecord(Key key, int valueBytes) {
    return client.commitConditionally(
        OPTIONS.withTimeout(Duration.ofSeconds(2)),
        List.of(),
        writes -> writes.put(key, new byte[valueBytes]));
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
