package io.sealstore.bench.isolation;

import static io.sealstore.bench.isolation.DisturbanceData.checkResult;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Legal but expensive requests of one client. Sizes are those at scale 1. */
public enum Disturbance {
  /** 1,000 open transactions each read a counter that has a million newer versions. */
  OLD_VERSIONS(1000),
  /** Scans with limit 1 of a queue whose first 300,000 records were deleted. */
  QUEUE_HEAD(1000),
  /** Commits of seven values of 1 MB. */
  LARGE_VALUES(2),
  /** Commits of 20,000 records and 7 MB. */
  LARGE_COMMITS(2),
  /** Scans of 100,000 records. */
  LARGE_SCANS(10),
  /** New subscribers of the change feed, which start before 50,000 small records. */
  FEED_PAGES(10),
  /** Commits with conditions on 64 values of 1 MiB. */
  LARGE_CONDITIONS(100),
  /** Transactions that scan 100 ranges and commit after 70,000 writes beside them. */
  OLD_SCANS(1),
  /** Rewrites 40,000 records with ever larger values, and adds one of that size for each 64. */
  VALUE_SIZES(1);

  private static final TransactionOptions LONG_TIMEOUT =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(2));

  final int callsPerSecond;

  Disturbance(int callsPerSecond) {
    this.callsPerSecond = callsPerSecond;
  }

  /** Writes the data, and returns a call that takes its own index and checks its result. */
  IntConsumer prepareCall(DisturbanceData data) {
    return switch (this) {
      case OLD_VERSIONS -> prepareOldVersions(data);
      case QUEUE_HEAD -> prepareQueueHead(data);
      case LARGE_VALUES -> _ -> commitRecords(data, 7, data.scaleCount(1_000_000));
      case LARGE_COMMITS ->
          _ -> commitRecords(data, data.scaleCount(Limits.MAX_TRANSACTION_KEYS), 300);
      case LARGE_SCANS -> prepareLargeScans(data);
      case FEED_PAGES -> prepareFeedPages(data);
      case LARGE_CONDITIONS -> prepareLargeConditions(data);
      case OLD_SCANS -> index -> commitOldScans(data, index);
      case VALUE_SIZES -> index -> changeValueSizes(data, index);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static IntConsumer prepareOldVersions(DisturbanceData data) {
    Key counter = data.createKey(0);
    var client = data.client.getAsyncClient();
    List<Transaction> transactions =
        Stream.generate(() -> data.client.beginTransaction(LONG_TIMEOUT)).limit(1000).toList();
    transactions.forEach(transaction -> transaction.get(data.createKey(1)));
    long progressNanos = System.nanoTime();
    for (long missingCount = 2000L * data.scaleCount(500); missingCount > 0; ) {
      var calls =
          Stream.generate(() ->
                  client.runTransaction(LONG_TIMEOUT, transaction -> addOne(transaction, counter)))
              .limit(Math.min(2000, missingCount))
              .toList();
      long commitCount = calls.stream().filter(Disturbance::awaitCommit).count();
      missingCount -= commitCount;
      if (commitCount > 0) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > LONG_TIMEOUT.timeout().toNanos()) {
        throw new IllegalStateException("all of missingCount=" + missingCount + " stay refused");
      }
    }
    return index -> {
      Transaction transaction = transactions.get(index % transactions.size());
      synchronized (transaction) {
        checkResult("counter", transaction.getCounter(counter), 0);
      }
    };
  }

  /** Returns false if a gateway refused the call, as it may in a burst above its capacity. */
  private static boolean awaitCommit(CompletableFuture<?> call) {
    try {
      call.join();
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof NotAppliedException refusal
          && refusal.getReason() == NotAppliedException.Reason.OVERLOADED) {
        return false;
      }
      throw e;
    }
  }

  private static CompletableFuture<Boolean> addOne(AsyncTransaction transaction, Key counter) {
    transaction.addToCounter(counter, 1, 0);
    return completedFuture(true);
  }

  private static IntConsumer prepareQueueHead(DisturbanceData data) {
    int deleteCount = data.scaleCount(300_000);
    data.putRecords(deleteCount + 1, 20);
    data.writeRecords(
        deleteCount, (transaction, number) -> transaction.delete(data.createKey(number)));
    return _ -> scanRecords(data, data.createScan(0, Integer.MAX_VALUE).withLimit(1), 1);
  }

  private static IntConsumer prepareLargeScans(DisturbanceData data) {
    int recordCount = data.scaleCount(100_000);
    data.putRecords(recordCount, 40);
    return _ ->
        scanRecords(data, data.createScan(0, recordCount).withLimit(recordCount), recordCount);
  }

  private static IntConsumer prepareFeedPages(DisturbanceData data) {
    Position start = data.client.fetchLatestPosition();
    data.putRecords(data.scaleCount(50_000), 20);
    return _ -> {
      Position end = data.client.openChangeFeed(start, Set.of()).readPage().resumePosition();
      checkResult("direction", Long.signum(end.value() - start.value()), 1);
    };
  }

  private static IntConsumer prepareLargeConditions(DisturbanceData data) {
    Map<Key, Long> versions = new HashMap<>();
    for (int number = data.scaleCount(64); number > 0; number--) {
      Key key = data.createKey(number);
      Transaction transaction = data.client.beginTransaction();
      transaction.put(key, new byte[Limits.MAX_VALUE_BYTES]);
      versions.put(key, transaction.commit().value());
    }
    return _ ->
        data.client.commitConditionally(
            versions, writes -> writes.put(data.createKey(0), new byte[1]));
  }

  private static void commitOldScans(DisturbanceData data, int index) {
    int writeCount = data.scaleCount(70_000);
    Transaction transaction = data.client.beginTransaction();
    IntStream.range(writeCount, writeCount + 100)
        .forEach(number -> transaction.scan(data.createScan(number, number + 1)));
    data.putRecords(writeCount, 10);
    transaction.put(data.createKey(index % writeCount), new byte[1]);
    transaction.commit();
  }

  /** The added records keep the pages of their size from becoming free. */
  private static void changeValueSizes(DisturbanceData data, int index) {
    int recordCount = data.scaleCount(40_000);
    int valueBytes = 200 + 8 * (index % 40) + 64 * (index % 400 / 40);
    int firstSurvivor = recordCount * (1 + index % 400);
    data.writeRecords(
        recordCount,
        (transaction, number) -> {
          transaction.put(data.createKey(number), new byte[valueBytes]);
          if (number % 64 == 0) {
            transaction.put(data.createKey(firstSurvivor + number), new byte[valueBytes]);
          }
        });
  }

  private static void commitRecords(DisturbanceData data, int recordCount, int valueBytes) {
    data.client.runTransaction(transaction -> {
      IntStream.range(0, recordCount)
          .forEach(number -> transaction.put(data.createKey(number), new byte[valueBytes]));
      return true;
    });
  }

  private static void scanRecords(DisturbanceData data, ScanQuery query, int expectedCount) {
    int rowCount = data.client.runReadOnly(view -> view.scan(query).records().size()).value();
    checkResult("rowCount", rowCount, expectedCount);
  }
}
