package io.sealstore.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.http.HttpService;
import io.sealstore.http.server.HttpLimits;
import io.sealstore.http.server.SharedSettings;
import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.RestartRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.server.access.AccessGuard;
import io.sealstore.server.disk.FileDisk;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node as a series of incarnations. An exception ends an incarnation, and the next one
 * starts from the disk alone, exactly as after a crash (rule 3) but with compiled code.
 */
public final class NodeServer {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final int RESERVED_DESCRIPTOR_COUNT = 512;

  /** The warm-up holds both ends of the connections of its cluster, up to about 500. */
  private static final int WARM_UP_DESCRIPTOR_COUNT = 768;

  /** From this limit on, both reserves leave most descriptors to connections. */
  private static final int MIN_WARM_UP_DESCRIPTOR_LIMIT = 4096;

  private static final int MIN_IO_THREAD_CPU_COUNT = 4;

  /** About as many as saturate the gateway's own loop. */
  private static final int MAX_CLIENT_THREAD_COUNT = 6;

  /**
   * With fewer connections, messages share their system calls, and a second thread only delays
   * them.
   */
  private static final int MIN_OFFLOADED_CONNECTION_COUNT = 64;

  /** Read once, so that an incarnation that starts while the limit is lowered does not keep it. */
  private static final long MAX_DESCRIPTOR_COUNT =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
          .getMaxFileDescriptorCount();

  private final ClusterAddresses addresses;
  private final Path dataDirectory;
  private final BiConsumer<NodeContext, Disk> roleStarter;
  private final ProcessMetrics processMetrics = new ProcessMetrics();
  private final PauseTracer pauseTracer = new PauseTracer();
  private final HttpLimits httpLimits =
      HttpLimits.ofResources(Runtime.getRuntime().maxMemory(), MAX_DESCRIPTOR_COUNT / 4);
  private final SharedSettings httpSettings = new SharedSettings();
  private final ConfigReloader reloader;
  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private volatile Runnable gracefulStopTask = () -> {};

  /** Its listen addresses are resolved before the first incarnation. */
  private NodeConfig node;

  private long restartCount;
  private boolean hasDiskFailed;

  /**
   * Validates the configuration of {@code nodeId}.
   *
   * @param isInsecureAllowed whether a cluster without TLS may have addresses other than loopback
   * @param roleStarter starts the roles of each incarnation, on its event loop
   */
  public NodeServer(
      Path clusterFile,
      String nodeId,
      boolean isInsecureAllowed,
      BiConsumer<NodeContext, Disk> roleStarter)
      throws IOException {
    ClientConfig config =
        ClientConfig.load(clusterFile).withIdentity(nodeId).withInsecureAllowed(isInsecureAllowed);
    this.node = config.cluster().getNode(nodeId);
    this.addresses = config.toClusterAddresses();
    checkIdentity(addresses.credentials(), new Identity(nodeId, Access.NODE));
    this.dataDirectory = node.resolveDataDirectory(clusterFile);
    this.roleStarter = roleStarter;
    this.reloader = new ConfigReloader(config, nodeId);
  }

  /**
   * Serves until the node has stopped after {@link #requestStop} or a {@link RestartRequest}, or
   * the calling thread is interrupted.
   *
   * @throws IOException if the port or a native library cannot be opened, or the data directory is
   *     locked or unusable at the first start
   * @throws IncompatibleDiskException if the data belongs to another node, cluster or format
   */
  public void serveUntilStopped() throws IOException, InterruptedException {
    if (!waitForListenAddresses()) {
      return;
    }
    // Building a codec takes milliseconds, and a failover uses many message types for the first
    // time.
    MessageCodec.prepareCodecs();
    EventLoopGroup eventLoops = EventLoops.createGroup(node.id(), 1);
    // A thread starts with its first task.
    EventLoopGroup ioLoops = EventLoops.createGroup("io", 1 + MAX_CLIENT_THREAD_COUNT);
    // On one host no packet leaves the kernel, and the nodes compete with their clients.
    if (!reloader.getCluster().usesOneHost()
        && !getListenAddress().getAddress().isLoopbackAddress()) {
      ThreadPriority.lowerPriorityOfProcess();
      if (node.roles().contains(Role.READER)) {
        HeapPages.touchPages();
      }
    }
    try (var _ = startHttpService()) {
      long backoffNanos = 0;
      while (true) {
        long startNanos = System.nanoTime();
        Throwable failure = runIncarnation(eventLoops.next(), ioLoops);
        if (failure == null) {
          LOG.info("Stopped");
          return;
        }
        if (failure instanceof IncompatibleDiskException incompatibility) {
          throw incompatibility;
        }
        if (failure instanceof UnsatisfiedLinkError) {
          throw new IOException("cannot load a native library: " + failure.getMessage(), failure);
        }
        boolean isRepeated = System.nanoTime() - startNanos <= Timing.FAULT_BACKOFF.maximumNanos();
        backoffNanos = Timing.FAULT_BACKOFF.getNextDelayNanos(isRepeated ? backoffNanos : 0);
        LOG.error(
            "Incarnation failed; restarting in backoffMillis={}",
            NANOSECONDS.toMillis(backoffNanos),
            failure);
        restartCount++;
        if (stopRequest.await(backoffNanos, NANOSECONDS)) {
          return;
        }
      }
    } finally {
      EventLoops.shutDownGroup(ioLoops).awaitUninterruptibly();
      EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
    }
  }

