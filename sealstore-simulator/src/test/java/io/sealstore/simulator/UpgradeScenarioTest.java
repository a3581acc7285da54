package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.disk.UnreadableFileException;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.server.upgrade.AdoptionPlan;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The data directories of one log lack its id, and are adopted. */
class UpgradeScenarioTest extends UpgradeScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesDirectoriesUntilTheyAreAdopted(boolean hasOwnerFiles) throws IOException {
    runCurrentLog();
    convertDirectories(hasOwnerFiles);

    cluster.getNodes().forEach(node -> node.expectFailure(IncompatibleDiskException.class));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(Stream.of("layout-0", "layout-3", "storage-0").map(cluster::getNode))
        .noneMatch(UpgradeScenario::hasOpenedDisk);
    long logId = cluster.adoptDirectories();
    checkRecords(cluster);
    assertThat(cluster.getLayout().logId()).isEqualTo(logId).isLessThan(LogIds.LEGACY);
  }

  @Test
  void readsWithLogIdThatWasStoredBeforeAdoption() throws IOException {
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.adoptDirectories();
    checkRecords(cluster);

    var read =
        cluster
            .connectClient()
            .createClientForLog(LogIds.LEGACY)
            .runReadOnly(TransactionOptions.DEFAULT, tx -> tx.get(Key.of(TABLE, "absent")));

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  @Test
  void upgradesDirectoriesWhoseQuotasAreUsedUp() throws IOException {
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.getNodes().forEach(node -> node.getDirectory().setQuota(0));

    cluster.adoptDirectories();

    checkRecords(cluster);
  }

  /** The two layouts share only layout-1, which does not return. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesAfterStaleServerOfShrunkenGroupStartsFirst(boolean startsReplicasFirst)
      throws IOException {
    replaceCluster(createSpec(/* spareCount= */ 0));
    cluster.createLog();
    SimulatedNode currentServer = cluster.getNode("layout-2");
    removeMember("layout-2");
    cluster.getNode("layout-0").kill();
    currentServer.start();
    cluster.declareLost("layout-0");
    cluster.putRecords(TABLE, RECORD_COUNT);
    cluster.convertToVersion2();
    cluster.adoptDirectories("layout-1");
    cluster.getNode("layout-0").start();
    if (startsReplicasFirst) {
      Stream.of("storage-0", "storage-1", "storage-2")
          .map(cluster::getNode)
          .forEach(SimulatedNode::start);
    }
    cluster.runFor(Duration.ofSeconds(2));

    // It then hears of the stale layout before it has read its own.
    currentServer.setDiskLatency(Duration.ofMillis(50).toNanos());
    startNodesExcept("layout-1");

    cluster.pollUntil(() -> hasOpenedDisk(currentServer));
    cluster.declareLost("layout-1");
    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  /** The servers of epoch 1 return with its layout, and their successors answer one at a time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesAfterStaleServersOfFullGroupStartFirst(boolean restartsReplicas) throws IOException {
    replaceCluster(createSpec(/* spareCount= */ 3));
    cluster.createLog();
    List<SimulatedNode> staleServers =
        Stream.of("layout-0", "layout-1", "layout-2").map(cluster::getNode).toList();
    List<SimulatedDirectory> directories =
        staleServers.stream().map(server -> server.getDirectory().createCopy()).toList();
    for (int index = 0; index < staleServers.size(); index++) {
      staleServers.get(index).replaceDirectory(directories.get(index));
      removeMember(staleServers.get(index).getId());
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
    cluster.adoptDirectories();

    staleServers.forEach(SimulatedNode::start);
    for (String nodeId : List.of("layout-3", "layout-4")) {
      cluster.getNode(nodeId).start();
      cluster.runFor(Duration.ofSeconds(2));
      cluster.getNode(nodeId).kill();
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.getNodes()).allMatch(UpgradeScenario::hasOpenedDisk);
    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  /** The only gateway in use stages at one stripe, so the other has only empty entries. */
  @Test
  void adoptsFormerMemberWithEmptyEntriesWhileReplicaIsLost() throws IOException {
    createStagingCluster(/* spareCount= */ 0);
    runCurrentLog();
    List<Group> stripes = cluster.getLayout().stripes();
    List<String> formerIds = stripes.stream().map(stripe -> stripe.getNodeIds().get(0)).toList();
    String[] lostIds =
        stripes.stream().map(stripe -> stripe.getNodeIds().get(1)).toArray(String[]::new);
    formerIds.forEach(nodeId -> cluster.getNode(nodeId).kill());
    formerIds.forEach(this::removeMember);
    cluster.convertToVersion2();

    cluster.adoptDirectories(lostIds);
    startNodesExcept(lostIds);

    cluster.pollUntil(() -> formerIds.stream().allMatch(id -> hasOpenedDisk(cluster.getNode(id))));
  }

  @Test
  void adoptsFormerMemberWithTrimmedEntriesWhileReplicaIsLost() throws IOException {
    runCurrentLog();
    removeMember("storage-0");
    cluster.trimLog(RECORD_COUNT + 1);
    cluster.convertToVersion2();

    cluster.adoptDirectories("storage-1");
    startNodesExcept("storage-1");

    cluster.pollUntil(() -> hasOpenedDisk(cluster.getNode("storage-0")));
  }

  @Test
  void adoptsFormerMemberThatReturnsAfterUpgrade() throws IOException {
    runCurrentLog();
    removeMember("storage-0");
    cluster.convertToVersion2();
    long logId = cluster.adoptDirectories("storage-0");
    startNodesExcept("storage-0");
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.adoptDirectories()).isEqualTo(logId);

    checkRecords(cluster);
    cluster.pollUntil(() -> hasOpenedDisk(cluster.getNode("storage-0")));
  }

  @Test
  void adoptsReplacedReplicaThatHasOnlyCopies() throws IOException {
    createUntrimmedCluster();
    stopDuringRepair("storage-1", "storage-0");

    cluster.adoptDirectories("storage-1");
    startNodesExcept("storage-1");

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void returnsLogIdToDirectoryWithoutOwnerFilesAndState() throws IOException {
    runCurrentLog();
    long logId = cluster.getLayout().logId();
    cluster.getNodes().forEach(SimulatedNode::kill);
    removeLogId(cluster.getNode("storage-0").getDirectory());

    assertThat(cluster.adoptDirectories()).isEqualTo(logId);

    checkRecords(cluster);
  }

  @ParameterizedTest
  @CsvSource({
    "layout-0, layout, 20",
    "storage-0, storage.state, 20",
    "storage-0, storage.state, 0"
  })
  void servesDespiteUnreadableStateFile(String nodeId, String fileName, int recordCount)
      throws IOException {
    createUntrimmedCluster();
    cluster.createLog();
    cluster.putRecords(TABLE, recordCount);
    cluster.convertToVersion2();
    cluster.adoptDirectories();
    cluster.getNode(nodeId).getDirectory().makeFileUnreadable(fileName);

    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(recordCount);
    cluster.putRecords(TABLE, 1);
  }

  @Test
  void servesDespiteBothUnreadableFilesOfOneHost() throws IOException {
    createClusterOfThreeHosts();
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.adoptDirectories();

    List.of("layout", "storage.state")
        .forEach(cluster.getNode("node-0").getDirectory()::makeFileUnreadable);

    checkRecords(cluster);
  }

  /** The error may be transient and affect other nodes too, so only the operator deletes it. */
  @ParameterizedTest
  @CsvSource({
    "layout-0, layout, 20",
    "storage-0, storage.state, 20",
    "storage-0, storage.state, 0"
  })
  void adoptsAfterOperatorHasDeletedUnreadableFile(String nodeId, String fileName, int recordCount)
      throws IOException {
    createUntrimmedCluster();
    cluster.createLog();
    cluster.putRecords(TABLE, recordCount);
    cluster.convertToVersion2();
    SimulatedDirectory directory = cluster.getNode(nodeId).getDirectory();
    directory.makeFileUnreadable(fileName);
    assertThatThrownBy(cluster::adoptDirectories)
        .isInstanceOf(UnreadableFileException.class)
        .hasMessageContaining("file=" + fileName);
    assertThat(directory.listFiles()).contains(fileName).doesNotContain("owner");

    directory.deleteFile(fileName);
    cluster.adoptDirectories();
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(recordCount);
    cluster.putRecords(TABLE, 1);
  }

  @ParameterizedTest
  @CsvSource({"layout-0, layout-1, layout", "storage-0, storage-1, storage.state"})
  void keepsFilesThatAreUnreadableOnTwoMembers(String nodeId, String otherId, String fileName)
      throws IOException {
    createUntrimmedCluster();
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.adoptDirectories();
    List<SimulatedDirectory> directories =
        Stream.of(nodeId, otherId).map(id -> cluster.getNode(id).getDirectory()).toList();
    directories.forEach(directory -> directory.makeFileUnreadable(fileName));

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(directories).allMatch(directory -> directory.listFiles().contains(fileName));
    directories.forEach(SimulatedDirectory::endReadErrors);
    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    checkRecords(cluster);
  }

  /** The last version stops during a failover, and the first starts of this one lose power. */
  @Test
  void upgradesRandomClusters() throws IOException {
    for (long seed = 1; seed <= 30; seed++) {
      var random = new Simulation(seed);
      try (var upgraded = new UpgradedCluster(random, ClusterSpec.drawSpec(random))) {
        upgraded.createLog();
        upgraded.putRecords(TABLE, RECORD_COUNT);
        for (int faultCount = 0; faultCount < 4; faultCount++) {
          upgraded.getNodes().forEach(SimulatedNode::start);
          random.drawElement(List.copyOf(upgraded.getNodes())).kill();
          upgraded.runFor(Duration.ofMillis(random.drawLogUniform(1, 20_000)));
        }
        upgraded.convertToVersion2();
        upgraded.adoptDirectories();
        upgraded.getNodes().forEach(SimulatedNode::start);
        upgraded.runFor(Duration.ofMillis(random.drawLogUniform(1, 2000)));
        upgraded.getNodes().forEach(SimulatedNode::losePower);

        checkRecords(upgraded);
        upgraded.pollUntil(
            () -> upgraded.getNodes().stream().allMatch(UpgradeScenario::hasOpenedDisk));
      }
    }
  }

  /** The nodes are started before the command is repeated, which must do no harm either. */
  @ParameterizedTest
  @CsvSource({"node-0, false", "node-2, false", "node-1, true"})
  void adoptsAfterPowerLossAtEachDiskOperation(String nodeId, boolean hasOwnerFiles)
      throws IOException {
    createClusterOfThreeHosts();
    runCurrentLog();
    convertDirectories(hasOwnerFiles);
    long logId = new AdoptionPlan(cluster.readReports()).getLogId();
    Map<SimulatedNode, SimulatedDirectory> directories = collectDirectories();
    cluster.getNodes().forEach(node -> node.expectFailure(IncompatibleDiskException.class));
    int count = 1;
    for (; interruptAdoption(directories, cluster.getNode(nodeId), count); count++) {
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(cluster.adoptDirectories()).isEqualTo(logId);
      checkRecords(cluster);
    }
    assertThat(count).isGreaterThan(10);
  }

  /** All nodes lose power before the same change or sync of their first start. */
  @Test
  void upgradesAfterPowerLossAtEachDiskOperation() throws IOException {
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.adoptDirectories();
    Map<SimulatedNode, SimulatedDirectory> directories = collectDirectories();
    Set<SimulatedNode> interruptedNodes = new HashSet<>();
    int count = 0;
    do {
      count++;
      interruptedNodes.clear();
      for (SimulatedNode node : cluster.getNodes()) {
        SimulatedDirectory directory = directories.get(node).createCopy();
        // Version 0.2.0 had one progress file.
        directory.deleteFile("storage.progress2");
        directory.sync();
        node.replaceDirectory(directory);
        directory.crashBeforeOperation(
            count,
            () -> {
              interruptedNodes.add(node);
              node.losePower();
            });
      }
      cluster.runFor(Duration.ofSeconds(1));
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.runFor(Duration.ofSeconds(1));
      cluster.getNodes().forEach(node -> node.getDirectory().cancelCrash());
      cluster.getNodes().forEach(SimulatedNode::losePower);
      checkRecords(cluster);
    } while (!interruptedNodes.isEmpty());
    assertThat(count).isGreaterThan(50);
  }

  private void convertDirectories(boolean hasOwnerFiles) throws IOException {
    if (hasOwnerFiles) {
      cluster.convertToUpgradedVersion2();
    } else {
      cluster.convertToVersion2();
    }
  }

  private Map<SimulatedNode, SimulatedDirectory> collectDirectories() {
    Map<SimulatedNode, SimulatedDirectory> directories = new LinkedHashMap<>();
    cluster.getNodes().forEach(node -> directories.put(node, node.getDirectory()));
    return directories;
  }

  /** Returns false if the adoption of {@code node} takes fewer than {@code operationCount}. */
  private boolean interruptAdoption(
      Map<SimulatedNode, SimulatedDirectory> directories, SimulatedNode node, int operationCount)
      throws IOException {
    directories.forEach((owner, directory) -> owner.replaceDirectory(directory.createCopy()));
    cluster.runFor(Duration.ofSeconds(1));
    node.getDirectory()
        .crashBeforeOperation(
            operationCount,
            () -> {
              node.losePower();
              throw new CancellationException();
            });
    try {
      cluster.adoptDirectories();
      return false;
    } catch (CancellationException _) {
      return true;
    }
  }
}
