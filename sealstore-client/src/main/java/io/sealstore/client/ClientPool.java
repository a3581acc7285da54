package io.sealstore.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Event-loop threads that any number of connections and asynchronous clients share. */
public final class ClientPool implements AutoCloseable {
  private final EventLoopGroup group;
  private final List<ClientThread> threads = new ArrayList<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final int firstGatewayIndex;
  private final @Nullable String preferredGatewayId;
  private final List<ClusterFileWatcher> watchers = new ArrayList<>();

  private ClientPool(ClientConfig config, int threadCount) {
    ClusterAddresses addresses = config.toGatewayAddresses();
    List<String> gatewayIds = config.listGatewayIds();
    firstGatewayIndex = ThreadLocalRandom.current().nextInt(gatewayIds.size());
    preferredGatewayId = config.getPreferredGatewayId();
    group = EventLoops.createGroup("sealstore-client", threadCount);
    group.forEach(loop -> threads.add(new ClientThread((EventLoop) loop, addresses, gatewayIds)));
    Consumer<ClusterConfig> updater =
        cluster -> threads.forEach(thread -> thread.updateCluster(cluster, config.getSite()));
    if (config.getSite() != null) {
      updater.accept(config.cluster());
    }
    ClientConfig standby = config.findStandby();
    if (config.hasClusterFile()) {
      watchers.add(new ClusterFileWatcher(config, /* isPair= */ standby != null, updater));
    }
    if (standby != null && standby.hasClusterFile()) {
      watchers.add(
          new ClusterFileWatcher(
              standby,
              /* isPair= */ true,
              cluster -> threads.forEach(thread -> thread.updateStandby(cluster))));
    }
  }

  /** Returns a pool with {@code threadCount} daemon threads and no connections. */
  public static ClientPool open(ClientConfig config, int threadCount) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount=" + threadCount + " is not positive");
    }
    return new ClientPool(config, threadCount);
  }

  /**
   * Returns a new connection. Connections are assigned round-robin to the threads and, from a
   * random start, to the gateways, unless one is preferred.
   */
  public ClientConnection createConnection() {
    int index = connectionCount.getAndIncrement();
    return threads
        .get(Math.floorMod(index, threads.size()))
        .createConnection(firstGatewayIndex + index, preferredGatewayId);
  }

  /**
   * Closes all connections and waits for the threads to end. Commits in flight fail with {@link
   * OutcomeUnknownException}, and all other calls with {@link NotAppliedException.Reason#CLOSED}.
   */
  @Override
  public void close() {
    BlockingCalls.checkThread();
    watchers.forEach(ClusterFileWatcher::close);
    threads.forEach(ClientThread::close);
    EventLoops.shutDownGroup(group).awaitUninterruptibly();
  }
}
