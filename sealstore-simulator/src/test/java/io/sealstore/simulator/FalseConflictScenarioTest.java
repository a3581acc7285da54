package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The sequencer's filter has recorded a write that never commits. */
class FalseConflictScenarioTest {
  private static final Key FIRST_SEAT = Key.of("seat", "a");
  private static final Key SECOND_SEAT = Key.of("seat", "b");
  private static final byte[] VALUE = {1};

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 2, 0));

  private final AsyncSealstoreClient writer = cluster.connectClient().getApi();

  @Test
  void commitsAfterWriteOfRecordThatCounterTransactionAborts() {
    var first = new SingleAttempt(FIRST_SEAT, transaction -> transaction.put(SECOND_SEAT, VALUE));
    var second = new SingleAttempt(SECOND_SEAT, _ -> {});
    putValueWithCounter(FIRST_SEAT);

    assertConflict(first, FIRST_SEAT);
    cluster.waitForResult(second.startCommit());
  }

  @Test
  void commitsAfterWriteOfRecordThatEarlierEpochAborts() {
    var first = new SingleAttempt(FIRST_SEAT, transaction -> transaction.put(SECOND_SEAT, VALUE));
    var second = new SingleAttempt(SECOND_SEAT, _ -> {});
    putValue(FIRST_SEAT);
    cluster.getSequencer().kill();
    putValue(Key.of("seat", "other"));

    assertConflict(first, FIRST_SEAT);
    cluster.waitForResult(second.startCommit());
  }

  @Test
  void commitsAfterOwnGrantRequestTimedOut() {
    var attempt = new SingleAttempt(FIRST_SEAT, _ -> {});
    MessageRule heldRequests = cluster.holdMessages(GrantRequest.class);
    CompletableFuture<?> result = attempt.startCommit();
    cluster.runFor(Duration.ofMillis(300));
    heldRequests.releaseMessages();

    cluster.waitForResult(result);
  }

  @Test
  void keepsLastAttemptWithRealConflictOutOfLog() {
    var attempt = new SingleAttempt(FIRST_SEAT, _ -> {});
    putValue(FIRST_SEAT);
    long endOffset = cluster.getLogOracle().getEndOffset();

    assertConflict(attempt, FIRST_SEAT);
    assertThat(cluster.getLogOracle().getEndOffset()).isEqualTo(endOffset);
  }

  /** An aborted write follows each of the gateway's comparisons. */
  @Test
  void commitsConditionallyBesideManyAbortedWrites() {
    MessageRule comparisons = cluster.holdMessages(CompareReply.class);

    var result =
        writer.commitConditionally(
            TransactionOptions.DEFAULT.withMaxAttemptCount(1),
            Map.of(SECOND_SEAT, VersionedRecord.ABSENT_VERSION),
            writes -> writes.put(SECOND_SEAT, VALUE));
    for (int index = 0; index < 10; index++) {
      cluster.runFor(Duration.ofMillis(5));
      Key key = Key.of("seat", "s" + index);
      var attempt = new SingleAttempt(key, transaction -> transaction.put(SECOND_SEAT, VALUE));
      putValueWithCounter(key);
      assertConflict(attempt, key);
      comparisons.releaseMessages();
      comparisons = cluster.holdMessages(CompareReply.class);
    }
    comparisons.releaseMessages();

    cluster.waitForResult(result);
  }

  /** The filter refuses no record for this write, so replay aborts those that conflict. */
  private void putValueWithCounter(Key key) {
    cluster.waitForResult(
        writer.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> {
              writes.put(key, VALUE);
              writes.addToCounter(Key.of("sold", "event"), 1, 0);
            }));
  }

  private void putValue(Key key) {
    cluster.waitForResult(
        writer.commitConditionally(
            TransactionOptions.DEFAULT, Map.of(), writes -> writes.put(key, VALUE)));
  }

  private void assertConflict(SingleAttempt attempt, Key key) {
    assertThatThrownBy(() -> cluster.waitForResult(attempt.startCommit()))
        .cause()
        .isInstanceOf(NotAppliedException.class)
        .hasMessageContaining("reason=CONFLICT, key=" + key);
  }

  /** A transaction that has read and written a key, and waits for {@link #startCommit}. */
  private final class SingleAttempt {
    private final SimulatedClient client = cluster.connectClient();
    private final CompletableFuture<Void> functionResult = new CompletableFuture<>();
    private final CompletableFuture<?> result;

    SingleAttempt(Key key, Consumer<AsyncTransaction> addWrites) {
      var hasRead = new CompletableFuture<Void>();
      result =
          client
              .getApi()
              .runTransaction(
                  TransactionOptions.DEFAULT.withMaxAttemptCount(1),
                  transaction ->
                      transaction
                          .get(key)
                          .thenCompose(_ -> {
                            transaction.put(key, VALUE);
                            addWrites.accept(transaction);
                            hasRead.complete(null);
                            return functionResult;
                          }));
      cluster.waitForResult(hasRead);
    }

    CompletableFuture<?> startCommit() {
      client.getProcess().runEvent(() -> functionResult.complete(null));
      return result;
    }
  }
}
