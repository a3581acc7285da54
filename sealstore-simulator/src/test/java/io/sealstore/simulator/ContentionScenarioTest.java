package io.sealstore.simulator;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.bench.contention.ContentionRun;
import io.sealstore.bench.contention.Shape;
import io.sealstore.bench.contention.Traffic.Summary;
import io.sealstore.protocol.message.ReaderMessage.ReservationDecision;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The shapes of the contention benchmark in simulated time, where a transaction takes 7 ms. */
class ContentionScenarioTest {
  private final SimulatedCluster cluster =
      ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 500);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsRateOfOverloadedKeyAndRefusesExcessEarly() {
    Map<String, Summary> summaries = runShape(Shape.OVERLOADED_KEY, 3);

    Summary hot = summaries.get("fast");
    assertThat(hot.commitsPerSecond())
        .isGreaterThan(0.9 * summaries.get("uncontended").commitsPerSecond());
    assertThat(hot.failureCounts()).containsOnlyKeys("OVERLOADED");
    assertThat(hot.failureP50Millis()).isLessThan(20);
  }

  @Test
  void givesSlowClientsTheirShare() {
    Map<String, Summary> summaries = runShape(Shape.SLOW_CLIENTS, 3);

    assertThat(summaries.get("slow").successCount())
        .isGreaterThan(summaries.get("fast").successCount() / 40);
  }

  /** An attempt takes 36 ms here, and one of a slow client 180 ms of its timeout of 1 s. */
  @Test
  void refusesBeforeTimeoutAndAdmitsSlowClientsOnDistantCluster() {
    try (var distant = ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 4000)) {
      assertThat(
              ContentionRun.runShape(
                  new ContentionBenchmark(distant), Shape.SLOW_CLIENTS, Duration.ofSeconds(8)))
          .filteredOn(summary -> List.of("fast", "slow").contains(summary.name()))
          .hasSize(2)
          .allSatisfy(summary -> {
            assertThat(summary.successCount()).isPositive();
            assertThat(summary.failureCounts()).containsOnlyKeys("OVERLOADED");
          });
    }
  }

  @Test
  void abortsOnlyForWrites() {
    assertThat(runShape(Shape.SINGLE_ATTEMPTS, 3).get("single").failureCounts())
        .containsOnlyKeys("CONFLICT");
  }

  @Test
  void reservesOnlyScannedRange() {
    Map<String, Summary> summaries = runShape(Shape.SLOW_SCAN, 4);

    assertThat(summaries.get("in range").maxMillis()).isGreaterThan(100);
    assertThat(summaries.get("out of range").maxMillis()).isLessThan(20);
    assertThat(summaries.get("scanner").failureCounts()).isEmpty();
  }

  @Test
  void releasesUnusedReservation() {
    assertThat(runShape(Shape.UNUSED_RESERVATION, 5).get("writers").maxMillis()).isLessThan(40);
    assertThat(cluster.getSequencer().getCounter("filter_reservations")).isPositive();
  }

  @Test
  void delaysWritersForOneLongAttemptAndCommitsIt() {
    Map<String, Summary> summaries = runShape(Shape.LONG_ATTEMPTS, 14);

    assertThat(summaries.get("slow").successCount()).isGreaterThan(1);
    assertThat(summaries.get("slow").failureCounts()).isEmpty();
    assertThat(summaries.get("writers").failureCounts()).isEmpty();
    assertThat(summaries.get("writers").maxMillis()).isLessThan(2500 + 40);
  }

  @Test
  void holdsBestSeatsWithinThreeAttempts() {
    assertThat(runShape(Shape.BEST_AVAILABLE_RECIPE, 4).get("holds").successCount()).isEqualTo(600);
  }

  @Test
  void letsReadersOfSharedKeyHoldItTogether() {
    Map<String, Summary> summaries = runShape(Shape.SHARED_KEY, 10);

    assertThat(summaries.get("readers").maxMillis()).isLessThan(1500);
    assertThat(cluster.getSequencer().getCounter("filter_reservations")).isGreaterThan(20);
    assertThat(summaries.get("readers").failureCounts()).isEmpty();
    assertThat(summaries.get("writer").failureCounts()).isEmpty();
  }

  @Test
  void reservesNoSeatsThatLosersFindTaken() {
    try (var distant = ContentionBenchmark.startCluster(/* seed= */ 1, /* hopMicros= */ 3000)) {
      assertThat(
              ContentionRun.runShape(
                  new ContentionBenchmark(distant), Shape.HOT_SEATS, Duration.ofSeconds(1)))
          .allMatch(summary -> summary.failureCounts().isEmpty());
      assertThat(distant.getSequencer().getCounter("filter_reservations")).isZero();
    }
  }

  @Test
  void continuesQueueAtNextSequencer() {
    cluster.getSimulation().schedule(Duration.ofSeconds(1).toNanos(), cluster.getSequencer()::kill);

    assertThat(runShape(Shape.BEST_AVAILABLE, 10).get("holds").successCount()).isEqualTo(600);
  }

  @Test
  void recoversFromLateGrants() {
    cluster
        .getSimulation()
        .schedule(
            Duration.ofSeconds(1).toNanos(),
            () -> {
              var rule = cluster.holdMessages(ReservationDecision.class);
              cluster
                  .getSimulation()
                  .schedule(Duration.ofSeconds(1).toNanos(), rule::releaseMessages);
            });

    assertThat(runShape(Shape.BEST_AVAILABLE, 10).get("holds").successCount()).isEqualTo(600);
    assertThat(cluster.getSequencer().getCounter("filter_reservation_expiries")).isPositive();
  }

  private Map<String, Summary> runShape(Shape shape, int seconds) {
    Map<String, Summary> summaries =
        ContentionRun.runShape(new ContentionBenchmark(cluster), shape, Duration.ofSeconds(seconds))
            .stream()
            .collect(toMap(Summary::name, summary -> summary));
    assertThat(summaries.get("unrelated").failureCounts()).isEmpty();
    return summaries;
  }
}
