package io.sealstore.bench.onsale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.bench.BenchOptions;
import io.sealstore.bench.BenchReport;
import io.sealstore.bench.Benchmark;
import io.sealstore.bench.store.MemoryStore;
import io.sealstore.bench.store.Store.Result;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OnsaleFormTest {
  private static final BenchOptions OPTIONS =
      new BenchOptions(
          0.001, 4, 1, 0, BenchOptions.Burst.NONE, 0.3, Duration.ZERO, Duration.ofSeconds(1), 1);
  private static final OnsaleForm FORM =
      new OnsaleForm(Duration.ofMillis(500), /* hasIdempotentPayments= */ true);

  @AutoClose private final MemoryStore store = new MemoryStore();

  @Test
  void passesOnCorrectStoreAndPermitsPlainRunAfterwards() throws InterruptedException {
    BenchReport report =
        runBenchmark(new OnsaleForm(Duration.ofSeconds(5), /* hasIdempotentPayments= */ true));

    assertThat(report.violations()).isEmpty();
    assertThat(report.form()).isEqualTo("interactive+expiring-holds+idempotent-payments");
    assertThat(store.getRecords().keySet())
        .filteredOn(key -> key.getTable().equals(Stadium.SEAT_TABLE))
        .hasSizeLessThan(2 * Stadium.SEATS_PER_EVENT);
    assertThat(runBenchmark(OnsaleForm.PLAIN).violations()).isEmpty();
  }

  @Test
  void detectsEarlyExpiry() throws InterruptedException {
    store.setLifetimeFactor(0);

    assertViolation("has expired early");
  }

  @Test
  void detectsHoldThatNeverExpires() throws InterruptedException {
    store.setLifetimeFactor(10_000);

    assertViolation("is HELD");
  }

  @Test
  void detectsPaymentOfExpiredHold() throws InterruptedException {
    store.setLifetimeFactor(10_000);
    var isFirstPayment = new AtomicBoolean(true);
    store.setCommitPolicy((writes, applyWrites) -> {
      if (isPayment(writes) && isFirstPayment.getAndSet(false)) {
        ExpiredSeats.waitForExpiry(FORM.getMaxHoldAge());
        return Result.REJECTED;
      }
      return MemoryStore.commitCorrectly(writes, applyWrites);
    });

    assertViolation("became PAID after its expiry");
  }

  @Test
  void detectsContradictoryAnswersToCopiesOfPayment() throws InterruptedException {
    store.ignoreIdempotencyKeys();

    assertViolation("was both applied and refused");
  }

  @Test
  void detectsTwoCommitsOfPayment() throws InterruptedException {
    store.setCommitPolicy((writes, applyWrites) ->
        isPayment(writes) ? Result.COMMITTED : MemoryStore.commitCorrectly(writes, applyWrites));

    assertViolation("has committed twice");
  }

  /** The loader writes payments too, but a whole section at once. */
  private static boolean isPayment(Map<Key, Optional<byte[]>> writes) {
    return writes.size() < Stadium.SEATS_PER_SECTION
        && writes.entrySet().stream()
            .anyMatch(write ->
                write.getKey().getTable().equals(Booking.PAYMENT_TABLE)
                    && write.getValue().isPresent());
  }

  private void assertViolation(String expectedText) throws InterruptedException {
    assertThat(runBenchmark(FORM).violations()).anyMatch(text -> text.contains(expectedText));
  }

  private BenchReport runBenchmark(OnsaleForm form) throws InterruptedException {
    return new Benchmark(store, new OnsaleWorkload(OPTIONS.scale(), form), OPTIONS, _ -> {})
        .runBenchmark();
  }
}
