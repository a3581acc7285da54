package io.sealstore.peers;

import io.sealstore.Key;
import io.sealstore.bench.store.Store;
import io.sealstore.bench.store.Store.Result;
import io.sealstore.peers.PeerConnection.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Runs each attempt on the next idle connection. With a queue per connection, an arrival of an open
 * loop would wait for a busy connection while others are idle.
 */
final class ConnectionPool implements Store.Connection, Store.Client {
  private final ScheduledExecutorService eventLoop =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
  private final List<PeerConnection> connections;
  private final Queue<PeerConnection> idleConnections;

  /** Has one thread per connection, so every attempt finds an idle one. */
  private final ExecutorService workers;

  ConnectionPool(List<PeerConnection> connections) {
    this.connections = connections;
    this.idleConnections = new ConcurrentLinkedQueue<>(connections);
    this.workers = Executors.newFixedThreadPool(connections.size(), Thread.ofVirtual().factory());
  }

  @Override
  public ScheduledExecutorService getEventLoop() {
    return eventLoop;
  }

  @Override
  public Store.Client createClient() {
    return this;
  }

  @Override
  public void runOperation(Store.Operation operation) {
    workers.execute(() -> runAttempts(new EventLoopOperation(operation, eventLoop)));
  }

  void close() throws Exception {
    workers.shutdownNow();
    eventLoop.shutdownNow();
    for (PeerConnection connection : connections) {
      connection.close();
    }
  }

  /** The comparison injects no faults, so any error of the store fails the run. */
  private void runAttempts(Store.Operation operation) {
    PeerConnection connection = idleConnections.remove();
    try {
      int conflictCount = 0;
      Verdict verdict;
      while ((verdict = connection.runAttempt(operation)) == Verdict.CONFLICT) {
        conflictCount++;
      }
      operation.handleResult(
          verdict == Verdict.COMMITTED ? Result.COMMITTED : Result.DECLINED, conflictCount);
    } catch (Exception e) {
      operation.handleError(e);
    } finally {
      idleConnections.add(connection);
    }
  }

  /** Moves the calls that use the workload's mutable state to its event loop. */
  private record EventLoopOperation(Store.Operation operation, ScheduledExecutorService eventLoop)
      implements Store.Operation {
    @Override
    public List<Key> getReadKeys() {
      return operation.getReadKeys();
    }

    @Override
    public List<byte[]> listExpectedPrefixes() {
      return operation.listExpectedPrefixes();
    }

    @Override
    public void decide(List<Optional<byte[]>> values, Store.Writes writes) {
      CompletableFuture.runAsync(() -> operation.decide(values, writes), eventLoop).join();
    }

    @Override
    public void handleResult(Result result, int conflictCount) {
      eventLoop.execute(() -> {
        try {
          operation.handleResult(result, conflictCount);
        } catch (RuntimeException e) {
          operation.handleError(e);
        }
      });
    }

    @Override
    public void handleError(Throwable error) {
      eventLoop.execute(() -> operation.handleError(error));
    }
  }
}
