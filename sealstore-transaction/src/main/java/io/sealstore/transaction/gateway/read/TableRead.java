package io.sealstore.transaction.gateway.read;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardTableScan;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import java.util.function.Consumer;

/**
 * Reads one page of a table scan. Later pages must use the first one's snapshot, so that awaits the
 * expiry of every overdue record (rule 13). If log time cannot advance, each page is checked
 * instead, and only the scan of a table with such a record fails.
 */
final class TableRead {
  private static final long NO_CHECK = 0;

  private final ReadContext context;
  private final long sessionId;
  private final TableScanRequest scan;
  private final SnapshotSelector selector;
  private final Consumer<ClientMessage> onReply;

  TableRead(
      ReadContext context, long sessionId, TableScanRequest scan, Consumer<ClientMessage> onReply) {
    this.context = context;
    this.sessionId = sessionId;
    this.scan = scan;
    this.selector = scan.selector();
    this.onReply = onReply;
  }

  void startAfterBarrier(long barrierSnapshot) {
    awaitExpiries(barrierSnapshot, context.limitToRound(selector.passedMillis()));
  }

  void startWithoutBarrier() {
    long callMillis = selector.passedMillis();
    if (selector.mode() == Mode.EXACT) {
      readPage(selector, callMillis);
      return;
    }
    long passedMillis = callMillis > 0 ? callMillis : context.clock().estimatePassedMillis();
    if (context.clock().getRecentPassedMillis() > 0) {
      awaitExpiries(/* minSnapshot= */ 0, passedMillis);
    } else {
      readPage(selector, passedMillis);
    }
  }

  /** The readers' reports say nothing about a snapshot before them. */
  private void awaitExpiries(long minSnapshot, long passedMillis) {
    long snapshot = Math.max(minSnapshot, context.readers().getNewestSnapshot());
    long overdueMillis = ReadTime.computeOverdueMillis(passedMillis);
    if (context.readers().getDueMillisAt(snapshot) > overdueMillis
        && !context.readers().hasPinBefore(overdueMillis)) {
      readPage(selector.toAtLeast(snapshot), NO_CHECK);
      return;
    }
    context
        .ticker()
        .expireAllRecords(
            overdueMillis,
            tickSnapshot ->
                readPage(selector.toAtLeast(Math.max(snapshot, tickSnapshot)), NO_CHECK),
            refusal -> {
              if (LogTicker.isAppendRefused(refusal)) {
                readPage(selector.toAtLeast(snapshot), passedMillis);
              } else {
                onReply.accept(refusal.withPassedMillis(passedMillis));
              }
            });
  }

  private void readPage(SnapshotSelector resolved, long passedMillis) {
    long id = context.environment().createRequestId();
    var request =
        new TableScanRequest(
            id,
            scan.priority(),
            resolved,
            scan.table(),
            scan.shard(),
            scan.shardCount(),
            scan.resumeToken());
    context
        .calls()
        .startCall(
            context.readers().getShard(scan.getNextBucket()),
            id,
            new ShardTableScan(sessionId, request),
            passedMillis == NO_CHECK
                ? onReply
                : reply -> onReply.accept(checkPage(reply, passedMillis)));
  }

  private ClientMessage checkPage(ClientMessage reply, long passedMillis) {
    if (!(reply instanceof TableScanReply page)) {
      return reply;
    }
    long overdueMillis = ReadTime.computeOverdueMillis(passedMillis);
    if (page.rows().stream()
        .anyMatch(row ->
            row.expiryMillis() != Mutation.NO_EXPIRY && row.expiryMillis() <= overdueMillis)) {
      return selector.mode() == Mode.EXACT
          ? SnapshotRead.EXPIRED
          : context.ticker().getOverdueRefusal();
    }
    return new TableScanReply(
        0, page.snapshot(), page.shardCount(), page.rows(), page.resumeToken(), passedMillis);
  }
}
