package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Transactions that get values without a read: from their own writes, or with a conflict. */
class RoundTripScenarioTest {
  private static final Key FIRST_KEY = Key.of("t", "first");
  private static final Key SECOND_KEY = Key.of("t", "second");

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0));
  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final AsyncSealstoreClient otherClient = cluster.connectClient().getApi();

  /** What each attempt has read. */
  private final List<Integer> seenValues = new ArrayList<>();

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void readsOwnWriteAgainOnceItIsOld() {
    putValue(client, 1, FIRST_KEY);
    putValue(otherClient, 5, FIRST_KEY);
    cluster.runFor(Duration.ofSeconds(2));

    cluster.waitForResult(client.runTransaction(this::incrementValue));

    assertThat(seenValues).containsExactly(5);
  }

  @Test
  void commitsOnOwnWriteWithoutReadingIt() {
    putValue(client, 1, FIRST_KEY);
    cluster.holdMessages(ReadRequest.class);

    var result = cluster.waitForResult(client.runTransaction(this::incrementValue));

    assertThat(result.attemptCount()).isEqualTo(1);
    assertThat(seenValues).containsExactly(1);
  }

  @Test
  void readsOnlyIdempotencyKeyBeforeOwnWrite() {
    putValue(client, 1, FIRST_KEY);
    List<Key> requestedKeys = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof ReadRequest read) {
            requestedKeys.addAll(read.keys());
          }
        });

    var result =
        cluster.waitForResult(client.runTransaction(createOrderOptions(), this::incrementValue));

    assertThat(result.value()).isEqualTo(2);
    assertThat(requestedKeys).containsExactly(IdempotencyRecord.createKey("order"));
  }

  @Test
  void showsNoOwnWriteToRepeat() {
    TransactionOptions order = createOrderOptions();
    commitOrder(order);
    putValue(client, 1, FIRST_KEY);

    var result = cluster.waitForResult(client.runTransaction(order, this::incrementValue));

    assertThat(result.isDuplicate()).isTrue();
    assertThat(seenValues).isEmpty();
  }

  @Test
  void commitsNoOwnWriteIfIdempotencyKeyIsUsedAfterItsLookup() {
    TransactionOptions order = createOrderOptions();
    putValue(client, 1, FIRST_KEY);
    MessageRule commits =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof CommitRequest commit
                    && commit.transaction().listWrittenKeys().contains(FIRST_KEY));
    var result = client.runTransaction(order, this::incrementValue);
    cluster.waitUntil(() -> !commits.getHeldMessages().isEmpty(), Duration.ofSeconds(1));
    commitOrder(order);
    commits.releaseMessages();

    assertThat(cluster.waitForResult(result).isDuplicate()).isTrue();
  }

  @Test
  void showsOneSnapshotAfterLookupOfIdempotencyKey() {
    putValue(client, 1, FIRST_KEY);
    putValue(otherClient, 5, FIRST_KEY, SECOND_KEY);
    List<List<Integer>> seenPairs = new ArrayList<>();

    cluster.waitForResult(
        client.runTransaction(
            createOrderOptions(),
            tx ->
                readValue(tx, FIRST_KEY)
                    .thenCompose(first ->
                        readValue(tx, SECOND_KEY)
                            .thenApply(second -> seenPairs.add(List.of(first, second))))));

    assertThat(seenPairs).containsExactly(List.of(5, 5));
  }

  @Test
  void retriesIfAnotherClientHasOverwrittenIt() {
    putValue(client, 1, FIRST_KEY);
    putValue(otherClient, 5, FIRST_KEY);

    var result = cluster.waitForResult(client.runTransaction(this::incrementValue));

    assertThat(seenValues).containsExactly(1, 5);
    assertThat(result.value()).isEqualTo(6);
  }

  @Test
  void readsSnapshotThatIncludesLaterOwnCommit() {
    putValue(client, 1, FIRST_KEY);
    putValue(otherClient, 5, FIRST_KEY);
    putValue(client, 1, SECOND_KEY);

    cluster.waitForResult(client.runTransaction(this::incrementValue));

    assertThat(seenValues).containsExactly(5);
  }

  @Test
  void neverReturnsToOwnWriteAfterReadingNewerValue() {
    putValue(client, 1, FIRST_KEY);
    putValue(otherClient, 5, FIRST_KEY);
    cluster.waitForResult(
        client.runTransaction(
            TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER),
            tx -> readValue(tx, FIRST_KEY)));

    cluster.waitForResult(client.runTransaction(this::incrementValue));

    assertThat(seenValues).containsExactly(5);
  }

  @Test
  void validatesOwnWriteBeforeReturningIt() {
    putValue(client, 1, FIRST_KEY);
    putValue(otherClient, 5, FIRST_KEY);

    var result = cluster.waitForResult(client.runTransaction(tx -> readValue(tx, FIRST_KEY)));

    assertThat(result.value()).isEqualTo(5);
  }

  @Test
  void showsOneSnapshotToEveryAttempt() {
    putValue(client, 1, FIRST_KEY);
    putValue(otherClient, 5, FIRST_KEY, SECOND_KEY);
    List<List<Integer>> seenPairs = new ArrayList<>();

    cluster.waitForResult(
        client.runTransaction(tx ->
            readValue(tx, FIRST_KEY)
                .thenCompose(first ->
                    readValue(tx, SECOND_KEY)
                        .thenApply(second -> seenPairs.add(List.of(first, second))))));

    assertThat(seenPairs).containsExactly(List.of(5, 5));
  }

  @Test
  void reusesNoSecondCommitWithinOneAttempt() {
    putValue(client, 1, FIRST_KEY);
    var secondCommit = new CompletableFuture<Boolean>();
    var result =
        client.runTransaction(tx ->
            readValue(tx, FIRST_KEY)
                .thenCompose(first ->
                    secondCommit
                        .thenCompose(_ -> readValue(tx, SECOND_KEY))
                        .thenApply(second -> seenValues.addAll(List.of(first, second)))));
    putValue(client, 5, FIRST_KEY, SECOND_KEY);

    secondCommit.complete(true);

    assertThat(cluster.waitForResult(result).attemptCount()).isEqualTo(2);
    assertThat(seenValues).containsExactly(5, 5);
  }

  @Test
  void retriesOnValuesThatArriveWithConflict() {
    putValue(otherClient, 1, FIRST_KEY);
    MessageRule heldCommits = cluster.holdMessages(CommitRequest.class);
    var otherResult = otherClient.runTransaction(this::incrementValue);
    CompletableFuture<TransactionResult<Integer>> result =
        client.runTransaction(
            TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER), this::incrementValue);
    cluster.waitUntil(() -> seenValues.size() == 2, SimulatedCluster.RECOVERY_TIMEOUT);
    cluster.holdMessages(ReadRequest.class);

    heldCommits.releaseMessages();

    assertThat(
            List.of(
                cluster.waitForResult(result).value(), cluster.waitForResult(otherResult).value()))
        .containsExactlyInAnyOrder(2, 3);
    assertThat(seenValues).containsExactly(1, 1, 2);
  }

  @Test
  void reportsCommitOfResubmissionWhosePreconditionItHasFalsified() {
    MessageRule heldReplies = cluster.holdMessages(CommitReply.class);
    var result =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(Precondition.ofAbsence(FIRST_KEY)),
            writes -> writes.put(FIRST_KEY, new byte[1]));
    cluster.waitUntil(
        () -> !heldReplies.getHeldMessages().isEmpty(), SimulatedCluster.RECOVERY_TIMEOUT);
    var lostReply = (CommitReply) heldReplies.getHeldMessages().getFirst().message();

    heldReplies.dropMessages();

    assertThat(cluster.waitForResult(result).position().value())
        .isEqualTo(lostReply.outcome().position());
  }

  private CompletableFuture<Integer> incrementValue(AsyncTransaction transaction) {
    return readValue(transaction, FIRST_KEY)
        .thenApply(value -> {
          seenValues.add(value);
          transaction.put(FIRST_KEY, new byte[] {(byte) (value + 1)});
          return value + 1;
        });
  }

  private static CompletableFuture<Integer> readValue(AsyncTransaction transaction, Key key) {
    return transaction.get(key).thenApply(value -> (int) value.orElseThrow()[0]);
  }

  private void putValue(AsyncSealstoreClient writer, int value, Key... keys) {
    cluster.waitForResult(
        writer.runTransaction(transaction -> {
          for (Key key : keys) {
            transaction.put(key, new byte[] {(byte) value});
          }
          return completedFuture(true);
        }));
  }

  private TransactionOptions createOrderOptions() {
    Instant now = Instant.ofEpochMilli(cluster.getSimulation().getWallClockMillis());
    return TransactionOptions.DEFAULT.withIdempotencyKey(
        IdempotencyKey.of("order").withDeadline(now.plusSeconds(60)));
  }

  private void commitOrder(TransactionOptions order) {
    cluster.waitForResult(
        otherClient.runTransaction(
            order,
            tx -> {
              tx.put(SECOND_KEY, new byte[] {7});
              return CompletableFuture.completedFuture(true);
            }));
  }
}
