package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.replay.ReplayFormat;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway closes an idempotency key after its client has moved on to other commits (rule 9). */
class DelayedClosureScenarioTest {
  private static final Key SOLD = Key.of("sold", "event");
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;
  private static final TransactionOptions SHORT_OPTIONS =
      OPTIONS.withTimeout(Duration.ofMillis(30));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void keepsOutcomeOfLaterCommit() {
    String keyId = createKeyId("payment");
    MessageRule reads =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ShardRead read
                    && read.request().keys().contains(IdempotencyRecord.createKey("payment")));
    assertThat(awaitFailure(client.resolveOutcome(SHORT_OPTIONS, keyId))).isNotNull();
    assertThat(reads.getHeldMessages()).isNotEmpty();

    MessageRule replies = cluster.holdMessages(CommitReply.class);
    var unknown =
        (OutcomeUnknownException)
            awaitFailure(
                client.commitConditionally(
                    SHORT_OPTIONS, List.of(), writes -> writes.addToCounter(SOLD, 1, 0)));
    replies.dropMessages();
    fillGenerationOfClientTable();
    reads.releaseMessages();
    cluster.runFor(Duration.ofMillis(100));

    assertThat(cluster.waitForResult(client.runReadOnly(tx -> tx.getCounter(SOLD))).value())
        .isEqualTo(1);
    assertThat(cluster.waitForResult(client.resolveOutcome(OPTIONS, unknown.getTransactionId())))
        .isPresent();
  }

  @Test
  void keepsOutcomeAfterManyClosures() {
    String transactionId = cluster.waitForResult(client.createTransactionId(OPTIONS));
    cluster.waitForResult(commitWithId(transactionId));

    for (int index = 0; index < 2 * countSlotsOfClientTable(); index++) {
      String keyId = createKeyId("payment-" + index);
      assertThat(cluster.waitForResult(client.resolveOutcome(OPTIONS, keyId))).isEmpty();
    }

    assertThat(cluster.waitForResult(client.resolveOutcome(OPTIONS, transactionId))).isPresent();
  }

  @Test
  void fencesEachKeyWithItsOwnRecord() {
    Set<Long> positions = new HashSet<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CloseKeyReply reply) {
            positions.add(reply.position());
          }
        });

    cluster.waitForResult(client.resolveOutcome(OPTIONS, createKeyId("first")));
    cluster.waitForResult(client.resolveOutcome(OPTIONS, createKeyId("second")));

    assertThat(positions).hasSize(2);
  }

  private String createKeyId(String name) {
    return cluster.waitForResult(
        client.createKeyId(OPTIONS.withIdempotencyKey(IdempotencyKey.of(name))));
  }

  private ReplayFormat getReplayFormat() {
    return cluster.getSpec().settings().reader().replayFormat();
  }

  private int countSlotsOfClientTable() {
    return getReplayFormat().generationCount() * getReplayFormat().clientsPerGeneration();
  }

  private void fillGenerationOfClientTable() {
    cluster.waitForResult(
        CompletableFuture.allOf(
            Stream.generate(
                    () -> client.createTransactionId(OPTIONS).thenCompose(this::commitWithId))
                .limit(getReplayFormat().clientsPerGeneration())
                .toArray(CompletableFuture[]::new)));
  }

  private CompletableFuture<?> commitWithId(String transactionId) {
    return client.commitConditionally(
        OPTIONS, transactionId, List.of(), writes -> writes.put(Key.of("seat", "1"), new byte[1]));
  }

  private Throwable awaitFailure(CompletableFuture<?> call) {
    return cluster.waitForResult(call.handle((_, failure) -> failure));
  }
}
