package io.sealstore.client.internal.transaction;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncReservation;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CounterValue;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.client.internal.request.RequestChannel;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.message.ClientMessage.FeedLookupRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps each call of the client API to an operation of its {@link Session}. */
final class SessionClient extends Session implements AsyncSealstoreClient {
  private final Supplier<SessionClient> clientFactory;
  private final int deletionPageSize;

  SessionClient(RequestChannel channel, SharedState shared, int deletionPageSize) {
    super(channel, shared);
    this.clientFactory = () -> new SessionClient(channel, shared, deletionPageSize);
    this.deletionPageSize = deletionPageSize;
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runTransaction(
      TransactionOptions options, Function<AsyncTransaction, CompletionStage<T>> function) {
    return new TransactionRunner<T>(this, options, function).startTransaction();
  }

  @Override
  public <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runReadOnly(
      TransactionOptions options, Function<AsyncReadTransaction, CompletionStage<T>> function) {
    rejectIdempotencyKey("runReadOnly", options);
    return new TransactionRunner<T>(
            this, options, function.compose(AsyncTransaction::getSnapshotView))
        .startReadOnly();
  }

  @Override
  public AsyncTransaction beginTransaction(TransactionOptions options) {
    rejectIdempotencyKey("beginTransaction", options);
    return TransactionRunner.beginSingleAttempt(this, options);
  }

  @Override
  public CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer) {
    return new ConditionalCommit(this, options, null, preconditions, writer).startCommit();
  }

  @Override
  public CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      String transactionId,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer) {
    return new ConditionalCommit(this, options, transactionId, preconditions, writer).startCommit();
  }

  @Override
  public CompletableFuture<String> createTransactionId(TransactionOptions options) {
    return startAfterMinimumPosition(options, new TransactionIdRequest(this, options));
  }

  @Override
  public CompletableFuture<String> createKeyId(TransactionOptions options) {
    return startAfterMinimumPosition(options, new KeyIdRequest(this, options));
  }

  @Override
  public AsyncReservation getReservation(long reservationId) {
    return new CallerReservation(this, reservationId);
  }

  @Override
  public CompletableFuture<Optional<Position>> resolveOutcome(
      TransactionOptions options, String transactionId) {
    return new OutcomeResolver(this, options, transactionId).resolveOutcome();
  }

  @Override
  public CompletableFuture<Position> scanTables(
      TransactionOptions options,
      List<String> tables,
      Function<List<VersionedRecord>, CompletionStage<?>> pageHandler) {
    return new TableScan(this, options, tables, pageHandler).startScan();
  }

  @Override
  public CompletableFuture<Position> scanCounterTable(
      TransactionOptions options,
      String table,
      Function<List<CounterValue>, CompletionStage<?>> pageHandler) {
    return scanTable(
        options,
        Key.of(table, "").toCounterKey().getTable(),
        page -> pageHandler.apply(page.stream().map(CounterScan::decodeCounter).toList()));
  }

  @Override
  public CompletableFuture<Long> deleteRange(TransactionOptions options, ScanQuery query) {
    return createDeleter(options, List.of(query), new Position(Long.MAX_VALUE))
        .startDeletion(count -> count);
  }

  @Override
  public CompletableFuture<Boolean> deleteIdempotencyKey(
      TransactionOptions options, String name, Position through) {
    Key key = IdempotencyRecord.createKey(IdempotencyKey.of(name).name());
    byte[] successor = Arrays.copyOf(key.getSortKeyBytes(), key.getSortKeySize() + 1);
    ScanQuery query = ScanQuery.ofPartition(key).withRange(key.getSortKeyBytes(), successor);
    return deleteKeys(options, List.of(query), through, name::equals, count -> count > 0);
  }

  @Override
  public CompletableFuture<Long> deleteIdempotencyKeys(
      TransactionOptions options, String prefix, Position through) {
    return deleteKeys(
        options,
        IdempotencyRecord.listPartitions().stream()
            .map(partition -> ScanQuery.ofPartition(partition).withPrefix(prefix))
            .toList(),
        through,
        name -> name.startsWith(prefix),
        count -> count);
  }

  @Override
  public CompletableFuture<ChangePage> readChanges(
      TransactionOptions options, Position after, Position through, ChangeFilter filter) {
    return startAfterMinimumPosition(
        options, new ChangeRead(this, options, after, through, filter));
  }

  @Override
  public CompletableFuture<StoredFeed> fetchFeed(TransactionOptions options, String name) {
    return startAfterMinimumPosition(
        options,
        new FeedRequest(this, options, id -> new FeedLookupRequest(id, options.priority(), name)));
  }

  @Override
  public CompletableFuture<StoredFeed> acknowledgeFeed(
      TransactionOptions options, FeedDefinition feed, Position position) {
    return startAfterMinimumPosition(
        options,
        new FeedRequest(
            this,
            options,
            id -> new FeedAcknowledgementRequest(id, options.priority(), feed, position.value())));
  }

  @Override
  public CompletableFuture<Position> fetchLatestPosition(TransactionOptions options) {
    return new LatestPositionRead(this, options).startRequest();
  }

  @Override
  public CompletableFuture<Position> fetchDeletionBound(TransactionOptions options) {
    return startAfterMinimumPosition(options, new DeletionBoundRequest(this, options));
  }

  @Override
  public long getLogId() {
    return environment.getLogId();
  }

  @Override
  public AsyncSealstoreClient createClientForLog(long logId) {
    SessionClient client = clientFactory.get();
    client.setRequiredLogId(logId);
    return client;
  }

  /** These requests carry no minimum position, so a read first refuses one that is lost. */
  private <T> CompletableFuture<T> startAfterMinimumPosition(
      TransactionOptions options, SingleRequest<T> request) {
    return options.minimumPosition().value() == 0
        ? request.startRequest()
        : fetchLatestPosition(options).thenCompose(position -> request.startRequest());
  }

  private <T> CompletableFuture<T> deleteKeys(
      TransactionOptions options,
      List<ScanQuery> queries,
      Position through,
      Predicate<String> isDeleted,
      LongFunction<T> converter) {
    RangeDeleter deleter = createDeleter(options, queries, through);
    return deleter.startDeletion(count -> {
      dispatcher.dispatchTask(
          () ->
              histories.recordDeletion(
                  sessionId, isDeleted, deleter.getMaxVersion(), environment.getNanoTime()),
          new CompletableFuture<>());
      return converter.apply(count);
    });
  }

  private RangeDeleter createDeleter(
      TransactionOptions options, List<ScanQuery> queries, Position through) {
    rejectIdempotencyKey("a deletion in several transactions", options);
    return new RangeDeleter(this, options, queries, through, deletionPageSize);
  }

  private static void rejectIdempotencyKey(String method, TransactionOptions options) {
    if (options.idempotencyKey() != null) {
      throw new IllegalArgumentException(
          method
              + " does not support idempotencyKey="
              + options.idempotencyKey().name()
              + "; use runTransaction");
    }
  }
}
