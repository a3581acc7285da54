package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A state file is unreadable in a data directory that has no owner file. */
class UnreadableUpgradeScenarioTest {
  private static final String TABLE = "current";
  private static final String LAYOUT_FILE = "layout";
  private static final String STORAGE_FILE = "storage.state";
  private static final int RECORD_COUNT = 20;
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(20);
  private static final ClusterSpec SPEC =
      ClusterSpec.of(1, 1, 1, /* spareCount= */ 1).withSettings(NodeSettings.DEFAULT);

  private final Simulation simulation = new Simulation(1);
  private UpgradedCluster cluster = new UpgradedCluster(simulation, SPEC);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void servesDespiteUnreadableLayoutFile() throws IOException {
    checkUpgrade("layout-0", LAYOUT_FILE);
  }

  @Test
  void servesDespiteBothUnreadableFilesOfOneHost() throws IOException {
    List<Topology.Node> nodes =
        Stream.of("node-0", "node-1", "node-2")
            .map(id -> new Topology.Node(id, List.of(Role.values()), id, 0))
            .toList();
    cluster.close();
    cluster =
        new UpgradedCluster(
            simulation,
            SPEC.withTopology(new Topology(SPEC.topology().clusterId(), 1, 1, 1, nodes)));

    checkUpgrade("node-0", LAYOUT_FILE, STORAGE_FILE);
  }

  @Test
  @ExpectedToFail("journal/bug-upgrade-unreadable-state-file.md")
  void servesDespiteUnreadableStateOfReplicaWithoutRecords() throws IOException {
    runLog(TABLE, /* recordCount= */ 0);

    startWithUnreadableFiles("storage-0", STORAGE_FILE);

    cluster.putRecords(TABLE, 1);
  }

  /** No entry proves the log of the directory. */
  @Test
  void servesAfterReadErrorOfReplicaWithoutRecordsHasEnded() throws IOException {
    runLog(TABLE, /* recordCount= */ 0);

    startWithUnreadableFiles("storage-0", STORAGE_FILE).endReadErrors();
    cluster.runFor(SETTLING_DURATION);

    cluster.putRecords(TABLE, RECORD_COUNT);
    checkRecords();
  }

  @Test
  void servesAfterReplicaWithoutRecordsIsDeclaredLost() throws IOException {
    runLog(TABLE, /* recordCount= */ 0);
    startWithUnreadableFiles("storage-0", STORAGE_FILE);
    assertThat(cluster.fetchProblemCauses("layout-0"))
        .anyMatch(cause -> cause.contains("nodes=[storage-0] hold a log"));

    cluster.getNode("storage-0").kill();
    cluster.declareLost("storage-0");

    cluster.putRecords(TABLE, RECORD_COUNT);
    checkRecords();
  }

  @ParameterizedTest
  @CsvSource({"layout-0, layout-1, layout", "storage-0, storage-1, storage.state"})
  void keepsFilesThatAreUnreadableOnTwoMembers(String nodeId, String otherId, String fileName)
      throws IOException {
    runLog(TABLE, RECORD_COUNT);
    SimulatedDirectory otherDirectory = makeFilesUnreadable(otherId, fileName);

    List<SimulatedDirectory> directories =
        List.of(startWithUnreadableFiles(nodeId, fileName), otherDirectory);

    assertThat(directories).allMatch(directory -> directory.listFiles().contains(fileName));
    directories.forEach(SimulatedDirectory::endReadErrors);
    cluster.runFor(SETTLING_DURATION);

    checkRecords();
  }

  @Test
  void ignoresFormerTrimOffsetThatBecomesReadable() throws IOException {
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, 2 * RECORD_COUNT);
    cluster.trimLog(2 * RECORD_COUNT);
    cluster.convertToVersion2();
    mountDiskBesideCurrentLog("storage-3");

    checkFormerDisk(startWithUnreadableFiles("storage-3", STORAGE_FILE));

