package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No overdue hold is returned or sold, although its shard's readers or the snapshot are behind. */
@SuppressWarnings("JUnitMethodInvoked") // Some tests repeat another with delayed ticks.
class ReaderCatchUpScenarioTest extends OverdueHoldFixture {
  /** The entries arrive at different times between two polls of the readers. */
  @ParameterizedTest
  @ValueSource(ints = {10, 40, 70})
  void returnsNoOverdueHoldToReadThatAwaitsItsReplay(int delayMillis) {
    MessageRule entries = commitUnreplayedHold();
    var read = client.runReadOnly(view -> view.get(HOLD));

    finishReplay(entries, Duration.ofMillis(delayMillis));

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  @Test
  void returnsNoOverdueHoldToTableScanThatAwaitsItsReplay() {
    MessageRule entries = commitUnreplayedHold();
    List<Key> keys = new ArrayList<>();
    var scan =
        client.scanTable(
            TransactionOptions.DEFAULT,
            "hold",
            page -> {
              page.forEach(record -> keys.add(record.key()));
              return CompletableFuture.<Void>completedFuture(null);
            });

    finishReplay(entries, Duration.ofMillis(50));
    cluster.waitForResult(scan);

    assertThat(keys).isEmpty();
  }

  @Test
  void returnsNoOverdueHoldToReadOfTwoShardsThatAwaitsItsDelete() {
    commitOverdueHold();
    var read =
        client.runReadOnly(
            view -> view.getAll(List.of(HOLD, HOLD.withSortKey(new byte[1]), TICKET)));
    cluster.runFor(Duration.ofMillis(500));

    expiryMessages.releaseMessages();

    assertThat(cluster.waitForResult(read).value().getFirst()).isEmpty();
  }

  @Test
  void returnsNoOverdueHoldInSecondTableOfScan() {
    commitOverdueHold();
    List<Key> keys = new ArrayList<>();
    var scan =
        client.scanTables(
            TransactionOptions.DEFAULT,
            List.of("ticket", "hold"),
            page -> {
              page.forEach(record -> keys.add(record.key()));
              return CompletableFuture.<Void>completedFuture(null);
            });
    cluster.runFor(Duration.ofMillis(500));

    expiryMessages.releaseMessages();
    cluster.waitForResult(scan);

    assertThat(keys).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsNoOverdueHoldToSecondReadOfTransaction(boolean isScanned) {
    commitOverdueHold();
    var isHeld = client.runReadOnly(view -> readHoldAfterTicket(view, isScanned));
    cluster.runFor(Duration.ofMillis(500));

    expiryMessages.releaseMessages();

    assertThat(cluster.waitForResult(isHeld).value()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsNoOverdueHoldToSecondReadOfSingleAttempt(boolean isScanned) {
    commitOverdueHold();
    AsyncTransaction transaction = client.beginTransaction(TransactionOptions.DEFAULT);
    var singleAttempt = TransactionOptions.DEFAULT.withMaxAttemptCount(1);
    List<CompletableFuture<?>> reads =
        List.of(
            readHoldAfterTicket(transaction, isScanned),
            readHoldAfterTicket(transaction, isScanned),
            client.runReadOnly(singleAttempt, view -> readHoldAfterTicket(view, isScanned)));
    cluster.runFor(Duration.ofMillis(500));

    expiryMessages.releaseMessages();

    for (CompletableFuture<?> read : reads) {
      assertThatThrownBy(() -> cluster.waitForResult(read))
          .hasMessageContaining("SNAPSHOT_TOO_OLD");
    }
    AsyncTransaction repeat = client.beginTransaction(TransactionOptions.DEFAULT);
    assertThat(cluster.waitForResult(readHoldAfterTicket(repeat, isScanned))).isFalse();
  }

  @Test
  void returnsNoOverdueHoldFromPromptReply() {
    assertThat(scanHoldWithReplyDelay(Duration.ofMillis(100))).isFalse();
  }

  @Test
  void returnsNoOverdueHoldFromDelayedReply() {
    assertThat(scanHoldWithReplyDelay(Duration.ofMillis(1600))).isFalse();
  }

  @Test
  void returnsHoldThatExpiresAfterSnapshotOfSingleAttempt() {
    expiryMessages.releaseMessages();
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    AsyncTransaction transaction = client.beginTransaction(TransactionOptions.DEFAULT);
    cluster.waitForResult(transaction.get(TICKET));

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.waitForResult(transaction.get(HOLD))).isPresent();
  }

  @Test
  void refusesOverdueHoldInSecondReadWhileDisksRefuseDeletes() {
    expiryMessages.releaseMessages();
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
    cluster.runFor(Duration.ofSeconds(5));

    AsyncTransaction transaction = client.beginTransaction(TransactionOptions.DEFAULT);

    assertThatThrownBy(
            () -> cluster.waitForResult(readHoldAfterTicket(transaction, /* isScanned= */ false)))
        .hasMessageContaining("DISK_FULL");
  }

  /** The first attempt writes the hold without reading it, so its conflict prefetches the hold. */
  @ParameterizedTest
  @EnumSource(names = {"OPTIMISTIC", "BARRIER"})
  void returnsNoOverdueHoldWithConflictReply(ReadMode readMode) {
    assertThat(readHoldAfterConflict(TransactionOptions.DEFAULT.withReadMode(readMode))).isFalse();
  }

  /** The first attempt takes over a quarter of the timeout, so the second waits for a turn. */
  @ParameterizedTest
  @EnumSource(names = {"OPTIMISTIC", "BARRIER"})
  void returnsNoOverdueHoldInTurn(ReadMode readMode) {
    var options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(3));
    List<Object> messages = new ArrayList<>();
    cluster.getNetwork().observeSends(sent -> messages.add(sent.message()));

    assertThat(readHoldAfterConflict(options.withReadMode(readMode))).isFalse();
    assertThat(messages).hasAtLeastOneElementOfType(ReserveRequest.class);
  }

  @Test
  void commitsNothingOnUntrackedReadOfOverdueHold() {
    commitOverdueHold();
    var isHeld =
        client.runTransaction(transaction -> {
          var view = transaction.getSnapshotView();
          transaction.put(TICKET.withSortKey(new byte[1]), new byte[1]);
          return view.get(TICKET).thenCompose(_ -> view.get(HOLD)).thenApply(Optional::isPresent);
        });
    cluster.runFor(Duration.ofMillis(500));

    expiryMessages.releaseMessages();

    assertThat(cluster.waitForResult(isHeld).value()).isFalse();
  }

  /** A tracked first read takes no barrier. */
  @Test
  void commitsNothingOnUntrackedReadOfOverdueHoldAfterTrackedRead() {
    commitOverdueHold();
    var isHeld =
        client.runTransaction(transaction -> {
          transaction.put(TICKET.withSortKey(new byte[1]), new byte[1]);
          return transaction
              .get(TICKET)
              .thenCompose(_ -> transaction.getSnapshotView().get(HOLD))
              .thenApply(Optional::isPresent);
        });
    cluster.runFor(Duration.ofMillis(500));

    expiryMessages.releaseMessages();

    assertThat(cluster.waitForResult(isHeld).value()).isFalse();
  }

  @Test
  void commitsFirstOptimisticAttemptIfHoldExpiresAfterItsSnapshot() {
    expiryMessages.releaseMessages();
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    var delay = new CompletableFuture<Boolean>();
    var sale =
        client.runTransaction(transaction -> {
          transaction.put(TICKET.withSortKey(new byte[1]), new byte[1]);
          return transaction
              .get(TICKET)
              .thenCompose(_ -> delay)
              .thenCompose(_ -> transaction.getSnapshotView().get(HOLD));
        });
    cluster.runFor(Duration.ofSeconds(3));

    delay.complete(true);

    var result = cluster.waitForResult(sale);
    assertThat(result.retries().isEmpty()).as("isFirstAttempt").isTrue();
    assertThat(result.value()).isPresent();
  }

  /** Each read meets holds that expired over 1 s ago and await their purge. */
  @Test
  void finishesTransactionOfTwoReadsWhileHoldsKeepBecomingOverdue() {
    startLateExpiry(Duration.ofMillis(1200));
    long overdueMillis = cluster.getSimulation().getWallClockMillis() - 1400;

    var result =
        cluster.waitForResult(
            client.runReadOnly(view ->
                view.get(TICKET)
                    .thenCompose(_ -> view.scan(ScanQuery.ofPartition("hold", "section")))));

    assertThat(result.retries()).hasSizeLessThanOrEqualTo(1);
    assertThat(result.value().records())
        .isNotEmpty()
        .allMatch(record -> record.expiryTime().orElseThrow().toEpochMilli() > overdueMillis);
  }

  @Test
  void scansTableWhileEachDeleteTakesSixSeconds() {
    startLateExpiry(Duration.ofSeconds(6));
    long overdueMillis = cluster.getSimulation().getWallClockMillis() - 1400;
    List<VersionedRecord> records = new ArrayList<>();

    cluster.waitForResult(
        client.scanTable(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)),
            "hold",
            page -> {
              records.addAll(page);
              return CompletableFuture.<Void>completedFuture(null);
            }));

    assertThat(records)
        .isNotEmpty()
        .allMatch(record -> record.expiryTime().orElseThrow().toEpochMilli() > overdueMillis);
  }

