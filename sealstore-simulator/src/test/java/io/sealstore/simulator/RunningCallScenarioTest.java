package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call whose key has a lifetime is still running when another call with that key ends. */
class RunningCallScenarioTest {
  enum Removal {
    /** Only another key commits and is deleted. */
    NO_COMMIT,
    PURGE,
    DELETION,
    /** The next fence replaces the expired record. */
    REPLACEMENT
  }

  private static final Key SOLD = Key.of("sold", "event");
  private static final Key SEAT = Key.of("seat", "17");
  private static final IdempotencyKey KEY =
      IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(5));
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withIdempotencyKey(KEY);
  private static final TransactionOptions SHORT_OPTIONS =
      OPTIONS.withTimeout(Duration.ofMillis(100));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));

  private final SimulatedClient firstClient = cluster.connectClient();
  private final AsyncSealstoreClient first = firstClient.getApi();
  private final AsyncSealstoreClient second = cluster.connectClient().getApi();

  @Test
  void refusesRunningCallsThatPrecedeRefusal() {
    var _ = cluster.waitForResult(first.createTransactionId(OPTIONS));
    MessageRule commits = holdCommitsOfFirstClient();
    var slowStage = new CompletableFuture<Boolean>();
    var calls =
        List.of(
            sellConditionally(first, OPTIONS),
            sellInFunction(first, OPTIONS),
            first.runTransaction(OPTIONS, tx -> slowStage.thenRun(() -> addSale(tx))));
    cluster.waitUntil(() -> commits.getHeldMessages().size() == 2, OPTIONS.timeout());
    cluster.runFor(Duration.ofMillis(50));

    refuseCall();
    commits.releaseMessages();
    slowStage.complete(true);

    for (var call : calls) {
      assertThat(awaitFailure(call)).hasMessageContaining("ALREADY_REFUSED");
    }
    assertThat(countSales()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "delayed-first-request-passes-refusal: it equals the request of a later call",
      withExceptions = AssertionError.class)
  void refusesCallWhoseFirstRequestArrivesAfterRefusal() {
    MessageRule requests =
        cluster.getNetwork().holdMessages(sent -> sent.senderId().equals(firstClient.getId()));
    var call = sellInFunction(first, OPTIONS);

    refuseCall();
    requests.releaseMessages();
    var _ = awaitFailure(call);

    assertThat(countSales()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void returnsCommitWhoseKeyHasExpiredOrWasDeletedDuringCall(boolean isDeleted, boolean hasFences) {
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    var slowStage = new CompletableFuture<Boolean>();
    var call = first.runTransaction(OPTIONS, tx -> slowStage.thenRun(() -> addSale(tx)));
    cluster.runFor(Duration.ofMillis(50));
    if (hasFences) {
      refuseCall();
    }
    // Behind a fence, the commit is found only while the snapshot of the call's start is readable.
    IdempotencyKey key = hasFences ? KEY.withLifetime(Duration.ofMillis(500)) : KEY;
    var commit = cluster.waitForResult(sellInFunction(second, OPTIONS.withIdempotencyKey(key)));
    if (isDeleted) {
      deleteKey();
    } else {
      cluster.runFor(key.lifetime().plusSeconds(2));
    }
    if (hasFences) {
      refuseCall();
    }

    slowStage.complete(true);
    var functionResult = cluster.waitForResult(call);
    String secondId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    var attemptResult =
        cluster.waitForResult(commitAttempt(secondId, firstId, Precondition.ofAbsence(SEAT)));

    for (var result : List.of(functionResult, attemptResult)) {
      assertThat(result.kind()).isEqualTo(Kind.DUPLICATE);
      assertThat(result.position()).isEqualTo(commit.position());
    }
    assertThat(countSales()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsEarlierCommitWhoseKeyWasDeletedDuringCall(boolean hasFence) {
    var commit = cluster.waitForResult(sellInFunction(second, OPTIONS));
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    deleteKey();
    if (hasFence) {
      refuseCall();
    }
    String secondId = cluster.waitForResult(first.createTransactionId(OPTIONS));

    var result =
        cluster.waitForResult(commitAttempt(secondId, firstId, Precondition.ofAbsence(SEAT)));

    assertThat(result.kind()).isEqualTo(Kind.DUPLICATE);
    assertThat(result.position()).isEqualTo(commit.position());
  }

  /** After 80 s, the readers have discarded the snapshot of the commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsCallAsForgottenOnceExpiredCommitIsUnknown(boolean hasFence) {
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    assertThat(awaitKind(sellInFunction(second, OPTIONS))).isEqualTo(Kind.COMMITTED);
    cluster.runFor(Duration.ofSeconds(80));
    if (hasFence) {
      refuseCall();
    }
    String secondId = cluster.waitForResult(first.createTransactionId(OPTIONS));

    var unknown =
        (OutcomeUnknownException)
            awaitFailure(commitAttempt(secondId, firstId, Precondition.ofAbsence(SEAT)));
    var lookup =
        (OutcomeUnknownException)
            awaitFailure(second.resolveOutcome(OPTIONS, unknown.getTransactionId()));

    assertThat(List.of(unknown, lookup)).allMatch(OutcomeUnknownException::isForgotten);
    assertThat(countSales()).isOne();
  }

  /** The restarted readers serve no snapshot below their checkpoint. */
  @ParameterizedTest
  @EnumSource
  void refusesCallAfterRestartOfReadersOnlyIfKeyHadNoCommit(Removal removal) {
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    commitAndRemoveKey(removal, /* storedResult= */ new byte[1]);
    refuseCall();
    cluster.runFor(Duration.ofSeconds(1));
    restartFromCheckpoint(cluster.getNodes(Role.READER));

    Throwable failure = awaitFailure(commitLaterAttempt(firstId));

    assertThat(failure)
        .hasMessageContaining(
            removal == Removal.NO_COMMIT ? "ALREADY_REFUSED" : "no longer know which");
  }

  /** One replica of each shard restarts. A gateway may ask either first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void returnsCommitBehindFenceAfterRestartOfOneReplica(int firstIndex) {
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    commitAndRemoveKey(Removal.DELETION, /* storedResult= */ new byte[1]);
    restartFromCheckpoint(cluster.getNodes(Role.READER).subList(firstIndex, firstIndex + 2));
    refuseCall();

    assertThat(awaitKind(commitLaterAttempt(firstId))).isEqualTo(Kind.DUPLICATE);
  }

  /** A reader does not answer a large read in its batch of cheap ones. */
  @Test
  void returnsCommitWithLargeResultBehindFence() {
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    commitAndRemoveKey(
        Removal.PURGE, new byte[cluster.getSpec().settings().reader().maxReplyBytes()]);
    refuseCall();

    assertThat(awaitKind(commitLaterAttempt(firstId))).isEqualTo(Kind.DUPLICATE);
  }

  /** After 70 s, the snapshot of the first id is discarded, and that of the fence is not. */
  @ParameterizedTest
  @EnumSource
  void refusesLongCallOnlyIfKeyHadNoCommit(Removal removal) {
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall();
    commitAndRemoveKey(removal, /* storedResult= */ new byte[1]);
    if (removal == Removal.REPLACEMENT) {
      refuseCall();
    }
    cluster.runFor(Duration.ofSeconds(70));
    refuseCall();

    Throwable failure = awaitFailure(commitLaterAttempt(firstId));

    assertThat(failure)
        .hasMessageContaining(
            removal == Removal.NO_COMMIT ? "ALREADY_REFUSED" : "no longer know which");
  }

  @Test
  @ExpectedToFail(
      value = "repeat-after-key-expiry: it equals a new request",
      withExceptions = AssertionError.class)
  void commitsNoRepeatOfAnotherClientAfterLifetime() {
    cluster.waitForResult(sellInFunction(first, OPTIONS));
    cluster.runFor(KEY.lifetime().plusSeconds(2));

    var _ = awaitFailure(sellInFunction(second, OPTIONS));

    assertThat(countSales()).isOne();
  }

  @Test
  void commitsConditionallyFromOriginThatPrecedesEarlierRefusal() {
    var _ = cluster.waitForResult(first.createTransactionId(OPTIONS));
    refuseCall();

    assertThat(awaitKind(sellConditionally(first, OPTIONS))).isEqualTo(Kind.COMMITTED);
  }

  /** After 70 s, the readers have discarded the snapshot of the first id. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 70", "true, 70"})
  void refusesLaterAttemptOfCallerOnlyAfterRefusal(boolean isRefused, int delaySeconds) {
    String firstId = cluster.waitForResult(first.createTransactionId(OPTIONS));
    assertThat(awaitFailure(commitAttempt(firstId, firstId, Precondition.ofPresence(SEAT))))
        .hasMessageContaining("CONDITION_FAILED");
    if (isRefused) {
      refuseCall();
    }
    cluster.waitForResult(
        second.commitConditionally(
            TransactionOptions.DEFAULT, List.of(), writes -> writes.put(SOLD, new byte[1])));
    cluster.runFor(Duration.ofSeconds(delaySeconds));
    String secondId = cluster.waitForResult(first.createTransactionId(OPTIONS));

    var _ = awaitFailure(commitAttempt(secondId, firstId, Precondition.ofAbsence(SEAT)));

    assertThat(countSales()).isEqualTo(isRefused ? 0 : 1);
  }

  @Test
  void resolvesCommitOfConcurrentCallByIdOfFirstCall() {
    var _ = holdCommitsOfFirstClient();
    var unknown = (OutcomeUnknownException) awaitFailure(sellConditionally(first, SHORT_OPTIONS));
    var commit = cluster.waitForResult(sellConditionally(second, OPTIONS));

    assertThat(cluster.waitForResult(second.resolveOutcome(OPTIONS, unknown.getTransactionId())))
        .contains(commit.position());
  }

  private void restartFromCheckpoint(List<SimulatedNode> readers) {
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(readers.getFirst().getId(), CheckpointRequest::new);
    SimulatedNode replica = cluster.getNodes(Role.STORAGE).getLast();
    cluster.pollUntil("the trim", () -> replica.getMetric("storage_trim_offset") >= offset);
    readers.forEach(SimulatedNode::kill);
    readers.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofMillis(500));
  }

  private void commitAndRemoveKey(Removal removal, byte[] storedResult) {
    if (removal == Removal.NO_COMMIT) {
      var other = IdempotencyKey.of("other");
      cluster.waitForResult(sellInFunction(second, OPTIONS.withIdempotencyKey(other)));
      cluster.waitForResult(second.deleteIdempotencyKey(TransactionOptions.DEFAULT, other.name()));
      return;
    }
    Duration lifetime = removal == Removal.DELETION ? Duration.ofHours(1) : Duration.ofMillis(500);
    cluster.waitForResult(
        second.commitConditionally(
            OPTIONS.withIdempotencyKey(KEY.withLifetime(lifetime)),
            List.of(),
            writes -> {
              addSale(writes);
              writes.setStoredResult(storedResult);
            }));
    if (removal == Removal.DELETION) {
      deleteKey();
      return;
    }
    if (removal == Removal.REPLACEMENT) {
      var _ = ExpiryFaults.holdPurges(cluster);
    }
    cluster.runFor(Duration.ofSeconds(2));
  }

  private CompletableFuture<? extends TransactionResult<?>> commitLaterAttempt(String firstId) {
    String id = cluster.waitForResult(first.createTransactionId(OPTIONS));
    return commitAttempt(id, firstId, Precondition.ofAbsence(SEAT));
  }

  private void deleteKey() {
    var deletion = second.deleteIdempotencyKey(TransactionOptions.DEFAULT, KEY.name());
    assertThat(cluster.waitForResult(deletion)).isTrue();
  }

  private void refuseCall() {
    assertThat(awaitKind(second.runTransaction(OPTIONS, _ -> completedFuture(false))))
        .isEqualTo(Kind.READ_ONLY);
  }

  private MessageRule holdCommitsOfFirstClient() {
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.senderId().equals(firstClient.getId()) && sent.message() instanceof CommitRequest);
  }

  private CompletableFuture<? extends TransactionResult<?>> commitAttempt(
      String id, String firstId, Precondition read) {
    return SnapshotClient.of(first)
        .commitAttempt(
            OPTIONS.withIdempotencyKey(KEY.withoutRepeatTracking()),
            id,
            firstId,
            first.getLogId(),
            /* reservationId= */ 0,
            List.of(read),
            RunningCallScenarioTest::addSale);
  }

  private long countSales() {
    return cluster.waitForResult(second.runReadOnly(tx -> tx.getCounter(SOLD))).value();
  }

  private Kind awaitKind(CompletableFuture<? extends TransactionResult<?>> call) {
    return cluster.waitForResult(call).kind();
  }

  private Throwable awaitFailure(CompletableFuture<?> call) {
    return cluster.waitForResult(call.handle((_, failure) -> failure));
  }

  private static CompletableFuture<? extends TransactionResult<?>> sellConditionally(
      AsyncSealstoreClient client, TransactionOptions options) {
    return client.commitConditionally(options, List.of(), RunningCallScenarioTest::addSale);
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
