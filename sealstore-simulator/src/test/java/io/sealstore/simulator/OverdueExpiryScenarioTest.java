package io.sealstore.simulator;

import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.replay.RestoreFence;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Contention does not delay expiry, and nothing is decided on a record that is long overdue. */
class OverdueExpiryScenarioTest {
  private static final Key PRESALE = Key.of("presale", "event");
  private static final Key TICKET = Key.of("ticket", "number");
  private static final Duration MAX_LATENESS = Duration.ofMillis(400);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private int commitCount;
  private int failureCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresRecordThatContendingTransactionsReadAndItsNeighbours(boolean isRewritten) {
    Instant expiryTime = getTime().plusSeconds(3);
    commitWrites(writes -> {
      writes.put(PRESALE, new byte[1], expiryTime);
      IntStream.range(0, 100)
          .forEach(index -> writes.put(Key.of("hold", "p" + index), new byte[1], expiryTime));
    });
    startBuyers(
        /* buyerCount= */ 16,
        Duration.ZERO,
        transaction ->
            transaction
                .getAll(List.of(PRESALE, TICKET))
                .thenApply(values -> {
                  transaction.put(TICKET, new byte[1]);
                  if (isRewritten && values.getFirst().isPresent()) {
                    transaction.put(PRESALE, new byte[1], expiryTime);
                  }
                  return true;
                }));

    cluster.runFor(Duration.between(getTime(), expiryTime).plus(MAX_LATENESS));

    assertThat(hasRecordExpiringBy(expiryTime)).isFalse();
    assertThat(commitCount).isPositive();
    assertThat(failureCount).isZero();
  }

  @Test
  void commitsDelayedWriteOfRestoreBesideOverdueRecord() {
    long fenceValue = -7;
    commitWrites(writes ->
        writes.addToCounter(RestoreFence.COUNTER_NAME, fenceValue, fenceValue, fenceValue));
    commitWrites(writes -> {
      writes.put(PRESALE, new byte[1], Instant.ofEpochMilli(1));
      writes.addToCounter(RestoreFence.COUNTER_NAME, 0, fenceValue, fenceValue);
    });
    MessageRule commits =
        cluster.getNetwork().holdMessages(sent -> sent.message() instanceof CommitRequest);
    var result =
        client.runTransaction(transaction -> {
          transaction.put(TICKET, new byte[1]);
          transaction.addToCounter(RestoreFence.COUNTER_NAME, 0, fenceValue, fenceValue);
          return CompletableFuture.completedFuture(true);
        });
    cluster.runFor(Duration.ofSeconds(3));
    commits.releaseMessages();

    assertThat(cluster.waitForResult(result).value()).isTrue();
  }

  /** The queue is seconds long, and holds expire during each attempt. */
  @Test
  void alternatesExpiryWithSlowScansOfItsSection() {
    Duration attemptDuration = Duration.ofMillis(300);
    Instant startTime = getTime();
    commitWrites(writes ->
        IntStream.range(0, 400)
            .forEach(index ->
                writes.put(
                    Key.of("hold", "section", "s" + index),
                    new byte[1],
                    startTime.plusMillis(50L * index))));
    startBuyers(
        /* buyerCount= */ 8,
        attemptDuration,
        transaction ->
            transaction
                .scan(ScanQuery.ofPartition("hold", "section").withLimit(1000))
                .thenApply(_ -> {
                  transaction.put(Key.of("hold", "section", "t"), new byte[1]);
                  return true;
                }));

    for (int step = 0; step < 150; step++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(hasRecordExpiringBy(getTime().minus(MAX_LATENESS).minus(attemptDuration)))
          .isFalse();
    }
    assertThat(commitCount).isGreaterThan(30);
    assertThat(failureCount).isZero();
  }

