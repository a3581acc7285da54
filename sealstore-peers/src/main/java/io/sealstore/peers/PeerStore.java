package io.sealstore.peers;

import io.etcd.jetcd.Client;
import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs operations on blocking connections: in a pool, or each as an event loop of its own. */
final class PeerStore implements Store {
  private final Callable<PeerConnection> connector;
  private final List<ProcessHandle> servers;
  private final boolean isOneRoundTrip;
  private final Queue<ConnectionThread> connections = new ConcurrentLinkedQueue<>();
  private final Map<Long, Duration> cpuTimesByPid = new HashMap<>();
  private final @Nullable ConnectionPool pool;

  /**
   * @param servers their CPU time and that of their descendants counts as usage
   * @param poolSize the connections that all clients share, or 0 for a connection per client
   */
  PeerStore(
      Callable<PeerConnection> connector,
      List<ProcessHandle> servers,
      boolean isOneRoundTrip,
      int poolSize) {
    this.pool =
        poolSize == 0
            ? null
            : new ConnectionPool(
                Stream.generate(() -> callUnchecked(connector)).limit(poolSize).toList());
    this.isOneRoundTrip = isOneRoundTrip;
    this.connector = connector;
    this.servers = servers;
  }

  @Override
  public Connection createConnection() {
    if (pool != null) {
      return pool;
    }
    var thread =
        new ConnectionThread(
            callUnchecked(connector),
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory()));
    connections.add(thread);
    return thread;
  }

  @Override
  public boolean isOneRoundTrip() {
    return isOneRoundTrip;
  }

  @Override
  public void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
    callUnchecked(() -> {
      PeerConnection connection = connector.call();
      try {
        connection.scanTable(table, visitor);
      } finally {
        connection.close();
      }
      return true;
    });
  }

  @Override
  public Usage measureUsage() {
    long cpuNanos =
        servers.stream()
            .flatMap(server -> Stream.concat(Stream.of(server), server.descendants()))
            .mapToLong(this::takeCpuNanos)
            .sum();
    return new Usage(cpuNanos / 1000, 0);
  }

  @Override
  public void close() {
    if (pool != null) {
      callUnchecked(() -> {
        pool.close();
        return true;
      });
    }
    for (ConnectionThread thread : connections) {
      thread.eventLoop().shutdownNow();
      callUnchecked(() -> {
        thread.connection().close();
        return true;
      });
    }
  }

  private long takeCpuNanos(ProcessHandle process) {
    Duration previous = cpuTimesByPid.getOrDefault(process.pid(), Duration.ZERO);
    Duration current = process.info().totalCpuDuration().orElse(previous);
    cpuTimesByPid.put(process.pid(), current);
    return current.minus(previous).toNanos();
  }

  private static <T> T callUnchecked(Callable<T> call) {
    try {
      return call.call();
    } catch (Exception e) {
      throw new IllegalStateException("the store failed: " + e.getMessage(), e);
    }
  }

  private record ConnectionThread(PeerConnection connection, ScheduledExecutorService eventLoop)
      implements Connection, Client {
    @Override
    public ScheduledExecutorService getEventLoop() {
      return eventLoop;
    }

    @Override
    public Client createClient() {
      return this;
    }

    @Override
    public void runOperation(Operation operation) {
      queueAttempt(operation, 0);
    }

    /** Each attempt is a task, so that collecting statistics waits for one attempt at most. */
    private void queueAttempt(Operation operation, int conflictCount) {
      eventLoop.execute(() -> runAttempt(operation, conflictCount));
    }

    /** The comparison injects no faults, so any error of the store fails the run. */
    private void runAttempt(Operation operation, int conflictCount) {
      try {
        switch (connection.runAttempt(operation)) {
          case COMMITTED -> operation.handleResult(Result.COMMITTED, conflictCount);
          case DECLINED -> operation.handleResult(Result.DECLINED, conflictCount);
          case CONFLICT -> queueAttempt(operation, conflictCount + 1);
        }
      } catch (Exception e) {
        operation.handleError(e);
      }
    }
  }
}
