package io.sealstore.bench.store;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.transaction.Priority;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs workloads on Sealstore through its public client. */
public final class SealstoreStore implements Store {
  private final ClientConfig config;
  private final ClientPool pool;
  private final UsageMeter usageMeter;
  private final TransactionOptions normalOptions;
  private final TransactionOptions urgentOptions;

  public SealstoreStore(ClientConfig config, int threadCount, ReadMode readMode) {
    this.config = config;
    this.pool = ClientPool.open(config, threadCount);
    this.usageMeter = new UsageMeter(config.cluster());
    this.normalOptions = TransactionOptions.DEFAULT.withReadMode(readMode);
    // An urgent operation follows its client's own commit and always writes: it needs no barrier.
    this.urgentOptions = TransactionOptions.DEFAULT.withPriority(Priority.HIGH);
  }

  @Override
  public Connection createConnection() {
    ClientConnection connection = pool.createConnection();
    return new Connection() {
      @Override
      public ScheduledExecutorService getEventLoop() {
        return connection.getEventLoop();
      }

      @Override
      public Client createClient() {
        AsyncSealstoreClient client = connection.createClient();
        return operation -> runOperation(client, operation);
      }
    };
  }

  @Override
  public void scanTable(String table, BiConsumer<Key, byte[]> visitor) {
    try (SealstoreClient client = SealstoreClient.connect(config)) {
      client.scanTable(table, page -> page.forEach(row -> visitor.accept(row.key(), row.value())));
    }
  }

  @Override
  public Usage measureUsage() {
    return usageMeter.measureUsage();
  }

  @Override
  public void close() {
    pool.close();
    usageMeter.close();
  }

  private void runOperation(AsyncSealstoreClient client, Operation operation) {
    var _ =
        client
            .<@Nullable Void>runTransaction(
                operation.isUrgent() ? urgentOptions : normalOptions,
                transaction -> runAttempt(transaction, operation))
            .handle((result, error) -> {
              try {
                reportResult(operation, result, error);
              } catch (RuntimeException failure) {
                operation.handleError(failure);
              }
              return null;
            });
  }

  private static CompletionStage<Void> runAttempt(
      AsyncTransaction transaction, Operation operation) {
    var writes =
        new Writes() {
          @Override
          public void put(Key key, byte[] value) {
            transaction.put(key, value);
          }

          @Override
          public void delete(Key key) {
            transaction.delete(key);
          }
        };
    List<Key> keys = operation.getReadKeys();
    if (keys.isEmpty()) {
      operation.decide(List.of(), writes);
      return CompletableFuture.completedFuture(null);
    }
    return transaction.getAll(keys).thenAccept(values -> operation.decide(values, writes));
  }

  private static void reportResult(
      Operation operation, @Nullable TransactionResult<?> result, @Nullable Throwable error) {
    if (result != null) {
      boolean hasWritten = result.kind() == TransactionResult.Kind.COMMITTED;
      operation.handleResult(
          hasWritten ? Result.COMMITTED : Result.DECLINED, result.attemptCount() - 1);
      return;
    }
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    switch (cause) {
      case OutcomeUnknownException _ -> operation.handleResult(Result.UNKNOWN, 0);
      case NotAppliedException failure -> {
        switch (failure.getReason()) {
          case OVERLOADED -> operation.handleResult(Result.REJECTED, 0);
          case TIMEOUT, CONFLICT, SNAPSHOT_TOO_OLD -> operation.handleResult(Result.TIMED_OUT, 0);
          default -> operation.handleError(failure);
        }
      }
      case null -> throw new IllegalStateException("the transaction has no result and no error");
      default -> operation.handleError(cause);
    }
  }
}
