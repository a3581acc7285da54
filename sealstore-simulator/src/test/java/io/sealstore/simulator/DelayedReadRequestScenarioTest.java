package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A hold is valid at a call's snapshot, and the request that reads it arrives after its expiry. */
class DelayedReadRequestScenarioTest {
  private static final Key HOLD = Key.of("hold", "1");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  @Test
  void completesSingleAttemptIfRequestArrivesBeforeHoldIsOverdue() {
    checkSingleAttempt(/* requestDelay= */ Duration.ofMillis(700));
  }

  @Test
  void completesSingleAttemptIfHoldBecomesOverdueDuringTransit() {
    checkSingleAttempt(/* requestDelay= */ Duration.ofMillis(1700));
  }

  private void checkSingleAttempt(Duration requestDelay) {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(1))));
    cluster.runFor(Duration.ofMillis(800));
    cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof ReadRequest request && request.keys().contains(HOLD))
        .setDelay(requestDelay.toNanos());

    var read =
        client.runReadOnly(
            TransactionOptions.DEFAULT.withMaxAttemptCount(1),
            view -> view.get(Key.of("seat", "1")).thenCompose(_ -> view.get(HOLD)));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(read).isCompletedWithValueMatching(result -> result.value().isPresent());
  }
}
