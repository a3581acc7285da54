package io.sealstore.log;

import io.sealstore.protocol.Topology;
import io.sealstore.protocol.runtime.Environment;

/** What every role of one incarnation of a node shares. */
public record NodeContext(
    Environment environment, TopologyTracker topologies, LayoutTracker layouts, NodeHealth health) {

  public static NodeContext create(Environment environment, Topology topology) {
    return new NodeContext(
        environment,
        new TopologyTracker(topology),
        new LayoutTracker(environment),
        new NodeHealth());
  }

  /** Returns the current topology. A role that keeps a part of it must listen for changes. */
  public Topology topology() {
    return topologies.getTopology();
  }
}
