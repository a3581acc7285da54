package io.sealstore.checks.clients;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Usage: Writer CLUSTER_FILE. After a line of input, puts one record of 10 KB every 10 ms for 2 s.
 */
public class Writer {
  public static void main(String[] arguments) throws Exception {
    var config = ClientConfig.load(Path.of(arguments[0])).withPreferredGateway("gateway-1");
    try (var client = SealstoreClient.connect(config)) {
      // Recent commits give the client an origin position, as in an application under load.
      var pacer =
          new Thread(() -> {
            while (!Thread.currentThread().isInterrupted()) {
              client.commitConditionally(
                  List.of(), writes -> writes.put(Key.of("other", "k"), new byte[1]));
            }
          });
      pacer.start();
      Thread.sleep(1000);
      System.out.println("ready");
      System.in.read();
      List<CompletableFuture<String>> outcomes = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        Key key = Key.of("click", "k" + index);
        outcomes.add(
            client
                .getAsyncClient()
                .commitConditionally(
                    TransactionOptions.DEFAULT,
                    List.<Precondition>of(),
                    writes -> writes.put(key, new byte[10_000]))
                .handle((result, failure) ->
                    failure == null
                        ? "COMMITTED"
                        : failure instanceof NotAppliedException refusal
                            ? refusal.getReason().name()
                            : "UNKNOWN"));
        Thread.sleep(10);
      }
      Map<String, Integer> countsByOutcome = new TreeMap<>();
      outcomes.forEach(outcome -> countsByOutcome.merge(outcome.join(), 1, Integer::sum));
      pacer.interrupt();
      pacer.join();
      System.out.println(countsByOutcome);
    }
  }
}
