package io.sealstore.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.bench.onsale.OnsaleForm;
import io.sealstore.bench.store.MemoryStore;
import io.sealstore.bench.store.Store.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WorkloadAuditTest {
  /** Two events, or a stock of 30 tickets. */
  private static final BenchOptions OPTIONS =
      new BenchOptions(
          1e-6, 4, 1, 0, BenchOptions.Burst.NONE, 0.3, Duration.ZERO, Duration.ofSeconds(1), 1);

  @AutoClose private final MemoryStore store = new MemoryStore();

  @Test
  void acceptsIncrementWithUnknownOutcome() throws InterruptedException {
    store.misreportFirstCommit(
        WorkloadAuditTest::isIncrement, /* isApplied= */ true, Result.UNKNOWN);

    BenchReport report = runBenchmark(WorkloadType.CONTENDED);

    assertThat(report.violations()).isEmpty();
    assertThat(report.hotCommitsPerSecond()).isPositive();
    assertThat(report.minCommitsPerClient()).isPositive();
  }

  @Test
  void detectsLostIncrement() throws InterruptedException {
    store.misreportFirstCommit(
        WorkloadAuditTest::isIncrement, /* isApplied= */ false, Result.COMMITTED);

    assertAuditFails(WorkloadType.CONTENDED, "waitlistCount=");
  }

  @Test
  void sellsExactlyTheStockInEachRun() throws InterruptedException {
    store.misreportFirstCommit(
        WorkloadAuditTest::isPurchase, /* isApplied= */ true, Result.UNKNOWN);

    assertThat(runBenchmark(WorkloadType.INVENTORY).violations()).isEmpty();
    assertThat(runBenchmark(WorkloadType.INVENTORY).violations()).isEmpty();
    assertThat(store.getRecords().keySet())
        .filteredOn(key -> key.getTable().equals("ticket"))
        .hasSize(2 * 30);
  }

  @Test
  void detectsOversoldStock() throws InterruptedException {
    store.ignoreCounterBounds();

    assertAuditFails(WorkloadType.INVENTORY, "remainder=-");
  }

  @Test
  void detectsLostTicket() throws InterruptedException {
    store.misreportFirstCommit(
        WorkloadAuditTest::isPurchase, /* isApplied= */ false, Result.COMMITTED);

    assertAuditFails(WorkloadType.INVENTORY, "acknowledgedCount=31");
  }

  @Test
  void acceptsCurrentSnapshots() throws InterruptedException {
    BenchReport report = runBenchmark(WorkloadType.BROWSE);

    assertThat(report.violations()).isEmpty();
    assertThat(report.readOnlyPerSecond()).isGreaterThan(report.commitsPerSecond());
  }

  @Test
  void detectsStaleSnapshot() throws InterruptedException {
    Map<Key, byte[]> firstSnapshot = new HashMap<>();
    store.setSnapshotPolicy(records -> {
      if (firstSnapshot.isEmpty()) {
        firstSnapshot.putAll(records);
      }
      return firstSnapshot;
    });

    assertAuditFails(WorkloadType.BROWSE, "is stale or inconsistent");
  }

  @Test
  void detectsSnapshotWithPartOfTransaction() throws InterruptedException {
    Map<Key, byte[]> snapshot = new HashMap<>();
    store.setSnapshotPolicy(_ -> snapshot);
    store.setCommitPolicy((writes, applyWrites) -> {
      writes.forEach((key, value) -> {
        if (!key.getTable().equals("hold")) {
          snapshot.compute(key, (_, _) -> value.orElse(null));
        }
      });
      return MemoryStore.commitCorrectly(writes, applyWrites);
    });

    assertAuditFails(WorkloadType.BROWSE, "is stale or inconsistent");
  }

  private static boolean isIncrement(Map<Key, Optional<byte[]>> writes) {
    return writes.size() == 1 && writes.keySet().iterator().next().getTable().equals("seat");
  }

  private static boolean isPurchase(Map<Key, Optional<byte[]>> writes) {
    return writes.keySet().iterator().next().getTable().equals("ticket");
  }

  private void assertAuditFails(WorkloadType type, String expectedText)
      throws InterruptedException {
    assertThat(runBenchmark(type).violations()).anyMatch(text -> text.contains(expectedText));
  }

  private BenchReport runBenchmark(WorkloadType type) throws InterruptedException {
    return new Benchmark(store, type.createWorkload(OPTIONS, OnsaleForm.PLAIN), OPTIONS, _ -> {})
        .runBenchmark();
  }
}
