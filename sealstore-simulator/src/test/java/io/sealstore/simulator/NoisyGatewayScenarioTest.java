package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage.Redirect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Many gateways whose delays vary independently, as on virtual machines near their capacity. */
class NoisyGatewayScenarioTest {
  private static final int GATEWAY_COUNT = 24;

  @Test
  void redirectsOnlyFromGatewayThatIsSlowBeyondNoise() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, createSpec())) {
      List<String> sourceIds = new ArrayList<>();
      cluster
          .getNetwork()
          .observeSends(sent -> {
            if (sent.message() instanceof Redirect) {
              sourceIds.add(sent.senderId());
            }
          });
      List<SimulatedNode> gateways = cluster.getNodes(Role.GATEWAY);
      gateways.forEach(_ -> new ScenarioClient(cluster).commitRecord(0, 10));

      varyDelays(cluster, gateways, /* seconds= */ 60);
      assertThat(sourceIds).isEmpty();

      gateways.getFirst().getHost().setCongestion(MILLISECONDS.toNanos(100));
      varyDelays(cluster, gateways.subList(1, GATEWAY_COUNT), /* seconds= */ 5);
      assertThat(sourceIds).containsOnly("gateway-0");
    }
  }

  /** Gives each gateway a new mean round trip of 2 to 30 ms every 500 ms. */
  private static void varyDelays(SimulatedCluster cluster, List<SimulatedNode> nodes, int seconds) {
    for (int step = 0; step < 2 * seconds; step++) {
      for (SimulatedNode node : nodes) {
        long delayMillis = cluster.getSimulation().drawLogUniform(2, 30);
        node.getHost().setCongestion(MILLISECONDS.toNanos(delayMillis));
      }
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    List<Topology.Node> nodes = new ArrayList<>(spec.topology().nodes());
    for (int index = 2; index < GATEWAY_COUNT; index++) {
      String id = "gateway-" + index;
      nodes.add(new Topology.Node(id, List.of(Role.GATEWAY), id, 0));
    }
    return spec.withTopology(new Topology(spec.topology().clusterId(), 1, 1, 1, nodes));
  }
}
