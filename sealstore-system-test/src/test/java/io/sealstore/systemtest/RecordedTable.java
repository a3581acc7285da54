package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.systemtest.FormatSample.StoredValue;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** Writes random puts and deletes to one table, and compares a cluster with what was committed. */
final class RecordedTable {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(ProcessCluster.TIMEOUT);
  private static final Key COUNTER_KEY = Key.of(FormatSample.TABLE, "commit-count");
  private static final int PARTITION_COUNT = 500;
  private static final int SORT_KEY_COUNT = 8;
  private static final int WRITES_PER_COMMIT = 50;

  private final Random random;
  private final int maxValueBytes;
  private final Map<String, StoredValue> records = new TreeMap<>();
  private long commitCount;

  RecordedTable(long seed, int maxValueBytes) {
    this.random = new Random(seed);
    this.maxValueBytes = maxValueBytes;
  }

  /** A quarter of the writes are deletes. */
  void writeCommits(ProcessCluster cluster, int count) {
    try (var client = cluster.connectClient()) {
      for (int index = 0; index < count; index++) {
        Map<Key, Optional<byte[]>> values = createValues();
        long version =
            client
                .runTransaction(
                    OPTIONS,
                    transaction -> {
                      values.forEach((key, value) ->
                          value.ifPresentOrElse(
                              bytes -> transaction.put(key, bytes), () -> transaction.delete(key)));
                      transaction.addToCounter(COUNTER_KEY, 1, 0);
                      return true;
                    })
                .position()
                .value();
        commitCount++;
        values.forEach((key, value) ->
            records.compute(
                FormatSample.formatKey(key),
                (_, _) -> value.map(bytes -> StoredValue.of(bytes, version, null)).orElse(null)));
      }
    }
  }

  void assertContents(ProcessCluster cluster) {
    assertThat(readRecords(cluster).equals(records)).as("the records are those committed").isTrue();
  }

  /** A restore gives every record a new version. */
  void assertRestoredContents(ProcessCluster cluster) {
    assertThat(FormatSample.removeVersions(readRecords(cluster)))
        .isEqualTo(FormatSample.removeVersions(records));
  }

  private Map<String, StoredValue> readRecords(ProcessCluster cluster) {
    try (var client = cluster.connectClient()) {
      assertThat(client.runTransaction(OPTIONS, view -> view.getCounter(COUNTER_KEY)).value())
          .isEqualTo(commitCount);
      return FormatSample.readRecords(client);
    }
  }

  private Map<Key, Optional<byte[]>> createValues() {
    Map<Key, Optional<byte[]>> values = new HashMap<>();
    for (int index = 0; index < WRITES_PER_COMMIT; index++) {
      byte[] value = new byte[random.nextInt(maxValueBytes)];
      random.nextBytes(value);
      values.put(
          Key.of(
              FormatSample.TABLE,
              "partition-" + random.nextInt(PARTITION_COUNT),
              "row-" + random.nextInt(SORT_KEY_COUNT)),
          random.nextInt(4) == 0 ? Optional.empty() : Optional.of(value));
    }
    return values;
  }
}
