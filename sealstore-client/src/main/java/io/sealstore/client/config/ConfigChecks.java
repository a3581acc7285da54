package io.sealstore.client.config;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The checks of a {@link ClusterConfig}, whose errors name the keys of the cluster file. */
final class ConfigChecks {
  private ConfigChecks() {}

  static void checkTopology(Topology topology) {
    int groupSize = 2 * topology.tolerance() + 1;
    checkGroups(topology, Role.LAYOUT, 1, groupSize);
    checkGroups(topology, Role.STORAGE, topology.stripeCount(), groupSize);
    checkGroups(topology, Role.SEQUENCER, 1, 1);
    checkGroups(topology, Role.GATEWAY, 1, 1);
    if (topology.getPermanentNodes(Role.GATEWAY).isEmpty()) {
      throw new IllegalArgumentException("all gateways have elastic=true; at least one must not");
    }
    Set<Integer> servedShards = new HashSet<>();
    for (Topology.Node reader : topology.getNodes(Role.READER)) {
      checkRange(
          "node id=" + reader.id() + ": shard", reader.shard(), 0, topology.shardCount() - 1);
      servedShards.add(reader.shard());
    }
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      if (!servedShards.contains(shard)) {
        throw new IllegalArgumentException("no node has role=READER and shard=" + shard);
      }
    }
  }

  /** A failure domain can contribute at most one node to each group. */
  private static void checkGroups(Topology topology, Role role, int groupCount, int groupSize) {
    var countsByDomain = new LinkedHashMap<String, Integer>();
    topology
        .getNodes(role)
        .forEach(node -> countsByDomain.merge(node.failureDomain(), 1, Integer::sum));
    int usableCount =
        countsByDomain.values().stream().mapToInt(count -> Math.min(count, groupCount)).sum();
    if (usableCount < groupCount * groupSize) {
      throw new IllegalArgumentException(
          "role=%s needs %s group(s) of %s node(s) in distinct failure domains, but its node counts by domain are %s; failure_domain defaults to the host"
              .formatted(role, groupCount, groupSize, countsByDomain));
    }
  }

  static void checkRange(String key, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          key + "=" + value + " is not in " + minimum + ".." + maximum);
    }
  }

  static void checkDistinct(String key, Stream<?> values) {
    Set<Object> seenValues = new HashSet<>();
    for (Object value : values.filter(Objects::nonNull).toList()) {
      if (!seenValues.add(value)) {
        throw new IllegalArgumentException(key + "=" + value + " is used more than once");
      }
    }
  }
}
