package io.sealstore.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.bench.BenchReport.CommitGap;
import io.sealstore.bench.onsale.OnsaleForm;
import io.sealstore.bench.onsale.OnsaleWorkload;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.MemoryStore;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GeneratorsTest {
  private static final BenchOptions OPTIONS = createOptions(/* clientCount= */ 5);

  @AutoClose private final MemoryStore store = new MemoryStore();

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newCachedThreadPool();

  @Test
  void reportsSameResultOnAllGeneratorsAfterInterruptedRun() throws Exception {
    var measuring = new CountDownLatch(1);
    store.setCommitPolicy((writes, applyWrites) -> {
      if (isPaymentOfRun(writes, 2)) {
        measuring.countDown();
      }
      return MemoryStore.commitCorrectly(writes, applyWrites);
    });
    var openLoop =
        new BenchOptions(
            0.001, 2, 2, 50, BenchOptions.Burst.NONE, 0, Duration.ZERO, Duration.ofHours(1), 1);
    List<Future<BenchReport>> interrupted =
        List.of(startGenerator(0, openLoop), startGenerator(1, openLoop));
    measuring.await();
    interrupted.forEach(future -> future.cancel(true));

    // The drivers outlive their interrupted threads, so the next run uses a copy of the records.
    try (var nextStore = new MemoryStore()) {
      nextStore
          .getRecords()
          .putAll(
              store
                  .createConnection()
                  .getEventLoop()
                  .submit(() -> Map.copyOf(store.getRecords()))
                  .get());
      Future<BenchReport> follower = startGenerator(nextStore, 1, OPTIONS);
      BenchReport report = startGenerator(nextStore, 0, OPTIONS).get();
      assertThat(report.violations()).isEmpty();
      assertThat(report.commitsPerSecond()).isPositive();
      assertThat(follower.get()).isEqualTo(report);
    }
  }

  @Test
  void completesDataAfterSharesOfOnlySomeGenerators() {
    var workload = new OnsaleWorkload(OPTIONS.scale());
    workload.loadShare(store, new Generator(0, 3), _ -> {});
    int firstShareCount = store.getRecords().size();
    workload.loadShare(store, new Generator(2, 3), _ -> {});
    assertThat(store.getRecords()).hasSizeBetween(firstShareCount * 3 / 2, firstShareCount * 5 / 2);

    workload.prepareData(store, _ -> {});

    try (var expected = new MemoryStore()) {
      new OnsaleWorkload(OPTIONS.scale()).prepareData(expected, _ -> {});
      assertThat(store.getRecords().keySet()).isEqualTo(expected.getRecords().keySet());
    }
  }

  @Test
  void reportsLostPaymentOfFollowerOnLeader() throws Exception {
    store.misreportFirstCommit(
        writes -> isPaymentOfRun(writes, 2), /* isApplied= */ false, Result.COMMITTED);
    var _ = startGenerator(1, OPTIONS);
    assertThat(startGenerator(0, OPTIONS).get().violations())
        .anyMatch(violation -> violation.contains("is HELD, but its client was told"));
  }

  @Test
  void allocatesDistinctRunNumbersOfAllFollowersInOneTransaction() throws Exception {
    int generatorCount = 5;
    var allocationCount = new AtomicInteger();
    Set<Integer> runNumbers = ConcurrentHashMap.newKeySet();
    var allPaid = new CountDownLatch(generatorCount);
    store.setCommitPolicy((writes, applyWrites) -> {
      if (writes.containsKey(Key.of("bench", "onsale-run-count"))) {
        allocationCount.incrementAndGet();
      }
      IntStream.rangeClosed(1, generatorCount)
          .filter(runNumber -> isPaymentOfRun(writes, runNumber) && runNumbers.add(runNumber))
          .forEach(_ -> allPaid.countDown());
      return MemoryStore.commitCorrectly(writes, applyWrites);
    });
    var options =
        new BenchOptions(
            0.001, 5, 5, 500, BenchOptions.Burst.NONE, 0, Duration.ZERO, Duration.ofHours(1), 1);
    for (int index = 0; index < generatorCount; index++) {
      var _ = startGenerator(store, new Generator(index, generatorCount), options);
    }

    allPaid.await();
    assertThat(allocationCount).as("the leader's own and the followers'").hasValue(2);
    assertThat(new RunIds(new BlockingOperations(store)).getRunNumber())
        .isEqualTo(generatorCount + 1);
  }

  @Test
  void rejectsFollowerWithOtherOptions() {
    var _ = startGenerator(0, OPTIONS);
    assertThatThrownBy(startGenerator(1, createOptions(/* clientCount= */ 6))::get)
        .hasMessageContainingAll("clientCount=6", "clientCount=5");
  }

  @Test
  void collectsDataOfSeveralChunksFromMoreFollowersThanThreads() throws Exception {
    int generatorCount = 40;
    List<byte[]> expected = new ArrayList<>();
    for (int index = 1; index < generatorCount; index++) {
      byte[] data = new byte[100_000];
      new SplittableRandom(index).nextBytes(data);
      expected.add(data);
      var follower = new Generator(index, generatorCount);
      var _ =
          executor.submit(() -> {
            joinRun(follower).publishData("result", data);
            return true;
          });
    }

    assertThat(joinRun(new Generator(0, generatorCount)).collectData("result"))
        .containsExactlyElementsOf(expected);
  }

  @Test
  void mergesHistogramsAndCommitTimes() {
    BenchReport report =
        ReportMerger.mergeMeasurements(
            OPTIONS,
            "interactive",
            List.of(createMeasurement(995, 1, 300), createMeasurement(5, 900, 600)),
            List.of());
    assertThat(report.commitsPerSecond()).isEqualTo(1000);
    assertThat(report.coldP99Millis()).isBetween(1.0, 1.01);
    assertThat(report.timeline().getFirst().coldP99Millis()).isBetween(1.0, 1.01);
    assertThat(report.p999Millis()).isBetween(900.0, 909.0);
    assertThat(report.maxCommitGapMillis()).isEqualTo(700);
  }

  @Test
  void reportsWholeGapThatGeneratorsSeeAtDifferentTimes() {
    Measurement followers =
        Measurement.addAll(
            List.of(createMeasurement(1, 1, 300, 700), createMeasurement(1, 1, 350, 750)));
    BenchReport report =
        ReportMerger.mergeMeasurements(
            OPTIONS,
            "interactive",
            List.of(createMeasurement(1, 1, 250, 640), Measurement.decode(followers.encode())),
            List.of());
    assertThat(report.commitGaps()).containsExactly(new CommitGap(300, 400));
  }

  @Test
  void reportsCommitGapOfEachThread() {
    BenchReport report =
        ReportMerger.mergeMeasurements(
            OPTIONS, "interactive", List.of(createMeasurement(2, 1, 300, 600)), List.of());
    assertThat(report.commitGaps()).containsExactly(new CommitGap(600, 400));
    assertThat(report.commitGapsByThread())
        .containsExactly(List.of(new CommitGap(300, 700)), List.of(new CommitGap(0, 600)));
  }

  private Rendezvous joinRun(Generator generator) throws InterruptedException {
    var rendezvous = new Rendezvous(store, generator);
    rendezvous.joinRun("options");
    rendezvous.waitForStart();
    return rendezvous;
  }

  private static Measurement createMeasurement(
      int commitCount, int latencyMillis, int... commitTimesMillis) {
    var statistics = new Statistics();
    for (int index = 0; index < commitCount; index++) {
      statistics.recordResult(Result.COMMITTED, 0, MILLISECONDS.toNanos(latencyMillis));
      statistics.recordLatency(LatencyClass.COLD, MILLISECONDS.toNanos(latencyMillis));
    }
    List<BitSet> commitMillisByThread = new ArrayList<>();
    for (int millis : commitTimesMillis) {
      commitMillisByThread.add(new BitSet());
      commitMillisByThread.getLast().set(millis);
    }
    List<byte[]> seconds = List.of(statistics.encode(), new Statistics().encode());
    return Measurement.decode(
        new Measurement(1000, 0, 0, new Store.Usage(0, 0), commitMillisByThread, seconds, List.of())
            .encode());
  }

  /** A payment's value starts with its hold id, whose upper bits are the run number. */
  private static boolean isPaymentOfRun(Map<Key, Optional<byte[]>> writes, int runNumber) {
    return writes.entrySet().stream()
        .filter(write -> write.getKey().getTable().equals("payment"))
        .flatMap(write -> write.getValue().stream())
        .anyMatch(value -> RunIds.decodeRunNumber(ByteBuffer.wrap(value).getLong()) == runNumber);
  }

  private Future<BenchReport> startGenerator(int index, BenchOptions options) {
    return startGenerator(store, index, options);
  }

  private Future<BenchReport> startGenerator(Store target, int index, BenchOptions options) {
    return startGenerator(target, new Generator(index, 2), options);
  }

  private Future<BenchReport> startGenerator(
      Store target, Generator generator, BenchOptions options) {
    Workload workload = WorkloadType.ONSALE.createWorkload(options, OnsaleForm.PLAIN);
    return executor.submit(
        new Benchmark(target, workload, options, generator, _ -> {})::runBenchmark);
  }

  private static BenchOptions createOptions(int clientCount) {
    return new BenchOptions(
        0.001,
        clientCount,
        2,
        0,
        BenchOptions.Burst.NONE,
        0.3,
        Duration.ZERO,
        Duration.ofSeconds(1),
        1);
  }
}
