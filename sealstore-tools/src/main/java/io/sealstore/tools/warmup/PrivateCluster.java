package io.sealstore.tools.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.storage.StorageSettings;
import io.sealstore.log.storage.file.FileSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.message.AdminMessage.TraceReply;
import io.sealstore.protocol.message.AdminMessage.TraceRequest;
import io.sealstore.server.NodeRoles;
import io.sealstore.server.NodeServer;
import io.sealstore.server.NodeSettings;
import io.sealstore.server.access.AccessGuard;
import io.sealstore.server.disk.FileDisk;
import io.sealstore.tools.local.LocalTopology;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.reader.ReaderSettings;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.store.StoreSettings;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.slf4j.MDC;

/**
 * A small cluster inside this process. It runs the classes of a real one, because compiled code is
 * discarded when it meets another class. It has its own cluster id, loopback ports, credentials,
 * metrics and threads, its disks are on the heap, and it knows no address or path of the real one.
 */
final class PrivateCluster implements AutoCloseable {
  /** The logging configuration drops the messages of threads that have this key in their MDC. */
  private static final String MDC_KEY = "privateCluster";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final long FAILOVER_DELAY_MILLIS = 50;
  private static final long DISK_BYTES = 32 << 20;

  private final ClusterConfig config;
  private final PrivateCredentials credentials;
  private final EventLoopGroup eventLoops = EventLoops.createGroup("warm-up", 3);
  private final EventLoop nodeLoop = eventLoops.next();
  private final EventLoop ioLoop = eventLoops.next();
  private final EventLoop clientLoop = eventLoops.next();
  private final List<NetworkHost> hosts = new ArrayList<>();
  private final List<FileDisk> disks = new ArrayList<>();
  private final Map<String, InetSocketAddress> addressesByNodeId = new HashMap<>();
  private final List<ClientConnection> connections = new ArrayList<>();
  private final AdminClient admin;

  /** Takes from {@code model} what decides which code runs: one or several of each group. */
  PrivateCluster(ClusterConfig model, PrivateCredentials credentials) {
    int tolerance = Math.min(model.tolerance(), 1);
    int stripeCount = Math.min(model.stripes(), 2);
    int shardCount = Math.min(model.shards(), 2);
    // Its ports are not used.
    this.config =
        new LocalTopology(1, tolerance, stripeCount, 0, shardCount, tolerance + 1, 2)
            .createConfig(UUID.randomUUID().toString());
    this.credentials = credentials;
    this.admin = new AdminClient(createAddresses("admin", Access.ADMIN));
    eventLoops.forEach(loop -> loop.execute(() -> MDC.put(MDC_KEY, "true")));
  }

