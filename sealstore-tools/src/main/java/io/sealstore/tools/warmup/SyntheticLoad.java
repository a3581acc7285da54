package io.sealstore.tools.warmup;

import io.sealstore.client.ClientConnection;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A closed loop of {@link SyntheticClient}s, on connections that share one event loop. */
final class SyntheticLoad {
  private final Executor eventLoop;
  private final CompletableFuture<Long> completion = new CompletableFuture<>();
  private int unstartedCount;
  private int unfinishedCount;
  private long successCount;

  private SyntheticLoad(Executor eventLoop, int transactionCount) {
    this.eventLoop = eventLoop;
    this.unstartedCount = transactionCount;
    this.unfinishedCount = transactionCount;
  }

  /** Completes with the number of transactions that have succeeded. Cancelling it ends the load. */
  static CompletableFuture<Long> runTransactions(
      List<ClientConnection> connections, int clientCount, int transactionCount) {
    var load = new SyntheticLoad(connections.getFirst().getEventLoop(), transactionCount);
    var random = new SplittableRandom();
    for (int index = 0; index < clientCount; index++) {
      ClientConnection connection = connections.get(index % connections.size());
      load.scheduleTransaction(new SyntheticClient(connection.createClient(), random));
    }
    return load.completion;
  }

  /** A refusal can be immediate, so a direct call could overflow the stack. */
  private void scheduleTransaction(SyntheticClient client) {
    eventLoop.execute(() -> {
      if (unstartedCount > 0 && !completion.isDone()) {
        unstartedCount--;
        var _ =
            CompletableFuture.completedFuture(client)
                .thenCompose(SyntheticClient::startTransaction)
                .whenComplete((_, failure) -> finishTransaction(client, failure));
      }
    });
  }

  private void finishTransaction(SyntheticClient client, @Nullable Throwable failure) {
    switch (failure instanceof CompletionException ? failure.getCause() : failure) {
      case null -> successCount++;
      case NotAppliedException _, OutcomeUnknownException _ -> {}
      case Throwable cause -> completion.completeExceptionally(cause);
    }
    if (--unfinishedCount == 0) {
      completion.complete(successCount);
    } else if (!completion.isDone()) {
      scheduleTransaction(client);
    }
  }
}
