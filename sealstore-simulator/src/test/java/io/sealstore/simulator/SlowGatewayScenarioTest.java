package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Clients leave a gateway that is slower than another, and only such a gateway. */
class SlowGatewayScenarioTest {
  private static final int CLIENT_COUNT = 20;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0));

  private final SimulatedNode gateway = cluster.getNode("gateway-0");
  private final Map<String, String> gatewayIdsByClient = new HashMap<>();

  SlowGatewayScenarioTest() {
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CommitRequest) {
            gatewayIdsByClient.put(sent.senderId(), sent.receiverId());
          }
        });
    for (int index = 0; index < CLIENT_COUNT; index++) {
      commitRepeatedly(cluster.connectClient());
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void leavesStarvedGatewayUntilItRecovers() {
    starveNodes(List.of(gateway), Duration.ofSeconds(3));
    assertThat(countClients()).isZero();
    long redirectCount = gateway.getCounter("gateway_redirects");

    starveNodes(List.of(gateway), Duration.ofSeconds(15));
    assertThat(countClients()).isZero();
    assertThat(gateway.getCounter("gateway_redirects")).isEqualTo(redirectCount);

    cluster.waitUntil(() -> countClients() == CLIENT_COUNT / 2, Duration.ofSeconds(15));
  }

  @Test
  void leavesGatewayWithCongestedNetwork() {
    gateway.getHost().setCongestion(MILLISECONDS.toNanos(30));

    cluster.waitUntil(() -> countClients() == 0, Duration.ofSeconds(3));
  }

  @Test
  void givesOnlyHalfOfItsClientsToEmptyGatewayAtFirst() {
    SimulatedNode other = cluster.getNode("gateway-1");
    other.kill();
    cluster.waitUntil(() -> countClients() == CLIENT_COUNT, Duration.ofSeconds(1));
    gateway.getHost().setCongestion(MILLISECONDS.toNanos(30));
    other.start();

    cluster.waitUntil(() -> countClients() <= CLIENT_COUNT / 2 + 1, Duration.ofSeconds(4));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(countClients()).isBetween(CLIENT_COUNT / 2 - 2, CLIENT_COUNT / 2 + 1);
    cluster.waitUntil(() -> countClients() == 0, Duration.ofSeconds(5));
  }

  @Test
  void staysWhenAllGatewaysAreSlow() {
    cluster.getSequencer().getHost().setCongestion(MILLISECONDS.toNanos(10));
    starveNodes(cluster.getNodes(Role.GATEWAY), Duration.ofSeconds(15));

    assertThat(cluster.getNodes(Role.GATEWAY))
        .allMatch(node -> node.getCounter("gateway_redirects") == 0);
  }

  private int countClients() {
    return Collections.frequency(gatewayIdsByClient.values(), gateway.getId());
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
