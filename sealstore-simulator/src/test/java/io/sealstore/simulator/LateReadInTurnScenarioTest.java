package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A slow transaction reads or compares holds whose deletes wait for its own reservation. */
class LateReadInTurnScenarioTest {
  private static final Key SEAT = Key.of("seat", "1");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          /* seed= */ 1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void commitsFunctionThatScansExpiringHoldsAfterItsWork() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> {
              for (int index = 1; index <= 200; index++) {
                Key hold = Key.of("hold", "section", "hold-" + index);
                writes.put(hold, new byte[1], Duration.ofMillis(200L * index));
              }
            }));
    Queue<CompletableFuture<Boolean>> delays = new ArrayDeque<>();

    var sale =
        client.runTransaction(
            TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30)),
            transaction ->
                transaction
                    .get(SEAT)
                    .thenCompose(_ -> {
                      var delay = new CompletableFuture<Boolean>();
                      delays.add(delay);
                      return delay;
                    })
                    .thenCompose(_ -> transaction.scan(ScanQuery.ofPartition("hold", "section")))
                    .thenAccept(_ -> transaction.put(SEAT, new byte[1])));
    while (!sale.isDone()) {
      cluster.runFor(Duration.ofMillis(10));
      if (!delays.isEmpty()) {
        cluster.runFor(Duration.ofMillis(1400));
        delays.remove().complete(true);
      }
    }

    assertThat(sale).isCompleted();
  }

  @Test
  void commitsConditionOnHoldThatHasJustExpiredInTurn() {
    assertThat(commitConditionInTurn(Duration.ofMillis(600))).isCompleted();
  }

  @Test
  void commitsConditionOnHoldThatHasBecomeOverdueInTurn() {
    assertThat(commitConditionInTurn(Duration.ofMillis(1400))).isCompleted();
  }

  private CompletableFuture<?> commitConditionInTurn(Duration attemptDuration) {
    var options = TransactionOptions.DEFAULT;
    Key hold = Key.of("hold", "1");
    cluster.waitForResult(
        client.commitConditionally(
            options, Map.of(), writes -> writes.put(hold, new byte[1], Duration.ofMillis(200))));
    List<Precondition> conditions = List.of(Precondition.ofValue(hold, new byte[1]));
    var reservation = client.getReservation(/* reservationId= */ 1);
    var status =
        reservation.pollTurn(
            options, conditions, List.of(SEAT), List.of(), attemptDuration, options.timeout());
    assertThat(cluster.waitForResult(status).name()).isEqualTo("GRANTED");
    cluster.runFor(attemptDuration);

    var sale =
        reservation.commitConditionally(
            options, null, conditions, writes -> writes.put(SEAT, new byte[1]));
    cluster.runFor(options.timeout());
    return sale;
  }
}
