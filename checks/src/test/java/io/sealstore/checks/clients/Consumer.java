package io.sealstore.checks.clients;

import io.sealstore.client.ChangePage;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NamedFeed;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Usage: Consumer DIRECTORY. Reads the feed "java" with pauses, so that it prefetches. */
public class Consumer {
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    try (var client =
            SealstoreClient.connect(
                ClientConfig.load(directory.resolve("cluster/cluster.toml"))
                    .withIdentity("reports"));
        var output = new PrintStream(directory.resolve("feed-java.jsonl").toFile())) {
      NamedFeed feed = null;
      while (!Files.exists(directory.resolve("stop-feed"))) {
        try {
          feed = feed == null || Math.random() < 0.005 ? client.openNamedFeed("java") : feed;
          long after = feed.getPosition().value();
          ChangePage page = feed.readPage();
          output.printf(
              "{\"after\":%d,\"position\":%d,\"counts\":%s}%n",
              after,
              page.resumePosition().value(),
              page.transactions().stream()
                  .map(tx -> "[" + tx.position().value() + "," + tx.changes().size() + "]")
                  .toList());
          feed.acknowledge();
          Thread.sleep(Math.random() < 0.02 ? (long) (Math.random() * 20000) : 5);
        } catch (SealstoreException e) {
          output.printf("{\"error\":\"%s\"}%n", e.getMessage().replace('"', '\''));
          Thread.sleep(300);
        }
      }
    }
  }
}
