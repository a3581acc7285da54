package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The clock replies of one replica of three are 1.2 s late. */
class ClockRoundRateScenarioTest {
  private static final ClusterSpec SPEC =
      ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT);

  @AutoClose private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, SPEC);

  private int requestCount;

  @Test
  void keepsRequestRateIfDelayedClockIsCorrect() {
    checkRequestRate(Duration.ZERO);
  }

  @Test
  void keepsRequestRateIfDelayedClockIsAhead() {
    checkRequestRate(Duration.ofMinutes(1));
  }

  private void checkRequestRate(Duration wallClockError) {
    String nodeId = SPEC.topology().getNodes(Role.STORAGE).getLast().id();
    var network = cluster.getNetwork();
    network.observeSends(sent -> requestCount += sent.message() instanceof ConfirmRequest ? 1 : 0);
    network
        .holdMessages(sent -> sent.message() instanceof Confirm && sent.senderId().equals(nodeId))
        .setDelay(Duration.ofMillis(1200).toNanos());
    int baselineCount = measureRequestCount();

    network.getHost(nodeId).setWallClockError(wallClockError);
    cluster.getNode(nodeId).pause();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNode(nodeId).resume();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(measureRequestCount()).isLessThan(2 * baselineCount);
  }

  private int measureRequestCount() {
    requestCount = 0;
    cluster.runFor(Duration.ofSeconds(5));
    return requestCount;
  }
}
