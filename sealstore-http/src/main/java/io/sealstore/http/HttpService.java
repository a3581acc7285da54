package io.sealstore.http;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.http.api.ApiRoutes;
import io.sealstore.http.api.DelegatingRoutes;
import io.sealstore.http.api.DeletionBudget;
import io.sealstore.http.monitoring.NodeRoutes;
import io.sealstore.http.monitoring.StatusRoutes;
import io.sealstore.http.server.HttpLimits;
import io.sealstore.http.server.HttpListener;
import io.sealstore.http.server.Route;
import io.sealstore.http.server.SharedSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP interface of one node. It has threads of its own and is an ordinary client of the
 * cluster, so it shares only the cluster's settings with the node's roles and outlives their
 * incarnations.
 */
public final class HttpService implements AutoCloseable {
  private record ConnectionKey(EventLoop eventLoop, @Nullable Identity delegator) {}

  /** More threads would saturate the gateway's own. */
  private static final int MAX_THREAD_COUNT = 8;

  /** Each thread can hold several copies of one response before the budget covers it. */
  private static final long HEAP_BYTES_PER_THREAD = 128 << 20;

  private static final int MAX_PROBE_CONNECTION_COUNT = 64;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoopGroup eventLoops;
  private final Metrics metrics = new Metrics();
  private final Supplier<ClientConfig> currentConfig;
  private final @Nullable Credentials credentials;
  private final SharedSettings settings;
  private final NodeConfig node;
  private final DeletionBudget deletions;
  private final Map<ConnectionKey, AsyncSealstoreClient> clientsByKey = new HashMap<>();
  private @Nullable AdminClient admin;
  private final List<Channel> serverChannels = new ArrayList<>();

  /**
   * Starts to serve {@code address}, on the listen address of {@code node} if it has one, and the
   * node's probe address.
   *
   * @param credentials those of the node, or null without TLS
   */
  public HttpService(
      Supplier<ClientConfig> currentConfig,
      @Nullable Credentials credentials,
      SharedSettings settings,
      NodeConfig node,
      @Nullable Address address,
      HttpLimits limits)
      throws IOException {
    Address localAddress = findLocalAddress(node);
    this.currentConfig = () -> replaceAddress(currentConfig.get(), node.id(), localAddress);
    this.deletions = new DeletionBudget(limits.getMaxDeletionBytes());
    this.credentials = credentials;
    this.settings = settings;
    this.node = node;
    this.eventLoops = EventLoops.createGroup("http", computeThreadCount(node));
    try {
      if (address != null) {
        serverChannels.add(
            new HttpListener(address, credentials, settings, limits, metrics, this::createRoutes)
                .listen(eventLoops, requireNonNullElse(node.httpListenAddress(), address)));
      }
      if (node.probeAddress() != null) {
        serverChannels.add(listenForProbes(node.probeAddress(), limits));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  @Override
  public void close() {
    // An event loop that is shutting down would reject a newly accepted connection.
    serverChannels.forEach(channel -> channel.close().awaitUninterruptibly());
    serverChannels.clear();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
    closeAdminClient();
  }

  /** Anybody can connect, so this listener shares no limit with the other. */
  private Channel listenForProbes(Address address, HttpLimits limits) throws IOException {
    return new HttpListener(
            new Address(node.address().host(), address.port()),
            /* credentials= */ null,
            settings,
            new HttpLimits(
                /* maxBodyBytes= */ 0,
                limits.maxBufferedBytes(),
                MAX_PROBE_CONNECTION_COUNT,
                PROBE_TIMEOUT),
            new Metrics(),
            eventLoop -> createNodeRoutes(eventLoop).getProbeRoutes())
        .listen(eventLoops, address);
  }

  /** Leaves half of the processors to the node's roles. An unused thread is never started. */
  private static int computeThreadCount(NodeConfig node) {
    Runtime runtime = Runtime.getRuntime();
    long count =
        Math.min(runtime.availableProcessors() / 2, runtime.maxMemory() / HEAP_BYTES_PER_THREAD);
    return node.hasRole(Role.GATEWAY) ? Math.clamp(count, 1, MAX_THREAD_COUNT) : 1;
  }

  /** Behind NAT, a node may be unable to reach the address that it advertises. */
  private static Address findLocalAddress(NodeConfig node) throws IOException {
    Address address = node.listenAddress();
    if (address == null) {
      return node.address();
    }
    return InetAddress.getByName(address.host()).isAnyLocalAddress()
        ? new Address(InetAddress.getLoopbackAddress().getHostAddress(), address.port())
        : address;
  }

  private static ClientConfig replaceAddress(ClientConfig config, String nodeId, Address address) {
    List<NodeConfig> nodes =
        config.cluster().nodes().stream()
            .map(node -> node.id().equals(nodeId) ? node.withAddress(address) : node)
            .toList();
    // The node has already checked that its configuration permits the addresses.
    return new ClientConfig(
        config.cluster().withNodes(nodes),
        config.clusterFile(),
        config.identityName(),
        /* isInsecureAllowed= */ true,
        /* preferredGatewayId= */ null);
  }

  private synchronized AdminClient getAdminClient() {
    if (admin == null) {
      admin = new AdminClient(createAddresses(currentConfig.get().cluster()));
    }
    return admin;
  }

  private synchronized void closeAdminClient() {
    if (admin != null) {
      admin.close();
    }
  }

  /**
   * The service counts as one client, so a thread starts in the log that all others use. Otherwise
   * its first stale read would need a barrier, which fails during an outage (rule 15).
   */
  private synchronized ClientConnection openConnection(
      EventLoop eventLoop, ClientConfig config, ClusterAddresses addresses) {
    List<Long> logIds =
        clientsByKey.values().stream()
            .map(AsyncSealstoreClient::getLogId)
            .filter(id -> id != LogIds.NONE)
            .distinct()
            .toList();
    long logId = logIds.size() == 1 ? logIds.getFirst() : LogIds.NONE;
    var connection =
        ClientConnection.openOnEventLoop(eventLoop, config, addresses, node.id(), logId);
    clientsByKey.put(
        new ConnectionKey(eventLoop, addresses.delegator()), connection.createClient());
    return connection;
  }

  private ClusterAddresses createAddresses(ClusterConfig cluster) {
    return new ClusterAddresses(cluster.clusterId(), cluster.toSocketAddresses(), credentials);
  }

  private NodeRoutes createNodeRoutes(EventLoop eventLoop) {
    return new NodeRoutes(node, getAdminClient(), settings, metrics, eventLoop);
  }

  /** Runs at the first connection, so that a node's start loads no JSON or HTTP classes. */
  private List<Route> createRoutes(EventLoop eventLoop) {
    ClientConfig config = currentConfig.get();
    ClusterAddresses addresses = createAddresses(config.cluster());
    List<Route> routes = new ArrayList<>(createNodeRoutes(eventLoop).getRoutes());
    routes.addAll(new StatusRoutes(currentConfig, getAdminClient(), settings).getRoutes());
    if (node.hasRole(Role.GATEWAY)) {
      routes.addAll(
          DelegatingRoutes.createRoutes(delegator ->
              ApiRoutes.createRoutes(
                  () -> openConnection(eventLoop, config, addresses.withDelegator(delegator)),
                  eventLoop,
                  deletions)));
    }
    return routes;
  }
}
