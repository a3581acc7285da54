package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients leave a gateway that is slower than most, and only such a gateway. */
@SuppressWarnings("NullAway.Init")
class SlowGatewayScenarioTest {
  private final Map<String, String> gatewayIdsByClient = new HashMap<>();
  @AutoClose private SimulatedCluster cluster;
  private List<SimulatedNode> gateways;
  private SimulatedNode gateway;
  private int moveCount;
  private long seed = 1;

  @Test
  void leavesStarvedGatewayUntilItRecovers() {
    startLoad(/* gatewayCount= */ 2, /* clientsPerGateway= */ 10);

    starveNodes(List.of(gateway), Duration.ofSeconds(3));
    assertThat(countClients(gateway)).isZero();

    starveNodes(List.of(gateway), Duration.ofSeconds(15));
    assertThat(moveCount).isEqualTo(10);

    cluster.waitUntil(() -> countClients(gateway) == 10, Duration.ofSeconds(15));
    assertThat(moveCount).isEqualTo(20);
  }

  @Test
  void leavesGatewayWithCongestedNetwork() {
    startLoad(/* gatewayCount= */ 2, /* clientsPerGateway= */ 10);

    gateway.getHost().setCongestion(MILLISECONDS.toNanos(30));

    cluster.waitUntil(() -> countClients(gateway) == 0, Duration.ofSeconds(3));
  }

  @Test
  void leavesSlowGatewayForEmptyOneInSteps() {
    startLoadOnOneOfTwoGateways();
    gateway.getHost().setCongestion(MILLISECONDS.toNanos(30));
    gateways.getLast().start();

    cluster.waitUntil(() -> countClients(gateway) <= 11, Duration.ofSeconds(4));
    assertThat(getWeight(gateway)).isGreaterThan(GatewayWeight.LOWEST);
    cluster.waitUntil(() -> countClients(gateway) == 0, Duration.ofSeconds(6));
  }

  @Test
  void keepsHalfOfItsClientsForOneSecondAfterFirstStep() {
    for (seed = 1; seed <= 12; seed++) {
      assertSlowGatewayKeepsHalfOfClientsAtFirst();
      cluster.close();
      gatewayIdsByClient.clear();
    }
  }

  private void assertSlowGatewayKeepsHalfOfClientsAtFirst() {
    startLoadOnOneOfTwoGateways();
    gateway.getHost().setCongestion(MILLISECONDS.toNanos(30));
    gateways.getLast().start();

    cluster.waitUntil(() -> countClients(gateway) <= 11, Duration.ofSeconds(4));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(countClients(gateway)).as("clientCount, seed=%d", seed).isBetween(8, 11);
    cluster.waitUntil(() -> countClients(gateway) == 0, Duration.ofSeconds(5));
  }

  /** The latency of a gateway without clients does not show how many it can serve. */
  @Test
  void givesOnlyHalfOfItsClientsToEmptyGatewayThatIsNoFaster() {
    assertEmptyGatewayGetsHalfOfClients();
  }

  @Test
  void givesOnlyHalfOfItsClientsToEmptyGatewayWithEverySeed() {
    for (seed = 1; seed <= 48; seed++) {
      assertEmptyGatewayGetsHalfOfClients();
      cluster.close();
      gatewayIdsByClient.clear();
    }
  }

  private void assertEmptyGatewayGetsHalfOfClients() {
    startLoadOnOneOfTwoGateways();
    gateways.getLast().start();

    for (int step = 0; step < 40; step++) {
      varyDelays(
          index -> MICROSECONDS.toNanos(1500) * countClients(gateways.get(index)),
          Duration.ofMillis(500));
      assertThat(getWeight(gateway)).as("weight, seed=%d", seed).isGreaterThanOrEqualTo(50);
    }
    assertThat(countClients(gateway)).as("clientCount, seed=%d", seed).isBetween(8, 11);
  }

  @Test
  void staysWhenAllGatewaysAreSlow() {
    startLoad(/* gatewayCount= */ 2, /* clientsPerGateway= */ 10);

    cluster.getSequencer().getHost().setCongestion(MILLISECONDS.toNanos(10));
    starveNodes(gateways, Duration.ofSeconds(15));

    assertThat(moveCount).isZero();
  }

