package io.sealstore.http.api;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Position;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SnapshotClient;
import io.sealstore.client.SnapshotClient.Result;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.SnapshotClient.TableCursor;
import io.sealstore.client.SnapshotClient.TablePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.api.Bodies.StoredRecord;
import io.sealstore.protocol.log.LogIds;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One read request at the snapshot that its options select. */
final class SnapshotRead {
  /** Fits into one reply of a reader, so no request holds records while it waits for more. */
  private static final int MAX_READ_BYTES = 4_000_000;

  private final SnapshotClient reader;
  private final TransactionOptions options;
  private final @Nullable RetryState state;

  /** Null for a new one. */
  private final @Nullable Snapshot snapshot;

  SnapshotRead(AsyncSealstoreClient client, @Nullable Options requested) {
    this.reader = SnapshotClient.of(Options.bindClient(client, requested));
    this.options = Options.toReadOptions(requested).withMaxReadBytes(MAX_READ_BYTES);
    this.state = RetryState.parseOptions(requested);
    this.snapshot = requested == null ? null : selectSnapshot(requested, state);
  }

  <T> CompletionStage<Result<T>> runFunction(
      Function<AsyncReadTransaction, CompletionStage<T>> function) {
    return LostAttempts.handleRead(reader.runReadOnly(options, snapshot, function), state);
  }

  CompletionStage<Result<TablePage>> readTablePage(String table, @Nullable String cursor) {
    if (state != null) {
      throw new IllegalArgumentException(
          "options.remainingMillis is not valid for a table scan, which no readSet can hold");
    }
    if (cursor == null) {
      return reader.readTablePage(options, snapshot, table, TableCursor.START);
    }
    TableScanToken token = TableScanToken.parseText(cursor, table);
    long position = token.snapshot().position().value();
    if (snapshot != null
        && Position.getOffset(snapshot.position().value()) != Position.getOffset(position)) {
      throw new IllegalArgumentException(
          "options.atPosition differs from the cursor's position=" + position);
    }
    return reader.readTablePage(options, token.snapshot(), table, token.cursor());
  }

  /** Returns null outside of a transaction with retries, whose clients may reject the field. */
  @Nullable String createRetryToken(Snapshot servedSnapshot, List<StoredRecord> records) {
    if (state == null) {
      return null;
    }
    state.recordRead(
        servedSnapshot, records.stream().anyMatch(record -> record.expiryTimeMillis() != null));
    return state.formatToken();
  }

  /** Saves the commit of an attempt a request. Returns null unless this is its first read. */
  @Nullable String createTransactionId(Snapshot servedSnapshot) {
    return state == null || snapshot != null || options.readMode() == ReadMode.STALE
        ? null
        : reader.createTransactionId(servedSnapshot);
  }

  private static @Nullable Snapshot selectSnapshot(Options requested, @Nullable RetryState state) {
    Long atPosition = requested.atPosition();
    if (atPosition == null) {
      if (state != null && state.hasSnapshot()) {
        throw new IllegalArgumentException(
            "options.atPosition is missing, but options.retryToken is that of a read");
      }
      return null;
    }
    if (requested.minimumPosition() != null || requireNonNullElse(requested.barrier(), false)) {
      throw new IllegalArgumentException(
          "options.atPosition cannot be combined with minimumPosition or barrier=true");
    }
    Position position = ScanRequests.parsePosition("options.atPosition", atPosition);
    return state != null && state.hasSnapshot()
        ? state.getSnapshotAt(position)
        : Snapshot.ofHistory(LogIds.NONE, position);
  }
}
