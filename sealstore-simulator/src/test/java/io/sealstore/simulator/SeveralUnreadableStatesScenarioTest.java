package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** After a stop of all nodes, several nodes of one role cannot read their state file. */
@SuppressWarnings("NullAway.Init")
class SeveralUnreadableStatesScenarioTest {
  @AutoClose private SimulatedCluster cluster;
  private ScenarioClient client;

  @Test
  void repairsOneReplicaOfEachStripe() {
    startCluster(ClusterSpec.of(1, /* stripeCount= */ 2, 1, 0));

    restartNodes(List.of(getReplicaId(0, 0), getReplicaId(1, 0), "layout-0"), Set.of());

    assertRecovery();
  }

  @Test
  void repairsTwoOfFiveMembers() {
    startCluster(ClusterSpec.of(/* tolerance= */ 2, 1, 1, 0));

    restartNodes(List.of("layout-0", "layout-4", "storage-0", "storage-4"), Set.of());

    assertRecovery();
  }

  @Test
  void repairsMembersBesideUnreadableSpares() {
    startCluster(ClusterSpec.of(1, 1, 1, /* spareCount= */ 1));

    restartNodes(List.of("layout-0", "layout-3", "storage-0", "storage-3"), Set.of());

    assertRecovery();
  }

  @Test
  void keepsFileOfLayoutServerWhileSparesMayKnowLaterLayout() {
    startCluster(ClusterSpec.of(1, 1, 1, /* spareCount= */ 2));

    restartNodes(List.of("layout-0"), Set.of("layout-3", "layout-4"));

    assertFilesAreKept(List.of("layout-0"));
  }

  @Test
  void keepsFilesOfTwoStripesWhileLayoutIsUnconfirmed() {
    startCluster(ClusterSpec.of(1, /* stripeCount= */ 2, 1, 0));
    List<String> nodeIds = List.of(getReplicaId(0, 0), getReplicaId(1, 0));

    restartNodes(nodeIds, Set.of("layout-1", "layout-2"));

    assertFilesAreKept(nodeIds);
  }

  @Test
  void keepsAllFilesWhileOneStripeHasTooManyUnreadableOnes() {
    startCluster(ClusterSpec.of(1, /* stripeCount= */ 2, 1, 0));
    List<String> nodeIds = List.of(getReplicaId(0, 0), getReplicaId(1, 0), getReplicaId(1, 1));

    restartNodes(nodeIds, Set.of());

    assertFilesAreKept(nodeIds);
  }

  private void startCluster(ClusterSpec spec) {
    cluster = SimulatedCluster.startCluster(1, spec);
    client = new ScenarioClient(cluster);
    client.commitRecord(0, 10);
    // Spares and idle replicas write their owner files.
    cluster.runFor(Duration.ofSeconds(1));
  }

  private String getReplicaId(int stripeIndex, int index) {
    return cluster.getReplicas(stripeIndex).get(index).getId();
  }

  private void restartNodes(List<String> unreadableIds, Set<String> stoppedIds) {
    cluster.getNodes().forEach(SimulatedNode::kill);
    unreadableIds.stream()
        .map(cluster::getNode)
        .forEach(node ->
            node.getDirectory().makeFileUnreadable(UnreadableStateScenarioTest.getFileName(node)));
    cluster.getNodes().stream()
        .filter(node -> !stoppedIds.contains(node.getId()))
        .forEach(SimulatedNode::start);
  }

  /** A node that has deleted its file becomes ready. */
  private void assertFilesAreKept(List<String> nodeIds) {
    cluster.runFor(Duration.ofSeconds(20));
    for (String nodeId : nodeIds) {
      SimulatedNode node = cluster.getNode(nodeId);
      assertThat(node.getHealth().storage().isStorageReady()).isFalse();
      assertThat(node.getHealth().layout().storedEpoch()).isNegative();
      node.getDirectory().endReadErrors();
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    assertRecovery();
  }

  private void assertRecovery() {
    cluster.pollUntil("the disks are repaired", cluster::isFullyReplicated);
    client.commitRecord(1, 10);
    new ConvergenceCheck(cluster).waitUntilConverged();
  }
}
