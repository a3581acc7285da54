package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Precondition;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.http.api.Bodies.Addition;
import io.sealstore.http.api.Bodies.CommitRequest;
import io.sealstore.http.api.Bodies.CommitResponse;
import io.sealstore.http.api.Bodies.DeleteIdempotencyKeysRequest;
import io.sealstore.http.api.Bodies.DeleteIdempotencyKeysResponse;
import io.sealstore.http.api.Bodies.DeleteRangeResponse;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.OutcomeRequest;
import io.sealstore.http.api.Bodies.OutcomeResponse;
import io.sealstore.http.api.Bodies.Put;
import io.sealstore.http.api.Bodies.RollbackRequest;
import io.sealstore.http.api.Bodies.RollbackResponse;
import io.sealstore.http.api.Bodies.ScanRequest;
import io.sealstore.http.api.Bodies.TransactionIdRequest;
import io.sealstore.http.api.Bodies.TransactionIdResponse;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.transaction.Contention;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Commits conditional transactions and deletions, and looks up outcomes. */
final class CommitHandler {
  private static final int DEFAULT_DELETE_LIMIT = 1000;

  /** How many keys the client library deletes in one transaction. */
  private static final int IDEMPOTENCY_KEYS_PER_PAGE = 2048;

  private final Supplier<AsyncSealstoreClient> client;
  private final DeletionBudget deletions;

  CommitHandler(Supplier<AsyncSealstoreClient> client, DeletionBudget deletions) {
    this.client = client;
    this.deletions = deletions;
  }

  CompletionStage<CommitResponse> commitWrites(CommitRequest request) {
    TransactionOptions options = request.addKeyTo(createOptions(request.options()));
    if (request.storedResult() != null && request.idempotencyKey() == null) {
      throw new IllegalArgumentException("storedResult needs an idempotencyKey");
    }
    RetryState state = RetryState.parseOptions(request.options());
    CompletionStage<TransactionResult<@Nullable Void>> commit =
        request.readSet() == null && state == null
            ? commitConditionally(request, options)
            : commitAttempt(request, options, state);
    return createResponse(
        commit,
        result ->
            new CommitResponse(
                result.position().value(),
                result.isDuplicate(),
                result.storedResult().orElse(null)));
  }

