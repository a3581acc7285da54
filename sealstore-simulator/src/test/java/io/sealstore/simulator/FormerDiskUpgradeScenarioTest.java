package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.disk.UnreadableFileException;
import io.sealstore.simulator.disk.SimulatedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A data directory without a log id is of a former log. */
class FormerDiskUpgradeScenarioTest extends UpgradeScenario {
  private final Map<SimulatedNode, SimulatedDirectory> formerDirectories = new LinkedHashMap<>();

  @Test
  void refusesTrimOffsetBeyondEndOfLog() throws IOException {
    runTrimmedFormerLog("storage-3");
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("beyond the end of the log");
  }

  @Test
  void discardsTrimOffsetOfFormerSpare() throws IOException {
    runTrimmedFormerLog("storage-3");
    runCurrentLog();
    cluster.putRecords("other", 20 * RECORD_COUNT);
    mountFormerDirectories();

    cluster.adoptDirectories();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.getNodes())
        .allMatch(node -> node.getHealth().storage().trimOffset() < RECORD_COUNT);
    checkRecords(cluster);
  }

  /** The current log has ended its first epoch below the offsets that the former one released. */
  @Test
  void discardsReleasedOffsetOfFormerSpare() throws IOException {
    createUntrimmedCluster();
    runFormerLog(/* epochCount= */ 1);
    cluster.putRecords(FormerLogs.TABLE, 4 * RECORD_COUNT);
    cluster.trimLog(RECORD_COUNT);
    SimulatedNode spare = cluster.getNode("storage-0");
    spare.kill();
    spare.start();
    cluster.runFor(Duration.ofSeconds(2));
    keepFormerDirectories(spare.getId());
    SimulatedDirectory former = formerDirectories.get(spare);
    // Its entries have been trimmed, or they would contradict those of the current log.
    former.listFiles().stream()
        .filter(name -> name.contains(".log"))
        .forEach(name -> former.removeFile(name::equals));
    runCurrentLog();
    removeMember(spare.getId());
    cluster.advanceEpoch();
    cluster.putRecords("other", 10 * RECORD_COUNT);
    mountFormerDirectories();

    cluster.adoptDirectories();

    checkRecords(cluster);
    assertThat(hasOpenedDisk(spare)).isTrue();
  }

  /** Version 0.3.0 gave both logs the same id. */
  @Test
  void refusesFormerSpareThatWasUpgradedWithItsLog() throws IOException {
    runTrimmedFormerLog();
    cluster.convertToUpgradedVersion2();
    copyDirectories("storage-3");
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("beyond the end of the log");
  }

  @Test
  void refusesFormerSpareThatWasAdoptedWithItsLog() throws IOException {
    runTrimmedFormerLog();
    cluster.adoptDirectories();
    copyDirectories("storage-3");
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("node=storage-3 has logId=", this::assertSpareKeepsFormerLog);
  }

  @ParameterizedTest
  @CsvSource({"1, layout-0", "1, layout-3", "5, layout-0", "5, layout-3"})
  void refusesFormerLayout(int epochCount, String nodeId) throws IOException {
    runFormerLog(epochCount);
    keepFormerDirectories(nodeId);
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("layout");
  }

  @Test
  void replacesEarlierFormerLayoutOfSpare() throws IOException {
    runFormerLog(/* epochCount= */ 1);
    keepFormerDirectories("layout-3");
    runCurrentLog();
    cluster.advanceEpoch();
    cluster.runFor(Duration.ofSeconds(1));
    mountFormerDirectories();

    cluster.adoptDirectories();

    assertThat(cluster.readReports())
        .map(report -> report.acceptor().layout())
        .filteredOn(layout -> layout.isBootstrapped())
        .hasSize(4)
        .allMatch(layout -> layout.sequencer().equals(cluster.getLayout().sequencer()));
    checkRecords(cluster);
  }

  @Test
  void refusesHigherFormerLayoutOfShrunkenGroup() throws IOException {
    runFormerLog(/* epochCount= */ 5);
    List.of("layout-0", "layout-1").forEach(this::removeMember);
    keepFormerDirectories("layout-3");
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("not the one that the newest layout expects");
  }

  @Test
  void refusesHigherFormerLayoutOfShrunkenHosts() throws IOException {
    createClusterOfThreeHosts();
    runFormerLog(/* epochCount= */ 5);
    cluster.trimLog(2 * RECORD_COUNT);
    removeMember("node-0");
    keepFormerDirectories("node-2");
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("nodes=[node-2] belong to its log");
  }

  /** The former layout names no current directory, and the two logs share no position. */
  @Test
  void refusesHigherFormerLayoutOfOtherHosts() throws IOException {
    createClusterOfHosts("node-2", "node-3", "node-4");
    runFormerLog(/* epochCount= */ 5);
    cluster.putRecords(FormerLogs.TABLE, 10 * RECORD_COUNT);
    cluster.trimLog(10 * RECORD_COUNT);
    cluster.runFor(SETTLING_DURATION);
    cluster.convertToVersion2();
    SimulatedDirectory formerDirectory = cluster.getNode("node-2").getDirectory().createCopy();
    createClusterOfThreeHosts();
    formerDirectories.put(cluster.getNode("node-2"), formerDirectory);
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("may hold another log");
  }

  @Test
  void refusesTwoFormerLayoutServersThatCurrentLogHasReplaced() throws IOException {
    replaceCluster(createSpec(/* spareCount= */ 2));
    runFormerLog(/* epochCount= */ 9);
    keepFormerDirectories("layout-0", "layout-1");
    runCurrentLog();
    List.of("layout-0", "layout-1").forEach(this::removeMember);
    mountFormerDirectories();

    checkRefusal("not the one that the newest layout expects");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTwoFormerLayoutServersThatReturnAfterUpgrade(boolean restartsShrunkenGroup)
      throws IOException {
    replaceCluster(createSpec(/* spareCount= */ 2));
    runFormerLog(/* epochCount= */ 9);
    keepFormerDirectories("layout-0", "layout-1");
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.adoptDirectories();
    checkRecords(cluster);
    List.of("layout-0", "layout-1").forEach(this::removeMember);
    if (restartsShrunkenGroup) {
      removeMember("layout-2");
      cluster.getNodes().forEach(SimulatedNode::kill);
      Stream.of("layout-3", "layout-4").map(cluster::getNode).forEach(SimulatedNode::start);
    }

    formerDirectories.forEach(SimulatedNode::replaceDirectory);
    startFormerNodes();

    assertThat(formerDirectories.keySet()).noneMatch(UpgradeScenario::hasOpenedDisk);
    assertThat(cluster.getLayout().epoch()).isLessThan(9);
    emptyFormerDirectories();
    checkRecords(cluster);
  }

  @Test
  void refusesFormerEntriesOnMember() throws IOException {
    runFormerLog(/* epochCount= */ 1);
    keepFormerDirectories("storage-0");
    runCurrentLog();
    mountFormerDirectories();

    checkRefusal("node=storage-0");
  }

  @Test
  void refusesFormerSpareThatHasSealedLaterEpoch() throws IOException {
    createUntrimmedCluster();
    cluster.createLog();
    while (cluster.getLayout().epoch() < 5) {
      cluster.advanceEpoch();
    }
    keepFormerDirectories("storage-0");
    runCurrentLog();
    removeMember("storage-0");
    mountFormerDirectories();

    checkRefusal("node=storage-0 has reached epoch=");
  }

  @Test
  void refusesFormerEntriesWithoutOwnerFilesAndState() throws IOException {
    runFormerLog(/* epochCount= */ 1);
    copyDirectories("storage-0");
    for (SimulatedDirectory directory : formerDirectories.values()) {
      removeLogId(directory);
      UpgradedCluster.removeLogIdsOfGroups(directory);
    }
    runCurrentLog();
    cluster.advanceEpoch();
    formerDirectories.forEach(SimulatedNode::replaceDirectory);

    startFormerNodes();

    assertThat(formerDirectories.keySet()).noneMatch(UpgradeScenario::hasOpenedDisk);
    assertThat(cluster.getNode("storage-0").getDirectory().listFiles()).doesNotContain("owner");
    emptyFormerDirectories();
    checkRecords(cluster);
  }

  @Test
  void refusesFormerEntriesThatOnlyTheirGroupsIdentify() {
    runFormerLog(/* epochCount= */ 1);
    copyDirectories("storage-0");
    formerDirectories.values().forEach(UpgradeScenario::removeLogId);
    runCurrentLog();
    formerDirectories.forEach(SimulatedNode::replaceDirectory);

    startFormerNodes();

    assertThat(simulation.getPathCounts()).containsKey("node_failed_incarnations");
    assertThat(cluster.getLayout().hasNode("storage-0")).isFalse();
    emptyFormerDirectories();
    checkRecords(cluster);
  }

  /** The stripe of gateway-1 ends in empty entries, which are equal in both logs. */
  @ParameterizedTest
  @ValueSource(ints = {0, RECORD_COUNT})
  void refusesFormerDiskWhoseLastEntriesAreEmpty(int formerRecordCount) throws IOException {
    createStagingCluster(/* spareCount= */ 1);
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, formerRecordCount, List.of("gateway-1"));
    cluster.putRecords(FormerLogs.TABLE, 3 * RECORD_COUNT, List.of("gateway-0"));
    String nodeId = cluster.getLayout().stripes().get(1).getNodeIds().getFirst();
    keepFormerDirectories(nodeId);
    cluster.createLog();
    cluster.putRecords(TABLE, RECORD_COUNT, List.of("gateway-1"));
    cluster.putRecords("other", 4 * RECORD_COUNT, List.of("gateway-0"));
    removeMember(nodeId);
    mountFormerDirectories();

    checkRefusal("holds another entry");
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage-1", "storage-1,storage-0"})
  void refusesFormerDiskWhileNoReplicaHasItsOffsets(String replacedIds) throws IOException {
    createUntrimmedCluster();
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, RECORD_COUNT);
    keepFormerDirectories("storage-0");
    stopDuringRepair(replacedIds.split(",", -1));
    formerDirectories.forEach(SimulatedNode::replaceDirectory);

    checkRefusal("node=storage-0");
  }

  @Test
  @ExpectedToFail(
      value = "adoption-limit-all-copies-lost",
      withExceptions = AssertionFailedError.class)
  void servesNoFormerEntryAfterLossOfAllTrueCopies() throws IOException {
    createUntrimmedCluster();
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, RECORD_COUNT);
    keepFormerDirectories("storage-0");
    stopDuringRepair("storage-1", "storage-0");
    formerDirectories.forEach(SimulatedNode::replaceDirectory);
    cluster.adoptDirectories("storage-1");

    startNodesExcept("storage-1");

    assertThat(cluster.countRecords(FormerLogs.TABLE, RECORD_COUNT)).isEqualTo(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesFormerDiskWhileItsEntriesAreUnreadable(boolean hasState) throws IOException {
    createUntrimmedCluster();
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, RECORD_COUNT / 2);
    keepFormerDirectories("storage-0");
    runCurrentLog();
    removeMember("storage-0");
    mountFormerDirectories();
    SimulatedDirectory directory = cluster.getNode("storage-0").getDirectory();
    makeEntriesUnreadable(directory);
    if (!hasState) {
      directory.removeFile("storage.state"::equals);
    }

    checkRefusal("has unreadable log files");
  }

  @ParameterizedTest
  @CsvSource({"layout-0, layout", "storage-0, storage.state", "storage-3, storage.state"})
  void refusesFormerStateThatBecomesReadable(String nodeId, String fileName) throws IOException {
    runTrimmedFormerLog(nodeId);
    runCurrentLog();
    removeMember(nodeId);
    mountFormerDirectories();
    SimulatedNode node = cluster.getNode(nodeId);
    node.getDirectory().makeFileUnreadable(fileName);
    assertThatThrownBy(cluster::adoptDirectories).isInstanceOf(UnreadableFileException.class);
    cluster.adoptDirectories(nodeId);

    node.expectFailure(UncheckedIOException.class);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
    node.kill();
    node.getDirectory().endReadErrors();
    startFormerNodes();

    assertThat(node.getDirectory().listFiles()).doesNotContain("owner");
    checkRecords(cluster);
  }

  private void runFormerLog(int epochCount) {
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, 2 * RECORD_COUNT);
    while (cluster.getLayout().epoch() < epochCount) {
      cluster.advanceEpoch();
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void runTrimmedFormerLog(String... keptIds) throws IOException {
    createUntrimmedCluster();
    runFormerLog(/* epochCount= */ 1);
    cluster.trimLog(2 * RECORD_COUNT);
    keepFormerDirectories(keptIds);
  }

  private void keepFormerDirectories(String... nodeIds) throws IOException {
    cluster.convertToVersion2();
    copyDirectories(nodeIds);
  }

  private void copyDirectories(String... nodeIds) {
    Stream.of(nodeIds)
        .map(cluster::getNode)
        .forEach(node -> formerDirectories.put(node, node.getDirectory().createCopy()));
  }

  private void mountFormerDirectories() throws IOException {
    cluster.convertToVersion2();
    formerDirectories.forEach(SimulatedNode::replaceDirectory);
  }

  private void startFormerNodes() {
    for (SimulatedNode node : formerDirectories.keySet()) {
      node.expectFailure(IncompatibleDiskException.class);
      node.start();
    }
    cluster.runFor(SETTLING_DURATION);
  }

  private void emptyFormerDirectories() {
    formerDirectories
        .keySet()
        .forEach(node -> node.replaceDirectory(new SimulatedDirectory(simulation)));
  }

  /** The command refuses the former directories, and so do their nodes once they are left out. */
  private void checkRefusal(String expectedReason) throws IOException {
    checkRefusal(
        expectedReason,
        () -> assertThat(formerDirectories.keySet()).noneMatch(UpgradeScenario::hasOpenedDisk));
  }

  /** Each incarnation opens its disk under its own log id, and fails once it hears the others. */
  private void assertSpareKeepsFormerLog() {
    SimulatedNode spare = cluster.getNode("storage-3");
    long failureCount = simulation.getPathCounts().get("node_failed_incarnations");
    Set<String> messageNames = new TreeSet<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.senderId().equals(spare.getId())) {
            messageNames.add(sent.message().getClass().getSimpleName());
          }
        });
    for (int step = 0; step < 500; step++) {
      cluster.runFor(Duration.ofMillis(10));
      assertThat(cluster.getLayout().stripes()).noneMatch(stripe -> stripe.hasNode(spare.getId()));
    }
    assertThat(simulation.getPathCounts().get("node_failed_incarnations"))
        .isGreaterThan(failureCount);
    assertThat(messageNames).as("the spare only asks, and answers nothing").isSubsetOf("Heartbeat");
    cluster.getNodes().forEach(SimulatedNode::kill);
    assertThatThrownBy(cluster::adoptDirectories).hasMessageContaining("node=storage-3 has logId=");
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private void checkRefusal(String expectedReason, Runnable exclusionCheck) throws IOException {
    assertThatThrownBy(cluster::adoptDirectories)
        .isInstanceOf(IncompatibleDiskException.class)
        .hasMessageContaining(expectedReason);

    String[] formerIds =
        formerDirectories.keySet().stream().map(SimulatedNode::getId).toArray(String[]::new);
    cluster.adoptDirectories(formerIds);
    startNodesExcept(formerIds);
    startFormerNodes();

    assertThat(simulation.getPathCounts()).containsKey("node_failed_incarnations");
    exclusionCheck.run();
    emptyFormerDirectories();
    checkRecords(cluster);
  }
}