  /** Starts a {@link GracefulStop}, and does not wait for it. Any thread may call this. */
  public void requestStop() {
    stopRequest.countDown();
    gracefulStopTask.run();
  }

  /**
   * A name server may start after this node, or learn its name only once it runs. Returns false
   * after a stop.
   */
  private boolean waitForListenAddresses() throws InterruptedException {
    long backoffNanos = 0;
    do {
      try {
        node = ListenAddresses.resolveAddresses(node, reloader.getCluster().usesTls());
        return true;
      } catch (UnknownHostException e) {
        backoffNanos = Timing.FAULT_BACKOFF.getNextDelayNanos(backoffNanos);
        LOG.warn(
            "An address of node={} does not resolve; retrying in backoffMillis={}: {}",
            node.id(),
            NANOSECONDS.toMillis(backoffNanos),
            e.getMessage());
      }
    } while (!stopRequest.await(backoffNanos, NANOSECONDS));
    return false;
  }

  private InetSocketAddress getListenAddress() {
    Address address = requireNonNull(node.listenAddress());
    return new InetSocketAddress(address.host(), address.port());
  }

  /**
   * Returns the failure that ended the incarnation, or null after a stop, once its disk is idle.
   */
  private @Nullable Throwable runIncarnation(EventLoop eventLoop, EventLoopGroup ioLoops)
      throws IOException, InterruptedException {
    try (var host = new NetworkHost(eventLoop, node.id(), addresses)) {
      FileDisk disk;
      try {
        disk = openDisk(host);
      } catch (IOException e) {
        if (restartCount == 0 || e.getCause() instanceof OverlappingFileLockException) {
          throw e;
        }
        hasDiskFailed = true;
        return e;
      }
      try {
        return runHost(host, disk, ioLoops);
      } finally {
        closeDiskOrTimeOut(disk);
      }
    }
  }

  /** While a failed file system is unmounted, the node must not fill the one below it. */
  private FileDisk openDisk(NetworkHost host) throws IOException {
    if (hasDiskFailed && !FileDisk.hasBeenUsed(dataDirectory)) {
      throw new IOException(
          "dataDirectory=%s is unreadable or empty after an I/O error; mount it again, or restart the process to use an empty one"
              .formatted(dataDirectory));
    }
    var disk = new FileDisk(dataDirectory, host, host::abort);
    hasDiskFailed = false;
    return disk;
  }

  /** A node that is asked to stop does not wait for a task that hangs. */
  private void closeDiskOrTimeOut(FileDisk disk) throws InterruptedException {
    Thread thread = Thread.ofPlatform().name("disk-close").daemon().start(() -> closeDisk(disk));
    while (!thread.join(Duration.ofNanos(Timing.READ_TIMEOUT_NANOS))) {
      if (stopRequest.getCount() == 0) {
        LOG.error("Stopping although a task of dataDirectory={} hangs", dataDirectory);
        return;
      }
    }
  }

  /** Everything that was acknowledged has been synced, so a failure here loses nothing. */
  private static void closeDisk(FileDisk disk) {
    try {
      disk.close();
    } catch (IOException e) {
      LOG.warn("Could not close the files of the data directory", e);
    }
  }

  private @Nullable Throwable runHost(NetworkHost host, FileDisk disk, EventLoopGroup ioLoops)
      throws IOException, InterruptedException {
    try {
      offloadSockets(host, ioLoops);
      if (!node.hasRole(Role.GATEWAY)) {
        host.refuseClients();
      }
      host.listen(getListenAddress(), getMaxConnectionCount());
      host.execute(() -> startRoles(host, disk));
      host.getTermination().get();
      return null;
    } catch (ExecutionException e) {
      return e.getCause() == null ? e : e.getCause();
    }
  }

