package io.sealstore.checks.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Prints one line for each call with a lifetime key. Arguments: cluster file, seconds, label. */
public class Fuzzer {
  static void sleepMillis(long millis) {
    CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS))
        .join();
  }

  public static void main(String[] arguments) throws Exception {
    long endMillis = Long.parseLong(arguments[1]) * 1000;
    try (var executor = Executors.newFixedThreadPool(4)) {
      for (int index = 0; index < 4; index++) {
        executor.execute(() -> runCalls(arguments, endMillis));
      }
    }
  }

  static void runCalls(String[] arguments, long endMillis) {
    var random = new Random();
    try (var client = SealstoreClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
      while (System.currentTimeMillis() < endMillis) {
        sleepMillis(random.nextInt(200));
        long startMillis = System.currentTimeMillis();
        String name = "k" + (startMillis / 700) + "-" + random.nextInt(4);
        String callId = UUID.randomUUID().toString();
        boolean isRefusal = random.nextInt(2) == 0;
        long[] readMillis = {0};
        var options =
            TransactionOptions.DEFAULT.withIdempotencyKey(
                IdempotencyKey.of(name).withFingerprint("f"));
        String outcome;
        try {
          var result =
              client.runTransaction(
                  options,
                  tx -> {
                    Key hot = Key.of("hot", "h" + random.nextInt(3));
                    tx.get(hot);
                    if (readMillis[0] == 0) {
                      readMillis[0] = System.currentTimeMillis();
                    }
                    if (isRefusal) {
                      return "refused";
                    }
                    sleepMillis(random.nextInt(8) == 0 ? 1200 : random.nextInt(100));
                    tx.put(hot, callId.getBytes(UTF_8));
                    tx.put(Key.of("effect", name, callId), new byte[1]);
                    return "committed";
                  });
          outcome = result.isDuplicate() ? "duplicate" : result.value();
        } catch (NotAppliedException failure) {
          outcome = failure.getReason().name().toLowerCase(Locale.ROOT);
        } catch (OutcomeUnknownException failure) {
          outcome = "unknown";
        }
        System.out.println(
            String.join(
                " ",
                arguments[2],
                name,
                callId,
                "" + startMillis,
                "" + readMillis[0],
                "" + System.currentTimeMillis(),
                outcome));
      }
    }
  }
}
