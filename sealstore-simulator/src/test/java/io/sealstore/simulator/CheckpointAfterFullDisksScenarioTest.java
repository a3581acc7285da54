package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Full disks make checkpoints urgent, which must end when their space returns. */
class CheckpointAfterFullDisksScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void startsNoCheckpointForSmallCommitsAfterSpaceHasReturned() {
    List<DiskPressure> reports = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof DiskPressure report) {
            reports.add(report);
          }
        });
    commitPut();
    cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(reports).anyMatch(report -> !report.fullNodeIds().isEmpty());
    cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
    cluster.runFor(Duration.ofSeconds(10));
    long startCount = countCheckpointStarts();

    for (int index = 0; index < 5; index++) {
      commitPut();
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(countCheckpointStarts()).isEqualTo(startCount);
  }

  private void commitPut() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(),
            writes -> writes.put(Key.of("ticket", "seat"), new byte[1])));
  }

  private long countCheckpointStarts() {
    return cluster.getNodes(Role.READER).stream()
        .mapToLong(reader -> reader.getCounter("checkpoint_starts"))
        .sum();
  }
}
