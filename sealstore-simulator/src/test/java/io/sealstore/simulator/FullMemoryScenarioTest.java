package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readers whose partitions are too large to be evicted. */
class FullMemoryScenarioTest {
  private static final int VALUE_BYTES = 10_000;
  private static final long LIMIT_BYTES = 35_000;
  private static final Duration POLL_DELAY = Duration.ofMillis(300);
  private static final List<Integer> FULL_SHARD_RECORDS = listRecordIndexes(0);

  @Test
  void refusesPutsIntoFullShardUntilRecordsAreDeleted() {
    try (var cluster = startClusterWithFullShard()) {
      var client = new ScenarioClient(cluster);
      assertPutIsRefused(client);
      var status = cluster.fetchStatus().orElseThrow();
      assertThat(status.isAvailable()).isTrue();
      assertThat(status.problems())
          .singleElement()
          .satisfies(problem ->
              assertThat(problem.cause()).contains("[reader-0, reader-2]", "memory limit"));
      client.commitRecord(listRecordIndexes(1).getFirst(), VALUE_BYTES);

      cluster.waitForResult(
          client
              .getApi()
              .runTransaction(transaction -> {
                transaction.delete(createKey(FULL_SHARD_RECORDS.getFirst()));
                return CompletableFuture.completedFuture(true);
              }));
      cluster.waitUntil(
          () -> !cluster.getNode("reader-0").getHealth().reader().isMemoryFull(),
          Duration.ofSeconds(10));
      cluster.runFor(POLL_DELAY);

      assertThat(cluster.fetchStatus().orElseThrow().problems()).isEmpty();
      client.commitRecord(FULL_SHARD_RECORDS.getLast(), 10);
    }
  }

