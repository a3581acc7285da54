package io.sealstore.bench.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.bench.BenchOptions;
import io.sealstore.bench.BenchReport;
import io.sealstore.bench.Benchmark;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.MemoryStore;
import io.sealstore.bench.store.Store.Result;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OnsaleAuditTest {
  private static final BenchOptions OPTIONS =
      new BenchOptions(
          0.001, 4, 1, 0, BenchOptions.Burst.NONE, 0.3, Duration.ZERO, Duration.ofSeconds(1), 1);

  @AutoClose private final MemoryStore store = new MemoryStore();
  private final Stadium stadium = new Stadium(Stadium.getEventCount(OPTIONS.scale()));

  @Test
  void passesRepeatedRunsOnCorrectStore() throws InterruptedException {
    assertThat(runBenchmark().violations()).isEmpty();
    BenchReport second = runBenchmark();
    assertThat(second.auditPassed()).isTrue();
    assertThat(second.commitsPerSecond()).isPositive();
  }

  @Test
  void acceptsAppliedTransactionWithUnknownOutcome() throws InterruptedException {
    misreportFirstPayment(/* isApplied= */ true, Result.UNKNOWN);
    assertThat(runBenchmark().violations()).isEmpty();
  }

  @Test
  void skipsRecordsOfOtherApplications() throws InterruptedException {
    for (String table : List.of("seat", "hold", "payment")) {
      store.getRecords().put(Key.of(table, "event-42/section-A", "row-01/seat-17"), new byte[4]);
      store.getRecords().put(Key.of(table, "hold-1"), new byte[64]);
    }
    assertThat(runBenchmark().violations()).isEmpty();
  }

  @Test
  void passesWhileAnotherWriterCancelsBooking() throws InterruptedException {
    long holdId = OnsaleData.getInitialHoldId(findPaidSeat());
    store.setActionAfterScan(() -> {
      store.getRecords().remove(Booking.createKey(Booking.HOLD_TABLE, holdId));
      store.getRecords().remove(Booking.createKey(Booking.PAYMENT_TABLE, holdId));
    });
    assertThat(runBenchmark().violations()).isEmpty();
  }

  @Test
  void detectsSeatWithValueOfAnotherSeat() throws InterruptedException {
    loadData();
    int seat = findPaidSeat();
    byte[] value = new SeatValue(seat + 1, Status.PAID, 7).encode(new SplittableRandom(1));
    store.getRecords().put(stadium.getSeatKey(seat), value);
    assertAuditFails("seat=" + seat + " is missing");
  }

  @Test
  void detectsLostPayment() throws InterruptedException {
    misreportFirstPayment(/* isApplied= */ false, Result.COMMITTED);
    assertAuditFails("is HELD, but its client was told");
  }

  @Test
  void detectsAbortedTransactionThatTookEffect() throws InterruptedException {
    misreportFirstPayment(/* isApplied= */ true, Result.REJECTED);
    assertAuditFails("is PAID, but its client was told [FREE]");
  }

  @Test
  void detectsSeatSoldTwice() throws InterruptedException {
    loadData();
    var booking = new Booking(Integer.MAX_VALUE, new int[] {findPaidSeat()});
    List<Key> keys = booking.listKeys(stadium, Status.FREE);
    new BlockingOperations(store)
        .runTransaction(
            keys,
            (_, writes) -> booking.writeStatus(Status.PAID, keys, writes, new SplittableRandom(1)));
    assertAuditFails("is in two holds");
  }

  @Test
  void detectsPaidHoldWithoutPayment() throws InterruptedException {
    loadData();
    long holdId = OnsaleData.getInitialHoldId(findPaidSeat());
    store.getRecords().remove(Booking.createKey(Booking.PAYMENT_TABLE, holdId));
    assertAuditFails("has no payment");
  }

  @Test
  void detectsSeatThatDisagreesWithItsHold() throws InterruptedException {
    loadData();
    int seat = findPaidSeat();
    byte[] value = new SeatValue(seat, Status.HELD, 7).encode(new SplittableRandom(1));
    store.getRecords().put(stadium.getSeatKey(seat), value);
    assertAuditFails("but the holds imply");
  }

  private void misreportFirstPayment(boolean isApplied, Result reportedResult) {
    loadData();
    store.misreportFirstCommit(OnsaleAuditTest::isPayment, isApplied, reportedResult);
  }

  private static boolean isPayment(Map<Key, Optional<byte[]>> writes) {
    return writes.entrySet().stream()
        .anyMatch(write ->
            write.getKey().getTable().equals(Booking.PAYMENT_TABLE)
                && write.getValue().isPresent());
  }

  private static int findPaidSeat() {
    return IntStream.iterate(0, seat -> seat + 1)
        .filter(OnsaleData::isInitiallyPaid)
        .findFirst()
        .orElseThrow();
  }

  private void loadData() {
    new OnsaleData(store, stadium).loadEvents(_ -> {});
  }

  private void assertAuditFails(String expectedText) throws InterruptedException {
    BenchReport report = runBenchmark();
    assertThat(report.auditPassed()).isFalse();
    assertThat(report.violations()).anyMatch(violation -> violation.contains(expectedText));
  }

  private BenchReport runBenchmark() throws InterruptedException {
    return new Benchmark(store, new OnsaleWorkload(OPTIONS.scale()), OPTIONS, _ -> {})
        .runBenchmark();
  }
}
