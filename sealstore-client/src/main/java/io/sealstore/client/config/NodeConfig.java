package io.sealstore.client.config;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One {@code [[nodes]]} table of the cluster file.
 *
 * @param dataDirectory an absolute path, or one relative to the cluster file
 * @param failureDomain shared by nodes that can fail together; by default the host, or the id of a
 *     layout or storage node if all of those have one host
 * @param shard the shard that the node's reader serves; by default 0
 * @param httpAddress where the node serves HTTP; by default nowhere
 * @param listenAddress what the node binds, if a container or NAT maps {@code address} to another
 * @param httpListenAddress the same for {@code httpAddress}
 * @param site the zone or data center of the node, which replaces {@code failureDomain}
 * @param probeAddress what the node binds to serve only its health and readiness, without TLS
 * @param elastic whether the node is a gateway that runs only when it is needed; by default not
 */
public record NodeConfig(
    @JsonProperty(required = true) String id,
    @JsonProperty(required = true) Address address,
    @JsonProperty(required = true) List<Role> roles,
    @JsonProperty(required = true) String dataDirectory,
    @Nullable String failureDomain,
    @Nullable Integer shard,
    @Nullable Address httpAddress,
    @Nullable Address listenAddress,
    @Nullable Address httpListenAddress,
    @Nullable String site,
    @Nullable Address probeAddress,
    @Nullable Boolean elastic) {

  /** Rejects values that are wrong regardless of the other nodes. */
  public NodeConfig {
    ClusterConfig.checkIdentifier("id", id);
    roles = List.copyOf(roles);
    if (roles.isEmpty() || roles.stream().distinct().count() < roles.size()) {
      throw new IllegalArgumentException(
          "roles=" + roles + " of node id=" + id + " is empty or repeats a role");
    }
    if (site != null) {
      ClusterConfig.checkIdentifier("site", site);
      if (failureDomain != null) {
        throw new IllegalArgumentException(
            "node id="
                + id
                + " has site="
                + site
                + ", which is its failure domain, and a failure_domain");
      }
    }
    if (dataDirectory.isBlank()) {
      throw new IllegalArgumentException("data_directory of node id=" + id + " is empty");
    }
    if (shard != null && !roles.contains(Role.READER)) {
      throw new IllegalArgumentException(
          "node id=" + id + " has shard=" + shard + " but not the reader role");
    }
    if (probeAddress != null
        && Stream.of(address, httpAddress, listenAddress, httpListenAddress)
            .anyMatch(probeAddress::equals)) {
      throw new IllegalArgumentException(
          "probe_address=" + probeAddress + " of node id=" + id + " is another of its addresses");
    }
    if (Objects.requireNonNullElse(elastic, false) && !roles.equals(List.of(Role.GATEWAY))) {
      throw new IllegalArgumentException(
          "node id=" + id + " has elastic=true and roles=" + roles + ", expected only a gateway");
    }
    if (httpListenAddress != null && httpAddress == null) {
      throw new IllegalArgumentException(
          "node id="
              + id
              + " has http_listen_address="
              + httpListenAddress
              + " but no http_address");
    }
  }

  /** Creates a node that binds the addresses at which others reach it. */
  public NodeConfig(
      String id,
      Address address,
      List<Role> roles,
      String dataDirectory,
      @Nullable String failureDomain,
      @Nullable Integer shard,
      @Nullable Address httpAddress) {
    this(
        id,
        address,
        roles,
        dataDirectory,
        failureDomain,
        shard,
        httpAddress,
        null,
        null,
        null,
        null,
        null);
  }

  /** Returns this node at another address. */
  public NodeConfig withAddress(Address newAddress) {
    return new NodeConfig(
        id,
        newAddress,
        roles,
        dataDirectory,
        failureDomain,
        shard,
        httpAddress,
        listenAddress,
        httpListenAddress,
        site,
        probeAddress,
        elastic);
  }

  /** Returns this node in {@code newSite}, which is also its failure domain. */
  public NodeConfig withSite(String newSite) {
    return new NodeConfig(
        id,
        address,
        roles,
        dataDirectory,
        null,
        shard,
        httpAddress,
        listenAddress,
        httpListenAddress,
        newSite,
        probeAddress,
        elastic);
  }

  /** Returns this gateway as one that runs only when it is needed. */
  public NodeConfig toElasticGateway() {
    return new NodeConfig(
        id,
        address,
        roles,
        dataDirectory,
        failureDomain,
        shard,
        httpAddress,
        listenAddress,
        httpListenAddress,
        site,
        probeAddress,
        true);
  }

  /** Returns whether the node hosts {@code role}. */
  public boolean hasRole(Role role) {
    return roles.contains(role);
  }

  /** Returns the absolute data directory, given the file that this node was loaded from. */
  public Path resolveDataDirectory(Path clusterFile) {
    return clusterFile.toAbsolutePath().resolveSibling(dataDirectory).normalize();
  }

  boolean hasDisk() {
    return hasRole(Role.LAYOUT) || hasRole(Role.STORAGE);
  }

  Topology.Node toTopologyNode(boolean isHostDefaultDomain) {
    String defaultDomain =
        Objects.requireNonNullElse(site, isHostDefaultDomain ? address.host() : id);
    return new Topology.Node(
        id,
        roles,
        Objects.requireNonNullElse(failureDomain, defaultDomain),
        Objects.requireNonNullElse(shard, 0),
        Objects.requireNonNullElse(site, ""),
        Objects.requireNonNullElse(elastic, false));
  }
}
