package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * At tolerance 0 on three hosts, the wall clock of the only layout server has drifted 3 s ahead.
 */
class FastLayoutClockScenarioTest {
  private static final Key HOLD = Key.of("hold", "1");
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(4);
  private static final List<Topology.Node> NODES =
      List.of(
          new Topology.Node("layout", List.of(Role.LAYOUT), "layout", 0),
          new Topology.Node(
              "reader", List.of(Role.SEQUENCER, Role.STORAGE, Role.READER), "reader", 0),
          new Topology.Node("gateway", List.of(Role.GATEWAY), "gateway", 0));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          ClusterSpec.of(0, 1, 1, 0)
              .withSettings(NodeSettings.DEFAULT)
              .withTopology(new Topology("simulated", 0, 1, 1, NODES)));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @BeforeEach
  void advanceLayoutClock() {
    for (int errorMillis = 10; errorMillis <= 3000; errorMillis += 10) {
      cluster.getNetwork().getHost("layout").setWallClockError(Duration.ofMillis(errorMillis));
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  @Test
  void expiresHoldOnTimeIfFastClockRepliesLast() {
    delayClockReplies("layout");

    checkExpiry();
  }

  @Test
  void expiresHoldOnTimeIfCorrectClockRepliesLast() {
    delayClockReplies("reader");

    checkExpiry();
  }

  @Test
  void expiresHoldOnTimeAfterPauseOfLayoutServer() {
    delayClockReplies("layout");
    pauseLayoutServer();

    checkExpiry();
  }

  @Test
  void expiresHoldOnTimeWhileLayoutServerIsDown() {
    cluster.getNode("layout").kill();

    checkExpiry();
  }

  @Test
  void expiresHoldOnTimeWhileLayoutServerIsDownAfterPause() {
    pauseLayoutServer();
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getNode("layout").kill();

    checkExpiry();
  }

  /** The replies are the same as after a suspension of the two other hosts. */
  @Test
  void expiresHoldLateByErrorOfOnlyReplica() {
    Duration error = Duration.ofSeconds(3);
    cluster.getNetwork().getHost("layout").setWallClockError(Duration.ZERO);
    cluster.getNetwork().getHost("reader").setWallClockError(error);

    checkExpiry(/* maxLateness= */ error.plusMillis(500));
  }

  private void pauseLayoutServer() {
    cluster.getNode("layout").pause();
    cluster.runFor(Duration.ofMillis(1300));
    cluster.getNode("layout").resume();
  }

  private void delayClockReplies(String senderId) {
    cluster
        .getNetwork()
        .holdMessages(sent -> sent.message() instanceof Confirm && sent.senderId().equals(senderId))
        .setDelay(Duration.ofMillis(5).toNanos());
  }

  private void checkExpiry() {
    checkExpiry(/* maxLateness= */ Duration.ofSeconds(2));
  }

  private void checkExpiry(Duration maxLateness) {
    cluster.runFor(Duration.ofSeconds(4));
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE)));

    cluster.runFor(TIME_TO_LIVE.minusMillis(100));
    assertThat(hasHold()).as("hold exists 0.1 s before its expiry").isTrue();
    cluster.runFor(maxLateness.plusMillis(100));
    assertThat(hasHold()).as("hold exists %s after its expiry", maxLateness).isFalse();
  }

  private boolean hasHold() {
    return cluster.waitForResult(client.runReadOnly(view -> view.get(HOLD))).value().isPresent();
  }
}
