package io.sealstore.log;

import static java.util.stream.Collectors.toSet;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.SuspensionAwareClock;
import java.util.Set;

/**
 * What every role of one incarnation of a node shares.
 *
 * @param leaseClock one for all roles, because each takes the confirmations of the others' queries
 */
public record NodeContext(
    Environment environment,
    TopologyTracker topologies,
    LayoutTracker layouts,
    NodeHealth health,
    SuspensionAwareClock leaseClock,
    StagingSettings staging) {

  public static NodeContext create(Environment environment, Topology topology) {
    return new NodeContext(
        environment,
        new TopologyTracker(topology),
        new LayoutTracker(environment),
        new NodeHealth(),
        new SuspensionAwareClock(environment::getNanoTime, environment::getWallClockMillis),
        StagingSettings.OFF);
  }

  public NodeContext withStaging(StagingSettings newStaging) {
    return new NodeContext(environment, topologies, layouts, health, leaseClock, newStaging);
  }

  /** Returns this node's index among the gateways, or 0. It spreads them over the stripes. */
  public int findGatewayIndex() {
    return Math.max(
        0, getTopology().getNodeIds(Role.GATEWAY).indexOf(environment.getSelf().nodeId()));
  }

  /** Returns whether this node may serve more than stale reads, as far as it knows (rule 19). */
  public boolean isPrimary() {
    return layouts.getLayout().isPrimary() && !health.isSuperseded && !health.isUnconfirmed;
  }

  /** Returns the current topology. A role that keeps a part of it must listen for changes. */
  public Topology getTopology() {
    return topologies.getTopology();
  }

  /** Returns the nodes with {@code role} in this node's site. Outside a cluster, that is none. */
  public Set<String> listLocalNodeIds(Role role) {
    return getTopology().nodes().stream()
        .filter(node -> node.id().equals(environment.getSelf().nodeId()))
        .flatMap(node -> getTopology().getNodeIds(role, node.site()).stream())
        .collect(toSet());
  }
}
