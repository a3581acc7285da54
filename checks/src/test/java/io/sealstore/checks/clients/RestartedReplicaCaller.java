package io.sealstore.checks.clients;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * While a call waits, a repeat commits, its key expires, one of two readers restarts from a
 * checkpoint, and a third call leaves a fence. The control omits the restart.
 */
public class RestartedReplicaCaller {
  private static final int CALL_COUNT = 24;
  private static final int BROWSER_COUNT = 8;

  public static void main(String[] arguments) throws Exception {
    var cluster = new LocalCluster(/* memoryLimitMib= */ 256);
    SealstoreClient firstClient = cluster.connectClient();
    SealstoreClient secondClient = cluster.connectClient();
    firstClient.runTransaction(transaction -> transaction.get(createOrderKey(0)));
    List<Semaphore> permits = new ArrayList<>();
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int index = 0; index < CALL_COUNT; index++) {
      permits.add(new Semaphore(0));
      outcomes.add(startCall(firstClient, index, permits.getLast()));
    }
    LocalCluster.sleepMillis(1000);
    for (int index = 0; index < CALL_COUNT; index++) {
      Key order = createOrderKey(index);
      secondClient.runTransaction(
          createOptions(index),
          transaction -> {
            transaction.put(order, new byte[1]);
            return true;
          });
    }
    LocalCluster.printProgress("every repeat has committed");
    cluster.writeCheckpoint();
    if (!LocalCluster.IS_CONTROL) {
      cluster.restartNode("reader-2");
    }
    startBrowsers(cluster);
    LocalCluster.sleepMillis(4000);
    SealstoreClient thirdClient = cluster.connectClient();
    Map<String, Integer> countsByOutcome = new TreeMap<>();
    for (int index = 0; index < CALL_COUNT; index++) {
      Key order = createOrderKey(index);
      // The key has expired, so this call runs, finds the order paid, and writes nothing.
      thirdClient.runTransaction(createOptions(index), transaction -> transaction.get(order));
      permits.get(index).release(1000);
      countsByOutcome.merge(outcomes.get(index).get(), 1, Integer::sum);
    }
    LocalCluster.printProgress("the first calls have ended");
    LocalCluster.exitWithVerdict(
        countsByOutcome.containsKey("ALREADY_REFUSED"),
        "calls whose repeat had committed ended with countsByOutcome=" + countsByOutcome);
  }

  private static CompletableFuture<String> startCall(
      SealstoreClient client, int index, Semaphore permit) {
    return CompletableFuture.supplyAsync(
        () -> runCall(client, index, permit), task -> Thread.ofPlatform().start(task));
  }

  private static String runCall(SealstoreClient client, int index, Semaphore permit) {
    Key order = createOrderKey(index);
    try {
      return client
          .runTransaction(
              createOptions(index),
              transaction -> {
                permit.acquireUninterruptibly();
                transaction.get(order);
                transaction.put(order, new byte[1]);
                return true;
              })
          .kind()
          .name();
    } catch (NotAppliedException e) {
      return e.getReason().name();
    } catch (OutcomeUnknownException e) {
      return e.isForgotten() ? "FORGOTTEN" : "UNKNOWN";
    }
  }

  /** With reads in flight, the gateway uses both readers. */
  private static void startBrowsers(LocalCluster cluster) throws Exception {
    SealstoreClient client = cluster.connectClient();
    for (int index = 0; index < BROWSER_COUNT; index++) {
      Thread.ofPlatform()
          .start(() -> {
            while (true) {
              client.runReadOnly(transaction -> transaction.get(Key.of("event", "final")));
            }
          });
    }
  }

  private static Key createOrderKey(int index) {
    return Key.of("order", "order-" + index);
  }

  private static TransactionOptions createOptions(int index) {
    var key = IdempotencyKey.of("payment-" + index).withLifetime(Duration.ofSeconds(2));
    return TransactionOptions.DEFAULT.withIdempotencyKey(key).withTimeout(Duration.ofMinutes(2));
  }
}
