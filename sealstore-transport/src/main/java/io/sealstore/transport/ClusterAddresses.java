package io.sealstore.transport;

import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.net.InetSocketAddress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a host needs to reach the nodes of one cluster.
 *
 * @param credentials null for connections without encryption and authentication
 * @param delegator the client for which a node's connections act, or null
 */
public record ClusterAddresses(
    String clusterId,
    Map<String, InetSocketAddress> addressesByNodeId,
    @Nullable Credentials credentials,
    @Nullable Identity delegator) {
  /**
   * For a client that knows only addresses. It accepts any node at each, and adopts the cluster id
   * of the first that answers.
   */
  public static final String UNKNOWN_CLUSTER_ID = "";

  public ClusterAddresses {
    addressesByNodeId = Map.copyOf(addressesByNodeId);
  }

  public ClusterAddresses(
      String clusterId,
      Map<String, InetSocketAddress> addressesByNodeId,
      @Nullable Credentials credentials) {
    this(clusterId, addressesByNodeId, credentials, /* delegator= */ null);
  }

  public ClusterAddresses withDelegator(@Nullable Identity newDelegator) {
    return new ClusterAddresses(clusterId, addressesByNodeId, credentials, newDelegator);
  }

  /** Returns whether the cluster id and the node ids are the actual ones. */
  public boolean knowsIds() {
    return !clusterId.equals(UNKNOWN_CLUSTER_ID);
  }
}
