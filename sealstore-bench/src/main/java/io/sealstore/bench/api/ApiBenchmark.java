package io.sealstore.bench.api;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ReadTransaction;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;

/** Loads tables named {@code api-*}, and times one blocking client on them. Reads are checked. */
public final class ApiBenchmark {
  private static final List<Integer> VALUE_SIZES = List.of(16, 1000, 100_000);
  private static final List<Integer> KEY_COUNTS = List.of(1, 10, 100, 1000);
  private static final int SMALL_RECORD_COUNT = 1000;
  private static final int DEFAULT_VALUE_BYTES = 100;
  private static final int PAGE_SIZE = 100;
  private static final Duration IDLE_PAUSE = Duration.ofMillis(10);

  private final SealstoreClient client;
  private final int recordCount;
  private final CallTimer timer;
  private final SplittableRandom random = new SplittableRandom(1);

  /**
   * Prepares a run.
   *
   * @param recordCount the size of the large tables and of the largest partition
   * @param filter selects calls by a part of their name; the loading always runs
   * @param duration the measured time for each kind of call
   */
  public ApiBenchmark(
      SealstoreClient client,
      int recordCount,
      Pattern filter,
      Duration duration,
      Consumer<String> progress) {
    if (recordCount <= 0 || recordCount % SMALL_RECORD_COUNT != 0) {
      throw new IllegalArgumentException(
          "records=" + recordCount + " is not a positive multiple of " + SMALL_RECORD_COUNT);
    }
    this.client = client;
    this.recordCount = recordCount;
    this.timer = new CallTimer(filter, duration, progress);
  }

  public List<CallTiming> runBenchmark() {
    for (int partitionSize : List.of(1, SMALL_RECORD_COUNT, recordCount)) {
      var data =
          new DataSet(
              "api-%d-by-%d".formatted(recordCount / partitionSize, partitionSize),
              recordCount,
              partitionSize,
              DEFAULT_VALUE_BYTES);
      data.loadRecords(client, /* isShuffled= */ partitionSize != SMALL_RECORD_COUNT, timer);
      timePartitionSize(data);
    }
    for (int valueBytes : VALUE_SIZES) {
      DataSet data = loadSmallTable(valueBytes);
      KEY_COUNTS.forEach(keyCount -> timeTransactionSize(data, keyCount));
    }
    DataSet data = loadSmallTable(DEFAULT_VALUE_BYTES);
    timeReadVariants(data);
    timeWriteVariants(data);
    new LifecycleBenchmark(client, timer).timeCalls();
    return timer.getTimings();
  }

  private DataSet loadSmallTable(int valueBytes) {
    var data =
        new DataSet(
            "api-" + valueBytes + "-bytes", SMALL_RECORD_COUNT, SMALL_RECORD_COUNT, valueBytes);
    data.loadRecords(client, /* isShuffled= */ false, timer);
    return data;
  }

  private void timePartitionSize(DataSet data) {
    String suffix = ", partitions of " + data.partitionSize();
    timeDistribution(data, suffix + ", uniform", () -> random.nextInt(recordCount));
    // Index i has a probability near 1 / (i + 1): Zipf's law with exponent 1.
    timeDistribution(
        data, suffix + ", skewed", () -> (int) Math.pow(recordCount, random.nextDouble()) - 1);
    timer.timeCalls(
        "scan whole partition" + suffix,
        data.partitionSize(),
        () -> scanRecords(data, ScanQuery.ofPartition(data.createKey(0)), data.partitionSize()));
    timer.timeCalls("scanTable" + suffix, recordCount, () -> scanTable(data));
  }

  private void timeDistribution(DataSet data, String suffix, IntSupplier indexes) {
    timer.timeCalls(
        "get" + suffix, 1, () -> readRecords(data, data.createKeys(indexes.getAsInt(), 1)));
    timer.timeCalls(
        "get and put" + suffix,
        1,
        () -> updateRecords(data, data.createKeys(indexes.getAsInt(), 1)));
    int pageSize = Math.min(PAGE_SIZE, data.partitionSize());
    timer.timeCalls(
        "scan " + pageSize + suffix,
        pageSize,
        () -> {
          Key firstKey = data.createKey(indexes.getAsInt() / pageSize * pageSize);
          ScanQuery query =
              ScanQuery.ofPartition(firstKey).withRange(firstKey.getSortKeyBytes(), new byte[0]);
          scanRecords(data, query.withLimit(pageSize), pageSize);
        });
  }

  private void timeTransactionSize(DataSet data, int keyCount) {
    String suffix = " %d x %d bytes".formatted(keyCount, data.valueBytes());
    List<Key> keys = data.createKeys(0, keyCount);
    ScanQuery query = ScanQuery.ofPartition(keys.getFirst()).withLimit(keyCount);
    timer.timeCalls("getAll" + suffix, keyCount, () -> readRecords(data, keys));
    timer.timeCalls("scan" + suffix, keyCount, () -> scanRecords(data, query, keyCount));
    if ((long) keyCount * data.valueBytes() < Limits.MAX_TRANSACTION_BYTES) {
      timer.timeCalls("put" + suffix, keyCount, () -> data.putRecords(client, keys));
      timer.timeCalls("getAll and put" + suffix, keyCount, () -> updateRecords(data, keys));
    }
  }

