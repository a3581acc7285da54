package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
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
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A repeat of an idempotency key commits nothing, in a client that lacks the first call's id. */
class RepeatScenarioTest {
  private static final Key SOLD = Key.of("sold", "event");
  private static final IdempotencyKey KEY =
      IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(5));
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withIdempotencyKey(KEY);
  private static final TransactionOptions SHORT_OPTIONS =
      OPTIONS.withTimeout(Duration.ofMillis(100));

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
    cluster
        .getNetwork()
        .observeSends(
            sent -> commitCount.addAndGet(sent.message() instanceof CommitRequest ? 1 : 0));
    var repeats =
        Stream.generate(() -> first.runTransaction(OPTIONS, _ -> completedFuture(false)))
            .limit(repeatCount)
            .toList();

    assertThat(repeats).allMatch(repeat -> awaitKind(repeat) == Kind.READ_ONLY);
    assertThat(commitCount).hasValueLessThanOrEqualTo(2 * repeatCount);
  }

  @Test
  void freesFenceAfterLifetimeOfKey() {
    refuseCall(Refusal.NO_WRITES);
    assertThat(countRecords()).isPositive();
    cluster.runFor(KEY.lifetime().plusSeconds(1));
    assertThat(countRecords()).isZero();
  }

  @Test
  @ExpectedToFail(value = "request-without-identity", withExceptions = AssertionError.class)
  void abortsRequestWithoutIdThatHttpServiceReadsAfterRefusal() {
    refuseCall(Refusal.CONDITION_FAILED);

    // The HTTP service starts the call only when it reads the delayed request.
    assertThat(awaitFailure(sellConditionally(first, OPTIONS)))
        .isInstanceOf(NotAppliedException.class);
  }

  @Test
  @ExpectedToFail(value = "http-reused-id-closes-client", withExceptions = AssertionError.class)
  void refusesOtherRequestWithCommittedId() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    var _ = sellWithId(transactionId);

    var otherRequest =
        second.commitConditionally(
            TransactionOptions.DEFAULT,
            transactionId,
            List.of(),
            writes -> writes.put(SOLD, new byte[1]));

    assertThat(awaitFailure(otherRequest)).isInstanceOf(NotAppliedException.class);
  }

  @Test
  @ExpectedToFail(value = "fence-removed-before-lifetime", withExceptions = AssertionError.class)
  void keepsIdCancelledAfterRefusalWithShorterLifetime() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall(Refusal.CONDITION_FAILED);
    var options = OPTIONS.withIdempotencyKey(KEY.withLifetime(Duration.ofMillis(100)));
    var _ = awaitKind(second.runTransaction(options, _ -> completedFuture(false)));
    cluster.runFor(Duration.ofSeconds(2));

    assertThatThrownBy(() -> sellWithId(transactionId)).hasMessageContaining("CANCELLED");
  }

  @Test
  @ExpectedToFail(value = "fence-removed-before-lifetime", withExceptions = AssertionError.class)
  void keepsIdCancelledAfterDeletionOfUnusedKey() {
    String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall(Refusal.CONDITION_FAILED);
    var _ = deleteKey();

    assertThatThrownBy(() -> sellWithId(transactionId)).hasMessageContaining("CANCELLED");
  }

  /** Like the Python client, the writer fetches a new id for each attempt. */
  @Test
  @ExpectedToFail(value = "fence-starves-writer-of-same-key", withExceptions = AssertionError.class)
  void commitsWithIdWhileOtherClientPollsKey() {
    boolean isCommitted = false;
    for (int attempt = 0; attempt < 20 && !isCommitted; attempt++) {
      String transactionId = cluster.waitForResult(first.createTransactionId(OPTIONS));
      refuseCall(Refusal.NO_WRITES);
      var commit =
          first.commitConditionally(OPTIONS, transactionId, List.of(), RepeatScenarioTest::addSale);
      isCommitted = cluster.waitForResult(commit.handle((_, failure) -> failure == null));
    }

    assertThat(isCommitted).isTrue();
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

    assertThat(cluster.waitForResult(second.runReadOnly(tx -> tx.getCounter(SOLD))).value())
        .isZero();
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
        .holdMessages(sent ->
            sent.senderId().equals(firstClient.getId()) && sent.message() instanceof CommitRequest);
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
