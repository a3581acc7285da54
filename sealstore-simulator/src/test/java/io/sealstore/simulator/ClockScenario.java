package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Transmission;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;

/** Checks the expiry of a hold and the commit times in a cluster that each test starts. */
@SuppressWarnings("NullAway.Init")
abstract class ClockScenario {
  static final Key HOLD = Key.of("hold", "1");
  static final Duration TIME_TO_LIVE = Duration.ofSeconds(4);
  static final Duration MAX_LATENESS = Duration.ofMillis(500);
  static final List<Role> LOG_ROLES = List.of(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE);

  final List<Long> commitTimeErrors = new ArrayList<>();
  SimulatedCluster cluster;
  AsyncSealstoreClient client;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  void recordCommitTime(Transmission sent) {
    byte[] entry =
        switch (sent.message()) {
          case Write write -> write.entry();
          case Stage stage -> stage.entry();
          default -> null;
        };
    if (entry != null && EntryKind.of(entry) == EntryKind.BATCH) {
      commitTimeErrors.add(
          BatchEntry.readTimeMillis(entry) - cluster.getSimulation().getWallClockMillis());
    }
  }

  void assertCurrentCommitTimes() {
    assertThat(commitTimeErrors)
        .isNotEmpty()
        .allSatisfy(errorMillis -> assertThat(errorMillis).isBetween(-MAX_LATENESS.toMillis(), 0L));
  }

  void assertExpiresOnTime() {
    assertExpiresWithin(MAX_LATENESS);
  }

  void assertExpiresWithin(Duration maxLateness) {
    cluster.runFor(TIME_TO_LIVE.minusMillis(100));
    assertThat(hasHold()).isTrue();
    cluster.runFor(maxLateness);
    assertThat(hasHold()).isFalse();
  }

  SimulatedProcess getProcess(String hostId) {
    return requireNonNull(cluster.getNetwork().getHost(hostId).findProcess());
  }

  void setClockError(String hostId, Duration error) {
    cluster.getNetwork().getHost(hostId).setWallClockError(error);
  }

  void restartNode(String nodeId) {
    cluster.getNode(nodeId).kill();
    cluster.getNode(nodeId).start();
  }

  void commitHold() {
    cluster.waitForResult(startCommit(writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE)));
  }

  void commitWithoutExpiry() {
    cluster.waitForResult(startCommit(writes -> writes.put(Key.of("order", "1"), new byte[1])));
  }

  CompletableFuture<TransactionResult<Void>> startCommit(Consumer<WriteOperations> writer) {
    return client.commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer);
  }

  boolean hasHold() {
    return cluster.waitForResult(client.runReadOnly(tx -> tx.get(HOLD))).value().isPresent();
  }

  void startThreeHosts() {
    startNodes(
        /* tolerance= */ 1,
        List.of(
            new Topology.Node("node-0", List.of(Role.values()), "node-0", 0),
            new Topology.Node("node-1", LOG_ROLES, "node-1", 0),
            new Topology.Node("node-2", LOG_ROLES, "node-2", 0)));
  }

  void startNodes(int tolerance, List<Topology.Node> nodes) {
    cluster =
        SimulatedCluster.startCluster(
            1,
            ClusterSpec.of(tolerance, 1, 1, 0)
                .withSettings(NodeSettings.DEFAULT)
                .withTopology(new Topology("simulated", tolerance, 1, 1, nodes)));
    cluster.getNetwork().observeSends(this::recordCommitTime);
    client = cluster.connectClient().getApi();
  }

  /** With one gateway, the client cannot avoid the fault. */
  void startCluster(int spareCount) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, spareCount).withSettings(NodeSettings.DEFAULT);
    Topology topology = spec.topology();
    List<Topology.Node> nodes =
        topology.nodes().stream().filter(node -> !node.id().equals("gateway-1")).toList();
    cluster =
        SimulatedCluster.startCluster(
            1, spec.withTopology(new Topology(topology.clusterId(), 1, 1, 1, nodes)));
    cluster.getNetwork().observeSends(this::recordCommitTime);
    client = cluster.connectClient().getApi();
    cluster.runFor(Duration.ofSeconds(1));
  }
}
