package io.sealstore.simulator;

import static io.sealstore.simulator.ExpiryFaults.holdTicksAndPurges;
import static io.sealstore.simulator.OverdueExpiryScenarioTest.startTableScan;
import static io.sealstore.simulator.OverdueExpiryScenarioTest.startWriter;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that is written with a past expiry time counts as expiring at its commit. */
class PastExpiryTimeScenarioTest {
  private static final Key PRESALE = Key.of("presale", "event");
  private static final Key TICKET = Key.of("ticket", "number");
  private static final Duration MAX_LATENESS = Duration.ofMillis(400);
  private static final Duration CLOCK_ERROR = Duration.ofSeconds(50);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  /** The second reader must not lose its purges to the first, whichever a gateway asks. */
  @Test
  void reportsNoLatePurgeAtAnyReaderWhileRecordsAreWrittenWithPastExpiryTime() {
    startWriter(cluster, (writes, key) -> writes.put(key, new byte[1], Instant.ofEpochMilli(1)));
    cluster.runFor(Duration.ofSeconds(2));
    List<Duration> delays = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof ReaderProgress progress) {
            delays.add(Duration.between(Instant.ofEpochMilli(progress.dueMillis()), getTime()));
          }
        });

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(delays).isNotEmpty().allMatch(delay -> delay.compareTo(MAX_LATENESS) < 0);
  }

  @Test
  void scansTableWhileRecordsAreWrittenWithPastExpiryTimeAndClocksDisagree() {
    try (var disagreeing = startClusterWithDisagreeingClocks()) {
      startWriter(
          disagreeing, (writes, key) -> writes.put(key, new byte[1], Instant.ofEpochMilli(1)));
      disagreeing.runFor(Duration.ofSeconds(2));
      AsyncSealstoreClient scanner = disagreeing.connectClient().getApi();

      for (int count = 0; count < 5; count++) {
        var scan = startTableScan(scanner, new ArrayList<>());
        disagreeing.runFor(Duration.ofSeconds(3));
        assertThat(scan).isCompleted();
      }
    }
  }

  @Test
  void returnsNoOverdueRecordThatReaderHasJustReplayedWhileClocksDisagree() {
    try (var disagreeing = startClusterWithDisagreeingClocks()) {
      AsyncSealstoreClient owner = disagreeing.connectClient().getApi();
      MessageRule expiryMessages = holdTicksAndPurges(disagreeing);
      Function<Key, CompletableFuture<?>> putExpiredRecord =
          key ->
              owner.commitConditionally(
                  TransactionOptions.DEFAULT,
                  Map.of(),
                  writes -> writes.put(key, new byte[1], Instant.ofEpochMilli(1)));
      disagreeing.waitForResult(putExpiredRecord.apply(TICKET));
      MessageRule releases =
          disagreeing
              .getNetwork()
              .holdMessages(sent ->
                  sent.message() instanceof Release && sent.receiverId().equals("reader-0"));
      var _ = putExpiredRecord.apply(PRESALE);
      disagreeing.runFor(Duration.ofSeconds(5));
      releases.releaseMessages();
      disagreeing.waitUntil(
          () -> disagreeing.getNode("reader-0").getMetric("reader_expiring_records") == 2,
          Duration.ofSeconds(1));
      disagreeing.runFor(Duration.ofMillis(200));

      var read = disagreeing.connectClient().getApi().runReadOnly(view -> view.get(PRESALE));
      disagreeing.runFor(Duration.ofMillis(500));
      expiryMessages.releaseMessages();

      assertThat(disagreeing.waitForResult(read).value()).isEmpty();
    }
  }

  @Test
  void expiresRecordThatIsRewrittenWithItsExpiryTimeWhileFirstReaderIsDown() {
    cluster.getNode("reader-0").kill();
    Instant expiryTime = getTime().plusSeconds(2);
    commitWrites(writes -> writes.put(PRESALE, new byte[1], expiryTime));

    for (boolean isPresent = true; isPresent; cluster.runFor(Duration.ofMillis(200))) {
      assertThat(getTime()).isBefore(expiryTime.plusSeconds(1).plus(MAX_LATENESS));
      var update =
          client.runTransaction(transaction ->
              transaction
                  .get(PRESALE)
                  .thenApply(value -> {
                    value.ifPresent(_ -> transaction.put(PRESALE, new byte[1], expiryTime));
                    return value.isPresent();
                  }));
      isPresent = cluster.waitForResult(update).value();
    }
  }

  /** Each key exists again before the sweep that has deleted it ends. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void scansTableWhileFewKeysAreRewrittenWithPastExpiryTime(int keyCount) {
    startWriter(
        cluster,
        (writes, key) ->
            writes.put(
                Key.of("presale", "p" + Math.floorMod(key.getHash(), keyCount)),
                new byte[1],
                Instant.ofEpochMilli(1)));
    cluster.runFor(Duration.ofSeconds(2));

    for (int count = 0; count < 5; count++) {
      var scan = startTableScan(client, new ArrayList<>());
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(scan).isCompleted();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage-0", "storage-1", "storage-2"})
  void expiresHoldOnTimeAfterClocksAreSetBack(String storageId) {
    checkHoldAfterClocksAreSetBack(List.of(storageId), MAX_LATENESS);
  }

  /** Log time stays ahead until the clocks reach it, unless an operator resets it. */
  @Test
  void expiresHoldLateByAtMostTheErrorAfterAllClocksAreSetBack() {
    checkHoldAfterClocksAreSetBack(List.of("storage-0", "storage-1", "storage-2"), CLOCK_ERROR);
  }

  private void checkHoldAfterClocksAreSetBack(List<String> storageIds, Duration maxLateness) {
    setClockErrors(storageIds, CLOCK_ERROR);
    cluster.runFor(Duration.ofSeconds(1));
    commitWrites(writes -> writes.put(TICKET, new byte[1]));
    cluster.runFor(Duration.ofSeconds(1));
    setClockErrors(storageIds, Duration.ZERO);
    cluster.runFor(Duration.ofMillis(300));
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Duration.ofSeconds(2)));
    cluster.runFor(Duration.ofMillis(10));

    cluster.runFor(Duration.ofMillis(1900));
    assertThat(cluster.waitForResult(client.runReadOnly(view -> view.get(PRESALE))).value())
        .isPresent();
    cluster.runFor(maxLateness);
    assertThat(cluster.waitForResult(client.runReadOnly(view -> view.get(PRESALE))).value())
        .isEmpty();
  }

  /** Also sets the clocks of all layout servers. */
  private void setClockErrors(List<String> storageIds, Duration error) {
    storageIds.forEach(nodeId -> cluster.getNode(nodeId).getHost().setWallClockError(error));
    cluster.getNodes(Role.LAYOUT).forEach(node -> node.getHost().setWallClockError(error));
  }

  /** The last log time is long past when the record arrives, so it is overdue at once. */
  @Test
  void returnsNoRecordWithPastExpiryTimeInTableScanOfIdleLog() {
    commitWrites(writes -> writes.put(TICKET, new byte[1]));
    cluster.runFor(Duration.ofSeconds(5));
    MessageRule expiryMessages = holdTicksAndPurges(cluster);
    commitWrites(writes -> writes.put(PRESALE, new byte[1], Instant.ofEpochMilli(1)));
    cluster.runFor(Duration.ofMillis(1500));
    List<Key> keys = new ArrayList<>();

    var scan = startTableScan(client, keys);
    cluster.runFor(Duration.ofMillis(500));
    expiryMessages.dropMessages();
    cluster.waitForResult(scan);

    assertThat(keys).isEmpty();
  }

  /** One replica is down and another's clock is ahead, when all gateways restart. */
  private static SimulatedCluster startClusterWithDisagreeingClocks() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String nodeId : List.of("node-0", "node-1", "node-2")) {
      nodes.add(
          new Topology.Node(nodeId, List.of(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE), nodeId, 0));
    }
    nodes.add(new Topology.Node("gateway-0", List.of(Role.GATEWAY), "node-0", 0));
    nodes.add(new Topology.Node("reader-0", List.of(Role.READER), "node-0", 0));
    var started =
        SimulatedCluster.startCluster(
            1,
            ClusterSpec.of(1, 1, 1, 0)
                .withSettings(NodeSettings.DEFAULT)
                .withTopology(new Topology("simulated", 1, 1, 1, nodes)));
    started.getNode("node-2").kill();
    started.getNetwork().getHost("node-1").setWallClockError(Duration.ofHours(1));
    started.getNode("gateway-0").kill();
    started.getNode("gateway-0").start();
    started.runFor(Duration.ofSeconds(5));
    return started;
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(cluster.getSimulation().getWallClockMillis());
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(client.commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer));
  }
}
