package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * After a restart of all nodes, the readers ask for files before one stripe has opened its disks.
 */
class LateStripeScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 2, 1, 0));

  @Test
  void loadsSoonAfterDisksAreOpen() {
    var client = new ScenarioClient(cluster);
    IntStream.range(0, 200).forEach(index -> client.commitRecord(index, 300));
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    List<SimulatedNode> lateReplicas = cluster.getReplicas(1);
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(readers.getFirst().getId(), CheckpointRequest::new);
    cluster.pollUntil(
        "the log is trimmed",
        () -> lateReplicas.getFirst().getMetric("storage_trim_offset") > offset);
    assertThat(lateReplicas.getFirst().getMetric("storage_file_bytes")).isPositive();

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    lateReplicas.forEach(
        replica -> replica.delayDiskQueue(Disk.Queue.STORAGE_STATE, Duration.ofMillis(1500)));
    cluster.runFor(Duration.ofMillis(1400));
    assertThat(lateReplicas).noneMatch(node -> node.getHealth().storage().isStorageReady());
    lateReplicas.forEach(
        replica -> replica.delayDiskQueue(Disk.Queue.STORAGE_STATE, Duration.ZERO));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(readers).allMatch(node -> node.getHealth().reader().isLoaded());
  }
}
