package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Every read of a node's state or layout file fails, so neither of its copies helps. */
class UnreadableStateScenarioTest {
  private static final Duration WAIT_DURATION = Duration.ofSeconds(20);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));
  private final ScenarioClient client = new ScenarioClient(cluster);

  UnreadableStateScenarioTest() {
    client.commitRecord(0, 10);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repairsReplicaAndLayoutServerOfRunningCluster() {
    restartWithUnreadableFiles(List.of("layout-0", "storage-0"));

    assertRecovery();
  }

  @Test
  void repairsReplicaAndLayoutServerAfterPowerLossOfAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::losePower);

    restartWithUnreadableFiles(List.of("layout-0", "storage-0"));

    assertRecovery();
  }

  @Test
  void repairsReplicaWithoutOwnerFilesAndState() {
    SimulatedNode node = cluster.getNode("storage-0");
    node.kill();
    UpgradeScenario.removeLogId(node.getDirectory());
    node.start();

    cluster.pollUntil(
        "the replica has rejoined", () -> node.getHealth().storage().repairedEpoch() > 1);
    assertRecovery();
  }

  @Test
  void keepsFilesOfTwoReplicasUntilErrorEnds() {
    assertFilesAreKeptUntilErrorEnds(List.of("storage-0", "storage-1"));
  }

  @Test
  void keepsFilesOfTwoLayoutServersUntilErrorEnds() {
    assertFilesAreKeptUntilErrorEnds(List.of("layout-0", "layout-1"));
  }

  @Test
  void keepsFilesBesideMembersWithoutStartRecord() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (String nodeId : List.of("layout-1", "storage-1")) {
      SimulatedNode node = cluster.getNode(nodeId);
      node.getDirectory().removeFile(getFileName(node)::equals);
    }

    assertFilesAreKeptUntilErrorEnds(List.of("layout-0", "storage-0"));
  }

  private void assertFilesAreKeptUntilErrorEnds(List<String> nodeIds) {
    cluster.getNodes().forEach(SimulatedNode::kill);
    restartWithUnreadableFiles(nodeIds);
    cluster.runFor(WAIT_DURATION);
    assertThat(cluster.getLayout().epoch()).isOne();

    nodeIds.forEach(nodeId -> cluster.getNode(nodeId).getDirectory().endReadErrors());

    assertRecovery();
  }

  private void restartWithUnreadableFiles(List<String> nodeIds) {
    for (String nodeId : nodeIds) {
      SimulatedNode node = cluster.getNode(nodeId);
      node.kill();
      node.getDirectory().makeFileUnreadable(getFileName(node));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private void assertRecovery() {
    cluster.pollUntil("the disks are repaired", cluster::isFullyReplicated);
    client.commitRecord(1, 10);
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  static String getFileName(SimulatedNode node) {
    return node.hasRole(Role.LAYOUT) ? "layout" : "storage.state";
  }
}