    assertThat(cluster.getNodes()).allMatch(node -> node.getHealth().trimOffset() < RECORD_COUNT);
  }

  @Test
  void ignoresFormerLayoutThatBecomesReadable() throws IOException {
    cluster.createLog();
    while (cluster.getLayout().epoch() < 20) {
      cluster.advanceEpoch();
    }
    cluster.runFor(Duration.ofSeconds(1));
    cluster.convertToVersion2();
    mountDiskBesideCurrentLog("layout-0");

    startWithUnreadableFiles("layout-0", LAYOUT_FILE).endReadErrors();
    cluster.runFor(SETTLING_DURATION);

    checkRecords();
    assertThat(cluster.getLayout().epoch()).isLessThan(20);
  }

  @Test
  void admitsNoFormerDiskWhoseStateAndEntriesAreUnreadable() throws IOException {
    runLog(FormerLogs.TABLE, RECORD_COUNT / 2);
    makeEntriesUnreadable(mountDiskBesideCurrentLog("storage-0"));

    checkFormerDisk(startWithUnreadableFiles("storage-0", STORAGE_FILE));
  }

  @Test
  void admitsNoFormerDiskWithoutStateWhoseEntriesAreUnreadable() throws IOException {
    runLog(FormerLogs.TABLE, RECORD_COUNT / 2);
    SimulatedDirectory directory = mountDiskBesideCurrentLog("storage-0");
    makeEntriesUnreadable(directory);
    directory.removeFile(STORAGE_FILE::equals);

    checkFormerDisk(startWithUnreadableFiles("storage-0"));
  }

  @Test
  void bootstrapsDespiteUnreadableLogFileOfNewDirectory() {
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNode node = cluster.getNode("storage-0");
    node.kill();
    makeEntriesUnreadable(node.getDirectory());

    node.start();

    cluster.waitForBootstrapReply(BootstrapReply.State.BOOTSTRAPPED);
  }

  private void runLog(String table, int recordCount) throws IOException {
    cluster.createLog();
    cluster.putRecords(table, recordCount);
    cluster.convertToVersion2();
  }

  /**
   * Creates the log anew, ends it without {@code nodeId}, and returns that node's former disk to
   * it.
   */
  private SimulatedDirectory mountDiskBesideCurrentLog(String nodeId) throws IOException {
    SimulatedNode node = cluster.getNode(nodeId);
    SimulatedDirectory formerDirectory = node.getDirectory().createCopy();
    cluster.createLog();
    cluster.putRecords(TABLE, RECORD_COUNT);
    node.kill();
    cluster.pollUntil(() -> !cluster.getLayout().hasNode(nodeId));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.convertToVersion2();
    node.replaceDirectory(formerDirectory);
    node.kill();
    return formerDirectory;
  }

  private static void makeEntriesUnreadable(SimulatedDirectory directory) {
    directory.listFiles().stream()
        .filter(name -> name.endsWith(".log"))
        .forEach(directory::makeFileUnreadable);
  }

  private SimulatedDirectory makeFilesUnreadable(String nodeId, String... fileNames) {
    SimulatedNode node = cluster.getNode(nodeId);
    node.expectFailure(UncheckedIOException.class);
    List.of(fileNames).forEach(node.getDirectory()::makeFileUnreadable);
    return node.getDirectory();
  }

  private SimulatedDirectory startWithUnreadableFiles(String nodeId, String... fileNames) {
    SimulatedDirectory directory = makeFilesUnreadable(nodeId, fileNames);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
    return directory;
  }

  private void checkUpgrade(String nodeId, String... fileNames) throws IOException {
    runLog(TABLE, RECORD_COUNT);

    assertThat(startWithUnreadableFiles(nodeId, fileNames).listFiles()).contains("owner");
    checkRecords();
  }

  private void checkFormerDisk(SimulatedDirectory directory) {
    assertThat(directory.listFiles()).doesNotContain("owner");
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(node -> node.expectFailure(IncompatibleDiskException.class));
    directory.endReadErrors();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
    checkRecords();
  }

  /** After the restart, the readers need the whole log. */
  private void checkRecords() {
    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    assertThat(cluster.countRecords(FormerLogs.TABLE, RECORD_COUNT)).isZero();
  }
}
