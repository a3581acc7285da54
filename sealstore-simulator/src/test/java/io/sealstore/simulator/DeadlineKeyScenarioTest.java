package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several clients send one request whose idempotency key has a deadline. */
class DeadlineKeyScenarioTest {
  private static final Key SOLD = Key.of("sold", "event");
  private static final Key SEAT = Key.of("seat", "17");
  private static final Duration TIME_TO_DEADLINE = Duration.ofSeconds(20);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);
  private static final byte[] SOLD_OUT = {7};

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));

  private final SimulatedClient firstClient = cluster.connectClient();
  private final AsyncSealstoreClient first = firstClient.getApi();
  private final AsyncSealstoreClient second = cluster.connectClient().getApi();
  private final TransactionOptions options = createOptions(TIME_TO_DEADLINE);

  @ParameterizedTest
  @EnumSource
  void refusesDelayedAndLaterCallsAfterRefusal(RepeatScenarioTest.Refusal refusal) {
    MessageRule commits = holdCommitsOfFirstClient();
    String id =
        awaitUnknown(
                sellTicket(first, options.withTimeout(SHORT_TIMEOUT), /* isConditional= */ true))
            .getTransactionId();

    Throwable failure = awaitFailure(refuseRequest(refusal));
    commits.releaseMessages();

    if (refusal == RepeatScenarioTest.Refusal.NO_WRITES) {
      assertThat(failure).isNull();
    } else {
      assertThat(failure)
          .hasMessageContaining(refusal.name())
          .hasMessageNotContaining("ALREADY_REFUSED");
    }
    for (boolean isConditional : List.of(false, true)) {
      assertThat(awaitFailure(sellTicket(first, options, isConditional)))
          .isInstanceOf(NotAppliedException.class)
          .hasMessageContainingAll("ALREADY_REFUSED", refusal.name());
    }
    assertThat(cluster.waitForResult(second.resolveOutcome(options, id))).isEmpty();
    assertThat(countSales()).isZero();
  }

  @Test
  void returnsOwnAnswerAfterLostReplyAndStoredResultToRepeat() {
    MessageRule replies = cluster.holdMessages(CloseKeyReply.class);
    var call = refuseRequest(RepeatScenarioTest.Refusal.NO_WRITES);
    cluster.waitUntil(() -> !replies.getHeldMessages().isEmpty(), options.timeout());
    replies.dropMessages();

    assertThat(cluster.waitForResult(call).kind()).isEqualTo(Kind.READ_ONLY);
    var refusal =
        (NotAppliedException) awaitFailure(sellTicket(first, options, /* isConditional= */ false));
    assertThat(refusal.getStoredResult()).contains(SOLD_OUT);
  }

  @ParameterizedTest
  @EnumSource
  void returnsCommitInsteadOfLaterRefusal(RepeatScenarioTest.Refusal refusal) {
    var commit = cluster.waitForResult(sellTicket(first, options, /* isConditional= */ true));

    var repeat = cluster.waitForResult(refuseRequest(refusal));

    assertThat(repeat.kind()).isEqualTo(Kind.DUPLICATE);
    assertThat(repeat.position()).isEqualTo(commit.position());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgetsRequestAfterDeadline(boolean isConditional) {
    cluster.waitForResult(sellTicket(first, options, isConditional));
    cluster.runFor(TIME_TO_DEADLINE.plusSeconds(2));

    assertThat(awaitUnknown(sellTicket(second, options, isConditional)).isForgotten()).isTrue();
    for (var refusal : RepeatScenarioTest.Refusal.values()) {
      assertThat(awaitUnknown(refuseRequest(refusal)).isForgotten()).isTrue();
    }
    assertThat(countSales()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsNoResultOfLaterRequestWithSameName(boolean isConditional) {
    cluster.runFor(TIME_TO_DEADLINE.plusSeconds(2));
    cluster.waitForResult(sellTicket(first, createOptions(TIME_TO_DEADLINE), isConditional));

    assertThat(awaitUnknown(sellTicket(second, options, isConditional)).isForgotten()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resolvesCallsOfOtherClientsByIdOfTimeout(boolean hasOtherClientCommitted) {
    MessageRule requests =
        cluster.getNetwork().holdMessages(sent -> sent.senderId().equals(firstClient.getId()));
    var unknown =
        awaitUnknown(
            sellTicket(first, options.withTimeout(SHORT_TIMEOUT), /* isConditional= */ false));
    requests.dropMessages();
    if (hasOtherClientCommitted) {
      cluster.waitForResult(sellTicket(second, options, /* isConditional= */ true));
    }

    var position =
        cluster.waitForResult(second.resolveOutcome(options, unknown.getTransactionId()));
    var _ = awaitFailure(sellTicket(second, options, /* isConditional= */ true));

    assertThat(unknown).cause().hasMessageContaining("TIMEOUT");
    assertThat(position.isPresent()).isEqualTo(hasOtherClientCommitted);
    assertThat(countSales()).isEqualTo(hasOtherClientCommitted ? 1 : 0);
  }

  @Test
  void limitsCallsByKeyIdOfKeyWithLifetime() {
    IdempotencyKey key = IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(5));
    String keyId = cluster.waitForResult(first.createKeyId(options.withIdempotencyKey(key)));
    TransactionOptions limitedOptions = options.withIdempotencyKey(key.withKeyId(keyId));
    var commit =
        cluster.waitForResult(sellTicket(first, limitedOptions, /* isConditional= */ true));

    assertThat(cluster.waitForResult(second.resolveOutcome(options, keyId)))
        .contains(commit.position());
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(
            awaitUnknown(sellTicket(second, limitedOptions, /* isConditional= */ true))
                .isForgotten())
        .isTrue();
    assertThat(awaitUnknown(second.resolveOutcome(options, keyId)).isForgotten()).isTrue();

    cluster.waitForResult(
        sellTicket(second, options.withIdempotencyKey(key), /* isConditional= */ true));
    assertThat(awaitUnknown(second.resolveOutcome(options, keyId)).isForgotten()).isTrue();
  }

  @Test
  void forgetsAttemptThatConflictsWithOwnCommitAfterDeadline() {
    Position snapshot = cluster.waitForResult(first.runReadOnly(tx -> tx.get(SEAT))).position();
    Supplier<CompletableFuture<?>> attempt =
        () ->
            SnapshotClient.of(second)
                .commitAttempt(
                    options,
                    /* transactionId= */ null,
                    /* firstTransactionId= */ null,
                    first.getLogId(),
                    Contention.NO_RESERVATION,
                    List.of(Precondition.ofUnchangedKey(SEAT, snapshot)),
                    writes -> writes.put(SEAT, SOLD_OUT));
    cluster.waitForResult(attempt.get());
    cluster.runFor(TIME_TO_DEADLINE.plusSeconds(2));

    assertThat(awaitUnknown(attempt.get()).isForgotten()).isTrue();
  }

  @Test
  void forgetsRepeatWhoseKeyExpiresAfterItsTransactionId() {
    IdempotencyKey key =
        IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(5)).withoutRepeatTracking();
    String keyId = cluster.waitForResult(first.createKeyId(options.withIdempotencyKey(key)));
    cluster.waitForResult(
        sellTicket(first, options.withIdempotencyKey(key), /* isConditional= */ true));
    String repeatId = cluster.waitForResult(second.createTransactionId(TransactionOptions.DEFAULT));
    cluster.runFor(Duration.ofSeconds(7));

    var repeat =
        second.commitConditionally(
            options.withIdempotencyKey(key.withKeyId(keyId)),
            repeatId,
            List.of(),
            DeadlineKeyScenarioTest::addSale);

    assertThat(awaitUnknown(repeat).isForgotten()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsNoDelayedFirstCallOfForgottenRequest(boolean isLookup) {
    IdempotencyKey key =
        IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(5)).withoutRepeatTracking();
    String keyId = cluster.waitForResult(first.createKeyId(options.withIdempotencyKey(key)));
    String firstId = cluster.waitForResult(first.createTransactionId(TransactionOptions.DEFAULT));
    cluster.runFor(Duration.ofSeconds(7));
    CompletableFuture<?> repeat =
        isLookup
            ? second.resolveOutcome(options, keyId)
            : sellTicket(
                second,
                options.withIdempotencyKey(key.withKeyId(keyId)),
                /* isConditional= */ true);
    assertThat(awaitUnknown(repeat).isForgotten()).isTrue();

    var firstCall =
        first.commitConditionally(
            options.withIdempotencyKey(key), firstId, List.of(), DeadlineKeyScenarioTest::addSale);

    assertThat(awaitFailure(firstCall)).isInstanceOf(NotAppliedException.class);
    assertThat(countSales()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsNoDelayedCallWithoutIdOfForgottenRequest(boolean isLookup) {
    IdempotencyKey key =
        IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(5)).withoutRepeatTracking();
    String keyId = cluster.waitForResult(first.createKeyId(options.withIdempotencyKey(key)));
    cluster.runFor(Duration.ofSeconds(7));
    CompletableFuture<?> repeat =
        isLookup
            ? second.resolveOutcome(options, keyId)
            : sellWithNewId(options.withIdempotencyKey(key.withKeyId(keyId)));
    assertThat(awaitUnknown(repeat).isForgotten()).isTrue();
    cluster.runFor(Duration.ofSeconds(20));

    // The HTTP service starts the call only when it reads the delayed request.
    var firstCall =
        sellTicket(
            first, options.withIdempotencyKey(key.withStoredRefusal()), /* isConditional= */ true);

    assertThat(awaitUnknown(firstCall).isForgotten()).isTrue();
    assertThat(countSales()).isZero();
    assertThat(cluster.waitForResult(sellWithNewId(options.withIdempotencyKey(key))).kind())
        .isEqualTo(Kind.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsNoRefusalByOutcomeWithEarlierDeadline(boolean isOtherRequest) {
    IdempotencyKey earlierKey =
        IdempotencyKey.of("payment")
            .withFingerprint(isOtherRequest ? "2 tickets" : "1 ticket")
            .withDeadline(getKey(createOptions(Duration.ofSeconds(5))).deadline().orElseThrow());
    cluster.waitForResult(
        first.runTransaction(options.withIdempotencyKey(earlierKey), _ -> completedFuture(false)));

    var unknown = awaitUnknown(sellTicket(second, options, /* isConditional= */ true));
    awaitUnknown(sellTicket(second, options, /* isConditional= */ false));
    awaitUnknown(second.runTransaction(options, _ -> completedFuture(false)));
    awaitUnknown(second.resolveOutcome(options, unknown.getTransactionId()));

    cluster.runFor(Duration.ofSeconds(7));
    assertThat(cluster.waitForResult(second.resolveOutcome(options, unknown.getTransactionId())))
        .isEmpty();
  }

  @Test
  void refusesRequestThatHasUsedIdOfOtherRequest() {
    String id = cluster.waitForResult(first.createTransactionId(TransactionOptions.DEFAULT));
    cluster.waitForResult(
        first.commitConditionally(
            TransactionOptions.DEFAULT, id, List.of(), writes -> writes.put(SEAT, SOLD_OUT)));

    var call = second.commitConditionally(options, id, List.of(), DeadlineKeyScenarioTest::addSale);

    assertThat(awaitFailure(call)).hasMessageContaining("IDEMPOTENCY_KEY_REUSED");
    assertThat(awaitFailure(sellTicket(first, options, /* isConditional= */ true)))
        .hasMessageContaining("ALREADY_REFUSED");
  }

  @Test
  void checksDistantDeadlineOfForwardedRequestByTimeOfLog() {
    TransactionOptions forwardedOptions =
        options.withIdempotencyKey(getKey(options).withoutRepeatTracking());
    TransactionOptions distantOptions =
        options.withIdempotencyKey(
            getKey(createOptions(Duration.ofDays(366))).withoutRepeatTracking());
    assertThat(awaitFailure(sellTicket(first, distantOptions, /* isConditional= */ true)))
        .hasMessageContaining("more than 365 days ahead");

    cluster.getNetwork().getHost(firstClient.getId()).setWallClockError(Duration.ofDays(-400));

    for (Kind kind : List.of(Kind.COMMITTED, Kind.DUPLICATE)) {
      var call = sellTicket(first, forwardedOptions, /* isConditional= */ true);
      assertThat(cluster.waitForResult(call).kind()).isEqualTo(kind);
    }
  }

  @Test
  void rejectsDistantDeadline() {
    assertThatThrownBy(
            () -> sellTicket(first, createOptions(Duration.ofDays(366)), /* isConditional= */ true))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("more than 365 days ahead");
    assertThatThrownBy(
            () -> IdempotencyKey.of("payment").withDeadline(Instant.ofEpochMilli(600_000)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("deadline=1970");
  }

  private static IdempotencyKey getKey(TransactionOptions options) {
    return requireNonNull(options.idempotencyKey());
  }

  private CompletableFuture<? extends TransactionResult<?>> sellWithNewId(
      TransactionOptions options) {
    String id = cluster.waitForResult(second.createTransactionId(TransactionOptions.DEFAULT));
    return second.commitConditionally(options, id, List.of(), DeadlineKeyScenarioTest::addSale);
  }

  private TransactionOptions createOptions(Duration timeToDeadline) {
    var now = Instant.ofEpochMilli(firstClient.getProcess().getEnvironment().getWallClockMillis());
    return TransactionOptions.DEFAULT.withIdempotencyKey(
        IdempotencyKey.of("payment")
            .withFingerprint("1 ticket")
            .withDeadline(now.plus(timeToDeadline)));
  }

  private CompletableFuture<? extends TransactionResult<?>> refuseRequest(
      RepeatScenarioTest.Refusal refusal) {
    return switch (refusal) {
      case NO_WRITES ->
          second.runTransaction(
              options,
              tx -> {
                tx.setStoredResult(SOLD_OUT);
                return completedFuture(false);
              });
      case EXCEPTION ->
          second.runTransaction(
              options, _ -> failedFuture(new IllegalStateException(refusal.name())));
      case OUT_OF_BOUNDS ->
          second.commitConditionally(
              options,
              List.of(),
              writes -> writes.addToCounter(SOLD, 1, /* minimum= */ 0, /* maximum= */ 0));
      case CONDITION_FAILED ->
          second.commitConditionally(
              options,
              List.of(Precondition.ofPresence(Key.of("hold", "absent"))),
              DeadlineKeyScenarioTest::addSale);
    };
  }

  private static CompletableFuture<? extends TransactionResult<?>> sellTicket(
      AsyncSealstoreClient client, TransactionOptions options, boolean isConditional) {
    return isConditional
        ? client.commitConditionally(options, List.of(), DeadlineKeyScenarioTest::addSale)
        : client.runTransaction(
            options,
            tx -> {
              addSale(tx);
              return completedFuture(true);
            });
  }

  private static void addSale(WriteOperations writes) {
    writes.addToCounter(SOLD, 1, /* minimum= */ 0);
  }

  private MessageRule holdCommitsOfFirstClient() {
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.senderId().equals(firstClient.getId()) && sent.message() instanceof CommitRequest);
  }

  private long countSales() {
    return cluster.waitForResult(second.runReadOnly(tx -> tx.getCounter(SOLD))).value();
  }

  private OutcomeUnknownException awaitUnknown(CompletableFuture<?> call) {
    Throwable failure = awaitFailure(call);
    assertThat(failure).isInstanceOf(OutcomeUnknownException.class);
    return (OutcomeUnknownException) failure;
  }

  private Throwable awaitFailure(CompletableFuture<?> call) {
    return cluster.waitForResult(call.handle((_, failure) -> failure));
  }
}
