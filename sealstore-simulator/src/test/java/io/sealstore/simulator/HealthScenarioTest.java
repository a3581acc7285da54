package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.CutLink;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.message.LayoutMessage.EchoReply;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The status must not depend on what a node believes of itself. */
class HealthScenarioTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 1));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"reader-1, 0", "reader-1, 5", "storage-2, 0", "storage-2, 5"})
  void reportsNodeThatIsCutOffFromSequencer(String nodeId, int commitCount) {
    waitUntilHealthy();
    Runnable heal =
        cluster.getNetwork().blockLinks(List.of(cluster.getSequencer().getId()), List.of(nodeId));
    commitRecords(commitCount);

    cluster.runFor(Duration.ofSeconds(4));

    assertLagIsReported(nodeId);
    if (commitCount > 0) {
      assertLagIsVisibleAtNode(nodeId);
    }
    heal.run();
    waitUntilHealthy();
    assertThat(cluster.getNode(nodeId).getMetric(getRole(nodeId) + "_ready")).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"SEQUENCER", "GATEWAY"})
  void reportsOutageOfIdleClusterWhoseReplicasAreCutOff(Role role) {
    waitUntilHealthy();
    Topology topology = cluster.getSpec().topology();
    Runnable heal =
        cluster
            .getNetwork()
            .blockLinks(topology.getNodeIds(Role.STORAGE), topology.getNodeIds(role));

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(fetchStatus().isAvailable()).isFalse();
    heal.run();
    waitUntilHealthy();
  }

  /** The node gets answers, but none that moves the end of its log. */
  @ParameterizedTest
  @ValueSource(strings = {"reader-1", "storage-2"})
  void reportsNodeThatStaysBehindWatermark(String nodeId) {
    waitUntilHealthy();
    MessageRule rule =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.receiverId().equals(nodeId)
                    && sent.message() instanceof Release release
                    && release.toOffset() > release.fromOffset());
    commitRecords(5);
    long watermark = fetchStatus().watermark();
    var emptyRelease =
        new Release(cluster.getLayout().epoch(), watermark + 100, watermark + 100, new long[0], 0);
    for (int count = 0; count < 40; count++) {
      var _ = cluster.getOperator().sendRequest(nodeId, _ -> emptyRelease);
      cluster.runFor(Duration.ofMillis(100));
    }

    assertLagIsReported(nodeId);
    assertLagIsVisibleAtNode(nodeId);
    rule.releaseMessages();
    waitUntilHealthy();
  }

  @Test
  void replacesMemberThatSharesFailureDomainAndReportsItUntilThen() {
    cluster.getNode("storage-3").kill();
    Topology topology = cluster.getSpec().topology();
    List<Topology.Node> nodes =
        topology.nodes().stream()
            .map(node ->
                node.id().equals("storage-1")
                    ? new Topology.Node(node.id(), node.roles(), "storage-0", 0)
                    : node)
            .toList();

    cluster.reloadTopology(new Topology(topology.clusterId(), 1, 1, 1, nodes));
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getReplicas(0)).hasSize(3);
    assertThat(fetchStatus().isFullyReplicated()).isFalse();
    assertProblem("[storage-0, storage-1] share a failure domain");
    cluster.getNode("storage-3").start();
    waitUntilHealthy();
    assertThat(cluster.getReplicas(0)).hasSize(3).contains(cluster.getNode("storage-3"));
    assertThat(cluster.getReplicas(0)).contains(cluster.getNode("storage-2"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void servesButReportsOtherToleranceInClusterFile(int tolerance) {
    commitRecords(1);
    Topology topology = cluster.getSpec().topology();
    cluster.getNodes().forEach(SimulatedNode::kill);

    cluster.reloadTopology(new Topology(topology.clusterId(), tolerance, 1, 1, topology.nodes()));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(10));

    commitRecords(1);
    assertThat(fetchStatus().isFullyReplicated()).isFalse();
    assertProblem("has tolerance=" + tolerance + ", but the log has tolerance=1");
  }

  @Test
  void reportsOutageIfNoGatewayAcceptsConnections() {
    waitUntilHealthy();
    cluster.getNode("gateway-1").kill();
    Runnable open = cluster.getNetwork().getHost("gateway-0").blockPort();

    cluster.runFor(Duration.ofSeconds(6));

    assertThat(fetchStatus().isAvailable()).isFalse();
    assertProblem("[gateway-0] send heartbeats, but accept no connections");
    open.run();
    cluster.getNode("gateway-1").start();
    waitUntilHealthy();
  }

  private void assertLagIsReported(String nodeId) {
    assertProblem("[" + nodeId + "] run, but do not follow the log");
    ClusterStatus status = fetchStatus();
    assertThat(status.isAvailable()).isTrue();
    assertThat(status.isFullyReplicated()).isEqualTo(getRole(nodeId).equals("reader"));
    assertThat(status.nodes())
        .filteredOn(node -> node.member().nodeId().equals(nodeId))
        .extracting(NodeStatus::health)
        .singleElement()
        .matches(
            health -> !health.reader().isReaderServing() && health.storage().repairedEpoch() == 0);
  }

  private void assertLagIsVisibleAtNode(String nodeId) {
    SimulatedNode node = cluster.getNode(nodeId);
    assertThat(node.getMetric(getRole(nodeId) + "_ready")).isZero();
    assertThat(node.getMetric("reader_lag_offsets") + node.getMetric("storage_repair_lag_offsets"))
        .isPositive();
  }

  private void assertProblem(String expectedCause) {
    assertThat(fetchStatus().problems())
        .extracting(Problem::cause)
        .anyMatch(cause -> cause.contains(expectedCause));
  }

  private static String getRole(String nodeId) {
    return nodeId.substring(0, nodeId.indexOf('-'));
  }

  @ParameterizedTest
  @CsvSource({
    "gateway-1, storage-1",
    "layout-1, layout-2",
    "reader-0, sequencer-1",
    "storage-0, storage-2",
    "reader-1, layout-2"
  })
  void namesOnlyTheUnusedLinkThatIsCut(String senderId, String receiverId) {
    waitUntilHealthy();
    Runnable heal = cluster.getNetwork().blockLinks(List.of(senderId), List.of(receiverId));
    cluster.runFor(Duration.ofSeconds(5));

    for (int count = 0; count < 20; count++) {
      assertThat(fetchStatus().cutLinks()).containsExactly(CutLink.of(senderId, receiverId));
      cluster.runFor(Duration.ofMillis(250));
    }
    heal.run();
    waitUntilHealthy();
  }

  @Test
  void reportsNoCutLinkForLateAnswers() {
    waitUntilHealthy();
    cluster.holdMessages(EchoReply.class).setDelay(Duration.ofMillis(1500).toNanos());

    assertNoCutLinkIsReported();
  }

  @Test
  void reportsNoCutLinkOfNodeThatWasPaused() {
    waitUntilHealthy();
    cluster.getNode("reader-1").pause();
    assertNoCutLinkIsReported();
    cluster.getNode("reader-1").resume();
    assertNoCutLinkIsReported();
  }

  private void assertNoCutLinkIsReported() {
    for (int count = 0; count < 100; count++) {
      cluster.runFor(Duration.ofMillis(100));
      assertThat(fetchStatus().cutLinks()).isEmpty();
    }
  }

  @Test
  void reportsCutLinkThatOneMoreFailureTurnsIntoOutage() {
    waitUntilHealthy();
    List<String> gatewayIds = cluster.getSpec().topology().getNodeIds(Role.GATEWAY);
    var _ =
        cluster
            .getNetwork()
            .blockLinks(gatewayIds, List.of(cluster.getReplicas(0).getFirst().getId()));
    commitRecords(5);

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(fetchStatus().listAllProblems()).isNotEmpty();
  }

  @Test
  void reportsIdleGatewayThatLacksClusterTime() {
    waitUntilHealthy();
    SimulatedNode gateway = cluster.getNode("gateway-0");
    MessageRule rule =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof Confirm && sent.receiverId().equals(gateway.getId()));
    gateway.kill();
    gateway.start();

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(fetchStatus().listAllProblems())
        .extracting(Problem::cause)
        .anyMatch(cause -> cause.contains(gateway.getId()));
    assertThat(gateway.getMetric("gateway_ready")).isZero();
    rule.releaseMessages();
    waitUntilHealthy();
    assertThat(gateway.getMetric("gateway_ready")).isOne();
  }

  private void commitRecords(int count) {
    var client = new ScenarioClient(cluster);
    IntStream.range(0, count).forEach(index -> client.commitRecord(index, 10));
  }

  private void waitUntilHealthy() {
    cluster.pollUntil("the status is healthy", () -> fetchStatus().listAllProblems().isEmpty());
  }

  private ClusterStatus fetchStatus() {
    return cluster.fetchStatus().orElseThrow();
  }
}
