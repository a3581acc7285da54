package io.sealstore.client.config;

import static io.sealstore.client.config.ConfigChecks.checkDistinct;
import static io.sealstore.client.config.ConfigChecks.checkRange;
import static io.sealstore.client.config.ConfigChecks.checkTopology;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.NodeAddress;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The TOML file that describes a cluster to its servers, clients and tools. Keys are the snake_case
 * names of the components.
 *
 * @param tolerance the number of failures per group that the cluster survives
 * @param stripes the number of storage groups that the log is striped over
 * @param shards the number of parts that readers divide the records into
 * @param credentialsDirectory the TLS credentials, as an absolute path or one relative to the
 *     cluster file; without it, connections are neither encrypted nor authenticated
 * @param bindIntervalMicros if positive, gateways send batches to a stripe first, and the sequencer
 *     gives each stripe one offset per interval; see {@link #resolveBindInterval} for the default
 * @param logCapacityMib the disk space that each storage node allocates; by default what its log
 *     needs
 */
public record ClusterConfig(
    @JsonProperty(required = true) String clusterId,
    @JsonProperty(required = true) int tolerance,
    @JsonProperty(required = true) int stripes,
    @JsonProperty(required = true) int shards,
    @Nullable String credentialsDirectory,
    @Nullable Integer bindIntervalMicros,
    @Nullable Integer logCapacityMib,
    @JsonProperty(required = true) List<NodeConfig> nodes) {
  private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final int MAX_TOLERANCE = 7;
  private static final int MIN_LOG_CAPACITY_MIB = 256;
  private static final int MAX_LOG_CAPACITY_MIB = 1 << 20;
  private static final int MAX_STRIPES = 1024;
  private static final int MAX_BIND_INTERVAL_MICROS = 20_000;
  private static final int DEFAULT_BIND_INTERVAL_MICROS = 2000;
  private static final int ONE_HOST_BIND_INTERVAL_MICROS = 1000;

  /** Rejects a cluster whose nodes do not suffice for its tolerance, stripes and shards. */
  public ClusterConfig {
    checkIdentifier("cluster_id", clusterId);
    checkRange("tolerance", tolerance, 0, MAX_TOLERANCE);
    checkRange("stripes", stripes, 1, MAX_STRIPES);
    checkRange("shards", shards, 1, BucketRange.BUCKET_COUNT);
    if (credentialsDirectory != null && credentialsDirectory.isBlank()) {
      throw new IllegalArgumentException("credentials_directory is empty");
    }
    if (bindIntervalMicros != null) {
      checkRange("bind_interval_micros", bindIntervalMicros, 0, MAX_BIND_INTERVAL_MICROS);
    }
    if (logCapacityMib != null) {
      checkRange("log_capacity_mib", logCapacityMib, MIN_LOG_CAPACITY_MIB, MAX_LOG_CAPACITY_MIB);
    }
    nodes = List.copyOf(nodes);
    if (nodes.stream().map(node -> node.site() == null).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "nodes="
              + nodes.stream().filter(node -> node.site() == null).map(NodeConfig::id).toList()
              + " have no site, but other nodes have one");
    }
    checkDistinct("id", nodes.stream().map(NodeConfig::id));
    checkDistinct(
        "address", nodes.stream().flatMap(node -> Stream.of(node.address(), node.httpAddress())));
    checkDistinct(
        "data_directory",
        nodes.stream().map(node -> node.dataDirectory() + " on host=" + node.address().host()));
    checkTopology(createTopology(clusterId, tolerance, stripes, shards, nodes));
  }

  /** Creates a cluster with the default log capacity. */
  public ClusterConfig(
      String clusterId,
      int tolerance,
      int stripes,
      int shards,
      @Nullable String credentialsDirectory,
      @Nullable Integer bindIntervalMicros,
      List<NodeConfig> nodes) {
    this(
        clusterId,
        tolerance,
        stripes,
        shards,
        credentialsDirectory,
        bindIntervalMicros,
        null,
        nodes);
  }

  /** Creates a cluster with the default bind interval and log capacity. */
  public ClusterConfig(
      String clusterId,
      int tolerance,
      int stripes,
      int shards,
      @Nullable String credentialsDirectory,
      List<NodeConfig> nodes) {
    this(clusterId, tolerance, stripes, shards, credentialsDirectory, null, nodes);
  }

  /**
   * Reads and validates {@code file}.
   *
   * @throws IllegalArgumentException naming an unknown key, a missing key or a bad value
   * @throws UncheckedIOException if the file cannot be read
   */
  public static ClusterConfig load(Path file) {
    return ClusterFile.readConfig(file);
  }

  /** Writes this configuration to {@code file} in the format of {@link #load}. */
  public void save(Path file) {
    ClusterFile.writeConfig(file, this);
  }

  /** Returns the text that {@link #save} writes. */
  public String toToml() {
    return ClusterFile.formatConfig(this);
  }

  /** Returns the part of this configuration that the protocol depends on. */
  public Topology toTopology() {
    return createTopology(clusterId, tolerance, stripes, shards, nodes);
  }

  /** Returns the bind interval. By default it is shorter on one host, where a packet costs less. */
  public Duration resolveBindInterval() {
    int defaultMicros =
        usesOneHost() ? ONE_HOST_BIND_INTERVAL_MICROS : DEFAULT_BIND_INTERVAL_MICROS;
    return Duration.of(requireNonNullElse(bindIntervalMicros, defaultMicros), ChronoUnit.MICROS);
  }

  /** Returns whether all nodes have the same host in their address. */
  public boolean usesOneHost() {
    return countHosts(nodes.stream()) == 1;
  }

  /** Returns whether all connections use mutual TLS. */
  public boolean usesTls() {
    return credentialsDirectory != null;
  }

  /** Returns the absolute credentials directory, given the file that this was loaded from. */
  public Path resolveCredentialsDirectory(Path clusterFile) {
    if (credentialsDirectory == null) {
      throw new IllegalArgumentException(
          "cluster file=" + clusterFile + " has no credentials_directory");
    }
    return clusterFile.toAbsolutePath().resolveSibling(credentialsDirectory).normalize();
  }

  /** Returns this configuration with TLS credentials in {@code directory}, or with null none. */
  public ClusterConfig withCredentialsDirectory(@Nullable String directory) {
    return new ClusterConfig(
        clusterId,
        tolerance,
        stripes,
        shards,
        directory,
        bindIntervalMicros,
        logCapacityMib,
        nodes);
  }

  /** Returns this cluster with another bind interval. */
  public ClusterConfig withBindIntervalMicros(int intervalMicros) {
    return new ClusterConfig(
        clusterId,
        tolerance,
        stripes,
        shards,
        credentialsDirectory,
        intervalMicros,
        logCapacityMib,
        nodes);
  }

  /** Returns this cluster with other nodes. */
  public ClusterConfig withNodes(List<NodeConfig> newNodes) {
    return new ClusterConfig(
        clusterId,
        tolerance,
        stripes,
        shards,
        credentialsDirectory,
        bindIntervalMicros,
        logCapacityMib,
        newNodes);
  }

  /** Returns a digest of what all copies of the file must agree on, which excludes paths. */
  public String computeDigest() {
    String text = toTopology() + nodes.stream().map(NodeConfig::address).toList().toString();
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }

  /** Returns the node with {@code nodeId}, or throws {@link IllegalArgumentException}. */
  public NodeConfig getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("nodeId=" + nodeId + " is not configured"));
  }

  /** Returns the unresolved address of each node by its id. */
  public Map<String, InetSocketAddress> toSocketAddresses() {
    var addresses = new LinkedHashMap<String, InetSocketAddress>();
    nodes.forEach(node -> addresses.put(node.id(), node.address().toSocketAddress()));
    return addresses;
  }

  /** Internal. */
  public List<NodeAddress> listAddresses() {
    return toTopology().nodes().stream()
        .map(node -> {
          Address address = getNode(node.id()).address();
          return new NodeAddress(node.id(), address.host(), address.port(), node.isElastic());
        })
        .toList();
  }

  /** Rejects a {@code value} that cannot be the name of a cluster, a node or an identity. */
  public static void checkIdentifier(String key, String value) {
    if (!IDENTIFIER.matcher(value).matches()) {
      throw new IllegalArgumentException(key + "=\"" + value + "\" does not match " + IDENTIFIER);
    }
  }

  private static Topology createTopology(
      String clusterId, int tolerance, int stripes, int shards, List<NodeConfig> nodes) {
    // If all disks are on one host, the cluster tolerates only failures of processes.
    boolean hasDisksOnSeveralHosts = countHosts(nodes.stream().filter(NodeConfig::hasDisk)) > 1;
    boolean hasSeveralHosts = countHosts(nodes.stream()) > 1;
    List<Topology.Node> topologyNodes =
        nodes.stream()
            .map(node ->
                node.toTopologyNode(node.hasDisk() ? hasDisksOnSeveralHosts : hasSeveralHosts))
            .toList();
    return new Topology(clusterId, tolerance, stripes, shards, topologyNodes);
  }

  private static long countHosts(Stream<NodeConfig> nodes) {
    return nodes.map(node -> node.address().host()).distinct().count();
  }
}
