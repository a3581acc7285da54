package io.sealstore.bench.api;

import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** A table of numbered records in partitions of equal size. A value starts with its number. */
record DataSet(String table, int recordCount, int partitionSize, int valueBytes) {
  private static final int LOADER_COUNT = 16;
  private static final int MAX_BATCH_RECORDS = 1000;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** A prime above any record count, so that multiplying by it permutes the indexes. */
  private static final long PERMUTATION_FACTOR = 2_654_435_761L;

  Key createKey(int index) {
    return Key.of(table, encodeIndex(index / partitionSize), encodeIndex(index));
  }

  List<Key> createKeys(int firstIndex, int keyCount) {
    return IntStream.range(firstIndex, firstIndex + keyCount).mapToObj(this::createKey).toList();
  }

  byte[] createValue(Key key) {
    return Arrays.copyOf(key.getSortKeyBytes(), valueBytes);
  }

  void checkValue(Key key, Optional<byte[]> value) {
    if (value.filter(bytes -> bytes.length == valueBytes).map(DataSet::decodeIndex).orElse(-1)
        != decodeIndex(key.getSortKeyBytes())) {
      throw new IllegalStateException(
          "table=%s has a wrong value at index=%d"
              .formatted(table, decodeIndex(key.getSortKeyBytes())));
    }
  }

  /** Writes all records with concurrent transactions, and reports that to {@code timer}. */
  void loadRecords(SealstoreClient client, boolean isShuffled, CallTimer timer) {
    IntUnaryOperator order =
        isShuffled ? index -> (int) (index * PERMUTATION_FACTOR % recordCount) : index -> index;
    var nextIndex = new AtomicInteger();
    Histogram latencies = CallTimer.createHistogram();
    long startNanos = System.nanoTime();
    try (var executor = Executors.newFixedThreadPool(LOADER_COUNT)) {
      IntStream.range(0, LOADER_COUNT)
          .mapToObj(_ ->
              CompletableFuture.runAsync(
                  () -> loadBatches(client, order, nextIndex, latencies), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    timer.addTiming(
        "load %s, %s".formatted(table, isShuffled ? "shuffled" : "ascending"),
        latencies,
        recordCount * 1e9 / (System.nanoTime() - startNanos));
  }

  private void loadBatches(
      SealstoreClient client,
      IntUnaryOperator order,
      AtomicInteger nextIndex,
      Histogram latencies) {
    int batchSize = Math.min(MAX_BATCH_RECORDS, MAX_BATCH_BYTES / valueBytes);
    for (int first = nextIndex.getAndAdd(batchSize);
        first < recordCount;
        first = nextIndex.getAndAdd(batchSize)) {
      List<Key> keys =
          IntStream.range(first, Math.min(recordCount, first + batchSize))
              .map(order)
              .mapToObj(this::createKey)
              .toList();
      CallTimer.recordCall(latencies, () -> putRecords(client, keys));
    }
  }

  void putRecords(SealstoreClient client, List<Key> keys) {
    client.runTransaction(transaction -> {
      keys.forEach(key -> transaction.put(key, createValue(key)));
      return true;
    });
  }

  private static byte[] encodeIndex(int index) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
  }

  private static int decodeIndex(byte[] bytes) {
    return ByteBuffer.wrap(bytes).getInt();
  }
}
