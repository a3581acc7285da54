package io.sealstore.client;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a client needs to reach a cluster: a cluster file, or addresses of gateways. Immutable. */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard tag hidden.
public final class ClientConfig {
  private sealed interface Source {}

  private record FileSource(ClusterConfig cluster, Path clusterFile, long modifiedMillis)
      implements Source {}

  private record AddressSource(List<Address> addresses, @Nullable Path credentialsDirectory)
      implements Source {}

  /** Distinguishes the gateways of the second cluster, whose nodes can have the same ids. */
  static final String STANDBY_PREFIX = "standby/";

  private final Source source;
  private final String identityName;
  private final boolean isInsecureAllowed;
  private final @Nullable String preferredGatewayId;
  private final @Nullable String site;
  private final @Nullable Source standby;

  /**
   * Selects {@code cluster}, whose relative paths refer to {@code clusterFile}.
   *
   * @hidden
   */
  public ClientConfig(
      ClusterConfig cluster,
      Path clusterFile,
      String identityName,
      boolean isInsecureAllowed,
      @Nullable String preferredGatewayId) {
    this(
        new FileSource(cluster, clusterFile, clusterFile.toFile().lastModified()),
        identityName,
        isInsecureAllowed,
        preferredGatewayId,
        null,
        null);
  }

  private ClientConfig(
      Source source,
      String identityName,
      boolean isInsecureAllowed,
      @Nullable String preferredGatewayId,
      @Nullable String site,
      @Nullable Source standby) {
    ClusterConfig.checkIdentifier("identity", identityName);
    this.source = source;
    this.identityName = identityName;
    this.isInsecureAllowed = isInsecureAllowed;
    this.preferredGatewayId = preferredGatewayId;
    this.site = site;
    this.standby = standby;
  }

  /**
   * Reads a cluster file and selects the identity {@code read-write}. A running client follows
   * changes of the file.
   *
   * @throws IllegalArgumentException naming an unknown key, a missing key or a bad value
   * @throws java.io.UncheckedIOException if the file cannot be read
   */
  public static ClientConfig load(Path clusterFile) {
    return createDefault(loadFile(clusterFile));
  }

  /**
   * Selects a cluster with TLS and the identity {@code read-write}.
   *
   * @param addresses the comma-separated {@code host:port} of gateways, or of TCP load balancers in
   *     front of them. The client connects to no other address.
   * @param credentialsDirectory holds {@code ca.crt} and the identity's {@code .pem} file
   */
  public static ClientConfig ofGateways(String addresses, Path credentialsDirectory) {
    Objects.requireNonNull(credentialsDirectory, "credentialsDirectory");
    return createDefault(new AddressSource(parseAddresses(addresses), credentialsDirectory));
  }

  /** Like {@link #ofGateways(String, Path)}, for a cluster without TLS. */
  public static ClientConfig ofGateways(String addresses) {
    return createDefault(new AddressSource(parseAddresses(addresses), null));
  }

  /** Returns a copy that authenticates with the file {@code name.pem}. */
  public ClientConfig withIdentity(String name) {
    return new ClientConfig(source, name, isInsecureAllowed, preferredGatewayId, site, standby);
  }

  /** Returns a copy that does, or does not, connect without TLS to other machines. */
  public ClientConfig withInsecureAllowed(boolean isAllowed) {
    return new ClientConfig(source, identityName, isAllowed, preferredGatewayId, site, standby);
  }

  /**
   * Returns a copy whose connections start at {@code gateway}, and return to it after a failover,
   * instead of spreading over all gateways.
   *
   * @param gateway a node id of the cluster file, or one of the addresses of {@link #ofGateways}
   */
  public ClientConfig withPreferredGateway(String gateway) {
    List<String> gatewayIds = listGatewayIds();
    if (!gatewayIds.contains(gateway)) {
      throw new IllegalArgumentException(
          "node=" + gateway + " is not among gateways=" + gatewayIds);
    }
    return new ClientConfig(source, identityName, isInsecureAllowed, gateway, site, standby);
  }

  /**
   * Returns a copy whose connections spread over the gateways of {@code name}, a {@code site} of
   * the cluster file. They use other sites only while those gateways fail or are slow.
   */
  public ClientConfig withSite(String name) {
    if (name.isEmpty() || cluster().toTopology().getNodeIds(Role.GATEWAY, name).isEmpty()) {
      throw new IllegalArgumentException("site=" + name + " has no gateway in the cluster file");
    }
    return new ClientConfig(
        source, identityName, isInsecureAllowed, preferredGatewayId, name, standby);
  }

  /**
   * Returns a copy that also uses the gateways of {@code other}, the standby or the primary of this
   * cluster. Connections follow the primary, and use this configuration's credentials for both.
   */
  public ClientConfig withStandby(ClientConfig other) {
    return new ClientConfig(
        source, identityName, isInsecureAllowed, preferredGatewayId, site, other.source);
  }

  /** Returns the name of the identity's file without {@code .pem}. */
  public String identityName() {
    return identityName;
  }

  /** Returns the argument of {@link #load}, or throws {@link IllegalStateException}. */
  public Path clusterFile() {
    return getFileSource().clusterFile();
  }

  /**
   * Returns the contents of the {@link #clusterFile}.
   *
   * @hidden
   */
  public ClusterConfig cluster() {
    return getFileSource().cluster();
  }

  /**
   * Returns a copy with the present contents of the {@link #clusterFile}.
   *
   * @hidden
   */
  public ClientConfig reloadCluster() {
    return new ClientConfig(
        loadFile(clusterFile()),
        identityName,
        isInsecureAllowed,
        preferredGatewayId,
        site,
        standby);
  }

