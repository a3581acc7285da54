package io.sealstore.client.internal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The records of idempotency keys. A transaction reads and writes its record like any other, so two
 * with the same key conflict, and the record's version is the position of the one that committed.
 * The value is a format version and the client's wall-clock time of the commit.
 */
public final class IdempotencyRecords {
  private static final String TABLE_NAME = "idempotency";
  private static final byte FORMAT_VERSION = 1;
  private static final int VALUE_BYTES = 1 + Long.BYTES;
  private static final int MAX_DELETES_PER_TRANSACTION = 500;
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
    long[] deletedCount = {0};
    return client
        .scanTable(
            SWEEP_OPTIONS,
            createKey("").getTable(),
            page ->
                deleteExpiredInPage(client, page, cutoffMillis)
                    .thenAccept(count -> deletedCount[0] += count))
        .thenApply(position -> deletedCount[0]);
  }

  static Key createKey(String idempotencyKey) {
    return Key.ofSystemTable(TABLE_NAME, idempotencyKey.getBytes(UTF_8), new byte[0]);
  }

  static void putRecord(WriteOperations writes, String idempotencyKey, long wallClockMillis) {
    byte[] value =
        ByteBuffer.allocate(VALUE_BYTES).put(FORMAT_VERSION).putLong(wallClockMillis).array();
    writes.put(createKey(idempotencyKey), value);
  }

  private static CompletableFuture<Integer> deleteExpiredInPage(
      AsyncSealstoreClient client, List<VersionedRecord> page, long cutoffMillis) {
    List<Key> expiredKeys =
        page.stream()
            .filter(record -> isExpired(record.value(), cutoffMillis))
            .map(VersionedRecord::key)
            .toList();
    CompletableFuture<Integer> deletedCount = completedFuture(0);
    for (int from = 0; from < expiredKeys.size(); from += MAX_DELETES_PER_TRANSACTION) {
      List<Key> keys =
          expiredKeys.subList(
              from, Math.min(from + MAX_DELETES_PER_TRANSACTION, expiredKeys.size()));
      deletedCount =
          deletedCount.thenCompose(
              sum -> deleteIfExpired(client, keys, cutoffMillis).thenApply(count -> sum + count));
    }
    return deletedCount;
  }

  /** Reads again, because another sweep may have deleted a key that a new transaction then used. */
  private static CompletableFuture<Integer> deleteIfExpired(
      AsyncSealstoreClient client, List<Key> keys, long cutoffMillis) {
    return client
        .<Integer>runTransaction(
            SWEEP_OPTIONS,
            tx ->
                tx.getAll(keys)
                    .thenApply(values -> {
                      List<Key> expiredKeys = new ArrayList<>();
                      for (int index = 0; index < keys.size(); index++) {
                        Optional<byte[]> value = values.get(index);
                        if (value.isPresent() && isExpired(value.get(), cutoffMillis)) {
                          expiredKeys.add(keys.get(index));
                        }
                      }
                      expiredKeys.forEach(tx::delete);
                      return expiredKeys.size();
                    }))
        .thenApply(result -> result.value());
  }

  private static boolean isExpired(byte[] value, long cutoffMillis) {
    return value.length == VALUE_BYTES
        && value[0] == FORMAT_VERSION
        && ByteBuffer.wrap(value).getLong(1) < cutoffMillis;
  }
}
