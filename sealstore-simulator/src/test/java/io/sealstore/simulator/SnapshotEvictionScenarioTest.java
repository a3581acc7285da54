package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction stays open for a few seconds, while other clients write other partitions. */
class SnapshotEvictionScenarioTest {
  private static final int RECORD_COUNT = 100;
  private static final int RECORD_BYTES = 40_000;
  private static final long FITTING_LIMIT_BYTES = 4_220_000;

  @Test
  void keepsSnapshotBelowMemoryLimit() {
    assertThat(readAfterInserts(/* limitBytes= */ 10L * RECORD_COUNT * RECORD_BYTES)).isEmpty();
  }

  @Test
  void keepsSnapshotAtMemoryLimit() {
    assertThat(readAfterInserts(/* limitBytes= */ RECORD_COUNT * RECORD_BYTES / 4)).isEmpty();
  }

  /** The data ends at 97% of the limit. */
  @Test
  void keepsSnapshotWhileOverwrittenPartitionsFit() {
    assertThat(readAfterWrites(FITTING_LIMIT_BYTES, /* overwritesRecords= */ true)).isEmpty();
  }

  /** The deleted records have 4% of the limit. */
  @Test
  void keepsSnapshotAfterFewDeletesAtMemoryLimit() {
    readAfterDeletes(/* deleteCount= */ 1);
  }

  @Test
  @ExpectedToFail(value = "eviction-shortens-snapshots", withExceptions = CompletionException.class)
  void keepsSnapshotAfterManyDeletesAtMemoryLimit() {
    readAfterDeletes(/* deleteCount= */ 6);
  }

  private static void readAfterDeletes(int deleteCount) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0).withProductionSizes();
    long limitBytes = RECORD_COUNT * RECORD_BYTES / 4;
    try (var cluster =
        SimulatedCluster.startCluster(
            1, spec.withSettings(spec.settings().withReaderMemoryLimit(limitBytes)))) {
      var client = new ScenarioClient(cluster);
      insertRecords(cluster, client, /* fromIndex= */ 0);
      AsyncTransaction transaction =
          client
              .getApi()
              .beginTransaction(TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)));
      cluster.waitForResult(transaction.get(Key.of("seats", "a")));

      cluster.waitForResult(
          client
              .getApi()
              .commitConditionally(
                  TransactionOptions.DEFAULT,
                  List.of(),
                  writes ->
                      IntStream.range(0, deleteCount)
                          .forEach(index ->
                              writes.delete(Key.of(ScenarioClient.TABLE, "record-" + index)))));
      insertRecords(cluster, client, /* fromIndex= */ RECORD_COUNT);

      assertThat(cluster.waitForResult(transaction.get(Key.of("seats", "b")))).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(value = "eviction-shortens-snapshots", withExceptions = AssertionError.class)
  void keepsSnapshotWhileOverwrittenPartitionsExceedMemory() {
    assertThat(readAfterWrites(RECORD_COUNT * RECORD_BYTES / 4, /* overwritesRecords= */ true))
        .isEmpty();
  }

  /** The only overwritten partition has one byte. */
  @Test
  void keepsSnapshotAfterOneOverwriteDuringBulkLoad() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0).withProductionSizes();
    long limitBytes = RECORD_COUNT * RECORD_BYTES / 4;
    try (var cluster =
        SimulatedCluster.startCluster(
            1, spec.withSettings(spec.settings().withReaderMemoryLimit(limitBytes)))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(RECORD_COUNT, 1);
      AsyncTransaction transaction =
          client
              .getApi()
              .beginTransaction(TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)));
      cluster.waitForResult(transaction.get(Key.of("seats", "a")));

      client.commitRecord(RECORD_COUNT, 1);
      insertRecords(cluster, client, /* fromIndex= */ 0);

      assertThat(cluster.waitForResult(transaction.get(Key.of("seats", "b")))).isEmpty();
    }
  }

  private static void insertRecords(
      SimulatedCluster cluster, ScenarioClient client, int fromIndex) {
    for (int index = fromIndex; index < fromIndex + RECORD_COUNT / 2; index++) {
      client.commitRecord(index, RECORD_BYTES);
      cluster.runFor(Duration.ofMillis(200));
    }
  }

  private static Optional<NotAppliedException.Reason> readAfterInserts(long limitBytes) {
    return readAfterWrites(limitBytes, /* overwritesRecords= */ false);
  }

  /**
   * Returns the reason for which the transaction's second read fails. The overwritten values are
   * tiny, so they end no snapshot.
   */
  private static Optional<NotAppliedException.Reason> readAfterWrites(
      long limitBytes, boolean overwritesRecords) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0).withProductionSizes();
    try (var cluster =
        SimulatedCluster.startCluster(
            1, spec.withSettings(spec.settings().withReaderMemoryLimit(limitBytes)))) {
      var client = new ScenarioClient(cluster);
      for (int index = overwritesRecords ? 0 : RECORD_COUNT; index <= RECORD_COUNT; index++) {
        client.commitRecord(index, 1);
      }
      AsyncTransaction transaction =
          client
              .getApi()
              .beginTransaction(TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)));
      cluster.waitForResult(transaction.get(Key.of("seats", "a")));
      Duration age = Duration.ZERO;
      for (int index = 0; index < RECORD_COUNT; index++) {
        age = age.plus(client.commitRecord(index, RECORD_BYTES)).plusMillis(50);
        cluster.runFor(Duration.ofMillis(50));
      }
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(age).isLessThan(Duration.ofSeconds(28));
      try {
        cluster.waitForResult(transaction.get(Key.of("seats", "b")));
        return Optional.empty();
      } catch (CompletionException e) {
        return Optional.of(((NotAppliedException) e.getCause()).getReason());
      }
    }
  }
}
