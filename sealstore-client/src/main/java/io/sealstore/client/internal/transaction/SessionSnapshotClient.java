package io.sealstore.client.internal.transaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncReservation;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.Precondition;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.log.LogIds;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks a snapshot that the caller presents, and then reads at it or commits on it. */
public final class SessionSnapshotClient implements SnapshotClient {
  private final Session session;

  public SessionSnapshotClient(AsyncSealstoreClient client) {
    this.session = (Session) client;
  }

  @Override
  public <T> CompletableFuture<Result<T>> runReadOnly(
      TransactionOptions options,
      @Nullable Snapshot snapshot,
      Function<AsyncReadTransaction, CompletionStage<T>> function) {
    var runner =
        new TransactionRunner<T>(
            session, bindOptions(options, snapshot), tx -> function.apply(tx.getSnapshotView()));
    SnapshotPolicy policy = runner.getSnapshotPolicy();
    return startRead(options, snapshot, policy, runner::startReadOnly)
        .thenApply(result ->
            new Result<>(
                result.value(),
                new Snapshot(
                    session.environment.getLogId(), result.position(), policy.getPassedMillis())));
  }

  @Override
  public CompletableFuture<Result<TablePage>> readTablePage(
      TransactionOptions options, @Nullable Snapshot snapshot, String table, TableCursor cursor) {
    Key.checkTable(table);
    return readPage(options, snapshot, table, cursor);
  }

  @Override
  public CompletableFuture<CounterTablePage> readCounterPage(
      TransactionOptions options, String table, TableCursor cursor) {
    return readPage(
            options, /* snapshot= */ null, Key.of(table, "").toCounterKey().getTable(), cursor)
        .thenApply(Result::value)
        .thenApply(page ->
            new CounterTablePage(
                page.records().stream().map(CounterScan::decodeCounter).toList(), page.next()));
  }

  private CompletableFuture<Result<TablePage>> readPage(
      TransactionOptions options, @Nullable Snapshot snapshot, String table, TableCursor cursor) {
    var policy = new SnapshotPolicy(session, bindOptions(options, snapshot));
    var read = new TablePageRead(session, options, policy, table, cursor);
    return startRead(options, snapshot, policy, read::startRequest)
        .thenApply(page -> {
          long requiredLogId = session.getRequiredLogId();
          if (requiredLogId != LogIds.NONE
              && !LogIds.matchesStoredId(requiredLogId, page.snapshot().logId())) {
            throw new NotAppliedException(
                Reason.INVALID_REQUEST,
                null,
                "logId=" + requiredLogId + " is not that of the cluster");
          }
          return page;
        });
  }

  @Override
  public CompletableFuture<TransactionResult<@Nullable Void>> commitAttempt(
      TransactionOptions options,
      @Nullable String transactionId,
      @Nullable String firstTransactionId,
      long readLogId,
      long reservationId,
      List<Precondition> reads,
      Consumer<WriteOperations> writer) {
    return new ConditionalCommit(session, options, transactionId, reads, writer)
        .asAttempt(readLogId, firstTransactionId)
        .startCommitInTurn(reservationId);
  }

  @Override
  public String createTransactionId(Snapshot snapshot) {
    return TransactionIdRequest.createId(session, snapshot.position().value(), snapshot.logId());
  }

  @Override
  public AsyncReservation getReservation(long reservationId, boolean needsPin) {
    return new CallerReservation(session, reservationId, needsPin);
  }

  /** Another attempt would fail again. A reader refuses a minimum position that a restore omits. */
  private static TransactionOptions bindOptions(
      TransactionOptions options, @Nullable Snapshot snapshot) {
    return snapshot == null
        ? options
        : options.withMaxAttemptCount(1).withMinimumPosition(snapshot.position());
  }

  private <T> CompletableFuture<T> startRead(
      TransactionOptions options,
      @Nullable Snapshot snapshot,
      SnapshotPolicy policy,
      Supplier<CompletableFuture<T>> read) {
    if (snapshot == null) {
      policy.coverAllRecords();
      return read.get();
    }
    long offset = Position.getOffset(snapshot.position().value());
    policy.fixSnapshot(Position.getSnapshotAt(offset), snapshot.passedMillis());
    return fetchReleasedPosition(options, snapshot)
        .thenCompose(released -> {
          checkLog(snapshot);
          // A reader would wait for such a position until the timeout.
          if (offset > Position.getOffset(released.value())) {
            throw createFailure(
                snapshot, "is beyond the log, which ends at latestPosition=" + released.value());
          }
          return read.get();
        })
        .thenApply(result -> {
          checkLog(snapshot);
          return result;
        });
  }

  /** Needs no round trip if this session has seen {@code snapshot}. */
  private CompletableFuture<Position> fetchReleasedPosition(
      TransactionOptions options, Snapshot snapshot) {
    return snapshot.position().value() <= session.getKnownPosition() && isInCurrentLog(snapshot)
        ? completedFuture(snapshot.position())
        : new LatestPositionRead(session, options).startRequest();
  }

  private boolean isInCurrentLog(Snapshot snapshot) {
    return snapshot.logId() == LogIds.NONE || snapshot.logId() == session.environment.getLogId();
  }

  private void checkLog(Snapshot snapshot) {
    if (!isInCurrentLog(snapshot)) {
      throw createFailure(snapshot, "is of another log: the cluster was created anew or restored");
    }
  }

  private static NotAppliedException createFailure(Snapshot snapshot, String detail) {
    return new NotAppliedException(
        Reason.SNAPSHOT_TOO_OLD, null, "position=" + snapshot.position().value() + " " + detail);
  }
}
