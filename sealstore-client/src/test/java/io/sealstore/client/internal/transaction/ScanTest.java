package io.sealstore.client.internal.transaction;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.encodeText;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TableRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares range scans with a sorted map, and follows the pages of table scans. */
class ScanTest {
  /** Includes the empty sort key and keys that are each other's immediate successors. */
  private static final List<String> SORT_KEYS =
      List.of("", "\0", "a", "a\0", "aa", "b", "c", "d", "e");

  @Test
  void continuesAfterPageWithOnlyDeletedRecords() {
    var cluster = new ScriptedCluster();
    var page =
        cluster
            .client
            .beginTransaction(TransactionOptions.DEFAULT)
            .scan(ScanQuery.ofPartition("t", "p"));
    ScanRequest first = cluster.receiveRequest(ScanRequest.class);

    cluster.sendReply(new ScanReply(first.requestId(), SNAPSHOT, List.of(), true, encodeText("k")));

    assertThat(page).isNotDone();
    assertThat(cluster.receiveRequest(ScanRequest.class).range().from())
        .isEqualTo(encodeText("k\0"));
  }

  @Test
  void matchesSortedMapAndTracksExactlyTheObservedRange() {
    for (int seed = 0; seed < 3000; seed++) {
      checkRandomScan(seed);
    }
  }

  @Test
  void convertsPrefixWithTrailingMaximumBytes() {
    ScanQuery query = ScanQuery.ofPartition("t", "p");
    assertThat(query.withPrefix(new byte[] {1, -1}).getTo()).containsExactly(2);
    assertThat(query.withPrefix(new byte[] {-1}).getTo()).isEmpty();
  }

  @Test
  void scansShardsRoundRobinAtOneSnapshotAndWaitsForHandler() {
    var cluster = new ScriptedCluster();
    var handlerStage = new CompletableFuture<Boolean>();
    var result = cluster.client.scanTable(DEFAULT, "t", page -> handlerStage);
    var row = new TableRow(Key.of("t", "a"), 1, new byte[0]);

    assertThat(answerPage(cluster, 0, "", "x", row).selector().mode())
        .isEqualTo(SnapshotSelector.Mode.FRESH);
    assertThat(cluster.hasRequests()).isFalse();
    handlerStage.complete(true);
    answerPage(cluster, 1, "", "");
    assertThat(answerPage(cluster, 0, "x", "", row).selector())
        .isEqualTo(SnapshotSelector.ofExact(SNAPSHOT));
    assertThat(getValue(result).value()).isEqualTo(SNAPSHOT);
  }

  @Test
  void readsShardsConcurrentlyButDeliversPagesAndFailureInTurn() {
    var cluster = new ScriptedCluster();
    List<CompletableFuture<Boolean>> stages = new ArrayList<>();
    var result =
        cluster.client.scanTable(
            DEFAULT,
            "t",
            page -> {
              stages.add(new CompletableFuture<>());
              return stages.get(stages.size() - 1);
            });
    var row = new TableRow(Key.of("t", "a"), 1, new byte[0]);
    answerPage(cluster, 0, "", "x", row);
    stages.get(0).complete(true);

    answerPage(cluster, 1, "", "y", row);
    answerPage(cluster, 0, "x", "z", row);
    assertThat(stages).hasSize(2);
    stages.get(1).complete(true);
    assertThat(stages).hasSize(3);

    cluster.refuseRequest(TableScanRequest.class, Refusal.Reason.SNAPSHOT_TOO_OLD);
    assertThat(result).isNotDone();
    stages.get(2).complete(true);
    assertThat(result).isCompletedExceptionally();
  }

