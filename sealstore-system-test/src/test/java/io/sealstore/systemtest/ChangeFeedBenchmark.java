package io.sealstore.systemtest;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.ChangePage;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Times the change feed of a running cluster. Arguments: the cluster file, and either a position to
 * catch up from or {@code head} for the latency from a commit call to its delivery.
 */
final class ChangeFeedBenchmark {
  private static final int SAMPLE_COUNT = 1000;

  private ChangeFeedBenchmark() {}

  public static void main(String[] arguments) {
    try (var client = SealstoreClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
      if (arguments[1].equals("head")) {
        measureLatency(client);
      } else {
        measureThroughput(client, new Position(Long.parseLong(arguments[1])));
      }
    }
  }

  private static void measureThroughput(SealstoreClient client, Position start) {
    Position end = client.fetchLatestPosition();
    ChangeFeed feed = client.openChangeFeed(start, Set.of());
    long transactionCount = 0;
    long changeCount = 0;
    long startNanos = System.nanoTime();
    while (feed.getPosition().compareTo(end) < 0) {
      for (CommittedTransaction transaction : feed.readPage().transactions()) {
        transactionCount++;
        changeCount += transaction.changes().size();
      }
    }
    double seconds = (double) (System.nanoTime() - startNanos) / SECONDS.toNanos(1);
    System.out.printf(
        "transactionCount=%d seconds=%.2f transactionsPerSecond=%.0f changesPerSecond=%.0f%n",
        transactionCount, seconds, transactionCount / seconds, changeCount / seconds);
  }

  private static void measureLatency(SealstoreClient client) {
    Key key = Key.of("feed-benchmark", "");
    ChangeFeed feed = client.openChangeFeed(client.fetchLatestPosition(), Set.of(key.getTable()));
    long[] commitMicros = new long[SAMPLE_COUNT];
    long[] deliveryMicros = new long[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      long startNanos = System.nanoTime();
      CompletableFuture<Long> commitNanos =
          client
              .getAsyncClient()
              .commitConditionally(
                  TransactionOptions.DEFAULT, Map.of(), writes -> writes.delete(key))
              .thenApply(_ -> System.nanoTime());
      ChangePage page = feed.readPage();
      while (page.transactions().isEmpty()) {
        page = feed.readPage();
      }
      deliveryMicros[index] = (System.nanoTime() - startNanos) / 1000;
      commitMicros[index] = (commitNanos.join() - startNanos) / 1000;
    }
    printPercentiles("acknowledgement", commitMicros);
    printPercentiles("delivery", deliveryMicros);
  }

  private static void printPercentiles(String name, long[] micros) {
    Arrays.sort(micros);
    System.out.printf(
        "%s: p50Micros=%d p99Micros=%d%n",
        name, micros[micros.length / 2], micros[micros.length * 99 / 100]);
  }
}