  /** Ends a transaction that writes nothing: its turn, and its idempotency key. */
  CompletionStage<RollbackResponse> rollBackTransaction(RollbackRequest request) {
    TransactionOptions options = request.addKeyTo(createOptions(request.options()));
    RetryState state = RetryState.parseOptions(request.options());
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
        .thenCompose(
            _ -> client.get().runTransaction(options, _ -> CompletableFuture.completedStage(true)))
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
          "conditions and reservationId cannot be combined with readSet or remainingMillis");
    }
    if (state != null && state.hasSnapshot() != (request.readSet() != null)) {
      throw new IllegalArgumentException(
          state.hasSnapshot()
              ? "readSet is missing, but options.retryToken is that of a read"
              : "readSet with options.remainingMillis needs the retryToken of its last read");
    }
    return LostAttempts.handleCommit(
        SnapshotClient.of(client.get())
            .commitAttempt(
                options,
                request.transactionId(),
                state == null ? LogIds.NONE : state.getLogId(),
                state == null ? Contention.NO_RESERVATION : state.getReservationId(),
                Preconditions.convertReadSet(request.readSet()),
                createWriter(request)),
        state);
  }

  private CompletionStage<TransactionResult<@Nullable Void>> commitConditionally(
      CommitRequest request, TransactionOptions options) {
    List<Precondition> preconditions = Preconditions.convertConditions(request.conditions());
    Long reservationId = request.reservationId();
    Consumer<WriteOperations> writer = createWriter(request);
    String transactionId = request.transactionId();
    if (reservationId != null) {
      return client
          .get()
          .getReservation(reservationId)
          .commitConditionally(options, transactionId, preconditions, writer);
    }
    return transactionId == null
        ? client.get().commitConditionally(options, preconditions, writer)
        : client.get().commitConditionally(options, transactionId, preconditions, writer);
  }

  CompletionStage<DeleteRangeResponse> deleteRange(ScanRequest request) {
    ScanQuery query =
        ScanRequests.createQuery(request, Limits.MAX_TRANSACTION_KEYS, DEFAULT_DELETE_LIMIT);
    TransactionOptions options = createDeletionOptions(request, query);
    Position through = createBound(request.throughPosition());
    Function<AsyncTransaction, CompletionStage<RangeDeletion>> function =
        tx ->
            tx.deleteRange(query, through)
                .thenApply(deletion -> {
                  if (options.idempotencyKey() != null) {
                    StoredDeletions.storeResult(tx, deletion);
                  }
                  return deletion;
                });
    return createResponse(
        deletions
            .runDeletion(
                query.getLimit(),
                request.partitionKey().length,
                () -> selectClient(request.logId()).runTransaction(options, function))
            .exceptionallyCompose(
                failure -> CompletableFuture.failedStage(convertFailure(request, failure)))
            .thenApply(result -> {
              RangeDeletion deletion =
                  result.isDuplicate()
                      ? StoredDeletions.decodeResult(result, query)
                      : result.value();
              return Map.entry(result.position(), deletion);
            }),
        result ->
            new DeleteRangeResponse(
                result.getKey().value(),
                result.getValue().deletedCount(),
                ScanRequests.createNextRequest(request, result.getValue().nextQuery())));
  }

  CompletionStage<DeleteIdempotencyKeysResponse> deleteIdempotencyKeys(
      DeleteIdempotencyKeysRequest request) {
    TransactionOptions options = createOptions(request.options());
    Position through = createBound(request.throughPosition());
    String prefix = request.prefix();
    if (request.key() != null && prefix == null) {
      return createResponse(
          selectClient(request.logId()).deleteIdempotencyKey(options, request.key(), through),
          existed -> new DeleteIdempotencyKeysResponse(existed ? 1 : 0));
    }
    if (request.key() == null && prefix != null) {
      return createResponse(
          deletions.runDeletion(
              IDEMPOTENCY_KEYS_PER_PAGE,
              /* partitionKeyBytes= */ 3,
              () -> selectClient(request.logId()).deleteIdempotencyKeys(options, prefix, through)),
          DeleteIdempotencyKeysResponse::new);
    }
    throw new IllegalArgumentException("exactly one of key and prefix is required");
  }

  CompletionStage<TransactionIdResponse> createTransactionId(TransactionIdRequest request) {
    AsyncSealstoreClient current = client.get();
    return current
        .createTransactionId(createOptions(request.options()))
        .thenApply(transactionId -> new TransactionIdResponse(transactionId, current.getLogId()));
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

  private static TransactionOptions createOptions(@Nullable Options requested) {
    TransactionOptions options = Options.toTransactionOptions(requested);
    if (options.readMode() == ReadMode.STALE) {
      throw new IllegalArgumentException("options.stale=true is not valid for a commit");
    }
    return options;
  }

  private static TransactionOptions createDeletionOptions(ScanRequest request, ScanQuery query) {
    TransactionOptions options = createOptions(request.options());
    return request.idempotencyKey() == null
        ? options
        : options.withIdempotencyKey(StoredDeletions.createKey(request.idempotencyKey(), query));
  }

  /** The positions of a cluster that was created anew lie below a former log's bound again. */
  private AsyncSealstoreClient selectClient(@Nullable Long logId) {
    return logId == null ? client.get() : client.get().createClientForLog(logId);
  }

  /** The first copy may have committed in the former log, and a restore may still bring it. */
  private Throwable convertFailure(ScanRequest request, Throwable failure) {
    Long logId = request.logId();
    return request.idempotencyKey() != null
            && logId != null
            && LogIds.areConflicting(logId, client.get().getLogId())
            && failure.getCause() instanceof NotAppliedException refusal
            && refusal.getReason() == NotAppliedException.Reason.INVALID_REQUEST
        ? HttpFailure.ofForgottenOutcome(
            "logId=" + logId + " is not that of the cluster, which lacks this idempotencyKey")
        : failure;
  }

  private static Position createBound(@Nullable Long throughPosition) {
    return new Position(requireNonNullElse(throughPosition, Long.MAX_VALUE));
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
