package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read barrier leaves a stripe that its gateway does not reach, before the client moves. */
class BarrierStripeScenarioTest {
  private static final String GATEWAY_ID = "gateway-0";
  private static final Duration MOVE_TIMEOUT = Duration.ofMillis(250);

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          /* seed= */ 1,
          ClusterSpec.of(
              /* tolerance= */ 1, /* stripeCount= */ 3, /* shardCount= */ 1, /* spareCount= */ 0));

  private final SimulatedClient client = cluster.connectClient();

  @BeforeEach
  void connectToGateway() {
    cluster.waitForResult(startRead());
  }

  @Test
  void leavesStripeThatAnswersOnlyTheProbe() {
    // Only a probe of the stripes goes to several of them.
    List<String> otherReplicaIds = cluster.getLayout().stripes().get(1).getNodeIds();
    List<Message> probes = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (isConfirmRequest(sent, otherReplicaIds) && probes.isEmpty()) {
            probes.add(sent.message());
          }
        });
    List<String> replicaIds = cluster.getLayout().stripes().getFirst().getNodeIds();
    cluster
        .getNetwork()
        .holdMessages(
            sent -> isConfirmRequest(sent, replicaIds) && !probes.contains(sent.message()));
    CompletableFuture<?> read = startRead();
    cluster.waitUntil(() -> !probes.isEmpty(), MOVE_TIMEOUT);
    cluster.runFor(Duration.ofMillis(5));
    assertThat(getCounter("stripe_probes")).isEqualTo(1);
    assertThat(read).isNotDone();

    waitForReadAtNextStripe(read);
  }

  @Test
  void leavesStripeThatFailsAfterConfirmingOlderRound() {
    MessageRule sequencerCut = cluster.holdMessages(WatermarkRequest.class);
    MessageRule confirmations = cluster.holdMessages(Confirm.class);
    CompletableFuture<?> firstRead = startRead();
    cluster.waitUntil(() -> confirmations.getHeldMessages().size() >= 2, MOVE_TIMEOUT);
    confirmations.releaseMessages();
    MessageRule stripeCut = cutStripe(0);
    CompletableFuture<?> secondRead = startRead();
    cluster.waitUntil(() -> !stripeCut.getHeldMessages().isEmpty(), MOVE_TIMEOUT);

    sequencerCut.dropMessages();

    waitForReadAtNextStripe(CompletableFuture.allOf(firstRead, secondRead));
  }

  @Test
  void doesNotReturnToUnreachableStripeWhenSecondOneFails() {
    cutStripe(0);
    waitForReadAtNextStripe(startRead());

    cutStripe(1);

    waitForReadAtNextStripe(startRead());
  }

  private void waitForReadAtNextStripe(CompletableFuture<?> read) {
    long changeCount = getCounter("barrier_stripe_changes");
    cluster.waitUntil(read::isDone, MOVE_TIMEOUT);
    assertThat(read).isCompleted();
    assertThat(getCounter("barrier_stripe_changes")).isEqualTo(changeCount + 1);
  }

  /** The requests are lost, as they are when a connection is reset. */
  private MessageRule cutStripe(int stripeIndex) {
    List<String> replicaIds = cluster.getLayout().stripes().get(stripeIndex).getNodeIds();
    return cluster.getNetwork().holdMessages(sent -> isConfirmRequest(sent, replicaIds));
  }

  private static boolean isConfirmRequest(Transmission sent, List<String> replicaIds) {
    return sent.message() instanceof ConfirmRequest
        && sent.senderId().equals(GATEWAY_ID)
        && replicaIds.contains(sent.receiverId());
  }

  private CompletableFuture<?> startRead() {
    return client.getApi().runReadOnly(reads -> reads.get(Key.of(ScenarioClient.TABLE, "a")));
  }

  private long getCounter(String name) {
    return cluster.getNode(GATEWAY_ID).getCounter(name);
  }
}
