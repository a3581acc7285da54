package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults come a few seconds apart, and one node is lost for good. An operator who does only what
 * the status prints must get a cluster without problems.
 */
@SuppressWarnings("NullAway.Init")
class RemedyScenarioTest {
  private static final int FAULT_COUNT = 6;
  private static final int MAX_REMEDY_COUNT = 20;
  private static final int MEMORY_LIMIT_BYTES = 35_000;

  private final Map<String, Runnable> repairsByLink = new TreeMap<>();
  @AutoClose private SimulatedCluster cluster;
  private SimulatedNode lostNode;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("remedy.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversFromStagedFaultsWithPrintedRemedies(long seed) {
    cluster = SimulatedCluster.startCluster(seed, createSpec(seed));
    var client = new SteadyClient(cluster, Duration.ofMillis(500));
    stageFaults();

    for (int count = 0; count < MAX_REMEDY_COUNT && !staysWithoutProblems(); count++) {
      var _ = fetchProblems().stream().anyMatch(this::tryRunRemedy);
    }

    assertThat(fetchProblemsLater()).isEmpty();
    client.resetMeasurements();
    assertThat(client.getMaxGap()).isLessThan(PartitionCheck.MAX_GAP);
  }

  @ParameterizedTest
  @CsvSource({
    "storage-1, Free or add space",
    "storage-1, start a spare storage node",
    "storage-0 storage-1, Free or add space",
    "storage-0 storage-1, spare storage nodes",
    "layout-1, Free some space"
  })
  void recoversFromFullDisksWithPrintedRemedy(String faultyIds, String remedy) {
    List<SimulatedNode> nodes = startCluster(faultyIds);
    nodes.forEach(node -> node.getDirectory().limitFreeBytes(0));
    if (nodes.getFirst().hasRole(Role.LAYOUT)) {
      // Only an epoch change writes to this disk, and the first one frees its reserve.
      for (int count = 0; count < 2; count++) {
        cluster.getSequencer().stopGracefully();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getNodes(Role.SEQUENCER).forEach(SimulatedNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        nodes.getFirst().getDirectory().limitFreeBytes(0);
      }
    }

    for (SimulatedNode node : waitForRemedy(remedy, nodes)) {
      if (remedy.contains("spare")) {
        addNode("storage");
      } else {
        node.getDirectory().removeSpaceLimit();
      }
    }

    assertRecovery();
  }

  /** A disk with the longer latency hangs. */
  @ParameterizedTest
  @CsvSource({
    "3, Repair the disks",
    "3, start a spare storage node",
    "60, Repair the disks",
    "60, stop and replace them"
  })
  void recoversFromSlowDiskWithPrintedRemedy(int latencySeconds, String remedy) {
    List<SimulatedNode> nodes = startCluster("storage-1");
    nodes.getFirst().setDiskLatency(Duration.ofSeconds(latencySeconds).toNanos());

    SimulatedNode node = waitForRemedy(remedy, nodes).getFirst();
    if (remedy.startsWith("Repair")) {
      node.setDiskLatency(cluster.getSpec().diskLatencyNanos());
    } else {
      if (remedy.startsWith("stop")) {
        node.kill();
      }
      addNode("storage");
      cluster.waitUntil(() -> !cluster.getLayout().hasNode(node.getId()), RECOVERY_TIMEOUT);
      node.kill();
    }

    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(strings = {"more memory", "delete records"})
  void recoversFromFullMemoryWithPrintedRemedy(String remedy) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    cluster =
        SimulatedCluster.startCluster(
            1, FullMemoryScenarioTest.withoutEviction(spec, MEMORY_LIMIT_BYTES));
    var client = new ScenarioClient(cluster);
    client.commitRecord(0, MEMORY_LIMIT_BYTES);

    List<SimulatedNode> readers = waitForRemedy(remedy, cluster.getNodes(Role.READER));
    if (remedy.startsWith("delete")) {
      cluster.waitForResult(
          client
              .getApi()
              .commitConditionally(
                  TransactionOptions.DEFAULT,
                  Map.of(),
                  writes -> writes.delete(Key.of(ScenarioClient.TABLE, "record-0"))));
    } else {
      readers.forEach(reader -> reader.restartWithMemoryLimit(10L * MEMORY_LIMIT_BYTES));
    }

    assertRecovery();
  }

  private List<SimulatedNode> startCluster(String faultyIds) {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    var _ = new SteadyClient(cluster, Duration.ofMillis(500));
    cluster.runFor(Duration.ofSeconds(1));
    return Stream.of(faultyIds.split(" ")).map(cluster::getNode).toList();
  }

  /** Returns {@code faultyNodes} once a problem names exactly them, and offers {@code remedy}. */
  private List<SimulatedNode> waitForRemedy(String remedy, List<SimulatedNode> faultyNodes) {
    List<String> nodeIds = faultyNodes.stream().map(SimulatedNode::getId).toList();
    cluster.pollUntil(
        "the status offers remedy=" + remedy,
        () ->
            fetchProblems().stream()
                .anyMatch(problem ->
                    problem.remedy().contains(remedy)
                        && findWords("nodes=\\[(.*?)]", problem.cause()).equals(nodeIds)));
    return faultyNodes;
  }

  private void assertRecovery() {
    var _ = cluster.tryPollUntil(() -> fetchProblemsLater().isEmpty(), RECOVERY_TIMEOUT);
    assertThat(fetchProblems()).isEmpty();
    new ScenarioClient(cluster).commitRecord(1, 10);
  }

  /** One node for each role, or three or four nodes with all roles. */
  private static ClusterSpec createSpec(long seed) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    List<Topology.Node> nodes =
        IntStream.range(0, 2 + (int) (seed % 3))
            .mapToObj(index -> "node-" + index)
            .map(id -> new Topology.Node(id, List.of(Role.values()), id, 0))
            .toList();
    return seed % 3 == 0 ? spec : spec.withTopology(new Topology("simulated", 1, 1, 1, nodes));
  }

