package io.sealstore.transport;

import java.net.InetSocketAddress;
import java.util.Map;

/** What a host needs to reach the nodes of one cluster. */
public record ClusterAddresses(String clusterId, Map<String, InetSocketAddress> addressesByNodeId) {
  public ClusterAddresses {
    addressesByNodeId = Map.copyOf(addressesByNodeId);
  }
}
