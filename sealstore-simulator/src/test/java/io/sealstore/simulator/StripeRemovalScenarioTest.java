package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.simulator.fault.FaultInjector;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster file gets fewer stripes. Half of the records are in files, and half in the log. */
@SuppressWarnings("NullAway.Init")
class StripeRemovalScenarioTest {
  private static final int RECORD_COUNT = 200;
  private static final int RECORD_BYTES = 1000;
  private static final ClusterSpec SPEC =
      SmallDiskClusters.withCheckpointInterval(ClusterSpec.of(1, 3, 1, 0), 1L << 30);

  @AutoClose private SimulatedCluster cluster;
  private ScenarioClient client;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsRecordsWithoutNodesOfRemovedStripes(int stripeCount) {
    startWithRecords();
    var steadyClient = new SteadyClient(cluster, Duration.ofMillis(50));

    setStripeCount(stripeCount);
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);

    assertThat(steadyClient.getMaxLatency()).isLessThan(Duration.ofMillis(100));
    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertRecordsSurviveRemovalOfSpares();
  }

  @ParameterizedTest
  @ValueSource(classes = {ReadFile.class, ReadEntries.class})
  void isNotFullyReplicatedBeforeCopiesExist(Class<?> type) {
    startWithRecords();
    MessageRule reads = cluster.getNetwork().holdMessages(sent -> type.isInstance(sent.message()));

    setStripeCount(2);

    assertThat(cluster.tryPollUntil(cluster::isFullyReplicated, Duration.ofSeconds(5))).isFalse();
    assertThat(cluster.getLayout().stripes()).hasSize(2);
    reads.dropMessages();
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    assertRecordsSurviveRemovalOfSpares();
  }

  @Test
  void publishesFilesThatWerePlacedOnRemovedStripe() {
    startWithRecords();
    MessageRule confirmations =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof FileStored stored && stored.file().stripeIndex() > 0);
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    cluster.waitUntil(() -> !confirmations.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);

    setStripeCount(1);
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    confirmations.releaseMessages();

    waitForTrim(RECORD_COUNT);
    assertRecordsSurviveRemovalOfSpares();
  }

  @Test
  void keepsStripesIfOnlyOneLayoutServerHasOutdatedFile() {
    startWithRecords();
    SimulatedNode server = cluster.getNodes(Role.LAYOUT).getFirst();

    server.reloadSpec(SPEC.withTopology(createTopology(1, SPEC.topology().nodes())));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void keepsStripesUntilUpgradeIsFinalized() {
    int oldVersion = Layout.STRIPE_REMOVAL_VERSION - 1;
    cluster = new SimulatedCluster(new Simulation(1), SPEC);
    cluster.getNodes().forEach(node -> node.setVersions(new VersionRange(oldVersion, oldVersion)));
    cluster.startNodes();
    cluster.waitUntilServing();

    setStripeCount(1);

    assertRemovalWaitsFor("upgrade finalize");
  }

  @Test
  void keepsStripesUntilTheirDataFitsElsewhere() {
    startWithRecords();
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    replica.getDirectory().limitFreeBytes(400 << 10);
    cluster.runFor(Duration.ofSeconds(1));

    setStripeCount(1);

    assertRemovalWaitsFor("add disk space: node=" + replica.getId());
    assertThat(replica.getHealth().storage().isDiskFull()).isFalse();
    replica.getDirectory().removeSpaceLimit();
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 4));
  }

  /** The faults start at the first removal, because a removal waits for a healthy cluster. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesRandomFaultsWhileStripeCountChanges(long seed) {
    cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(1, 3, 1, 1));
    Simulation simulation = cluster.getSimulation();
    var workload = Workload.startWorkload(cluster);
    cluster.runFor(Duration.ofMillis(500));
    setStripeCount(simulation.getRandom().nextInt(1, 3));
    cluster.runFor(Duration.ofMillis(simulation.getRandom().nextLong(1000, 1300)));

    var injector = FaultInjector.startFaults(cluster, /* exceedsTolerance= */ false);
    for (int step = 0; step < 3; step++) {
      for (int check = 0; check < 30; check++) {
        cluster.runFor(Duration.ofMillis(50));
        cluster.getFileOracle().checkCopies();
      }
      setStripeCount(simulation.getRandom().nextInt(1, 4));
    }
    injector.stopFaults();

    workload.finishWorkload();
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  @Test
  void keepsStripesWhileSizeOfShardIsUnknown() {
    startWithRecords();
    cluster.getNodes(Role.READER).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(3));

    setStripeCount(1);

    assertRemovalWaitsFor("a reader of every shard");
    cluster.startNodes();
    cluster.pollUntil("the stripes are removed", () -> cluster.getLayout().stripes().size() == 1);
  }

  @Test
  void reportsLostFileOfRemovedStripe() throws IOException {
    startWithRecords();
    setStripeCount(1);
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (StoredFile file : cluster.getFileOracle().getLiveFiles()) {
      if (file.stripeIndex() > 0) {
        for (SimulatedNode node : cluster.getNodes(Role.STORAGE)) {
          node.getDirectory().deleteFile(Directory.formatStoredFileName(file));
        }
      }
    }

    cluster.startNodes();

    cluster.pollUntil(
        "the status names the file",
        () ->
            cluster
                .fetchStatus()
                .orElseThrow()
                .problems()
                .toString()
                .contains("returns the checkpoint files"));
  }

  private void startWithRecords() {
    cluster = SimulatedCluster.startCluster(/* seed= */ 1, SPEC);
    client = new ScenarioClient(cluster);
    IntStream.range(0, RECORD_COUNT / 2).forEach(index -> client.commitRecord(index, RECORD_BYTES));
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    waitForTrim(RECORD_COUNT / 2);
    IntStream.range(RECORD_COUNT / 2, RECORD_COUNT)
        .forEach(index -> client.commitRecord(index, RECORD_BYTES));
    assertThat(cluster.getFileOracle().getLiveFiles())
        .extracting(StoredFile::stripeIndex)
        .contains(0, 1, 2);
  }

  private void waitForTrim(long offset) {
    cluster.pollUntil(
        "the log is trimmed beyond offset=" + offset,
        () ->
            cluster.getNodes(Role.STORAGE).stream()
                .allMatch(node -> node.getHealth().storage().trimOffset() > offset));
  }

  private void setStripeCount(int stripeCount) {
    cluster.reloadTopology(createTopology(stripeCount, cluster.getSpec().topology().nodes()));
  }

  private static Topology createTopology(int stripeCount, List<Topology.Node> nodes) {
    return new Topology(SPEC.topology().clusterId(), 1, stripeCount, 1, nodes);
  }

  private void assertRemovalWaitsFor(String expectedRemedy) {
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getLayout().stripes()).hasSize(3);
    assertThat(cluster.fetchStatus().orElseThrow().problems())
        .extracting(Problem::remedy)
        .anyMatch(remedy -> remedy.contains(expectedRemedy));
  }

  /** All other nodes lose their power, so the readers need every file and entry. */
  private void assertRecordsSurviveRemovalOfSpares() {
    Layout layout = cluster.getLayout();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.reloadTopology(
        createTopology(
            layout.stripes().size(),
            SPEC.topology().nodes().stream()
                .filter(node -> !node.hasRole(Role.STORAGE) || layout.hasNode(node.id()))
                .toList()));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilServing();
    for (int index = 0; index < RECORD_COUNT; index++) {
      Key key = Key.of(ScenarioClient.TABLE, "record-" + index);
      byte[] expected = new byte[RECORD_BYTES];
      new Random(index).nextBytes(expected);
      var result = cluster.waitForResult(client.getApi().runReadOnly(view -> view.get(key)));
      assertThat(result.value().orElseThrow()).isEqualTo(expected);
    }
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    assertThat(cluster.getFileOracle().hasAllCopies()).isTrue();
  }
}
