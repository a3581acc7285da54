package io.sealstore.cli;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The hosts of a new cluster, and the assignment of its nodes to them. */
final class HostOptions {
  /**
   * With more nodes, their heartbeats would take over 1,000 messages a second from the sequencer.
   */
  private static final int MAX_NODES_WITH_SHARED_SEQUENCERS = 100;

  @Option(
      names = "--hosts",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description =
          "Machines for all roles without their own list. HOST@SITE puts one into a site.")
  List<String> sharedHosts = new ArrayList<>();

  @Option(
      names = "--layout-hosts",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description = "2F+1 machines for the layout servers and sequencers.")
  List<String> layoutHosts = new ArrayList<>();

  @Option(
      names = "--storage-hosts",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description = "By default, one storage node each: as many stripes as fit, then spares.")
  List<String> storageHosts = new ArrayList<>();

  @Option(
      names = "--reader-hosts",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description = "By default, one reader each: as many shards as fit.")
  List<String> readerHosts = new ArrayList<>();

  @Option(
      names = "--gateway-hosts",
      arity = "1..*",
      split = ",",
      paramLabel = "HOST",
      description = "By default, one gateway each.")
  List<String> gatewayHosts = new ArrayList<>();

  @Option(
      names = "--elastic-gateways",
      paramLabel = "N",
      description = "Of the gateways, the last N run only when they are needed (0).")
  int elasticGatewayCount;

  /** Returns {@code shape}, where absent options default to one node per role-specific host. */
  LocalTopology selectTopology(TopologyOptions shape) {
    LocalTopology minimum = shape.applyTo(LocalTopology.createDefault(shape.getTolerance()));
    int groupSize = 2 * minimum.tolerance() + 1;
    int siteCount =
        getHosts(Role.READER).stream().anyMatch(host -> host.contains("@"))
            ? groupHostsBySite(Role.READER).size()
            : 0;
    int readerReplicaCount =
        requireNonNullElse(
            shape.readerReplicaCount, Math.max(minimum.readerReplicaCount(), siteCount));
    int stripeCount =
        shape.stripeCount != null
            ? shape.stripeCount
            : Math.max(1, (storageHosts.size() - minimum.spareCount()) / groupSize);
    return shape.applyTo(
        new LocalTopology(
            minimum.basePort(),
            minimum.tolerance(),
            stripeCount,
            Math.max(0, storageHosts.size() - stripeCount * groupSize),
            Math.max(1, readerHosts.size() / readerReplicaCount),
            readerReplicaCount,
            gatewayHosts.isEmpty()
                ? Math.max(minimum.gatewayCount(), 2 * siteCount)
                : gatewayHosts.size()));
  }

  /**
   * Assigns the nodes round-robin, so that the members of a group or a shard, which are
   * consecutive, get distinct sites and hosts. Without sites, each host is a failure domain.
   */
  ClusterConfig createConfig(String clusterId, LocalTopology topology, Path dataDirectory) {
    checkHostCount(Role.LAYOUT, 2 * topology.tolerance() + 1);
    checkHostCount(Role.STORAGE, 2 * topology.tolerance() + 1);
    checkHostCount(Role.READER, topology.readerReplicaCount());
    checkHostCount(Role.GATEWAY, 1);
    Map<List<List<String>>, Integer> nodeCountsByList = new HashMap<>();
    Map<String, Integer> nodeCountsByHost = new HashMap<>();
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeConfig node : separateSequencers(topology.createConfig(clusterId).nodes())) {
      List<List<String>> sites = groupHostsBySite(node.roles().getFirst());
      int index = nodeCountsByList.merge(sites, 1, Integer::sum) - 1;
      List<String> hosts = sites.get(index % sites.size());
      String[] hostAndSite = hosts.get(index / sites.size() % hosts.size()).split("@", 2);
      String host = hostAndSite[0];
      int port =
          topology.basePort()
              + LocalTopology.PORTS_PER_NODE * (nodeCountsByHost.merge(host, 1, Integer::sum) - 1);
      var placed =
          new NodeConfig(
              node.id(),
              new Address(host, port),
              node.roles(),
              dataDirectory.resolve(node.id()).toString(),
              host,
              node.shard(),
              new Address(host, port + 1));
      nodes.add(hostAndSite.length == 1 ? placed : placed.withSite(hostAndSite[1]));
    }
    if (elasticGatewayCount < 0 || elasticGatewayCount >= topology.gatewayCount()) {
      throw new IllegalArgumentException(
          "elastic-gateways=%d is not in 0..%d"
              .formatted(elasticGatewayCount, topology.gatewayCount() - 1));
    }
    nodes
        .subList(nodes.size() - elasticGatewayCount, nodes.size())
        .replaceAll(NodeConfig::toElasticGateway);
    return new ClusterConfig(
        clusterId,
        topology.tolerance(),
        topology.stripeCount(),
        topology.shardCount(),
        null,
        nodes);
  }

  private static List<NodeConfig> separateSequencers(List<NodeConfig> nodes) {
    if (nodes.size() <= MAX_NODES_WITH_SHARED_SEQUENCERS) {
      return nodes;
    }
    List<NodeConfig> separateNodes = new ArrayList<>();
    for (Role role : Role.values()) {
      for (NodeConfig node : nodes.stream().filter(next -> next.hasRole(role)).toList()) {
        String id = role == Role.SEQUENCER ? node.id().replace("layout", "sequencer") : node.id();
        separateNodes.add(
            new NodeConfig(id, node.address(), List.of(role), id, null, node.shard(), null));
      }
    }
    return separateNodes;
  }

  /** Hosts without a site form one group. */
  private List<List<String>> groupHostsBySite(Role role) {
    return List.copyOf(
        getHosts(role).stream()
            .collect(
                groupingBy(host -> host.replaceFirst("[^@]*", ""), LinkedHashMap::new, toList()))
            .values());
  }

  private List<String> getHosts(Role role) {
    List<String> hosts =
        switch (role) {
          case LAYOUT, SEQUENCER -> layoutHosts;
          case STORAGE -> storageHosts;
          case READER -> readerHosts;
          case GATEWAY -> gatewayHosts;
        };
    return hosts.isEmpty() ? sharedHosts : hosts;
  }

  private void checkHostCount(Role role, int minimumCount) {
    List<String> hosts = getHosts(role);
    if (hosts.size() < minimumCount || hosts.stream().distinct().count() < hosts.size()) {
      throw new IllegalArgumentException(
          "role=%s needs at least %d hosts, each listed once, but has %s; see --hosts and --tolerance"
              .formatted(role, minimumCount, hosts));
    }
  }
}
