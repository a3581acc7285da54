package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A member fails after another node has paused, restarted or been drained. */
@SuppressWarnings("NullAway.Init")
class SuccessiveFaultsScenarioTest {
  @AutoClose private SimulatedCluster cluster;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/failure-detection/dead-host-plus-restart.md",
      withExceptions = AssertionError.class)
  void commitsWhileOneLayoutServerIsDeadAndAnotherHasRestarted() {
    assertCommitsAfterDeathAndRestart("layout");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/failure-detection/dead-host-plus-restart.md",
      withExceptions = AssertionError.class)
  void commitsWhileOneReplicaIsDeadAndAnotherHasRestarted() {
    assertCommitsAfterDeathAndRestart("storage");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/failure-detection/shrunken-group.md",
      withExceptions = AssertionError.class)
  void commitsIfLayoutServerDiesWhenDroppedOneResumes() {
    assertCommitsAfterDeathInShrunkenGroup("layout");
  }

  @Test
  void commitsIfReplicaDiesWhenDroppedOneResumes() {
    assertCommitsAfterDeathInShrunkenGroup("storage");
  }

  @ParameterizedTest
  @ValueSource(strings = {"layout", "storage"})
  void commitsIfMemberDiesAfterDroppedMemberHasRejoined(String role) {
    startCluster(/* spareCount= */ 0);
    pauseUntilDropped(role + "-0").resume();
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);

    cluster.getNode(role + "-1").kill();
    cluster.getSequencer().kill();

    assertCommitsResume();
  }

  /** The member that is left out keeps running in the old epoch, together with its sequencer. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void losesNothingIfOneReplicaSealsShrunkenStripe(long seed) {
    cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(1, 1, 1, 0));
    var workload = Workload.startWorkload(cluster);
    SimulatedNode dropped = pauseUntilDropped("storage-0");
    List<SimulatedNode> pausedNodes = List.of(cluster.getNode("storage-1"), cluster.getSequencer());
    pausedNodes.forEach(SimulatedNode::pause);
    dropped.resume();

    cluster.waitUntil(() -> cluster.getReplicas(0).contains(dropped), RECOVERY_TIMEOUT);
    workload.waitUntilCommitsResume();
    pausedNodes.forEach(SimulatedNode::resume);
    workload.finishWorkload();
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  @Test
  void prefersSpareToDrainedNode() {
    drainStorageNode();

    assertSpareReplacesNextFailure();
  }

  @Test
  void prefersSpareToDrainedNodeThatHasRestarted() {
    restartNode(drainStorageNode());

    assertSpareReplacesNextFailure();
  }

  @Test
  void prefersSpareToDrainedNodeAfterLayoutServersHaveRestarted() {
    drainStorageNode();
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      restartNode(server);
      cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    }

    assertSpareReplacesNextFailure();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/operations/drained-node-rejoins.md",
      withExceptions = AssertionError.class)
  void prefersSpareToDrainedNodeThatHasRestartedWithAllLayoutServers() {
    SimulatedNode drained = drainStorageNode();
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    drained.kill();
    cluster.getNodes(Role.LAYOUT).forEach(SuccessiveFaultsScenarioTest::restartNode);
    drained.start();

    assertSpareReplacesNextFailure();
  }

  @Test
  void usesDrainedNodeWithoutOtherSpareOnlyAfterItsRestart() {
    SimulatedNode drained = drainStorageNode();
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNodes(Role.LAYOUT).forEach(SuccessiveFaultsScenarioTest::restartNode);
    List.of("storage-3", "storage-4").forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getReplicas(0)).hasSize(2).doesNotContain(drained);

    restartNode(drained);

    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
  }

  private void assertCommitsAfterDeathInShrunkenGroup(String role) {
    startCluster(/* spareCount= */ 0);
    SimulatedNode dropped = pauseUntilDropped(role + "-0");

    dropped.resume();
    cluster.getNode(role + "-1").kill();
    cluster.getSequencer().kill();

    assertCommitsResume();
  }

  private void assertCommitsAfterDeathAndRestart(String role) {
    startCluster(/* spareCount= */ 1);

    cluster.getNode(role + "-0").losePower();
    restartNode(cluster.getNode(role + "-1"));
    cluster.getSequencer().kill();

    assertCommitsResume();
  }

  private void startCluster(int spareCount) {
    cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, spareCount));
    new ScenarioClient(cluster).commitRecord(0, 10);
  }

  private SimulatedNode pauseUntilDropped(String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    node.pause();
    cluster.waitUntil(() -> !cluster.getLayout().hasNode(nodeId), RECOVERY_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    return node;
  }

  private SimulatedNode drainStorageNode() {
    startCluster(/* spareCount= */ 2);
    SimulatedNode node = cluster.getNode("storage-0");
    cluster.pollUntil(
        "storage-0 is drained",
        () -> OnlineOperationsScenarioTest.requestDrain(cluster, node.getId()));
    return node;
  }

  private void assertSpareReplacesNextFailure() {
    cluster.runFor(Duration.ofSeconds(30));
    SimulatedNode failed = cluster.getNode("storage-1");
    failed.kill();
    cluster.waitUntil(() -> !cluster.getLayout().hasNode(failed.getId()), RECOVERY_TIMEOUT);
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);

    assertThat(cluster.getReplicas(0)).map(SimulatedNode::getId).doesNotContain("storage-0");
  }

  private void assertCommitsResume() {
    var client = new SteadyClient(cluster, Duration.ofMillis(500));
    cluster.runFor(Duration.ofSeconds(20));
    client.resetMeasurements();
    assertThat(client.getMaxGap()).isLessThan(PartitionCheck.MAX_GAP);
  }

  private static void restartNode(SimulatedNode node) {
    node.kill();
    node.start();
  }
}
