package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NamedFeed;
import io.sealstore.client.SealstoreClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Named feeds on a cluster of processes, as docs/change-feed.md describes them. */
class NamedFeedTest {
  private static final Key SALES = Key.of("sale", "eu/total");

  @TempDir static Path directory;
  private static SecureCluster secure;

  @BeforeAll
  static void startCluster() throws Exception {
    secure = SecureCluster.startCluster(directory);
    secure.issueIdentity("billing", "read-only");
    secure.runCommand("access grant billing --table=sale --access=read-only").assertSuccess();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    secure.close();
  }

  @Test
  void continuesAfterCheckpointsAndRestartAndIsRestored(@TempDir Path restoreDirectory)
      throws Exception {
    JsonNode created = runJson("feed create sales --table=sale --partition-prefix=eu/");
    assertThat(created.get("retentionSeconds").asLong()).isEqualTo(86_400);
    assertThat(created.get("limitBytes").asLong()).isPositive();
    List<Position> positions = new ArrayList<>();
    for (int valueBytes : List.of(1, 900_000, 1)) {
      positions.add(commitSale(valueBytes));
      assertThat(runJson("checkpoint").get("holdingFeeds").toString()).contains("sales");
    }
    secure.cluster().killNodes();
    secure.cluster().startNodes();

    try (SealstoreClient client = secure.connectClient("billing")) {
      NamedFeed feed = client.openNamedFeed("sales");
      List<CommittedTransaction> transactions = new ArrayList<>();
      while (feed.getPosition().compareTo(positions.getLast()) < 0) {
        transactions.addAll(feed.readPage().transactions());
      }
      assertThat(transactions).map(CommittedTransaction::position).isEqualTo(positions);
      assertThat(transactions).allMatch(transaction -> transaction.changes().size() == 2);
      assertThat(feed.acknowledge(positions.getFirst())).isEqualTo(positions.getFirst());
    }
    secure.runCommand("backup --to=" + directory.resolve("backup")).assertSuccess();
    List<String> lines =
        secure.runCommand("feed read sales --acknowledge").assertSuccess().lines().toList();
    assertThat(lines)
        .map(line -> new Position(JsonMapper.shared().readTree(line).get("position").asLong()))
        .isEqualTo(positions.subList(1, 3));
    assertThat(secure.runCommand("feed read sales").assertSuccess()).isEmpty();
    assertThat(runJson("checkpoint").get("trimPosition").asLong())
        .isGreaterThan(positions.getLast().value());
    secure.runCommand("feed delete sales").assertSuccess();

    checkRestoredFeed(restoreDirectory);
  }

  @Test
  void respectsGrantsAndRefusesBadInput() throws Exception {
    secure.runCommand("feed create payments --table=payment --retain=1h30m").assertSuccess();
    String feeds = runJson("feed list").get("feeds").findValues("position").toString();
    long position = commitSale(1).value();

    for (String command : List.of("read payments", "acknowledge payments --position=" + position)) {
      secure.runCommand("feed " + command + " --identity=billing").assertFailure("table=payment");
    }
    for (String path : List.of("read-feed", "acknowledge-feed")) {
      String body = path.equals("read-feed") ? "" : ",'position':'" + position + "'";
      assertThat(secure.postJson("billing", "/v1/" + path, "{'feed':'payments'" + body + "}"))
          .contains("permission_denied");
    }
    assertThat(
            secure.postJson(
                "read-only",
                "/v1/acknowledge-feed",
                "{'feed':'payments','logId':'77','position':'" + position + "'}"))
        .contains("position_trimmed");
    secure.runCommand("feed delete payments --identity=read-write").assertFailure("access=admin");
    secure.runCommand("feed create other --identity=read-write").assertFailure("access=admin");
    secure.runCommand("feed create payments").assertFailure("another definition");
    secure.runCommand("feed create a/b").assertFailure("does not match");
    secure.runCommand("feed create other --retain=24").assertFailure("duration=24");
    secure.runCommand("feed read other").assertFailure("feed=other does not exist");
    assertThat(runJson("feed list").get("feeds").findValues("position").toString())
        .isEqualTo(feeds);

    secure.runCommand("feed delete payments").assertSuccess();
    secure.runCommand("feed delete payments").assertFailure("feed=payments does not exist");
    assertThat(secure.readLogs()).contains("action=CreateFeed feed=payments");
  }

  /** The definition is restored, and the changes of the former log are reported as lost. */
  private static void checkRestoredFeed(Path restoreDirectory) throws Exception {
    try (var cluster = ProcessCluster.startCluster(restoreDirectory, /* tolerance= */ 0);
        var client = cluster.connectClient()) {
      cluster.runSubcommand("restore", "--from", directory.resolve("backup")).assertSuccess();
      // A deployment script repeats the creation, which must not skip the lost changes.
      Object[] creation = {
        "feed",
        "create",
        "sales",
        "--table=sale",
        "--partition-prefix=eu/",
        "--config",
        cluster.getClusterFile()
      };
      CommandResult.runCommand(creation).assertSuccess();
      JsonNode status = cluster.fetchStatus();
      assertThat(status.at("/namedFeeds/feeds/0/partitionPrefix").asString()).isEqualTo("eu/");
      assertThat(status.get("problems").toString()).contains("feed=sales is overtaken");
      NamedFeed feed = client.openNamedFeed("sales");
      assertThatThrownBy(feed::readPage).hasMessageContaining("POSITION_TRIMMED");

      feed.acknowledge(client.scanTable("sale", _ -> {}));

      assertThat(client.openNamedFeed("sales").readPage().transactions()).isEmpty();
      assertThat(cluster.fetchStatus().get("problems").toString()).doesNotContain("feed");
    }
  }

  private static Position commitSale(int valueBytes) {
    try (SealstoreClient client = secure.connectClient("read-write")) {
      return client
          .runTransaction(transaction -> {
            transaction.put(Key.of("sale", "eu/1"), new byte[valueBytes]);
            transaction.put(Key.of("sale", "us/1"), new byte[1]);
            transaction.put(Key.of("payment", "eu/1"), new byte[1]);
            transaction.addToCounter(SALES, 1, 0);
            return true;
          })
          .position();
    }
  }

  private static JsonNode runJson(String arguments) throws Exception {
    return secure.runCommand(arguments + " --json").parseJson();
  }
}
