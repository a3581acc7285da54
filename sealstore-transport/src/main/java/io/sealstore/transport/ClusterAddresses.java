package io.sealstore.transport;

import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a host needs to reach the nodes of one cluster.
 *
 * @param credentials null for connections without encryption and authentication
 * @param delegator the client for which a node's connections act, or null
 * @param secondClusterId that of the other cluster, if a client has the gateways of a pair
 */
public record ClusterAddresses(
    String clusterId,
    Map<String, InetSocketAddress> addressesByNodeId,
    @Nullable Credentials credentials,
    @Nullable Identity delegator,
    @Nullable String secondClusterId) {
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
    this(
        clusterId,
        addressesByNodeId,
        credentials,
        /* delegator= */ null,
        /* secondClusterId= */ null);
  }

  public ClusterAddresses withDelegator(@Nullable Identity newDelegator) {
    return new ClusterAddresses(
        clusterId, addressesByNodeId, credentials, newDelegator, secondClusterId);
  }

  /** Returns whether the cluster id and the node ids are the actual ones. */
  public boolean knowsIds() {
    return !clusterId.equals(UNKNOWN_CLUSTER_ID) && secondClusterId == null;
  }

  List<String> listClusterIds() {
    return secondClusterId == null ? List.of(clusterId) : List.of(clusterId, secondClusterId);
  }
}
