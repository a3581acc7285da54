package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.ReaderMessage.PurgeRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A purchase with conditions on two shards requires an empty range, which has overdue holds. */
class SplitRangeExpiryScenarioTest {
  private static final Key SECTION = findKey("hold", /* shardIndex= */ 0);
  private static final Key TICKET = findKey("ticket", /* shardIndex= */ 1);
  private static final Key FIRST_HOLD = SECTION.withSortKey(new byte[] {1});
  private static final Key LAST_HOLD = SECTION.withSortKey(new byte[] {2});

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final MessageRule firstPurges = holdPurges(FIRST_HOLD);
  private final MessageRule lastPurges = holdPurges(LAST_HOLD);

  @Test
  void waitsForOverdueHoldBehindAnother() {
    commitOverdueHolds();

    CompletableFuture<?> purchase = startPurchase();
    cluster.runFor(Duration.ofMillis(400));
    firstPurges.releaseMessages();
    cluster.runFor(Duration.ofSeconds(1));
    lastPurges.releaseMessages();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(purchase).isCompleted();
  }

  private MessageRule holdPurges(Key key) {
    return cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof PurgeRequest purge && purge.keys().contains(key));
  }

  private void commitOverdueHolds() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> {
              writes.put(FIRST_HOLD, new byte[1], Duration.ofMillis(3500));
              writes.put(LAST_HOLD, new byte[1], Duration.ofSeconds(1));
            }));
    cluster.runFor(Duration.ofSeconds(5));
  }

  private CompletableFuture<?> startPurchase() {
    return client.commitConditionally(
        TransactionOptions.DEFAULT,
        List.of(
            Precondition.ofEmptyRange(ScanQuery.ofPartition(SECTION)),
            Precondition.ofAbsence(TICKET)),
        writes -> writes.put(TICKET, new byte[1]));
  }

  private static Key findKey(String table, int shardIndex) {
    BucketRange buckets = BucketRange.ofShard(shardIndex, 2);
    return Stream.iterate(0, index -> index + 1)
        .map(index -> Key.of(table, "p" + index))
        .filter(key -> buckets.contains(BucketRange.getBucket(key.getPartitionHash())))
        .findFirst()
        .orElseThrow();
  }
}
