package io.sealstore.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.local.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.List;

/**
 * A fault of `scripts/benchmark faults`: proxies that can cut off a sequencer of a local cluster.
 * All other links stay direct, so the cluster keeps most of its capacity.
 */
public final class IsolationInjector {
  private IsolationInjector() {}

  /**
   * Takes the directory of a stopped cluster, and prints "ready" when that can be started. A line
   * of input with a node id isolates the node until the next line.
   */
  public static void main(String[] arguments) throws IOException {
    var cluster = new LocalCluster(Path.of(arguments[0]));
    ClusterConfig config = ClusterConfig.load(cluster.getClusterFile());
    try (var network = new ProxyNetwork(config)) {
      for (NodeConfig node : config.nodes()) {
        createNodeConfig(config, network, node).save(cluster.getOverrideFile(node.id()));
      }
      System.out.println("ready");
      var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        var rule =
            new ProxyNetwork.Rule(ProxyNetwork.selectLinks(line), ProxyNetwork.INFINITE_DELAY);
        network.addRule(rule);
        var _ = input.readLine();
        network.removeRule(rule);
      }
    }
  }

  private static ClusterConfig createNodeConfig(
      ClusterConfig config, ProxyNetwork network, NodeConfig source) throws IOException {
    List<NodeConfig> nodes =
        network.createProxiedConfig(source.id()).nodes().stream()
            .map(target ->
                source.hasRole(Role.SEQUENCER) || target.hasRole(Role.SEQUENCER)
                    ? target
                    : config.getNode(target.id()))
            .toList();
    return config.withNodes(nodes);
  }
}
