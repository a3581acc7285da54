package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.SnapshotClient.Result;
import io.sealstore.client.SnapshotClient.Snapshot;
import io.sealstore.client.SnapshotClient.TableCursor;
import io.sealstore.client.SnapshotClient.TablePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mutation;
import java.util.List;
import java.util.Optional;

/** Reads one page of a table scan that visits the shards in order. */
final class TablePageRead extends SingleRequest<Result<TablePage>> {
  private final SnapshotPolicy policy;
  private final String table;
  private final TableCursor cursor;

  TablePageRead(
      Session session,
      TransactionOptions options,
      SnapshotPolicy policy,
      String table,
      TableCursor cursor) {
    super(session, options);
    this.policy = policy;
    this.table = table;
    this.cursor = cursor;
    policy.avoidValidation();
    // The message checks the cursor. In the dispatcher, its exception would end the connection.
    var unused = createMessage(/* requestId= */ 0);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new TableScanRequest(
        requestId,
        priority,
        addRefusedTime(
            policy
                .createSelector()
                .withAttempt(policy.getPassedMillis(), Contention.NO_RESERVATION)),
        table,
        cursor.shard(),
        cursor.shardCount(),
        cursor.resumeToken());
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (TableScanReply) message;
    policy.acceptSnapshot(reply.snapshot(), /* replyPassedMillis= */ 0);
    List<VersionedRecord> records =
        reply.rows().stream()
            .map(row ->
                new VersionedRecord(
                    row.key(),
                    row.value(),
                    row.version(),
                    Mutation.toExpiryTime(row.expiryMillis())))
            .toList();
    long logId = session.environment.getLogId();
    var position = new Position(reply.snapshot());
    result.complete(
        new Result<>(
            new TablePage(records, findNextCursor(reply)),
            reply.passedMillis() == 0
                ? Snapshot.ofHistory(logId, position)
                : new Snapshot(logId, position, reply.passedMillis())));
  }

  @Override
  protected boolean waitsForRateQuota() {
    return cursor.shardCount() != 0;
  }

  private Optional<TableCursor> findNextCursor(TableScanReply reply) {
    int shard = cursor.shard() + (reply.resumeToken().length == 0 ? 1 : 0);
    int shardCount = cursor.shardCount() == 0 ? reply.shardCount() : cursor.shardCount();
    return shard < shardCount
        ? Optional.of(new TableCursor(shard, shardCount, reply.resumeToken()))
        : Optional.empty();
  }
}
