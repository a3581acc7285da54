package io.sealstore.client;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous form of {@link SealstoreClient}. Any thread may call it, with any number of
 * concurrent transactions.
 *
 * <p>Functions run, and futures complete, on the connection's {@linkplain
 * ClientConnection#getEventLoop event loop}, so neither they nor their dependent stages may block.
 * A call from that event loop does not change threads. A call whose future the caller has completed
 * or cancelled starts no further commit, and its outcome is unknown.
 */
public interface AsyncSealstoreClient {
  /** Calls {@link #runTransaction(TransactionOptions, Function)} with the default options. */
  default <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runTransaction(
      Function<AsyncTransaction, CompletionStage<T>> function) {
    return runTransaction(TransactionOptions.DEFAULT, function);
  }

  /**
   * See {@link SealstoreClient#runTransaction(TransactionOptions, Function)}. An attempt ends when
   * the stage that {@code function} returned completes. If the deadline or the closing of the
   * client comes first, the transaction fails without an effect.
   */
  <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runTransaction(
      TransactionOptions options, Function<AsyncTransaction, CompletionStage<T>> function);

  /** Calls {@link #runReadOnly(TransactionOptions, Function)} with the default options. */
  default <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runReadOnly(
      Function<AsyncReadTransaction, CompletionStage<T>> function) {
    return runReadOnly(TransactionOptions.DEFAULT, function);
  }

  /** See {@link SealstoreClient#runReadOnly(TransactionOptions, Function)}. */
  <T extends @Nullable Object> CompletableFuture<TransactionResult<T>> runReadOnly(
      TransactionOptions options, Function<AsyncReadTransaction, CompletionStage<T>> function);

  /** See {@link SealstoreClient#beginTransaction(TransactionOptions)}. */
  AsyncTransaction beginTransaction(TransactionOptions options);

