package io.sealstore.client.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * The records of idempotency keys. A transaction reads and writes its record like any other, so two
 * with the same key conflict, and the record's version is the position of the one that committed.
 * The value is a format version and the client's wall-clock time of the commit. The records lie in
 * a fixed set of partitions, so that a sweep finds them without visiting other tables.
 */
public final class IdempotencyRecords {
  private record SweptPage(int deletedCount, Optional<ScanQuery> nextQuery) {}

  private static final String TABLE_NAME = "idempotency";
  private static final int PARTITION_COUNT = 256;
  private static final byte FORMAT_VERSION = 1;
  private static final int VALUE_BYTES = 1 + Long.BYTES;
  private static final int PAGE_SIZE = 500;
  private static final TransactionOptions SWEEP_OPTIONS =
      TransactionOptions.DEFAULT.withPriority(Priority.LOW);

  private IdempotencyRecords() {}

  /**
   * Deletes the records that were written more than the retention time before {@code
   * wallClockMillis}, and returns their number. Concurrent and interrupted sweeps are harmless.
   */
  public static CompletableFuture<Long> deleteExpiredRecords(
      AsyncSealstoreClient client, long wallClockMillis) {
    long cutoffMillis = wallClockMillis - TransactionOptions.IDEMPOTENCY_KEY_RETENTION.toMillis();
    CompletableFuture<Long> deletedCount = completedFuture(0L);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      // A failure ends the sweep, so with a fixed start the last partitions could grow forever.
      int partition = Math.floorMod(wallClockMillis + index, PARTITION_COUNT);
      ScanQuery query =
          ScanQuery.ofPartition(createKey(partition, new byte[0])).withLimit(PAGE_SIZE);
      deletedCount =
          deletedCount.thenCompose(count -> sweepRange(client, query, cutoffMillis, count));
    }
    return deletedCount;
  }

  static Key createKey(String idempotencyKey) {
    byte[] sortKey = idempotencyKey.getBytes(UTF_8);
    var checksum = new CRC32C();
    checksum.update(sortKey);
    return createKey((int) (checksum.getValue() % PARTITION_COUNT), sortKey);
  }

  static void putRecord(WriteOperations writes, String idempotencyKey, long wallClockMillis) {
    byte[] value =
        ByteBuffer.allocate(VALUE_BYTES).put(FORMAT_VERSION).putLong(wallClockMillis).array();
    writes.put(createKey(idempotencyKey), value);
  }

  private static Key createKey(int partition, byte[] sortKey) {
    return Key.ofSystemTable(TABLE_NAME, Integer.toString(partition).getBytes(UTF_8), sortKey);
  }

  /** Returns {@code previousCount} plus the number of deleted records. */
  private static CompletableFuture<Long> sweepRange(
      AsyncSealstoreClient client, ScanQuery query, long cutoffMillis, long previousCount) {
    return client
        .<SweptPage>runTransaction(
            SWEEP_OPTIONS,
            tx ->
                tx.getSnapshotView()
                    .scan(query)
                    .thenCompose(page -> sweepPage(tx, page, cutoffMillis)))
        .thenCompose(result -> {
          long deletedCount = previousCount + result.value().deletedCount();
          return result
              .value()
              .nextQuery()
              .map(nextQuery -> sweepRange(client, nextQuery, cutoffMillis, deletedCount))
              .orElse(completedFuture(deletedCount));
        });
  }

  /**
   * The scan adds no conflict, so new keys do not abort the sweep. The expired keys are read again
   * with one, because another sweep may delete a key that a new transaction then uses.
   */
  private static CompletableFuture<SweptPage> sweepPage(
      AsyncTransaction tx, ScanPage page, long cutoffMillis) {
    List<Key> expiredKeys =
        page.records().stream()
            .filter(record -> isExpired(record.value(), cutoffMillis))
            .map(VersionedRecord::key)
            .toList();
    return tx.getAll(expiredKeys)
        .thenApply(values -> {
          expiredKeys.forEach(tx::delete);
          return new SweptPage(expiredKeys.size(), page.nextQuery());
        });
  }

  private static boolean isExpired(byte[] value, long cutoffMillis) {
    return value.length == VALUE_BYTES
        && value[0] == FORMAT_VERSION
        && ByteBuffer.wrap(value).getLong(1) < cutoffMillis;
  }
}
