package io.sealstore.bench.store;

import io.sealstore.Key;
import io.sealstore.bench.store.Store.Operation;
import io.sealstore.bench.store.Store.Result;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.FailedPrecondition;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs operations as the transactions of one Sealstore client. */
final class SealstoreOperations implements Store.Client {
  /** An urgent operation follows its client's own commit and always writes: it needs no barrier. */
  private static final TransactionOptions URGENT_OPTIONS =
      TransactionOptions.DEFAULT.withPriority(Priority.HIGH);

  private static final TransactionOptions READ_ONLY_OPTIONS =
      TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER);

  private record TransactionWrites(WriteOperations transaction) implements Store.Writes {
    @Override
    public void put(Key key, byte[] value) {
      transaction.put(key, value);
    }

    @Override
    public void put(Key key, byte[] value, Duration timeToLive) {
      transaction.put(key, value, timeToLive);
    }

    @Override
    public void delete(Key key) {
      transaction.delete(key);
    }

    @Override
    public void addToCounter(Key key, long delta, long minimum) {
      transaction.addToCounter(key, delta, minimum);
    }
  }

  /** Receives the decision on values that the servers have found to differ from the expected. */
  private static final class ForbiddenWrites implements Store.Writes {
    @Override
    public void put(Key key, byte[] value) {
      delete(key);
    }

    @Override
    public void delete(Key key) {
      throw new IllegalStateException(
          "a precondition failed, but the returned values lead to a write of key=" + key);
    }
  }

  private final AsyncSealstoreClient client;
  private final TransactionOptions normalOptions;
  private final boolean isOneRoundTrip;

  SealstoreOperations(
      AsyncSealstoreClient client, TransactionOptions normalOptions, boolean isOneRoundTrip) {
    this.isOneRoundTrip = isOneRoundTrip;
    this.client = client;
    this.normalOptions = normalOptions;
  }

  @Override
  public void runOperation(Operation operation) {
    TransactionOptions options = operation.isUrgent() ? URGENT_OPTIONS : normalOptions;
    Optional<IdempotencyKey> key = operation.getIdempotencyKey();
    if (key.isPresent()) {
      options = options.withIdempotencyKey(key.get());
    }
    List<byte[]> prefixes = isOneRoundTrip ? operation.listExpectedPrefixes() : List.of();
    if (prefixes.isEmpty()) {
      runTransaction(operation, options, transaction -> runAttempt(transaction, operation));
    } else {
      commitConditionally(operation, options, prefixes);
    }
  }

  @Override
  public void runReadOnly(Operation operation) {
    runOnSnapshot(operation, snapshot -> snapshot.getAll(operation.getReadKeys()));
  }

  @Override
  public void scanPartition(Operation operation) {
    ScanQuery query = ScanQuery.ofPartition(operation.getReadKeys().getFirst());
    runOnSnapshot(
        operation,
        snapshot ->
            snapshot
                .scan(query)
                .thenApply(
                    page -> page.records().stream().map(row -> Optional.of(row.value())).toList()));
  }

  /** Decides on the expected values, and after a failure again on the returned ones. */
  private void commitConditionally(
      Operation operation, TransactionOptions options, List<byte[]> prefixes) {
    List<Key> keys = operation.getReadKeys();
    List<Precondition> preconditions = new ArrayList<>(keys.size());
    List<Optional<byte[]>> values = new ArrayList<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      preconditions.add(Precondition.ofPrefix(keys.get(index), prefixes.get(index)));
      values.add(Optional.of(prefixes.get(index)));
    }
    var _ =
        client
            .commitConditionally(
                options,
                preconditions,
                writes -> operation.decide(values, new TransactionWrites(writes)))
            .handle((result, error) -> {
              try {
                if (error instanceof NotAppliedException failure
                    && failure.getReason() == NotAppliedException.Reason.CONDITION_FAILED) {
                  for (FailedPrecondition failed : failure.getFailedPreconditions()) {
                    values.set(failed.index(), failed.record().map(VersionedRecord::value));
                  }
                  operation.decide(values, new ForbiddenWrites());
                  operation.handleResult(Result.DECLINED, 0);
                } else {
                  reportResult(operation, result, error);
                }
              } catch (RuntimeException failure) {
                operation.handleError(failure);
              }
              return null;
            });
  }

  private void runOnSnapshot(
      Operation operation,
      Function<AsyncReadTransaction, CompletionStage<List<Optional<byte[]>>>> reader) {
    runTransaction(
        operation,
        READ_ONLY_OPTIONS,
        transaction ->
            reader
                .apply(transaction.getSnapshotView())
                .thenAccept(
                    values -> operation.decide(values, new TransactionWrites(transaction))));
  }

  private void runTransaction(
      Operation operation,
      TransactionOptions options,
      Function<AsyncTransaction, CompletionStage<Void>> function) {
    var _ =
        client
            .runTransaction(options, function)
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
    var writes = new TransactionWrites(transaction);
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
      Result outcome =
          switch (result.kind()) {
            case COMMITTED -> Result.COMMITTED;
            case DUPLICATE -> Result.DUPLICATE;
            case READ_ONLY -> Result.DECLINED;
          };
      operation.handleResult(outcome, result.attemptCount() - 1);
      return;
    }
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    switch (cause) {
      case OutcomeUnknownException _ -> operation.handleResult(Result.UNKNOWN, 0);
      case NotAppliedException failure -> {
        switch (failure.getReason()) {
          case OUT_OF_BOUNDS, ALREADY_REFUSED -> operation.handleResult(Result.DECLINED, 0);
          case OVERLOADED, DISK_FULL, QUOTA_EXCEEDED -> operation.handleResult(Result.REJECTED, 0);
          case TIMEOUT, CONFLICT, SNAPSHOT_TOO_OLD -> operation.handleResult(Result.TIMED_OUT, 0);
          default -> operation.handleError(failure);
        }
      }
      case null -> throw new IllegalStateException("the transaction has no result and no error");
      default -> operation.handleError(cause);
    }
  }
}
