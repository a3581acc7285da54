package io.sealstore.simulator;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** A client of a scenario test that writes one record per transaction. */
final class ScenarioClient {
  static final String TABLE = "records";

  private final SimulatedCluster cluster;
  private final AsyncSealstoreClient api;

  ScenarioClient(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.api = cluster.connectClient().getApi();
  }

  AsyncSealstoreClient getApi() {
    return api;
  }

  /** Reads and overwrites a record, and returns the simulated time that this took. */
  Duration commitRecord(int index, int sizeBytes) {
    long startNanos = cluster.getSimulation().getNanoTime();
    cluster.waitForResult(startCommit(index, sizeBytes));
    return Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos);
  }

  CompletableFuture<?> startCommit(int index, int sizeBytes) {
    Key key = Key.of(TABLE, "record-" + index);
    // Checkpoints would compress a constant value to nothing.
    byte[] value = new byte[sizeBytes];
    new Random(index).nextBytes(value);
    return api.runTransaction(transaction ->
        transaction
            .get(key)
            .thenApply(_ -> {
              transaction.put(key, value);
              return true;
            }));
  }
}