  /**
   * Each gateway gets a new delay of 2 to 30 ms every 500 ms, as virtual machines do near capacity.
   */
  @Test
  void leavesOnlyGatewayThatIsSlowBeyondNoise() {
    startLoad(/* gatewayCount= */ 24, /* clientsPerGateway= */ 1);
    IntToLongFunction drawDelay =
        _ -> MILLISECONDS.toNanos(cluster.getSimulation().drawLogUniform(2, 30));

    varyDelays(drawDelay, Duration.ofSeconds(60));
    assertThat(moveCount).isZero();

    IntToLongFunction drawDelayWithFault =
        index -> index == 0 ? MILLISECONDS.toNanos(100) : drawDelay.applyAsLong(index);
    varyDelays(drawDelayWithFault, Duration.ofSeconds(5));
    assertThat(gateways).filteredOn(node -> getWeight(node) < 100).containsOnly(gateway);
    assertThat(countClients(gateway)).isZero();
    assertThat(moveCount).isOne();
  }

  /**
   * The delay is that of a queue with random arrivals, and the first gateway has half the speed, so
   * the last case uses 97% of the total capacity.
   */
  @ParameterizedTest(name = "utilization={0}")
  @CsvSource({"0.4, 8", "0.7, 32", "0.85, 80"})
  void balancesLatencyWithoutOscillation(double utilization, int maxMoveCount) {
    int clientCount = 40;
    startLoad(/* gatewayCount= */ 4, clientCount);
    IntToLongFunction getDelay =
        index -> {
          double slowdown = index == 0 ? 2 : 1;
          double load = slowdown * utilization * countClients(gateways.get(index)) / clientCount;
          // Admission control bounds the queue of an overloaded gateway.
          return (long) (MICROSECONDS.toNanos(500) * slowdown / (1 - Math.min(load, 0.98)));
        };

    varyDelays(getDelay, Duration.ofSeconds(60));
    int settledMoveCount = moveCount;
    varyDelays(getDelay, Duration.ofSeconds(30));

    assertThat(countClients(gateway)).isBetween(clientCount / 4, 3 * clientCount / 4);
    assertThat(moveCount - settledMoveCount).isLessThan(maxMoveCount);
  }

  private void startLoad(int gatewayCount, int clientsPerGateway) {
    cluster = SimulatedCluster.startCluster(seed, MessageCensus.createSpec(1, 1, gatewayCount));
    gateways = cluster.getNodes(Role.GATEWAY);
    gateway = gateways.getFirst();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CommitRequest) {
            String previousId = gatewayIdsByClient.put(sent.senderId(), sent.receiverId());
            moveCount += previousId == null || previousId.equals(sent.receiverId()) ? 0 : 1;
          }
        });
    for (int index = 0; index < gatewayCount * clientsPerGateway; index++) {
      commitRepeatedly(cluster.connectClient());
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void startLoadOnOneOfTwoGateways() {
    startLoad(/* gatewayCount= */ 2, /* clientsPerGateway= */ 10);
    gateways.getLast().kill();
    cluster.waitUntil(() -> countClients(gateway) == 20, Duration.ofSeconds(1));
  }

  private static int getWeight(SimulatedNode node) {
    return node.getHealth().gateway().weight();
  }

  private int countClients(SimulatedNode node) {
    return Collections.frequency(gatewayIdsByClient.values(), node.getId());
  }

  private void varyDelays(IntToLongFunction getDelayNanos, Duration duration) {
    for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += 500) {
      for (int index = 0; index < gateways.size(); index++) {
        gateways.get(index).getHost().setCongestion(getDelayNanos.applyAsLong(index));
      }
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  /** Lets {@code nodes} run for 1 ms of every 30. */
  private void starveNodes(List<SimulatedNode> nodes, Duration duration) {
    for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += 30) {
      nodes.forEach(SimulatedNode::pause);
      cluster.runFor(Duration.ofMillis(29));
      nodes.forEach(SimulatedNode::resume);
      cluster.runFor(Duration.ofMillis(1));
    }
  }

  private void commitRepeatedly(SimulatedClient client) {
    var _ =
        client
            .getApi()
            .runTransaction(transaction -> {
              transaction.put(Key.of(ScenarioClient.TABLE, client.getId()), new byte[1]);
              return completedFuture(true);
            });
    client.getProcess().schedule(MILLISECONDS.toNanos(200), () -> commitRepeatedly(client));
  }
}
