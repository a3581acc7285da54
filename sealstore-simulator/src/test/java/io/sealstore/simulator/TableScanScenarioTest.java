package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scans that outlast the retention of a snapshot, while each page takes less. */
class TableScanScenarioTest {
  private static final Duration RETENTION = Duration.ofSeconds(3);
  private static final Duration PAGE_TIME = Duration.ofSeconds(2);
  private static final int RECORD_COUNT = 40;

  @Test
  void renewsSnapshotOfAllShardsWithEachPage() {
    try (var cluster = startCluster(/* shardCount= */ 4)) {
      scanSlowly(cluster, () -> {});
    }
  }

  @Test
  void continuesAtOtherReplicaAfterLossOfReader() {
    try (var cluster = startCluster(/* shardCount= */ 1)) {
      List<String> senderIds = new ArrayList<>();
      cluster
          .getNetwork()
          .observeSends(sent -> {
            if (sent.message() instanceof TableScanReply && sent.senderId().startsWith("reader")) {
              senderIds.add(sent.senderId());
            }
          });
      scanSlowly(cluster, () -> cluster.getNode(senderIds.getLast()).kill());
    }
  }

  /** Runs {@code fault} during the fourth page. */
  private static void scanSlowly(SimulatedCluster cluster, Runnable fault) {
    SimulatedClient client = cluster.connectClient();
    AsyncSealstoreClient writer = cluster.connectClient().getApi();
    // All records are in one partition, except for a few that give every shard one page.
    IntStream.range(0, RECORD_COUNT)
        .forEach(index ->
            putValue(cluster, writer, Key.of("t", "p" + (index < 12 ? index : 0), "s" + index)));
    List<CompletableFuture<Void>> pendingPages = new ArrayList<>();
    List<Key> keys = new ArrayList<>();
    var result =
        client
            .getApi()
            .scanTable(
                TransactionOptions.DEFAULT,
                "t",
                page -> {
                  page.forEach(record -> keys.add(record.key()));
                  var handled = new CompletableFuture<Void>();
                  pendingPages.add(handled);
                  return handled;
                });
    for (int pageCount = 1; !result.isDone(); pageCount++) {
      putValue(cluster, writer, Key.of("other", "p"));
      cluster.runFor(PAGE_TIME);
      if (pageCount == 4) {
        fault.run();
      }
      client
          .getProcess()
          .runEvent(() -> List.copyOf(pendingPages).forEach(page -> page.complete(null)));
    }

    cluster.waitForResult(result);
    assertThat(keys).hasSize(RECORD_COUNT).doesNotHaveDuplicates();
  }

  private static void putValue(SimulatedCluster cluster, AsyncSealstoreClient writer, Key key) {
    cluster.waitForResult(
        writer.commitConditionally(
            TransactionOptions.DEFAULT, Map.of(), writes -> writes.put(key, new byte[100])));
  }

  private static SimulatedCluster startCluster(int shardCount) {
    ClusterSpec spec = ClusterSpec.of(1, 1, shardCount, 0);
    NodeSettings base = spec.settings();
    ReaderSettings defaults = ReaderSettings.DEFAULT;
    var reader =
        new ReaderSettings(
            base.reader().replayFormat(),
            defaults.store(),
            defaults.checkpoints(),
            /* maxReplyBytes= */ 700,
            defaults.maxQueuedBytes(),
            RETENTION.toNanos(),
            base.reader().digestHistorySize(),
            defaults.memoryLimitBytes(),
            defaults.counterLimitBytes(),
            defaults.cacheBytes());
    return SimulatedCluster.startCluster(
        1,
        spec.withSettings(new NodeSettings(base.layout(), base.storage(), reader, base.gateway())));
  }
}
