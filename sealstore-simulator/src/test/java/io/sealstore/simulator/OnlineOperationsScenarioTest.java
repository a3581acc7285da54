package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DrainReply;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OnlineOperationsScenarioTest {
  private static final Duration MAX_COMMIT_DURATION = Duration.ofMillis(300);
  private static final int RECORD_COUNT = 50;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void restartsEveryNodeWithoutInterruptionOrUseOfSpares(long seed) {
    try (var cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(1, 1, 1, 1))) {
      var client = new ScenarioClient(cluster);
      List<SimulatedNode> replicas = cluster.getReplicas(0);

      for (SimulatedNode node : cluster.getNodes()) {
        node.stopGracefully();
        commitUntil(cluster, client, () -> node.findMember() == null);
        assertThat(cluster.getSequencer()).isNotEqualTo(node);
        cluster.runFor(Duration.ofSeconds(2));
        node.start();
        commitUntil(cluster, client, () -> isHealthy(cluster));
        assertThat(cluster.getReplicas(0)).isEqualTo(replicas);
      }
    }
  }

  @Test
  void keepsQuorumWhenHandOverOfStoppingReplicaLeavesOutSlowOne() {
    List<Topology.Node> nodes =
        Stream.of("node-0", "node-1", "node-2")
            .map(id -> new Topology.Node(id, List.of(Role.values()), id, 0))
            .toList();
    var spec = ClusterSpec.of(1, 1, 1, 0).withTopology(new Topology("simulated", 1, 1, 1, nodes));
    try (var cluster = SimulatedCluster.startCluster(7, spec)) {
      var client = new ScenarioClient(cluster);
      SimulatedNode stoppingNode = cluster.getSequencer();
      var lateReplies =
          cluster
              .getNetwork()
              .holdMessages(
                  sent -> sent.message() instanceof Sealed && sent.senderId().equals("node-2"));

      stoppingNode.stopGracefully();
      cluster.waitUntil(() -> cluster.getLayout().epoch() == 2, RECOVERY_TIMEOUT);
      assertThat(cluster.getReplicas(0)).hasSize(2).contains(stoppingNode);
      lateReplies.releaseMessages();
      cluster.waitUntil(() -> stoppingNode.findMember() == null, Duration.ofSeconds(1));

      assertThat(client.commitRecord(0, 10)).isLessThan(MAX_COMMIT_DURATION);
    }
  }

  @Test
  void returnsConnectionToRestartedGateway() {
    try (var cluster = SimulatedCluster.startCluster(3, ClusterSpec.of(1, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      List<String> gatewayIds = new ArrayList<>();
      cluster
          .getNetwork()
          .observeDeliveries(sent -> {
            if (sent.message() instanceof CommitRequest) {
              gatewayIds.add(sent.receiverId());
            }
          });
      client.commitRecord(0, 10);
      SimulatedNode home = cluster.getNode(gatewayIds.getLast());

      home.stopGracefully();
      commitUntil(cluster, client, () -> home.findMember() == null);
      assertThat(gatewayIds.getLast()).isNotEqualTo(home.getId());
      home.start();

      commitUntil(cluster, client, () -> gatewayIds.getLast().equals(home.getId()));
    }
  }

  @Test
  void replacesEveryLayoutServerAndReplicaThenAddsStripe() {
    try (var cluster = SimulatedCluster.startCluster(4, ClusterSpec.of(1, 1, 1, 0))) {
      var workload = Workload.startWorkload(cluster);
      var client = new ScenarioClient(cluster);
      List<String> oldIds =
          List.of("layout-0", "layout-1", "layout-2", "storage-0", "storage-1", "storage-2");
      Topology larger = ClusterSpec.of(1, 1, 1, 3).topology();
      reloadAndStart(cluster, larger);

      for (String nodeId : oldIds) {
        commitUntil(cluster, client, () -> isHealthy(cluster) && requestDrain(cluster, nodeId));
      }
      commitUntil(cluster, client, () -> isHealthy(cluster));
      oldIds.forEach(nodeId -> cluster.getNode(nodeId).kill());
      List<Topology.Node> nodes = new ArrayList<>(larger.nodes());
      nodes.removeIf(node -> oldIds.contains(node.id()));
      for (String nodeId : List.of("added-0", "added-1", "added-2")) {
        nodes.add(new Topology.Node(nodeId, List.of(Role.STORAGE), nodeId, 0));
      }
      reloadAndStart(cluster, new Topology(larger.clusterId(), 1, 2, 1, nodes));
      commitUntil(cluster, client, () -> cluster.getLayout().stripes().size() == 2);

      // A failover seals an epoch whose stripe count the older replicas did not start with.
      cluster.runFor(Duration.ofSeconds(1));
      cluster.getSequencer().stopGracefully();
      cluster.runFor(Duration.ofSeconds(1));
      cluster.getNodes().forEach(SimulatedNode::start);
      workload.finishWorkload();
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  @Test
  void changesShardCountDuringTableScan() {
    try (var cluster = SimulatedCluster.startCluster(5, ClusterSpec.of(1, 1, 2, 0))) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < RECORD_COUNT; index++) {
        client.commitRecord(index, 1000);
      }
      // A restored reader lacks snapshots below the manifest, so the scan starts above it.
      writeCheckpoints(cluster);
      List<Key> scannedKeys = new ArrayList<>();
      var secondPage = new CompletableFuture<Boolean>();
      var scan = startScan(cluster, client, scannedKeys, secondPage);

      // Readers 0 to 3 move from shards 0, 1, 0, 1 of two to shards 0, 1, 2, 0 of three.
      reloadAndStart(cluster, ClusterSpec.of(1, 1, 3, 0).topology());
      for (SimulatedNode reader : cluster.getNodes(Role.READER).subList(0, 4)) {
        restartReader(cluster, reader);
        for (int index = 0; index < RECORD_COUNT; index++) {
          Key key = Key.of(ScenarioClient.TABLE, "record-" + index);
          var read = client.getApi().runReadOnly(view -> view.get(key));
          cluster.waitUntil(read::isDone, MAX_COMMIT_DURATION);
          assertThat(read.join().value()).isPresent();
        }
      }
      secondPage.complete(true);
      cluster.waitForResult(scan);

      assertThat(scannedKeys).doesNotHaveDuplicates().hasSize(RECORD_COUNT);
      assertThat(cluster.getNode("reader-2").getHealth().reader().readerBuckets())
          .isEqualTo(BucketRange.ofShard(2, 3));
    }
  }

  /** Readers 0 and 2 serve the first shard, and readers 1 and 3 the second. */
  @ParameterizedTest(name = "restarted readers: {0}")
  @CsvSource({"0 1, true", "2 3, true", "0 1 2 3, false"})
  void continuesTableScanBelowCheckpointOnlyWhileReaderHasItsSnapshot(
      String readerIndexes, boolean hasSnapshot) {
    try (var cluster = SimulatedCluster.startCluster(5, ClusterSpec.of(1, 1, 2, 0))) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < RECORD_COUNT; index++) {
        client.commitRecord(index, 1000);
      }
      List<Key> scannedKeys = new ArrayList<>();
      var secondPage = new CompletableFuture<Boolean>();
      var scan = startScan(cluster, client, scannedKeys, secondPage);
      writeCheckpoints(cluster);

      for (String readerIndex : readerIndexes.split(" ", -1)) {
        restartReader(cluster, cluster.getNode("reader-" + readerIndex));
      }
      cluster.waitUntil(() -> isHealthy(cluster), RECOVERY_TIMEOUT);
      secondPage.complete(true);

      if (hasSnapshot) {
        cluster.waitForResult(scan);
        assertThat(scannedKeys).doesNotHaveDuplicates().hasSize(RECORD_COUNT);
      } else {
        assertThatThrownBy(() -> cluster.waitForResult(scan))
            .hasMessageContaining("SNAPSHOT_TOO_OLD");
      }
    }
  }

  private static void writeCheckpoints(SimulatedCluster cluster) {
    for (String readerId : List.of("reader-0", "reader-1")) {
      cluster.getOperator().sendRequest(readerId, CheckpointRequest::new);
    }
    cluster.runFor(Duration.ofSeconds(2));
  }

  /** Returns after the first page. The scan continues when {@code secondPage} completes. */
  private static CompletableFuture<?> startScan(
      SimulatedCluster cluster,
      ScenarioClient client,
      List<Key> scannedKeys,
      CompletableFuture<Boolean> secondPage) {
    var scan =
        client
            .getApi()
            .scanTable(
                TransactionOptions.DEFAULT,
                ScenarioClient.TABLE,
                page -> {
                  page.forEach(record -> scannedKeys.add(record.key()));
                  return secondPage;
                });
    cluster.waitUntil(() -> !scannedKeys.isEmpty(), RECOVERY_TIMEOUT);
    return scan;
  }

  private static void restartReader(SimulatedCluster cluster, SimulatedNode reader) {
    cluster.waitUntil(() -> isHealthy(cluster), RECOVERY_TIMEOUT);
    reader.stopGracefully();
    cluster.waitUntil(() -> reader.findMember() == null, RECOVERY_TIMEOUT);
    reader.start();
  }

  @Test
  void restartedReaderDoesNotServeBeforeItKnowsEndOfLog() {
    try (var cluster = SimulatedCluster.startCluster(6, ClusterSpec.of(1, 1, 1, 0))) {
      new ScenarioClient(cluster).commitRecord(0, 10);
      SimulatedNode reader = cluster.getNode("reader-0");
      reader.kill();
      var heldReleases = cluster.holdMessages(Release.class);
      reader.start();

      cluster.runFor(Duration.ofMillis(300));
      assertThat(reader.getHealth().reader().isReaderServing()).isFalse();

      heldReleases.releaseMessages();
      cluster.waitUntil(() -> reader.getHealth().reader().isReaderServing(), RECOVERY_TIMEOUT);
      assertThat(reader.getHealth().reader().appliedOffset()).isPositive();
    }
  }

  private static void reloadAndStart(SimulatedCluster cluster, Topology topology) {
    cluster.reloadTopology(topology);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofMillis(300));
  }

  static boolean requestDrain(SimulatedCluster cluster, String nodeId) {
    return cluster.getNodes(Role.LAYOUT).stream()
        .map(server ->
            cluster
                .getOperator()
                .fetchReply(
                    server.getId(), id -> new DrainRequest(id, nodeId, false), DrainReply.class))
        .toList()
        .stream()
        .allMatch(reply -> reply.filter(DrainReply::isDrained).isPresent());
  }

  private static boolean isHealthy(SimulatedCluster cluster) {
    return cluster.isFullyReplicated()
        && cluster.getNodes(Role.READER).stream()
            .allMatch(node -> node.getHealth().reader().isReaderServing());
  }

  /** Lasts for at least one poll of the gateways and one heartbeat. */
  private static void commitUntil(
      SimulatedCluster cluster, ScenarioClient client, BooleanSupplier condition) {
    long minEndNanos = cluster.getSimulation().getNanoTime() + MILLISECONDS.toNanos(200);
    cluster.pollUntil(
        "the operation ends",
        () -> {
          assertThat(client.commitRecord(0, 10)).isLessThan(MAX_COMMIT_DURATION);
          return cluster.getSimulation().getNanoTime() >= minEndNanos && condition.getAsBoolean();
        });
  }
}
