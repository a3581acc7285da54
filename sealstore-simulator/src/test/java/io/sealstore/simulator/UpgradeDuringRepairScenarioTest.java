package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The cluster is upgraded while only storage-0 and the replaced storage-1 have its entries. */
class UpgradeDuringRepairScenarioTest {
  private static final String TABLE = "current";
  private static final int RECORD_COUNT = 20;

  private final Simulation simulation = new Simulation(1);

  @AutoClose
  private final UpgradedCluster cluster =
      new UpgradedCluster(
          simulation,
          ClusterSpec.of(1, 1, 1, /* spareCount= */ 1).withSettings(NodeSettings.DEFAULT));

  @Test
  void keepsRecordsIfReplicaStartsWithFormerDisk() throws IOException {
    SimulatedDirectory formerDirectory = createFormerDirectory();
    stopAfterReplacing("storage-1");

    checkRecordsAfterStartWith(formerDirectory);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-former-disk-admitted-during-repair.md",
      withExceptions = AssertionFailedError.class)
  void keepsRecordsIfReplacedReplicaStartsWithFormerDisk() throws IOException {
    SimulatedDirectory formerDirectory = createFormerDirectory();
    stopAfterReplacing("storage-1", "storage-0");

    checkRecordsAfterStartWith(formerDirectory);
  }

  @Test
  void admitsReplacedReplicaThatHasOnlyCopies() throws IOException {
    stopAfterReplacing("storage-1", "storage-0");

    cluster.getNodes().stream()
        .filter(node -> !node.getId().equals("storage-1"))
        .forEach(SimulatedNode::start);

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  private SimulatedDirectory createFormerDirectory() throws IOException {
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, RECORD_COUNT);
    cluster.convertToVersion2();
    return cluster.getNode("storage-0").getDirectory().createCopy();
  }

  private void stopAfterReplacing(String... nodeIds) throws IOException {
    cluster.createLog();
    Set<String> laggingIds = Set.of("storage-2", "storage-3");
    MessageRule entries =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                laggingIds.contains(sent.receiverId())
                    && (sent.message() instanceof Write
                        || sent.message() instanceof StoredEntries));
    cluster.putRecords(TABLE, RECORD_COUNT);
    cluster.runFor(Duration.ofMillis(200));
    for (String nodeId : nodeIds) {
      cluster.getNode(nodeId).kill();
      cluster.pollUntil(() -> !cluster.getLayout().hasNode(nodeId));
      cluster.runFor(Duration.ofSeconds(1));
    }
    cluster.convertToVersion2();
    entries.dropMessages();
  }

  /** The slower disk of storage-1 lets storage-0 finish its comparison first. */
  private void checkRecordsAfterStartWith(SimulatedDirectory directory) {
    SimulatedNode node = cluster.getNode("storage-0");
    node.replaceDirectory(directory);
    cluster.getNode("storage-1").setDiskLatency(Duration.ofMillis(50).toNanos());
    cluster.getNodes().forEach(other -> other.expectFailure(IncompatibleDiskException.class));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    node.replaceDirectory(new SimulatedDirectory(simulation));
    node.start();

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    assertThat(cluster.countRecords(FormerLogs.TABLE, RECORD_COUNT)).isZero();
  }
}