  /** The conflict of the first purge of {@code hold} arrives after its second expiry time. */
  @Test
  void expiresRecordThatIsRewrittenDuringItsPurge() {
    cluster.getNode("reader-1").kill();
    Key neighbour = Key.of("hold", "section", "1");
    Key hold = Key.of("hold", "section", "2");
    Instant startTime = getTime().plusSeconds(1);
    commitWrites(writes -> {
      writes.put(neighbour, new byte[1], startTime);
      writes.put(hold, new byte[1], startTime.plusMillis(400));
    });
    long delayNanos = Duration.ofMillis(700).toNanos();
    holdTicksAndPurges(cluster).setDelay(delayNanos);
    cluster.holdMessages(ReserveRequest.class).setDelay(delayNanos);
    cluster.runFor(Duration.between(getTime(), startTime.plusMillis(600)));

    commitWrites(writes -> {
      writes.put(neighbour, new byte[1]);
      writes.put(hold, new byte[1], startTime.plusMillis(850));
    });
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(hasRecordExpiringBy(getTime())).isFalse();
  }

  @Test
  void answersReadsOfOverdueRecordOnlyAfterItsExpiry() {
    Key hold = Key.of("hold", "section", "1");
    var options = TransactionOptions.DEFAULT;
    commitWrites(writes -> writes.put(hold, new byte[1], Duration.ofSeconds(1)));
    MessageRule ticks = holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofSeconds(3));

    var read = client.runReadOnly(view -> view.get(hold));
    var scan = client.runReadOnly(view -> view.scan(ScanQuery.ofPartition("hold", "section")));
    var purchase =
        client.commitConditionally(
            options,
            List.of(Precondition.ofValue(hold, new byte[1])),
            writes -> writes.put(TICKET, new byte[1]));
    cluster.runFor(Duration.ofMillis(500));
    assertThat(cluster.waitForResult(client.runReadOnly(view -> view.get(TICKET))).value())
        .isEmpty();
    ticks.dropMessages();
    cluster.waitUntil(
        () -> read.isDone() && scan.isDone() && purchase.isDone(), Duration.ofSeconds(5));