  private void timeReadVariants(DataSet data) {
    List<Key> keys = data.createKeys(0, 1);
    TransactionOptions stale = TransactionOptions.DEFAULT.withReadMode(ReadMode.STALE);
    ScanQuery reverse =
        ScanQuery.ofPartition(keys.getFirst()).withReverseOrder().withLimit(PAGE_SIZE);
    timer.timeCalls(
        "get after a pause", 1, ApiBenchmark::waitUntilIdle, () -> readRecords(data, keys));
    timer.timeCalls(
        "get, stale", 1, () -> client.runReadOnly(stale, reads -> checkValues(data, reads, keys)));
    timer.timeCalls("scan 100 in reverse", PAGE_SIZE, () -> scanRecords(data, reverse, PAGE_SIZE));
    timer.timeCalls("scanTable, small table", data.recordCount(), () -> scanTable(data));
    timer.timeCalls(
        "getCounter", 1, () -> client.runReadOnly(reads -> reads.getCounter(keys.getFirst())));
    timer.timeCalls("fetchLatestPosition", 1, client::fetchLatestPosition);
  }

  private void timeWriteVariants(DataSet data) {
    List<Key> keys = data.createKeys(0, 1);
    Key key = keys.getFirst();
    Consumer<Transaction> update = transaction -> updateValues(data, transaction, keys);
    timer.timeCalls(
        "get and put after a pause", 1, ApiBenchmark::waitUntilIdle, () -> runWrite(update));
    timer.timeCalls("addToCounter", 1, () -> runWrite(writes -> writes.addToCounter(key, 1, 0)));
    timer.timeCalls(
        "beginTransaction, get, put and commit",
        1,
        () -> {
          Transaction transaction = client.beginTransaction();
          update.accept(transaction);
          transaction.commit();
        });
    timer.timeCalls(
        "get and put with an idempotency key",
        1,
        () ->
            client.runTransaction(
                TransactionOptions.DEFAULT.withIdempotencyKey(UUID.randomUUID().toString()),
                transaction -> updateValues(data, transaction, keys)));
    timer.timeCalls(
        "scan 100 and put",
        PAGE_SIZE,
        () ->
            runWrite(transaction -> {
              transaction.scan(ScanQuery.ofPartition(key).withLimit(PAGE_SIZE));
              transaction.put(key, data.createValue(key));
            }));
    timeConditionalCommits(data, key);
    timeChangeFeed(data, key);
    timer.timeCalls("delete", 1, () -> runWrite(writes -> writes.delete(key)));
  }

  private void timeConditionalCommits(DataSet data, Key key) {
    var version =
        new AtomicLong(
            client.runReadOnly(reads -> reads.getRecord(key)).value().orElseThrow().version());
    timer.timeCalls(
        "commitConditionally",
        1,
        () ->
            version.set(
                client
                    .commitConditionally(
                        Map.of(key, version.get()),
                        writes -> writes.put(key, data.createValue(key)))
                    .position()
                    .value()));
  }

  private void timeChangeFeed(DataSet data, Key key) {
    ChangeFeed feed = client.openChangeFeed(client.fetchLatestPosition(), Set.of(data.table()));
    timer.timeCalls(
        "put and read it from the change feed",
        1,
        () -> {
          Position position = runWrite(writes -> writes.put(key, data.createValue(key)));
          while (feed.getPosition().value() < position.value()) {
            feed.readPage();
          }
        });
  }

  private Position runWrite(Consumer<Transaction> writer) {
    return client
        .runTransaction(transaction -> {
          writer.accept(transaction);
          return true;
        })
        .position();
  }

  private void readRecords(DataSet data, List<Key> keys) {
    client.runReadOnly(reads -> checkValues(data, reads, keys));
  }

  private void updateRecords(DataSet data, List<Key> keys) {
    client.runTransaction(transaction -> updateValues(data, transaction, keys));
  }

  private void scanRecords(DataSet data, ScanQuery query, int expectedCount) {
    List<VersionedRecord> records =
        client.runReadOnly(reads -> reads.scan(query)).value().records();
    records.forEach(record -> data.checkValue(record.key(), Optional.of(record.value())));
    checkCount(data, records.size(), expectedCount);
  }

  private void scanTable(DataSet data) {
    var count = new AtomicInteger();
    client.scanTable(data.table(), page -> count.addAndGet(page.size()));
    checkCount(data, count.get(), data.recordCount());
  }

  private static void waitUntilIdle() {
    LockSupport.parkNanos(IDLE_PAUSE.toNanos());
  }

  private static boolean checkValues(DataSet data, ReadTransaction reads, List<Key> keys) {
    List<Optional<byte[]>> values = reads.getAll(keys);
    for (int index = 0; index < keys.size(); index++) {
      data.checkValue(keys.get(index), values.get(index));
    }
    return true;
  }

  private static boolean updateValues(DataSet data, Transaction transaction, List<Key> keys) {
    checkValues(data, transaction, keys);
    keys.forEach(key -> transaction.put(key, data.createValue(key)));
    return true;
  }

  private static void checkCount(DataSet data, int actualCount, int expectedCount) {
    if (actualCount != expectedCount) {
      throw new IllegalStateException(
          "a scan of table=%s returned recordCount=%d instead of %d"
              .formatted(data.table(), actualCount, expectedCount));
    }
  }
}
