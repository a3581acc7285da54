package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.StagingSettings;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Data directories that name no log start, and one of them can be of a former log. */
class UpgradeScenarioTest {
  private static final String TABLE = "current";
  private static final int RECORD_COUNT = 20;
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(20);

  private final Simulation simulation = new Simulation(1);
  private UpgradedCluster cluster =
      new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, /* spareCount= */ 1));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void ignoresTrimOffsetOfFormerSpare() throws IOException {
    runFormerLog(/* epochCount= */ 1);
    cluster.trimLog(2 * RECORD_COUNT);
    upgradeWithFormerDisk("storage-3");

    assertThat(cluster.getNodes()).allMatch(node -> node.getHealth().trimOffset() < RECORD_COUNT);
    checkRecords(cluster);
  }

  @Test
  void upgradesDirectoriesWhoseQuotasAreUsedUp() throws IOException {
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.getNodes().forEach(node -> node.getDirectory().setQuota(0));

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void ignoresHigherLayoutOfFormerSpare() throws IOException {
    runFormerLog(/* epochCount= */ 5);
    upgradeWithFormerDisk("layout-3");

    assertThat(cluster.getLayout().epoch()).isLessThan(5);
    checkRecords(cluster);
  }

  @Test
  void refusesFormerEntriesOnMember() throws IOException {
    runFormerLog(/* epochCount= */ 1);
    upgradeWithFormerDisk("storage-0");

    checkRefusalAndRepair("storage-0");
  }

  @Test
  void refusesFormerEntriesWithoutOwnerFilesAndState() {
    runFormerLog(/* epochCount= */ 1);
    SimulatedDirectory formerDirectory = cluster.getNode("storage-0").getDirectory().createCopy();
    removeLogId(formerDirectory);
    runCurrentLog();
    cluster.advanceEpoch();
    startWithFormerDisk("storage-0", formerDirectory);

    checkRefusalAndRepair("storage-0");
  }

  @Test
  @ExpectedToFail("log-identity: both owner files have the id of all upgraded logs")
  void ignoresFormerSpareThatWasUpgradedWithItsLog() throws IOException {
    runFormerLog(/* epochCount= */ 1);
    cluster.trimLog(2 * RECORD_COUNT);
    cluster.convertToVersion2();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
    SimulatedDirectory formerDirectory = cluster.getNode("storage-3").getDirectory().createCopy();
    runCurrentLog();
    cluster.convertToVersion2();
    startWithFormerDisk("storage-3", formerDirectory);

    assertThat(cluster.getNode("storage-0").getHealth().trimOffset()).isLessThan(RECORD_COUNT);
  }

  @Test
  void ignoresHigherFormerLayoutOfShrunkenGroup() throws IOException {
    runFormerLog(/* epochCount= */ 5);
    for (String nodeId : List.of("layout-0", "layout-1")) {
      cluster.getNode(nodeId).kill();
      cluster.runFor(SETTLING_DURATION);
    }
    upgradeWithFormerDisk("layout-3");

    assertThat(cluster.getLayout().epoch()).isLessThan(5);
  }

  /** The only host that is left of its own log must start from the same evidence. */
  @Test
  @ExpectedToFail(
      "log-identity: one host confirms a layout in which both of its groups have shrunk")
  void ignoresHigherFormerLayoutOfShrunkenHosts() throws IOException {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, /* spareCount= */ 0);
    List<Topology.Node> nodes =
        Stream.of("node-0", "node-1", "node-2")
            .map(id -> new Topology.Node(id, List.of(Role.values()), id, 0))
            .toList();
    cluster.close();
    cluster =
        new UpgradedCluster(
            simulation,
            spec.withTopology(new Topology(spec.topology().clusterId(), 1, 1, 1, nodes)));
    runFormerLog(/* epochCount= */ 5);
    // Otherwise the current nodes find a different entry, and exit with their data intact.
    cluster.trimLog(2 * RECORD_COUNT);
    cluster.getNode("node-0").kill();
    cluster.runFor(SETTLING_DURATION);
    cluster.convertToVersion2();
    SimulatedDirectory formerDirectory = cluster.getNode("node-2").getDirectory().createCopy();
    runCurrentLog();
    cluster.convertToVersion2();
    cluster.getNode("node-2").replaceDirectory(formerDirectory);

    cluster.getNodes().forEach(node -> node.expectFailure(IncompatibleDiskException.class));
    cluster.getNode("node-2").start();
    cluster.runFor(SETTLING_DURATION);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    cluster.getNode("node-2").replaceDirectory(new SimulatedDirectory(simulation));
    checkRecords(cluster);
  }

  @Test
  void ignoresTwoFormerLayoutServersThatReturnAfterUpgrade() throws IOException {
    cluster.close();
    cluster = new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, /* spareCount= */ 2));
    List<String> nodeIds = List.of("layout-0", "layout-1");
    runFormerLog(/* epochCount= */ 9);
    cluster.convertToVersion2();
    List<SimulatedDirectory> formerDirectories =
        nodeIds.stream()
            .map(nodeId -> cluster.getNode(nodeId).getDirectory().createCopy())
            .toList();
    runCurrentLog();
    cluster.convertToVersion2();
    checkRecords(cluster);
    for (String nodeId : nodeIds) {
      cluster.getNode(nodeId).replaceDirectory(formerDirectories.get(nodeIds.indexOf(nodeId)));
      cluster.runFor(SETTLING_DURATION);
    }

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.getLayout().epoch()).isLessThan(9);
    nodeIds.forEach(
        nodeId -> cluster.getNode(nodeId).replaceDirectory(new SimulatedDirectory(simulation)));
    checkRecords(cluster);
  }

  @Test
  void ignoresTwoFormerLayoutServersBesideRestartedShrunkenGroup() throws IOException {
    cluster.close();
    cluster = new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, /* spareCount= */ 2));
    runFormerLog(/* epochCount= */ 9);
    cluster.convertToVersion2();
    Map<SimulatedNode, SimulatedDirectory> formerDirectories = new LinkedHashMap<>();
    Stream.of("layout-0", "layout-1")
        .map(cluster::getNode)
        .forEach(node -> formerDirectories.put(node, node.getDirectory().createCopy()));
    runCurrentLog();
    cluster.convertToVersion2();
    checkRecords(cluster);
    for (String nodeId : List.of("layout-0", "layout-1", "layout-2")) {
      cluster.getNode(nodeId).kill();
      cluster.runFor(SETTLING_DURATION);
    }
    assertThat(cluster.getLayout().layoutServers().members()).hasSize(2);

    cluster.getNodes().forEach(SimulatedNode::kill);
    formerDirectories.forEach(SimulatedNode::replaceDirectory);
    Stream.of("layout-3", "layout-4").map(cluster::getNode).forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(1));
    formerDirectories.keySet().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.getLayout().epoch()).isLessThan(9);
  }

  /**
   * The two layouts share only layout-1, which does not return. Replicas that start with the stale
   * server confirm its layout.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsCurrentServerAfterStaleOneOfShrunkenGroup(boolean startsReplicasFirst)
      throws IOException {
    cluster.close();
    cluster = new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, /* spareCount= */ 0));
    cluster.createLog();
    SimulatedNode currentServer = cluster.getNode("layout-2");
    currentServer.kill();
    cluster.pollUntil(() -> !cluster.getLayout().hasNode("layout-2"));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode("layout-0").kill();
    currentServer.start();
    cluster.declareLost("layout-0");
    cluster.putRecords(TABLE, RECORD_COUNT);
    cluster.convertToVersion2();
    cluster.getNode("layout-0").start();
    if (startsReplicasFirst) {
      Stream.of("storage-0", "storage-1", "storage-2")
          .map(cluster::getNode)
          .forEach(SimulatedNode::start);
    }
    cluster.runFor(Duration.ofSeconds(2));

    // It then hears of the stale layout before it has read its own.
    currentServer.setDiskLatency(Duration.ofMillis(50).toNanos());
    cluster.getNodes().stream()
        .filter(node -> !node.getId().equals("layout-1"))
        .forEach(SimulatedNode::start);

    cluster.pollUntil(() -> hasOpenedDisk(currentServer));
    cluster.declareLost("layout-1");
    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  /** The only gateway in use stages at one stripe, so the other has only empty entries. */
  @Test
  void admitsFormerMemberWithEmptyEntriesWhileReplicaIsDown() throws IOException {
    createStagingCluster(/* spareCount= */ 0);
    runCurrentLog();
    List<Group> stripes = cluster.getLayout().stripes();
    List<String> formerIds = stripes.stream().map(stripe -> stripe.getNodeIds().get(0)).toList();
    List<String> lostIds = stripes.stream().map(stripe -> stripe.getNodeIds().get(1)).toList();
    formerIds.forEach(nodeId -> cluster.getNode(nodeId).kill());
    cluster.pollUntil(() -> formerIds.stream().noneMatch(cluster.getLayout()::hasNode));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.convertToVersion2();

    cluster.getNodes().stream()
        .filter(node -> !lostIds.contains(node.getId()))
        .forEach(SimulatedNode::start);

    cluster.pollUntil(() ->
        formerIds.stream()
            .allMatch(id -> cluster.getNode(id).getDirectory().listFiles().contains("owner")));
  }

  @Test
  void servesDespiteUnreadableStateFileAtFirstStart() throws IOException {
    upgradeWithUnreadableStateFile();

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  @Test
  void servesAfterOperatorHasDeletedUnreadableStateFile() throws IOException {
    upgradeWithUnreadableStateFile().deleteFile("storage.state");
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
  }

  private SimulatedDirectory upgradeWithUnreadableStateFile() throws IOException {
    runCurrentLog();
    cluster.convertToVersion2();
    SimulatedNode node = cluster.getNode("storage-0");
    node.getDirectory().makeFileUnreadable("storage.state");
    node.expectFailure(UncheckedIOException.class);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
    return node.getDirectory();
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
    cluster.convertToVersion2();
    SimulatedDirectory formerDirectory = cluster.getNode(nodeId).getDirectory().createCopy();
    cluster.createLog();
    cluster.putRecords(TABLE, RECORD_COUNT, List.of("gateway-1"));
    cluster.putRecords("other", 4 * RECORD_COUNT, List.of("gateway-0"));
    cluster.getNode(nodeId).kill();
    cluster.pollUntil(() -> !cluster.getLayout().hasNode(nodeId));
    cluster.runFor(Duration.ofSeconds(2));
    cluster.convertToVersion2();

    startWithFormerDisk(nodeId, formerDirectory);

    checkRefusalAndRepair(nodeId);
  }

  @Test
  void admitsNoFormerDiskWhileItsEntriesAreUnreadable() throws IOException {
    cluster.close();
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, /* spareCount= */ 1);
    cluster = new UpgradedCluster(simulation, spec.withSettings(NodeSettings.DEFAULT));
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, RECORD_COUNT / 2);
    cluster.convertToVersion2();
    SimulatedDirectory directory = cluster.getNode("storage-0").getDirectory().createCopy();
    runCurrentLog();
    replaceReplicaBySpare();
    cluster.convertToVersion2();
    directory.listFiles().stream()
        .filter(name -> name.endsWith(".log"))
        .forEach(directory::makeFileUnreadable);

    startWithFormerDisk("storage-0", directory);

    assertThat(cluster.getNode("storage-0").getHealth().awaitsAdmission()).isTrue();
    checkRefusalAndRepair("storage-0");
  }

  private void createStagingCluster(int spareCount) {
    cluster.close();
    ClusterSpec spec = ClusterSpec.of(1, /* stripeCount= */ 2, 1, spareCount);
    var staging = StagingSettings.ofInterval(Duration.ofMillis(2).toNanos());
    // The default reader writes no checkpoint, whose entries would go to every stripe.
    NodeSettings settings = NodeSettings.DEFAULT;
    cluster = new UpgradedCluster(simulation, spec.withSettings(settings.withStaging(staging)));
  }

  @Test
  void admitsFormerMemberWithTrimmedEntriesWhileReplicaIsDown() throws IOException {
    runCurrentLog();
    replaceReplicaBySpare();
    cluster.trimLog(RECORD_COUNT + 1);
    cluster.convertToVersion2();

    cluster.getNodes().stream()
        .filter(node -> !node.getId().equals("storage-1"))
        .forEach(SimulatedNode::start);

    cluster.pollUntil(
        () -> cluster.getNode("storage-0").getDirectory().listFiles().contains("owner"));
  }

  @Test
  void reportsDirectoryThatAwaitsOtherNodes() throws IOException {
    runCurrentLog();
    cluster.convertToVersion2();

    cluster.getNode("layout-0").start();
    cluster.runFor(SETTLING_DURATION);

    assertThat(cluster.fetchProblemCauses("layout-0"))
        .singleElement()
        .asString()
        .contains("nodes=[layout-0] hold a log");
  }

  @Test
  void refusesBootstrapBesideFormerSpare() throws IOException {
    runFormerLog(/* epochCount= */ 1);
    cluster.trimLog(2 * RECORD_COUNT);
    cluster.convertToVersion2();
    cluster.getNodes().stream()
        .filter(node -> !node.getId().equals("storage-3"))
        .forEach(node -> node.replaceDirectory(new SimulatedDirectory(simulation)));
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.waitForBootstrapReply(BootstrapReply.State.REFUSED);
  }

  @Test
  void keepsOwnEntriesWithoutOwnerFilesAndState() {
    runCurrentLog();
    cluster.getNodes().forEach(SimulatedNode::kill);
    removeLogId(cluster.getNode("storage-0").getDirectory());

    checkRecords(cluster);
  }

  @Test
  void admitsFormerMemberThatStartsAfterUpgrade() throws IOException {
    runCurrentLog();
    replaceReplicaBySpare();
    cluster.convertToVersion2();
    SimulatedNode formerMember = cluster.getNode("storage-0");
    cluster.getNodes().stream()
        .filter(node -> !node.equals(formerMember))
        .forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
    formerMember.start();

    cluster.pollUntil(() -> formerMember.getHealth().isStorageReady());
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
        upgraded.getNodes().forEach(SimulatedNode::start);
        upgraded.runFor(Duration.ofMillis(random.drawLogUniform(1, 2000)));
        upgraded.getNodes().forEach(SimulatedNode::losePower);

        checkRecords(upgraded);
        upgraded.pollUntil(
            () -> upgraded.getNodes().stream().allMatch(UpgradeScenarioTest::hasOpenedDisk));
      }
    }
  }

  /** All nodes lose power before the same change or sync of their first start. */
  @Test
  void upgradesAfterPowerLossAtEachDiskOperation() throws IOException {
    runCurrentLog();
    cluster.convertToVersion2();
    Map<SimulatedNode, SimulatedDirectory> directories = new LinkedHashMap<>();
    cluster.getNodes().forEach(node -> directories.put(node, node.getDirectory()));
    Set<SimulatedNode> interruptedNodes = new HashSet<>();
    int count = 0;
    do {
      count++;
      interruptedNodes.clear();
      for (SimulatedNode node : cluster.getNodes()) {
        SimulatedDirectory directory = directories.get(node).createCopy();
        // The last released version had one progress file.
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

  static boolean hasOpenedDisk(SimulatedNode node) {
    return (!node.hasRole(Role.STORAGE) || node.getHealth().isStorageReady())
        && (!node.hasRole(Role.LAYOUT) || node.getHealth().storedEpoch() > 0);
  }

  private void runFormerLog(int epochCount) {
    cluster.createLog();
    cluster.putRecords(FormerLogs.TABLE, 2 * RECORD_COUNT);
    while (cluster.getLayout().epoch() < epochCount) {
      cluster.advanceEpoch();
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void runCurrentLog() {
    cluster.createLog();
    cluster.putRecords(TABLE, RECORD_COUNT);
  }

  private void upgradeWithFormerDisk(String nodeId) throws IOException {
    cluster.convertToVersion2();
    SimulatedDirectory formerDirectory = cluster.getNode(nodeId).getDirectory().createCopy();
    runCurrentLog();
    cluster.convertToVersion2();
    startWithFormerDisk(nodeId, formerDirectory);
  }

  private void startWithFormerDisk(String nodeId, SimulatedDirectory formerDirectory) {
    cluster.getNode(nodeId).replaceDirectory(formerDirectory);
    cluster.getNode(nodeId).expectFailure(IncompatibleDiskException.class);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(SETTLING_DURATION);
  }

  private static void removeLogId(SimulatedDirectory directory) {
    List.of("owner", "owner.copy", "storage.state")
        .forEach(name -> directory.removeFile(name::equals));
  }

  private void replaceReplicaBySpare() {
    cluster.getNode("storage-0").kill();
    cluster.pollUntil(() -> cluster.getLayout().hasNode("storage-3"));
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void checkRefusalAndRepair(String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    assertThat(node.getDirectory().listFiles()).doesNotContain("owner");
    assertThat(node.getHealth().isStorageReady()).isFalse();
    node.replaceDirectory(new SimulatedDirectory(simulation));
    checkRecords(cluster);
  }

  /** Restarts all nodes first, so that the readers need the whole log. */
  private static void checkRecords(UpgradedCluster upgraded) {
    upgraded.getNodes().forEach(SimulatedNode::kill);
    upgraded.getNodes().forEach(SimulatedNode::start);
    assertThat(upgraded.countRecords(TABLE, RECORD_COUNT)).isEqualTo(RECORD_COUNT);
    assertThat(upgraded.countRecords(FormerLogs.TABLE, RECORD_COUNT)).isZero();
  }
}
