package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The first seven of nine gateways are paused, so the readers' purges would get no reply there. */
class SilentSweepGatewayScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void deletesHoldAfterAtMostTwoTimeouts() {
    assertThat(countDeletesAfterExpiry(Duration.ofMillis(2400))).isOne();
  }

  @Test
  void deletesHoldBeforeItIsOverdue() {
    assertThat(countDeletesAfterExpiry(Duration.ofSeconds(1))).isOne();
  }

  private long countDeletesAfterExpiry(Duration delay) {
    Duration timeToLive = Duration.ofSeconds(5);
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(Key.of("hold", "1"), new byte[1], timeToLive)));
    cluster.getNodes(Role.GATEWAY).subList(0, 7).forEach(SimulatedNode::pause);
    cluster.runFor(timeToLive.plus(delay));
    return cluster.getNodes(Role.READER).stream()
        .mapToLong(reader -> reader.getCounter("reader_expired_records"))
        .sum();
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT);
    List<Topology.Node> nodes = new ArrayList<>(spec.topology().nodes());
    for (int index = 2; index < 9; index++) {
      String nodeId = "gateway-" + index;
      nodes.add(new Topology.Node(nodeId, List.of(Role.GATEWAY), nodeId, 0));
    }
    return spec.withTopology(new Topology("simulated", 1, 1, 1, nodes));
  }
}
