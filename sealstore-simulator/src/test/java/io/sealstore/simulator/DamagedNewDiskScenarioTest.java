package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The disk of a storage node is damaged after its first start, and before the bootstrap. */
class DamagedNewDiskScenarioTest extends UpgradeScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bootstrapsDespiteUnreadableLogFile(boolean hasState) {
    createUntrimmedCluster();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode node = cluster.getNode("storage-0");
    node.kill();
    makeEntriesUnreadable(node.getDirectory());
    if (!hasState) {
      node.getDirectory().removeFile("storage.state"::equals);
      node.getDirectory().removeFile("storage.progress"::equals);
    }

    node.start();

    cluster.waitForBootstrapReply(BootstrapReply.State.BOOTSTRAPPED);
    cluster.putRecords(TABLE, RECORD_COUNT);
    checkRecords(cluster);
    assertThat(simulation.getPathCounts()).doesNotContainKey("node_replaced_failed_devices");
  }
}
