package io.sealstore.bench.api;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Times expiry, bounded counters, idempotency keys and deletions. {@code scripts/benchmark
 * features} times the calls of the same names through HTTP and Python.
 */
final class LifecycleBenchmark {
  private static final String NAME_PREFIX = "lifecycle: ";
  private static final int PAGE_SIZE = 100;
  private static final int LARGE_RANGE_SIZE = 100_000;
  private static final int BATCH_SIZE = 10_000;
  private static final Duration LIFETIME = Duration.ofMinutes(1);
  private static final byte[] VALUE = new byte[100];

  private final SealstoreClient client;
  private final CallTimer timer;
  private final String runId = UUID.randomUUID().toString();
  private final Key key = Key.of("api-lifecycle", runId);
  private final ScanQuery partition = ScanQuery.ofPartition(key);
  private int requestCount;

  LifecycleBenchmark(SealstoreClient client, CallTimer timer) {
    this.client = client;
    this.timer = timer;
  }

  void timeCalls() {
    timeWrites();
    timeCounters();
    timeIdempotencyKeys();
    timeRangeDelete(PAGE_SIZE);
    timeRangeDelete(LARGE_RANGE_SIZE);
  }

  private void timeWrites() {
    timeCall("put", 1, () -> commitWrites(writes -> writes.put(key, VALUE)));
    timeCall(
        "put if a value matches",
        1,
        () -> commitWrites(writes -> writes.put(key, VALUE)),
        () ->
            client.commitConditionally(
                TransactionOptions.DEFAULT,
                List.of(Precondition.ofValue(key, VALUE)),
                writes -> writes.put(key, VALUE)));
    timeCall(
        "put with a time to live",
        1,
        () -> commitWrites(writes -> writes.put(key, VALUE, LIFETIME)));
    timeCall(
        "put, and read until it has expired",
        1,
        () -> {
          commitWrites(writes -> writes.put(key, VALUE, Duration.ofMillis(1)));
          while (client.runReadOnly(reads -> reads.get(key)).value().isPresent()) {
            Thread.onSpinWait();
          }
        });
  }

  private void timeCounters() {
    commitWrites(writes -> listKeys(0, PAGE_SIZE).forEach(name -> writes.addToCounter(name, 1, 0)));
    Key counter = listKeys(0, 1).getFirst();
    timeCall(
        "add with a maximum",
        1,
        () -> commitWrites(writes -> writes.addToCounter(counter, 1, 0, Integer.MAX_VALUE)));
    timeCall(
        "list 100 counters",
        PAGE_SIZE,
        () ->
            checkResult(
                client
                    .runReadOnly(reads -> reads.scanCounters(partition))
                    .value()
                    .counters()
                    .size(),
                PAGE_SIZE));
  }

  private void timeIdempotencyKeys() {
    Runnable commitNewRequest =
        () -> checkResult(commitRequest(++requestCount).isDuplicate(), false);
    timeCall("put with a key and a result", 1, commitNewRequest);
    timeCall(
        "repeat of a key",
        1,
        commitNewRequest,
        () -> checkResult(commitRequest(requestCount).isDuplicate(), true));
    timeCall(
        "delete a key",
        1,
        commitNewRequest,
        () ->
            checkResult(
                client.deleteIdempotencyKey(TransactionOptions.DEFAULT, runId + requestCount),
                true));
    Runnable deleteKeys = () -> client.deleteIdempotencyKeys(TransactionOptions.DEFAULT, runId);
    timeCall(
        "delete 100 keys by prefix",
        PAGE_SIZE,
        () -> {
          deleteKeys.run();
          IntStream.range(0, PAGE_SIZE).forEach(_ -> commitNewRequest.run());
        },
        () ->
            checkResult(
                client.deleteIdempotencyKeys(TransactionOptions.DEFAULT, runId), (long) PAGE_SIZE));
  }

  private void timeRangeDelete(int recordCount) {
    timeCall(
        "delete a range of " + recordCount,
        recordCount,
        () -> {
          commitWrites(writes -> writes.delete(key));
          for (int start = 0; start < recordCount; start += BATCH_SIZE) {
            List<Key> keys = listKeys(start, Math.min(recordCount, start + BATCH_SIZE));
            commitWrites(writes -> keys.forEach(name -> writes.put(name, VALUE)));
          }
        },
        () ->
            checkResult(
                client.deleteRange(TransactionOptions.DEFAULT, partition), (long) recordCount));
  }

  private TransactionResult<?> commitRequest(int requestIndex) {
    return client.commitConditionally(
        TransactionOptions.DEFAULT.withIdempotencyKey(
            IdempotencyKey.of(runId + requestIndex).withLifetime(LIFETIME)),
        List.of(),
        writes -> {
          writes.put(key, VALUE);
          writes.setStoredResult(VALUE);
        });
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    client.commitConditionally(TransactionOptions.DEFAULT, List.of(), writer);
  }

  private List<Key> listKeys(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> Key.of(key.getTable(), runId, Integer.toString(index)))
        .toList();
  }

  private void timeCall(String name, int recordCount, Runnable call) {
    timer.timeCalls(NAME_PREFIX + name, recordCount, call);
  }

  private void timeCall(String name, int recordCount, Runnable preparation, Runnable call) {
    timer.timeCalls(NAME_PREFIX + name, recordCount, preparation, call);
  }

  private static <T> void checkResult(T actual, T expected) {
    if (!actual.equals(expected)) {
      throw new IllegalStateException("a call returned " + actual + " instead of " + expected);
    }
  }
}
