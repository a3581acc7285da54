package io.sealstore.client;

import static io.sealstore.client.BlockingCalls.awaitCall;
import static io.sealstore.client.BlockingCalls.awaitCallRunningTasks;

import io.sealstore.ChangeFilter;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.internal.transaction.BlockingStage;
import io.sealstore.protocol.log.LogIds;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A blocking client. It is thread-safe and suits virtual threads, so a process needs only one.
 * Functions run on the calling thread. Calls wait until their deadline even if interrupted.
 *
 * <pre>{@code
 * try (SealstoreClient client = SealstoreClient.connect(ClientConfig.load(configFile))) {
 *   Key seat = Key.of("seat", "event-42/section-A", "row-01/seat-17");
 *   TransactionResult<Boolean> result = client.runTransaction(tx -> {
 *     if (!Arrays.equals(tx.get(seat).orElseThrow(), FREE)) {
 *       return false;
 *     }
 *     tx.put(seat, HELD);
 *     return true;
 *   });
 * }
 * }</pre>
 */
public final class SealstoreClient implements AutoCloseable {
  private final ClientPool pool;
  private final AsyncSealstoreClient client;

  private SealstoreClient(ClientPool pool) {
    this.pool = pool;
    this.client = pool.createConnection().createClient();
  }

  /** Returns a client with its own thread. The first request opens its connection. */
  public static SealstoreClient connect(ClientConfig config) {
    return new SealstoreClient(ClientPool.open(config, 1));
  }

  /** Returns the asynchronous form of this client. Each form sees the commits of the other. */
  public AsyncSealstoreClient getAsyncClient() {
    return client;
  }

  /** Calls {@link #runTransaction(TransactionOptions, Function)} with the default options. */
  public <T extends @Nullable Object> TransactionResult<T> runTransaction(
      Function<Transaction, T> function) {
    return runTransaction(TransactionOptions.DEFAULT, function);
  }

  /**
   * Runs {@code function} and commits its writes atomically and at most once. After a conflict the
   * function runs again, so it should have no other side effects. If it throws, its writes are
   * discarded, and the exception is rethrown once the reads that led to it are known to be current.
   *
   * @throws NotAppliedException if the transaction certainly had no effect
   * @throws OutcomeUnknownException if it may have
   */
  public <T extends @Nullable Object> TransactionResult<T> runTransaction(
      TransactionOptions options, Function<Transaction, T> function) {
    return awaitCallRunningTasks(caller ->
        client.<T>runTransaction(
            options,
            new BlockingStage.Starter<AsyncTransaction, T>(
                tx -> function.apply(new Transaction(tx)), caller)));
  }

  /** Calls {@link #runReadOnly(TransactionOptions, Function)} with the default options. */
  public <T extends @Nullable Object> TransactionResult<T> runReadOnly(
      Function<ReadTransaction, T> function) {
    return runReadOnly(TransactionOptions.DEFAULT, function);
  }

  /**
   * Runs {@code function} on a snapshot that, unless the mode is {@link ReadMode#STALE}, includes
   * every commit acknowledged before the call. It appends nothing to the log, never conflicts and
   * can read any number of keys. The function runs again only if its snapshot has been discarded or
   * a later read has met an overdue record.
   *
   * @throws NotAppliedException if a read fails
   */
  public <T extends @Nullable Object> TransactionResult<T> runReadOnly(
      TransactionOptions options, Function<ReadTransaction, T> function) {
    return awaitCallRunningTasks(caller ->
        client.<T>runReadOnly(
            options,
            new BlockingStage.Starter<AsyncReadTransaction, T>(
                tx -> function.apply(new ReadTransaction(tx)), caller)));
  }

  /** Calls {@link #beginTransaction(TransactionOptions)} with the default options. */
  public Transaction beginTransaction() {
    return beginTransaction(TransactionOptions.DEFAULT);
  }

  /**
   * Begins a single attempt, which ends with {@link Transaction#commit} and can be abandoned at no
   * cost. It uses {@link ReadMode#BARRIER} unless the mode is {@link ReadMode#STALE}. The options
   * must not have an idempotency key.
   */
  public Transaction beginTransaction(TransactionOptions options) {
    return new Transaction(client.beginTransaction(options));
  }

