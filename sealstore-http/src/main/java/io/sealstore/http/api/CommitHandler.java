package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.http.api.Bodies.Addition;
import io.sealstore.http.api.Bodies.CommitRequest;
import io.sealstore.http.api.Bodies.CommitResponse;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.OutcomeRequest;
import io.sealstore.http.api.Bodies.OutcomeResponse;
import io.sealstore.http.api.Bodies.Put;
import io.sealstore.http.api.Bodies.RollbackRequest;
import io.sealstore.http.api.Bodies.RollbackResponse;
import io.sealstore.http.api.Bodies.TransactionIdRequest;
import io.sealstore.http.api.Bodies.TransactionIdResponse;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.Contention;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends transactions, and looks up outcomes. */
final class CommitHandler {
  private final Supplier<AsyncSealstoreClient> client;

  CommitHandler(Supplier<AsyncSealstoreClient> client) {
    this.client = client;
  }

  CompletionStage<CommitResponse> commitWrites(CommitRequest request) {
    TransactionOptions options = request.addKeyTo(Options.toWriteOptions(request.options()));
    if (request.storedResult() != null && request.idempotencyKey() == null) {
      throw new IllegalArgumentException("storedResult needs an idempotencyKey");
    }
    RetryState state = RetryState.parseOptions(request.options());
    if (request.firstTransactionId() != null && request.transactionId() == null) {
      throw new IllegalArgumentException("firstTransactionId needs a transactionId");
    }
    CompletionStage<TransactionResult<@Nullable Void>> commit =
        request.readSet() == null && state == null && request.firstTransactionId() == null
            ? commitConditionally(request, options)
            : commitAttempt(request, options, state);
    return createResponse(
        commit.exceptionallyCompose(
            failure -> CompletableFuture.failedStage(convertFailure(request, failure))),
        result ->
            new CommitResponse(
                result.position().value(),
                result.isDuplicate(),
                result.storedResult().orElse(null)));
  }

  /** Ends a transaction that writes nothing: its turn, and its idempotency key. */
  CompletionStage<RollbackResponse> rollBackTransaction(RollbackRequest request) {
    TransactionOptions options = request.addKeyTo(Options.toWriteOptions(request.options()));
    RetryState state = RetryState.parseOptions(request.options());
    byte[] storedResult = request.storedResult();
    if (storedResult != null && request.idempotencyDeadlineMillis() == null) {
      throw new IllegalArgumentException(
          "storedResult of a rollback needs idempotencyDeadlineMillis");
    }
    Function<AsyncTransaction, CompletionStage<Boolean>> function =
        tx -> {
          if (storedResult != null) {
            tx.setStoredResult(storedResult);
          }
          return CompletableFuture.completedStage(true);
        };
    // The turn has reserved the idempotency key too, so it ends first.
    CompletionStage<?> release =
        state != null && state.hasReservation()
            ? client.get().getReservation(state.getReservationId()).releaseTurn()
            : CompletableFuture.completedStage(true);
    var withoutDuplicate = new RollbackResponse(/* duplicate= */ false, null, null);
    if (request.idempotencyKey() == null) {
      return release.thenApply(_ -> withoutDuplicate);
    }
    return release
        .thenCompose(_ ->
            Options.bindClient(client.get(), request.options())
                .runTransaction(options.withReadMode(ReadMode.BARRIER), function))
        .exceptionallyCompose(
            failure -> CompletableFuture.failedStage(convertFailure(request, failure)))
        .thenApply(result ->
            result.isDuplicate()
                ? new RollbackResponse(
                    /* duplicate= */ true,
                    result.position().value(),
                    result.storedResult().orElse(null))
                : withoutDuplicate);
  }

  private CompletionStage<TransactionResult<@Nullable Void>> commitAttempt(
      CommitRequest request, TransactionOptions options, @Nullable RetryState state) {
    if (request.conditions() != null || request.reservationId() != null) {
      throw new IllegalArgumentException(
          "conditions and reservationId cannot be combined with readSet or remainingMillis, or with firstTransactionId");
    }
    if (request.idempotencyKey() != null
        && request.idempotencyDeadlineMillis() == null
        && request.transactionId() == null) {
      throw new IllegalArgumentException(
          "with readSet or remainingMillis, an idempotencyKey needs idempotencyDeadlineMillis"
              + " or a transactionId");
    }
    if (state != null && state.hasSnapshot() != (request.readSet() != null)) {
      throw new IllegalArgumentException(
          state.hasSnapshot()
              ? "readSet is missing, but options.retryToken is that of a read"
              : "readSet with options.remainingMillis needs the retryToken of its last read");
    }
    String firstTransactionId =
        request.firstTransactionId() == null && state != null
            ? request.transactionId()
            : request.firstTransactionId();
    return LostAttempts.handleCommit(
        SnapshotClient.of(Options.bindClient(client.get(), request.options()))
            .commitAttempt(
                options,
                request.transactionId(),
                firstTransactionId,
                state == null ? LogIds.NONE : state.getLogId(),
                state == null ? Contention.NO_RESERVATION : state.getReservationId(),
                Preconditions.convertReadSet(request.readSet()),
                createWriter(request)),
        state,
        request.firstTransactionId() != null);
  }

