package io.sealstore.protocol.log;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** What the nodes of one cluster need to reach the other cluster of a pair (rule 19). */
public record RemoteCluster(String clusterId, long logId, int tolerance, List<Node> nodes) {
  public static final RemoteCluster NONE = new RemoteCluster("", LogIds.NONE, 0, List.of());

  /** One process, and the address at which the other cluster reaches it. */
  public record Node(String id, List<Role> roles, String host, int port) {}

  /** Omits the gateways, which no other cluster uses, so that a layout stays small. */
  public static RemoteCluster of(
      Topology topology, long logId, Function<String, InetSocketAddress> getAddress) {
    List<Node> nodes = new ArrayList<>();
    for (Topology.Node node : topology.nodes()) {
      if (!node.roles().equals(List.of(Role.GATEWAY))) {
        InetSocketAddress address = getAddress.apply(node.id());
        nodes.add(new Node(node.id(), node.roles(), address.getHostString(), address.getPort()));
      }
    }
    return new RemoteCluster(topology.clusterId(), logId, topology.tolerance(), List.copyOf(nodes));
  }

  /** Returns the topology for a client of the log, which takes the stripes from the layout. */
  public Topology toTopology() {
    return new Topology(
        clusterId,
        tolerance,
        /* stripeCount= */ 1,
        /* shardCount= */ 1,
        nodes.stream().map(node -> new Topology.Node(node.id, node.roles, node.id, 0)).toList());
  }

  public Map<String, InetSocketAddress> toSocketAddresses() {
    Map<String, InetSocketAddress> addresses = new LinkedHashMap<>();
    nodes.forEach(
        node -> addresses.put(node.id, InetSocketAddress.createUnresolved(node.host, node.port)));
    return addresses;
  }
}
