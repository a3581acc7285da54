package io.sealstore.bench.contention;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** A running cluster in real time. */
public final class RealTestbed implements Testbed, AutoCloseable {
  private final ClientConfig config;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final List<SealstoreClient> clients = new ArrayList<>();

  public RealTestbed(ClientConfig config) {
    this.config = config;
  }

  @Override
  public AsyncSealstoreClient connectClient() {
    clients.add(SealstoreClient.connect(config));
    return clients.getLast().getAsyncClient();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    var _ = timer.schedule(task, delayNanos, NANOSECONDS);
  }

  @Override
  public <T> T waitForResult(CompletableFuture<T> future) {
    return future.join();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    clients.forEach(SealstoreClient::close);
  }
}