  /** Calls {@link #commitConditionally(TransactionOptions, Map, Consumer)} with the defaults. */
  public TransactionResult<@Nullable Void> commitConditionally(
      Map<Key, Long> expectedVersions, Consumer<WriteOperations> writer) {
    return commitConditionally(TransactionOptions.DEFAULT, expectedVersions, writer);
  }

  /**
   * Commits the writes of {@code writer}, in one round trip, if each key of {@code
   * expectedVersions} has that {@linkplain VersionedRecord#version version}, or has no record for
   * {@link VersionedRecord#ABSENT_VERSION}. The writer runs once and must write something. A repeat
   * of an idempotency key is a duplicate whatever the versions are now.
   *
   * @throws NotAppliedException with {@link NotAppliedException.Reason#CONDITION_FAILED} if a
   *     version differs, or if the transaction had no effect for another reason
   * @throws OutcomeUnknownException if it may have had one
   */
  public TransactionResult<@Nullable Void> commitConditionally(
      TransactionOptions options,
      Map<Key, Long> expectedVersions,
      Consumer<WriteOperations> writer) {
    return awaitCall(() -> client.commitConditionally(options, expectedVersions, writer));
  }

  /** Calls {@link #commitConditionally(TransactionOptions, List, Consumer)} with the defaults. */
  public TransactionResult<@Nullable Void> commitConditionally(
      List<Precondition> preconditions, Consumer<WriteOperations> writer) {
    return commitConditionally(TransactionOptions.DEFAULT, preconditions, writer);
  }

  /**
   * Commits the writes of {@code writer}, in one round trip, if all {@code preconditions} hold. The
   * writer runs once and must write something. A repeat of an idempotency key is a duplicate
   * whether or not they hold now. A failure is strictly serializable in every read mode; {@link
   * ReadMode#BARRIER} makes it cheaper, and a success slower.
   *
   * @throws NotAppliedException with the {@linkplain NotAppliedException#getFailedPreconditions
   *     current records} if a precondition fails, or if the transaction had no effect for another
   *     reason
   * @throws OutcomeUnknownException if it may have had one
   */
  public TransactionResult<@Nullable Void> commitConditionally(
      TransactionOptions options,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer) {
    return awaitCall(() -> client.commitConditionally(options, preconditions, writer));
  }

  /** Calls {@link #resolveOutcome(TransactionOptions, String)} with the default options. */
  public Optional<Position> resolveOutcome(String transactionId) {
    return resolveOutcome(TransactionOptions.DEFAULT, transactionId);
  }

  /**
   * Decides the transaction of an {@link OutcomeUnknownException}: if it has not reached the log
   * yet, it never takes effect.
   *
   * @return the position of its commit, or an empty optional if it was not applied
   * @throws OutcomeUnknownException if the call fails, or the cluster has forgotten the outcome
   */
  public Optional<Position> resolveOutcome(TransactionOptions options, String transactionId) {
    return awaitCall(() -> client.resolveOutcome(options, transactionId));
  }

  /** Calls {@link #scanTable(TransactionOptions, String, Consumer)} with the default options. */
  public Position scanTable(String table, Consumer<List<VersionedRecord>> pageHandler) {
    return scanTable(TransactionOptions.DEFAULT, table, pageHandler);
  }

  /**
   * Passes every record of {@code table} at one snapshot to {@code pageHandler}, in non-empty pages
   * and in no particular order. The timeout applies to each page.
   *
   * @return the position of the snapshot
   * @throws NotAppliedException if a read fails, with {@link
   *     NotAppliedException.Reason#SNAPSHOT_TOO_OLD} if the scan was too slow for the write rate
   */
  public Position scanTable(
      TransactionOptions options, String table, Consumer<List<VersionedRecord>> pageHandler) {
    return scanTables(options, List.of(table), pageHandler);
  }

  /**
   * Like {@link #scanTable(TransactionOptions, String, Consumer)}, for several tables at one
   * snapshot.
   */
  public Position scanTables(
      TransactionOptions options,
      List<String> tables,
      Consumer<List<VersionedRecord>> pageHandler) {
    return awaitCallRunningTasks(caller ->
        client.scanTables(options, tables, page -> handlePage(pageHandler, page, caller)));
  }

