package io.sealstore.systemtest;

import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.util.BitSet;

/** Gives each cluster its own ports. A port that is free may belong to a node that is stopped. */
final class PortRanges {
  /** More nodes than any test starts or adds. */
  private static final LocalTopology LARGEST_TOPOLOGY = LocalTopology.createDefault(2);

  private static final int RANGE_SIZE =
      LocalTopology.PORTS_PER_NODE * LARGEST_TOPOLOGY.createConfig("test").nodes().size();

  private static final BitSet RESERVED_PORTS = new BitSet();

  private PortRanges() {}

  /** Returns the first port of a range that is free and that no other call returns. */
  static synchronized int reserveRange() throws IOException {
    while (true) {
      int basePort = LARGEST_TOPOLOGY.withFreePorts().basePort();
      if (RESERVED_PORTS.get(basePort, basePort + RANGE_SIZE).isEmpty()) {
        RESERVED_PORTS.set(basePort, basePort + RANGE_SIZE);
        return basePort;
      }
    }
  }
}
