package io.sealstore.client;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to reach a cluster.
 *
 * @param cluster the source of the cluster id and of the gateways' addresses
 * @param clusterFile the file that relative paths in {@code cluster} refer to
 * @param identityName selects the file {@code identityName.pem} in the credentials directory
 * @param isInsecureAllowed whether a cluster without TLS may have addresses other than loopback
 * @param preferredGatewayId the gateway of all connections while it is healthy, or null
 */
public record ClientConfig(
    ClusterConfig cluster,
    Path clusterFile,
    String identityName,
    boolean isInsecureAllowed,
    @Nullable String preferredGatewayId) {
  /** Rejects an {@code identityName} that no credentials can have. */
  public ClientConfig {
    ClusterConfig.checkIdentifier("identity", identityName);
  }

  /**
   * Reads a cluster file and selects the identity {@code read-write}. See {@link
   * ClusterConfig#load} for the errors.
   */
  public static ClientConfig load(Path clusterFile) {
    return new ClientConfig(
        ClusterConfig.load(clusterFile), clusterFile, Access.READ_WRITE.toString(), false, null);
  }

  /** Returns a copy with the present contents of the cluster file. */
  public ClientConfig reloadCluster() {
    return new ClientConfig(
        ClusterConfig.load(clusterFile),
        clusterFile,
        identityName,
        isInsecureAllowed,
        preferredGatewayId);
  }

  /** Returns a copy that authenticates as {@code name}. */
  public ClientConfig withIdentity(String name) {
    return new ClientConfig(cluster, clusterFile, name, isInsecureAllowed, preferredGatewayId);
  }

  /** Returns a copy that does, or does not, connect without TLS to other machines. */
  public ClientConfig withInsecureAllowed(boolean isAllowed) {
    return new ClientConfig(cluster, clusterFile, identityName, isAllowed, preferredGatewayId);
  }

  /**
   * Returns a copy whose connections start at the gateway {@code nodeId}, and return to it after a
   * failover, instead of spreading over all gateways.
   */
  public ClientConfig withPreferredGateway(String nodeId) {
    List<String> gatewayIds = cluster.toTopology().getNodeIds(Role.GATEWAY);
    if (!gatewayIds.contains(nodeId)) {
      throw new IllegalArgumentException("node=" + nodeId + " is not among gateways=" + gatewayIds);
    }
    return new ClientConfig(cluster, clusterFile, identityName, isInsecureAllowed, nodeId);
  }

  /**
   * Returns the settings of the transport, with the identity's credentials loaded.
   *
   * @throws IllegalArgumentException if the credentials are unusable, or if the cluster has none
   *     and that is not allowed
   */
  public ClusterAddresses toClusterAddresses() {
    Credentials credentials = null;
    if (cluster.usesTls()) {
      credentials = new Credentials(cluster.resolveCredentialsDirectory(clusterFile), identityName);
    } else if (!isInsecureAllowed) {
      for (NodeConfig node : cluster.nodes()) {
        checkLoopback(node, node.address());
        checkLoopback(node, node.httpAddress());
      }
    }
    return new ClusterAddresses(cluster.clusterId(), cluster.toSocketAddresses(), credentials);
  }

  private void checkLoopback(NodeConfig node, @Nullable Address address) {
    if (address != null && !address.isLoopback()) {
      throw new IllegalArgumentException(
          ("address=%s of node=%s is not a loopback address, and cluster file=%s has no"
                  + " credentials_directory; create credentials with 'sealstore init', or permit"
                  + " connections without encryption and authentication with --insecure (Java:"
                  + " ClientConfig.withInsecureAllowed)")
              .formatted(address, node.id(), clusterFile));
    }
  }
}