  /** As {@link #scanTable}, for the counters in {@code table} whose value is not 0. */
  public Position scanCounterTable(
      TransactionOptions options, String table, Consumer<List<CounterValue>> pageHandler) {
    return awaitCallRunningTasks(caller ->
        client.scanCounterTable(options, table, page -> handlePage(pageHandler, page, caller)));
  }

  /**
   * Deletes the records that {@code query} selects, in as many transactions as they need, and
   * returns their number. A record that is written meanwhile may remain. The timeout applies to
   * each transaction. {@link Transaction#deleteRange} is atomic.
   *
   * <p>A query with a limit selects other records after each deletion, so it is deleted in one
   * transaction, within the {@linkplain io.sealstore.Limits limits} of one. Resolve an unknown
   * outcome before repeating it. Any other call can be repeated after any failure.
   *
   * @throws PartialDeletionException if a transaction fails after another has deleted records, or
   *     if one of several has an unknown outcome
   */
  public long deleteRange(TransactionOptions options, ScanQuery query) {
    return awaitCall(() -> client.deleteRange(options, query));
  }

  /** Forgets an idempotency key, so that it can commit again, and returns whether it existed. */
  public boolean deleteIdempotencyKey(TransactionOptions options, String name) {
    return awaitCall(() -> client.deleteIdempotencyKey(options, name));
  }

  /** As {@link #deleteRange}, for the idempotency keys whose names start with {@code prefix}. */
  public long deleteIdempotencyKeys(TransactionOptions options, String prefix) {
    return awaitCall(() -> client.deleteIdempotencyKeys(options, prefix));
  }

  /** Calls {@link #openChangeFeed(TransactionOptions, Position, Set)} with the default options. */
  public ChangeFeed openChangeFeed(Position after, Set<String> tables) {
    return openChangeFeed(TransactionOptions.DEFAULT, after, tables);
  }

  /**
   * Returns a feed of the transactions that commit above {@code after}, each exactly once and in
   * log order. The timeout applies to each page and should exceed a second.
   *
   * @param after any position that this cluster has returned, or 0 for the start of the log
   * @param tables the tables whose records and counters are selected, or none to select all
   */
  public ChangeFeed openChangeFeed(TransactionOptions options, Position after, Set<String> tables) {
    return openChangeFeed(options, after, ChangeFilter.ofTables(tables));
  }

  /** Like {@link #openChangeFeed(TransactionOptions, Position, Set)}, with any filter. */
  public ChangeFeed openChangeFeed(
      TransactionOptions options, Position after, ChangeFilter filter) {
    return new ChangeFeed(client, options, after, filter);
  }

  /**
   * Returns a feed from a position that was stored with its {@linkplain ChangePage#logId log}. In a
   * cluster that was created anew or restored since, it fails with {@code POSITION_TRIMMED}.
   */
  public ChangeFeed openChangeFeed(
      TransactionOptions options, Position after, long logId, Set<String> tables) {
    return new ChangeFeed(
        client.createClientForLog(logId),
        options,
        after,
        LogIds.NONE,
        ChangeFilter.ofTables(tables));
  }

  /** Calls {@link #openNamedFeed(TransactionOptions, String)} with the default options. */
  public NamedFeed openNamedFeed(String name) {
    return openNamedFeed(TransactionOptions.DEFAULT, name);
  }

  /**
   * Returns the feed that {@code sealstore feed create} has named, after its last acknowledgement.
   *
   * @throws NotAppliedException with {@code INVALID_REQUEST} if there is no such feed
   */
  public NamedFeed openNamedFeed(TransactionOptions options, String name) {
    return new NamedFeed(client, options, awaitCall(() -> client.fetchFeed(options, name)));
  }

  /** Returns a position that is at or above that of every commit acknowledged before the call. */
  public Position fetchLatestPosition() {
    return awaitCall(() -> client.fetchLatestPosition(TransactionOptions.DEFAULT));
  }

  /** Closes the connection and ends the thread. See {@link ClientPool#close}. */
  @Override
  public void close() {
    pool.close();
  }

  private static <P> CompletableFuture<Boolean> handlePage(
      Consumer<P> pageHandler, P page, Executor caller) {
    return new BlockingStage<Boolean>()
        .completeAsync(
            () -> {
              pageHandler.accept(page);
              return true;
            },
            caller);
  }
}