  /**
   * Returns the settings of the transport, with the identity's credentials loaded.
   *
   * @throws IllegalArgumentException if the credentials are unusable, or if the cluster has none
   *     and that is not allowed
   * @hidden
   */
  public ClusterAddresses toClusterAddresses() {
    if (source instanceof AddressSource gateways) {
      Path directory = gateways.credentialsDirectory();
      if (directory == null) {
        gateways
            .addresses()
            .forEach(address ->
                checkLoopback(
                    address, "", "ofGateways has no credentialsDirectory; pass that argument"));
      }
      return new ClusterAddresses(
          ClusterAddresses.UNKNOWN_CLUSTER_ID,
          indexAddresses(gateways),
          loadCredentials(directory));
    }
    ClusterConfig cluster = cluster();
    Path directory = cluster.usesTls() ? cluster.resolveCredentialsDirectory(clusterFile()) : null;
    if (directory == null) {
      String cause =
          "cluster file=%s has no credentials_directory; create credentials with 'sealstore init'"
              .formatted(clusterFile());
      for (NodeConfig node : cluster.nodes()) {
        Stream.of(
                node.address(), node.httpAddress(), node.listenAddress(), node.httpListenAddress())
            .forEach(address -> checkLoopback(address, " of node=" + node.id(), cause));
      }
    }
    return new ClusterAddresses(
        cluster.clusterId(), cluster.toSocketAddresses(), loadCredentials(directory));
  }

  /** Like {@link #toClusterAddresses}, with the nodes of both clusters of a pair. */
  ClusterAddresses toGatewayAddresses() {
    ClusterAddresses first = toClusterAddresses();
    ClientConfig other = findStandby();
    if (other == null) {
      return first;
    }
    ClusterAddresses second = other.toClusterAddresses();
    if ((first.credentials() == null) != (second.credentials() == null)) {
      throw new IllegalArgumentException("only one of a cluster and its standby uses TLS");
    }
    var addresses = new LinkedHashMap<>(first.addressesByNodeId());
    addresses.putAll(addStandbyPrefix(second.addressesByNodeId()));
    return new ClusterAddresses(
        first.clusterId(),
        addresses,
        first.credentials(),
        /* delegator= */ null,
        second.clusterId());
  }

  /** Returns whether this is a result of {@link #withStandby}. */
  public boolean hasStandby() {
    return standby != null;
  }

  @Nullable ClientConfig findStandby() {
    return standby == null
        ? null
        : new ClientConfig(standby, identityName, isInsecureAllowed, null, null, null);
  }

  static List<String> addStandbyPrefix(List<String> nodeIds) {
    return nodeIds.stream().map(id -> STANDBY_PREFIX + id).toList();
  }

  static Map<String, InetSocketAddress> addStandbyPrefix(Map<String, InetSocketAddress> addresses) {
    var result = new LinkedHashMap<String, InetSocketAddress>();
    addresses.forEach((id, address) -> result.put(STANDBY_PREFIX + id, address));
    return result;
  }

  boolean hasClusterFile() {
    return source instanceof FileSource;
  }

  /** Returns the modification time of the contents that {@link #cluster} returns. */
  long getModifiedMillis() {
    return getFileSource().modifiedMillis();
  }

  @Nullable String getPreferredGatewayId() {
    return preferredGatewayId;
  }

  @Nullable String getSite() {
    return site;
  }

  List<String> listGatewayIds() {
    List<String> gatewayIds =
        new ArrayList<>(
            source instanceof AddressSource gateways
                ? indexAddresses(gateways).keySet()
                : cluster().toTopology().getNodeIds(Role.GATEWAY));
    ClientConfig other = findStandby();
    if (other != null) {
      gatewayIds.addAll(addStandbyPrefix(other.listGatewayIds()));
    }
    return gatewayIds;
  }

  /** The time is read first, so that a change during the load counts as a later one. */
  private static FileSource loadFile(Path clusterFile) {
    long modifiedMillis = clusterFile.toFile().lastModified();
    return new FileSource(ClusterConfig.load(clusterFile), clusterFile, modifiedMillis);
  }

  private static ClientConfig createDefault(Source source) {
    return new ClientConfig(source, Access.READ_WRITE.toString(), false, null, null, null);
  }

  private static List<Address> parseAddresses(String text) {
    return Stream.of(text.split(",", -1))
        .map(String::strip)
        .map(Address::parseAddress)
        .distinct()
        .toList();
  }

  /** Uses each address as the id of its gateway. */
  private static Map<String, InetSocketAddress> indexAddresses(AddressSource gateways) {
    var addressesById = new LinkedHashMap<String, InetSocketAddress>();
    for (Address address : gateways.addresses()) {
      addressesById.put(address.toString(), address.toSocketAddress());
    }
    // A sole address can be a load balancer, so a second connection to it is a failover target.
    if (addressesById.size() == 1) {
      Address address = gateways.addresses().get(0);
      addressesById.put(address + "/2", address.toSocketAddress());
    }
    return addressesById;
  }

  private FileSource getFileSource() {
    if (source instanceof FileSource fileSource) {
      return fileSource;
    }
    throw new IllegalStateException("a result of ofGateways has no cluster file");
  }

  private @Nullable Credentials loadCredentials(@Nullable Path directory) {
    return directory == null ? null : new Credentials(directory, identityName);
  }

  private void checkLoopback(@Nullable Address address, String owner, String cause) {
    if (!isInsecureAllowed && address != null && !address.isLoopback()) {
      throw new IllegalArgumentException(
          ("address=%s%s is not a loopback address, and %s, or permit connections without"
                  + " encryption and authentication with --insecure (Java:"
                  + " ClientConfig.withInsecureAllowed)")
              .formatted(address, owner, cause));
    }
  }
}
