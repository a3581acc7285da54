package io.sealstore.bench.isolation;

import io.sealstore.Key;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.ObjIntConsumer;

/** The client of one run of a {@link Disturbance}, with a partition that no other run uses. */
final class DisturbanceData {
  private static final int WRITES_PER_COMMIT = 2000;

  final SealstoreClient client;
  private final double scale;
  private final Key partition = Key.of("isolation", UUID.randomUUID().toString());

  DisturbanceData(SealstoreClient client, double scale) {
    this.client = client;
    this.scale = scale;
  }

  int scaleCount(int count) {
    return Math.max(1, (int) (count * scale));
  }

  /** Keys are in the order of {@code number}, which is not negative. */
  Key createKey(int number) {
    return partition.withSortKey(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }

  ScanQuery createScan(int fromNumber, int toNumber) {
    return ScanQuery.ofPartition(partition)
        .withRange(createKey(fromNumber).getSortKeyBytes(), createKey(toNumber).getSortKeyBytes());
  }

  /** Passes each number below {@code count} to {@code writer}, in several transactions. */
  void writeRecords(int count, ObjIntConsumer<Transaction> writer) {
    for (int next = 0; next < count; next += WRITES_PER_COMMIT) {
      int first = next;
      client.runTransaction(transaction -> {
        for (int number = first; number < Math.min(count, first + WRITES_PER_COMMIT); number++) {
          writer.accept(transaction, number);
        }
        return true;
      });
    }
  }

  void putRecords(int count, int valueBytes) {
    writeRecords(
        count, (transaction, number) -> transaction.put(createKey(number), new byte[valueBytes]));
  }

  static void checkResult(String name, long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException(name + "=" + actual + " differs from expected=" + expected);
    }
  }
}
