package io.sealstore.transaction.checkpoint;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.reader.ReaderSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures the processor time of a reader's checkpoint and restore, with the log in memory. Three
 * quarters of the records are seats in partitions of 500, and the others have a partition each.
 */
final class RestoreBenchmark {
  private static final int RECORD_COUNT = 2_000_000;
  private static final int PARTITION_SIZE = 500;
  private static final int RUN_COUNT = 5;
  private static final String READER_ID = ReaderCluster.getReaderId(0, 0);

  private RestoreBenchmark() {}

  static void main() {
    try (var cluster = new ReaderCluster(ReaderSettings.DEFAULT)) {
      for (int index = 0; index < RECORD_COUNT / PARTITION_SIZE; index++) {
        cluster.appendBatch(List.of(createRecord(index)));
      }
      cluster.startReaders(1, 1);
      cluster.assertReadersEqualReference();
      for (int run = 0; run < RUN_COUNT; run++) {
        long startNanos = System.nanoTime();
        cluster.requestCheckpoint(READER_ID);
        long checkpointNanos = System.nanoTime() - startNanos;
        cluster.startReaders(1, 1);
        startNanos = System.nanoTime();
        cluster.assertReadersEqualReference();
        System.out.printf(
            "checkpointBytes=%d, write=%.2fM records/s, restore=%.2fM records/s%n",
            cluster.sumReaderMetrics("checkpoint_bytes"),
            RECORD_COUNT * 1e3 / checkpointNanos,
            RECORD_COUNT * 1e3 / (System.nanoTime() - startNanos));
      }
    }
  }

  private static TransactionRecord createRecord(int index) {
    List<Mutation> mutations = new ArrayList<>();
    for (int row = 0; row < PARTITION_SIZE; row++) {
      mutations.add(
          index % 4 == 0
              ? Mutation.ofPut(Key.of("hold", index + "-" + row), new byte[112])
              : Mutation.ofPut(Key.of("seat", "section-" + index, "seat-" + row), new byte[64]));
    }
    long snapshot = Position.getSnapshotAt(index);
    return new TransactionRecord(
        new TransactionId(1, 0, index + 1),
        snapshot,
        snapshot,
        ReadSet.EMPTY,
        mutations,
        List.of());
  }
}
