package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.Retry;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rule 13: not even a stale read returns an overdue record. */
class StaleExpiryScenarioTest {
  private static final Key HOLD = Key.of("hold", "1");
  private static final Duration OUTAGE = Duration.ofSeconds(4);
  private static final TransactionOptions STALE =
      TransactionOptions.DEFAULT.withReadMode(ReadMode.STALE);
  private static final List<String> LOG_IDS = List.of("node-0", "node-1", "node-2");

  @AutoClose private final SimulatedCluster cluster = startCluster();
  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<Key> scannedKeys = new ArrayList<>();

  @BeforeEach
  void commitHold() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1))));
  }

  @Test
  void omitsOverdueRecordFromTableScanAfterPauseOfGateway() {
    cluster.getNode("gateway").pause();
    cluster.runFor(OUTAGE);
    var scan = startScan();
    cluster.runFor(Duration.ofMillis(10));
    cluster.getNode("gateway").resume();

    cluster.waitForResult(scan);
    assertThat(scannedKeys).isEmpty();
  }

  @Test
  void omitsOverdueRecordFromKeyReadAfterPauseOfGateway() {
    cluster.getNode("gateway").pause();
    cluster.runFor(OUTAGE);
    var read = client.runReadOnly(STALE, view -> view.get(HOLD));
    cluster.runFor(Duration.ofMillis(10));
    cluster.getNode("gateway").resume();

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  @Test
  void delaysTableScanWhileReaderOfOverdueRecordIsCutOff() {
    Runnable repair = cluster.getNetwork().blockLinks(LOG_IDS, List.of("reader"));
    cluster.runFor(Duration.ofMillis(2200));
    var scan = startScan();
    cluster.runFor(Duration.ofSeconds(1));
    repair.run();

    cluster.waitForResult(scan);
    assertThat(scannedKeys).isEmpty();
  }

  @Test
  void refusesScanOfOverdueRecordWhileGatewayIsCutOff() {
    var _ = cluster.getNetwork().blockLinks(LOG_IDS, List.of("gateway"));
    cluster.runFor(OUTAGE);

    assertThatThrownBy(() -> cluster.waitForResult(startScan())).hasMessageContaining("overdue");
    assertThat(scannedKeys).isEmpty();
  }

  /** The tracked first read takes no barrier. */
  @Test
  void commitsNothingOnUntrackedReadAtGatewayThatIsCutOff() {
    Key ticket = Key.of("ticket", "1");
    Runnable repair = cluster.getNetwork().blockLinks(LOG_IDS, List.of("gateway"));
    cluster.runFor(OUTAGE);

    var isHeld =
        client.runTransaction(transaction -> {
          transaction.put(Key.of("order", "1"), new byte[1]);
          return transaction
              .get(ticket)
              .thenCompose(_ -> transaction.getSnapshotView().get(HOLD))
              .thenApply(Optional::isPresent);
        });
    cluster.runFor(Duration.ofMillis(100));
    repair.run();

    assertThat(cluster.waitForResult(isHeld).value()).isFalse();
  }

  /** A gateway of the previous version would return this record even if it were overdue. */
  @Test
  void repeatsAttemptWhoseUntrackedReadHadNoTime() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(HOLD, new byte[1], Duration.ofMinutes(1))));
    Runnable repair = cluster.getNetwork().blockLinks(LOG_IDS, List.of("gateway"));
    cluster.runFor(OUTAGE);

    var result =
        client.runTransaction(transaction -> {
          transaction.put(Key.of("order", "1"), new byte[1]);
          return transaction
              .get(Key.of("ticket", "1"))
              .thenCompose(_ -> transaction.getSnapshotView().get(HOLD));
        });
    cluster.runFor(Duration.ofMillis(100));
    repair.run();

    assertThat(cluster.waitForResult(result).retries())
        .extracting(Retry::cause)
        .containsExactly(Retry.Cause.UNVALIDATED_READS);
  }

  private CompletableFuture<?> startScan() {
    return client.scanTable(
        STALE,
        HOLD.getTable(),
        page -> {
          page.forEach(record -> scannedKeys.add(record.key()));
          return CompletableFuture.completedFuture(null);
        });
  }

  private static SimulatedCluster startCluster() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String nodeId : LOG_IDS) {
      nodes.add(
          new Topology.Node(nodeId, List.of(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE), nodeId, 0));
    }
    nodes.add(new Topology.Node("gateway", List.of(Role.GATEWAY), "gateway", 0));
    nodes.add(new Topology.Node("reader", List.of(Role.READER), "reader", 0));
    return SimulatedCluster.startCluster(
        1,
        ClusterSpec.of(1, 1, 1, 0)
            .withSettings(NodeSettings.DEFAULT)
            .withTopology(new Topology("simulated", 1, 1, 1, nodes)));
  }
}
