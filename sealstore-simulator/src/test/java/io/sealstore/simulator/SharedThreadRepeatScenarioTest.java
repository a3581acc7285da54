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
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Two clients of one thread use the same idempotency key while replies are lost. */
class SharedThreadRepeatScenarioTest {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT
          .withIdempotencyKey(IdempotencyKey.of("payment").withLifetime(Duration.ofSeconds(8)))
          .withTimeout(Duration.ofMillis(100));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));

  private final AsyncSealstoreClient first = cluster.connectClient().getApi();
  private final AsyncSealstoreClient second = first.createClientForLog(first.getLogId());
  private final MessageRule replies = cluster.holdMessages(CommitReply.class);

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
  void reusesKeyOneLifetimeAfterOwnReportDespiteRepeatsOfOtherClient() {
    awaitUnknownId(sellSeat(first));
    cluster.runFor(Duration.ofSeconds(3));
    awaitUnknownId(sellSeat(second));
    replies.releaseMessages();
    assertThat(cluster.waitForResult(sellSeat(second)).kind()).isEqualTo(Kind.DUPLICATE);
    cluster.runFor(Duration.ofSeconds(7));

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
  void namesOwnCommitBesideThatOfOtherClient() {
    assertRepeatsNameCommitOf(second);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-java-repeat-names-other-commit.md",
      withExceptions = AssertionFailedError.class)
  void namesOwnCommitBesideOverlappingCallOfSameClient() {
    assertRepeatsNameCommitOf(first);
  }

  private void assertRepeatsNameCommitOf(AsyncSealstoreClient seller) {
    var refusedCall = sellSeat(first, Precondition.ofPresence(Key.of("hold", "absent")));
    cluster.runFor(OPTIONS.timeout().dividedBy(2));
    String saleId = awaitUnknownId(sellSeat(seller));
    awaitUnknownId(refusedCall);

    assertThat(awaitUnknownId(sellSeat(seller))).isEqualTo(saleId);
    assertThat(awaitUnknownId(sellSeat(seller))).isEqualTo(saleId);
  }

  private String awaitUnknownId(CompletableFuture<?> call) {
    return cluster.waitForResult(
        call.handle((_, failure) -> ((OutcomeUnknownException) failure).getTransactionId()));
  }

  private static CompletableFuture<? extends TransactionResult<?>> sellSeat(
      AsyncSealstoreClient client, Precondition... preconditions) {
    return client.commitConditionally(
        OPTIONS, List.of(preconditions), writes -> writes.put(Key.of("seat", "17"), new byte[1]));
  }
}
