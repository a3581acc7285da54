package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A hold becomes overdue while all gateways are paused. */
class GatewayWithoutTimeScenarioTest {
  private static final Key HOLD = Key.of("hold", "1");
  private static final Key SEAT = Key.of("seat", "1");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void returnsNoOverdueHoldFromLaterRead() {
    MessageRule ticks = expireHoldDuringPause();

    var read = client.runReadOnly(view -> view.get(SEAT).thenCompose(_ -> view.get(HOLD)));
    cluster.runFor(Duration.ofMillis(500));
    ticks.releaseMessages();

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  @Test
  void returnsNoOverdueHoldFromReadOfTwoShards() {
    MessageRule ticks = expireHoldDuringPause();
    List<Key> keys =
        IntStream.rangeClosed(1, 12).mapToObj(id -> Key.of("hold", Integer.toString(id))).toList();

    var read = client.runReadOnly(view -> view.getAll(keys));
    cluster.runFor(Duration.ofMillis(500));
    ticks.releaseMessages();

    assertThat(cluster.waitForResult(read).value().getFirst()).isEmpty();
  }

  @Test
  void returnsNoOverdueHoldWhileClockReadingsAreWithheld() {
    MessageRule ticks = expireHoldDuringPause();
    MessageRule readings = cluster.holdMessages(Confirm.class);

    var read = client.runReadOnly(view -> view.get(HOLD));
    cluster.runFor(Duration.ofMillis(500));
    ticks.releaseMessages();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(read).isNotDone();
    assertThat(readings.getHeldMessages()).isNotEmpty();
    readings.releaseMessages();
    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  /** Returns the rule that holds the ticks, so that a snapshot can precede them. */
  private MessageRule expireHoldDuringPause() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1))));
    MessageRule ticks = ExpiryFaults.holdTicksAndPurges(cluster);
    // The reads arrive before any clock reading does.
    cluster.holdMessages(ConfirmRequest.class).setDelay(Duration.ofMillis(100).toNanos());
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::resume);
    return ticks;
  }
}