  private void stageFaults() {
    Simulation simulation = cluster.getSimulation();
    lostNode = simulation.drawElement(cluster.getNodes());
    List<SimulatedNode> otherNodes =
        cluster.getNodes().stream().filter(node -> !node.equals(lostNode)).toList();
    int lossIndex = simulation.getRandom().nextInt(FAULT_COUNT);
    for (int index = 0; index < FAULT_COUNT; index++) {
      SimulatedNode node = simulation.drawElement(otherNodes);
      SimulatedNode peer = simulation.drawElement(otherNodes);
      if (index == lossIndex) {
        lostNode.losePower();
      } else if (!node.equals(peer) && simulation.drawBoolean(0.2)) {
        repairsByLink.computeIfAbsent(
            ClusterStatus.CutLink.of(node.getId(), peer.getId()).toString(),
            _ -> cluster.getNetwork().blockLinks(List.of(node.getId()), List.of(peer.getId())));
      } else {
        node.kill();
        if (simulation.drawBoolean(0.3)) {
          node.start();
        }
      }
      cluster.runFor(Duration.ofMillis(simulation.drawLogUniform(300, 4000)));
    }
  }

  /** Returns false if {@code problem} asks for nothing that can be done. */
  private boolean tryRunRemedy(Problem problem) {
    List<String> startableIds =
        new ArrayList<>(findWords("Start (?:one of )?nodes=\\[(.*?)]", problem.remedy()));
    startableIds.remove(lostNode.getId());
    if (!startableIds.isEmpty()) {
      SimulatedNode node = cluster.getNode(cluster.getSimulation().drawElement(startableIds));
      if (node.findMember() == null) {
        node.start();
        return true;
      }
      // For a node without heartbeats, the status adds: "If they run, check their network."
      return repairLinks(link -> link.contains(node.getId()));
    }
    boolean hasRepairedLinks = repairLinks(findWords("links=\\[(.*?)]", problem.cause())::contains);
    List<String> roleNames = findWords("dd a node with role=(\\w+)", problem.remedy());
    roleNames.forEach(this::addNode);
    List<String> declaredIds = findWords("declare-lost --config FILE (.*?)'", problem.remedy());
    if (!declaredIds.isEmpty()) {
      long epoch = cluster.fetchStatus().orElseThrow().layout().epoch();
      for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
        var _ =
            cluster
                .getOperator()
                .sendRequest(server.getId(), id -> new DeclareLostRequest(id, epoch, declaredIds));
      }
    }
    return hasRepairedLinks || !roleNames.isEmpty() || !declaredIds.isEmpty();
  }

  private boolean repairLinks(Predicate<String> isNamed) {
    List<String> links = repairsByLink.keySet().stream().filter(isNamed).toList();
    links.forEach(link -> requireNonNull(repairsByLink.remove(link)).run());
    return !links.isEmpty();
  }

  private void addNode(String roleName) {
    List<Topology.Node> nodes = new ArrayList<>(cluster.getSpec().topology().nodes());
    String nodeId = "added-" + nodes.size();
    nodes.add(
        new Topology.Node(
            nodeId, List.of(Role.valueOf(roleName.toUpperCase(Locale.ROOT))), nodeId, 0));
    cluster.reloadTopology(new Topology("simulated", 1, 1, 1, nodes));
    cluster.getNode(nodeId).start();
  }

  private static List<String> findWords(String pattern, String text) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .flatMap(match -> Stream.of(match.group(1).split(",? ")))
        .toList();
  }

  /** A started node first rejoins its group, and only then can a cut link of it be noticed. */
  private boolean staysWithoutProblems() {
    return Stream.generate(this::fetchProblemsLater).limit(2).allMatch(List::isEmpty);
  }

  /** Leaves time for the automatic reactions, and for the detection of a cut link. */
  private List<Problem> fetchProblemsLater() {
    cluster.runFor(Duration.ofSeconds(5));
    return fetchProblems();
  }

  private List<Problem> fetchProblems() {
    List<String> serverIds = cluster.getSpec().topology().getNodeIds(Role.LAYOUT);
    return cluster
        .fetchStatus()
        .map(ClusterStatus::problems)
        .orElse(List.of(Problem.ofSilentLayoutServers(serverIds, "")));
  }
}