  private CompletionStage<TransactionResult<@Nullable Void>> commitConditionally(
      CommitRequest request, TransactionOptions options) {
    List<Precondition> preconditions = Preconditions.convertConditions(request.conditions());
    Long reservationId = request.reservationId();
    Consumer<WriteOperations> writer = createWriter(request);
    String transactionId = request.transactionId();
    AsyncSealstoreClient current = Options.bindClient(client.get(), request.options());
    if (reservationId != null) {
      return current
          .getReservation(reservationId)
          .commitConditionally(options, transactionId, preconditions, writer);
    }
    return transactionId == null
        ? current.commitConditionally(options, preconditions, writer)
        : current.commitConditionally(options, transactionId, preconditions, writer);
  }

  CompletionStage<TransactionIdResponse> createTransactionId(TransactionIdRequest request) {
    AsyncSealstoreClient current = client.get();
    TransactionOptions options = request.addKeyTo(Options.toWriteOptions(request.options()));
    if (request.idempotencyKey() == null) {
      return current
          .createTransactionId(options)
          .thenApply(id -> new TransactionIdResponse(id, current.getLogId(), null));
    }
    return current
        .createTransactionId(options)
        .thenCombine(
            current.createKeyId(options),
            (id, keyId) -> new TransactionIdResponse(id, current.getLogId(), keyId));
  }

  /** An earlier copy may have committed in the former log, and a restore may still bring it. */
  private Throwable convertFailure(IdempotencyFields request, Throwable failure) {
    Long logId = request.options() == null ? null : request.options().logId();
    return request.idempotencyKey() != null && isOtherLog(logId, client.get())
        ? HttpFailure.ofForgottenOutcome("logId=" + logId + " is not that of the cluster")
        : failure;
  }

  static boolean isOtherLog(@Nullable Long logId, AsyncSealstoreClient client) {
    return logId != null
        && LogIds.areConflicting(logId, client.getLogId())
        && !LogIds.matchesStoredId(logId, client.getLogId());
  }

  CompletionStage<OutcomeResponse> resolveOutcome(OutcomeRequest request) {
    return client
        .get()
        .resolveOutcome(Options.toTransactionOptions(request.options()), request.transactionId())
        .thenApply(position ->
            new OutcomeResponse(position.isPresent(), position.map(Position::value).orElse(null)));
  }

  /** A failure after {@code write} has succeeded must not pass for that of an invalid request. */
  static <T, R> CompletionStage<R> createResponse(
      CompletionStage<T> write, Function<T, R> encoder) {
    return write.thenApply(result -> {
      try {
        return encoder.apply(result);
      } catch (RuntimeException e) {
        throw new IllegalStateException("cannot create the response to a committed write", e);
      }
    });
  }

  private static Consumer<WriteOperations> createWriter(CommitRequest request) {
    List<Put> puts = requireNonNullElse(request.puts(), List.of());
    List<Key> deletes = requireNonNullElse(request.deletes(), List.of());
    List<Addition> additions = requireNonNullElse(request.additions(), List.of());
    if (puts.isEmpty() && deletes.isEmpty() && additions.isEmpty()) {
      throw new IllegalArgumentException("puts, deletes and additions are all empty");
    }
    // The lists have no order among themselves, so a second write of a key would be ambiguous.
    Set<Key> writtenKeys = new HashSet<>();
    puts.forEach(put -> checkFirstWrite(writtenKeys, put.key()));
    deletes.forEach(key -> checkFirstWrite(writtenKeys, key));
    return writes -> {
      puts.forEach(put -> addPut(writes, put));
      deletes.forEach(writes::delete);
      for (Addition addition : additions) {
        long minimum = requireNonNullElse(addition.minimum(), Long.MIN_VALUE);
        long maximum = requireNonNullElse(addition.maximum(), Long.MAX_VALUE);
        writes.addToCounter(addition.key(), addition.delta(), minimum, maximum);
      }
      if (request.storedResult() != null) {
        writes.setStoredResult(request.storedResult());
      }
    };
  }

  private static void addPut(WriteOperations writes, Put put) {
    if (put.timeToLiveMillis() != null && put.expiryTimeMillis() != null) {
      throw new IllegalArgumentException(
          "key=" + put.key() + " has both timeToLiveMillis and expiryTimeMillis");
    } else if (put.timeToLiveMillis() != null) {
      writes.put(put.key(), put.value(), Duration.ofMillis(put.timeToLiveMillis()));
    } else if (put.expiryTimeMillis() != null) {
      writes.put(put.key(), put.value(), Instant.ofEpochMilli(put.expiryTimeMillis()));
    } else {
      writes.put(put.key(), put.value());
    }
  }

  private static void checkFirstWrite(Set<Key> writtenKeys, Key key) {
    if (!writtenKeys.add(key)) {
      throw new IllegalArgumentException("key=" + key + " occurs twice in puts and deletes");
    }
  }
}
