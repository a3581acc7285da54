package io.sealstore.checks.clients;

import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A repeat commits while the first call runs, and the key expires before that call ends. The
 * control has a longer lifetime.
 */
public class ExpiredKeyCaller {
  public static void main(String[] arguments) throws Exception {
    var cluster = new LocalCluster(/* memoryLimitMib= */ 256);
    SealstoreClient firstClient = cluster.connectClient();
    SealstoreClient secondClient = cluster.connectClient();
    int refusalCount = 0;
    for (int index = 0; index < 3; index++) {
      Key order = Key.of("order", "order-" + index);
      var key =
          IdempotencyKey.of("payment-" + index)
              .withLifetime(Duration.ofSeconds(LocalCluster.IS_CONTROL ? 600 : 2));
      var options =
          TransactionOptions.DEFAULT.withIdempotencyKey(key).withTimeout(Duration.ofSeconds(30));
      var attemptCount = new AtomicInteger();
      try {
        var result =
            firstClient.runTransaction(
                options,
                transaction -> {
                  transaction.get(order);
                  if (attemptCount.incrementAndGet() == 1) {
                    var repeat =
                        secondClient.runTransaction(
                            options,
                            other -> {
                              other.put(order, new byte[1]);
                              return true;
                            });
                    LocalCluster.printProgress("repeat: " + repeat.kind());
                    LocalCluster.sleepMillis(6000);
                  }
                  transaction.put(order, new byte[1]);
                  return true;
                });
        LocalCluster.printProgress("first call: " + result.kind());
      } catch (NotAppliedException e) {
        LocalCluster.printProgress("first call: " + e.getMessage());
        refusalCount += e.getReason() == NotAppliedException.Reason.ALREADY_REFUSED ? 1 : 0;
      } catch (OutcomeUnknownException e) {
        LocalCluster.printProgress("first call: " + e.getMessage());
      }
    }
    LocalCluster.exitWithVerdict(
        refusalCount > 0,
        "refusalCount="
            + refusalCount
            + " of 3 calls got ALREADY_REFUSED, although the only other call committed");
  }
}
