package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three hosts with all roles stop cleanly one after another, as in a shell loop. */
class SequentialStopTest {
  private static final List<String> NODE_IDS = List.of("node-1", "node-2", "node-3");

  @TempDir Path directory;

  /**
   * The second stop must not remove the first host from the groups, which would then need both
   * others.
   */
  @Test
  void recoversWithoutSecondHost() throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(1))) {
      var processes = new LocalCluster(directory);
      createConfig(cluster.getBasePort()).save(cluster.getClusterFile());
      cluster.launchNodes();
      cluster.runSubcommand("bootstrap").assertSuccess();
      cluster.runSubcommand("status", "--wait").assertSuccess();
      cluster.runSubcommand("put", "seat", "17", "--value", "booked").assertSuccess();
      List<String> stopOrder = new ArrayList<>(NODE_IDS);
      Collections.rotate(
          stopOrder, -NODE_IDS.indexOf(cluster.fetchStatus().get("sequencer").asString()));

      for (String nodeId : stopOrder) {
        processes.terminateNode(nodeId);
      }
      processes.launchNode(stopOrder.getFirst());
      processes.launchNode(stopOrder.getLast());

      String command = "'sealstore declare-lost --config FILE " + stopOrder.get(1) + "'";
      cluster.waitUntilStatus(status -> status.get("problems").toString().contains(command));
      cluster.runSubcommand("declare-lost", stopOrder.get(1)).assertSuccess();
      cluster.waitUntilStatus(status -> status.get("available").asBoolean());
      assertThat(cluster.runSubcommand("get", "seat", "17").assertSuccess()).startsWith("booked");
      cluster.runSubcommand("put", "seat", "18", "--value", "booked").assertSuccess();
    }
  }

  private static ClusterConfig createConfig(int basePort) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (String id : NODE_IDS) {
      int port = basePort + LocalTopology.PORTS_PER_NODE * nodes.size();
      var address = new Address("127.0.0.1", port);
      var httpAddress = new Address("127.0.0.1", port + 1);
      nodes.add(
          new NodeConfig(id, address, List.of(Role.values()), "data/" + id, id, 0, httpAddress));
    }
    return new ClusterConfig("hosts", 1, 1, 1, null, nodes);
  }
}
