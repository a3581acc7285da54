package io.sealstore.client.internal;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CounterValue;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.TransactionId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One client: its id and slots (rule 9), its read-your-writes position (rule 10) and its retry
 * budget. Only the environment's thread accesses that state.
 */
final class Session implements AsyncSealstoreClient {
  /**
   * A reply earns one token, so lasting overload is retried for at most a tenth of the requests.
   */
  private static final int TOKENS_PER_RETRY = 10;

  private static final int MAX_RETRY_TOKENS = 20 * TOKENS_PER_RETRY;
  private static final int[] NO_SLOTS = {};

  final ClientCore core;
  final GatewayConnection connection;
  private long clientId;
  private long lastSequence;
  private int slotCount;
  private int[] freeSlots = NO_SLOTS;
  private int freeSlotCount;
  private long knownPosition;
  private @Nullable RecentWrites recentWrites;
  private int retryTokens = MAX_RETRY_TOKENS;

  Session(GatewayConnection connection) {
    this.core = connection.core;
    this.connection = connection;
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
    return new TransactionRunner<T>(this, options, tx -> function.apply(tx.getSnapshotView()))
        .startTransaction();
  }

  @Override
  public AsyncTransaction beginTransaction(TransactionOptions options) {
    rejectIdempotencyKey("beginTransaction", options);
    return TransactionRunner.beginSingleAttempt(this, options);
  }

  @Override
  public CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      Map<Key, Long> expectedVersions,
      Consumer<WriteOperations> writer) {
    return new ConditionalCommit(this, options, expectedVersions, writer).startCommit();
  }

  @Override
  public CompletableFuture<Optional<Position>> resolveOutcome(
      TransactionOptions options, String transactionId) {
    return new OutcomeLookup(this, options, transactionId).startLookup();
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
    return deleteRanges(options, List.of(query));
  }

  @Override
  public CompletableFuture<Boolean> deleteIdempotencyKey(TransactionOptions options, String name) {
    Key key = IdempotencyRecord.createKey(IdempotencyKey.of(name).name());
    byte[] successor = Arrays.copyOf(key.getSortKeyBytes(), key.getSortKeySize() + 1);
    return deleteRange(
            options, ScanQuery.ofPartition(key).withRange(key.getSortKeyBytes(), successor))
        .thenApply(count -> count > 0);
  }

  @Override
  public CompletableFuture<Long> deleteIdempotencyKeys(TransactionOptions options, String prefix) {
    return deleteRanges(
        options,
        IdempotencyRecord.listPartitions().stream()
            .map(partition -> ScanQuery.ofPartition(partition).withPrefix(prefix))
            .toList());
  }

  @Override
  public CompletableFuture<ChangePage> readChanges(
      TransactionOptions options, Position after, Position through, Set<String> tables) {
    return new ChangeRead(this, options, after, through, tables).startRequest();
  }

  @Override
  public CompletableFuture<Position> fetchLatestPosition(TransactionOptions options) {
    return new LatestPositionRead(this, options).startRequest();
  }

  /** Returns the deadline of a call that starts now. Any thread may call this. */
  long computeDeadlineNanos(TransactionOptions options) {
    return core.environment.getNanoTime() + options.timeout().toNanos();
  }

  /** Returns the highest released position that this client has seen. */
  long getKnownPosition() {
    return knownPosition;
  }

  void advanceKnownPosition(long releasedPosition) {
    knownPosition = Math.max(knownPosition, releasedPosition);
  }

  /** Returns null until the client's first commit. */
  @Nullable RecentWrites getRecentWrites() {
    return recentWrites;
  }

  void recordCommit(long position, WriteBuffer writes) {
    if (recentWrites == null) {
      recentWrites = new RecentWrites();
    }
    recentWrites.addCommit(position, core.dispatcher.getRecentNanos(), writes);
  }

  /** Returns a new id in a slot that has no other attempt in flight. */
  TransactionId acquireTransactionId() {
    if (slotCount == 0) {
      // Replay hashes client id and slot. After a collision, random sequences are still distinct.
      RandomGenerator random = core.environment.getRandom();
      clientId = random.nextLong();
      lastSequence = random.nextLong(Long.MAX_VALUE / 2);
    }
    int slot = freeSlotCount > 0 ? freeSlots[--freeSlotCount] : slotCount++;
    return new TransactionId(clientId, slot, ++lastSequence);
  }

  void releaseSlot(int slot) {
    if (freeSlotCount == freeSlots.length) {
      freeSlots = Arrays.copyOf(freeSlots, 2 * freeSlotCount + 2);
    }
    freeSlots[freeSlotCount++] = slot;
  }

  void refillRetryBudget() {
    retryTokens = Math.min(retryTokens + 1, MAX_RETRY_TOKENS);
  }

  boolean trySpendRetryBudget() {
    if (retryTokens < TOKENS_PER_RETRY) {
      return false;
    }
    retryTokens -= TOKENS_PER_RETRY;
    return true;
  }

  private CompletableFuture<Long> deleteRanges(
      TransactionOptions options, List<ScanQuery> queries) {
    rejectIdempotencyKey("a deletion in several transactions", options);
    return new RangeDeleter(this, options, queries).startDeletion();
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
