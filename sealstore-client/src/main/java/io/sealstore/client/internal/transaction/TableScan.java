package io.sealstore.client.internal.transaction;

import static io.sealstore.client.internal.transaction.RecentPosition.NO_POSITION;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.internal.request.Request;
import io.sealstore.client.internal.request.StageWait;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads whole tables at one snapshot. It reads several shards at once. While pages remain, each one
 * that the handler finishes causes a request, which renews the snapshot.
 */
final class TableScan {
  /** Bounds the pages that are requested or waiting for the handler. */
  private static final int MAX_ACTIVE_PAGES = 8;

  private final Session session;
  private final TransactionOptions options;
  private final List<String> tables;
  private final Function<List<VersionedRecord>, CompletionStage<?>> pageHandler;
  private final SnapshotPolicy snapshotPolicy;
  private final Queue<Cursor> idleCursors = new ArrayDeque<>();
  private final CompletableFuture<Position> result = new CompletableFuture<>();

  /** Each page is delivered after the handler has finished the one before it. */
  private CompletableFuture<?> lastDelivery = CompletableFuture.completedFuture(true);

  private long snapshot = NO_POSITION;
  private long passedMillis;
  private long logId = LogIds.NONE;
  private int shardCount;
  private int activePageCount;

  TableScan(
      Session session,
      TransactionOptions options,
      List<String> tables,
      Function<List<VersionedRecord>, CompletionStage<?>> pageHandler) {
    this.session = session;
    this.options = options;
    if (tables.isEmpty()) {
      throw new IllegalArgumentException("tables is empty");
    }
    // Key validates the names.
    this.tables =
        tables.stream().map(name -> Key.ofScannedTable(name).getTable()).distinct().toList();
    this.pageHandler = pageHandler;
    this.snapshotPolicy = new SnapshotPolicy(session, options);
    snapshotPolicy.avoidValidation();
    idleCursors.add(new Cursor(this.tables.get(0), 0));
  }

  CompletableFuture<Position> startScan() {
    session.dispatcher.dispatchTask(this::requestPages, result);
    return result;
  }

  private void requestPages() {
    int maxActivePageCount = Math.min(MAX_ACTIVE_PAGES, Math.max(1, shardCount * tables.size()));
    while (!result.isDone() && !idleCursors.isEmpty() && activePageCount < maxActivePageCount) {
      activePageCount++;
      idleCursors.remove().requestPage();
    }
    if (activePageCount == 0) {
      result.complete(new Position(snapshot));
    }
  }

  private void handlePage(Cursor cursor, TableScanReply reply) {
    if (snapshot == NO_POSITION) {
      snapshot = reply.snapshot();
      passedMillis = reply.passedMillis();
      logId = session.environment.getLogId();
      snapshotPolicy.acceptSnapshot(snapshot, /* replyPassedMillis= */ 0);
      shardCount = reply.shardCount();
      for (String table : tables) {
        for (int shard = table.equals(cursor.table) ? 1 : 0; shard < shardCount; shard++) {
          idleCursors.add(new Cursor(table, shard));
        }
      }
    }
    cursor.resumeToken = reply.resumeToken();
    if (cursor.resumeToken.length > 0) {
      idleCursors.add(cursor);
    }
    if (reply.rows().isEmpty()) {
      finishPage();
      return;
    }
    List<VersionedRecord> page =
        reply.rows().stream()
            .map(row ->
                new VersionedRecord(
                    row.key(),
                    row.value(),
                    row.version(),
                    Mutation.toExpiryTime(row.expiryMillis())))
            .toList();
    enqueueDelivery(() ->
        deliverPage(page).thenRun(() -> session.dispatcher.dispatchTask(this::finishPage, result)));
  }

  private CompletionStage<?> deliverPage(List<VersionedRecord> page) {
    CompletionStage<?> stage = pageHandler.apply(page);
    if (stage instanceof BlockingStage) {
      return stage;
    }
    var wait =
        new StageWait(
            session, session.computeDeadlineNanos(options), result::completeExceptionally);
    session.dispatcher.startWait(wait);
    return stage.whenComplete((value, error) ->
        session.dispatcher.dispatchTask(() -> session.dispatcher.endWait(wait), result));
  }

  /** Runs {@code delivery} on the event loop, unless an earlier one has failed. */
  private void enqueueDelivery(Supplier<CompletionStage<?>> delivery) {
    lastDelivery =
        lastDelivery.thenComposeAsync(
            previous ->
                result.isDone()
                    ? CompletableFuture.completedFuture(true)
                    : delivery.get().thenApply(value -> true),
            task -> session.dispatcher.dispatchTask(task, result));
    var unused =
        lastDelivery.handle((value, error) -> error != null && result.completeExceptionally(error));
  }

  private void finishPage() {
    activePageCount--;
    requestPages();
  }

  /** The request for the next page of one table in one shard. */
  private final class Cursor extends Request {
    private final String table;
    private final int shard;
    private byte[] resumeToken = {};

    Cursor(String table, int shard) {
      super(session, options, /* deadlineNanos= */ 0);
      this.table = table;
      this.shard = shard;
    }

    void requestPage() {
      setDeadlineNanos(session.computeDeadlineNanos(options));
      session.dispatcher.submitRequest(this);
    }

    @Override
    protected ClientMessage createMessage(long requestId) {
      SnapshotSelector selector =
          snapshot == NO_POSITION
              ? addRefusedTime(snapshotPolicy.createSelector())
              : SnapshotSelector.ofExact(snapshot)
                  .withAttempt(passedMillis, Contention.NO_RESERVATION);
      return new TableScanRequest(
          requestId, priority, selector, table, shard, shardCount, resumeToken);
    }

    @Override
    protected long getLogId() {
      return logId;
    }

    @Override
    protected void handleReply(ClientMessage message) {
      handlePage(this, (TableScanReply) message);
    }

    @Override
    protected boolean acceptsReplyToEarlierCopy() {
      return true;
    }

    @Override
    protected boolean waitsForRateQuota() {
      return snapshot != NO_POSITION;
    }

    /** The scan fails in turn, so that the handler is not running when its result completes. */
    @Override
    protected void handleFailure(Reason reason, String detail) {
      enqueueDelivery(
          () -> CompletableFuture.failedFuture(new NotAppliedException(reason, null, detail)));
    }
  }
}
