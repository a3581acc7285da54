package io.sealstore.log;

import io.sealstore.protocol.Topology;
import io.sealstore.protocol.runtime.Environment;

/** What every role of one incarnation of a node shares. */
public record NodeContext(
    Environment environment, Topology topology, LayoutTracker layouts, NodeHealth health) {

  public static NodeContext create(Environment environment, Topology topology) {
    return new NodeContext(environment, topology, new LayoutTracker(environment), new NodeHealth());
  }
}
