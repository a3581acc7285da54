package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.chaos.ProxyNetwork;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cuts links between real processes, each of which reaches the others through proxies. */
class PartialPartitionTest {
  private static final List<String> GATEWAY_IDS = List.of("gateway-1", "gateway-2", "gateway-3");

  @TempDir Path directory;

  @Test
  void commitsWhereverPlacementExistsAndOtherwiseNamesLinks() throws Exception {

    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1));
        var network = cluster.startNodesWithProxies()) {
      List<SealstoreClient> clients = new ArrayList<>();
      try {
        ClientConfig config = ClientConfig.load(cluster.getClusterFile());
        GATEWAY_IDS.forEach(
            id -> clients.add(SealstoreClient.connect(config.withPreferredGateway(id))));
        clients.forEach(PartialPartitionTest::commitRecord);
        String sequencerId = cluster.fetchStatus().get("sequencer").asString();

        cutLinks(
            network,
            (gatewayId, otherId) ->
                gatewayId.equals("gateway-3")
                    ? otherId.startsWith("reader-")
                    : gatewayId.startsWith("gateway-") && otherId.equals(sequencerId));

        clients.forEach(PartialPartitionTest::commitRecord);

        cluster.waitUntilStatus(status ->
            status.get("available").asBoolean()
                && status.get("problems").toString().contains("gateway-3<->reader-2"));

        ProxyNetwork.Rule rule =
            cutLinks(
                network,
                (nodeId, otherId) ->
                    nodeId.startsWith("gateway-") && otherId.startsWith("reader-"));
        cluster.waitUntilStatus(status ->
            !status.get("available").asBoolean()
                && status.get("problems").toString().contains("gateway-1<->reader-1"));

        network.removeRule(rule);
        clients.forEach(PartialPartitionTest::commitRecord);
      } finally {
        clients.forEach(SealstoreClient::close);
      }
    }
  }

  @Test
  void restartsNoNodeWhileUnusedLinkIsCut() throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1));
        var network = cluster.startNodesWithProxies()) {
      ProcessHandle bridgingReader = cluster.findProcess("reader-2").orElseThrow();
      ProxyNetwork.Rule rule =
          cutLinks(
              network,
              (nodeId, otherId) -> nodeId.equals("gateway-1") && otherId.equals("reader-1"));
      cluster.waitUntilStatus(
          status -> status.get("problems").toString().contains("[gateway-1<->reader-1]"));
      // By now every layout server has tested the link often enough.
      Thread.sleep(Duration.ofSeconds(5));

      cluster
          .runSubcommand("restart", "reader-2", "--timeout", 2)
          .assertFailure("gateway-1<->reader-1");

      assertThat(bridgingReader.isAlive()).isTrue();
      network.removeRule(rule);
      cluster.waitUntilStatus(status -> status.get("healthy").asBoolean());
    }
  }

  private static ProxyNetwork.Rule cutLinks(
      ProxyNetwork network, BiPredicate<String, String> isCut) {
    var rule =
        new ProxyNetwork.Rule(
            (senderId, receiverId) ->
                isCut.test(senderId, receiverId) || isCut.test(receiverId, senderId),
            ProxyNetwork.INFINITE_DELAY);
    network.addRule(rule);
    return rule;
  }

  /** Throws unless the commit succeeds within the default timeout. */
  private static void commitRecord(SealstoreClient client) {
    Key key = Key.of("seats", "A1");
    var result =
        client.runTransaction(transaction -> {
          var _ = transaction.get(key);
          transaction.put(key, new byte[1]);
          return true;
        });
    assertThat(result.value()).isTrue();
  }
}
