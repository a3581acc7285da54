package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Network;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.RemoteConnection;
import io.sealstore.protocol.runtime.Scheduler;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.runtime.Worker;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.MessageGuard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link Environment} on a Netty event loop, which other hosts may share.
 *
 * <p>Any thread may call {@link #execute}, {@link #listen}, {@link #close}, {@link #abort} and
 * {@link #getTermination}. Everything else, the environment included, belongs to the event loop
 * once the first event has been submitted.
 */
public final class NetworkHost implements Scheduler, Network, Executor, AutoCloseable {
  /** The name of a client's host. It is not a valid node id, so it never equals a gateway's. */
  public static final String CLIENT_NODE_ID = "(client)";

  private static final Logger LOG = LoggerFactory.getLogger(NetworkHost.class);
  private static final SecureRandom SEEDS = new SecureRandom();
  private static final long NOT_READ = Long.MIN_VALUE;

  /** For all accepted connections together. The number of nodes bounds the outbound ones. */
  private static final long MAX_INBOUND_BUFFER_BYTES = 1 << 30;

  final InboundPeers inboundPeers;
  final TransportCounters counters;
  final EventBatcher batcher;
  final IoThreads ioThreads;
  final AcknowledgementMonitor acknowledgementMonitor = new AcknowledgementMonitor(this);
  final @Nullable TrustMonitor trustMonitor;
  HostResolver resolver = HostResolver.SYSTEM;
  MessageGuard guard = MessageGuard.BY_CERTIFICATE;

  private final SingleThreadEventLoop eventLoop;
  private final ClusterAddresses cluster;
  private final Map<String, InetSocketAddress> addressesByNodeId;
  private final Environment environment;
  private final long originNanos = System.nanoTime();
  private final Map<String, Peer> peersByNodeId = new HashMap<>();

  /** Which of its host name's addresses the next connection to each node tries. */
  final Map<String, Integer> addressIndexesByNodeId = new HashMap<>();

  private final ConnectionListener listener = new ConnectionListener(this);
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();

  /** Two for a client of a primary and its standby. An unknown one takes the first that answers. */
  private final List<String> clusterIds;

  private boolean acceptsClients = true;
  private boolean isRunning = true;
  private long nextWarningNanos;
  private long eventNanos = NOT_READ;
  private long eventWallClockMillis = NOT_READ;

  /**
   * Creates a new incarnation of {@code nodeId}.
   *
   * @param eventLoop one of {@link EventLoops#createGroup}
   * @param nodeId a configured node, or any other name for a client
   */
  public NetworkHost(EventLoop eventLoop, String nodeId, ClusterAddresses cluster) {
    this(eventLoop, nodeId, cluster, MAX_INBOUND_BUFFER_BYTES);
  }

  NetworkHost(
      EventLoop eventLoop, String nodeId, ClusterAddresses cluster, long maxInboundBufferBytes) {
    this.eventLoop = (SingleThreadEventLoop) eventLoop;
    this.cluster = cluster;
    this.clusterIds = new ArrayList<>(cluster.listClusterIds());
    this.addressesByNodeId = new ConcurrentHashMap<>(cluster.addressesByNodeId());
    this.environment = new Environment(nodeId, this, this, new SplittableRandom(SEEDS.nextLong()));
    environment.setSecretRandom(SEEDS);
    this.counters = new TransportCounters(environment.getMetrics());
    this.ioThreads = new IoThreads(eventLoop, this::abort);
    this.batcher = new EventBatcher(this, this.eventLoop);
    this.inboundPeers = new InboundPeers(maxInboundBufferBytes, environment.getMetrics());
    Credentials credentials = cluster.credentials();
    this.trustMonitor = credentials == null ? null : new TrustMonitor(this, credentials);
    peersByNodeId.put(nodeId, new LocalPeer(this));
  }

  /**
   * Moves the system calls and the encryption of connections with other nodes to {@code ioLoop},
   * which must run until this host has terminated, and stop before the host's event loop. Call this
   * before the first event.
   */
  public void offloadSockets(EventLoop ioLoop) {
    ioThreads.setNodeLoop(ioLoop);
  }

  /**
   * As {@link #offloadSockets}, for the clients that connect while this host has at least {@code
   * minConnectionCount} accepted connections.
   */
  public void offloadClientSockets(
      List<EventLoop> ioLoops, int minConnectionCount, InputPeeker inputPeeker) {
    ioThreads.setClientLoops(ioLoops, minConnectionCount, inputPeeker);
  }

  public Environment getEnvironment() {
    return environment;
  }

  /**
   * Completes on the event loop after the last event and the environment's shutdown handlers:
   * normally after {@link #close}, and otherwise with the exception that escaped an event.
   */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination;
  }

  public boolean usesTls() {
    return cluster.credentials() != null;
  }

  /** Replaces {@link MessageGuard#BY_CERTIFICATE}. */
  public void setGuard(MessageGuard newGuard) {
    guard = newGuard;
  }

  /** Closes the accepted connections whose identity is selected. */
  public void disconnectIdentities(Predicate<Identity> isSelected) {
    for (InboundPeer peer : inboundPeers.listPeers()) {
      if (peer.matchesIdentity(isSelected)) {
        peer.disconnect();
      }
    }
  }

  /** For a node that is not a gateway, before it listens. */
  public void refuseClients() {
    acceptsClients = false;
  }

  /** Calls {@link #listen(InetSocketAddress, long)} without a limit. */
  public InetSocketAddress listen(InetSocketAddress address) throws IOException {
    return listen(address, Long.MAX_VALUE);
  }

  /**
   * Accepts up to {@code maxConnectionCount} concurrent connections on {@code address}, and returns
   * the bound address. Blocks, so the event loop must not call it.
   */
  public InetSocketAddress listen(InetSocketAddress address, long maxConnectionCount)
      throws IOException {
    return listener.bindAddress(address, maxConnectionCount);
  }

  /** Runs {@code task} as an event, unless the host has terminated by then. */
  @Override
  public void execute(Runnable task) {
    try {
      eventLoop.execute(() -> runEvent(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("Dropping a task for a stopped event loop", e);
    }
  }

  /** Terminates the host after the tasks submitted so far. Does not wait for that. */
  @Override
  public void close() {
    execute(() -> {
      batcher.clientFlusher.flush();
      terminate(null);
    });
  }

  /** Terminates the host as if {@code failure} had escaped an event. Does not wait for that. */
  public void abort(Throwable failure) {
    execute(() -> terminate(failure));
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getEventNanoTime() {
    if (eventNanos == NOT_READ) {
      eventNanos = getNanoTime();
    }
    return eventNanos;
  }

  @Override
  public long getEventWallClockMillis() {
    if (eventWallClockMillis == NOT_READ) {
      eventWallClockMillis = getWallClockMillis();
    }
    return eventWallClockMillis;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    if (isRunning) {
      var unused = eventLoop.schedule(() -> runEvent(task), delayNanos, NANOSECONDS);
    }
  }

  @Override
  public Worker createWorker(String name) {
    return new ThreadWorker(this, name);
  }

  @Override
  public Peer getPeer(String nodeId) {
    Peer peer = peersByNodeId.get(nodeId);
    if (peer == null) {
      peer = createPeer(nodeId);
      peersByNodeId.put(nodeId, peer);
    }
    return peer;
  }

  @Override
  public long measureSocketDelayNanos() {
    long delayNanos = ioThreads.measureClientDelayNanos();
    if (delayNanos > 0) {
      environment
          .getMetrics()
          .getHistogram(
              "transport_socket_delay", "A request's and its reply's wait for a socket thread")
          .recordDuration(delayNanos, 1);
    }
    return delayNanos;
  }

  @Override
  public RemoteConnection connectCluster(RemoteCluster remote) {
    return new RemoteHost(eventLoop, remote, cluster.credentials());
  }

  /** Returns a peer with a connection of its own, which the caller must disconnect at shutdown. */
  public Peer createPeer(String nodeId) {
    return new OutboundPeer(this, nodeId);
  }

  /**
   * Adds or replaces addresses for the connections that are opened from now on. The others stay,
   * because a layout may still name their nodes.
   */
  public void updateAddresses(Map<String, InetSocketAddress> addresses) {
    addressesByNodeId.putAll(addresses);
  }

  /** Accepts the new id of a rebuilt cluster, unless this client has a log to compare instead. */
  public void addClusterId(String clusterId) {
    if (environment.getLogId() == LogIds.NONE && !clusterIds.contains(clusterId)) {
      clusterIds.add(clusterId);
    }
  }

  /**
   * Returns why the last connection to {@code nodeId} ended, or null if a handshake has succeeded
   * since. A {@link HandshakeException} indicates a wrong configuration.
   */
  public @Nullable Throwable getConnectionFailure(String nodeId) {
    return getConnectionFailure(getPeer(nodeId));
  }

  /** As {@link #getConnectionFailure(String)}, for a result of {@link #createPeer}. */
  public @Nullable Throwable getConnectionFailure(Peer peer) {
    return peer instanceof OutboundPeer outboundPeer ? outboundPeer.getLastFailure() : null;
  }

  /** Returns how much of the next message has arrived from a result of {@link #createPeer}. */
  public static int getPartialFrameBytes(Peer peer) {
    return ((OutboundPeer) peer).getPartialFrameBytes();
  }

  /** Returns the argument of the call of {@link #createPeer} that returned {@code peer}. */
  public static String getConfiguredId(Peer peer) {
    return ((OutboundPeer) peer).nodeId;
  }

  /** Returns the node that last answered {@code peer}, a result of {@link #createPeer}. */
  public static String getRemoteNodeId(Peer peer) {
    return ((OutboundPeer) peer).remoteNodeId;
  }

  @Nullable Credentials getCredentials() {
    return cluster.credentials();
  }

  @Nullable Identity getDelegator() {
    return cluster.delegator();
  }

  @Nullable InetSocketAddress findAddress(String nodeId) {
    return addressesByNodeId.get(nodeId);
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  boolean isRunning() {
    return isRunning;
  }

  Handshake createHandshake(SocketPeer peer) {
    String clusterId =
        clusterIds.size() == 1 ? clusterIds.get(0) : ClusterAddresses.UNKNOWN_CLUSTER_ID;
    return new Handshake(clusterId, environment.getSelf().nodeId(), peer);
  }

  boolean knowsIds() {
    return cluster.knowsIds();
  }

  /**
   * Returns whether {@code remoteClusterId} is known. The client of a pair also accepts any other,
   * because either cluster can be rebuilt. That cluster refuses the requests of another log.
   */
  boolean acceptPreamble(String remoteClusterId, String remoteNodeId) throws HandshakeException {
    boolean isClient = remoteNodeId.equals(CLIENT_NODE_ID);
    if (isClient && !acceptsClients) {
      throw new HandshakeException("a client has connected, but this node is not a gateway");
    }
    if (clusterIds.contains(remoteClusterId)) {
      return true;
    }
    int unknownIndex = clusterIds.indexOf(ClusterAddresses.UNKNOWN_CLUSTER_ID);
    if (unknownIndex >= 0) {
      clusterIds.set(unknownIndex, remoteClusterId);
    } else if (cluster.secondClusterId() != null && environment.getLogId() != LogIds.NONE) {
      return false;
    } else if (cluster.secondClusterId() != null
        && cluster.listClusterIds().contains(ClusterAddresses.UNKNOWN_CLUSTER_ID)) {
      // A client that has never been served is like a new one with the same addresses.
      clusterIds.add(remoteClusterId);
    } else if (!isClient || !remoteClusterId.equals(ClusterAddresses.UNKNOWN_CLUSTER_ID)) {
      Handshake.checkField("clusterId", remoteClusterId, String.join(" or ", clusterIds));
    }
    return true;
  }

  /** Precedes each timer, task and input of a socket. */
  void clearEventTime() {
    eventNanos = NOT_READ;
    eventWallClockMillis = NOT_READ;
  }

  void deliverMessage(Peer sender, long senderLogId, Message message) {
    counters.receivedMessages.increment();
    batcher.scheduleFlush();
    try {
      environment.deliverMessage(sender, senderLogId, message);
    } catch (RuntimeException | Error e) {
      terminate(e);
    }
  }

  void reportDisconnect(Peer peer) {
    batcher.deferEvent(() -> environment.deliverDisconnect(peer));
  }

  /** The warning is rate-limited because a misconfigured peer reconnects continually. */
  void recordProtocolError(SocketPeer peer, Throwable cause) {
    counters.protocolErrors.increment();
    if (getNanoTime() >= nextWarningNanos) {
      nextWarningNanos = getNanoTime() + Timing.REFRESH_INTERVAL_NANOS;
      LOG.warn("Closing the connection to {}: {}", peer, cause.getMessage());
    }
  }

  void runEvent(Runnable event) {
    if (isRunning) {
      clearEventTime();
      batcher.scheduleFlush();
      try {
        event.run();
      } catch (RuntimeException | Error e) {
        terminate(e);
      }
    }
  }

  /** Drops all unsent messages: after a failure they may reflect a violated invariant. */
  private void terminate(@Nullable Throwable failure) {
    if (!isRunning) {
      return;
    }
    isRunning = false;
    listener.close();
    List<Peer> peers = new ArrayList<>(inboundPeers.listPeers());
    peers.addAll(peersByNodeId.values());
    peers.forEach(Peer::disconnect);
    try {
      environment.shutDown();
    } catch (RuntimeException e) {
      LOG.error("A shutdown handler failed", e);
    }
    ioThreads.runAfterPendingTasks(() -> completeTermination(failure));
  }

  private void completeTermination(@Nullable Throwable failure) {
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }
}
