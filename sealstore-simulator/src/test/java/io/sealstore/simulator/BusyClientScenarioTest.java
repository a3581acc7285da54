package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection starts transactions at a fixed rate while a node stalls or restarts. */
class BusyClientScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          /* seed= */ 1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final SimulatedClient client = cluster.connectClient();
  private final List<Throwable> failures = new ArrayList<>();
  private int startCount;
  private int valueBytes = 1;

  @Test
  void refusesNothingWithoutStall() {
    startTransactions(/* countPerMilli= */ 80);

    cluster.runFor(Duration.ofMillis(1235));

    assertThat(failures.size()).isZero();
  }

  @Test
  void refusesNothingAfterShortStallOfSequencer() {
    assertNoRefusalInStall(/* countPerMilli= */ 80);
  }

  @Test
  void refusesNoLargerCommitWithoutStall() {
    valueBytes = 8000;
    startTransactions(/* countPerMilli= */ 8);

    cluster.runFor(Duration.ofMillis(1235));

    assertThat(failures.size()).isZero();
  }

  @Test
  void refusesNoLargerCommitAfterShortStallOfSequencer() {
    valueBytes = 8000;
    assertNoRefusalInStall(/* countPerMilli= */ 8);
  }

  private void assertNoRefusalInStall(int countPerMilli) {
    startTransactions(countPerMilli);
    cluster.runFor(Duration.ofMillis(200));
    SimulatedNode sequencer = cluster.getSequencer();

    sequencer.pause();
    cluster.runFor(Duration.ofMillis(535));
    sequencer.resume();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(failures.size()).isZero();
  }

  /** Most reads wait for the window of their new session, longer than a loss timeout. */
  @Test
  void refusesNothingAfterOutageOfReaders() {
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    cluster.getNode("gateway-1").kill();
    readers.forEach(SimulatedNode::pause);
    var results =
        IntStream.range(0, 100)
            .mapToObj(index -> Key.of(ScenarioClient.TABLE, "record-" + index))
            .map(key -> client.getApi().runReadOnly(view -> view.get(key)))
            .toList();

    cluster.runFor(Duration.ofMillis(5500));
    readers.forEach(SimulatedNode::resume);

    results.forEach(result -> assertThat(cluster.waitForResult(result).value()).isEmpty());
  }

  /** The gateway answers after 50 ms, as one does whose code is not compiled yet. */
  @Test
  void returnsToRestartedGatewayGradually() {
    startTransactions(/* countPerMilli= */ 1);
    cluster.runFor(Duration.ofMillis(200));
    SimulatedNode gateway = cluster.getNode("gateway-0");
    gateway.kill();
    cluster.runFor(Duration.ofMillis(500));
    List<String> gatewayIds = recordCommitRecipients();
    cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.senderId().equals(gateway.getId()) && sent.receiverId().equals(client.getId()))
        .setDelay(MILLISECONDS.toNanos(50));

    gateway.start();
    cluster.waitUntil(
        () -> !gatewayIds.isEmpty() && gatewayIds.getLast().equals(gateway.getId()),
        RECOVERY_TIMEOUT);
    gatewayIds.clear();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(Collections.frequency(gatewayIds, gateway.getId()))
        .isLessThan(gatewayIds.size() / 2);
  }

  @ParameterizedTest(name = "isKilled={0}")
  @ValueSource(booleans = {false, true})
  void leavesPreviousGatewayThatFailsDuringGradualReturn(boolean isKilled) {
    startTransactions(/* countPerMilli= */ 4);
    SimulatedNode gateway = cluster.getNode("gateway-0");
    SimulatedNode previousGateway = cluster.getNode("gateway-1");
    gateway.kill();
    cluster.runFor(Duration.ofMillis(500));
    List<String> gatewayIds = recordCommitRecipients();
    gateway.start();
    cluster.waitUntil(() -> gatewayIds.contains(gateway.getId()), RECOVERY_TIMEOUT);

    if (isKilled) {
      previousGateway.kill();
    } else {
      previousGateway.pause();
    }
    gatewayIds.clear();
    cluster.runFor(Duration.ofMillis(2500));

    assertThat(Collections.frequency(gatewayIds, previousGateway.getId()))
        .isLessThan(gatewayIds.size() / 100);
    assertThat(failures.size()).isZero();
  }

  private List<String> recordCommitRecipients() {
    List<String> gatewayIds = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CommitRequest) {
            gatewayIds.add(sent.receiverId());
          }
        });
    return gatewayIds;
  }

  private void startTransactions(int countPerMilli) {
    for (int count = 0; count < countPerMilli; count++) {
      Key key = Key.of(ScenarioClient.TABLE, "record-" + startCount++);
      var _ =
          client
              .getApi()
              .runTransaction(transaction ->
                  transaction
                      .get(key)
                      .thenAccept(_ -> transaction.put(key, new byte[valueBytes]))
                      .thenApply(_ -> true))
              .exceptionally(failure -> {
                failures.add(failure);
                return null;
              });
    }
    client.getProcess().schedule(MILLISECONDS.toNanos(1), () -> startTransactions(countPerMilli));
  }
}
