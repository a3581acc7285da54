package io.sealstore.systemtest;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.chaos.ProxyNetwork;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Delays all messages of one real process, which still answers every heartbeat and ping in time.
 */
class SlowMachineTest {
  private static final Duration DELAY = Duration.ofMillis(40);

  @TempDir Path directory;

  @Test
  void movesClientAndSequencerOffSlowNodes() throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1));
        var network = cluster.startNodesWithProxies()) {
      var lastGatewayId = new AtomicReference<>("");
      network.addRule(
          new ProxyNetwork.Rule(
              (senderId, receiverId) -> {
                if (senderId.equals("client")) {
                  lastGatewayId.set(receiverId);
                }
                return false;
              },
              ProxyNetwork.INFINITE_DELAY));
      Path clientFile = directory.resolve("client.toml");
      network.createProxiedConfig("client").save(clientFile);
      ClientConfig config = ClientConfig.load(clientFile).withPreferredGateway("gateway-1");
      try (var client = SealstoreClient.connect(config)) {
        waitUntilGateway(client, lastGatewayId, /* isPreferred= */ true);
        ProxyNetwork.Rule rule = delayNode(network, "gateway-1");
        waitUntilGateway(client, lastGatewayId, /* isPreferred= */ false);
        network.removeRule(rule);
      }

      String sequencerId = cluster.fetchStatus().get("sequencer").asString();
      delayNode(network, sequencerId);
      cluster.waitUntilStatus(status ->
          !status.get("sequencer").asString().equals(sequencerId)
              && status.get("epochChanges").toString().contains(sequencerId + " is slow"));
    }
  }

  private static ProxyNetwork.Rule delayNode(ProxyNetwork network, String nodeId) {
    var rule =
        new ProxyNetwork.Rule(
            (senderId, receiverId) -> senderId.equals(nodeId) || receiverId.equals(nodeId), DELAY);
    network.addRule(rule);
    return rule;
  }

  private static void waitUntilGateway(
      SealstoreClient client, AtomicReference<String> lastGatewayId, boolean isPreferred)
      throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          client.runTransaction(transaction -> {
            transaction.put(Key.of("seats", "A1"), new byte[1]);
            return true;
          });
          return Optional.of("the client uses gateway=" + lastGatewayId.get())
              .filter(_ -> "gateway-1".equals(lastGatewayId.get()) != isPreferred);
        });
  }
}
