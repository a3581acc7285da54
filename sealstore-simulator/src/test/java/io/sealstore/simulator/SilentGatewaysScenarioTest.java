package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How long clients need to find a working gateway when several are paused together. */
class SilentGatewaysScenarioTest {
  private static final int GATEWAY_COUNT = 9;
  private static final int CLIENT_COUNT = 54;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, MessageCensus.createSpec(1, 1, GATEWAY_COUNT));

  @Test
  void commitsWithinTwoSeconds() {
    assertThat(measureMaxGap(/* pausedCount= */ 7)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void spendsOneSilenceTimeoutPerPausedGateway() {
    assertThat(measureMaxGap(/* pausedCount= */ 8)).isLessThan(Duration.ofMillis(8 * 600 + 500));
  }

  private Duration measureMaxGap(int pausedCount) {
    List<SteadyClient> clients =
        Stream.generate(() -> new SteadyClient(cluster, Duration.ofMillis(200)))
            .limit(CLIENT_COUNT)
            .toList();
    cluster.runFor(Duration.ofSeconds(1));
    clients.forEach(SteadyClient::resetMeasurements);

    cluster.getNodes(Role.GATEWAY).subList(0, pausedCount).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(8));

    return clients.stream().map(SteadyClient::getMaxGap).max(Duration::compareTo).orElseThrow();
  }
}
