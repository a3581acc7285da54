package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReservation;
import io.sealstore.client.AsyncReservation.Status;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeat of an idempotency key commits nothing, in a client that lacks the first call's id. */
class RepeatScenarioTest {
  private static final Key SOLD = Key.of("sold", "event");
  private static final Key SEAT = Key.of("seat", "17");
  private static final IdempotencyKey KEY =
      IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(5));
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withIdempotencyKey(KEY);
  private static final TransactionOptions SHORT_OPTIONS =
      OPTIONS.withTimeout(Duration.ofMillis(100));

  /** A fence is no refusal of such a call, as with a deadline. */
  private static final TransactionOptions STORING_OPTIONS =
      OPTIONS.withIdempotencyKey(KEY.withStoredRefusal());

  /** How a call ends without a commit. */
  enum Refusal {
    NO_WRITES,
    EXCEPTION,
    OUT_OF_BOUNDS,
    CONDITION_FAILED
  }

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));

  private final SimulatedClient firstClient = cluster.connectClient();
  private final AsyncSealstoreClient first = firstClient.getApi();
  private final AsyncSealstoreClient second = cluster.connectClient().getApi();

  @ParameterizedTest
  @EnumSource
  void abortsDelayedCommitOfFunction(Refusal refusal) {
    MessageRule commits = holdCommitsOfFirstClient();
    assertRefusalIsFinal(sellInFunction(first, SHORT_OPTIONS), commits, refusal);
  }

  @ParameterizedTest
  @EnumSource
  void abortsDelayedConditionalCommit(Refusal refusal) {
    MessageRule commits = holdCommitsOfFirstClient();
    assertRefusalIsFinal(sellConditionally(first, SHORT_OPTIONS), commits, refusal);
  }

  @Test
  void abortsDelayedCommitThatFollowsEarlierRefusal() {
    refuseCall(Refusal.NO_WRITES);
    abortsDelayedCommitOfFunction(Refusal.NO_WRITES);
  }

  @ParameterizedTest
  @EnumSource
  void cancelsOnlyIdsThatPrecedeRefusal(Refusal refusal) {
    String earlierId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall(refusal);
    String laterId = cluster.waitForResult(first.createTransactionId(OPTIONS));

    assertThatThrownBy(() -> sellWithId(earlierId)).hasMessageContaining("CANCELLED");
    assertThat(sellWithId(laterId).kind()).isEqualTo(Kind.COMMITTED);
  }

  @ParameterizedTest
  @EnumSource
  void leavesKeyUnused(Refusal refusal) {
    TransactionOptions singleAttempt = OPTIONS.withMaxAttemptCount(1);
    refuseCall(refusal);
    assertThat(deleteKey()).isFalse();
    refuseCall(refusal);
    assertThat(awaitKind(sellInFunction(first, singleAttempt))).isEqualTo(Kind.COMMITTED);
    assertThat(deleteKey()).isTrue();
    refuseCall(refusal);
    assertThat(awaitKind(sellConditionally(first, singleAttempt))).isEqualTo(Kind.COMMITTED);
    assertThat(awaitKind(sellConditionally(second, singleAttempt))).isEqualTo(Kind.DUPLICATE);
  }

  @Test
  void reportsDuplicateIfKeyIsUsedJustBeforeFence() {
    MessageRule commits = holdCommitsOfFirstClient();
    var repeat = first.runTransaction(OPTIONS, _ -> completedFuture(false));
    cluster.waitUntil(() -> !commits.getHeldMessages().isEmpty(), OPTIONS.timeout());
    assertThat(awaitKind(sellInFunction(second, OPTIONS))).isEqualTo(Kind.COMMITTED);
    commits.releaseMessages();

    assertThat(awaitKind(repeat)).isEqualTo(Kind.DUPLICATE);
    assertThat(awaitKind(sellInFunction(second, OPTIONS))).isEqualTo(Kind.DUPLICATE);
  }

  @Test
  void reportsTimeoutInsteadOfRefusalWithoutFence() {
    var _ = holdCommitsOfFirstClient();

    assertThat(awaitFailure(first.runTransaction(SHORT_OPTIONS, _ -> completedFuture(false))))
        .isInstanceOf(NotAppliedException.class)
        .hasMessageContaining("TIMEOUT");
  }

  @Test
  void answersConcurrentRepeatsThatWriteNothing() {
    TransactionOptions options = OPTIONS.withReadMode(ReadMode.STALE).withMaxAttemptCount(1);
    var repeats =
        Stream.generate(() -> first.runTransaction(options, _ -> completedFuture(false)))
            .limit(50)
            .toList();

    assertThat(repeats).allMatch(repeat -> awaitKind(repeat) == Kind.READ_ONLY);
  }

  @Test
  void sendsAtMostTwoFencesForEachConcurrentRepeat() {
    int repeatCount = 50;
    var commitCount = new AtomicInteger();
    cluster.getNetwork().observeSends(sent -> commitCount.addAndGet(isAppend(sent) ? 1 : 0));
    var repeats =
        Stream.generate(() -> first.runTransaction(OPTIONS, _ -> completedFuture(false)))
            .limit(repeatCount)
            .toList();

    assertThat(repeats).allMatch(repeat -> awaitKind(repeat) == Kind.READ_ONLY);
    assertThat(commitCount).hasValueLessThanOrEqualTo(2 * repeatCount);
  }

  @Test
  void storesNoRecordForRefusal() {
    refuseCall(Refusal.NO_WRITES);

    assertThat(countRecords()).isZero();
  }

  @Test
  void keepsIdCancelledAfterReadersHaveDiscardedFence() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall(Refusal.NO_WRITES);
    putSeat();
    cluster.runFor(Duration.ofSeconds(70));

    assertThatThrownBy(() -> sellWithId(transactionId)).hasMessageContaining("SNAPSHOT_TOO_OLD");
  }

  @Test
  void appendsOnlyFenceAndCancellationForFailedConditionWithId() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    Set<Object> appends = new HashSet<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CommitRequest request
              && request.transaction().counterUpdates().isEmpty()) {
            appends.add(request.transaction().id());
          } else if (sent.message() instanceof CloseKeyRequest request) {
            appends.add(request);
          }
        });
    List<Precondition> preconditions = List.of(Precondition.ofPresence(SEAT));
    var commit =
        first.commitConditionally(
            OPTIONS, transactionId, preconditions, RepeatScenarioTest::addSale);

    assertThat(awaitFailure(commit)).hasMessageContaining("CONDITION_FAILED");
    assertThat(appends).hasSize(2);
    putSeat();
    assertThatThrownBy(() -> sellWithId(transactionId)).hasMessageContaining("CANCELLED");
  }

  @Test
  void refusesOnlyAttemptAfterFenceThatFollowsItsReads() {
    var call = sellAfter(OPTIONS, () -> refuseCall(Refusal.NO_WRITES));

    assertThat(awaitFailure(call)).hasMessageContaining("ALREADY_REFUSED");
    assertThat(countSales()).isZero();
  }

  @Test
  void commitsOnlyAttemptAlthoughFenceFollowsItsReadsIfKeyStoresRefusal() {
    var call = sellAfter(STORING_OPTIONS, () -> refuseCall(Refusal.NO_WRITES));

    assertThat(awaitKind(call)).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void namesKeyOfConflictThatFollowsFence() {
    var call =
        sellAfter(
            OPTIONS,
            () -> {
              putSeat();
              refuseCall(Refusal.NO_WRITES);
            });

    assertThat(awaitFailure(call)).hasMessageContaining("reason=CONFLICT, key=" + SEAT);
  }

  @Test
  void reportsDuplicateToOnlyAttemptIfCommitFollowsFence() {
    var call =
        sellAfter(
            OPTIONS,
            () -> {
              refuseCall(Refusal.NO_WRITES);
              var _ = awaitKind(sellInFunction(second, OPTIONS));
            });

    assertThat(awaitKind(call)).isEqualTo(Kind.DUPLICATE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOnlyAttemptWithStoredRefusalWhileOtherClientsPollKey(boolean isConditional) {
    startPollers();
    TransactionOptions options = STORING_OPTIONS.withMaxAttemptCount(1);
    var call = isConditional ? sellConditionally(first, options) : sellInFunction(first, options);

    assertThat(awaitKind(call)).isEqualTo(Kind.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsStoredFenceAsUnusedKey(boolean isConditional) {
    storeFence();
    var call = isConditional ? sellConditionally(first, OPTIONS) : sellInFunction(first, OPTIONS);

    assertThat(awaitKind(call)).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void commitsWithNewIdAfterStoredFence() {
    String earlierId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    storeFence();
    assertThatThrownBy(() -> sellWithId(earlierId)).hasMessageContaining("use a new id");
    String laterId = cluster.waitForResult(first.createTransactionId(OPTIONS));

    assertThat(sellWithId(laterId).kind()).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void abortsRequestWithoutIdThatHttpServiceReadsAfterRefusal() {
    var options = OPTIONS.withIdempotencyKey(KEY.withStoredRefusal().withoutRepeatTracking());
    List<Precondition> preconditions = List.of(Precondition.ofPresence(SEAT));
    assertThat(
            awaitFailure(
                second.commitConditionally(options, preconditions, RepeatScenarioTest::addSale)))
        .hasMessageContaining("CONDITION_FAILED");

    // The HTTP service starts the call only when it reads the delayed request.
    assertThat(awaitFailure(sellConditionally(first, options)))
        .isInstanceOf(NotAppliedException.class)
        .hasMessageContaining("ALREADY_REFUSED");

    cluster.runFor(KEY.lifetime().plusSeconds(2));
    assertThat(awaitKind(sellConditionally(first, options))).isEqualTo(Kind.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOtherRequestWithCommittedId(boolean isConditionFailing) {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    var commit = sellWithId(transactionId);

    var otherRequest =
        second.commitConditionally(
            TransactionOptions.DEFAULT,
            transactionId,
            isConditionFailing ? List.of(Precondition.ofPresence(SEAT)) : List.of(),
            writes -> writes.put(SOLD, new byte[1]));

    assertThat(awaitFailure(otherRequest)).hasMessageContaining("IDEMPOTENCY_KEY_REUSED");
    assertThat(sellWithId(transactionId).position()).isEqualTo(commit.position());
    assertThat(cluster.waitForResult(second.resolveOutcome(OPTIONS, transactionId)))
        .contains(commit.position());
  }

  @Test
  void refusesCommittedIdWithOtherKeyAndFailingCondition() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    sellWithId(transactionId);

    var otherRequest =
        second.commitConditionally(
            OPTIONS.withIdempotencyKey("other-payment"),
            transactionId,
            List.of(Precondition.ofPresence(SEAT)),
            RepeatScenarioTest::addSale);

    assertThat(awaitFailure(otherRequest)).hasMessageContaining("IDEMPOTENCY_KEY_REUSED");
  }

  @Test
  void cancelsEarlierIdWhenRepeatHasCancelledId() {
    String earlierId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    String laterId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    cluster.waitForResult(first.resolveOutcome(OPTIONS, laterId));

    assertThatThrownBy(() -> sellWithId(laterId)).hasMessageContaining("CANCELLED");
    assertThatThrownBy(() -> sellWithId(earlierId)).hasMessageContaining("CANCELLED");
  }

  @Test
  void reportsCommitToCopyWhoseConditionFailsAfterDeletionOfKey() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    List<Precondition> preconditions = List.of(Precondition.ofAbsence(SEAT));
    Consumer<WriteOperations> writer = writes -> writes.put(SEAT, new byte[1]);
    var commit =
        cluster.waitForResult(
            first.commitConditionally(OPTIONS, transactionId, preconditions, writer));
    assertThat(deleteKey()).isTrue();

    var copy = second.commitConditionally(OPTIONS, transactionId, preconditions, writer);

    assertThat(cluster.waitForResult(copy).position()).isEqualTo(commit.position());
  }

  @Test
  void cancelsOtherRequestWithAbortedId() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    List<String> failures =
        Stream.of(2, 1)
            .map(delta ->
                first.commitConditionally(
                    TransactionOptions.DEFAULT,
                    transactionId,
                    List.of(),
                    writes -> writes.addToCounter(SOLD, delta, /* minimum= */ 0, /* maximum= */ 1)))
            .map(call -> awaitFailure(call).getMessage())
            .toList();

    assertThat(failures.getFirst()).contains("OUT_OF_BOUNDS");
    assertThat(failures.getLast()).contains("CANCELLED");
  }

  @Test
  void keepsIdCancelledAfterRefusalWithShorterLifetime() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall(Refusal.CONDITION_FAILED);
    var options = OPTIONS.withIdempotencyKey(KEY.withLifetime(Duration.ofMillis(100)));
    var _ = awaitKind(second.runTransaction(options, _ -> completedFuture(false)));
    cluster.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(() -> sellWithId(transactionId)).hasMessageContaining("CANCELLED");
  }

  @Test
  void keepsIdCancelledAfterDeletionOfUnusedKey() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall(Refusal.CONDITION_FAILED);
    var _ = deleteKey();

    assertThatThrownBy(() -> sellWithId(transactionId)).hasMessageContaining("CANCELLED");
  }

  /** The writer takes a turn and then fetches an id for each attempt. */
  @Test
  void commitsWithIdInTurnWhileOtherClientsPollKey() {
    startPollers();
    boolean isCommitted = false;
    for (long reservationId = 1; reservationId <= 3 && !isCommitted; reservationId++) {
      AsyncReservation reservation = first.getReservation(reservationId);
      Status status = Status.WAITING;
      while (status == Status.WAITING) {
        status =
            cluster.waitForResult(
                reservation.pollTurn(
                    OPTIONS,
                    List.of(),
                    List.of(),
                    List.of(SOLD),
                    Duration.ZERO,
                    OPTIONS.timeout()));
      }
      String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
      cluster.runFor(Duration.ofMillis(50));
      var commit =
          reservation.commitConditionally(
              OPTIONS, transactionId, List.of(), RepeatScenarioTest::addSale);
      isCommitted = awaitFailure(commit) == null;
    }

    assertThat(isCommitted).isTrue();
  }

  /** The Python client validates its reads with version 1, which no commit has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dismissesWaiterUnlessFailedVersionIsOfCommit(boolean isVersionOfCommit) {
    putSeat();
    long version = isVersionOfCommit ? Position.pack(Layout.FIRST_OFFSET, 1) : 1;
    List<Precondition> preconditions = List.of(Precondition.ofVersion(SEAT, version));
    LongFunction<CompletableFuture<Status>> pollTurn =
        reservationId ->
            first
                .getReservation(reservationId)
                .pollTurn(
                    OPTIONS.withIdempotencyKey("payment-" + reservationId),
                    preconditions,
                    List.of(SEAT),
                    List.of(),
                    Duration.ofSeconds(1),
                    OPTIONS.timeout());
    assertThat(cluster.waitForResult(pollTurn.apply(1))).isEqualTo(Status.GRANTED);
    var waiter = pollTurn.apply(2);
    cluster.runFor(Duration.ofMillis(50));

    var validation =
        first
            .getReservation(1)
            .commitConditionally(
                OPTIONS.withIdempotencyKey("payment-1"),
                null,
                preconditions,
                RepeatScenarioTest::addSale);

    assertThat(awaitFailure(validation)).hasMessageContaining("CONDITION_FAILED");
    assertThat(cluster.waitForResult(waiter))
        .isEqualTo(isVersionOfCommit ? Status.GRANTED : Status.DISMISSED);
  }

  private void startPollers() {
    for (int index = 0; index < 8; index++) {
      pollKey(cluster.connectClient().getApi());
    }
    cluster.runFor(Duration.ofMillis(200));
  }

  private static void pollKey(AsyncSealstoreClient client) {
    var _ =
        client.runTransaction(OPTIONS, _ -> completedFuture(false)).thenRun(() -> pollKey(client));
  }

  /** Runs {@code interference} between the reads and the commit of a call's only attempt. */
  private CompletableFuture<TransactionResult<Boolean>> sellAfter(
      TransactionOptions options, Runnable interference) {
    MessageRule commits = holdCommitsOfFirstClient();
    var call =
        first.runTransaction(
            options.withMaxAttemptCount(1),
            tx ->
                tx.get(SEAT)
                    .thenApply(_ -> {
                      addSale(tx);
                      return true;
                    }));
    cluster.waitUntil(() -> !commits.getHeldMessages().isEmpty(), OPTIONS.timeout());
    interference.run();
    commits.releaseMessages();
    return call;
  }

  private long countSales() {
    return cluster.waitForResult(second.runReadOnly(tx -> tx.getCounter(SOLD))).value();
  }

  private void storeFence() {
    cluster.waitForResult(
        second.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(),
            writes -> writes.put(IdempotencyRecord.createKey(KEY.name()), new byte[] {3})));
  }

  private void putSeat() {
    cluster.waitForResult(
        second.commitConditionally(
            TransactionOptions.DEFAULT, List.of(), writes -> writes.put(SEAT, new byte[1])));
  }

  private long countRecords() {
    return cluster.getNodes(Role.READER).stream()
        .mapToLong(node -> node.getMetric("reader_records"))
        .sum();
  }

  private void assertRefusalIsFinal(
      CompletableFuture<?> firstCall, MessageRule commits, Refusal refusal) {
    assertThat(awaitFailure(firstCall)).isInstanceOf(OutcomeUnknownException.class);
    refuseCall(refusal);
    commits.releaseMessages();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(countSales()).isZero();
  }

  private void refuseCall(Refusal refusal) {
    CompletableFuture<? extends TransactionResult<?>> call =
        switch (refusal) {
          case NO_WRITES -> second.runTransaction(OPTIONS, _ -> completedFuture(false));
          case EXCEPTION ->
              second.runTransaction(
                  OPTIONS, _ -> failedFuture(new IllegalStateException(refusal.name())));
          case OUT_OF_BOUNDS ->
              second.runTransaction(
                  OPTIONS,
                  tx -> {
                    tx.addToCounter(SOLD, 1, /* minimum= */ 0, /* maximum= */ 0);
                    return completedFuture(true);
                  });
          case CONDITION_FAILED ->
              second.commitConditionally(
                  OPTIONS,
                  List.of(Precondition.ofPresence(Key.of("hold", "absent"))),
                  RepeatScenarioTest::addSale);
        };
    if (refusal == Refusal.NO_WRITES) {
      assertThat(awaitKind(call)).isEqualTo(Kind.READ_ONLY);
    } else {
      assertThat(awaitFailure(call)).hasMessageContaining(refusal.name());
    }
  }

  private MessageRule holdCommitsOfFirstClient() {
    return cluster
        .getNetwork()
        .holdMessages(sent -> sent.senderId().equals(firstClient.getId()) && isAppend(sent));
  }

  private static boolean isAppend(Transmission sent) {
    return sent.message() instanceof CommitRequest || sent.message() instanceof CloseKeyRequest;
  }

  private boolean deleteKey() {
    return cluster.waitForResult(
        second.deleteIdempotencyKey(TransactionOptions.DEFAULT, KEY.name()));
  }

  private Kind awaitKind(CompletableFuture<? extends TransactionResult<?>> call) {
    return cluster.waitForResult(call).kind();
  }

  private Throwable awaitFailure(CompletableFuture<?> call) {
    return cluster.waitForResult(call.handle((_, failure) -> failure));
  }

  private TransactionResult<?> sellWithId(String transactionId) {
    return cluster.waitForResult(
        first.commitConditionally(OPTIONS, transactionId, List.of(), RepeatScenarioTest::addSale));
  }

  private static CompletableFuture<? extends TransactionResult<?>> sellConditionally(
      AsyncSealstoreClient client, TransactionOptions options) {
    return client.commitConditionally(options, List.of(), RepeatScenarioTest::addSale);
  }

  private static CompletableFuture<TransactionResult<Boolean>> sellInFunction(
      AsyncSealstoreClient client, TransactionOptions options) {
    return client.runTransaction(
        options,
        tx -> {
          addSale(tx);
          return completedFuture(true);
        });
  }

  private static void addSale(WriteOperations writes) {
    writes.addToCounter(SOLD, 1, /* minimum= */ 0);
  }
}
