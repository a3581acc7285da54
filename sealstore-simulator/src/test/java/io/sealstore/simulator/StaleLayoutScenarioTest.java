package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.simulator.disk.SimulatedDirectory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The layout servers shrink to layout-0 and layout-1. Then layout-0 is declared lost and replaced
 * by layout-2, so its disk keeps a layout of two servers that it confirms alone.
 */
class StaleLayoutScenarioTest {
  private static final Duration WAIT_DURATION = Duration.ofSeconds(15);

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));
  private final ScenarioClient client = new ScenarioClient(cluster);

  @BeforeEach
  void shrinkGroup() {
    cluster.getNode("layout-2").kill();
    cluster.pollUntil("the group shrinks", () -> !cluster.getLayout().hasNode("layout-2"));
    client.commitRecord(0, 10);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void waitsForSpareBesideEmptyDiskOfShrunkenGroup() {
    replaceFirstServerAndStopNodes();
    cluster.getNode("layout-1").replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));

    cluster.getNodes().stream()
        .filter(node -> !node.getId().equals("layout-2"))
        .forEach(SimulatedNode::start);
    cluster.runFor(WAIT_DURATION);

    assertThat(fetchAwaitedNodeIds()).containsExactly("layout-2");
    cluster.getNode("layout-2").start();
    assertRecovery();
  }

  @Test
  void recoversEmptyDiskOfShrunkenGroupAfterDeclarationOfSpare() {
    SimulatedNode server = cluster.getNode("layout-1");
    server.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
    server.start();
    cluster.runFor(WAIT_DURATION);
    assertThat(fetchAwaitedNodeIds()).containsExactly("layout-2");

    declareLost("layout-2");

    client.commitRecord(1, 10);
  }

  @Test
  void keepsUnreadableFilesOfCurrentServers() {
    replaceFirstServerAndStopNodes();
    List<SimulatedDirectory> directories =
        List.of(
            cluster.getNode("layout-1").getDirectory(), cluster.getNode("layout-2").getDirectory());
    directories.forEach(directory -> directory.makeFileUnreadable("layout"));

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(WAIT_DURATION);
    directories.forEach(SimulatedDirectory::endReadErrors);

    assertRecovery();
  }

  private void replaceFirstServerAndStopNodes() {
    cluster.getNode("layout-0").kill();
    cluster.getNode("layout-2").start();
    declareLost("layout-0");
    client.commitRecord(1, 10);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(SimulatedNode::kill);
  }

  private void declareLost(String nodeId) {
    long epoch = cluster.getLayout().epoch();
    cluster.pollUntil(
        "the epoch ends",
        () -> {
          for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
            var _ =
                cluster
                    .getOperator()
                    .sendRequest(
                        server.getId(), id -> new DeclareLostRequest(id, epoch, List.of(nodeId)));
          }
          return cluster.getLayout().epoch() > epoch;
        });
  }

  private List<String> fetchAwaitedNodeIds() {
    return cluster.fetchStatus().map(ClusterStatus::awaitedNodeIds).orElseThrow();
  }

  private void assertRecovery() {
    cluster.pollUntil("the disks are repaired", cluster::isFullyReplicated);
    client.commitRecord(2, 10);
    new ConvergenceCheck(cluster).waitUntilConverged();
  }
}
