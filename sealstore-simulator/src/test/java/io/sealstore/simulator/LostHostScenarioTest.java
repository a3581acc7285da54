package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage.DeclareLostReply;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.LayoutMessage.Prepare;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes stop under load, and some do not return (rule 4). */
class LostHostScenarioTest {
  private static final Duration OBSERVATION_TIME =
      Duration.ofNanos(Timing.SETTLING_TIME_NANOS).plusSeconds(3);
  private static final Pattern COMMAND_PATTERN =
      Pattern.compile("'sealstore declare-lost --config FILE (.+?)'. This assumes");

  private SimulatedCluster cluster;
  private Workload workload;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("lostHost.seedCount", 8));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversFromCleanStopOnlyWithCommandThatStatusPrints(long seed) {
    startRandomCluster(seed);
    stopCleanly();
    startNodesExcept(drawLostNodes());
    assertNoEpochChange(OBSERVATION_TIME);

    runPrintedCommand();

    workload.waitUntilCommitsResume();
    checkHealing();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversFromPowerLossWithCommandThatStatusPrints(long seed) {
    startRandomCluster(seed);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    startNodesExcept(drawLostNodes());
    assertNoEpochChange(Duration.ofSeconds(2));

    runPrintedCommand();

    workload.waitUntilCommitsResume();
    checkHealing();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoversGroupsThatHadShrunkBeforePowerLoss(long seed) {
    startCluster(seed, ClusterSpec.of(1, 1, 1, 0));
    Stream.of("layout-0", "storage-0").map(cluster::getNode).forEach(SimulatedNode::kill);
    cluster.waitUntil(
        () -> getGroups().allMatch(group -> group.members().size() == 2), RECOVERY_TIMEOUT);
    workload.waitUntilCommitsResume();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    startNodesExcept(List.of("layout-1", "storage-1"));
    assertNoEpochChange(Duration.ofSeconds(2));

    runPrintedCommand();

    workload.waitUntilCommitsResume();
    checkHealing();
  }

  /** The one layout server that remains must suspect the replica and the sequencer alone. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversIfHostOfShrunkenLayoutGroupAlsoRanOtherMembers(boolean losesSequencer) {
    startCluster(1, ClusterSpec.of(1, 1, 1, 1));
    Stream.of("layout-0", "layout-3").map(cluster::getNode).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(3));
    Stream.of("layout-1", "storage-1").map(cluster::getNode).forEach(SimulatedNode::losePower);
    if (losesSequencer) {
      cluster.getSequencer().losePower();
    }
    cluster.getNode("layout-3").start();
    assertNoEpochChange(Duration.ofSeconds(3));

    runPrintedCommand();

    workload.waitUntilCommitsResume();
    assertThat(cluster.getLayout().stripes().getFirst().getNodeIds()).doesNotContain("storage-1");
    checkHealing();
  }

  @ParameterizedTest
  @ValueSource(strings = {"layout", "storage"})
  void asksForReplacementIfTooFewMembersRemain(String role) {
    startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    cluster.getNode(role + "-0").kill();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNode(role + "-1").kill();
    cluster.getSequencer().kill();
    cluster.runFor(Duration.ofSeconds(2));
    String remedy = "Start one of nodes=[%s-0, %s-1], or add a node".formatted(role, role);
    assertThat(fetchProblems())
        .anyMatch(
            found -> found.remedy().contains("declare-lost") && found.remedy().contains(remedy));

    assertThat(declareLost(List.of(role + "-1"))).containsOnly("");

    assertNoEpochChange(Duration.ofSeconds(2));
    assertThat(fetchProblems().getFirst().remedy()).contains(remedy);
    assertThat(fetchProblems()).noneMatch(found -> found.cause().contains("full"));
    cluster.getNode(role + "-0").start();
    workload.waitUntilCommitsResume();
    checkHealing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForSpareLayoutNodesAfterPowerLoss(boolean doesSpareReturn) {
    startCluster(1, ClusterSpec.of(1, 1, 1, 2));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    startNodesExcept(List.of("layout-3", "layout-4"));
    assertNoEpochChange(Duration.ofSeconds(3));

    assertThat(fetchProblems().toString())
        .contains("declare-lost --config FILE layout-3 layout-4'");
    if (doesSpareReturn) {
      cluster.getNode("layout-4").start();
    } else {
      assertThat(declareLost(List.of("layout-3", "layout-4"))).containsOnly("");
    }

    workload.waitUntilCommitsResume();
    checkHealing();
  }

  @Test
  void acceptsDeclarationAfterEarlierDeclaredNodeHasReturned() {
    startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    Stream.of("storage-0", "storage-1").map(cluster::getNode).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(declareLost(List.of("storage-0"))).containsOnly("");
    cluster.getNode("storage-0").start();
    assertNoEpochChange(Duration.ofSeconds(2));

    runPrintedCommand();

    workload.waitUntilCommitsResume();
    checkHealing();
  }

  @Test
  void advisesNoStartOfRunningNodesAfterLossOfTwoDisks() {
    startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    for (String nodeId : List.of("storage-0", "storage-1")) {
      cluster.getNode(nodeId).replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
    }
    startNodesExcept(List.of());
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(fetchProblems().getFirst().cause()).contains("lack the start record");
    assertThat(fetchProblems())
        .extracting(Problem::remedy)
        .noneMatch(remedy -> remedy.startsWith("Start") || remedy.startsWith("Wait"));
  }

  /** If the members 0 and 1 ran without 2, then 0 and 2 would decide the same epoch again. */
  @Test
  void losesNoCommitIfOneDiskReturnsToVolumeSnapshotOfCleanStop() {
    startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    stopCleanly();
    List<SimulatedNode> nodes = Stream.of("layout-0", "storage-0").map(cluster::getNode).toList();
    List<SimulatedDirectory> copies =
        nodes.stream().map(node -> node.getDirectory().createCopy()).toList();
    startNodesExcept(List.of("layout-2", "storage-2"));
    cluster.runFor(OBSERVATION_TIME);
    cluster.getNodes().forEach(SimulatedNode::kill);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceDirectory(copies.get(index));
    }
    startNodesExcept(List.of("layout-1", "storage-1"));

    assertNoEpochChange(OBSERVATION_TIME);
    assertThat(fetchProblems()).anyMatch(found -> found.cause().contains("no recovery quorum"));
    checkHealing();
  }

  @ParameterizedTest
  @ValueSource(strings = {"layout", "storage"})
  void refusesIfAnotherDiskIsEmpty(String role) {
    startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNode(role + "-0").replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
    // The servers finish their queries while the member that will be lost still answers.
    MessageRule heldPrepares = cluster.holdMessages(Prepare.class);
    startNodesExcept(List.of());
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode(role + "-2").kill();
    heldPrepares.dropMessages();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(declareLost(List.of(role + "-2"))).containsOnly("");

    assertNoEpochChange(Duration.ofSeconds(5));
    assertThat(fetchProblems().getFirst().cause())
        .contains("nodes=[" + role + "-0, " + role + "-2]", "exceeds tolerance=1");
    checkHealing();
  }

  @Test
  void refusesDeclarationOfRunningNodeOrBeyondTolerance() {
    startCluster(1, ClusterSpec.of(1, 1, 1, 0));
    Stream.of("storage-0", "storage-1").map(cluster::getNode).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(declareLost(List.of("storage-2")))
        .containsOnly("node=storage-2 is running, so it is not lost");
    assertThat(declareLost(List.of("storage-9"))).containsOnly("node=storage-9 is not configured");
    assertThat(fetchProblems()).noneMatch(problem -> problem.remedy().contains("declare-lost"));
    assertThat(declareLost(List.of("storage-0"))).containsOnly("");
    assertThat(declareLost(List.of("storage-1")))
        .isNotEmpty()
        .allMatch(refusal -> refusal.contains("exceeds tolerance=1"));
    checkHealing();
  }

  private void startRandomCluster(long seed) {
    int tolerance = seed % 4 == 3 ? 2 : 1;
    startCluster(seed, ClusterSpec.of(tolerance, seed % 3 == 0 ? 2 : 1, 1, (int) (seed / 4 % 2)));
  }

  private void startCluster(long seed, ClusterSpec spec) {
    cluster = SimulatedCluster.startCluster(seed, spec);
    workload = Workload.startWorkload(cluster);
    cluster.runFor(Duration.ofMillis(cluster.getSimulation().drawLogUniform(100, 600)));
  }

  private void stopCleanly() {
    cluster.getNodes().forEach(SimulatedNode::stopGracefully);
    cluster.waitUntil(
        () -> cluster.getNodes().stream().allMatch(node -> node.findMember() == null),
        RECOVERY_TIMEOUT);
    cluster.getNodes().forEach(node -> node.getDirectory().losePower());
  }

  /** Returns between 1 and f members of each group. */
  private List<String> drawLostNodes() {
    Simulation simulation = cluster.getSimulation();
    int tolerance = cluster.getLayout().tolerance();
    return getGroups()
        .flatMap(group -> {
          List<String> nodeIds = new ArrayList<>(group.getNodeIds());
          Collections.shuffle(nodeIds, simulation.getRandom());
          return nodeIds.stream().limit(simulation.getRandom().nextInt(1, tolerance + 1));
        })
        .toList();
  }

  private Stream<Group> getGroups() {
    Layout layout = cluster.getLayout();
    return Stream.concat(Stream.of(layout.layoutServers()), layout.stripes().stream());
  }

  private void startNodesExcept(List<String> lostIds) {
    cluster.getNodes().stream()
        .filter(node -> !lostIds.contains(node.getId()))
        .forEach(SimulatedNode::start);
  }

  private void assertNoEpochChange(Duration duration) {
    long epoch = cluster.getLayout().epoch();
    cluster.runFor(duration);
    assertThat(cluster.getLayout().epoch()).isEqualTo(epoch);
  }

  private void runPrintedCommand() {
    Matcher command = COMMAND_PATTERN.matcher(fetchProblems().toString());
    assertThat(command.find()).isTrue();
    List<String> nodeIds = List.of(command.group(1).split(" "));
    cluster.pollUntil(
        "no group names a lost node",
        () -> {
          assertThat(declareLost(nodeIds)).containsOnly("");
          return getGroups().noneMatch(group -> nodeIds.stream().anyMatch(group::hasNode));
        });
  }

  /** Returns the refusal of each layout server that runs. */
  private List<String> declareLost(List<String> nodeIds) {
    reconnectOperator();
    long epoch = cluster.getLayout().epoch();
    return cluster.getNodes(Role.LAYOUT).stream()
        .filter(server -> server.findMember() != null)
        .flatMap(server ->
            cluster
                .getOperator()
                .fetchReply(
                    server.getId(),
                    id -> new DeclareLostRequest(id, epoch, nodeIds),
                    DeclareLostReply.class)
                .stream())
        .map(DeclareLostReply::refusal)
        .toList();
  }

  private List<Problem> fetchProblems() {
    reconnectOperator();
    return cluster.fetchStatus().map(ClusterStatus::problems).orElseThrow();
  }

  /** The first request after a power loss is lost with its connection. */
  private void reconnectOperator() {
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      cluster.pollUntil(
          "node=" + server.getId() + " answers",
          () ->
              server.findMember() == null
                  || cluster
                      .getOperator()
                      .fetchReply(server.getId(), StatusRequest::new, StatusReply.class)
                      .isPresent());
    }
  }

  /** The lost nodes return with their disks after all, which must be harmless. */
  private void checkHealing() {
    startNodesExcept(List.of());
    workload.finishWorkload();
    new ConvergenceCheck(cluster).waitUntilConverged();
  }
}
