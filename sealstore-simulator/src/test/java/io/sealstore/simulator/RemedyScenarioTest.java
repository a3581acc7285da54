package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Faults come a few seconds apart, and one node is lost for good. An operator who does only what
 * the status prints must get a cluster without problems.
 */
@SuppressWarnings("NullAway.Init")
class RemedyScenarioTest {
  private static final int FAULT_COUNT = 6;
  private static final int MAX_REMEDY_COUNT = 20;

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

    for (int count = 0; count < MAX_REMEDY_COUNT && !fetchProblemsLater().isEmpty(); count++) {
      var _ = fetchProblems().stream().anyMatch(this::tryRunRemedy);
    }

    assertThat(fetchProblemsLater()).isEmpty();
    client.resetMeasurements();
    assertThat(client.getMaxGap()).isLessThan(PartitionCheck.MAX_GAP);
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