  @Test
  void scansPartitionWhileEachDeleteTakesSixSeconds() {
    startLateExpiry(Duration.ofSeconds(6));

    var scan =
        client.runReadOnly(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)),
            view -> view.scan(ScanQuery.ofPartition("hold", "section")));
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(scan.isDone() && !scan.isCompletedExceptionally()).as("isSuccessful").isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsNoHoldThatWasOverdueAtCallWhileEachDeleteTakesSixSeconds(boolean isScanned) {
    startLateExpiry(Duration.ofSeconds(6));
    long overdueMillis = cluster.getSimulation().getWallClockMillis() - 1400;
    List<Key> keys =
        IntStream.range(0, 1500).mapToObj(index -> Key.of("hold", "section", "s" + index)).toList();

    var read =
        client.runReadOnly(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)),
            view ->
                isScanned
                    ? view.scan(ScanQuery.ofPartition("hold", "section"))
                        .thenApply(ScanPage::records)
                    : view.getRecords(keys)
                        .thenApply(records -> records.stream().flatMap(Optional::stream).toList()));

    assertThat(cluster.waitForResult(read).value())
        .isNotEmpty()
        .allMatch(record -> record.expiryTime().orElseThrow().toEpochMilli() > overdueMillis);
  }

  /** The hold becomes overdue while the scan is delayed, and the tick takes another 5 s. */
  @Test
  void returnsNoOverdueHoldToDelayedScanOfCallThatCanWrite() {
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    MessageRule requests = cluster.holdMessages(ScanRequest.class);
    var section = ScanQuery.ofPartition(HOLD.getTable(), HOLD.getPartitionKey());
    var scan =
        client.runTransaction(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)),
            transaction -> transaction.getSnapshotView().scan(section));
    cluster.runFor(Duration.ofSeconds(5));
    requests.releaseMessages();
    cluster.runFor(Duration.ofSeconds(5));

    expiryMessages.releaseMessages();

    assertThat(cluster.waitForResult(scan).value().records()).isEmpty();
  }

  @Test
  void returnsNoOverdueHoldToDelayedReadOnlyScanIfItsDeleteIsPrompt() {
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1)));
    MessageRule requests = cluster.holdMessages(ScanRequest.class);
    var section = ScanQuery.ofPartition(HOLD.getTable(), HOLD.getPartitionKey());
    var scan = client.runReadOnly(view -> view.scan(section));
    cluster.runFor(Duration.ofMillis(6500));
    requests.releaseMessages();
    cluster.runFor(Duration.ofSeconds(1));

    expiryMessages.releaseMessages();

    assertThat(cluster.waitForResult(scan).value().records()).isEmpty();
  }

  @Test
  void scansPartitionInCallThatCanWriteWhileEachDeleteTakesSixSeconds() {
    startLateExpiry(Duration.ofSeconds(6));

    var scan =
        client.runTransaction(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(20)),
            transaction -> transaction.scan(ScanQuery.ofPartition("hold", "section")));
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(scan.isDone() && !scan.isCompletedExceptionally()).as("isSuccessful").isTrue();
  }

  @Test
  void finishesTransactionOfTwoReadsWhileTicksAreDelayed() {
    areTicksDelayed = true;
    finishesTransactionOfTwoReadsWhileHoldsKeepBecomingOverdue();
  }

  @Test
  void scansTableWhileEachTickTakesSixSeconds() {
    areTicksDelayed = true;
    scansTableWhileEachDeleteTakesSixSeconds();
  }

  @Test
  void scansPartitionWhileEachTickTakesSixSeconds() {
    areTicksDelayed = true;
    scansPartitionWhileEachDeleteTakesSixSeconds();
  }

  @Test
  void readsKeysWhileEachTickTakesSixSeconds() {
    areTicksDelayed = true;
    returnsNoHoldThatWasOverdueAtCallWhileEachDeleteTakesSixSeconds(/* isScanned= */ false);
  }

  @Test
  void scansPartitionInCallThatCanWriteWhileEachTickTakesSixSeconds() {
    areTicksDelayed = true;
    scansPartitionInCallThatCanWriteWhileEachDeleteTakesSixSeconds();
  }

  /** The gateway refuses each copy before its tick is durable. */
  @ParameterizedTest
  @ValueSource(strings = {"table", "partition", "validation"})
  void finishesScanWhileEachFsyncTakesSeconds(String kind) {
    commitWrites(writes ->
        IntStream.range(0, 1500)
            .forEach(index ->
                writes.put(
                    Key.of("hold", "section", "s" + index),
                    new byte[1],
                    Duration.ofMillis(100L * index + 1))));
    expiryMessages.releaseMessages();
    cluster.getReplicas(0).forEach(node -> node.setDiskTaskDuration(Duration.ofSeconds(7)));
    cluster.runFor(Duration.ofSeconds(25));
    long overdueMillis = cluster.getSimulation().getWallClockMillis() - 1400;
    var options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));
    var section = ScanQuery.ofPartition("hold", "section");
    List<VersionedRecord> records = new ArrayList<>();

    switch (kind) {
      case "table" ->
          cluster.waitForResult(
              client.scanTable(
                  options,
                  "hold",
                  page -> {
                    records.addAll(page);
                    return CompletableFuture.<Void>completedFuture(null);
                  }));
      case "partition" ->
          records.addAll(
              cluster
                  .waitForResult(client.runReadOnly(options, view -> view.scan(section)))
                  .value()
                  .records());
      default ->
          records.addAll(
              cluster
                  .waitForResult(client.runTransaction(options, view -> view.scan(section)))
                  .value()
                  .records());
    }

    assertThat(records)
        .isNotEmpty()
        .allMatch(record -> record.expiryTime().orElseThrow().toEpochMilli() > overdueMillis);
  }

  @Test
  void sellsNothingOnUnchangedRangeWithOverdueHold() {
    commitWrites(
        writes -> writes.put(HOLD.withSortKey(new byte[1]), new byte[1], Duration.ofSeconds(1)));
    var section = ScanQuery.ofPartition(HOLD.getTable(), HOLD.getPartitionKey());
    Position position =
        cluster.waitForResult(client.runReadOnly(view -> view.scan(section))).position();
    cluster.runFor(Duration.ofSeconds(5));
    commitWrites(writes -> writes.delete(TICKET));

    var purchase =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(Precondition.ofUnchangedRange(section, position)),
            writes -> writes.put(TICKET, new byte[1]));
    cluster.runFor(Duration.ofMillis(500));
    expiryMessages.releaseMessages();

    assertThatThrownBy(() -> cluster.waitForResult(purchase))
        .hasMessageContaining("CONDITION_FAILED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsNoEmptyRangeOnOverdueHold(boolean hasTwoShards) {
    commitWrites(
        writes -> writes.put(HOLD.withSortKey(new byte[1]), new byte[1], Duration.ofSeconds(1)));
    cluster.runFor(Duration.ofSeconds(5));
    var isFree =
        Precondition.ofEmptyRange(ScanQuery.ofPartition(HOLD.getTable(), HOLD.getPartitionKey()));

    var purchase =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            hasTwoShards ? List.of(isFree, Precondition.ofAbsence(TICKET)) : List.of(isFree),
            writes -> writes.put(TICKET, new byte[1]));
    cluster.runFor(Duration.ofMillis(500));
    expiryMessages.releaseMessages();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(purchase).isCompleted();
  }

  /** The purchase has read the hold in time, from a reader that has failed since. */
  @Test
  void withholdsDelayedCommitWhoseOverdueHoldAwaitsItsReplay() {
    long expiryMillis = cluster.getSimulation().getWallClockMillis() + 2000;
    MessageRule entries = commitUnreplayedHold();
    long snapshot = Position.getSnapshotAt(cluster.getLogOracle().getEndOffset() - 1);
    var purchase =
        new TransactionRecord(
            new TransactionId(1, 0, 1),
            snapshot,
            snapshot,
            new ReadSet(new long[] {HOLD.getHash()}, List.of()).limitValidUntil(expiryMillis),
            List.of(Mutation.ofPut(TICKET, new byte[1])),
            List.of());
    cluster
        .getOperator()
        .sendRequest(
            "gateway-0", id -> new CommitRequest(id, Priority.NORMAL, false, purchase, List.of()));

    finishReplay(entries, Duration.ofMillis(50));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.waitForResult(client.runReadOnly(view -> view.get(TICKET))).value())
        .isEmpty();
  }
}
