package io.sealstore.client;

import io.sealstore.client.config.ClusterConfig;
import java.nio.file.Path;

/**
 * What a client needs to reach a cluster.
 *
 * @param cluster the source of the cluster id and of the gateways' addresses
 */
public record ClientConfig(ClusterConfig cluster) {
  /** Reads a cluster file. See {@link ClusterConfig#load} for the errors. */
  public static ClientConfig load(Path clusterFile) {
    return new ClientConfig(ClusterConfig.load(clusterFile));
  }
}
