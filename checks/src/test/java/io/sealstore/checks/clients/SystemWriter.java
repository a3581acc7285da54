package io.sealstore.checks.clients;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import java.nio.file.Path;
import java.util.List;

/** Usage: SystemWriter CLUSTER_FILE NAME. Adds -1 to a counter of the reserved table $NAME. */
public class SystemWriter {
  public static void main(String[] arguments) {
    try (var client =
        SealstoreClient.connect(ClientConfig.load(Path.of(arguments[0])).withIdentity("shop"))) {
      Key counter = Key.ofSystemTable(arguments[1], new byte[0], new byte[0]);
      client.commitConditionally(
          List.of(), writes -> writes.addToCounter(counter, -1, Long.MIN_VALUE, 0));
      System.out.println("COMMITTED");
    } catch (NotAppliedException e) {
      System.out.println(e.getReason());
    }
  }
}
