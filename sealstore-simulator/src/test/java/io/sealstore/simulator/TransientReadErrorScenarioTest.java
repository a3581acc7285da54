package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of the same files fail on several replicas, and work again later without a restart. */
class TransientReadErrorScenarioTest {
  private static final Duration ERROR_DURATION = Duration.ofSeconds(20);
  private static final List<String> PROGRESS_NAMES =
      List.of("storage.progress", "storage.progress2");
  private static final int RECORD_COUNT = 20;

  private final Simulation simulation = new Simulation(1);
  private final UpgradedCluster cluster =
      new UpgradedCluster(
          simulation, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));
  private final List<SimulatedNode> replicas =
      cluster.getNodes().stream().filter(node -> node.hasRole(Role.STORAGE)).toList();

  TransientReadErrorScenarioTest() {
    cluster.createLog();
    cluster.putRecords(UpgradeScenario.TABLE, RECORD_COUNT);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversAfterErrorsOfAllProgressFiles(boolean includesLogFile) {
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode replica : replicas) {
      PROGRESS_NAMES.forEach(replica.getDirectory()::makeFileUnreadable);
      if (includesLogFile) {
        UpgradeScenario.makeEntriesUnreadable(replica.getDirectory());
      }
    }
    cluster.getNodes().forEach(SimulatedNode::start);

    checkRecoveryAfterErrors();
  }

  @Test
  void recoversAfterErrorsOfAllLogFilesAtStart() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    replicas.forEach(replica -> UpgradeScenario.makeEntriesUnreadable(replica.getDirectory()));
    cluster.getNodes().forEach(SimulatedNode::start);

    checkRecoveryAfterErrors();
  }

  @Test
  void recoversAfterErrorsOfAllLogFilesInDecidedSegment() {
    UpgradeScenario.checkRecords(cluster);
    replicas.forEach(replica -> UpgradeScenario.makeEntriesUnreadable(replica.getDirectory()));
    cluster.getNodes().stream()
        .filter(node -> node.hasRole(Role.READER))
        .forEach(reader -> {
          reader.kill();
          reader.start();
        });

    checkRecoveryAfterErrors();
  }

  @Test
  void repairsOneReplicaWhoseProgressFilesStayUnreadable() {
    SimulatedNode replica = replicas.getFirst();
    replica.kill();
    PROGRESS_NAMES.forEach(replica.getDirectory()::makeFileUnreadable);
    replica.start();

    cluster.pollUntil(() -> replica.getHealth().storage().repairedEpoch() > 1);
    UpgradeScenario.checkRecords(cluster);
  }

  @Test
  void repairsReplicaOfShrunkenStripeAfterRestartOfAllNodes() {
    SimulatedNode removed = replicas.getLast();
    removed.kill();
    cluster.pollUntil(() -> !cluster.getLayout().hasNode(removed.getId()));
    cluster.getNodes().forEach(SimulatedNode::kill);
    PROGRESS_NAMES.forEach(replicas.getFirst().getDirectory()::makeFileUnreadable);

    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(cluster.countRecords(UpgradeScenario.TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  private void checkRecoveryAfterErrors() {
    cluster.runFor(ERROR_DURATION);
    assertThat(simulation.getPathCounts()).containsKey("disk_failed_reads");
    replicas.forEach(replica -> replica.getDirectory().endReadErrors());
    cluster.runFor(ERROR_DURATION);

    assertThat(cluster.countRecords(UpgradeScenario.TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    UpgradeScenario.checkRecords(cluster);
  }
}
