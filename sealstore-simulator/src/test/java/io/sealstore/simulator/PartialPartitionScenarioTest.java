package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartialPartitionScenarioTest {
  private static final ClusterSpec SPEC = ClusterSpec.of(1, 1, 1, 1);

  @ParameterizedTest
  @ValueSource(strings = {"gateway-", "reader-"})
  void replacesSequencerThatItsClientsCannotReach(String clientPrefix) {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      cutLinks(cluster, cluster.getSequencer().getId(), clientPrefix);

      assertThat(client.commitRecord(1, 10)).isLessThan(Duration.ofSeconds(1));
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    }
  }

  @Test
  void keepsSequencerThatOneGatewayReaches() {
    try (var cluster = SimulatedCluster.startCluster(2, SPEC)) {
      cutLinks(cluster, cluster.getSequencer().getId(), "gateway-0");
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    }
  }

  @Test
  void backsOffWhenGatewaysReachNoSequencer() {
    try (var cluster = SimulatedCluster.startCluster(3, SPEC)) {
      cutLinks(cluster, "sequencer-", "gateway-");
      cluster.runFor(Duration.ofSeconds(60));

      assertThat(cluster.getLayout().epoch()).isBetween(3L, 10L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"storage-0", "layout-0"})
  void replacesMemberThatSendsButDoesNotReceive(String nodeId) {
    try (var cluster = SimulatedCluster.startCluster(4, SPEC)) {
      assertThat(isMember(cluster.getLayout(), nodeId)).isTrue();
      cluster.getNetwork().holdMessages(sent -> sent.receiverId().equals(nodeId));

      cluster.waitUntil(() -> !isMember(cluster.getLayout(), nodeId), Duration.ofSeconds(5));
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(cluster.getLayout().epoch()).isEqualTo(2);
      assertThat(cluster.isFullyReplicated()).isTrue();
    }
  }

  /** Three servers and a spare. The sequencer is on server 0, and each digit is a server. */
  @ParameterizedTest
  @CsvSource({
    "01, 01, 01, 0",
    "02, 01, 02, 0",
    "01, 12, 12, 0",
    "12, 12, 12, 0",
    "03, 01, 01, 0",
    "01, 01, 1, 1",
    "02, 12, 2, 1",
    "01, 1, 2, 1"
  })
  void settlesAfterLinkBetweenTwoServersIsCut(
      String cutHosts, String readerHosts, String gatewayHosts, int expectedChangeCount) {
    List<Topology.Node> nodes = new ArrayList<>();
    addNodes(nodes, "012", Role.LAYOUT, Role.SEQUENCER);
    addNodes(nodes, "0123", Role.STORAGE);
    addNodes(nodes, readerHosts, Role.READER);
    addNodes(nodes, gatewayHosts, Role.GATEWAY);
    var spec = SPEC.withTopology(new Topology("simulated", 1, 1, 1, nodes));
    try (var cluster = SimulatedCluster.startCluster(5, spec)) {
      var client = new ScenarioClient(cluster);
      cutLinks(cluster, cutHosts.charAt(0) + "-", cutHosts.charAt(1) + "-");
      for (int index = 0; index < 100; index++) {
        client.commitRecord(index, 10);
        cluster.runFor(Duration.ofMillis(100));
      }

      assertThat(cluster.getLayout().epoch()).isEqualTo(1 + expectedChangeCount);
      assertThat(cluster.getReplicas(0)).hasSize(3);
    }
  }

  private static void addNodes(List<Topology.Node> nodes, String hosts, Role... roles) {
    hosts
        .chars()
        .mapToObj(Character::toString)
        .forEach(
            host -> nodes.add(new Topology.Node(host + "-" + roles[0], List.of(roles), host, 0)));
  }

  private static boolean isMember(Layout layout, String nodeId) {
    return layout.layoutServers().hasNode(nodeId) || layout.stripes().getFirst().hasNode(nodeId);
  }

  private static void cutLinks(SimulatedCluster cluster, String firstPrefix, String secondPrefix) {
    BiPredicate<String, String> isCut =
        (from, to) -> from.startsWith(firstPrefix) && to.startsWith(secondPrefix);
    cluster
        .getNetwork()
        .holdMessages(sent ->
            isCut.test(sent.sender().nodeId(), sent.receiverId())
                || isCut.test(sent.receiverId(), sent.sender().nodeId()));
  }
}
