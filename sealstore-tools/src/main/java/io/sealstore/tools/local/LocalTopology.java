package io.sealstore.tools.local;

import static java.util.Objects.requireNonNull;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shape of a local cluster, whose nodes listen on consecutive loopback ports.
 *
 * @param spareCount storage nodes beyond those of the stripes
 * @param readerReplicaCount readers per shard
 */
public record LocalTopology(
    int basePort,
    int tolerance,
    int stripeCount,
    int spareCount,
    int shardCount,
    int readerReplicaCount,
    int gatewayCount) {
  /** The binary port, then the HTTP port. */
  public static final int PORTS_PER_NODE = 2;

  private static final int DEFAULT_BASE_PORT = 7400;
  private static final int MAX_COUNT = 1000;
  private static final int FREE_PORT_ATTEMPTS = 100;

  // Below the ephemeral range, where any outbound connection could take a stopped node's port.
  private static final int MIN_FREE_PORT = 10_000;
  private static final int MAX_FREE_PORT = 20_000;

  public LocalTopology {
    checkCount("tolerance", tolerance, 0);
    checkCount("stripes", stripeCount, 1);
    checkCount("spares", spareCount, 0);
    checkCount("shards", shardCount, 1);
    checkCount("reader-replicas", readerReplicaCount, 1);
    checkCount("gateways", gatewayCount, 1);
  }

  /**
   * Returns the smallest cluster that carries its load after {@code tolerance} failures. A gateway
   * is one thread, and one alone saturates before a reader does. See
   * journal/decisions/gateway-failover.md.
   */
  public static LocalTopology createDefault(int tolerance) {
    return new LocalTopology(
        DEFAULT_BASE_PORT, tolerance, 1, 0, 1, tolerance + 1, 2 * tolerance + 1);
  }

  static LocalTopology fromConfig(ClusterConfig config) {
    Topology topology = config.toTopology();
    return new LocalTopology(
        config.nodes().getFirst().address().port(),
        config.tolerance(),
        config.stripes(),
        topology.getNodes(Role.STORAGE).size() - config.stripes() * (2 * config.tolerance() + 1),
        config.shards(),
        topology.getNodes(Role.READER).size() / config.shards(),
        topology.getNodes(Role.GATEWAY).size());
  }

  boolean canResizeTo(LocalTopology target) {
    return target.basePort == basePort && target.tolerance == tolerance;
  }

  public LocalTopology withBasePort(int port) {
    return new LocalTopology(
        port, tolerance, stripeCount, spareCount, shardCount, readerReplicaCount, gatewayCount);
  }

  /** Returns this topology on ports that are free now. */
  public LocalTopology withFreePorts() throws IOException {
    for (int attempt = 0; attempt < FREE_PORT_ATTEMPTS; attempt++) {
      var candidate = withBasePort(new Random().nextInt(MIN_FREE_PORT, MAX_FREE_PORT));
      if (candidate.createConfig("candidate").nodes().stream()
          .flatMap(node -> Stream.of(node.address(), requireNonNull(node.httpAddress())))
          .allMatch(LocalTopology::isPortFree)) {
        return candidate;
      }
    }
    throw new IOException("no range of free ports in " + MIN_FREE_PORT + ".." + MAX_FREE_PORT);
  }

  /** Returns the configuration of a cluster with this shape. */
  public ClusterConfig createConfig(String clusterId) {
    int groupSize = 2 * tolerance + 1;
    List<NodeConfig> nodes = new ArrayList<>();
    for (int number = 1; number <= groupSize; number++) {
      addNode(nodes, "layout-" + number, null, Role.LAYOUT, Role.SEQUENCER);
    }
    for (int number = 1; number <= stripeCount * groupSize + spareCount; number++) {
      addNode(nodes, "storage-" + number, null, Role.STORAGE);
    }
    for (int number = 1; number <= shardCount * readerReplicaCount; number++) {
      addNode(nodes, "reader-" + number, (number - 1) / readerReplicaCount, Role.READER);
    }
    for (int number = 1; number <= gatewayCount; number++) {
      addNode(nodes, "gateway-" + number, null, Role.GATEWAY);
    }
    return new ClusterConfig(clusterId, tolerance, stripeCount, shardCount, null, nodes);
  }

  /** Returns a configuration with this shape and all other settings of {@code current}. */
  ClusterConfig reshapeConfig(ClusterConfig current) {
    return new ClusterConfig(
        current.clusterId(),
        tolerance,
        stripeCount,
        shardCount,
        current.credentialsDirectory(),
        current.bindIntervalMicros(),
        current.logCapacityMib(),
        createConfig(current.clusterId()).nodes());
  }

  private void addNode(List<NodeConfig> nodes, String id, @Nullable Integer shard, Role... roles) {
    int port = basePort + PORTS_PER_NODE * nodes.size();
    var address = new Address("127.0.0.1", port);
    var httpAddress = new Address("127.0.0.1", port + 1);
    nodes.add(new NodeConfig(id, address, List.of(roles), "data/" + id, null, shard, httpAddress));
  }

  private static boolean isPortFree(Address address) {
    try (var _ = new ServerSocket(address.port(), 1, InetAddress.getByName(address.host()))) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void checkCount(String name, int value, int minimum) {
    if (value < minimum || value > MAX_COUNT) {
      throw new IllegalArgumentException(
          name + "=" + value + " is not in " + minimum + ".." + MAX_COUNT);
    }
  }
}
