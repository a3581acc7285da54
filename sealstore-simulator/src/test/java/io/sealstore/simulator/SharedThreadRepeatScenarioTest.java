package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.TransactionResult.Kind;
import io.sealstore.client.internal.transaction.PrintableIds;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two clients of one thread use the same idempotency key while replies are lost. */
class SharedThreadRepeatScenarioTest {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT
          .withIdempotencyKey(IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(8)))
          .withTimeout(Duration.ofMillis(100));
  private static final Precondition ABSENT_HOLD_EXISTS =
      Precondition.ofPresence(Key.of("hold", "absent"));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));

  private final AsyncSealstoreClient first = cluster.connectClient().getApi();
  private final AsyncSealstoreClient second = first.createClientForLog(first.getLogId());
  private final MessageRule replies = holdReplies();

  @Test
  void remembersCommitAfterAnswerToOtherClient() {
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(first));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sellSeat(second)).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
  }

  @Test
  void reusesExpiredKeyInClientThatHasItsAnswer() {
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(second));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sellSeat(second)).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(cluster.waitForResult(sellSeat(second)).kind()).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void reusesKeyAfterOwnAnswerDespiteRepeatsOfOtherClient() {
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(second));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sellSeat(second)).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void reportsAppliedCommitAlthoughOtherRequestHasReusedItsExpiredKey() {
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(first));
    replies.releaseMessages();
    cluster.runFor(Duration.ofSeconds(7));
    var otherRequest =
        second.commitConditionally(
            OPTIONS, List.of(), writes -> writes.put(Key.of("seat", "18"), new byte[1]));
    assertThat(cluster.waitForResult(otherRequest).kind()).isEqualTo(Kind.COMMITTED);

    var isDuplicate = sellSeat(first).handle((result, _) -> result != null && result.isDuplicate());

    assertThat(cluster.waitForResult(isDuplicate)).isTrue();
  }

  @Test
  void returnsOwnResultAlthoughRequestWithoutFingerprintHasReusedItsExpiredKey() {
    awaitUnknownId(sellTicket(first, 17));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellTicket(first, 17));
    replies.releaseMessages();
    cluster.runFor(Duration.ofSeconds(7));
    var otherResult = cluster.waitForResult(sellTicket(cluster.connectClient().getApi(), 18));

    var result = cluster.waitForResult(sellTicket(first, 17));

    assertThat(otherResult.kind()).isEqualTo(Kind.COMMITTED);
    assertThat(result.kind()).isEqualTo(Kind.DUPLICATE);
    assertThat(result.storedResult().orElseThrow()).isEqualTo(new byte[] {17});
    assertThat(result.position().value()).isLessThan(otherResult.position().value());
  }

  @Test
  void namesOwnCommitBesideThatOfOtherClient() {
    var refusedCall = sellSeat(first, ABSENT_HOLD_EXISTS);
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    String saleId = PrintableIds.listRecordIds(awaitUnknownId(sellSeat(second))).getFirst();
    awaitUnknownId(refusedCall);

    assertThat(PrintableIds.listRecordIds(awaitUnknownId(sellSeat(second))))
        .containsExactly(saleId);
    assertThat(PrintableIds.listRecordIds(awaitUnknownId(sellSeat(second))))
        .containsExactly(saleId);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "false, false"})
  void resolvesAllOverlappingCallsOfClientByIdOfRepeat(boolean isFirstSale, boolean isSecondSale) {
    var firstCall = isFirstSale ? sellSeat(first) : sellSeat(first, ABSENT_HOLD_EXISTS);
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    awaitUnknownId(isSecondSale ? sellSeat(first) : sellSeat(first, ABSENT_HOLD_EXISTS));
    awaitUnknownId(firstCall);

    String repeatId = awaitUnknownId(sellSeat(first));

    assertThat(awaitUnknownId(sellSeat(first))).isEqualTo(repeatId);
    assertThat(awaitUnknownId(second.resolveOutcome(OPTIONS, repeatId))).isEqualTo(repeatId);
    var commitWithId =
        second.commitConditionally(
            OPTIONS, repeatId, List.of(), writes -> writes.delete(Key.of("seat", "17")));
    assertThat(awaitUnknownId(commitWithId)).isEqualTo(repeatId);
    replies.releaseMessages();
    assertThat(cluster.waitForResult(second.resolveOutcome(OPTIONS, repeatId)).isPresent())
        .isEqualTo(isFirstSale || isSecondSale);
  }

  @Test
  void resolvesCallThatEndsDuringRepeatByIdOfRepeat() {
    var refusedCall = sellSeat(first, ABSENT_HOLD_EXISTS);
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    var sale = sellSeat(first);
    awaitUnknownId(refusedCall);

    String repeatId = awaitUnknownId(sellSeat(first));

    String saleId = awaitUnknownId(sale);
    replies.releaseMessages();
    var position = cluster.waitForResult(second.resolveOutcome(OPTIONS, saleId)).orElseThrow();
    assertThat(cluster.waitForResult(second.resolveOutcome(OPTIONS, repeatId)))
        .isEqualTo(Optional.of(position));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void resolvesSuccessfulOverlappingCallByIdOfRepeat(boolean endsBeforeRepeat) {
    var refusedCall = sellSeat(first, ABSENT_HOLD_EXISTS);
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    var sale = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    awaitUnknownId(refusedCall);
    MessageRule heldReplies = replies;
    if (endsBeforeRepeat) {
      replies.releaseMessages();
      cluster.waitForResult(sale);
      heldReplies = holdReplies();
    }

    String repeatId = awaitUnknownId(sellSeat(first));

    heldReplies.releaseMessages();
    var position = cluster.waitForResult(sale).position();
    // This commit must not reuse the slot of the sale.
    cluster.waitForResult(
        first.commitConditionally(
            TransactionOptions.DEFAULT, List.of(), writes -> writes.delete(Key.of("seat", "18"))));
    assertThat(cluster.waitForResult(second.resolveOutcome(OPTIONS, repeatId))).contains(position);
  }

  @Test
  void remembersCommitDuringLongRepeatAfterShortRepeat() {
    awaitUnknownId(sellSeat(first));
    var longRepeat = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(10));

    var lastRepeat = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    cluster.runFor(Duration.ofMillis(10));
    replies.releaseMessages();

    assertThat(cluster.waitForResult(longRepeat).kind()).isEqualTo(Kind.DUPLICATE);
    assertThat(cluster.waitForResult(lastRepeat).kind()).isEqualTo(Kind.DUPLICATE);
  }

  @Test
  void remembersCommitUntilEachOverlappingCallerHasAnswer() {
    var firstCall = sellSeat(first);
    awaitUnknownId(sellSeat(first));
    awaitUnknownId(firstCall);
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(first));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
    // The last unknown outcome was reported over one lifetime ago.
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void remembersCommitAfterAnswerToSequentialCallerOfSameClient() {
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(first));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
  }

  @Test
  void remembersAcknowledgedCommitOfOverlappingCaller() {
    var sale = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    cluster.runFor(OPTIONS.timeout());
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(first));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sale).kind()).isEqualTo(Kind.COMMITTED);
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
  }

  @Test
  void commitsNewRequestWithDeletedKeyAfterAbandonedCall() {
    var abandonedCall = sellSeat(first);
    awaitUnknownId(sellSeat(first));
    awaitUnknownId(abandonedCall);
    for (int repeatCount = 0; repeatCount < 8; repeatCount++) {
      cluster.runFor(Duration.ofSeconds(3));
      awaitUnknownId(sellSeat(first));
    }
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.waitForResult(first.deleteIdempotencyKey(TransactionOptions.DEFAULT, "payment"));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void omitsCommitWithDeletedKeyFromIdOfNewRequest() {
    var refusedCall = sellSeat(first, ABSENT_HOLD_EXISTS);
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    var sale = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    awaitUnknownId(refusedCall);
    replies.releaseMessages();
    cluster.waitForResult(sale);
    cluster.waitForResult(first.deleteIdempotencyKey(TransactionOptions.DEFAULT, "payment"));
    MessageRule requests =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof CommitRequest
                    || sent.message() instanceof CloseKeyRequest);

    String newRequestId = awaitUnknownId(sellSeat(first));

    requests.dropMessages();
    assertThat(cluster.waitForResult(second.resolveOutcome(OPTIONS, newRequestId)))
        .isEqualTo(Optional.empty());
  }

  @Test
  void resolvesCallWhoseFutureHasTimedOutByIdOfRepeat() {
    var refusedCall = sellSeat(first, ABSENT_HOLD_EXISTS);
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    var sale = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    awaitUnknownId(refusedCall);
    // orTimeout does the same, but by the real clock.
    sale.completeExceptionally(new TimeoutException());

    String repeatId = awaitUnknownId(sellSeat(first));

    replies.releaseMessages();
    var outcome = cluster.waitForResult(second.resolveOutcome(OPTIONS, repeatId));
    boolean isSold = cluster.waitForResult(sellSeat(first)).isDuplicate();
    assertThat(outcome.isPresent()).isEqualTo(isSold);
  }

  @Test
  void remembersCommitForCallThatRunsDuringAnswer() {
    var sale = sellSeat(first);
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    MessageRule requests =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof CommitRequest request
                    && request.transaction().mutations().stream()
                        .anyMatch(write -> !write.isDelete()));
    var lostCall = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(10)));
    awaitUnknownId(sale);
    replies.releaseMessages();
    cluster.waitForResult(sellSeat(first));
    awaitUnknownId(lostCall);
    requests.dropMessages();

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.DUPLICATE);
  }

  @Test
  void commitsNoRepeatThatIsDelayedBeyondLimit() {
    MessageRule lostRequests = cluster.holdMessages(CommitRequest.class);
    awaitUnknownId(sellSeat(first));
    lostRequests.dropMessages();
    replies.releaseMessages();
    MessageRule delayedRequests =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof CommitRequest request
                    && !request.transaction().isCancellation());

    var repeat = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    cluster.runFor(Duration.ofSeconds(9));
    delayedRequests.releaseMessages();

    Throwable repeatFailure = cluster.waitForResult(repeat.handle((_, failure) -> failure));
    assertThat(repeatFailure)
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class, unknown -> assertThat(unknown.isForgotten()).isTrue());
    assertThat(
            cluster.waitForResult(second.runReadOnly(tx -> tx.get(Key.of("seat", "17")))).value())
        .isEmpty();
  }

  @Test
  void commitsNoCallWithCompletedFutureAfterDenial() {
    MessageRule requests = cluster.holdMessages(CommitRequest.class);
    var sale = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    cluster.runFor(OPTIONS.timeout());
    sale.completeExceptionally(new TimeoutException());
    String repeatId = awaitUnknownId(sellSeat(first));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(second.resolveOutcome(OPTIONS, repeatId))).isEmpty();

    // The gateway ignores the overtaken copy, so this includes the resend.
    requests.releaseMessages();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.waitForResult(sellSeat(second)).kind()).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void joinsRepeatToCallThatOutlastsLifetime() {
    var slowCall = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(11)));
    cluster.runFor(Duration.ofSeconds(10));
    var repeat = sellSeat(first, OPTIONS.withTimeout(Duration.ofSeconds(60)));
    awaitUnknownId(slowCall);
    replies.releaseMessages();
    assertThat(cluster.waitForResult(repeat).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.runFor(Duration.ofSeconds(18));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.COMMITTED);
  }

  @Test
  void commitsNewRequestLongAfterDeletionOfKeyWithUnknownOutcome() {
    awaitUnknownId(sellSeat(first));
    replies.releaseMessages();
    assertThat(
            cluster.waitForResult(
                first.deleteIdempotencyKey(TransactionOptions.DEFAULT, "payment")))
        .isTrue();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(cluster.waitForResult(sellSeat(first)).kind()).isEqualTo(Kind.COMMITTED);
  }

  private MessageRule holdReplies() {
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.message() instanceof CommitReply || sent.message() instanceof CloseKeyReply);
  }

  private String awaitUnknownId(CompletableFuture<?> call) {
    return cluster.waitForResult(
        call.handle((_, failure) -> ((OutcomeUnknownException) failure).getTransactionId()));
  }

  /** A function's idempotency key has no fingerprint by default. */
  private static CompletableFuture<TransactionResult<Boolean>> sellTicket(
      AsyncSealstoreClient client, int seatNumber) {
    return client.runTransaction(
        OPTIONS,
        transaction -> {
          transaction.put(Key.of("seat", String.valueOf(seatNumber)), new byte[1]);
          transaction.setStoredResult(new byte[] {(byte) seatNumber});
          return CompletableFuture.completedFuture(true);
        });
  }

  private static CompletableFuture<? extends TransactionResult<?>> sellSeat(
      AsyncSealstoreClient client, Precondition... preconditions) {
    return sellSeat(client, OPTIONS, preconditions);
  }

  private static CompletableFuture<? extends TransactionResult<?>> sellSeat(
      AsyncSealstoreClient client, TransactionOptions options, Precondition... preconditions) {
    return client.commitConditionally(
        options, List.of(preconditions), writes -> writes.put(Key.of("seat", "17"), new byte[1]));
  }
}
