package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LayoutMessage.Echo;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A cluster of 250 nodes. A message costs 20 microseconds, which loads the layout servers as 1,000
 * nodes do at 5.
 */
class LargeClusterScenarioTest {
  @Test
  void boundsLinkTestsAndReplacesPausedSequencerWithinOneSecond() {
    ClusterSpec spec =
        MessageCensus.createSpec(
            /* stripeCount= */ 14, /* shardCount= */ 50, /* gatewayCount= */ 99);
    try (var cluster = SimulatedCluster.startCluster(1, spec.withProductionSizes())) {
      cluster.getNetwork().setMessageCost(Duration.ofNanos(20_000));
      cluster.waitUntil(
          () ->
              cluster.getNodes(Role.GATEWAY).stream()
                  .noneMatch(node -> node.getHealth().gateway().isStalled()),
          Duration.ofSeconds(10));
      assertIdleMessagesAreBounded(cluster);
      var client = new SteadyClient(cluster, Duration.ofMillis(50));
      cluster.runFor(Duration.ofMillis(500));
      Map<String, Integer> echoCountsBySenderId = new HashMap<>();
      cluster
          .getNetwork()
          .observeSends(sent -> {
            if (sent.message() instanceof Echo) {
              echoCountsBySenderId.merge(sent.senderId(), 1, Integer::sum);
            }
          });
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(Collections.max(echoCountsBySenderId.values())).isLessThan(100);
      long epoch = cluster.getLayout().epoch();
      client.resetMeasurements();

      cluster.getSequencer().pause();
      cluster.runFor(Duration.ofMillis(1500));

      assertThat(client.getMaxLatency()).isLessThan(Duration.ofSeconds(1));
      assertThat(cluster.getLayout().epoch()).isEqualTo(epoch + 1);
    }
  }

  /** Without longer periods, the sequencer would receive over 4,200 messages in a second. */
  private static void assertIdleMessagesAreBounded(SimulatedCluster cluster) {
    cluster.runFor(Duration.ofMillis(1500));
    Map<String, Integer> countsByReceiverId = new HashMap<>();
    cluster
        .getNetwork()
        .observeSends(sent -> countsByReceiverId.merge(sent.receiverId(), 1, Integer::sum));

    cluster.runFor(Duration.ofSeconds(1));

    assertThat(Collections.max(countsByReceiverId.values())).isLessThan(3000);
    assertThat(cluster.fetchStatus().orElseThrow().problems()).isEmpty();
  }
}
