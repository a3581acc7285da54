package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster is created anew from the same file, and a disk or process of its former log returns.
 */
class FormerLogScenarioTest {
  private static final Key NEW_KEY = Key.of("new", "record");
  private static final Key FORMER_KEY = Key.of(FormerLogs.TABLE, "record-0");

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Simulation(1), ClusterSpec.of(1, 1, 1, /* spareCount= */ 1));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage-0", "storage-3", "layout-0", "layout-3"})
  void refusesFormerDisk(String nodeId) {
    FormerLogs.runFormerLog(cluster, List.of());
    startNewLog();

    mountFormerDisk(nodeId, "");

    checkNewLog();
    assertThat(countPath("node_refused_former_disks")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"owner", "owner.copy"})
  void refusesFormerDiskWithDamagedOwnerFile(String fileName) {
    FormerLogs.runFormerLog(cluster, List.of());
    startNewLog();

    mountFormerDisk("storage-3", fileName);

    checkNewLog();
    assertThat(countPath("node_refused_former_disks")).isEqualTo(1);
  }

  @Test
  void refusesFormerDiskWithoutOwnerFiles() {
    FormerLogs.runFormerLog(cluster, List.of());
    startNewLog();
    SimulatedNode node = cluster.getNode("storage-3");
    node.replaceDirectory(node.copyFormerDirectory().orElseThrow());
    node.getDirectory().removeFile("owner"::equals);
    node.getDirectory().removeFile("owner.copy"::equals);

    node.start();

    checkNewLog();
    assertThat(countPath("node_refused_former_disks")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reader-0", "gateway-0", "sequencer-0"})
  void restartsProcessThatWasPaused(String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    FormerLogs.runFormerLog(cluster, List.of(node));
    startNewLog();

    node.resume();

    checkNewLog();
    assertThat(countPath("node_left_former_logs")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reader-0", "gateway-0", "sequencer-0"})
  void bootstrapsBesideRunningProcess(String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    FormerLogs.runFormerLog(cluster, List.of(node));
    node.resume();

    startNewLog();

    checkNewLog();
  }

  /** It cannot learn that its log has ended, and still reaches the other roles. */
  @ParameterizedTest
  @ValueSource(strings = {"reader-0", "gateway-0"})
  void ignoresProcessThatReachesNoLayoutServer(String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    FormerLogs.runFormerLog(cluster, List.of(node));
    startNewLog();
    var _ =
        cluster
            .getNetwork()
            .blockLinks(cluster.getSpec().topology().getNodeIds(Role.LAYOUT), List.of(nodeId));

    node.resume();

    checkNewLog();
    assertThat(node.hasFormerLog()).isTrue();
  }

  @Test
  void refusesBootstrapWithFormerDiskOfSpare() {
    FormerLogs.runFormerLog(cluster, List.of());
    mountFormerDisk("storage-3", "");
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.pollUntil(
        "the bootstrap is refused",
        () ->
            cluster
                .getOperator()
                .fetchReply("layout-0", BootstrapRequest::new, BootstrapReply.class)
                .filter(reply -> reply.state() == BootstrapReply.State.REFUSED)
                .filter(reply -> reply.detail().contains("storage-3"))
                .isPresent());

    assertThat(cluster.getLayout().isBootstrapped()).isFalse();
    cluster.getNode("storage-3").replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
    startNewLog();
    checkNewLog();
  }

  @Test
  void rejoinsAfterLossOfAllOwnerFiles() {
    startNewLog();
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.getDirectory().removeFile("owner"::equals);
      node.getDirectory().removeFile("owner.copy"::equals);
    }
    // As at an upgrade, these must write the files before they can vote.
    cluster.getNodes(Role.LAYOUT).forEach(node -> node.getDirectory().limitFreeBytes(0));

    cluster.getNodes().forEach(SimulatedNode::start);

    checkNewLog();
    assertThat(cluster.getNode("storage-0").getDirectory().listFiles())
        .contains("owner", "owner.copy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"layout-0", "reader-0"})
  void refusesDirectoryOfNodeWithOtherRole(String nodeId) {
    startNewLog();
    SimulatedNode node = cluster.getNode(nodeId);

    node.mountForeignDirectory(cluster.getNode("storage-0").getDirectory().createCopy());
    node.start();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(node.findMember()).isNull();
    assertThat(node.getDirectory().listFiles()).doesNotContain("layout");
  }

  private void startNewLog() {
    cluster.startNodes();
    cluster.pollUntil("the log exists", () -> cluster.getLayout().isBootstrapped());
    FormerLogs.putRecord(cluster, cluster.connectClient().getApi(), NEW_KEY);
  }

  private void mountFormerDisk(String nodeId, String damagedFileName) {
    SimulatedNode node = cluster.getNode(nodeId);
    node.replaceDirectory(node.copyFormerDirectory().orElseThrow());
    node.getDirectory().flipBit(damagedFileName::equals);
    node.start();
  }

  private boolean hasRecord(AsyncSealstoreClient client, Key key) {
    return cluster
        .waitForResult(
            client.runReadOnly(transaction -> transaction.get(key).thenApply(Optional::isPresent)))
        .value();
  }

  private long countPath(String name) {
    return cluster.getSimulation().getPathCounts().getOrDefault(name, 0L);
  }

  /** Reads through both gateways, and again from a restarted reader, which needs the whole log. */
  private void checkNewLog() {
    cluster.runFor(Duration.ofSeconds(5));
    for (int round = 0; round < 4; round++) {
      AsyncSealstoreClient client = cluster.connectClient().getApi();
      assertThat(hasRecord(client, NEW_KEY)).isTrue();
      assertThat(hasRecord(client, FORMER_KEY)).isFalse();
      if (round == 1) {
        cluster.getNode("reader-1").kill();
        cluster.getNode("reader-1").start();
      }
    }
    assertThat(cluster.getNodes(Role.STORAGE))
        .allMatch(node -> node.getHealth().storage().trimOffset() < 20);
  }
}
