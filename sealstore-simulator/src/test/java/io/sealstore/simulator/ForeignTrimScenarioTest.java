package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Rule 16: no trim outlives a rollback. The cluster has no oracles, which would report the loss.
 */
@SuppressWarnings("NullAway.Init")
class ForeignTrimScenarioTest {
  private static final int RECORD_COUNT = 5;

  private final Simulation simulation = new Simulation(/* seed= */ 1);

  @AutoClose
  private final UpgradedCluster cluster =
      new UpgradedCluster(
          simulation, ClusterSpec.of(1, 1, 1, 1).withSettings(NodeSettings.DEFAULT));

  private final Map<SimulatedNode, SimulatedDirectory> copies = new LinkedHashMap<>();
  private SimulatedNode spare;

  @BeforeEach
  void copyDisksOfMembers() {
    cluster.createLog();
    cluster.putRecords("copied", RECORD_COUNT);
    cluster.runFor(Duration.ofSeconds(1));
    spare =
        cluster.getNodes().stream()
            .filter(node -> node.hasRole(Role.STORAGE))
            .filter(node -> !cluster.getLayout().stripes().getFirst().hasNode(node.getId()))
            .findFirst()
            .orElseThrow();
    cluster.getNodes().stream()
        .filter(node -> !node.equals(spare))
        .forEach(node -> copies.put(node, node.getDirectory().createCopy()));
  }

  /** The spare's trim is of the copies' timeline, of an epoch that repeats, or of a later one. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "3, 0", "0, 60", "1, 60", "3, 60"})
  void keepsLogBesideSpareOfLostHistory(int lostRestartCount, int recordCountBeforeSpare) {
    IntStream.range(0, lostRestartCount).forEach(_ -> restartNodes(cluster.getNodes()));
    cluster.putRecords("lost", 20);
    cluster.trimLog(/* minTrimOffset= */ 20);
    spare.expectFailure(IncompatibleDiskException.class);
    cluster.getNodes().stream()
        .filter(node -> node.hasRole(Role.READER))
        .forEach(reader -> reader.expectFailure(IllegalStateException.class));

    spare.kill();
    copies.forEach(SimulatedNode::replaceDirectory);
    restartNodes(recordCountBeforeSpare == 0 ? cluster.getNodes() : copies.keySet());
    cluster.putRecords("later", recordCountBeforeSpare);
    spare.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertLogIsComplete();
  }

  @Test
  void ignoresTrimsOfReaderOfLostHistory() {
    List<Trim> trims = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof Trim trim) {
            trims.add(trim);
          }
        });
    spare.kill();
    cluster.putRecords("lost", 20);
    cluster.trimLog(/* minTrimOffset= */ 20);
    List<Trim> lostTrims = List.copyOf(trims);
    copies.forEach(SimulatedNode::replaceDirectory);
    restartNodes(copies.keySet());
    cluster.putRecords("later", 60);

    var sender = new Operator(simulation, cluster.getNetwork().addHost("former-reader"));
    copies.keySet().stream()
        .filter(node -> node.hasRole(Role.STORAGE) || node.hasRole(Role.SEQUENCER))
        .forEach(node -> lostTrims.forEach(trim -> sender.sendRequest(node.getId(), _ -> trim)));
    cluster.runFor(Duration.ofSeconds(2));

    assertLogIsComplete();
  }

  @Test
  void refusesOriginalDiskWhoseEpochNumberWasReused() {
    spare.kill();
    cluster.advanceEpoch();
    cluster.putRecords("lost", 3);
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode replica =
        cluster.getNode(cluster.getLayout().stripes().getFirst().getNodeIds().getFirst());
    SimulatedDirectory originalDirectory = replica.getDirectory();
    copies.forEach(SimulatedNode::replaceDirectory);
    restartNodes(copies.keySet());
    cluster.putRecords("later", 20);

    replica.replaceDirectory(originalDirectory);
    replica.start();

    assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(5)))
        .hasStackTraceContaining("acknowledged commits are lost");
  }

  private void assertLogIsComplete() {
    restartNodes(copies.keySet().stream().filter(node -> node.hasRole(Role.READER)).toList());
    assertThat(copies.keySet()).allMatch(node -> node.getHealth().storage().trimOffset() <= 1);
    assertThat(cluster.countRecords("copied", RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  private void restartNodes(Collection<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.forgetLayout();
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
  }
}
