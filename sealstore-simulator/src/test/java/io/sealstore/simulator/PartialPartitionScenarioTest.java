package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.Layout;
import java.time.Duration;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

      cluster.waitUntil(() -> cluster.getLayout().epoch() == 2, Duration.ofSeconds(1));
      client.commitRecord(1, 10);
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
