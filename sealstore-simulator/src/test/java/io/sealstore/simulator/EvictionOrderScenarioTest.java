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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The data is twice the readers' memory, but the partitions in use fit. */
class EvictionOrderScenarioTest {
  private static final int RECORD_COUNT = 400;
  private static final int VALUE_BYTES = 20_000;
  private static final long LIMIT_BYTES = RECORD_COUNT * VALUE_BYTES / 2;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @BeforeEach
  void putRecords() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      Key key = createKey(index);
      commitWrites(writes -> writes.put(key, new byte[VALUE_BYTES]));
      cluster.runFor(Duration.ofMillis(20));
    }
    cluster.runFor(Duration.ofSeconds(60));
  }

  @Test
  void keepsRepeatedlyReadPartitionsBesideColdReads() {
    cluster.getNodes(Role.READER).getLast().kill();
    int hotCount = 20;
    int coldCount = 4;
    for (int round = 0; round < 3; round++) {
      readRecords(0, hotCount);
    }

    long hotLookupCount = 0;
    for (int index = hotCount; index < RECORD_COUNT; index += coldCount) {
      readRecords(index, index + coldCount);
      cluster.runFor(Duration.ofMillis(10));
      long lookupCount = countLookups();
      readRecords(0, hotCount);
      hotLookupCount += countLookups() - lookupCount;
    }

    assertThat(countLookups()).isGreaterThan(RECORD_COUNT / 2);
    assertThat(hotLookupCount).isZero();
  }

  /** Each hold is deleted after 10 s, and the tombstones of as many would fill the memory. */
  @Test
  void discardsTombstonesBeforeRecentInserts() {
    int liveCount = 95;
    SimulatedNode reader = cluster.getNodes(Role.READER).getFirst();
    for (int index = RECORD_COUNT; index < 2 * RECORD_COUNT; index++) {
      Key newKey = createKey(index);
      Key oldKey = createKey(index - liveCount);
      boolean isOldHold = index >= RECORD_COUNT + liveCount;
      commitWrites(writes -> {
        writes.put(newKey, new byte[VALUE_BYTES]);
        if (isOldHold) {
          writes.delete(oldKey);
        }
      });
      cluster.runFor(Duration.ofMillis(100));
    }

    // The slices of full files briefly fill the memory, which evicts a few holds.
    assertThat(countLookups()).isLessThan(RECORD_COUNT / 10);
    assertThat(reader.getMetric("reader_used_bytes")).isLessThan(LIMIT_BYTES * 95 / 100);
  }

  private void readRecords(int fromIndex, int toIndex) {
    List<Key> keys =
        IntStream.range(fromIndex, toIndex).mapToObj(index -> createKey(index)).toList();
    cluster.waitForResult(client.runReadOnly(OPTIONS, view -> view.getAll(keys)));
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(client.commitConditionally(OPTIONS, List.of(), writer));
  }

  private long countLookups() {
    return cluster.getNodes(Role.READER).stream()
        .mapToLong(node -> node.getCounter("reader_file_lookups"))
        .sum();
  }

  private static Key createKey(int index) {
    return Key.of("holds", Integer.toString(index));
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0).withProductionSizes();
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ LIMIT_BYTES / 8,
            /* maxReplayBytes= */ LIMIT_BYTES / 4,
            defaults.stepBytes(),
            defaults.minBytesPerSecond(),
            defaults.takeoverDelayNanos(),
            defaults.minTrimDelayNanos());
    return spec.withSettings(
        spec.settings().withCheckpoints(checkpoints).withReaderMemoryLimit(LIMIT_BYTES));
  }
}
