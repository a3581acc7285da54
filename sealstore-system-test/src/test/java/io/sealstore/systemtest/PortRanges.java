package io.sealstore.systemtest;

import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Gives each cluster its own ports. A port that is free may belong to a node that is stopped. */
final class PortRanges {
  /** More nodes than any test starts or adds. */
  private static final LocalTopology LARGEST_TOPOLOGY = LocalTopology.createDefault(2);

  private static final int RANGE_SIZE =
      LocalTopology.PORTS_PER_NODE * LARGEST_TOPOLOGY.createConfig("test").nodes().size();

  private static final int FIRST_PORT = 10_000;

  /** Linux gives the ports from here on to outgoing connections. */
  private static final int END_PORT = 32_768;

  /** The ranges are adjacent. Random ones would leave a quarter of the ports in gaps. */
  private static final List<Integer> BASE_PORTS = new ArrayList<>();

  static {
    for (int port = FIRST_PORT; port + RANGE_SIZE <= END_PORT; port += RANGE_SIZE) {
      BASE_PORTS.add(port);
    }
    // Concurrent runs on one machine then rarely choose the same range.
    Collections.shuffle(BASE_PORTS);
  }

  private PortRanges() {}

  /** Returns the first port of a range that is free, the least recently reserved first. */
  static synchronized int reserveRange() throws IOException {
    for (int attempt = 0; attempt < BASE_PORTS.size(); attempt++) {
      int basePort = BASE_PORTS.removeLast();
      BASE_PORTS.addFirst(basePort);
      if (IntStream.range(basePort, basePort + RANGE_SIZE).allMatch(PortRanges::isPortFree)) {
        return basePort;
      }
    }
    throw new IOException("no range of rangeSize=" + RANGE_SIZE + " ports is free");
  }

  private static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, /* backlog= */ 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
