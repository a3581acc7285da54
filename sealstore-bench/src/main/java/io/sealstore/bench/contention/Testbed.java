package io.sealstore.bench.contention;

import io.sealstore.client.AsyncSealstoreClient;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A cluster with its clock. Its tasks and the clients' callbacks may run on several threads. */
public interface Testbed {
  AsyncSealstoreClient connectClient();

  long getNanoTime();

  /** Returns a generator for the calling thread. */
  RandomGenerator getRandom();

  void schedule(long delayNanos, Runnable task);

  <T> T waitForResult(CompletableFuture<T> future);
}