  @Test
  void movesRecordFromFullShardToAnotherInOneTransaction() {
    try (var cluster = startClusterWithFullShard()) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      List<Key> keys =
          List.of(
              createKey(FULL_SHARD_RECORDS.getFirst()), createKey(listRecordIndexes(1).getFirst()));

      cluster.waitForResult(
          client.commitConditionally(
              TransactionOptions.DEFAULT,
              Map.of(),
              writes -> {
                writes.delete(keys.getFirst());
                writes.put(keys.getLast(), new byte[VALUE_BYTES]);
              }));

      var values = cluster.waitForResult(client.runReadOnly(view -> view.getAll(keys))).value();
      assertThat(values.getFirst()).isEmpty();
      assertThat(values.getLast()).isPresent();
    }
  }

  @Test
  void acceptsDeletesWithIdempotencyKeysOfAnyShard() {
    try (var cluster = startClusterWithFullShard()) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      for (int index = 0; index < 20; index++) {
        cluster.waitForResult(
            client.commitConditionally(
                TransactionOptions.DEFAULT.withIdempotencyKey("delete-" + index),
                Map.of(),
                writes -> writes.delete(Key.of("absent", "record"))));
      }
      assertPutIsRefused(new ScenarioClient(cluster));
    }
  }

  @Test
  void reportsFailedConditionOfDeleteWithIdempotencyKeyOfAnyShard() {
    try (var cluster = startClusterWithFullShard()) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      Key key = Key.of("absent", "record");
      for (int index = 0; index < 20; index++) {
        var result =
            client.commitConditionally(
                TransactionOptions.DEFAULT.withIdempotencyKey("delete-" + index),
                Map.of(key, 1L),
                writes -> writes.delete(key));
        assertThatThrownBy(() -> cluster.waitForResult(result))
            .hasMessageContaining("CONDITION_FAILED");
      }
    }
  }

  @Test
  void answersRepeatOfConditionalCommitAsDuplicateWhileShardIsFull() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0);
    try (var cluster = SimulatedCluster.startCluster(1, withoutEviction(spec, LIMIT_BYTES))) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      Function<String, TransactionResult<?>> commitPayment =
          name ->
              cluster.waitForResult(
                  client.commitConditionally(
                      TransactionOptions.DEFAULT.withIdempotencyKey(name),
                      Map.of(),
                      writes ->
                          writes.put(
                              createKey(FULL_SHARD_RECORDS.getFirst()),
                              new byte[4 * VALUE_BYTES])));
      TransactionResult<?> first = commitPayment.apply("payment-1");
      cluster.runFor(POLL_DELAY);

      assertThatThrownBy(() -> commitPayment.apply("payment-2"))
          .hasMessageContaining("MEMORY_FULL");
      TransactionResult<?> repeat = commitPayment.apply("payment-1");

      assertThat(repeat.isDuplicate()).isTrue();
      assertThat(repeat.position()).isEqualTo(first.position());
    }
  }

  @Test
  void restoresAndServesRecordsAboveLimit() {
    try (var cluster = startClusterWithFullShard()) {
      var readers = List.of(cluster.getNode("reader-0"), cluster.getNode("reader-2"));
      readers.forEach(SimulatedNode::kill);
      readers.forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(3));

      var client = new ScenarioClient(cluster);
      for (int index : FULL_SHARD_RECORDS.subList(0, 4)) {
        var result = client.getApi().runReadOnly(view -> view.get(createKey(index)));
        assertThat(cluster.waitForResult(result).value()).isPresent();
      }
      assertPutIsRefused(client);
    }
  }

  @Test
  void acceptsPutsWhileRestartedReaderHasReplayedOldDeletes() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0);
    NodeSettings base = spec.settings();
    ReaderSettings reader =
        ReaderSettings.DEFAULT
            .withReplayFormat(base.reader().replayFormat())
            .withMemoryLimit(1 << 20);
    var settings = new NodeSettings(base.layout(), base.storage(), reader, base.gateway());
    try (var cluster = SimulatedCluster.startCluster(1, spec.withSettings(settings))) {
      var client = new ScenarioClient(cluster);
      List<Integer> deletedIndexes = FULL_SHARD_RECORDS.subList(0, 4);
      deletedIndexes.forEach(index -> client.commitRecord(index, 100_000));
      cluster.waitForResult(
          client
              .getApi()
              .commitConditionally(
                  TransactionOptions.DEFAULT,
                  Map.of(),
                  writes -> deletedIndexes.forEach(index -> writes.delete(createKey(index)))));
      cluster.runFor(Duration.ofSeconds(61));
      FULL_SHARD_RECORDS.subList(4, 11).forEach(index -> client.commitRecord(index, 100_000));

      SimulatedNode restarted = cluster.getNode("reader-0");
      restarted.kill();
      restarted.start();
      for (int count = 0; count < 200; count++) {
        client.commitRecord(FULL_SHARD_RECORDS.getFirst(), 1);
        cluster.runFor(Duration.ofMillis(10));
      }
      assertThat(restarted.getHealth().reader().isReaderServing()).isTrue();
    }
  }

  @Test
  void stopsReaderWhoseRecordsExceedItsMachineUntilSmallerCheckpoint() {
    var maxMemoryBytes = new AtomicLong(Long.MAX_VALUE);
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0);
    NodeSettings base = spec.settings();
    ReaderSettings reader =
        base.reader()
            .withMemory(
                base.reader().store().withMaxMemory(() -> maxMemoryBytes.getAndSet(Long.MAX_VALUE)),
                Long.MAX_VALUE);
    var settings = new NodeSettings(base.layout(), base.storage(), reader, base.gateway());
    try (var cluster = SimulatedCluster.startCluster(1, spec.withSettings(settings))) {
      var client = new ScenarioClient(cluster);
      IntStream.range(0, 30).forEach(index -> client.commitRecord(index, VALUE_BYTES));

      // Only the next reader that checks its memory sees this value.
      maxMemoryBytes.set(VALUE_BYTES);
      cluster.runFor(Duration.ofSeconds(5));
      List<SimulatedNode> stopped =
          cluster.getNodes(Role.READER).stream()
              .filter(node -> !node.getHealth().reader().isReaderServing())
              .toList();
      assertThat(stopped).hasSize(1);
      assertThat(stopped.getFirst().getMetric("reader_records")).isZero();
      assertThat(cluster.fetchStatus().orElseThrow().problems())
          .anySatisfy(problem ->
              assertThat(problem.cause()).contains(stopped.getFirst().getId(), "memory"));

      IntStream.range(0, 300).forEach(index -> client.commitRecord(index % 30, VALUE_BYTES));
      cluster.waitUntil(
          () -> stopped.getFirst().getHealth().reader().isReaderServing(), Duration.ofSeconds(70));
    }
  }

  @Test
  void refusesNewCountersAndReportsItUntilCountersReturnToZero() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0);
    NodeSettings base = spec.settings();
    var settings =
        new NodeSettings(
            base.layout(), base.storage(), base.reader().withCounterLimit(5000), base.gateway());
    try (var cluster = SimulatedCluster.startCluster(1, spec.withSettings(settings))) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      Key customer = Key.of("limit", "c".repeat(1000));
      Key newCustomer = Key.of("limit", "new");
      List<Key> counters =
          IntStream.range(0, 5).mapToObj(index -> customer.withSortKey(new byte[index])).toList();
      addToCounters(cluster, client, counters, 1);
      cluster.runFor(POLL_DELAY);

      assertThatThrownBy(() -> addToCounters(cluster, client, List.of(newCustomer), 1))
          .hasMessageContaining("reason=MEMORY_FULL, key=" + newCustomer);
      assertThat(cluster.fetchStatus().orElseThrow().problems())
          .singleElement()
          .satisfies(problem -> assertThat(problem.remedy()).contains("counters"));
      addToCounters(cluster, client, counters, 1);
      addToCounters(cluster, client, counters, -2);
      cluster.runFor(POLL_DELAY);
      assertThat(cluster.fetchStatus().orElseThrow().problems()).isEmpty();
      addToCounters(cluster, client, List.of(newCustomer), 1);
    }
  }

  @Test
  void runsFunctionWithoutWritesWithIdempotencyKeyOfAnyShard() {
    try (var cluster = startClusterWithFullShard()) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      for (int index = 0; index < 20; index++) {
        var result =
            client.runTransaction(
                TransactionOptions.DEFAULT.withIdempotencyKey("read-" + index),
                _ -> CompletableFuture.completedFuture(true));
        assertThat(cluster.waitForResult(result).value()).isTrue();
      }
    }
  }

  private static void addToCounters(
      SimulatedCluster cluster, AsyncSealstoreClient client, List<Key> names, long delta) {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> names.forEach(name -> writes.addToCounter(name, delta, 0))));
  }

  /** With these steps, a reader keeps every partition of over 8 KiB in memory. */
  static ClusterSpec withoutEviction(ClusterSpec spec, long limitBytes) {
    CheckpointSettings base = spec.settings().reader().checkpoints();
    var checkpoints =
        new CheckpointSettings(
            base.minLogBytes(),
            base.maxReplayBytes(),
            /* stepBytes= */ 128,
            base.minBytesPerSecond(),
            base.takeoverDelayNanos(),
            base.minTrimDelayNanos());
    return spec.withSettings(
        spec.settings().withCheckpoints(checkpoints).withReaderMemoryLimit(limitBytes));
  }

  /** The fourth record exceeds the limit, and commits because it was admitted below the limit. */
  private static SimulatedCluster startClusterWithFullShard() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0);
    var cluster = SimulatedCluster.startCluster(1, withoutEviction(spec, LIMIT_BYTES));
    var client = new ScenarioClient(cluster);
    FULL_SHARD_RECORDS.subList(0, 4).forEach(index -> client.commitRecord(index, VALUE_BYTES));
    cluster.runFor(POLL_DELAY);
    return cluster;
  }

  private static void assertPutIsRefused(ScenarioClient client) {
    assertThatThrownBy(() -> client.commitRecord(FULL_SHARD_RECORDS.getLast(), 10))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            failure ->
                assertThat(failure.getReason()).isEqualTo(NotAppliedException.Reason.MEMORY_FULL))
        .hasMessageContaining("node=reader-");
  }

  private static List<Integer> listRecordIndexes(int shard) {
    BucketRange buckets = BucketRange.ofShard(shard, 2);
    return IntStream.range(0, 30)
        .filter(
            index -> buckets.contains(BucketRange.getBucket(createKey(index).getPartitionHash())))
        .boxed()
        .toList();
  }

  private static Key createKey(int index) {
    return Key.of(ScenarioClient.TABLE, "record-" + index);
  }
}