  /** See {@link SealstoreClient#commitConditionally(TransactionOptions, Map, Consumer)}. */
  default CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      Map<Key, Long> expectedVersions,
      Consumer<WriteOperations> writer) {
    // The iteration order of a map can differ between runs.
    List<Precondition> preconditions =
        expectedVersions.entrySet().stream()
            .sorted(Map.Entry.comparingByKey())
            .map(entry -> Precondition.ofVersion(entry.getKey(), entry.getValue()))
            .toList();
    return commitConditionally(options, preconditions, writer);
  }

  /** See {@link SealstoreClient#commitConditionally(TransactionOptions, List, Consumer)}. */
  CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer);

  /**
   * Commits conditionally under a result of {@link #createTransactionId}, so that a process which
   * may never get the result of this call can resolve it. Calls that repeat an id get the same
   * answer, unless one is refused for capacity or times out. The log decides an id once, so a
   * conflict there ends the call, whatever the options permit. If the id has committed with other
   * preconditions or writes, the reason is {@code IDEMPOTENCY_KEY_REUSED}.
   */
  CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      String transactionId,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer);

  /** Returns a new id that {@link #resolveOutcome} accepts. Its time limit starts now. */
  CompletableFuture<String> createTransactionId(TransactionOptions options);

  /**
   * Returns an id for all later calls with the idempotency key of {@code options}, in any process.
   * {@link #resolveOutcome} and {@link IdempotencyKey#withKeyId} accept it. It is forgotten one
   * lifetime from now, or at the key's deadline.
   */
  CompletableFuture<String> createKeyId(TransactionOptions options);

  /**
   * Returns the reservation with {@code reservationId}, a random number that is not 0 and new for
   * each turn.
   */
  AsyncReservation getReservation(long reservationId);

  /** See {@link SealstoreClient#resolveOutcome(TransactionOptions, String)}. */
  CompletableFuture<Optional<Position>> resolveOutcome(
      TransactionOptions options, String transactionId);

  /**
   * See {@link SealstoreClient#scanTable(TransactionOptions, String, Consumer)}. The next page is
   * delivered when the stage that {@code pageHandler} returned completes, which it must within the
   * timeout.
   */
  default CompletableFuture<Position> scanTable(
      TransactionOptions options,
      String table,
      Function<List<VersionedRecord>, CompletionStage<?>> pageHandler) {
    return scanTables(options, List.of(table), pageHandler);
  }

  /** Like {@link #scanTable}, for several tables at one snapshot. */
  CompletableFuture<Position> scanTables(
      TransactionOptions options,
      List<String> tables,
      Function<List<VersionedRecord>, CompletionStage<?>> pageHandler);

  /** See {@link SealstoreClient#scanCounterTable}. */
  CompletableFuture<Position> scanCounterTable(
      TransactionOptions options,
      String table,
      Function<List<CounterValue>, CompletionStage<?>> pageHandler);

  /** See {@link SealstoreClient#deleteRange}. */
  CompletableFuture<Long> deleteRange(TransactionOptions options, ScanQuery query);

  /** See {@link SealstoreClient#deleteIdempotencyKey}. */
  default CompletableFuture<Boolean> deleteIdempotencyKey(TransactionOptions options, String name) {
    return deleteIdempotencyKey(options, name, ChangeFeed.NO_BOUND);
  }

  /** Forgets an idempotency key, unless it was committed above {@code through}. */
  CompletableFuture<Boolean> deleteIdempotencyKey(
      TransactionOptions options, String name, Position through);

  /** See {@link SealstoreClient#deleteIdempotencyKeys}. */
  default CompletableFuture<Long> deleteIdempotencyKeys(TransactionOptions options, String prefix) {
    return deleteIdempotencyKeys(options, prefix, ChangeFeed.NO_BOUND);
  }

  /** Forgets the idempotency keys with {@code prefix} that were committed up to {@code through}. */
  CompletableFuture<Long> deleteIdempotencyKeys(
      TransactionOptions options, String prefix, Position through);

  /**
   * Reads the page of the change feed that follows {@code after}. See {@link
   * SealstoreClient#openChangeFeed(TransactionOptions, Position, Set)} and {@link
   * ChangeFeed#readPage}.
   */
  default CompletableFuture<ChangePage> readChanges(
      TransactionOptions options, Position after, Set<String> tables) {
    return readChanges(options, after, ChangeFeed.NO_BOUND, tables);
  }

  /**
   * Reads a page that ends with the log entry of {@code through} or earlier, so that adjacent
   * ranges can be read in parallel. If {@code through} lies in the gap of a forced failover, which
   * has no entry, the last page ends with that gap, and the next range must start there.
   */
  default CompletableFuture<ChangePage> readChanges(
      TransactionOptions options, Position after, Position through, Set<String> tables) {
    return readChanges(options, after, through, ChangeFilter.ofTables(tables));
  }

  /** Like {@link #readChanges(TransactionOptions, Position, Position, Set)}, with any filter. */
  CompletableFuture<ChangePage> readChanges(
      TransactionOptions options, Position after, Position through, ChangeFilter filter);

  /**
   * Returns the named feed {@code name}, or fails with {@code INVALID_REQUEST} if there is none.
   */
  CompletableFuture<StoredFeed> fetchFeed(TransactionOptions options, String name);

  /** See {@link NamedFeed#acknowledge(Position)}. */
  CompletableFuture<StoredFeed> acknowledgeFeed(
      TransactionOptions options, FeedDefinition feed, Position position);

  /** See {@link SealstoreClient#fetchLatestPosition}. */
  CompletableFuture<Position> fetchLatestPosition(TransactionOptions options);

  /**
   * Returns the latest position, for the {@code through} of a deletion. It fails with {@code
   * INVALID_REQUEST} during a restore, whose remaining records would lie above it.
   */
  CompletableFuture<Position> fetchDeletionBound(TransactionOptions options);

  /** Returns the {@linkplain ChangePage#logId log} of the last reply to the client's thread. */
  long getLogId();

  /**
   * Returns a new client whose transactions and deletions fail with {@code INVALID_REQUEST} if they
   * read another log than {@code logId}.
   */
  AsyncSealstoreClient createClientForLog(long logId);
}
