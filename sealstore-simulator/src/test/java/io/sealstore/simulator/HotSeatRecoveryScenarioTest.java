package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Visitors hold and release one seat. Each attempt works for 150 ms before its first read. */
class HotSeatRecoveryScenarioTest {
  private static final Key SEAT = Key.of("seat", "1");
  private static final byte FREE = 0;
  private static final byte HELD = 1;
  private static final int VISITS_PER_SECOND = 150;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER);

  @AutoClose
  private final SimulatedCluster cluster =
      ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 2000);

  private final List<SimulatedClient> clients =
      Stream.generate(cluster::connectClient).limit(20).toList();
  private long workNanos = Duration.ofMillis(150).toNanos();

  /** If true, every visit writes the seat, and none releases it. */
  private boolean isAlwaysWriting;

  @Test
  void queuesNobodyWithoutDisturbance() {
    runVisits(/* seconds= */ 5, OPTIONS);

    assertThat(cluster.getSequencer().getMetric("filter_queued_transactions")).isZero();
  }

  @Test
  void drainsQueueAfterCallsWithTwoAttempts() {
    runVisits(/* seconds= */ 1, OPTIONS.withMaxAttemptCount(2));
    runVisits(/* seconds= */ 20, OPTIONS);

    assertThat(cluster.getSequencer().getMetric("filter_queued_transactions")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"150, false", "500, false", "150, true", "500, true"})
  void drainsQueueWithinFiveSeconds(int workMillis, boolean isAlwaysWriting) {
    this.workNanos = Duration.ofMillis(workMillis).toNanos();
    this.isAlwaysWriting = isAlwaysWriting;
    runVisits(/* seconds= */ 1, OPTIONS.withMaxAttemptCount(2));
    runVisits(/* seconds= */ 5, OPTIONS);

    assertThat(cluster.getSequencer().getCounter("filter_reservations")).isPositive();
    assertThat(cluster.getSequencer().getMetric("filter_queued_transactions")).isLessThan(10);
    assertThat(cluster.getSequencer().getCounter("filter_reservation_expiries")).isZero();
    assertThat(cluster.getSequencer().getCounter("filter_reservation_overflows")).isZero();
  }

  private void runVisits(int seconds, TransactionOptions options) {
    // The key commits about 100 times a second.
    int visitsPerSecond = isAlwaysWriting ? VISITS_PER_SECOND / 3 : VISITS_PER_SECOND;
    for (int count = 0; count < seconds * visitsPerSecond; count++) {
      startVisit(cluster.getSimulation().drawElement(clients), options);
      cluster.runFor(Duration.ofSeconds(1).dividedBy(visitsPerSecond));
    }
  }

  private void startVisit(SimulatedClient client, TransactionOptions options) {
    var _ =
        client
            .getApi()
            .runTransaction(
                options,
                transaction -> {
                  var work = new CompletableFuture<Boolean>();
                  client.getProcess().schedule(workNanos, () -> work.complete(true));
                  return work.thenCompose(_ -> transaction.get(SEAT))
                      .thenApply(value -> {
                        boolean isFree = value.isEmpty() || value.orElseThrow()[0] == FREE;
                        if (isFree || isAlwaysWriting) {
                          transaction.put(SEAT, new byte[] {HELD});
                        }
                        return isFree && !isAlwaysWriting;
                      });
                })
            .thenAccept(result -> {
              if (result.value()) {
                releaseSeat(client);
              }
            });
  }

  private static void releaseSeat(SimulatedClient client) {
    var _ =
        client
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT.withPriority(Priority.HIGH),
                List.of(),
                writes -> writes.put(SEAT, new byte[] {FREE}));
  }
}
