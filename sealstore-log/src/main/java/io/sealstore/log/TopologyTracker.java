package io.sealstore.log;

import io.sealstore.protocol.Topology;
import java.util.ArrayList;
import java.util.List;

/** The configured nodes as one node knows them. An operator can replace them while it runs. */
public final class TopologyTracker {
  private final List<Runnable> listeners = new ArrayList<>();
  private Topology topology;

  TopologyTracker(Topology topology) {
    this.topology = topology;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Calls {@code listener} after each change, in the order of registration. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** The cluster id, the tolerance and this node's roles must stay the same. */
  public void setTopology(Topology newTopology) {
    if (!newTopology.equals(topology)) {
      topology = newTopology;
      listeners.forEach(Runnable::run);
    }
  }
}