  /** Starts the nodes with the settings and threads that {@code modelNode} has in {@code model}. */
  void startNodes(ClusterConfig model, NodeConfig modelNode) throws IOException {
    for (NodeConfig node : config.nodes()) {
      // With two loops, messages also overtake each other.
      EventLoop loop = node.hasRole(Role.STORAGE) ? clientLoop : nodeLoop;
      var host = new NetworkHost(loop, node.id(), createAddresses(node.id(), Access.NODE));
      hosts.add(host);
      if (NodeServer.usesIoThread(model, modelNode)
          && node.roles().stream().anyMatch(modelNode::hasRole)) {
        host.offloadSockets(ioLoop);
      }
      if (!node.hasRole(Role.GATEWAY)) {
        host.refuseClients();
      }
      addressesByNodeId.put(
          node.id(), host.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    }
    admin.updateAddresses(addressesByNodeId);
    NodeSettings settings = createSettings(model);
    for (NetworkHost host : hosts) {
      var disk = new FileDisk(new MemoryDirectory(DISK_BYTES), host, host::abort);
      disks.add(disk);
      host.updateAddresses(addressesByNodeId);
      host.execute(() -> {
        var context = NodeContext.create(host.getEnvironment(), config.toTopology());
        NodeRoles.start(context, disk, settings);
        AccessGuard.attachTo(host, context, disk, _ -> {}, _ -> {});
      });
    }
  }

  /** Throws the exception that has ended a node, if any. */
  void checkNodes() throws InterruptedException, ExecutionException {
    for (NetworkHost host : hosts) {
      if (host.getTermination().isDone()) {
        host.getTermination().get();
      }
    }
  }

  /** Completes when the first epoch exists. */
  CompletableFuture<BootstrapReply> bootstrapCluster() {
    return admin
        .sendRequest(
            findNodeId(Role.LAYOUT), BootstrapRequest::new, BootstrapReply.class, REQUEST_TIMEOUT)
        .thenComposeAsync(
            reply ->
                reply.state() == BootstrapReply.State.BOOTSTRAPPED
                    ? CompletableFuture.completedFuture(reply)
                    : bootstrapCluster(),
            CompletableFuture.delayedExecutor(20, MILLISECONDS, clientLoop));
  }

  /** Completes when every shard has written a checkpoint and the log is trimmed. */
  CompletableFuture<CheckpointReply> runCheckpoint() {
    return admin.sendRequest(
        findNodeId(Role.READER), CheckpointRequest::new, CheckpointReply.class, REQUEST_TIMEOUT);
  }

  /** Completes when every node has reported its metrics and started to keep its trace. */
  CompletableFuture<?> inspectNodes() {
    List<String> nodeIds = List.copyOf(addressesByNodeId.keySet());
    return CompletableFuture.allOf(
        admin.collectReplies(nodeIds, MetricsRequest::new, MetricsReply.class, REQUEST_TIMEOUT),
        admin.collectReplies(
            nodeIds, id -> new TraceRequest(id, 0), TraceReply.class, REQUEST_TIMEOUT));
  }

  /** Stops the first sequencer while the transactions that have just started are in flight. */
  void stopSequencerLater() {
    NetworkHost host =
        hosts.get(config.nodes().indexOf(config.getNode(findNodeId(Role.SEQUENCER))));
    var _ = nodeLoop.schedule(host::close, FAILOVER_DELAY_MILLIS, MILLISECONDS);
  }

  /** Returns new connections to the gateways, which share one event loop. */
  List<ClientConnection> openConnections(int countPerGateway) {
    var clientConfig = new ClientConfig(config, Path.of(""), "client", false, null);
    ClusterAddresses addresses = createAddresses("client", Access.READ_WRITE);
    List<ClientConnection> newConnections = new ArrayList<>();
    for (String gatewayId : config.toTopology().getNodeIds(Role.GATEWAY)) {
      for (int count = 0; count < countPerGateway; count++) {
        newConnections.add(
            ClientConnection.openOnEventLoop(clientLoop, clientConfig, addresses, gatewayId));
      }
    }
    connections.addAll(newConnections);
    return newConnections;
  }

  /** Returns when the sockets are closed, the native memory is free and the threads have ended. */
  @Override
  public void close() throws IOException {
    admin.close();
    connections.forEach(ClientConnection::close);
    hosts.forEach(NetworkHost::close);
    hosts.forEach(host -> host.getTermination().exceptionally(_ -> null).join());
    for (FileDisk disk : disks) {
      disk.close();
    }
    EventLoops.shutDownGroup(ioLoop).awaitUninterruptibly();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  private String findNodeId(Role role) {
    return config.toTopology().getNodeIds(role).getFirst();
  }

  private ClusterAddresses createAddresses(String name, Access access) {
    return new ClusterAddresses(
        config.clusterId(), addressesByNodeId, credentials.getCredentials(name, access));
  }

  /** Small sizes bound the memory, and cause evictions, new files and checkpoints in seconds. */
  private static NodeSettings createSettings(ClusterConfig model) {
    NodeSettings base = NodeSettings.DEFAULT.withCluster(model);
    StorageSettings storage =
        base.storage()
            .withFiles(
                new FileSettings(
                    Directory.BLOCK_BYTES,
                    /* minFileBytes= */ MemoryDirectory.LARGE_FILE_BYTES,
                    /* maxFileBytes= */ MemoryDirectory.LARGE_FILE_BYTES,
                    base.storage().files().chunkBytes(),
                    /* minFreeBytes= */ 1 << 20,
                    /* reserveFileBytes= */ Directory.BLOCK_BYTES));
    ReaderSettings reader =
        base.reader()
            .withReplayFormat(new ReplayFormat(8, 1 << 12, 75_000, 1 << 9, 1 << 16, 1 << 18))
            .withMemory(new StoreSettings(1 << 20, 4, 512, 2 << 20), Long.MAX_VALUE)
            .withCheckpoints(
                new CheckpointSettings(
                    /* minLogBytes= */ 4 << 20,
                    /* maxReplayBytes= */ 4 << 20,
                    /* stepBytes= */ 64 << 10,
                    /* minBytesPerSecond= */ 16 << 20,
                    base.reader().checkpoints().takeoverDelayNanos(),
                    /* minTrimDelayNanos= */ MILLISECONDS.toNanos(100)));
    return new NodeSettings(base.layout(), storage, reader, base.gateway());
  }
}