  /**
   * These roles saturate one thread, and gain from a spare CPU. See
   * journal/measurements/gateway-cost.md.
   */
  public static boolean usesIoThread(ClusterConfig cluster, NodeConfig node) {
    return (node.roles().contains(Role.READER) || node.roles().contains(Role.SEQUENCER))
        && !cluster.usesOneHost()
        && Runtime.getRuntime().availableProcessors() >= MIN_IO_THREAD_CPU_COUNT;
  }

  private void offloadSockets(NetworkHost host, EventLoopGroup ioLoops) {
    List<EventLoop> loops = new ArrayList<>();
    ioLoops.forEach(loop -> loops.add((EventLoop) loop));
    if (usesIoThread(reloader.getCluster(), node)) {
      host.offloadSockets(loops.getFirst());
    }
    int threadCount = getClientThreadCount();
    if (node.hasRole(Role.GATEWAY) && threadCount > 0) {
      host.offloadClientSockets(
          loops.subList(1, 1 + threadCount),
          MIN_OFFLOADED_CONNECTION_COUNT,
          new NativeInputPeeker());
    }
  }

  /**
   * A gateway leaves one CPU to its own loop, and one to the kernel's receive path. It has no
   * single thread, because all requests would wait whenever that does not get a CPU. See
   * journal/decisions/client-packets.md.
   */
  private int getClientThreadCount() {
    int spareCpuCount =
        reloader.getCluster().usesOneHost() ? 0 : Runtime.getRuntime().availableProcessors() - 2;
    int defaultCount = spareCpuCount == 1 ? 2 : spareCpuCount;
    return Math.clamp(
        Integer.getInteger("sealstore.socketThreads", defaultCount), 0, MAX_CLIENT_THREAD_COUNT);
  }

  private @Nullable HttpService startHttpService() throws IOException {
    Address address = node.httpAddress();
    return address == null && node.probeAddress() == null
        ? null
        : new HttpService(
            reloader::getConfig, addresses.credentials(), httpSettings, node, address, httpLimits);
  }

  /** Returns whether file descriptors are reserved for a warm-up, which may run only then. */
  public static boolean hasWarmUpDescriptors() {
    return MAX_DESCRIPTOR_COUNT >= MIN_WARM_UP_DESCRIPTOR_LIMIT;
  }

  /**
   * Leaves file descriptors for files, the warm-up, HTTP and for a connection to every other node.
   */
  private long getMaxConnectionCount() {
    long descriptorCount =
        MAX_DESCRIPTOR_COUNT
            - httpLimits.maxConnectionCount()
            - (hasWarmUpDescriptors() ? WARM_UP_DESCRIPTOR_COUNT : 0);
    return Math.max(
        descriptorCount / 2,
        descriptorCount - RESERVED_DESCRIPTOR_COUNT - reloader.getCluster().nodes().size());
  }

  private static void checkIdentity(@Nullable Credentials credentials, Identity expected) {
    if (credentials != null && !credentials.getIdentity().equals(expected)) {
      throw new IllegalArgumentException(
          "the node's certificate has " + credentials.getIdentity() + ", expected " + expected);
    }
  }

  private void startRoles(NetworkHost host, Disk disk) {
    Environment environment = host.getEnvironment();
    processMetrics.registerWith(environment.getMetrics());
    pauseTracer.attachTo(host);
    environment
        .getMetrics()
        .getCounter("process_failed_incarnations", "Incarnations that ended with an exception")
        .add(restartCount);
    var context = NodeContext.create(environment, reloader.getCluster().toTopology());
    context.health().loopCpuNanos = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
    reloader.attachTo(host, context);
    roleStarter.accept(context, disk);
    AccessGuard.attachTo(
        host, context, disk, httpSettings::setSettings, httpSettings::setStoredSettings);
    environment.addMessageHandler(
        RestartRequest.class,
        (sender, request) -> {
          sender.send(new AdminSuccess(request.requestId()));
          requestStop();
        });
    gracefulStopTask = () -> host.execute(() -> GracefulStop.startStop(context, host::close));
    if (stopRequest.getCount() == 0) {
      gracefulStopTask.run();
    }
    LOG.info(
        "Started member={} version={} roles={} address={} listenAddress={} dataDirectory={}"
            + " uptimeMillis={}",
        environment.getSelf(),
        Build.VERSION,
        node.roles(),
        node.address(),
        node.listenAddress(),
        dataDirectory,
        ManagementFactory.getRuntimeMXBean().getUptime());
  }
}
