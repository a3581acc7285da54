package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.LogHistory.Timeline;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.OracleFailure;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** More than f disks of a stripe are old copies or declared lost. */
class RollbackScenarioTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"LAYOUT", "SEQUENCER", "READER"})
  void refusesJointRollbackThatRunningNodeHasWitnessed(Role survivingRole) {
    commitAndRollBack("storage-0", "storage-1", "storage-2");
    cluster.getNodes().stream()
        .filter(node -> !node.hasRole(survivingRole))
        .forEach(SimulatedNode::kill);
    cluster.getNodes(Role.LAYOUT).forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getNodes().forEach(SimulatedNode::start);

    assertRefusal();
  }

  @Test
  @ExpectedToFail(
      value = "joint-rollback: no process and no disk is left that has seen the commits",
      withExceptions = OracleFailure.class)
  void refusesJointRollbackAfterStopOfAllNodes() {
    commitAndRollBack("storage-0", "storage-1", "storage-2");
    cluster.getNodes().forEach(SimulatedNode::kill);

    cluster.getNodes().forEach(SimulatedNode::start);

    assertRefusal();
  }

  @Test
  void refusesDeclarationOfOnlyCurrentDiskAndRecoversWhenItAnswersLate() {
    commitAndRollBack("storage-0", "storage-1");
    cluster.getNode("storage-2").kill();
    List.of("storage-0", "storage-1").forEach(nodeId -> cluster.getNode(nodeId).start());
    declareLost("storage-2");
    assertRefusal();

    cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof Sealed && sent.senderId().equals("storage-2"))
        .setDelay(TimeUnit.MILLISECONDS.toNanos(80));
    cluster.getNode("storage-2").start();

    new ScenarioClient(cluster).commitRecord(1, 10);
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  /** The declared node compares its disk with that end when it returns. */
  @Test
  void keepsEndOfEpochWithDeclarationAfterTrim() {
    var client = new ScenarioClient(cluster);
    client.commitRecord(0, 10);
    cluster.getNodes(Role.STORAGE).forEach(SimulatedNode::kill);
    List.of("storage-0", "storage-1").forEach(nodeId -> cluster.getNode(nodeId).start());
    declareLost("storage-2");

    assertEpochEndSurvivesTrim(client);
  }

  /** The disks may have been old copies, and an original one can be mounted later. */
  @Test
  void keepsEndOfEpochWithRestartedReplicasAfterTrim() {
    var client = new ScenarioClient(cluster);
    client.commitRecord(0, 10);
    cluster.getNodes(Role.STORAGE).forEach(SimulatedNode::kill);
    cluster.getNodes(Role.STORAGE).forEach(SimulatedNode::start);

    assertEpochEndSurvivesTrim(client);
  }

  /** This cluster has no oracles, which would report the loss itself. */
  @Test
  void refusesOriginalDiskAfterJointRollbackAndTrim() {
    try (var unchecked = new UpgradedCluster(new Simulation(1), ClusterSpec.of(1, 1, 1, 0))) {
      unchecked.createLog();
      Map<SimulatedNode, SimulatedDirectory> copies = new LinkedHashMap<>();
      unchecked.getNodes().forEach(node -> copies.put(node, node.getDirectory().createCopy()));
      unchecked.putRecords("lost", 10);
      unchecked.runFor(Duration.ofSeconds(1));
      SimulatedNode replica = unchecked.getNode("storage-0");
      SimulatedDirectory originalDirectory = replica.getDirectory();
      copies.forEach(SimulatedNode::replaceDirectory);
      unchecked.getNodes().forEach(SimulatedNode::start);
      unchecked.putRecords("later", 20);
      unchecked.advanceEpoch();
      unchecked.putRecords("later", 20);
      unchecked.trimLog(30);
      unchecked.advanceEpoch();

      replica.replaceDirectory(originalDirectory);
      replica.start();

      assertThatThrownBy(() -> unchecked.runFor(Duration.ofSeconds(5)))
          .hasStackTraceContaining("acknowledged commits are lost");
    }
  }

  private void assertEpochEndSurvivesTrim(ScenarioClient client) {
    cluster.pollUntil("the epoch ends", () -> cluster.getLayout().epoch() > 1);
    long endOffset = cluster.getLogOracle().getLayout(2).startOffset();
    client.commitRecord(1, 10);
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    cluster.pollUntil(
        "the log is trimmed",
        () -> cluster.getNode("storage-0").getHealth().storage().trimOffset() > endOffset);
    cluster.getSequencer().kill();
    cluster.pollUntil("the layout is trimmed", () -> cluster.getLayout().trimOffset() > endOffset);

    assertThat(cluster.getLayout().history().timelines())
        .filteredOn(timeline -> timeline.firstEpoch() == 2)
        .extracting(Timeline::startOffset)
        .containsExactly(endOffset);
    cluster.getNodes().forEach(SimulatedNode::start);
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  private void declareLost(String nodeId) {
    cluster.runFor(Duration.ofSeconds(1));
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      var _ =
          cluster
              .getOperator()
              .sendRequest(server.getId(), id -> new DeclareLostRequest(id, 1, List.of(nodeId)));
    }
  }

  private void commitAndRollBack(String... nodeIds) {
    Map<SimulatedNode, SimulatedDirectory> copies = new LinkedHashMap<>();
    for (String nodeId : nodeIds) {
      copies.put(cluster.getNode(nodeId), cluster.getNode(nodeId).getDirectory().createCopy());
    }
    new ScenarioClient(cluster).commitRecord(0, 10);
    cluster.runFor(Duration.ofSeconds(1));
    copies.forEach(SimulatedNode::replaceDirectory);
  }

  private void assertRefusal() {
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getLayout().epoch()).isOne();
    assertThat(cluster.fetchStatus().orElseThrow().problems().getFirst().cause())
        .contains("No replica holds the released offset");
  }
}