  private static void checkRandomScan(int seed) {
    var random = new Random(seed);
    var cluster = new ScriptedCluster();
    AsyncTransaction tx = cluster.client.beginTransaction(DEFAULT);
    tx.put(Key.of("t", "q", "b"), encodeText("other partition"));
    NavigableMap<String, String> stored = new TreeMap<>();
    SORT_KEYS.stream()
        .filter(sortKey -> random.nextBoolean())
        .forEach(sortKey -> stored.put(sortKey, "stored"));
    NavigableMap<String, String> merged = writeRandomKeys(tx, stored, random);
    String from = SORT_KEYS.get(random.nextInt(4));
    String to = SORT_KEYS.get(random.nextInt(SORT_KEYS.size()));
    ScanQuery query =
        ScanQuery.ofPartition("t", "p").withRange(from, to).withLimit(1 + random.nextInt(5));
    query = random.nextBoolean() ? query.withReverseOrder() : query;
    var range = new SortKeyRange(query.getFrom(), query.getTo());

    ScanPage firstPage = runScan(cluster, tx.scan(query), stored, random);
    List<String> actual = new ArrayList<>();
    for (ScanPage page = firstPage;
        ;
        page =
            runScan(cluster, tx.getSnapshotView().scan(page.nextQuery().get()), stored, random)) {
      assertThat(page.records()).hasSizeLessThanOrEqualTo(query.getLimit());
      page.records()
          .forEach(
              record -> actual.add(record.key().getSortKey() + Arrays.toString(record.value())));
      if (page.nextQuery().isEmpty()) {
        break;
      }
    }
    assertThat(actual)
        .as("seed=%d", seed)
        .isEqualTo(
            selectKeys(merged, range, query.isReverse())
                .map(sortKey ->
                    sortKey + Arrays.toString(encodeText(merged.getOrDefault(sortKey, ""))))
                .toList());

    // Only a scan without any request leaves the commit without an origin position.
    boolean needsOrigin = cluster.openPeers.isEmpty();
    var unusedCommit = tx.commit();
    if (needsOrigin) {
      cluster.answerRead(SNAPSHOT);
    }
    List<RangeRead> trackedRanges = cluster.acceptCommit().transaction().reads().ranges();
    for (String sortKey : SORT_KEYS) {
      boolean isObserved = containsKey(range, sortKey) && !isBeyondLimit(sortKey, query, firstPage);
      assertThat(trackedRanges.stream().anyMatch(read -> containsKey(read.range(), sortKey)))
          .as("seed=%d, sortKey=%s", seed, sortKey)
          .isEqualTo(isObserved);
    }
  }

  private static NavigableMap<String, String> writeRandomKeys(
      AsyncTransaction tx, NavigableMap<String, String> stored, Random random) {
    NavigableMap<String, String> merged = new TreeMap<>(stored);
    for (int count = random.nextInt(6); count > 0; count--) {
      String sortKey = SORT_KEYS.get(random.nextInt(SORT_KEYS.size()));
      if (random.nextBoolean()) {
        tx.put(Key.of("t", "p", sortKey), encodeText("own"));
        merged.put(sortKey, "own");
      } else {
        tx.delete(Key.of("t", "p", sortKey));
        merged.remove(sortKey);
      }
    }
    return merged;
  }

  private static boolean isBeyondLimit(String sortKey, ScanQuery query, ScanPage page) {
    if (page.records().size() < query.getLimit()) {
      return false;
    }
    int comparison = sortKey.compareTo(page.records().get(query.getLimit() - 1).key().getSortKey());
    return query.isReverse() ? comparison < 0 : comparison > 0;
  }

  /** Answers with replies that are cut short at random. */
  private static ScanPage runScan(
      ScriptedCluster cluster,
      CompletableFuture<ScanPage> page,
      NavigableMap<String, String> stored,
      Random random) {
    while (cluster.hasRequests()) {
      ScanRequest request = cluster.receiveRequest(ScanRequest.class);
      int rowLimit = Math.min(request.limit(), 1 + random.nextInt(4));
      List<Row> rows =
          selectKeys(stored, request.range(), request.isReverse())
              .limit(rowLimit)
              .map(sortKey -> new Row(encodeText(sortKey), 1, encodeText("stored")))
              .toList();
      cluster.sendReply(
          new ScanReply(
              request.requestId(),
              SNAPSHOT,
              rows,
              rows.size() == rowLimit,
              rows.isEmpty() ? new byte[0] : rows.get(rows.size() - 1).sortKey()));
    }
    return getValue(page);
  }

  private static Stream<String> selectKeys(
      NavigableMap<String, String> map, SortKeyRange range, boolean isReverse) {
    return (isReverse ? map.descendingKeySet() : map.keySet())
        .stream().filter(sortKey -> containsKey(range, sortKey));
  }

  private static boolean containsKey(SortKeyRange range, String sortKey) {
    return range.contains(encodeText(sortKey), 0, sortKey.length());
  }

  private static TableScanRequest answerPage(
      ScriptedCluster cluster,
      int expectedShard,
      String expectedToken,
      String nextToken,
      TableRow... rows) {
    TableScanRequest request = cluster.receiveRequest(TableScanRequest.class);
    assertThat(request.shard()).isEqualTo(expectedShard);
    assertThat(request.resumeToken()).isEqualTo(encodeText(expectedToken));
    cluster.sendReply(
        new TableScanReply(
            request.requestId(), SNAPSHOT, 2, List.of(rows), encodeText(nextToken), 0));
    return request;
  }
}
