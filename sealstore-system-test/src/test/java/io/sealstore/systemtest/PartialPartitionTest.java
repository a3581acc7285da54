package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.chaos.ProxyNetwork;
import io.sealstore.tools.local.LocalCluster;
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
    LocalTopology topology = LocalTopology.createDefault(1);
    try (var cluster = new ProcessCluster(directory, topology);
        var network = startProxiedCluster(cluster, topology)) {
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
        long startNanos = System.nanoTime();
        clients.forEach(PartialPartitionTest::commitRecord);
        System.out.println("Every client committed after " + getElapsedTime(startNanos));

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

  private ProxyNetwork startProxiedCluster(ProcessCluster cluster, LocalTopology topology)
      throws Exception {
    var localCluster = new LocalCluster(directory);
    ClusterConfig config =
        localCluster.prepareConfig(
            topology.withBasePort(cluster.getBasePort()), /* isTlsRequired= */ false);
    var network = new ProxyNetwork(config);
    for (NodeConfig node : config.nodes()) {
      network.createProxiedConfig(node.id()).save(localCluster.getOverrideFile(node.id()));
    }
    cluster.startNodes();
    return network;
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

  private static Duration getElapsedTime(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
