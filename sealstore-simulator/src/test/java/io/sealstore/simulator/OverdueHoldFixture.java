package io.sealstore.simulator;

import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;

/** A cluster of two shards whose ticks and purges are held, so that holds become overdue. */
abstract class OverdueHoldFixture {
  static final Key HOLD = findKey("hold", /* shardIndex= */ 0);
  static final Key TICKET = findKey("ticket", /* shardIndex= */ 1);

  @AutoClose
  final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));

  final AsyncSealstoreClient client = cluster.connectClient().getApi();
  final MessageRule expiryMessages = holdTicksAndPurges(cluster);
  boolean areTicksDelayed;

  static CompletableFuture<Boolean> readHoldAfterTicket(
      AsyncReadTransaction view, boolean isScanned) {
    var section = ScanQuery.ofPartition(HOLD.getTable(), HOLD.getPartitionKey());
    return view.get(TICKET)
        .thenCompose(_ ->
            isScanned
                ? view.scan(section).thenApply(page -> !page.records().isEmpty())
                : view.get(HOLD).thenApply(Optional::isPresent));
  }

  /** Returns whether the hold exists for the read-only attempts that follow a conflict. */
  boolean readHoldAfterConflict(TransactionOptions options) {
    commitOverdueHold();
    List<Key> keys = List.of(HOLD, HOLD.withSortKey(new byte[1]), TICKET);
    var competingCommit = new CompletableFuture<Boolean>();
    var isHeld =
        client.runTransaction(
            options,
            transaction ->
                competingCommit.isDone()
                    ? transaction.getAll(keys).thenApply(values -> values.getFirst().isPresent())
                    : transaction
                        .get(TICKET)
                        .thenCompose(_ -> {
                          keys.forEach(key -> transaction.put(key, new byte[1]));
                          return competingCommit;
                        }));
    cluster.runFor(Duration.ofMillis(800));
    commitWrites(writes -> writes.put(TICKET, new byte[1]));
    competingCommit.complete(true);
    cluster.runFor(Duration.ofMillis(500));
    expiryMessages.releaseMessages();
    return cluster.waitForResult(isHeld).value();
  }

  /** A hold expires every 20 ms, for 30 s. */
  void startLateExpiry(Duration deleteDelay) {
    commitWrites(writes ->
        IntStream.range(0, 1500)
            .forEach(index ->
                writes.put(
                    Key.of("hold", "section", "s" + index),
                    new byte[1],
                    Duration.ofMillis(20L * index + 1))));
    if (areTicksDelayed) {
      expiryMessages.setDelay(deleteDelay.toNanos());
    } else {
      expiryMessages.releaseMessages();
      ExpiryFaults.holdPurges(cluster).setDelay(deleteDelay.toNanos());
    }
    cluster.runFor(Duration.ofSeconds(4));
  }

  /** The call starts 2 s after the hold's expiry. */
  boolean scanHoldWithReplyDelay(Duration delay) {
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    cluster.runFor(Duration.ofSeconds(3));
    MessageRule replies =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ScanReply && sent.senderId().startsWith("gateway"));
    var read = client.runReadOnly(view -> readHoldAfterTicket(view, /* isScanned= */ true));
    cluster.runFor(Duration.ofMillis(100));
    expiryMessages.releaseMessages();
    cluster.runFor(delay);
    replies.releaseMessages();
    return cluster.waitForResult(read).value();
  }

  void commitOverdueHold() {
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    cluster.runFor(Duration.ofSeconds(5));
  }

  /** The readers go on answering the gateways, as just after a pause. */
  MessageRule commitUnreplayedHold() {
    commitWrites(writes -> writes.put(TICKET.withSortKey(new byte[1]), new byte[1]));
    cluster.runFor(Duration.ofSeconds(1));
    List<String> readerIds =
        cluster.getNodes(Role.READER).stream()
            .filter(reader -> reader.getHealth().reader().readerBuckets().from() == 0)
            .map(SimulatedNode::getId)
            .toList();
    MessageRule entries =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                readerIds.contains(sent.receiverId()) && !sent.senderId().startsWith("gateway"));
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    cluster.runFor(Duration.ofSeconds(5));
    return entries;
  }

  void finishReplay(MessageRule entries, Duration delay) {
    cluster.runFor(delay);
    entries.releaseMessages();
    cluster.runFor(Duration.ofMillis(500));
    expiryMessages.releaseMessages();
  }

  void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(client.commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer));
  }

  static Key findKey(String table, int shardIndex) {
    BucketRange buckets = BucketRange.ofShard(shardIndex, 2);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> Key.of(table, "p" + index))
        .filter(key -> buckets.contains(BucketRange.getBucket(key.getPartitionHash())))
        .findFirst()
        .orElseThrow();
  }
}
