package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.LogReport;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of the current log keeps running while layout nodes answer from a former log. */
class LogConflictScenarioTest {
  private static final Duration ANSWER_DURATION = Duration.ofMillis(400);

  @Test
  void keepsNodeThatMeetsTwoFormerDisksOneAfterAnother() {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 0)) {
      SimulatedNode storageNode = cluster.getNode("storage-0");
      Member member = storageNode.findMember();

      for (String nodeId : List.of("layout-0", "layout-1")) {
        SimulatedNode node = cluster.getNode(nodeId);
        // The blocked links delay the refusal of the disk until the storage node has an answer.
        Runnable repair =
            cluster
                .getNetwork()
                .blockLinks(cluster.getSpec().topology().getNodeIds(Role.LAYOUT), List.of(nodeId));
        mountFormerDisk(node);
        cluster.runFor(ANSWER_DURATION);
        assertThat(node.hasFormerLog()).isTrue();
        node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
        repair.run();
        node.start();
        cluster.pollUntil("the disk is repaired", cluster::isFullyReplicated);
      }

      assertThat(storageNode.findMember()).isEqualTo(member);
    }
  }

  @Test
  void keepsRestartedNodeThatFirstHearsTwoSparesWithFormerDisks() {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 2)) {
      mountFormerDisksOnReplacedServers(cluster);
      SimulatedNode storageNode = cluster.getNode("storage-0");
      storageNode.kill();
      Runnable repair =
          cluster
              .getNetwork()
              .blockLinks(cluster.getLayout().layoutServers().getNodeIds(), List.of("storage-0"));

      storageNode.start();
      Member member = storageNode.findMember();
      cluster.runFor(ANSWER_DURATION);
      repair.run();

      cluster.pollUntil("the cluster is repaired", cluster::isFullyReplicated);
      assertThat(storageNode.findMember()).isEqualTo(member);
    }
  }

  @Test
  void keepsEmptyLayoutNodeThatFirstHearsSpareWithFormerDisk() {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 2)) {
      SimulatedNode layoutNode = cluster.getNode("layout-4");
      var emptyDirectory = new SimulatedDirectory(cluster.getSimulation());
      layoutNode.replaceDirectory(emptyDirectory);
      List<String> serverIds = cluster.getLayout().layoutServers().getNodeIds();
      Runnable repair = cluster.getNetwork().blockLinks(serverIds, List.of("layout-3", "layout-4"));

      mountFormerDisk(cluster.getNode("layout-3"));
      layoutNode.start();
      cluster.runFor(ANSWER_DURATION);
      repair.run();
      cluster.runFor(Duration.ofSeconds(5));

      // The simulated operator replaces the directory of a node that has exited.
      assertThat(layoutNode.getDirectory()).isSameAs(emptyDirectory);
      assertThat(layoutNode.getHealth().layout().storedEpoch())
          .isEqualTo(cluster.getLayout().epoch());
    }
  }

  /** The two nodes are servers of the former layout, and spares that the current servers await. */
  @Test
  void recoversAfterEmptyNodeHasJoinedFormerDisk() {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 2)) {
      mountFormerDisksOnReplacedServers(cluster);
      cluster.getNodes().forEach(SimulatedNode::kill);
      SimulatedNode emptyNode = cluster.getNode("layout-1");
      emptyNode.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
      cluster.getNode("layout-0").start();
      emptyNode.start();
      cluster.runFor(ANSWER_DURATION);
      assertThat(emptyNode.hasFormerLog()).isTrue();

      cluster.getNodes().forEach(SimulatedNode::start);

      cluster.pollUntil("the cluster recovers", cluster::isFullyReplicated);
    }
  }

  @Test
  void keepsEmptyNodeThatFirstHearsSpareWithFormerDisk() {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 1)) {
      SimulatedNode storageNode = cluster.getNode("storage-3");
      storageNode.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
      List<String> serverIds = cluster.getLayout().layoutServers().getNodeIds();
      Runnable repair =
          cluster.getNetwork().blockLinks(serverIds, List.of("layout-3", "storage-3"));
      mountFormerDisk(cluster.getNode("layout-3"));

      storageNode.start();
      Member member = storageNode.findMember();
      cluster.runFor(ANSWER_DURATION);
      repair.run();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(storageNode.findMember()).isEqualTo(member);
    }
  }

  /** They were two of the former log's three servers, so that log seems to have a quorum. */
  @Test
  void refusesFormerDisksOfTwoSpares() {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 2)) {
      mountFormerDisksOnReplacedServers(cluster);

      cluster.runFor(Duration.ofSeconds(5));

      assertThat(cluster.getNodes()).noneMatch(SimulatedNode::hasFormerLog);
      assertThat(cluster.isFullyReplicated()).isTrue();
    }
  }

  @Test
  void keepsRestartedServerBesideMajorityOfFormerDisks() {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 4)) {
      List<String> spareIds = List.of("layout-3", "layout-4", "layout-5", "layout-6");
      // Without answers they keep running, as if they were the former log's servers.
      var _ =
          cluster
              .getNetwork()
              .holdMessages(sent ->
                  sent.message() instanceof LogReport && spareIds.contains(sent.receiverId()));
      spareIds.forEach(nodeId -> mountFormerDisk(cluster.getNode(nodeId)));
      SimulatedNode server = cluster.getNode("layout-0");

      server.kill();
      server.start();
      Member member = server.findMember();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(server.findMember()).isEqualTo(member);
    }
  }

  /** The current log has only half of the layout nodes, so the former ones keep running. */
  @ParameterizedTest
  @ValueSource(strings = {"gateway-0", "reader-0"})
  void leavesFormerLayoutNodesThatAnswerFirst(String nodeId) {
    try (SimulatedCluster cluster = startAfterFormerLog(/* spareCount= */ 3)) {
      cluster.getNode("layout-5").kill();
      mountFormerDisksOnReplacedServers(cluster);
      List<String> serverIds = cluster.getLayout().layoutServers().getNodeIds();
      SimulatedNode node = cluster.getNode(nodeId);
      node.kill();
      MessageRule delay =
          cluster
              .getNetwork()
              .holdMessages(
                  sent -> serverIds.contains(sent.senderId()) && sent.receiverId().equals(nodeId));
      node.start();
      cluster.runFor(ANSWER_DURATION);
      assertThat(node.hasFormerLog()).isTrue();

      delay.releaseMessages();
      cluster.waitUntil(() -> !node.hasFormerLog(), Duration.ofSeconds(5));
      Runnable repair = cluster.getNetwork().blockLinks(serverIds, List.of(nodeId));
      cluster.runFor(Duration.ofSeconds(5));
      assertThat(node.hasFormerLog()).isFalse();
      repair.run();

      cluster.pollUntil(
          "the node is in the current log",
          () ->
              cluster.fetchStatus().stream()
                  .flatMap(status -> status.nodes().stream())
                  .anyMatch(status -> status.isUp() && status.member().equals(node.findMember())));
      assertThat(cluster.getNode("layout-0").hasFormerLog()).isTrue();
    }
  }

  private static void mountFormerDisksOnReplacedServers(SimulatedCluster cluster) {
    List<String> spareIds = List.of("layout-0", "layout-1");
    for (String nodeId : spareIds) {
      cluster.getNode(nodeId).kill();
      cluster.pollUntil(
          "the layout server is replaced",
          () ->
              !cluster.getLayout().layoutServers().hasNode(nodeId) && cluster.isFullyReplicated());
    }
    spareIds.forEach(nodeId -> mountFormerDisk(cluster.getNode(nodeId)));
  }

  private static SimulatedCluster startAfterFormerLog(int spareCount) {
    var cluster = new SimulatedCluster(new Simulation(1), ClusterSpec.of(1, 1, 1, spareCount));
    FormerLogs.runFormerLog(cluster, List.of());
    cluster.startNodes();
    cluster.waitUntilServing();
    return cluster;
  }

  private static void mountFormerDisk(SimulatedNode node) {
    node.replaceDirectory(node.copyFormerDirectory().orElseThrow());
    node.start();
  }
}
