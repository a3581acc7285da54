package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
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

  /** The limit {@code damaged-replacement-disk-has-no-id}, and its remedy. */
  @Test
  void refusesUnreadableLogFileWithoutOwnerFile() {
    createUntrimmedCluster();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode node = cluster.getNode("storage-0");
    node.kill();
    makeEntriesUnreadable(node.getDirectory());
    node.getDirectory().truncateFile("owner"::equals);
    node.allowEmptyingOfDiskWithoutId();

    node.start();

    cluster.waitForBootstrapReply(BootstrapReply.State.BOOTSTRAPPED);
    assertThat(simulation.getPathCounts()).containsEntry("node_replaced_disks_without_id", 1L);
    cluster.putRecords(TABLE, RECORD_COUNT);
    checkRecords(cluster);
  }

  /** The limit {@code unreadable-new-disk-blocks-bootstrap}, and its remedy. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bootstrapsOnceDiskWithUnreadableStartRecordIsEmptied(boolean isLogUnreadable) {
    try (var sealed = new SimulatedCluster(new Simulation(1), createSpec(/* spareCount= */ 1))) {
      MessageRule replies =
          sealed.getNetwork().holdMessages(sent -> sent.message() instanceof Sealed);
      sealed.startNodes();
      sealed.runFor(Duration.ofSeconds(1));
      assertThat(replies.getHeldMessages()).isNotEmpty();
      sealed.getNodes().forEach(SimulatedNode::losePower);
      replies.dropMessages();
      SimulatedDirectory directory = sealed.getNode("storage-0").getDirectory();
      if (isLogUnreadable) {
        directory.makeSectorUnreadable(name -> name.matches("0+1-.*\\.log"));
        directory.removeFile("storage.progress"::equals);
      } else {
        directory.makeFileUnreadable("storage.progress");
      }
      sealed.getNodes().forEach(SimulatedNode::start);
      sealed.runFor(Duration.ofSeconds(10));
      assertThat(sealed.getLayout().isBootstrapped()).isFalse();

      RandomRun.scheduleBootstrapRemedy(sealed);

      sealed.waitUntilServing();
      assertThat(sealed.getSimulation().getPathCounts())
          .containsEntry("node_replaced_disks_before_bootstrap", 1L);
    }
  }
}
