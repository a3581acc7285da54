package io.sealstore.simulator;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.simulator.ExpiryFaults.holdPurges;
import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReservation;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ticks, purges and pins that gateways append. */
class GatewayExpiryScenarioTest {
  private static final Key HOLD = Key.of("hold", "section", "1");
  private static final Key TICKET = Key.of("ticket", "1");
  private static final byte[] VALUE = {1};
  private static final Duration TIME_TO_LIVE = Duration.ofMillis(300);

  /** A hold has expired after this time, but is not overdue. */
  private static final Duration DELAY = Duration.ofMillis(600);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void appendsNothingForReadsAndScansWhileNothingIsDue() {
    cluster.waitForResult(
        client.commitConditionally(
            DEFAULT, List.of(), writes -> writes.put(HOLD, VALUE, Duration.ofHours(1))));
    long endOffset = cluster.getLogOracle().getEndOffset();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(hasRecord(HOLD)).isTrue();
    cluster.waitForResult(
        client.scanTable(DEFAULT, "hold", _ -> CompletableFuture.completedFuture(true)));

    assertThat(cluster.getLogOracle().getEndOffset()).isEqualTo(endOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsExpiryOnceBeforeOverwriteOfUnpurgedHold(boolean isConditional) {
    MessageRule purges = holdPurges(cluster);
    Position start = putHold();
    cluster.runFor(DELAY);

    cluster.waitForResult(
        isConditional
            ? client.commitConditionally(
                DEFAULT, List.of(Precondition.ofAbsence(HOLD)), writes -> writes.put(HOLD, VALUE))
            : client.runTransaction(tx -> tx.get(HOLD).thenRun(() -> tx.put(HOLD, VALUE))));
    purges.releaseMessages();
    cluster.runFor(DELAY);

    assertThat(listChanges(start)).map(Change::isExpired).containsExactly(true, false);
    assertThat(hasRecord(HOLD)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void reportsExpiryBeforeBlindOverwrite(boolean hasCondition, boolean isDelete) {
    MessageRule purges = holdPurges(cluster);
    Position start = putHold();
    cluster.runFor(DELAY);

    cluster.waitForResult(
        client.commitConditionally(
            DEFAULT,
            hasCondition ? List.of(Precondition.ofAbsence(TICKET)) : List.of(),
            isDelete ? writes -> writes.delete(HOLD) : writes -> writes.put(HOLD, VALUE)));
    purges.releaseMessages();
    cluster.runFor(DELAY);

    assertThat(listChanges(start)).map(Change::isExpired).containsExactly(true, false);
  }

  @Test
  void commitsBlindPutsWhileOneShardHasNoReader() {
    holdPurges(cluster);
    List<Key> keys = IntStream.range(0, 12).mapToObj(index -> Key.of("hold", "p" + index)).toList();
    cluster.waitForResult(
        client.commitConditionally(
            DEFAULT,
            List.of(),
            writes -> keys.forEach(key -> writes.put(key, VALUE, TIME_TO_LIVE))));
    cluster.getNode("reader-0").kill();
    cluster.getNode("reader-2").kill();
    cluster.runFor(Duration.ofSeconds(2));

    for (int index = 0; index < 12; index++) {
      Key key = Key.of("hold", "new" + index);
      var commit = client.commitConditionally(DEFAULT, List.of(), writes -> writes.put(key, VALUE));
      assertThat(cluster.waitForResult(commit).position().value()).isPositive();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 2000})
  void commitsBlindDeleteWhoseKeyIsReadSlowly(int timeoutMillis) {
    holdPurges(cluster);
    putHold();
    cluster.runFor(DELAY);
    MessageRule reads = holdReadsOfHold();

    cluster.waitForResult(
        client.commitConditionally(
            DEFAULT.withTimeout(Duration.ofMillis(timeoutMillis)),
            List.of(),
            writes -> writes.delete(HOLD)));

    // The late reply must cause no further append.
    cluster.runFor(DELAY);
    long endOffset = cluster.getLogOracle().getEndOffset();
    reads.releaseMessages();
    cluster.runFor(DELAY);
    assertThat(cluster.getLogOracle().getEndOffset()).isEqualTo(endOffset);
  }

  @ParameterizedTest
  @EnumSource(names = {"SNAPSHOT_TOO_OLD", "OVERLOADED"})
  void commitsBlindPutWhoseReadsAreRefused(Refusal.Reason reason) {
    holdPurges(cluster);
    putHold();
    cluster.runFor(DELAY);
    MessageRule reads = holdReadsOfHold();

    var put =
        client.commitConditionally(
            DEFAULT.withTimeout(DELAY), List.of(), writes -> writes.put(HOLD, VALUE));
    refuseReads(reads, reason, /* count= */ Integer.MAX_VALUE, put);

    assertThat(cluster.waitForResult(put).retries()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsExpiryBeforeOverwriteWhoseCheckLosesItsSnapshot(boolean isBlind) {
    holdPurges(cluster);
    Position start = putHold();
    cluster.runFor(DELAY);
    MessageRule reads = holdReadsOfHold();

    var put =
        client.commitConditionally(
            DEFAULT.withMaxAttemptCount(1),
            isBlind ? List.of() : List.of(Precondition.ofAbsence(HOLD)),
            writes -> writes.put(HOLD, VALUE));
    // The gateway asks both replicas of the shard.
    refuseReads(reads, Refusal.Reason.SNAPSHOT_TOO_OLD, /* count= */ 2, put);
    reads.dropMessages();
    cluster.waitForResult(put);

    assertThat(listChanges(start)).map(Change::isExpired).containsExactly(true, false);
  }

  @Test
  void reportsExpiryBeforeBlindPutThatPrecedesItsTick() {
    MessageRule ticks = holdTicksAndPurges(cluster);
    Position start = putHold();
    cluster.runFor(DELAY);
    cluster.getSimulation().schedule(Duration.ofMillis(50).toNanos(), ticks::releaseMessages);

    putHold();

    assertThat(listChanges(start)).map(Change::isExpired).containsExactly(true, false);
  }

  @Test
  @ExpectedToFail(value = "feed-omits-expiry-delete", withExceptions = AssertionError.class)
  void reportsExpiryThatOvertakesBlindPut() {
    holdPurges(cluster);
    Position start = putHold();
    MessageRule grants = ExpiryFaults.holdGrantsOfRecords(cluster);
    var put = client.commitConditionally(DEFAULT, List.of(), writes -> writes.put(HOLD, VALUE));
    cluster.pollUntil("the expiry", () -> cluster.getVerdictOracle().getModel().isUnpurged(HOLD));
    grants.releaseMessages();
    cluster.waitForResult(put);

    assertThat(listChanges(start)).map(Change::isExpired).containsExactly(true, false);
  }

  @Test
  void readsNothingBeforeBlindPutIntoTableWithoutExpiringRecords() {
    holdPurges(cluster);
    putHold();
    cluster.runFor(DELAY);
    List<Key> readKeys = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof ShardRead read) {
            readKeys.addAll(read.request().keys());
          }
        });

    cluster.waitForResult(
        client.commitConditionally(DEFAULT, List.of(), writes -> writes.put(TICKET, VALUE)));

    assertThat(readKeys).doesNotContain(TICKET);
  }

  @Test
  void returnsNoPinnedHoldAfterItsExpiryTime() {
    pinHoldUntilOverdue();

    assertThat(hasRecord(HOLD)).isFalse();
  }

  @Test
  void returnsNoOverduePinnedHoldInLaterReadOfAttempt() {
    pinHoldUntilOverdue();

    var result =
        cluster.waitForResult(
            client.runReadOnly(view -> view.get(TICKET).thenCompose(_ -> view.get(HOLD))));

    assertThat(result.value()).isEmpty();
    assertThat(result.retries()).hasSize(1);
  }

  @Test
  void returnsNoOverduePinnedHoldInTableScan() {
    pinHoldUntilOverdue();
    List<VersionedRecord> records = new ArrayList<>();

    cluster.waitForResult(
        client.scanTable(
            DEFAULT, "hold", page -> CompletableFuture.completedFuture(records.addAll(page))));

    assertThat(records).isEmpty();
  }

  /** Such a record is due only from its write on. */
  @Test
  void returnsNoPinnedHoldThatWasOverdueAtItsWriteInTableScan() {
    pinHold();
    var expiryTime = Instant.ofEpochMilli(cluster.getSimulation().getWallClockMillis() + 100);
    cluster.runFor(Duration.ofMillis(1300));
    cluster.waitForResult(
        client.commitConditionally(
            DEFAULT, List.of(), writes -> writes.put(HOLD, VALUE, expiryTime)));
    cluster.runFor(Duration.ofMillis(200));
    List<VersionedRecord> records = new ArrayList<>();

    cluster.waitForResult(
        client.scanTable(
            DEFAULT, "hold", page -> CompletableFuture.completedFuture(records.addAll(page))));

    assertThat(records).isEmpty();
  }

  @Test
  void namesConditionThatLosesLastAttemptToExpiry() {
    cluster.waitForResult(
        client.commitConditionally(
            DEFAULT, List.of(), writes -> writes.put(TICKET, VALUE, Duration.ofHours(1))));
    putHold();
    pinHold();
    cluster.runFor(DELAY);

    // The pin of another keeps the hold present, so a second comparison finds no mismatch.
    var purchase =
        client.commitConditionally(
            DEFAULT.withMaxAttemptCount(1),
            List.of(Precondition.ofPresence(TICKET), Precondition.ofPresence(HOLD)),
            writes -> writes.put(Key.of("order", "1"), VALUE));

    var failure = (NotAppliedException) cluster.waitForResult(purchase.handle((_, error) -> error));
    assertThat(failure).hasMessageContaining("CONFLICT").hasMessageContaining("has expired");
    assertThat(failure.getKey()).contains(HOLD);
  }

  @Test
  void commitsBlindPutOfHolderWithinItsPin() {
    AsyncReservation reservation = pinHoldUntilOverdue();
    long startNanos = cluster.getSimulation().getNanoTime();

    cluster.waitForResult(
        reservation.commitConditionally(
            DEFAULT,
            null,
            List.of(Precondition.ofAbsence(TICKET)),
            writes -> writes.put(HOLD, VALUE)));

    // The pin would last for another 700 ms.
    assertThat(Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(300));
  }

  private AsyncReservation pinHoldUntilOverdue() {
    putHold();
    Instant expiryTime =
        cluster
            .waitForResult(client.runReadOnly(view -> view.getRecord(HOLD)))
            .value()
            .orElseThrow()
            .expiryTime()
            .orElseThrow();
    cluster.runFor(
        Duration.ofMillis(
            expiryTime.toEpochMilli() - cluster.getSimulation().getWallClockMillis() - 100));
    AsyncReservation reservation = pinHold();
    cluster.runFor(Duration.ofMillis(1300));
    return reservation;
  }

  @Test
  void reportsExpiryBeforeOverwriteWhileReadersDoNotAnswer() {
    holdPurges(cluster);
    Position start = putHold();
    cluster.runFor(DELAY);
    MessageRule commits = cluster.holdMessages(CommitRequest.class);
    var overwrite = client.runTransaction(tx -> tx.get(HOLD).thenRun(() -> tx.put(HOLD, VALUE)));
    cluster.runFor(Duration.ofMillis(50));

    MessageRule reads = cluster.holdMessages(ShardRead.class);
    commits.releaseMessages();
    cluster.runFor(Duration.ofSeconds(4));
    reads.dropMessages();
    cluster.waitForResult(overwrite);

    assertThat(listChanges(start)).map(Change::isExpired).containsExactly(true, false);
  }

  @Test
  void showsExpiryByLogTimeOfFeedPageBeforeItsPurge() {
    holdPurges(cluster);
    putHold();
    ChangePage firstPage = readFeed(new Position(0));
    Instant expiryTime =
        firstPage.transactions().getLast().changes().getFirst().expiryTime().orElseThrow();
    cluster.runFor(DELAY);

    ChangePage secondPage = readFeed(firstPage.resumePosition());

    assertThat(firstPage.logTime().orElseThrow()).isBefore(expiryTime);
    assertThat(secondPage.logTime().orElseThrow()).isAfterOrEqualTo(expiryTime);
    assertThat(secondPage.transactions()).isEmpty();
  }

  @Test
  void endsPinOfReleasedReservation() {
    putHold();
    AsyncReservation reservation = pinHold();
    cluster.runFor(DELAY);
    assertThat(hasRecord(HOLD)).isTrue();

    cluster.waitForResult(reservation.releaseTurn());
    cluster.runFor(Duration.ofMillis(100));

    assertThat(hasRecord(HOLD)).isFalse();
  }

  @Test
  void endsPinOnWhichCommitOfHolderDoesNotDepend() {
    cluster.waitForResult(
        pinHold()
            .commitConditionally(
                DEFAULT,
                null,
                List.of(Precondition.ofAbsence(HOLD)),
                writes -> writes.put(HOLD, VALUE, TIME_TO_LIVE)));

    cluster.runFor(DELAY);

    assertThat(hasRecord(HOLD)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsUnchangedRangeOnlyIfHoldWasPresentAtItsCommit(boolean isPinned) {
    holdTicksAndPurges(cluster);
    putHold();
    AsyncReservation reservation = isPinned ? pinHold() : null;
    cluster.runFor(DELAY);
    // Without the pin, the stamp of this commit expires the hold at the commit's own position.
    Consumer<WriteOperations> writer = writes -> writes.put(TICKET, VALUE);
    var sale =
        reservation == null
            ? client.commitConditionally(DEFAULT, List.of(), writer)
            : reservation.commitConditionally(
                DEFAULT, null, List.of(Precondition.ofPresence(HOLD)), writer);
    Position commit = cluster.waitForResult(sale).position();

    var unchanged = Precondition.ofUnchangedRange(ScanQuery.ofPartition(HOLD), commit);
    var nextCommit =
        client.commitConditionally(DEFAULT, List.of(unchanged), writes -> writes.delete(TICKET));

    boolean hasFailed = cluster.waitForResult(nextCommit.handle((_, failure) -> failure != null));
    assertThat(hasFailed).isEqualTo(isPinned);
    assertThat(hasRecord(HOLD)).isFalse();
  }

  @Test
  void retriesSlowlyWhilePinOfAnotherKeepsExpiredHold() {
    putHold();
    pinHold();
    cluster.runFor(DELAY);

    var purchase =
        client.runTransaction(
            tx -> tx.get(HOLD).thenAccept(hold -> hold.ifPresent(_ -> tx.put(TICKET, VALUE))));

    assertThat(cluster.waitForResult(purchase).retries()).hasSizeBetween(1, 30);
    assertThat(hasRecord(TICKET)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesPurgeAndPinOfClient(boolean isPurge) {
    long snapshot = putHold().value();
    var id = new TransactionId(1, 0, 1);
    TransactionRecord record =
        isPurge
            ? TransactionRecord.ofPurge(id, snapshot, List.of(HOLD))
            : TransactionRecord.ofPin(
                id, snapshot, /* pinId= */ 1, new ReadSet(new long[] {HOLD.getHash()}, List.of()));
    List<Object> messages = new ArrayList<>();
    cluster.getNetwork().observeSends(sent -> messages.add(sent.message()));
    long endOffset = cluster.getLogOracle().getEndOffset();

    cluster
        .getOperator()
        .sendRequest(
            "gateway-0",
            requestId ->
                new CommitRequest(
                    requestId, Priority.NORMAL, /* isResubmission= */ true, record, List.of()));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(cluster.getLogOracle().getEndOffset()).isEqualTo(endOffset);
    assertThat(messages)
        .anyMatch(message ->
            message instanceof Refusal refusal
                && refusal.reason() == Refusal.Reason.INVALID_REQUEST);
  }

  private MessageRule holdReadsOfHold() {
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.message() instanceof ShardRead read && read.request().keys().contains(HOLD));
  }

  /** Answers {@code count} held reads for their readers, or fewer if {@code commit} ends first. */
  private void refuseReads(
      MessageRule reads, Refusal.Reason reason, int count, CompletableFuture<?> commit) {
    for (int index = 0; index < count; index++) {
      int refusedCount = index;
      cluster.waitUntil(
          () -> commit.isDone() || reads.getHeldMessages().size() > refusedCount,
          DEFAULT.timeout());
      if (commit.isDone()) {
        return;
      }
      Transmission sent = reads.getHeldMessages().get(index);
      var refusal = new Refusal(((ShardRead) sent.message()).request().requestId(), reason, "");
      SimulatedProcess gateway =
          requireNonNull(cluster.getNode(sent.senderId()).getHost().findProcess());
      Environment environment = gateway.getEnvironment();
      gateway.runEvent(
          () -> environment.deliverMessage(environment.getPeer(sent.receiverId()), refusal));
    }
  }

  private Position putHold() {
    return cluster
        .waitForResult(
            client.commitConditionally(
                DEFAULT, List.of(), writes -> writes.put(HOLD, VALUE, TIME_TO_LIVE)))
        .position();
  }

  private boolean hasRecord(Key key) {
    return cluster.waitForResult(client.runReadOnly(view -> view.get(key))).value().isPresent();
  }

  private ChangePage readFeed(Position after) {
    var through = new Position(Position.getSnapshotAt(cluster.getLogOracle().getEndOffset() - 1));
    return cluster.waitForResult(client.readChanges(DEFAULT, after, through, Set.of("hold")));
  }

  private AsyncReservation pinHold() {
    var reservation = client.getReservation(/* reservationId= */ 1);
    cluster.waitForResult(
        reservation.pollTurn(
            DEFAULT,
            List.of(Precondition.ofPresence(HOLD)),
            List.of(TICKET),
            List.of(),
            DELAY,
            DEFAULT.timeout()));
    return reservation;
  }

  private List<Change> listChanges(Position after) {
    List<Change> changes = new ArrayList<>();
    for (Position position = after;
        position.getOffset() < cluster.getLogOracle().getEndOffset() - 1; ) {
      ChangePage page = readFeed(position);
      page.transactions().forEach(transaction -> changes.addAll(transaction.changes()));
      position = page.resumePosition();
    }
    return changes;
  }
}
