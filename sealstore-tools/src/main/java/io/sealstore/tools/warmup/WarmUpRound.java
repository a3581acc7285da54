package io.sealstore.tools.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.ClientConnection;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * The life of one {@link PrivateCluster}: its bootstrap, light load, full load, overload, a
 * checkpoint and its trim, and a failover. Each round has a new one, so the compiler also sees what
 * runs only once.
 */
final class WarmUpRound {
  /** Each phase opens new connections. */
  record Phase(int connectionsPerGateway, int clientCount, int transactionCount) {}

  static final List<Phase> PHASES =
      List.of(new Phase(16, 32, 3000), new Phase(12, 512, 15_000), new Phase(1, 3072, 12_000));
  private static final long POLL_INTERVAL_MILLIS = 50;

  private final ClusterConfig model;
  private final NodeConfig modelNode;
  private final PrivateCredentials credentials;
  private final List<Phase> phases;
  private final BooleanSupplier isAllowed;

  WarmUpRound(
      ClusterConfig model, NodeConfig modelNode, List<Phase> phases, BooleanSupplier isAllowed) {
    this.model = model;
    this.modelNode = modelNode;
    this.credentials = new PrivateCredentials(model.usesTls());
    this.phases = phases;
    this.isAllowed = isAllowed;
  }

  /**
   * Returns the number of transactions that have succeeded. Nothing of the round remains.
   *
   * @throws CancellationException soon after {@code isAllowed} has become false
   * @throws ExecutionException if a private node or an administrative request has failed
   */
  long runRound() throws IOException, InterruptedException, ExecutionException {
    try (var cluster = new PrivateCluster(model, credentials)) {
      cluster.startNodes(model, modelNode);
      var _ = waitForResult(cluster, cluster.bootstrapCluster());
      long successCount = 0;
      for (Phase phase : phases) {
        List<ClientConnection> connections = cluster.openConnections(phase.connectionsPerGateway());
        successCount +=
            waitForResult(
                cluster,
                SyntheticLoad.runTransactions(
                    connections, phase.clientCount(), phase.transactionCount()));
        var _ = waitForResult(cluster, cluster.inspectNodes());
      }
      var _ = waitForResult(cluster, cluster.runCheckpoint());
      if (model.tolerance() > 0) {
        Phase phase = phases.getFirst();
        var load =
            SyntheticLoad.runTransactions(
                cluster.openConnections(1), phase.clientCount(), phase.transactionCount());
        cluster.stopSequencerLater();
        var _ = waitForResult(cluster, load);
      }
      return successCount;
    }
  }

  private <T> T waitForResult(PrivateCluster cluster, CompletableFuture<T> result)
      throws InterruptedException, ExecutionException {
    try {
      while (isAllowed.getAsBoolean()) {
        try {
          return result.get(POLL_INTERVAL_MILLIS, MILLISECONDS);
        } catch (TimeoutException _) {
          cluster.checkNodes();
        }
      }
      throw new CancellationException();
    } finally {
      result.cancel(/* mayInterruptIfRunning= */ false);
    }
  }
}
