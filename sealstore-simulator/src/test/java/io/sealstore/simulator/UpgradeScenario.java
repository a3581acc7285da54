package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** The histories and checks that the tests of an upgrade share. */
abstract class UpgradeScenario {
  static final String TABLE = "current";
  static final int RECORD_COUNT = 20;
  static final Duration SETTLING_DURATION = Duration.ofSeconds(20);

  final Simulation simulation = new Simulation(1);
  UpgradedCluster cluster = new UpgradedCluster(simulation, createSpec(/* spareCount= */ 1));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  static ClusterSpec createSpec(int spareCount) {
    return ClusterSpec.of(1, 1, 1, spareCount);
  }

  void replaceCluster(ClusterSpec spec) {
    cluster.close();
    cluster = new UpgradedCluster(simulation, spec);
  }

  /** The default reader writes no checkpoint, so nothing is trimmed. */
  void createUntrimmedCluster() {
    replaceCluster(createSpec(/* spareCount= */ 1).withSettings(NodeSettings.DEFAULT));
  }

  void createStagingCluster(int spareCount) {
    var staging = StagingSettings.ofInterval(Duration.ofMillis(2).toNanos());
    // The entries of a checkpoint would go to every stripe.
    replaceCluster(
        ClusterSpec.of(1, /* stripeCount= */ 2, 1, spareCount)
            .withSettings(NodeSettings.DEFAULT.withStaging(staging)));
  }

  void createClusterOfThreeHosts() {
    createClusterOfHosts("node-0", "node-1", "node-2");
  }

  void createClusterOfHosts(String... nodeIds) {
    ClusterSpec spec = createSpec(/* spareCount= */ 0);
    List<Topology.Node> nodes =
        Stream.of(nodeIds).map(id -> new Topology.Node(id, List.of(Role.values()), id, 0)).toList();
    replaceCluster(spec.withTopology(new Topology(spec.topology().clusterId(), 1, 1, 1, nodes)));
  }

  void runCurrentLog() {
    cluster.createLog();
    cluster.putRecords(TABLE, RECORD_COUNT);
  }

  void removeMember(String nodeId) {
    cluster.getNode(nodeId).kill();
    cluster.pollUntil(() -> !cluster.getLayout().hasNode(nodeId));
    cluster.runFor(Duration.ofSeconds(2));
  }

  /** Stops a log whose entries only storage-0 and storage-1 have. */
  void stopDuringRepair(String... replacedIds) throws IOException {
    cluster.createLog();
    Set<String> laggingIds = Set.of("storage-2", "storage-3");
    MessageRule entries =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                laggingIds.contains(sent.receiverId())
                    && (sent.message() instanceof Write
                        || sent.message() instanceof StoredEntries));
    cluster.putRecords(TABLE, RECORD_COUNT);
    cluster.runFor(Duration.ofMillis(200));
    for (String nodeId : replacedIds) {
      cluster.getNode(nodeId).kill();
      cluster.pollUntil(() -> !cluster.getLayout().hasNode(nodeId));
      cluster.runFor(Duration.ofSeconds(1));
    }
    cluster.convertToVersion2();
    entries.dropMessages();
  }

  void startNodesExcept(String... nodeIds) {
    cluster.getNodes().stream()
        .filter(node -> !List.of(nodeIds).contains(node.getId()))
        .forEach(SimulatedNode::start);
  }

  static void removeLogId(SimulatedDirectory directory) {
    List.of("owner", "owner.copy", "storage.state")
        .forEach(name -> directory.removeFile(name::equals));
  }

  /** Only the first log file has entries. A second unreadable one would show a failed device. */
  static void makeEntriesUnreadable(SimulatedDirectory directory) {
    directory.makeFileUnreadable(
        directory.listFiles().stream()
            .filter(name -> name.endsWith(".log"))
            .findFirst()
            .orElseThrow());
  }

  static boolean hasOpenedDisk(SimulatedNode node) {
    return (!node.hasRole(Role.STORAGE) || node.getHealth().storage().isStorageReady())
        && (!node.hasRole(Role.LAYOUT) || node.getHealth().layout().storedEpoch() > 0);
  }

  /** Restarts all nodes first, so that the readers need the whole log. */
  static void checkRecords(UpgradedCluster upgraded) {
    upgraded.getNodes().forEach(SimulatedNode::kill);
    upgraded.getNodes().forEach(SimulatedNode::start);
    assertThat(upgraded.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    assertThat(upgraded.countRecords(FormerLogs.TABLE, RECORD_COUNT)).isZero();
  }
}
