package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.simulator.disk.SimulatedDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failed fsyncs, torn sectors and damage that hit the newest records of a whole quorum. */
class DurabilityScenarioTest {
  private static final Duration IDLE_DURATION = Duration.ofMillis(500);

  private record Bit(SimulatedDirectory directory, String fileName, int position) {
    void flipBit() throws IOException {
      try (DiskFile file = directory.openFile(fileName)) {
        ByteBuffer value = ByteBuffer.allocate(1);
        file.read(value, position);
        file.write(ByteBuffer.wrap(new byte[] {(byte) (value.get(0) ^ 1)}), position);
        file.sync();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "0, 3", "1, 1", "1, 2", "1, 3"})
  void countsNothingThatFailedFsyncLeftInPageCache(int tolerance, long seed) {
    try (var cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(tolerance, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      List<SimulatedNode> replicas = cluster.getReplicas(0);
      for (int round = 0; round < 3; round++) {
        cluster.runFor(IDLE_DURATION);
        replicas.forEach(replica -> replica.getDirectory().failNextSync());
        cluster.waitForResult(startCommit(client, "value-" + round));
        replicas.forEach(replica -> replica.getDirectory().evictPageCache());
        new ConvergenceCheck(cluster).waitUntilConverged();
      }
      assertThat(cluster.getSimulation().getPathCounts().get("disk_failed_syncs"))
          .isEqualTo(3L * replicas.size());
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0, 2", "0, 3", "1, 1", "1, 2", "1, 3"})
  void countsNothingThatFailedFlushLeftInDeviceCache(int tolerance, long seed) {
    try (var cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(tolerance, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      List<SimulatedNode> replicas = cluster.getReplicas(0);
      for (int round = 0; round < 3; round++) {
        cluster.runFor(IDLE_DURATION);
        replicas.forEach(replica -> replica.getDirectory().failNextFlush());
        cluster.waitForResult(startCommit(client, "value-" + round));
        cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
        cluster.getNodes().forEach(SimulatedNode::losePower);
        cluster.startNodes();
        new ConvergenceCheck(cluster).waitUntilConverged();
      }
      assertThat(cluster.getSimulation().getPathCounts().get("disk_failed_syncs"))
          .isEqualTo(3L * replicas.size());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void losesNothingToTornSectorsWithoutRedundancy(long seed) {
    try (var cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(0, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      SimulatedNode replica = cluster.getReplicas(0).getFirst();
      for (int round = 0; round < 20; round++) {
        // The sizes make the acknowledged record end anywhere in a sector.
        cluster.waitForResult(startCommit(client, "acknowledged".repeat(round)));
        // The power fails between the next group's write and its fsync.
        replica.getDirectory().crashBeforeOperation(2, replica::losePower);
        CompletableFuture<?> commit = startCommit(client, "torn-" + round);
        cluster.waitUntil(() -> replica.findMember() == null, RECOVERY_TIMEOUT);
        replica.start();
        cluster.waitForResult(commit);
      }
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  /** The other f replicas are down during the commits, so no intact copy exists. */
  @ParameterizedTest
  @CsvSource({
    "0, value-b, true",
    "0, value-c, false",
    "1, value-a, false",
    "1, value-b, true",
    "1, value-c, false"
  })
  void refusesAcrossRestartsWhileAllCopiesAreDamaged(
      int tolerance, String value, boolean isPowerLoss) throws IOException {
    try (var cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(tolerance, 1, 1, 0))) {
      List<SimulatedNode> holders = commitOnQuorum(cluster, tolerance);
      cluster.getNodes().forEach(isPowerLoss ? SimulatedNode::losePower : SimulatedNode::kill);
      List<Bit> bits = new ArrayList<>();
      for (SimulatedNode holder : holders) {
        bits.add(findValue(holder.getDirectory(), value));
        bits.getLast().flipBit();
      }

      for (int restartCount = 0; restartCount < 3; restartCount++) {
        cluster.startNodes();
        cluster.runFor(Duration.ofSeconds(3));
        // The first request only finds that the power loss has broken the connection.
        cluster.pollUntil("a layout server answers", () -> fetchStatus(cluster).isPresent());
        ClusterStatus status = fetchStatus(cluster).orElseThrow();
        assertThat(status.isAvailable()).isFalse();
        assertThat(status.problems().getFirst().cause()).containsIgnoringCase("no replica holds");
        cluster.getNodes().forEach(SimulatedNode::losePower);
      }

      bits.getFirst().flipBit();
      cluster.startNodes();
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  @Test
  void takesDamagedEntryFromDeclaredReplicaThatAnswersSealLate() throws IOException {
    try (var cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0))) {
      cluster.getNode("storage-0").stopGracefully();
      cluster.runFor(Duration.ofSeconds(3));
      var client = new ScenarioClient(cluster);
      cluster.waitForResult(startCommit(client, "value-a"));
      client.commitRecord(0, 10);
      cluster.runFor(IDLE_DURATION);
      cluster.getNodes().forEach(SimulatedNode::kill);
      findValue(cluster.getNode("storage-1").getDirectory(), "value-a").flipBit();
      SimulatedNode intact = cluster.getNode("storage-2");
      cluster.getNodes().stream()
          .filter(node -> !node.equals(intact))
          .forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(2));
      for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
        var _ =
            cluster
                .getOperator()
                .sendRequest(
                    server.getId(), id -> new DeclareLostRequest(id, 1, List.of(intact.getId())));
      }
      cluster.runFor(Duration.ofSeconds(3));
      assertThat(fetchStatus(cluster).orElseThrow().problems().getFirst().cause())
          .containsIgnoringCase("no replica holds");

      cluster
          .getNetwork()
          .holdMessages(
              sent -> sent.message() instanceof Sealed && sent.senderId().equals(intact.getId()))
          .setDelay(Duration.ofMillis(80).toNanos());
      intact.start();

      Key key = Key.of(ScenarioClient.TABLE, "record");
      assertThat(cluster.waitForResult(client.getApi().runReadOnly(tx -> tx.get(key))).value())
          .contains("value-a".getBytes(StandardCharsets.ISO_8859_1));
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  @ParameterizedTest
  @CsvSource({"value-a, value-b", "value-c, value-b"})
  void repairsDifferentRecordsOfAllDisks(String firstValue, String otherValue) throws IOException {
    try (var cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0))) {
      List<SimulatedNode> holders = commitOnQuorum(cluster, 1);
      cluster.getNodes().forEach(SimulatedNode::kill);
      findValue(holders.getFirst().getDirectory(), firstValue).flipBit();
      findValue(holders.getLast().getDirectory(), otherValue).flipBit();

      cluster.startNodes();

      cluster.waitForResult(startCommit(new ScenarioClient(cluster), "value-d"));
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  /** Commits three values with f replicas down, and returns the other replicas. */
  private static List<SimulatedNode> commitOnQuorum(SimulatedCluster cluster, int tolerance) {
    List<SimulatedNode> nodes = cluster.getNodes(Role.STORAGE);
    nodes.subList(0, tolerance).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(3));
    var client = new ScenarioClient(cluster);
    for (String value : List.of("value-a", "value-b", "value-c")) {
      cluster.waitForResult(startCommit(client, value));
    }
    return nodes.subList(tolerance, nodes.size());
  }

  private static Optional<ClusterStatus> fetchStatus(SimulatedCluster cluster) {
    return cluster
        .getOperator()
        .fetchReply("layout-0", StatusRequest::new, StatusReply.class)
        .map(StatusReply::status);
  }

  private static CompletableFuture<?> startCommit(ScenarioClient client, String value) {
    return client
        .getApi()
        .runTransaction(transaction -> {
          transaction.put(
              Key.of(ScenarioClient.TABLE, "record"), value.getBytes(StandardCharsets.ISO_8859_1));
          return CompletableFuture.completedFuture(true);
        });
  }

  private static Bit findValue(SimulatedDirectory directory, String value) throws IOException {
    for (String name : directory.listFiles()) {
      try (DiskFile file = directory.openFile(name)) {
        ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
        file.read(contents, 0);
        int position = new String(contents.array(), StandardCharsets.ISO_8859_1).indexOf(value);
        if (position >= 0) {
          return new Bit(directory, name, position);
        }
      }
    }
    throw new AssertionError("no file holds value=" + value);
  }
}
