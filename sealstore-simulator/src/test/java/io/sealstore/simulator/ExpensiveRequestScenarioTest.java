package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.gateway.GatewaySettings;
import io.sealstore.transaction.reader.ReaderSettings;
import io.sealstore.transaction.store.ReadCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * One client's legal but expensive requests, with the production sizes of readers and gateways.
 * Simulated work takes no time, so the tests count the steps that readers take in one event.
 */
class ExpensiveRequestScenarioTest {
  private static final Key HOT_KEY = Key.of("t", "hot");
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofMinutes(1));

  private final SimulatedCluster cluster = startCluster();
  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private long lastStepCount;
  private long maxEventStepCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void readsOfOldVersionsTakeFewSteps() {
    commitWrites(transaction -> transaction.put(HOT_KEY, new byte[] {1}));
    List<AsyncTransaction> transactions =
        Stream.generate(this::beginTransaction).limit(100).toList();
    for (int round = 0; round < 40; round++) {
      waitForAll(
          startCalls(
              500,
              () ->
                  client.runTransaction(
                      OPTIONS,
                      transaction -> {
                        transaction.put(HOT_KEY, new byte[] {2});
                        return completedFuture(true);
                      })));
    }

    long stepCount =
        waitCountingSteps(transactions.stream().map(open -> open.get(HOT_KEY)).toList());

    assertThat(stepCount / transactions.size()).isLessThan(1000);
  }

  @Test
  void scansRunOnePagePerEvent() {
    writeRows("a", 10_000);
    // Small replies open the gateway's window, so that all scans reach the reader at once.
    waitForAll(startCalls(200, () -> scanRows(1)));

    long stepCount = waitCountingSteps(startCalls(200, () -> scanRows(4000)));

    assertThat(stepCount).isGreaterThan(100 * ReadCost.PAGE_STEP_COUNT);
    assertThat(maxEventStepCount).isLessThan(3 * ReadCost.PAGE_STEP_COUNT);
  }

  @Test
  void conditionsTransferNoValues() {
    commitWrites(transaction -> transaction.put(HOT_KEY, new byte[1 << 20]));
    long version =
        cluster.waitForResult(beginTransaction().getRecord(HOT_KEY)).orElseThrow().version();

    long stepCount =
        waitCountingSteps(
            List.of(
                client.commitConditionally(
                    OPTIONS, Map.of(HOT_KEY, version), writes -> writes.delete(HOT_KEY))));

    assertThat(stepCount).isLessThan(100);
  }

  @Test
  void failedConditionOmitsLargeValue() {
    commitWrites(transaction -> transaction.put(HOT_KEY, new byte[1 << 20]));

    var failure =
        client
            .commitConditionally(
                OPTIONS, List.of(Precondition.ofAbsence(HOT_KEY)), writes -> writes.delete(HOT_KEY))
            .handle(
                (_, error) -> ((NotAppliedException) error).getFailedPreconditions().getFirst());

    assertThat(waitCountingSteps(List.of(failure))).isLessThan(100);
    assertThat(failure.join().version()).isPositive();
    assertThat(failure.join().record()).isEmpty();
  }

  @Test
  void unchangedRangeIsUndecidedAfterItsSnapshotIsDiscarded() {
    commitWrites(transaction -> transaction.put(HOT_KEY, new byte[1]));
    Position position = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
    commitWrites(transaction -> transaction.delete(HOT_KEY));
    cluster.runFor(Duration.ofSeconds(90));
    var unchanged = Precondition.ofUnchangedRange(ScanQuery.ofPartition(HOT_KEY), position);

    var reason =
        client
            .commitConditionally(OPTIONS, List.of(unchanged), writes -> writes.delete(HOT_KEY))
            .handle((_, error) -> ((NotAppliedException) error).getReason());

    assertThat(cluster.waitForResult(reason))
        .isEqualTo(NotAppliedException.Reason.SNAPSHOT_TOO_OLD);
  }

  @Test
  void scanCommitsAfterAnyNumberOfWritesOutsideItsRanges() {
    AsyncTransaction writer = beginScans();
    AsyncTransaction validator = beginScans();
    writer.put(HOT_KEY, new byte[1]);

    // More keys than replay visits for one record.
    IntStream.range(0, 7).forEach(index -> writeRows("b" + index, 10_000));

    cluster.waitForResult(writer.commit());
    cluster.waitForResult(validator.commit());
    assertThat(cluster.getSequencer().getCounter("filter_refreshes")).isOne();
  }

  @Test
  void refreshFindsAConflictBehindManyOtherWrites() {
    AsyncTransaction writer = beginScans();
    writer.put(HOT_KEY, new byte[1]);

    writeRows("a-099", 1);
    writeRows("b", 2000);

    assertThatThrownBy(() -> cluster.waitForResult(writer.commit()))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            failure ->
                assertThat(failure.getReason()).isEqualTo(NotAppliedException.Reason.CONFLICT));
  }

  private static SimulatedCluster startCluster() {
    ClusterSpec spec = ClusterSpec.of(0, 1, 2, 0);
    NodeSettings tiny = spec.settings();
    return SimulatedCluster.startCluster(
        /* seed= */ 1,
        spec.withSettings(
            new NodeSettings(
                tiny.layout(), tiny.storage(), ReaderSettings.DEFAULT, GatewaySettings.DEFAULT)));
  }

  /** Returns a transaction whose snapshot is fixed. */
  private AsyncTransaction beginTransaction() {
    AsyncTransaction transaction = client.beginTransaction(OPTIONS);
    cluster.waitForResult(transaction.get(Key.of("t", "absent")));
    return transaction;
  }

  /** Returns a transaction that has scanned the prefixes from a-000 to a-099. */
  private AsyncTransaction beginScans() {
    AsyncTransaction transaction = beginTransaction();
    waitForAll(
        IntStream.range(0, 100)
            .mapToObj(index ->
                transaction.scan(
                    ScanQuery.ofPartition("t", "rows").withPrefix("a-%03d".formatted(index))))
            .toList());
    return transaction;
  }

  private CompletableFuture<?> scanRows(int limit) {
    return client.runReadOnly(
        OPTIONS, view -> view.scan(ScanQuery.ofPartition("t", "rows").withLimit(limit)));
  }

  private void writeRows(String prefix, int rowCount) {
    commitWrites(transaction ->
        IntStream.range(0, rowCount)
            .forEach(
                index -> transaction.put(Key.of("t", "rows", prefix + "-" + index), new byte[1])));
  }

  private void commitWrites(Consumer<AsyncTransaction> writer) {
    AsyncTransaction transaction = client.beginTransaction(OPTIONS);
    writer.accept(transaction);
    cluster.waitForResult(transaction.commit());
  }

  private static List<CompletableFuture<?>> startCalls(
      int count, Supplier<CompletableFuture<?>> call) {
    return new ArrayList<>(Stream.generate(call).limit(count).toList());
  }

  private void waitForAll(List<? extends CompletableFuture<?>> calls) {
    calls.forEach(cluster::waitForResult);
  }

  /** Returns the steps that all readers take until {@code calls} have succeeded. */
  private long waitCountingSteps(List<? extends CompletableFuture<?>> calls) {
    long startStepCount = countSteps();
    cluster.waitUntil(
        () -> {
          countSteps();
          return calls.stream().allMatch(CompletableFuture::isDone);
        },
        SimulatedCluster.RECOVERY_TIMEOUT);
    waitForAll(calls);
    return countSteps() - startStepCount;
  }

  /** Returns the steps of all readers, and records their increase since the last call. */
  private long countSteps() {
    long stepCount =
        cluster.getNodes(Role.READER).stream()
            .mapToLong(node -> node.getMetric("reader_read_steps"))
            .sum();
    maxEventStepCount =
        Math.max(maxEventStepCount, lastStepCount == 0 ? 0 : stepCount - lastStepCount);
    lastStepCount = stepCount;
    return stepCount;
  }
}
