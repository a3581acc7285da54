package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.Change;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The change feed of a cluster with two stripes and two shards. */
class ChangeFeedTest {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(ProcessCluster.TIMEOUT);

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static SealstoreClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = ProcessCluster.startShardedCluster(directory);
    client = cluster.connectClient();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void deliversEveryCommitOnceInOrderAcrossCrashes() throws Exception {
    Position start = client.fetchLatestPosition();
    ChangeFeed feed = client.openChangeFeed(OPTIONS, start, Set.of());
    List<CommittedTransaction> received = new ArrayList<>();
    var workload = new RecordedWorkload(client);
    try (workload) {
      Topology topology = ClusterConfig.load(cluster.getClusterFile()).toTopology();
      for (List<Role> roles : List.of(List.of(Role.GATEWAY), List.of(Role.READER, Role.STORAGE))) {
        workload.waitForCommits(200);
        received.addAll(readThrough(feed, workload.getPositions().last()));
        for (Role role : roles) {
          for (String nodeId : topology.getNodeIds(role)) {
            cluster.killNode(nodeId);
          }
        }
        cluster.startNodes();
      }
      workload.waitForCommits(200);
    }
    Position end = client.fetchLatestPosition();
    received.addAll(readThrough(feed, end));

    List<CommittedTransaction> expected = workload.listTransactions();
    assertThat(formatChanges(received)).containsExactlyElementsOf(formatChanges(expected));
    // The restarted readers have derived the verdicts again. Resume within an entry, with a filter.
    int index = workload.findSecondRecordOfEntry(start);
    Position after = expected.get(index - 1).position();
    assertThat(formatChanges(readThrough(client.openChangeFeed(after, Set.of("hold")), end)))
        .isEqualTo(
            formatChanges(expected.subList(index, expected.size())).stream()
                .filter(change -> change.contains("(hold,"))
                .toList());
  }

  @Test
  void continuesFromTheSnapshotOfATableScan() {
    Map<Key, Long> versions = new HashMap<>();
    List<CompletableFuture<?>> commits = new ArrayList<>();
    Position snapshot = new Position(0);
    for (int index = 0; index < 2000; index++) {
      Key key = Key.of("replica", "partition-" + index % 700);
      boolean isDelete = index % 3 == 0;
      commits.add(
          client
              .getAsyncClient()
              .commitConditionally(
                  OPTIONS,
                  Map.of(),
                  isDelete
                      ? writes -> writes.delete(key)
                      : writes -> writes.put(key, new byte[1])));
      if (index == 1000) {
        commits.get(index / 2).join();
        snapshot = scanVersions(versions);
      }
    }
    commits.forEach(CompletableFuture::join);
    Map<Key, Long> expectedVersions = new HashMap<>();
    Position end = scanVersions(expectedVersions);

    ChangeFeed feed = client.openChangeFeed(snapshot, Set.of("replica"));
    for (CommittedTransaction transaction : readThrough(feed, end)) {
      Change change = transaction.changes().getFirst();
      if (change.kind() == Change.Kind.PUT) {
        versions.put(change.key(), transaction.position().value());
      } else {
        versions.remove(change.key());
      }
    }

    assertThat(versions).isNotEmpty().isEqualTo(expectedVersions);
  }

  @Test
  void deliversTheLargestTransactionsWhole() {
    Position start = client.fetchLatestPosition();
    for (int round = 0; round < 3; round++) {
      client.commitConditionally(
          Map.of(),
          writes -> {
            for (int index = 0; index < 7; index++) {
              writes.put(Key.of("large", "p" + index), new byte[Limits.MAX_VALUE_BYTES]);
            }
          });
    }

    assertThat(readThrough(client.openChangeFeed(start, Set.of()), client.fetchLatestPosition()))
        .extracting(transaction -> transaction.changes().size())
        .containsExactly(7, 7, 7);
  }

  /** The sizes vary, so that ranges that were requested ahead exceed a page. */
  @Test
  void catchesUpInOrderThroughEntriesOfVaryingSizes() {
    Position start = client.fetchLatestPosition();
    List<Position> expected = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      byte[] value = new byte[index % 100 < 85 ? 1 : 700_000];
      expected.add(
          client
              .commitConditionally(Map.of(), writes -> writes.put(Key.of("varying", "p"), value))
              .position());
    }

    assertThat(readThrough(client.openChangeFeed(start, Set.of()), expected.getLast()))
        .extracting(CommittedTransaction::position)
        .containsExactlyElementsOf(expected);
  }

  @Test
  void rejectsTrimmedAndFuturePositions() throws Exception {
    Position trimmed = client.fetchLatestPosition();
    putRecord("before");
    long trimPosition =
        cluster.runSubcommand("checkpoint", "--json").parseJson().get("trimPosition").asLong();
    Position after = putRecord("after");

    assertRejected(trimmed, Reason.POSITION_TRIMMED);
    assertRejected(new Position(Long.MAX_VALUE), Reason.INVALID_REQUEST);
    assertThat(readThrough(client.openChangeFeed(new Position(trimPosition - 1), Set.of()), after))
        .extracting(CommittedTransaction::position)
        .containsExactly(after);
  }

  private static Position putRecord(String value) {
    return client
        .commitConditionally(
            Map.of(), writes -> writes.put(Key.of("t", "p"), value.getBytes(UTF_8)))
        .position();
  }

  private static Position scanVersions(Map<Key, Long> versions) {
    return client.scanTable(
        "replica", page -> page.forEach(record -> versions.put(record.key(), record.version())));
  }

  private static void assertRejected(Position after, Reason expectedReason) {
    assertThatThrownBy(() -> client.openChangeFeed(after, Set.of()).readPage())
        .isInstanceOfSatisfying(
            NotAppliedException.class, e -> assertThat(e.getReason()).isEqualTo(expectedReason))
        .hasMessageContaining("position=" + after.value());
  }

  private static List<CommittedTransaction> readThrough(ChangeFeed feed, Position end) {
    List<CommittedTransaction> transactions = new ArrayList<>();
    while (feed.getPosition().compareTo(end) < 0) {
      transactions.addAll(feed.readPage().transactions());
    }
    return transactions;
  }

  private static List<String> formatChanges(List<CommittedTransaction> transactions) {
    List<String> lines = new ArrayList<>();
    for (CommittedTransaction transaction : transactions) {
      for (Change change : transaction.changes()) {
        lines.add(RecordedWorkload.formatChange(transaction.position(), change));
      }
    }
    return lines;
  }
}