    assertThat(read.join().value()).isEmpty();
    assertThat(scan.join().value().records()).isEmpty();
    assertThat(purchase).isCompletedExceptionally();
  }

  /** Each delete takes longer than the 100 ms in which further records become overdue. */
  @ParameterizedTest
  @ValueSource(ints = {300, 1200})
  void answersScansWhileRecordsKeepBecomingOverdue(int tickDelayMillis) {
    cluster.getNode("reader-0").kill();
    Instant startTime = getTime();
    commitWrites(writes ->
        IntStream.range(0, 1500)
            .forEach(index ->
                writes.put(
                    Key.of("hold", "section", "s" + (10_000 + index)),
                    new byte[1],
                    startTime.plusMillis(20L * index))));
    holdTicksAndPurges(cluster).setDelay(Duration.ofMillis(tickDelayMillis).toNanos());
    cluster.runFor(Duration.ofSeconds(4));

    for (int count = 0; count < 3; count++) {
      Instant overdueTime = getTime().minusSeconds(1).minus(MAX_LATENESS);
      var page =
          cluster.waitForResult(
              client.runReadOnly(
                  view -> view.scan(ScanQuery.ofPartition("hold", "section").withLimit(100))));
      assertThat(page.value().records().getFirst().expiryTime().orElseThrow()).isAfter(overdueTime);
    }
  }

  @Test
  void answersReadsAndComparisonsOfManyKeysWhileRecordsKeepBecomingOverdue() {
    cluster.getNode("reader-0").kill();
    Instant startTime = getTime();
    List<Key> keys =
        IntStream.range(0, 1500).mapToObj(index -> Key.of("hold", "section", "s" + index)).toList();
    commitWrites(writes ->
        IntStream.range(0, keys.size())
            .forEach(index ->
                writes.put(keys.get(index), new byte[1], startTime.plusMillis(20L * index))));
    holdTicksAndPurges(cluster).setDelay(Duration.ofMillis(1200).toNanos());
    cluster.runFor(Duration.ofSeconds(4));

    var values = cluster.waitForResult(client.runReadOnly(view -> view.getAll(keys))).value();
    var purchase =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            keys.stream().map(key -> Precondition.ofValue(key, new byte[1])).toList(),
            writes -> writes.put(TICKET, new byte[1]));

    assertThat(values.subList(0, 130)).allMatch(Optional::isEmpty);
    assertThat(values.getLast()).isPresent();
    assertThatThrownBy(() -> cluster.waitForResult(purchase))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            failure -> assertThat(failure.getFailedPreconditions()).isNotEmpty());
  }

  @Test
  void returnsNoOverdueRecordAfterPauseOfReaders() {
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1)));
    cluster.getNodes(Role.READER).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(5));
    var read = client.runReadOnly(view -> view.get(PRESALE));
    cluster.runFor(Duration.ofMillis(300));

    cluster.getNodes(Role.READER).forEach(SimulatedNode::resume);

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "SEQUENCER, false",
    "SEQUENCER, true",
    "READER, false",
    "READER, true",
    "GATEWAY, false",
    "GATEWAY, true"
  })
  void abortsCommitThatOutageDelaysUntilItsHoldIsOverdue(Role failedRole, boolean isScanned) {
    Key hold = Key.of("hold", "section", "1");
    commitWrites(writes -> writes.put(hold, new byte[1], Duration.ofSeconds(1)));
    var outage = new CompletableFuture<Void>();
    SimulatedClient buyer = cluster.connectClient();
    var purchase =
        buyer
            .getApi()
            .runTransaction(
                TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30)),
                transaction -> {
                  CompletableFuture<Boolean> hasHold =
                      isScanned
                          ? transaction
                              .scan(ScanQuery.ofPartition("hold", "section"))
                              .thenApply(page -> !page.records().isEmpty())
                          : transaction.get(hold).thenApply(Optional::isPresent);
                  return hasHold.thenCombine(
                      outage,
                      (isHeld, _) -> {
                        transaction.put(TICKET, new byte[1]);
                        return isHeld;
                      });
                });
    cluster.runFor(Duration.ofMillis(200));

    cluster.getNodes(failedRole).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(failedRole == Role.READER ? 3 : 0));
    buyer.getProcess().runEvent(() -> outage.complete(null));
    cluster.runFor(Duration.ofSeconds(3));
    MessageRule ticks = holdTicksAndPurges(cluster);
    cluster.getNodes(failedRole).forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(5));
    ticks.dropMessages();

    assertThat(cluster.waitForResult(purchase).value()).as("isPurchased").isFalse();
  }

  @Test
  void commitsDelayedTransactionThatReadNoOverdueRecord() {
    commitWrites(writes -> {
      writes.put(PRESALE, new byte[1], Duration.ofSeconds(1));
      writes.put(TICKET, new byte[1], Duration.ofMinutes(1));
    });
    holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofSeconds(3));

    var result =
        cluster.waitForResult(
            client.runTransaction(transaction ->
                transaction
                    .get(TICKET)
                    .thenApply(value -> {
                      transaction.put(TICKET, new byte[2]);
                      return value;
                    })));

    assertThat(result.value()).isPresent();
    assertThat(result.retries()).isEmpty();
  }

  @Test
  void returnsNoOverdueRecordInTableScan() {
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1)));
    MessageRule ticks = holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofSeconds(3));
    List<Key> keys = new ArrayList<>();

    var scan = startTableScan(keys);
    cluster.runFor(Duration.ofMillis(500));
    ticks.dropMessages();
    cluster.waitForResult(scan);

    assertThat(keys).isEmpty();
  }

  @Test
  void returnsNoOverdueRecordInTableScanThatArrivesDuringPauseOfReaders() {
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1)));
    cluster.runFor(Duration.ofMillis(200));
    cluster.getNodes(Role.READER).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(5));
    List<Key> keys = new ArrayList<>();

    var scan = startTableScan(keys);
    cluster.runFor(Duration.ofMillis(300));
    cluster.getNodes(Role.READER).forEach(SimulatedNode::resume);
    cluster.waitForResult(scan);

    assertThat(keys).isEmpty();
  }

  @Test
  void commitsResubmissionWhileAnotherShardHasNoReader() {
    try (var sharded = startTwoShards()) {
      int bucket = BucketRange.getBucket(TICKET.getPartitionHash());
      killReaders(sharded, buckets -> !buckets.contains(bucket));
      MessageRule commits = sharded.holdMessages(CommitRequest.class);
      var purchase =
          sharded
              .connectClient()
              .getApi()
              .runTransaction(transaction ->
                  transaction
                      .get(TICKET)
                      .thenApply(value -> {
                        transaction.put(TICKET, new byte[1]);
                        return value;
                      }));
      sharded.waitUntil(() -> !commits.getHeldMessages().isEmpty(), Duration.ofSeconds(5));

      commits.dropMessages();
      sharded.getNodes(Role.GATEWAY).forEach(SimulatedNode::kill);
      sharded.getNodes(Role.GATEWAY).forEach(SimulatedNode::start);

      assertThat(sharded.waitForResult(purchase).value()).isEmpty();
    }
  }

  @Test
  void abortsDelayedCommitWhileShardOfItsOverdueHoldHasNoReader() {
    try (var sharded = startTwoShards()) {
      AsyncSealstoreClient buyer = sharded.connectClient().getApi();
      sharded.waitForResult(
          buyer.commitConditionally(
              TransactionOptions.DEFAULT,
              Map.of(),
              writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(1))));
      MessageRule commits = sharded.holdMessages(CommitRequest.class);
      var purchase =
          buyer.runTransaction(transaction ->
              transaction
                  .get(PRESALE)
                  .thenApply(value -> {
                    transaction.put(TICKET, new byte[1]);
                    return value;
                  }));
      sharded.runFor(Duration.ofMillis(200));
      killReaders(
          sharded, buckets -> buckets.contains(BucketRange.getBucket(PRESALE.getPartitionHash())));
      sharded.runFor(Duration.ofSeconds(3));

      commits.releaseMessages();
      sharded.runFor(Duration.ofSeconds(3));

      assertThat(purchase).isNotCompleted();
    }
  }

  @Test
  void scansTableWhileRecordOfAnotherTableIsOverdue() {
    commitWrites(writes -> {
      writes.put(PRESALE, new byte[1]);
      writes.put(TICKET, new byte[1], Duration.ofSeconds(1));
    });
    ExpiryFaults.holdPurges(cluster);
    cluster.runFor(Duration.ofSeconds(3));
    List<Key> keys = new ArrayList<>();

    cluster.waitForResult(startTableScan(keys));

    assertThat(keys).containsExactly(PRESALE);
  }

  /** The backlog outlasts the scan, and its records expired before the scanned one. */
  @Test
  void scansTableWithOverdueRecordBehindBacklogOfAnotherTable() {
    cluster.getNode("reader-1").kill();
    MessageRule ticks = holdTicksAndPurges(cluster);
    for (int batch = 0; batch < 30; batch++) {
      String section = "section-" + batch;
      commitWrites(writes ->
          IntStream.range(0, 5000)
              .forEach(index ->
                  writes.put(
                      Key.of("hold", section, "s" + index), new byte[1], Instant.ofEpochMilli(1))));
    }
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Instant.ofEpochMilli(2)));
    cluster.runFor(Duration.ofSeconds(2));
    List<Key> keys = new ArrayList<>();

    ticks.releaseMessages();
    cluster.waitForResult(startTableScan(keys));

    assertThat(keys).isEmpty();
    assertThat(hasRecordExpiringBy(Instant.ofEpochMilli(1))).as("hasBacklog").isTrue();
  }

  /** Each record lives until the next purge, so the table always has one that is long expired. */
  @Test
  void scansTableWhileRecordsAreWrittenWithPastExpiryTime() {
    startWriter(cluster, (writes, key) -> writes.put(key, new byte[1], Instant.ofEpochMilli(1)));
    cluster.runFor(Duration.ofSeconds(2));

    for (int count = 0; count < 5; count++) {
      Instant startTime = getTime();
      cluster.waitForResult(startTableScan(new ArrayList<>()));
      assertThat(getTime()).isBefore(startTime.plusSeconds(3));
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  @Test
  void scansTableOfExpiringRecordsWhileOnlyLastOfManyReadersRuns() {
    ClusterSpec base = ClusterSpec.of(1, 1, 3, 0);
    List<Topology.Node> nodes =
        base.topology().nodes().stream()
            .map(node -> new Topology.Node(node.id(), node.roles(), node.failureDomain(), 0))
            .toList();
    var spec =
        new ClusterSpec(
            new Topology(base.topology().clusterId(), 1, 1, 1, nodes),
            NodeSettings.DEFAULT,
            base.networkLatencyNanos(),
            base.diskLatencyNanos());
    try (var replicated = SimulatedCluster.startCluster(1, spec)) {
      replicated.getNodes(Role.READER).stream().limit(5).forEach(SimulatedNode::kill);
      startWriter(
          replicated, (writes, key) -> writes.put(key, new byte[1], Duration.ofMillis(200)));
      replicated.runFor(Duration.ofSeconds(7));
      List<Key> keys = new ArrayList<>();

      replicated.waitForResult(startTableScan(replicated.connectClient().getApi(), keys));

      assertThat(keys).isNotEmpty();
    }
  }

  /** Writes a new key of the scanned table every millisecond, for 20 s. */
  static void startWriter(SimulatedCluster target, BiConsumer<WriteOperations, Key> writer) {
    SimulatedClient owner = target.connectClient();
    for (int index = 0; index < 20_000; index++) {
      Key key = Key.of("presale", "p" + index);
      owner
          .getProcess()
          .schedule(
              Duration.ofMillis(index).toNanos(),
              () -> {
                var _ =
                    owner
                        .getApi()
                        .commitConditionally(
                            TransactionOptions.DEFAULT,
                            Map.of(),
                            writes -> writer.accept(writes, key));
              });
    }
  }

  private static SimulatedCluster startTwoShards() {
    return SimulatedCluster.startCluster(
        1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));
  }

  private static void killReaders(SimulatedCluster sharded, Predicate<BucketRange> selector) {
    sharded.getNodes(Role.READER).stream()
        .filter(reader -> selector.test(reader.getHealth().reader().readerBuckets()))
        .forEach(SimulatedNode::kill);
  }

  private CompletableFuture<?> startTableScan(List<Key> keys) {
    return startTableScan(client, keys);
  }

  static CompletableFuture<?> startTableScan(AsyncSealstoreClient scanner, List<Key> keys) {
    return scanner.scanTable(
        TransactionOptions.DEFAULT,
        "presale",
        page -> {
          page.forEach(record -> keys.add(record.key()));
          return CompletableFuture.<Void>completedFuture(null);
        });
  }

  private void startBuyers(
      int buyerCount,
      Duration attemptDuration,
      Function<AsyncTransaction, CompletableFuture<Boolean>> body) {
    for (int index = 0; index < buyerCount; index++) {
      SimulatedClient buyer = cluster.connectClient();
      runRepeatedly(
          buyer,
          transaction ->
              body.apply(transaction)
                  .thenCompose(result -> {
                    var delayed = new CompletableFuture<Boolean>();
                    buyer
                        .getProcess()
                        .schedule(attemptDuration.toNanos(), () -> delayed.complete(result));
                    return delayed;
                  }));
    }
  }

  private void runRepeatedly(
      SimulatedClient buyer, Function<AsyncTransaction, CompletableFuture<Boolean>> body) {
    var _ =
        buyer
            .getApi()
            .runTransaction(TransactionOptions.DEFAULT.withMaxAttemptCount(3), body::apply)
            .whenComplete((_, failure) -> {
              commitCount += failure == null ? 1 : 0;
              failureCount += failure == null ? 0 : 1;
              buyer.getProcess().schedule(0, () -> runRepeatedly(buyer, body));
            });
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(cluster.getSimulation().getWallClockMillis());
  }

  private boolean hasRecordExpiringBy(Instant time) {
    return cluster.getVerdictOracle().getExpiryOracle().hasRecordExpiringBy(time.toEpochMilli());
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(client.commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer));
  }
}
