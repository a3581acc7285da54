package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.SnapshotClient.Result;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.SnapshotClient.TableCursor;
import io.sealstore.client.SnapshotClient.TablePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rule 13: while log time stands still, only the reads of an overdue record fail. */
@SuppressWarnings("NullAway.Init")
class StoppedLogTimeScenarioTest {
  enum Fault {
    FULL_DISKS,
    CUT_OFF_GATEWAYS,
    LAGGING_STANDBY
  }

  private static final ClusterSpec SPEC =
      ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT);
  private static final Key SEAT = Key.of("seat", "1");

  /** Is in the last shard, and so not on the first page of a scan. */
  private static final Key HOLD =
      IntStream.range(0, 100)
          .mapToObj(index -> Key.of("hold", "section-" + index))
          .filter(key ->
              BucketRange.ofShard(1, 2).contains(BucketRange.getBucket(key.getPartitionHash())))
          .findFirst()
          .orElseThrow();

  private AutoCloseable clusters;
  private SimulatedCluster cluster;
  private SimulatedClient client;
  private TransactionOptions options = TransactionOptions.DEFAULT.withReadMode(ReadMode.STALE);

  @AfterEach
  void closeClusters() throws Exception {
    clusters.close();
  }

  @ParameterizedTest
  @EnumSource
  void refusesOnlyReadOfOverdueRecord(Fault fault) {
    Runnable repair = stopLogTime(fault);

    assertThatThrownBy(() -> readKey(HOLD)).hasMessageMatching("(?s).*(DISK_FULL|TIMEOUT).*");
    assertThat(readKey(SEAT)).isPresent();
    assertThat(
            runInClient(reader -> reader.runReadOnly(options, null, view -> view.get(SEAT)))
                .value())
        .isPresent();
    repair.run();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(readKey(HOLD)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void refusesOnlyScanOfTableWithOverdueRecord(Fault fault) {
    var _ = stopLogTime(fault);

    assertThatThrownBy(() -> scanTable("hold")).hasMessageContaining("has expired");
    assertThat(scanTable("seat")).map(VersionedRecord::key).containsExactly(SEAT);
  }

  @ParameterizedTest
  @EnumSource
  void refusesLaterPageWithOverdueRecord(Fault fault) {
    var _ = stopLogTime(fault);

    Result<TablePage> first = readPage(/* snapshot= */ null, TableCursor.START);

    assertThatThrownBy(() -> readPage(first.snapshot(), first.value().next().orElseThrow()))
        .hasMessageContaining("has expired");
  }

  @Test
  @ExpectedToFail(value = "expired-record-readable", withExceptions = AssertionError.class)
  void returnsNoOverdueRecordAtPosition() {
    var _ = stopLogTime(Fault.FULL_DISKS);
    Snapshot current =
        runInClient(reader -> reader.runReadOnly(options, null, view -> view.get(SEAT))).snapshot();
    Snapshot snapshot = Snapshot.ofHistory(current.logId(), current.position());

    assertThat(
            runInClient(reader -> reader.runReadOnly(options, snapshot, view -> view.get(HOLD)))
                .value())
        .isEmpty();
  }

  @Test
  void delaysStaleScanUntilLateTick() {
    startCluster();
    MessageRule ticks = ExpiryFaults.holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getSimulation().schedule(Duration.ofMillis(200).toNanos(), ticks::releaseMessages);

    assertThat(scanTable("hold")).isEmpty();
  }

  private void startCluster() {
    cluster = SimulatedCluster.startCluster(1, SPEC);
    clusters = cluster;
    client = cluster.connectClient();
    commitRecords(client.getApi());
  }

  /** Returns the repair, once {@link #HOLD} is overdue. */
  private Runnable stopLogTime(Fault fault) {
    if (fault == Fault.LAGGING_STANDBY) {
      var pair = new SimulatedPair(new Simulation(1), SPEC, Duration.ofMillis(80));
      clusters = pair;
      pair.startStandby();
      cluster = pair.second;
      client = cluster.connectClient(/* usesPeer= */ false);
      commitRecords(pair.first.connectClient().getApi());
      return awaitOverdueHold(pair.cutLink());
    }
    startCluster();
    if (fault == Fault.FULL_DISKS) {
      options = TransactionOptions.DEFAULT;
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
      return awaitOverdueHold(
          () -> cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit()));
    }
    return awaitOverdueHold(
        cluster
            .getNetwork()
            .blockLinks(listIds(Role.GATEWAY), listIds(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE)));
  }

  private List<String> listIds(Role... roles) {
    return Stream.of(roles)
        .flatMap(role -> cluster.getNodes(role).stream())
        .map(SimulatedNode::getId)
        .distinct()
        .toList();
  }

  private void commitRecords(AsyncSealstoreClient writer) {
    cluster.waitForResult(
        writer.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(),
            writes -> {
              writes.put(HOLD, new byte[1], Duration.ofSeconds(2));
              writes.put(SEAT, new byte[1], Duration.ofHours(1));
            }));
    cluster.runFor(Duration.ofMillis(500));
    assertThat(readKey(HOLD)).isPresent();
  }

  private Runnable awaitOverdueHold(Runnable repair) {
    cluster.runFor(Duration.ofSeconds(5));
    return repair;
  }

  private Optional<byte[]> readKey(Key key) {
    return cluster
        .waitForResult(client.getApi().runReadOnly(options, view -> view.get(key)))
        .value();
  }

  private List<VersionedRecord> scanTable(String table) {
    List<VersionedRecord> records = new ArrayList<>();
    cluster.waitForResult(
        client.getApi().scanTable(options, table, page -> completedFuture(records.addAll(page))));
    return records;
  }

  private Result<TablePage> readPage(@Nullable Snapshot snapshot, TableCursor cursor) {
    return runInClient(reader -> reader.readTablePage(options, snapshot, "hold", cursor));
  }

  private <T> T runInClient(Function<SnapshotClient, CompletableFuture<T>> call) {
    var started = new CompletableFuture<CompletableFuture<T>>();
    client
        .getProcess()
        .runEvent(() -> started.complete(call.apply(SnapshotClient.of(client.getApi()))));
    return cluster.waitForResult(started.thenCompose(Function.identity()));
  }
}
