package io.sealstore.client;

import io.sealstore.Position;
import io.sealstore.client.internal.transaction.SessionSnapshotClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one snapshot in several calls and commits on it, for a server whose own callers run the
 * transactions. It has no state, so each call can use another client. Call it only on the event
 * loop of its {@link ClientConnection}.
 *
 * <p>A snapshot that is discarded, in the future or of another log gives {@link
 * NotAppliedException.Reason#SNAPSHOT_TOO_OLD}.
 */
public interface SnapshotClient {
  /**
   * A state of the store.
   *
   * @param logId its log, or 0 for the current one
   * @param position stands for the end of its log entry
   * @param passedMillis a read fails rather than return a record that expired over 1 s before this
   */
  record Snapshot(long logId, Position position, long passedMillis) {
    /** Returns the state at {@code position}, with the records that have expired since. */
    public static Snapshot ofHistory(long logId, Position position) {
      return new Snapshot(logId, position, /* passedMillis= */ 1);
    }
  }

  /** What a function has returned at {@code snapshot}. */
  record Result<T>(T value, Snapshot snapshot) {}

  /** Where a table scan continues in its snapshot. Its fields are internal. */
  record TableCursor(int shard, int shardCount, byte[] resumeToken) {
    /** The start of a table. */
    public static final TableCursor START = new TableCursor(0, 0, new byte[0]);
  }

  /** Unordered records of a table. A page before the last can be empty. */
  record TablePage(List<VersionedRecord> records, Optional<TableCursor> next) {}

  /** Like a {@link TablePage}, of counters. */
  record CounterTablePage(List<CounterValue> counters, Optional<TableCursor> next) {}

  /** Returns the instance that uses {@code client}. */
  static SnapshotClient of(AsyncSealstoreClient client) {
    return new SessionSnapshotClient(client);
  }

  /** Runs {@code function} at {@code snapshot}, or if that is null at a new one. */
  <T> CompletableFuture<Result<T>> runReadOnly(
      TransactionOptions options,
      @Nullable Snapshot snapshot,
      Function<AsyncReadTransaction, CompletionStage<T>> function);

  /** Reads one page of {@code table} at {@code snapshot}, or if that is null at a new one. */
  CompletableFuture<Result<TablePage>> readTablePage(
      TransactionOptions options, @Nullable Snapshot snapshot, String table, TableCursor cursor);

  /** Reads one page of the counters of {@code table} at a new snapshot. */
  CompletableFuture<CounterTablePage> readCounterPage(
      TransactionOptions options, String table, TableCursor cursor);

  /**
   * As {@link AsyncSealstoreClient#createTransactionId}, without a round trip. {@code snapshot}
   * must be a new one, of a read that was not stale.
   */
  String createTransactionId(Snapshot snapshot);

  /** Returns the turn of an attempt. It {@code needsPin} if that reads records that expire. */
  AsyncReservation getReservation(long reservationId, boolean needsPin);

  /**
   * Commits conditionally, where {@code reads} say that the reads of an attempt are unchanged.
   * Another attempt can follow if they fail, so that stores no refusal for an idempotency key.
   *
   * @param firstTransactionId the id with which the call began, if its caller retries lost attempts
   *     and closes the key itself. Another call's refusal after it gives {@code ALREADY_REFUSED}.
   * @param readLogId the log of the attempt's snapshot, or 0 for the current one. With a log,
   *     another's reservation of a read key fails the commit at once, as a conflict whose retry has
   *     the cause {@code RESERVED}.
   * @param reservationId the turn that the commit ends, or 0
   */
  CompletableFuture<TransactionResult<@Nullable Void>> commitAttempt(
      TransactionOptions options,
      @Nullable String transactionId,
      @Nullable String firstTransactionId,
      long readLogId,
      long reservationId,
      List<Precondition> reads,
      Consumer<WriteOperations> writer);
}
