package io.sealstore.transport;

import io.sealstore.transport.security.Credentials;
import java.net.InetSocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a host needs to reach the nodes of one cluster.
 *
 * @param credentials null for connections without encryption and authentication
 */
public record ClusterAddresses(
    String clusterId,
    Map<String, InetSocketAddress> addressesByNodeId,
    @Nullable Credentials credentials) {
  public ClusterAddresses {
    addressesByNodeId = Map.copyOf(addressesByNodeId);
  }
}
