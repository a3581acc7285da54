package io.sealstore.client.internal;

import static io.sealstore.client.internal.ClientCore.NO_POSITION;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/**
 * Reads a whole table at one snapshot, one page at a time. It visits the shards round-robin,
 * because each page renews the retention of the snapshot at the reader that serves it.
 */
final class TableScan extends Request {
  @SuppressWarnings("ArrayRecordComponent")
  private record Cursor(int shard, byte[] resumeToken) {}

  private static final byte[] START_TOKEN = {};

  private final TransactionOptions options;
  private final String table;
  private final Function<List<VersionedRecord>, CompletionStage<?>> pageHandler;
  private final SnapshotPolicy snapshotPolicy;
  private final Queue<Cursor> cursors = new ArrayDeque<>();
  private final CompletableFuture<Position> result = new CompletableFuture<>();
  private long snapshot = NO_POSITION;
  private int shardCount;

  TableScan(
      Session session,
      TransactionOptions options,
      String table,
      Function<List<VersionedRecord>, CompletionStage<?>> pageHandler) {
    super(session, options.priority(), session.computeDeadlineNanos(options));
    this.options = options;
    this.table = Key.ofScannedTable(table).getTable(); // Key validates the name.
    this.pageHandler = pageHandler;
    this.snapshotPolicy = new SnapshotPolicy(session, options);
    snapshotPolicy.avoidValidation();
    cursors.add(new Cursor(0, START_TOKEN));
  }

  CompletableFuture<Position> startScan() {
    session.core.dispatchTask(this::requestPage, result);
    return result;
  }

  @Override
  ClientMessage createMessage(long requestId) {
    SnapshotSelector selector =
        snapshot == NO_POSITION
            ? snapshotPolicy.createSelector()
            : SnapshotSelector.ofExact(snapshot);
    Cursor cursor = cursors.element();
    return new TableScanRequest(
        requestId, priority, selector, table, cursor.shard(), shardCount, cursor.resumeToken());
  }

  @Override
  void handleReply(ClientMessage message) {
    var reply = (TableScanReply) message;
    if (snapshot == NO_POSITION) {
      snapshot = reply.snapshot();
      snapshotPolicy.acceptSnapshot(snapshot);
      shardCount = reply.shardCount();
      for (int shard = 1; shard < shardCount; shard++) {
        cursors.add(new Cursor(shard, START_TOKEN));
      }
    }
    int shard = cursors.remove().shard();
    if (reply.resumeToken().length > 0) {
      cursors.add(new Cursor(shard, reply.resumeToken()));
    }
    if (reply.rows().isEmpty()) {
      requestPage();
    } else {
      deliverPage(
          reply.rows().stream()
              .map(row -> new VersionedRecord(row.key(), row.value(), row.version()))
              .toList());
    }
  }

  @Override
  void handleFailure(Reason reason, String detail) {
    result.completeExceptionally(new NotAppliedException(reason, null, detail));
  }

  private void deliverPage(List<VersionedRecord> page) {
    var unused =
        CompletableFuture.completedFuture(page)
            .thenCompose(records ->
                pageHandler
                    .apply(records)
                    .thenRun(() -> session.core.dispatchTask(this::requestPage, result)))
            .handle((value, error) -> error != null && result.completeExceptionally(error));
  }

  private void requestPage() {
    if (cursors.isEmpty()) {
      result.complete(new Position(snapshot));
    } else {
      deadlineNanos = session.computeDeadlineNanos(options);
      session.core.dispatcher.submitRequest(this);
    }
  }
}
