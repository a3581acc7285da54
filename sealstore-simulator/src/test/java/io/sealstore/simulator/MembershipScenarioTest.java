package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.protocol.message.LogMessage.Acknowledge;
import io.sealstore.protocol.message.LogMessage.Stage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A failed member is replaced, and a working one is never removed without a replacement. */
class MembershipScenarioTest {
  private static final double DEFAULT_FREE_SHARE = 0.4;
  private static final long HANGING_LATENCY_MILLIS = 6000;

  private SimulatedCluster cluster;

  /** The share of the minimum free space that another program leaves on an exhausted disk. */
  private double freeShare = DEFAULT_FREE_SHARE;

  private long exhaustionSeed = 1;

  private ObjLongConsumer<SimulatedDirectory> spaceFault = SimulatedDirectory::limitFreeBytes;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"layout-2", "storage-2"})
  void replacesMemberWhoseDiskHangs(String nodeId) {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 1));
    var client = new ScenarioClient(cluster);
    cluster.getNode(nodeId).setDiskLatency(DAYS.toNanos(100));
    client.commitRecord(0, 10);
    if (nodeId.startsWith("layout")) {
      cluster.getNode("storage-0").kill();
    }

    cluster.waitUntil(() -> !cluster.getLayout().hasNode(nodeId), RECOVERY_TIMEOUT);

    cluster.pollUntil("every group is repaired", cluster::isFullyReplicated);
    assertThat(cluster.fetchStatus().orElseThrow().problems())
        .extracting(Problem::cause)
        .anyMatch(cause -> cause.contains("[" + nodeId + "] hang"));
    cluster.getNode("storage-1").kill();
    client.commitRecord(1, 10);
  }

  @Test
  void replacesMemberWhoseDiskNeverCatchesUp() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 1));
    var client = new ScenarioClient(cluster);
    cluster.getNode("storage-2").setDiskLatency(MILLISECONDS.toNanos(2000));

    for (int index = 0; index < 300; index++) {
      client.commitRecord(index, 10);
      cluster.runFor(Duration.ofMillis(200));
    }

    assertThat(cluster.getLayout().hasNode("storage-2")).isFalse();
  }

  @Test
  void keepsSlowMemberIfSpareIsSlowTooAndReportsThemUntilRepair() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 1));
    var _ = new SteadyClient(cluster, Duration.ofMillis(500));
    List<SimulatedNode> slowNodes =
        Stream.of("storage-2", "storage-3").map(cluster::getNode).toList();
    slowNodes.forEach(node -> node.setDiskLatency(MILLISECONDS.toNanos(2000)));
    cluster.runFor(Duration.ofSeconds(90));
    long epoch = cluster.getLayout().epoch();
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getLayout().epoch()).isEqualTo(epoch);
    assertThat(cluster.getReplicas(0)).hasSize(3);
    assertThat(cluster.fetchStatus().orElseThrow().problems().toString())
        .contains("[storage-2, storage-3] keep taking");
    slowNodes.forEach(node -> node.setDiskLatency(cluster.getSpec().diskLatencyNanos()));
    cluster.pollUntil(
        "no disk is slow", () -> cluster.fetchStatus().orElseThrow().problems().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 1000, 2000})
  void commitsWithoutEpochChangeWhileAllDisksAreSlow(long latencyMillis) {
    SteadyClient client = startLoadOnSlowDisks(latencyMillis);
    client.resetMeasurements();
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(client.getMaxGap()).isLessThan(Duration.ofMillis(10 * latencyMillis));
    assertThat(cluster.getLayout().epoch()).isOne();
  }

  /** A task takes up to twice the latency. With 10 s, all disks would count as hung. */
  @ParameterizedTest
  @ValueSource(longs = {4000, 4900})
  void commitsBeforeAndAfterFailoverWhileEveryWriteTakesSeconds(long latencyMillis) {
    var _ = startLoadOnSlowDisks(latencyMillis);

    assertCommitsBeforeAndAfterFailover();
  }

  private void assertCommitsBeforeAndAfterFailover() {
    commitWithLongTimeout("before");
    assertThat(cluster.getLayout().epoch()).isOne();

    cluster.getSequencer().kill();
    cluster.runFor(Duration.ofMinutes(2));

    commitWithLongTimeout("after");
    // After the failover, each of the three replicas is left out at most once.
    assertThat(cluster.getLayout().epoch() <= 5).as("layout=%s", cluster.getLayout()).isTrue();
  }

  /** A task takes up to 12 s. One seed can pass by chance, and no oracle may fail. */
  @Test
  @ExpectedToFail(
      value = "all-disks-hang-at-times",
      withExceptions = {CompletionException.class, AssertionFailedError.class})
  void commitsBeforeAndAfterFailoverWhileAllDisksHangAtTimes() {
    for (int seed = 1; seed <= 20; seed++) {
      var _ = startLoadOnSlowDisks(seed, HANGING_LATENCY_MILLIS);
      assertCommitsBeforeAndAfterFailover();
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recoversOnceAllDisksHaveStoppedHanging(long seed) {
    var _ = startLoadOnSlowDisks(seed, HANGING_LATENCY_MILLIS);
    cluster.getSequencer().kill();
    cluster.runFor(Duration.ofMinutes(2));

    cluster.getNodes().forEach(node -> node.setDiskLatency(cluster.getSpec().diskLatencyNanos()));

    cluster.pollUntil("every group is repaired", cluster::isFullyReplicated);
    commitWithLongTimeout("after");
  }

  @Test
  void replacesSequencerThatReleasesNothingWhileDisksAreBusy() {
    SteadyClient client = startLoadOnSlowDisks(/* latencyMillis= */ 500);
    String sequencerId = cluster.getSequencer().getId();
    var _ =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof Acknowledge && sent.receiverId().equals(sequencerId));

    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getSequencer().getId()).isNotEqualTo(sequencerId);
    client.resetMeasurements();
    assertThat(client.getMaxGap()).isLessThan(Duration.ofSeconds(5));
  }

  private SteadyClient startLoadOnSlowDisks(long latencyMillis) {
    return startLoadOnSlowDisks(/* seed= */ 1, latencyMillis);
  }

  private SteadyClient startLoadOnSlowDisks(long seed, long latencyMillis) {
    cluster =
        SimulatedCluster.startCluster(
            seed, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));
    var client = new SteadyClient(cluster, Duration.ofMillis(500));
    cluster.runFor(Duration.ofSeconds(1));
    cluster
        .getNodes(Role.STORAGE)
        .forEach(node -> node.setDiskLatency(MILLISECONDS.toNanos(latencyMillis)));
    cluster.runFor(Duration.ofSeconds(60));
    return client;
  }

  private void commitWithLongTimeout(String partitionKey) {
    cluster.waitForResult(
        cluster
            .connectClient()
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(50)),
                Map.of(),
                writes -> writes.put(Key.of(ScenarioClient.TABLE, partitionKey), new byte[1])));
  }

  @Test
  void repairsStripeWithoutRemovingSlowReplicaOfAnother() {
    restartOneOfTwoSlowReplicas(/* sealDelayMillis= */ 300);

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertThat(cluster.isFullyReplicated()).isTrue();
  }

  @Test
  void stopsChangingEpochsIfTwoReplicasSealAfterTimeout() {
    // Some delays converge by chance.
    for (long sealDelayMillis : List.of(950L, 1000L, 1200L, 2000L, 3000L)) {
      restartOneOfTwoSlowReplicas(sealDelayMillis);
      cluster.runFor(Duration.ofSeconds(30));
      long epoch = cluster.getLayout().epoch();

      cluster.runFor(Duration.ofSeconds(30));

      assertThat(cluster.getLayout().epoch())
          .as("epoch, sealDelayMillis=%d", sealDelayMillis)
          .isEqualTo(epoch);
      assertThat(cluster.isFullyReplicated())
          .as("isFullyReplicated, sealDelayMillis=%d", sealDelayMillis)
          .isTrue();
      cluster.close();
    }
  }

  @Test
  void handsOverPromptlyDuringSecondHangOfDisk() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    var client = new SteadyClient(cluster, Duration.ofMillis(50));
    SimulatedNode node = cluster.getNode("storage-2");
    node.setDiskLatency(MILLISECONDS.toNanos(60_000));
    cluster.waitUntil(() -> !cluster.getLayout().hasNode(node.getId()), RECOVERY_TIMEOUT);
    node.setDiskLatency(cluster.getSpec().diskLatencyNanos());
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    node.setDiskLatency(DAYS.toNanos(100));
    cluster.runFor(Duration.ofMillis(500));
    client.resetMeasurements();

    cluster.getSequencer().stopGracefully();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(client.getMaxGap()).isLessThan(PartitionCheck.MAX_GAP);
  }

  private void restartOneOfTwoSlowReplicas(long sealDelayMillis) {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 2, 1, 0));
    SimulatedNode restarted = cluster.getReplicas(0).getLast();
    List<String> slowIds = List.of(restarted.getId(), cluster.getReplicas(1).getLast().getId());
    cluster
        .getNetwork()
        .holdMessages(sent -> sent.message() instanceof Sealed && slowIds.contains(sent.senderId()))
        .setDelay(MILLISECONDS.toNanos(sealDelayMillis));

    restarted.kill();
    restarted.start();
    cluster.runFor(Duration.ofSeconds(10));
  }

  @Test
  void keepsEpochWhileOneReplicaIsFullAndOneIsDownAndThenUsesSpares() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 2));
    // Until then the nodes write their owner files.
    cluster.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> spares = Stream.of("storage-3", "storage-4").map(cluster::getNode).toList();
    spares.forEach(SimulatedNode::kill);
    SimulatedNode full = cluster.getNode("storage-1");
    full.getDirectory().limitFreeBytes(0);
    cluster.waitUntil(() -> full.getHealth().storage().isDiskFull(), RECOVERY_TIMEOUT);
    var workload = Workload.startWorkload(cluster);
    workload.waitUntilCommitsResume();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.fetchStatus().orElseThrow().problems())
        .extracting(Problem::cause)
        .contains("Stripe 0 stores no commits on nodes=[storage-1], whose disks are full.");

    cluster.getNode("storage-0").kill();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getNode("storage-2").getHealth().storage().sealedEpoch()).isZero();
    spares.forEach(SimulatedNode::start);
    cluster.waitUntil(() -> cluster.getReplicas(0).containsAll(spares), RECOVERY_TIMEOUT);
    workload.waitUntilCommitsResume();
    workload.finishWorkload();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void swapsMembersOfTwoStripesToSeparateFailureDomains(long seed) {
    cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(1, 2, 1, 0));
    var workload = Workload.startWorkload(cluster);
    cluster.runFor(Duration.ofSeconds(1));

    List<String> nodeIds = moveTwoReplicasToOneDomain();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertThat(cluster.fetchStatus().orElseThrow().isFullyReplicated()).isTrue();
    for (String nodeId : nodeIds) {
      cluster.getNode(nodeId).replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
      cluster.getNode(nodeId).start();
    }
    workload.waitUntilCommitsResume();
    workload.finishWorkload();
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  /** The first controller's messages of one phase arrive while or after another takes over. */
  @ParameterizedTest
  @MethodSource("listSwapSeeds")
  void losesNothingIfAnotherControllerOvertakesSwap(long seed) {
    cluster = SimulatedCluster.startCluster(seed, ClusterSpec.of(1, 2, 1, 0));
    Simulation simulation = cluster.getSimulation();
    var workload = Workload.startWorkload(cluster);
    cluster.runFor(Duration.ofSeconds(1));
    // The seal then finds entries that it must copy.
    MessageRule writes =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                (sent.message() instanceof Write || sent.message() instanceof Stage)
                    && simulation.drawBoolean(0.3));
    List<Class<?>> types = List.of(Seal.class, CopyEntry.class, Accept.class, NewLayout.class);
    Class<?> heldType = types.get((int) (seed % types.size()));
    List<String> heldIds =
        cluster.getNodes().stream()
            .map(SimulatedNode::getId)
            .filter(_ -> simulation.drawBoolean(0.6))
            .toList();
    MessageRule requests =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.senderId().equals("layout-0")
                    && heldType.isInstance(sent.message())
                    && heldIds.contains(sent.receiverId()));

    Topology topology = cluster.getSpec().topology();
    var _ = moveTwoReplicasToOneDomain();
    cluster.waitUntil(
        () -> !requests.getHeldMessages().isEmpty() || cluster.getLayout().epoch() > 1,
        RECOVERY_TIMEOUT);
    cluster.runFor(Duration.ofMillis(2));
    writes.dropMessages();
    cluster.getNode("layout-0").pause();
    SimulatedNode failed = simulation.drawElement(cluster.getNodes(Role.STORAGE));
    failed.losePower();
    cluster.runFor(Duration.ofMillis(simulation.drawLogUniform(400, 2000)));
    requests.releaseMessages();
    cluster.getNode("layout-0").resume();

    workload.waitUntilCommitsResume();
    failed.replaceDirectory(new SimulatedDirectory(simulation));
    failed.start();
    // A replica that was dropped before the swap cannot rejoin beside one of its failure domain.
    cluster.reloadTopology(topology);
    workload.finishWorkload();
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  static LongStream listSwapSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("swap.seedCount", 8));
  }

  private List<String> moveTwoReplicasToOneDomain() {
    List<String> nodeIds = cluster.getLayout().stripes().getFirst().getNodeIds().subList(0, 2);
    Topology topology = cluster.getSpec().topology();
    List<Topology.Node> nodes =
        topology.nodes().stream()
            .map(node ->
                nodeIds.contains(node.id())
                    ? new Topology.Node(node.id(), node.roles(), "host", 0)
                    : node)
            .toList();
    cluster.reloadTopology(new Topology(topology.clusterId(), 1, 2, 1, nodes));
    return nodeIds;
  }

  @Test
  void servesReadsWhileRejoinWaitsForSpaceToCopyEntries() {
    freeShare = 0;
    List<SimulatedNode> fullNodes = exhaustTwoDisksBesideUnreleasedEntry();

    stopNode(fullNodes.getFirst());
    fullNodes.getFirst().start();

    assertServesReads(fullNodes);
    assertThat(cluster.fetchStatus().orElseThrow().problems().toString())
        .contains("No node can join until the full disks");
    fullNodes.forEach(node -> node.getDirectory().limitFreeBytes(1L << 30));
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
  }

  @Test
  void servesReadsAfterFailoverWithoutSpaceToCopyEntries() {
    List<SimulatedNode> fullNodes = exhaustTwoDisksBesideUnreleasedEntry();

    stopNode(fullNodes.getFirst());
    fullNodes.getFirst().start();
    runWithExhaustedDisks(fullNodes, /* seconds= */ 1);
    cluster.getSequencer().kill();

    assertServesReads(fullNodes);
  }

  @Test
  void servesReadsAfterFailoverWhileOtherProgramTakesEveryByte() {
    spaceFault = SimulatedDirectory::fillFileSystem;
    assertServesReadsAfterFailoverWithoutSpace();
  }

  /** One seed can pass by chance. */
  @Test
  @ExpectedToFail(
      value = "failover-on-exhausted-disks-stops-reads: the pool of free files is used up too",
      withExceptions = CompletionException.class)
  void servesReadsAfterFailoverWithoutFreeBytesAndFreeFiles() {
    for (exhaustionSeed = 1; exhaustionSeed <= 20; exhaustionSeed++) {
      freeShare = DEFAULT_FREE_SHARE;
      assertServesReadsAfterFailoverWithoutSpace();
      cluster.close();
    }
  }

  private void assertServesReadsAfterFailoverWithoutSpace() {
    List<SimulatedNode> fullNodes = exhaustTwoDisksBesideUnreleasedEntry();
    stopNode(fullNodes.getFirst());
    fullNodes.getFirst().start();
    runWithExhaustedDisks(fullNodes, /* seconds= */ 1);

    freeShare = 0;
    runWithExhaustedDisks(fullNodes, /* seconds= */ 1);
    cluster.getSequencer().kill();

    assertServesReads(fullNodes);
  }

  private List<SimulatedNode> exhaustTwoDisksBesideUnreleasedEntry() {
    cluster = SimulatedCluster.startCluster(exhaustionSeed, ClusterSpec.of(1, 1, 1, 0));
    var _ = new SteadyClient(cluster, Duration.ofMillis(20));
    cluster.runFor(Duration.ofSeconds(1));
    List<SimulatedNode> fullNodes = cluster.getReplicas(0).subList(0, 2);
    var _ =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof WriteMarkers
                    || (sent.message() instanceof Write
                        && fullNodes.contains(cluster.getNode(sent.receiverId()))));
    runWithExhaustedDisks(fullNodes, /* seconds= */ 2);
    return fullNodes;
  }

  /** Another program also takes the space of the files that the nodes delete. */
  private void runWithExhaustedDisks(List<SimulatedNode> nodes, int seconds) {
    long minFreeBytes = cluster.getSpec().settings().storage().files().minFreeBytes();
    for (int count = 0; count < 100 * seconds; count++) {
      nodes.forEach(
          node -> spaceFault.accept(node.getDirectory(), (long) (minFreeBytes * freeShare)));
      cluster.runFor(Duration.ofMillis(10));
    }
  }

  private void assertServesReads(List<SimulatedNode> fullNodes) {
    runWithExhaustedDisks(fullNodes, /* seconds= */ 5);
    Key key = Key.of(ScenarioClient.TABLE, "absent");
    assertThat(
            cluster
                .waitForResult(
                    cluster
                        .connectClient()
                        .getApi()
                        .runReadOnly(transaction -> transaction.get(key)))
                .value())
        .isEmpty();
  }

  /** The first node to stop is the sequencer, and each later one may have taken over. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1", "true, 2", "false, 0", "false, 1", "false, 2"})
  void keepsGroupsWhenAllNodesStopOneAfterAnother(boolean isSecondSequencer, int lostIndex) {
    List<Topology.Node> nodes =
        Stream.of("node-0", "node-1", "node-2")
            .map(id -> new Topology.Node(id, List.of(Role.values()), id, 0))
            .toList();
    cluster =
        SimulatedCluster.startCluster(
            1, ClusterSpec.of(1, 1, 1, 0).withTopology(new Topology("simulated", 1, 1, 1, nodes)));
    var client = new ScenarioClient(cluster);
    List<SimulatedNode> stoppedNodes = new ArrayList<>();
    client.commitRecord(0, 10);
    stoppedNodes.add(cluster.getSequencer());
    stopNode(stoppedNodes.getFirst());
    client.commitRecord(1, 11);
    cluster.getNodes().stream()
        .filter(node -> !stoppedNodes.contains(node))
        .sorted(comparing(node -> node.equals(cluster.getSequencer()) != isSecondSequencer))
        .toList()
        .forEach(node -> {
          stopNode(node);
          stoppedNodes.add(node);
        });

    assertThat(cluster.getLayout().layoutServers().members()).hasSize(3);
    assertThat(cluster.getReplicas(0)).hasSize(3);
    String lostId = stoppedNodes.remove(lostIndex).getId();
    List<String> startedIds = stoppedNodes.stream().map(SimulatedNode::getId).toList();
    startedIds.forEach(nodeId -> cluster.getNode(nodeId).start());
    cluster.runFor(Duration.ofSeconds(2));
    long epoch = cluster.getLayout().epoch();
    for (String nodeId : startedIds) {
      var _ =
          cluster
              .getOperator()
              .sendRequest(nodeId, id -> new DeclareLostRequest(id, epoch, List.of(lostId)));
    }
    var laterClient = new ScenarioClient(cluster);
    laterClient.commitRecord(2, 12);
    for (int index = 0; index < 3; index++) {
      Key key = Key.of(ScenarioClient.TABLE, "record-" + index);
      assertThat(cluster.waitForResult(laterClient.getApi().runReadOnly(tx -> tx.get(key))).value())
          .map(value -> value.length)
          .contains(10 + index);
    }
  }

  @Test
  @ExpectedToFail(
      value = "operator-stop-evicts-stopped-member",
      withExceptions = AssertionError.class)
  void keepsGroupsOfFiveWhenTwoSequencersStopOneAfterAnother() {
    List<Topology.Node> nodes =
        Stream.of("node-0", "node-1", "node-2", "node-3", "node-4")
            .map(id -> new Topology.Node(id, List.of(Role.values()), id, 0))
            .toList();
    cluster =
        SimulatedCluster.startCluster(
            1, ClusterSpec.of(2, 1, 1, 0).withTopology(new Topology("simulated", 2, 1, 1, nodes)));

    stopNode(cluster.getSequencer());
    stopNode(cluster.getSequencer());

    assertThat(cluster.getReplicas(0)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsMemberThatOpensItsDiskSlowlyAfterRestart(boolean isRestoreWaiting) {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 1));
    SimulatedNode node = cluster.getNode("storage-0");
    stopNode(node);
    if (isRestoreWaiting) {
      var _ = cluster.getOperator().sendRequest("layout-0", id -> new AdvanceRequest(id, 100));
    }
    cluster.runFor(Duration.ofSeconds(1));
    node.setDiskLatency(MILLISECONDS.toNanos(1500));
    node.start();
    cluster.runFor(Duration.ofSeconds(2));
    node.setDiskLatency(cluster.getSpec().diskLatencyNanos());

    cluster.waitUntil(() -> cluster.getLayout().epoch() > 1, RECOVERY_TIMEOUT);

    assertThat(cluster.getReplicas(0)).contains(node).hasSize(3);
  }

  private void stopNode(SimulatedNode node) {
    node.stopGracefully();
    cluster.waitUntil(() -> node.findMember() == null, RECOVERY_TIMEOUT);
  }
}
