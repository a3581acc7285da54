package io.sealstore.log;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.runtime.Environment;

/** What every role of one incarnation of a node shares. */
public record NodeContext(
    Environment environment,
    TopologyTracker topologies,
    LayoutTracker layouts,
    NodeHealth health,
    StagingSettings staging) {

  public static NodeContext create(Environment environment, Topology topology) {
    return new NodeContext(
        environment,
        new TopologyTracker(topology),
        new LayoutTracker(environment),
        new NodeHealth(),
        StagingSettings.OFF);
  }

  public NodeContext withStaging(StagingSettings newStaging) {
    return new NodeContext(environment, topologies, layouts, health, newStaging);
  }

  /** Returns this node's index among the gateways, or 0. It spreads them over the stripes. */
  public int findGatewayIndex() {
    return Math.max(
        0, getTopology().getNodeIds(Role.GATEWAY).indexOf(environment.getSelf().nodeId()));
  }

  /** Returns the current topology. A role that keeps a part of it must listen for changes. */
  public Topology getTopology() {
    return topologies.getTopology();
  }
}
