package io.sealstore.simulator;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Transactions of unusual shapes beside buyers that take turns at hot keys without a pause. */
class StarvationScenarioTest {
  private static final int BUYER_COUNT = 32;
  private static final byte[] VALUE = {1};
  private static final Key HOT_SEAT = createSeat(50);
  private static final Key PRICE = Key.of("price", "event");
  private static final ScanQuery SECTION = ScanQuery.ofPartition(HOT_SEAT);

  private final SimulatedCluster cluster =
      ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 500);
  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final AsyncSealstoreClient buyers = cluster.connectClient().getApi();
  private final List<Throwable> buyerFailures = new ArrayList<>();
  private long maxBuyerNanos;

  @AfterEach
  void closeCluster() {
    List<Throwable> failures = List.copyOf(buyerFailures);
    cluster.close();
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsWideWritesBesideHotKey(boolean isScanned) {
    ScanQuery hotRange = SECTION.withPrefix("seat-00050");
    startContention(tx ->
        (isScanned ? tx.scan(hotRange) : tx.get(HOT_SEAT)).thenRun(() -> tx.put(HOT_SEAT, VALUE)));

    assertCommit(client.runTransaction(tx -> completedFuture(putSeats(tx, 100))));
    assertCommit(client.commitConditionally(DEFAULT, List.of(), writes -> putSeats(writes, 100)));
    // A record that is written after the start of the deletion may remain.
    assertThat(cluster.waitForResult(client.deleteRange(DEFAULT, SECTION))).isBetween(99L, 100L);
    assertThat(cluster.getSequencer().getCounter("filter_reservation_expiries")).isZero();
  }

  @Test
  void commitsWideWriteOfReservedCounter() {
    Key stock = Key.of("stock", "event", "standing");
    startContention(tx -> tx.getCounter(stock).thenCompose(_ -> updateKey(tx, HOT_SEAT)));

    assertCommit(
        client.commitConditionally(
            DEFAULT,
            List.of(),
            writes -> {
              putSeats(writes, 40);
              writes.addToCounter(stock, 1, 0);
            }));
  }

  @Test
  void commitsWriteOfMoreHotKeysThanClaimHolds() {
    for (int index = 40; index < 100; index++) {
      Key seat = createSeat(index);
      for (int buyer = 0; buyer < 3; buyer++) {
        repeatTransaction(
            DEFAULT.withMaxAttemptCount(3),
            tx -> updateKey(tx, seat).thenCompose(_ -> startDelay(Duration.ofMillis(100))));
      }
    }
    cluster.waitForResult(startDelay(Duration.ofSeconds(2)));

    assertCommit(client.runTransaction(tx -> completedFuture(putSeats(tx, 100))));
    // The write can end the last attempt of a buyer that has queued after it.
    buyerFailures.clear();
  }

  @Test
  void commitsSingleAttemptOnKeyThatHoldersOnlyRead() {
    startContention(tx -> tx.get(PRICE).thenCompose(_ -> updateKey(tx, HOT_SEAT)));

    AsyncTransaction transaction = client.beginTransaction(DEFAULT);
    cluster.waitForResult(updateKey(transaction, PRICE));
    assertThat(cluster.waitForResult(transaction.commit()).value()).isPositive();
    assertCommit(client.runTransaction(DEFAULT.withMaxAttemptCount(1), tx -> updateKey(tx, PRICE)));
  }

  /** This is a batch of an import. */
  @Test
  void commitsTransactionThatReadsAndWritesThousandsOfKeys() {
    startContention(tx -> updateKey(tx, HOT_SEAT));
    List<Key> seats =
        IntStream.range(0, 6000).mapToObj(StarvationScenarioTest::createSeat).toList();

    assertCommit(
        client.runTransaction(
            tx -> tx.addConflictKeys(seats).thenApply(_ -> putSeats(tx, seats.size()))));
  }

  @Test
  void commitsTransactionThatScansHundredsOfRanges() {
    startContention(tx -> updateKey(tx, HOT_SEAT));

    assertCommit(
        client.runTransaction(tx ->
            CompletableFuture.allOf(
                    IntStream.range(0, 200)
                        .mapToObj(index -> tx.scan(SECTION.withPrefix(formatSeat(2 * index))))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> startDelay(Duration.ofMillis(20)))
                .thenRun(() -> tx.put(PRICE, VALUE))));
  }

  @Test
  void commitsLongAttemptForWhichBuyersCanWait() {
    startContention(tx -> updateKey(tx, HOT_SEAT));

    assertCommit(runLongAttempts(DEFAULT, Duration.ofSeconds(3)));
  }

  @Test
  void delaysNoBuyerForAttemptThatExceedsTheirTimeout() {
    repeatTransaction(DEFAULT, tx -> updateKey(tx, HOT_SEAT));

    var result =
        runLongAttempts(DEFAULT.withTimeout(Duration.ofSeconds(30)), Duration.ofSeconds(11));

    assertThatThrownBy(() -> cluster.waitForResult(result))
        .hasCauseInstanceOf(NotAppliedException.class);
    assertThat(cluster.getSequencer().getCounter("filter_reservations")).isPositive();
    assertThat(Duration.ofNanos(maxBuyerNanos)).isLessThan(Duration.ofMillis(40));
  }

  @Test
  @ExpectedToFail(
      value =
          "either the attempt or the buyers must fail: journal/bugs/contention/reservation-limits.md",
      withExceptions = CompletionException.class)
  void commitsLongAttemptForWhichBuyersCannotWait() {
    repeatTransaction(DEFAULT, tx -> updateKey(tx, HOT_SEAT));

    assertCommit(
        runLongAttempts(DEFAULT.withTimeout(Duration.ofSeconds(30)), Duration.ofSeconds(11)));
  }

  @Test
  void delaysNoBuyerForLongAttemptOfLowerPriority() {
    repeatTransaction(DEFAULT, tx -> updateKey(tx, HOT_SEAT));

    var result = runLongAttempts(DEFAULT.withPriority(Priority.LOW), Duration.ofMillis(2500));

    assertThatThrownBy(() -> cluster.waitForResult(result))
        .hasCauseInstanceOf(NotAppliedException.class);
    assertThat(Duration.ofNanos(maxBuyerNanos)).isLessThan(Duration.ofMillis(40));
  }

  @Test
  void commitsAnyLongAttemptOfHigherPriority() {
    startContention(tx -> updateKey(tx, HOT_SEAT));
    TransactionOptions options = DEFAULT.withTimeout(Duration.ofSeconds(30));

    assertCommit(runLongAttempts(options.withPriority(Priority.HIGH), Duration.ofSeconds(11)));
    buyerFailures.clear();
  }

  @Test
  void commitsShortAttemptOnExpiringHolds() {
    assertCommit(scanExpiringHolds(Duration.ofMillis(1800)));
  }

  @Test
  @ExpectedToFail(
      value = "expiry-starves-long-high-priority-attempt",
      withExceptions = CompletionException.class)
  void commitsLongAttemptOfHighPriorityOnExpiringHolds() {
    assertCommit(scanExpiringHolds(Duration.ofMillis(2300)));
  }

  @Test
  void namesWrittenKeyWhoseQueueIsTooLong() {
    for (int groupCount = 0; groupCount < 4; groupCount++) {
      startContention(tx -> updateKey(tx, HOT_SEAT));
    }

    var result =
        client.commitConditionally(
            DEFAULT.withTimeout(Duration.ofMillis(400)),
            List.of(),
            writes -> putSeats(writes, 100));

    assertThatThrownBy(() -> cluster.waitForResult(result))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            failure -> {
              assertThat(failure.getReason()).isEqualTo(NotAppliedException.Reason.OVERLOADED);
              assertThat(failure.getKey()).contains(HOT_SEAT);
            });
  }

  @Test
  void refusesNoHighPriorityAsOverloaded() {
    TransactionOptions options =
        DEFAULT.withPriority(Priority.HIGH).withTimeout(Duration.ofSeconds(1));
    for (int index = 0; index < 400; index++) {
      repeatTransaction(options, tx -> updateKey(tx, HOT_SEAT));
    }
    cluster.waitForResult(startDelay(Duration.ofSeconds(3)));

    assertThat(buyerFailures)
        .isNotEmpty()
        .noneMatch(failure ->
            failure instanceof NotAppliedException notApplied
                && notApplied.getReason() == NotAppliedException.Reason.OVERLOADED);
    buyerFailures.clear();
  }

  private CompletableFuture<? extends TransactionResult<?>> runLongAttempts(
      TransactionOptions options, Duration attemptDuration) {
    return client.runTransaction(
        options, tx -> updateKey(tx, HOT_SEAT).thenCompose(_ -> startDelay(attemptDuration)));
  }

  /** One of the scanned holds expires every 200 ms, until after the timeout of the call. */
  private CompletableFuture<? extends TransactionResult<?>> scanExpiringHolds(
      Duration attemptDuration) {
    assertCommit(
        client.runTransaction(tx -> {
          for (int index = 1; index <= 200; index++) {
            tx.put(
                Key.of("hold", "section", formatSeat(index)),
                VALUE,
                Duration.ofMillis(200L * index));
          }
          return completedFuture(true);
        }));
    return client.runTransaction(
        DEFAULT.withPriority(Priority.HIGH).withTimeout(Duration.ofSeconds(30)),
        tx ->
            tx.scan(ScanQuery.ofPartition("hold", "section"))
                .thenCompose(_ -> startDelay(attemptDuration))
                .thenRun(() -> tx.put(HOT_SEAT, VALUE)));
  }

  private void assertCommit(CompletableFuture<? extends TransactionResult<?>> result) {
    assertThat(cluster.waitForResult(result).kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  private void startContention(Function<AsyncTransaction, CompletionStage<Void>> purchase) {
    for (int index = 0; index < BUYER_COUNT; index++) {
      repeatTransaction(DEFAULT, purchase);
    }
    cluster.waitForResult(startDelay(Duration.ofSeconds(1)));
    assertThat(cluster.getSequencer().getCounter("filter_reservations")).isGreaterThan(BUYER_COUNT);
  }

  private void repeatTransaction(
      TransactionOptions options, Function<AsyncTransaction, CompletionStage<Void>> function) {
    long startNanos = cluster.getSimulation().getNanoTime();
    var _ =
        buyers
            .runTransaction(options, function)
            .whenComplete((_, failure) -> {
              maxBuyerNanos =
                  Math.max(maxBuyerNanos, cluster.getSimulation().getNanoTime() - startNanos);
              if (failure != null) {
                buyerFailures.add(failure);
              }
              cluster.getSimulation().schedule(0, () -> repeatTransaction(options, function));
            });
  }

  private CompletableFuture<Void> startDelay(Duration duration) {
    var end = new CompletableFuture<Void>();
    cluster.getSimulation().schedule(duration.toNanos(), () -> end.complete(null));
    return end;
  }

  private static CompletableFuture<Void> updateKey(AsyncTransaction transaction, Key key) {
    return transaction.get(key).thenRun(() -> transaction.put(key, VALUE));
  }

  private static boolean putSeats(WriteOperations writes, int seatCount) {
    IntStream.range(0, seatCount).forEach(index -> writes.put(createSeat(index), VALUE));
    return true;
  }

  private static Key createSeat(int index) {
    return Key.of("seat", "section", formatSeat(index));
  }

  private static String formatSeat(int index) {
    return "seat-%05d".formatted(index);
  }
}
