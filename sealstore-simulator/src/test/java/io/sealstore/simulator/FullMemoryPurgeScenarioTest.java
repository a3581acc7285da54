package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Records expire in evicted partitions while unevictable data exceeds the readers' limit. */
class FullMemoryPurgeScenarioTest {
  private static final long LIMIT_BYTES = 100_000;
  private static final Duration LIFETIME = Duration.ofSeconds(60);

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);

  @Test
  void acceptsPutsAfterExpiryOfPartitionsWhoseHashesFillMemory() {
    for (int round = 0; !isAnyReaderFull(); round++) {
      assertThat(round).isLessThan(100);
      putExpiringRecords(/* fromIndex= */ 100 * round, /* count= */ 100);
      cluster.runFor(Duration.ofMillis(500));
    }

    waitUntilRecordCount(0);

    cluster.pollUntil("no reader is full", () -> readers.stream().noneMatch(this::isFull));
    commitWrites(writes -> writes.put(Key.of("holds", "new"), new byte[1]));
  }

  /** The purges leave the other records of their partitions, which only a checkpoint frees. */
  @Test
  void purgesWithinBoundedMemoryBesideLargePartition() {
    int partitionCount = 300;
    putExpiringRecords(/* fromIndex= */ 0, partitionCount);
    for (int index = 0; index < partitionCount; index++) {
      Key key = Key.of("holds", "section-" + index, "seat");
      commitWrites(writes -> writes.put(key, new byte[1000]));
      cluster.runFor(Duration.ofMillis(20));
    }
    int rowCount = 0;
    while (!isAnyReaderFull()) {
      assertThat(rowCount).isLessThan(100);
      Key key = Key.of("orders", "large", "row-" + rowCount++);
      commitWrites(writes -> writes.put(key, new byte[4000]));
      cluster.runFor(Duration.ofSeconds(1));
    }
    long startBytes = getMaxUsedBytes();

    long maxUsedBytes = waitUntilRecordCount(partitionCount + rowCount);

    assertThat(maxUsedBytes - startBytes).isLessThan(LIMIT_BYTES / 2);
  }

  /** Returns the most memory that a reader has used meanwhile. */
  private long waitUntilRecordCount(long expectedCount) {
    long maxUsedBytes = 0;
    for (int count = 0; count < 100 * 2 * LIFETIME.toSeconds(); count++) {
      cluster.runFor(Duration.ofMillis(10));
      maxUsedBytes = Math.max(maxUsedBytes, getMaxUsedBytes());
    }
    assertThat(readers)
        .extracting(node -> node.getMetric("reader_records"))
        .containsOnly(expectedCount);
    return maxUsedBytes;
  }

  private long getMaxUsedBytes() {
    return readers.stream().mapToLong(node -> node.getMetric("reader_used_bytes")).max().orElse(0);
  }

  private boolean isAnyReaderFull() {
    return readers.stream().anyMatch(this::isFull);
  }

  private boolean isFull(SimulatedNode reader) {
    return reader.getHealth().reader().isMemoryFull();
  }

  private void putExpiringRecords(int fromIndex, int count) {
    commitWrites(writes ->
        IntStream.range(fromIndex, fromIndex + count)
            .mapToObj(index -> Key.of("holds", "section-" + index, "hold"))
            .forEach(key -> writes.put(key, new byte[1], LIFETIME)));
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(
        client.commitConditionally(TransactionOptions.DEFAULT, List.of(), writer));
  }

  /** Only the memory causes checkpoints. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    return FullMemoryScenarioTest.withoutEviction(
        spec.withSettings(spec.settings().withCheckpoints(CheckpointSettings.DEFAULT)),
        LIMIT_BYTES);
  }
}
