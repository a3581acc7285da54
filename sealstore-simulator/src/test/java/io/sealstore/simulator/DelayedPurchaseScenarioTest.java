package io.sealstore.simulator;

import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.OracleFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Wherever a purchase is delayed, it does not commit on a hold that has become overdue. */
class DelayedPurchaseScenarioTest {
  private static final Key PRESALE = Key.of("presale", "event");
  private static final Key TICKET = Key.of("ticket", "number");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  /** The outage delays both commits, and the purchase reaches its gateway first. */
  @Test
  void abortsDelayedCommitThatReadRecordWhichIsNowOverdue() {
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1)));
    MessageRule ticks = holdTicksAndPurges(cluster);
    MessageRule purchases = cluster.holdMessages(CommitRequest.class);
    var purchase = startPurchase(client);
    cluster.runFor(Duration.ofSeconds(3));

    purchases.releaseMessages();
    cluster.runFor(Duration.ofMillis(100));
    ticks.releaseMessages();

    assertThat(cluster.waitForResult(purchase).value()).as("isPurchased").isFalse();
  }

  /** The gateway has already formed the batch, and repeats its request for an offset. */
  @Test
  void abortsCommitThatAwaitsOffsetUntilItsHoldIsOverdue() {
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1)));
    MessageRule ticks = holdTicksAndPurges(cluster);
    MessageRule grantRequests = cluster.holdMessages(GrantRequest.class);
    var purchase = startPurchase(client);
    cluster.runFor(Duration.ofSeconds(3));

    grantRequests.dropMessages();
    cluster.runFor(Duration.ofSeconds(3));
    ticks.dropMessages();

    assertThat(cluster.waitForResult(purchase).value()).as("isPurchased").isFalse();
  }

  /** The newest snapshot that such a gateway knows is below that of the purchase. */
  @Test
  void withholdsDelayedCommitAtGatewayThatHearsNoReader() {
    assertSellsNothingOnExpiredRead(/* sendsValidUntil= */ true);
  }

  @Test
  @ExpectedToFail(value = "servers-trust-valid-until", withExceptions = OracleFailure.class)
  void abortsDelayedPurchaseOfClientThatOmitsValidUntil() {
    assertSellsNothingOnExpiredRead(/* sendsValidUntil= */ false);
  }

  private void assertSellsNothingOnExpiredRead(boolean sendsValidUntil) {
    commitWrites(writes -> writes.put(PRESALE, new byte[1]));
    cluster.runFor(Duration.ofSeconds(1));
    cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.senderId().startsWith("reader") && sent.receiverId().equals("gateway-0"));
    cluster.runFor(Duration.ofSeconds(1));
    holdTicksAndPurges(cluster);
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1)));
    long expiryMillis =
        cluster
            .waitForResult(client.runReadOnly(view -> view.getRecord(PRESALE)))
            .value()
            .orElseThrow()
            .expiryTime()
            .orElseThrow()
            .toEpochMilli();
    long snapshot = Position.getSnapshotAt(cluster.getLogOracle().getEndOffset() - 1);
    var purchase =
        new TransactionRecord(
            new TransactionId(1, 0, 1),
            snapshot,
            snapshot,
            new ReadSet(new long[] {PRESALE.getHash()}, List.of())
                .limitValidUntil(sendsValidUntil ? expiryMillis : Validity.NEVER),
            List.of(Mutation.ofPut(TICKET, new byte[1])),
            List.of());
    cluster.runFor(Duration.ofSeconds(3));

    cluster
        .getOperator()
        .sendRequest(
            "gateway-0", id -> new CommitRequest(id, Priority.NORMAL, false, purchase, List.of()));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.waitForResult(client.runReadOnly(view -> view.get(TICKET))).value())
        .isEmpty();
  }

  @Test
  void sellsNothingOnOverdueHoldThatReadersHaveJustReplayed() {
    cluster.getNode("reader-1").kill();
    commitWrites(writes -> writes.put(TICKET, new byte[1], Duration.ofHours(1)));
    cluster.runFor(Duration.ofMillis(200));
    MessageRule releases =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                !sent.senderId().startsWith("gateway") && sent.receiverId().startsWith("reader"));
    var _ =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1)));
    cluster.runFor(Duration.ofSeconds(5));
    MessageRule ticks = holdTicksAndPurges(cluster);
    releases.releaseMessages();
    cluster.waitUntil(
        () -> cluster.getNode("reader-0").getMetric("reader_expiring_records") == 2,
        Duration.ofSeconds(1));
    cluster.runFor(Duration.ofMillis(200));

    var purchase = startPurchase(client);
    cluster.runFor(Duration.ofMillis(500));
    ticks.releaseMessages();

    assertThat(cluster.waitForResult(purchase).value()).as("isPurchased").isFalse();
  }

  @Test
  void commitsSlowAttemptOnLastBucketOfShardWhileNextShardHasNoReader() {
    int lastBucket = BucketRange.ofShard(0, 3).to() - 1;
    Key seat =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> Key.of("seat", "p" + index))
            .filter(key -> BucketRange.getBucket(key.getPartitionHash()) == lastBucket)
            .findFirst()
            .orElseThrow();
    try (var sharded = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 3, 0))) {
      sharded.getNodes(Role.READER).stream()
          .filter(reader -> reader.getHealth().reader().readerBuckets().contains(lastBucket + 1))
          .forEach(SimulatedNode::kill);
      sharded.waitForResult(
          sharded
              .connectClient()
              .getApi()
              .commitConditionally(
                  TransactionOptions.DEFAULT, Map.of(), writes -> writes.delete(seat)));
      MessageRule commits = sharded.holdMessages(CommitRequest.class);
      var purchase =
          sharded
              .connectClient()
              .getApi()
              .runTransaction(transaction ->
                  transaction
                      .get(seat)
                      .thenApply(value -> {
                        transaction.put(seat, new byte[1]);
                        return value;
                      }));
      sharded.runFor(Duration.ofMillis(1500));

      commits.releaseMessages();

      assertThat(sharded.waitForResult(purchase).value()).isEmpty();
    }
  }

  /** The lease has ended, so expiry no longer waits for the holder. */
  @Test
  void abortsDelayedCommitOfFormerHolderOfReservation() {
    MessageRule ticks = holdTicksAndPurges(cluster);
    var purchase = startReservedPurchase(Duration.ZERO, Duration.ofSeconds(3));
    cluster.runFor(Duration.ofMillis(3300));

    ticks.releaseMessages();

    assertThatThrownBy(() -> cluster.waitForResult(purchase)).hasMessageContaining("CONFLICT");
  }

  @Test
  void commitsLongAttemptOfHolderOfReservationWithinItsLease() {
    holdTicksAndPurges(cluster);
    Duration attemptDuration = Duration.ofMillis(1900);
    var purchase = startReservedPurchase(attemptDuration, attemptDuration);

    assertThat(cluster.waitForResult(purchase).value()).as("isPurchased").isTrue();
  }

  private static CompletableFuture<TransactionResult<Boolean>> startPurchase(
      AsyncSealstoreClient buyer) {
    return buyer.runTransaction(transaction ->
        transaction
            .get(PRESALE)
            .thenApply(value -> {
              value.ifPresent(_ -> transaction.put(TICKET, new byte[1]));
              return value.isPresent();
            }));
  }

  /** Loses two attempts. The hold expires 200 ms into the third, which has a reservation. */
  private CompletableFuture<TransactionResult<Boolean>> startReservedPurchase(
      Duration lostDuration, Duration reservedDuration) {
    SimulatedClient buyer = cluster.connectClient();
    var attemptCount = new AtomicInteger();
    return buyer
        .getApi()
        .runTransaction(
            TransactionOptions.DEFAULT.withMaxAttemptCount(3).withTimeout(Duration.ofMinutes(1)),
            transaction ->
                transaction
                    .get(PRESALE)
                    .thenCompose(hold -> {
                      transaction.put(TICKET, new byte[1]);
                      boolean isLost = attemptCount.incrementAndGet() < 3;
                      var result = new CompletableFuture<Boolean>();
                      Duration duration = isLost ? lostDuration : reservedDuration;
                      buyer
                          .getProcess()
                          .schedule(duration.toNanos(), () -> result.complete(hold.isPresent()));
                      if (!isLost) {
                        return result;
                      }
                      return buyer
                          .getApi()
                          .commitConditionally(
                              TransactionOptions.DEFAULT,
                              Map.of(),
                              writes -> writes.put(PRESALE, new byte[1], duration.plusMillis(200)))
                          .thenCompose(_ -> result);
                    }));
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(client.commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer));
  }
}
