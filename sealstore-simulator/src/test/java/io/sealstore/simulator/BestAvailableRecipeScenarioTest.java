package io.sealstore.simulator;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The recipe "Best available seats" of docs/contention-and-overload.md, beside purchases with the
 * priority of {@code purchaseSeats} in docs/data-modelling.md.
 */
class BestAvailableRecipeScenarioTest {
  private static final int BUYER_COUNT = 100;
  private static final byte[] VALUE = {1};

  @AutoClose
  private final SimulatedCluster cluster =
      ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 500);

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void sellsSeatToEveryBuyerWithoutAttemptLimit() {
    assertThat(sellSeats(DEFAULT, Priority.HIGH)).hasSize(BUYER_COUNT).doesNotHaveDuplicates();
  }

  @Test
  void sellsSeatToEveryBuyerInThreeAttemptsOfSamePriority() {
    assertThat(sellSeats(DEFAULT.withMaxAttemptCount(3), Priority.NORMAL))
        .hasSize(BUYER_COUNT)
        .doesNotHaveDuplicates();
  }

  @Test
  void abortsLastAttemptForPurchaseOfHigherPriority() {
    assertThatThrownBy(() -> sellSeats(DEFAULT.withMaxAttemptCount(3), Priority.HIGH))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            failure ->
                assertThat(failure.getReason()).isEqualTo(NotAppliedException.Reason.CONFLICT));
  }

  private List<Key> sellSeats(TransactionOptions holdOptions, Priority purchasePriority) {
    List<CompletableFuture<Key>> sales = new ArrayList<>();
    for (int index = 0; index < BUYER_COUNT; index++) {
      sales.add(
          client
              .runTransaction(holdOptions, BestAvailableRecipeScenarioTest::holdFirstFreeSeat)
              .thenCompose(hold -> purchaseSeat(hold.value(), purchasePriority)));
      cluster.runFor(Duration.ofMillis(5));
    }
    return sales.stream().map(cluster::waitForResult).toList();
  }

  private static CompletableFuture<Key> holdFirstFreeSeat(AsyncTransaction transaction) {
    return transaction
        .scan(ScanQuery.ofPartition("seat", "section").withLimit(1000))
        .thenApply(page -> {
          Key seat = Key.of("seat", "section", "seat-%03d".formatted(page.records().size()));
          transaction.put(seat, VALUE);
          return seat;
        });
  }

  private CompletableFuture<Key> purchaseSeat(Key seat, Priority priority) {
    return client
        .runTransaction(
            DEFAULT.withPriority(priority), tx -> tx.get(seat).thenRun(() -> tx.put(seat, VALUE)))
        .thenApply(_ -> seat);
  }
}
