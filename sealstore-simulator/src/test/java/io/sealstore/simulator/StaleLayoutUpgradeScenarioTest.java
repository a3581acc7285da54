package io.sealstore.simulator;

import static io.sealstore.simulator.UpgradeScenarioTest.hasOpenedDisk;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** At an upgrade, f+1 servers each confirm two layouts that share no server's disk. */
class StaleLayoutUpgradeScenarioTest {
  private static final String TABLE = "current";
  private static final int RECORD_COUNT = 20;
  private static final List<String> STALE_SERVER_IDS = List.of("layout-0", "layout-1", "layout-2");
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(20);

  private final Simulation simulation = new Simulation(1);
  private UpgradedCluster cluster =
      new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, /* spareCount= */ 1));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** Without its sequencers, the current layout has not run since the upgrade, like a stale one. */
  @Test
  void ignoresTwoFormerLayoutServersBeforeFirstRecovery() throws IOException {
    cluster.close();
    cluster = new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, /* spareCount= */ 2));
    cluster.createLog();
    while (cluster.getLayout().epoch() < 9) {
      cluster.advanceEpoch();
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.convertToVersion2();
    Map<SimulatedNode, SimulatedDirectory> formerDirectories = new LinkedHashMap<>();
    Stream.of("layout-0", "layout-1")
        .map(cluster::getNode)
        .forEach(node -> formerDirectories.put(node, node.getDirectory().createCopy()));
    cluster.createLog();
    for (SimulatedNode node : formerDirectories.keySet()) {
      node.kill();
      cluster.runFor(SETTLING_DURATION);
    }
    cluster.convertToVersion2();
    Stream.of("layout-2", "layout-3", "layout-4")
        .map(cluster::getNode)
        .forEach(SimulatedNode::start);

    formerDirectories.forEach((node, directory) -> {
      node.replaceDirectory(directory);
      node.start();
      cluster.runFor(Duration.ofSeconds(2));
    });

    assertThat(formerDirectories.keySet()).noneMatch(UpgradeScenarioTest::hasOpenedDisk);
  }

  @Test
  void admitsCurrentServersAfterStaleOnesOfFullGroup() throws IOException {
    startStaleServersFirst(/* restartsReplicas= */ false);

    assertThat(hasOpenedDisk(cluster.getNode("layout-3"))).isTrue();
    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-upgrade-stale-layout-blocks-current-members.md",
      withExceptions = AssertionError.class)
  void admitsCurrentServersAfterStaleOnesThatShareNoReplica() throws IOException {
    startStaleServersFirst(/* restartsReplicas= */ true);

    assertThat(hasOpenedDisk(cluster.getNode("layout-3"))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesAfterStaleServersOfFullGroupAreEmptied(boolean restartsReplicas) throws IOException {
    startStaleServersFirst(restartsReplicas);
    cluster.getNodes().forEach(SimulatedNode::kill);

    STALE_SERVER_IDS.forEach(
        nodeId -> cluster.getNode(nodeId).replaceDirectory(new SimulatedDirectory(simulation)));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  /** The servers of epoch 1 return with its layout, and their successors answer one at a time. */
  private void startStaleServersFirst(boolean restartsReplicas) throws IOException {
    cluster.close();
    cluster = new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, /* spareCount= */ 3));
    cluster.createLog();
    List<SimulatedNode> staleServers = STALE_SERVER_IDS.stream().map(cluster::getNode).toList();
    List<SimulatedDirectory> directories =
        staleServers.stream().map(server -> server.getDirectory().createCopy()).toList();
    for (int index = 0; index < staleServers.size(); index++) {
      SimulatedNode server = staleServers.get(index);
      server.replaceDirectory(directories.get(index));
      cluster.pollUntil(() -> !cluster.getLayout().hasNode(server.getId()));
      cluster.runFor(Duration.ofSeconds(1));
    }
    if (restartsReplicas) {
      for (String nodeId : cluster.getLayout().stripes().getFirst().getNodeIds()) {
        cluster.getNode(nodeId).kill();
        cluster.getNode(nodeId).start();
      }
      cluster.runFor(SETTLING_DURATION);
    }
    cluster.putRecords(TABLE, RECORD_COUNT);
    cluster.convertToVersion2();
    staleServers.forEach(SimulatedNode::start);
    for (String nodeId : List.of("layout-3", "layout-4")) {
      cluster.getNode(nodeId).start();
      cluster.runFor(Duration.ofSeconds(2));
      cluster.getNode(nodeId).kill();
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
  }
}
