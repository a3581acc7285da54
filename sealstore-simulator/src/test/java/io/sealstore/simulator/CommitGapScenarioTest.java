package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What clients see of one fault or one planned epoch change. A failed call counts as slow. */
class CommitGapScenarioTest {
  private static final int SEED_COUNT = 5;

  @Test
  void replacesKilledSequencer() {
    assertMaxLatency(Duration.ofMillis(150), cluster -> cluster.getSequencer().kill());
  }

  @Test
  void replacesPausedSequencer() {
    assertMaxLatency(Duration.ofMillis(400), cluster -> cluster.getSequencer().pause());
  }

  @Test
  void replacesIsolatedSequencer() {
    assertMaxLatency(
        Duration.ofMillis(400),
        cluster -> {
          var _ = cluster.getNetwork().isolateHosts(List.of(cluster.getSequencer().getId()));
        });
  }

  @Test
  void addsRestartedReplica() {
    assertMaxLatency(
        Duration.ofMillis(100),
        cluster -> {
          SimulatedNode replica = cluster.getReplicas(0).getFirst();
          replica.kill();
          replica.start();
        });
  }

  private static void assertMaxLatency(Duration limit, Consumer<SimulatedCluster> fault) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      try (var cluster =
          SimulatedCluster.startCluster(seed, ClusterSpec.of(1, 1, 1, 0).withProductionSizes())) {
        var client = new SteadyClient(cluster, Duration.ofMillis(10));
        cluster.runFor(Duration.ofMillis(cluster.getSimulation().getRandom().nextLong(500, 1500)));
        client.resetMeasurements();

        fault.accept(cluster);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(cluster.getLayout().epoch()).as("epoch, seed=%d", seed).isEqualTo(2);
        assertThat(client.getMaxLatency()).as("latency, seed=%d", seed).isLessThan(limit);
      }
    }
  }
}
