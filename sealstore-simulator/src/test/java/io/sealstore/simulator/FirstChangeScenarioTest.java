package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several writes of a seat precede the commit of a slow attempt that has read it. */
@ParameterizedClass
@ValueSource(longs = {1, 2})
class FirstChangeScenarioTest {
  private static final Key SEAT = Key.of("seat", "1");
  private static final Key HOLD = Key.of("hold", "1");
  private static final int FREE = 0;
  private static final int HELD = 1;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER);

  @AutoClose private final SimulatedCluster cluster;
  private final AsyncSealstoreClient buyer;
  private final AsyncSealstoreClient rival;

  /** The value that each attempt has read. */
  private final List<Integer> readValues = new ArrayList<>();

  private CompletableFuture<Boolean> firstAttemptGate = new CompletableFuture<>();

  FirstChangeScenarioTest(long seed) {
    cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(1, 1, 3, 0).withProductionSizes());
    buyer = cluster.connectClient().getApi();
    rival = cluster.connectClient().getApi();
    // The first requests to a new cluster can take 200 ms, which would count as lost time.
    writeSeat(rival, FREE);
    cluster.waitForResult(buyer.runReadOnly(view -> view.get(SEAT)));
  }

  @Test
  void retriesOnWriteThatItHasLostTo() {
    var hold = startTransaction(OPTIONS, value -> value == FREE);
    writeSeat(rival, HELD, FREE);

    assertThat(finishTransaction(hold).kind()).isEqualTo(TransactionResult.Kind.READ_ONLY);
    assertThat(readValues).containsExactly(FREE, HELD);
  }

  @Test
  void retriesOnNoSnapshotBelowOwnCommit() {
    var hold = startTransaction(OPTIONS, value -> value == FREE);
    writeSeat(rival, HELD);
    writeSeat(buyer, 2);
    writeSeat(rival, 3);

    finishTransaction(hold);
    assertThat(readValues).containsExactly(FREE, 2);
  }

  /** Without a barrier, the first change may precede the transaction's start. */
  @Test
  void retriesOnNewestValuesAfterOptimisticRead() {
    var hold = startTransaction(TransactionOptions.DEFAULT, value -> value == FREE);
    writeSeat(rival, HELD, 2);

    finishTransaction(hold);
    assertThat(readValues).containsExactly(FREE, 2);
  }

  @Test
  void wastesNoneOfLimitedAttempts() {
    var update = startTransaction(OPTIONS.withMaxAttemptCount(3), _ -> true);
    writeSeat(rival, HELD, 2);

    assertThat(finishTransaction(update).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
    assertThat(readValues).containsExactly(FREE, 2);
  }

  @Test
  void wastesFewAttemptsOfClientThatAlwaysWrites() {
    int transactionCount = 32;
    for (int count = 0; count < transactionCount; count++) {
      var update = startTransaction(OPTIONS, _ -> true);
      writeSeat(rival, HELD, 2);

      assertThat(finishTransaction(update).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
      assertThat(readValues.getLast()).isEqualTo(2);
    }

    assertThat(readValues).hasSizeLessThanOrEqualTo(2 * transactionCount + 6);
  }

  @Test
  void readsOnlyKeysThatAttemptHasRead() {
    var hold = startTransaction(OPTIONS, value -> value == FREE);
    writeSeat(rival, HELD);
    List<Key> requestedKeys = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof ShardRead read) {
            requestedKeys.addAll(read.request().keys());
          }
        });

    finishTransaction(hold);
    assertThat(requestedKeys).contains(SEAT).doesNotContain(HOLD);
  }

  @Test
  void reservesNothingAtFirstConflictAfterDelayOfCommit() {
    var hold =
        startTransaction(OPTIONS.withTimeout(Duration.ofMillis(600)), value -> value == FREE);
    writeSeat(rival, HELD);
    MessageRule rule = cluster.holdMessages(CommitRequest.class);
    firstAttemptGate.complete(true);
    cluster.runFor(Duration.ofMillis(200));
    rule.releaseMessages();

    finishTransaction(hold);
    assertThat(readValues).containsExactly(FREE, HELD);
    assertThat(cluster.getSequencer().getCounter("filter_reservations")).isZero();
  }

  @Test
  void findsFirstOfManyChanges() {
    var hold = startTransaction(OPTIONS.withTimeout(Duration.ofMinutes(1)), value -> value == FREE);
    writeSeat(rival, HELD);
    writeSeat(rival, IntStream.range(0, 200).map(_ -> FREE).toArray());

    finishTransaction(hold);
    assertThat(readValues).containsExactly(FREE, HELD);
  }

  @Test
  void wastesNoAttemptOfSlowFunction() {
    var hold = startTransaction(OPTIONS, value -> value == FREE);
    writeSeat(rival, HELD, 2);
    cluster.runFor(Duration.ofSeconds(1));

    finishTransaction(hold);
    assertThat(readValues).containsExactly(FREE, 2);
  }

  /** The read takes over a quarter of the timeout, so the transaction starves. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservesForSlowClientOnlyIfItStillWrites(boolean isAlwaysWriting) {
    MessageRule rule = cluster.holdMessages(ReadReply.class);
    cluster.getSimulation().schedule(Duration.ofMillis(2600).toNanos(), rule::releaseMessages);
    var hold = startTransaction(OPTIONS, value -> isAlwaysWriting || value == FREE);
    writeSeat(rival, HELD, FREE);

    finishTransaction(hold);
    assertThat(cluster.getSequencer().getCounter("filter_reservations"))
        .isEqualTo(isAlwaysWriting ? 1 : 0);
  }

  /** Returns once the first attempt has read the seat. */
  private CompletableFuture<TransactionResult<Void>> startTransaction(
      TransactionOptions options, IntPredicate isWriting) {
    firstAttemptGate = new CompletableFuture<>();
    int attemptCount = readValues.size();
    var result =
        buyer.runTransaction(
            options,
            transaction ->
                transaction
                    .get(SEAT)
                    .thenCompose(seat -> {
                      int value = seat.map(bytes -> (int) bytes[0]).orElse(FREE);
                      readValues.add(value);
                      return firstAttemptGate.thenApply(_ -> value);
                    })
                    .thenAccept(value -> {
                      if (isWriting.test(value)) {
                        transaction.put(SEAT, new byte[] {HELD});
                        transaction.put(HOLD, new byte[1]);
                      }
                    }));
    cluster.waitUntil(() -> readValues.size() > attemptCount, Duration.ofSeconds(5));
    return result;
  }

  private TransactionResult<Void> finishTransaction(
      CompletableFuture<TransactionResult<Void>> result) {
    firstAttemptGate.complete(true);
    return cluster.waitForResult(result);
  }

  private void writeSeat(AsyncSealstoreClient client, int... values) {
    for (int value : values) {
      cluster.waitForResult(
          client.runTransaction(transaction -> {
            transaction.put(SEAT, new byte[] {(byte) value});
            return CompletableFuture.completedFuture(true);
          }));
    }
  }
}
