package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.server.NodeSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every link is so slow that a commit or a read takes about as long as a gateway's stall. */
class SlowNetworkScenarioTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 4, 6, 7})
  void excludesNoGatewayWhoseReadsAndCommitsAreLateInTurn(long seed) {
    ClusterSpec base = ClusterSpec.of(1, 2, 2, 0);
    var spec =
        new ClusterSpec(
            base.topology(),
            NodeSettings.DEFAULT,
            /* networkLatencyNanos= */ MILLISECONDS.toNanos(20),
            base.diskLatencyNanos());
    try (var cluster = SimulatedCluster.startCluster(seed, spec)) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 1);
      long initialCount = countExclusions(cluster);

      for (int index = 0; index < 200; index++) {
        client.commitRecord(index, 1);
      }

      assertThat(countExclusions(cluster)).isEqualTo(initialCount);
    }
  }

  private static long countExclusions(SimulatedCluster cluster) {
    return cluster.getNodes(Role.GATEWAY).stream()
        .mapToLong(node -> node.getCounter("gateway_exclusions"))
        .sum();
  }
}
