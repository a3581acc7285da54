package io.sealstore.client.internal.transaction;

import io.sealstore.ChangeFilter;
import io.sealstore.Position;
import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.transaction.ChangeRow;
import io.sealstore.protocol.transaction.Mutation;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads one page of the change feed. Every copy of the request starts at the same position. */
final class ChangeRead extends SingleRequest<ChangePage> {
  private static final byte[] NO_VALUE = {};

  private final ChangeRequest template;

  ChangeRead(
      Session session,
      TransactionOptions options,
      Position after,
      Position through,
      ChangeFilter filter) {
    super(session, options);
    this.template =
        new ChangeRequest(
            0,
            priority,
            after.value(),
            through.getOffset(),
            filter.tables(),
            filter.partitionPrefix());
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ChangeRequest(
        requestId,
        priority,
        template.afterPosition(),
        template.lastOffset(),
        template.tables(),
        template.partitionPrefix());
  }

  @Override
  protected boolean needsEveryStripe() {
    return true;
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (ChangeReply) message;
    List<CommittedTransaction> transactions = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < reply.rows().size(); index++) {
      ChangeRow row = reply.rows().get(index);
      changes.add(toChange(row));
      if (index + 1 == reply.rows().size()
          || reply.rows().get(index + 1).position() != row.position()) {
        long timeMillis = reply.commitTimesMillis()[transactions.size()];
        transactions.add(
            new CommittedTransaction(
                new Position(row.position()), List.copyOf(changes), toInstant(timeMillis)));
        changes.clear();
      }
    }
    session.advanceKnownPosition(Position.getSnapshotAt(Position.getOffset(reply.position())));
    result.complete(
        new ChangePage(
            transactions,
            new Position(reply.position()),
            new Position(reply.latestPosition()),
            session.environment.getLogId(),
            toInstant(reply.logTimeMillis())));
  }

  private static Change toChange(ChangeRow row) {
    if (row.key().isCounter()) {
      long value = ByteBuffer.wrap(row.value()).getLong();
      return new Change(Change.Kind.COUNTER, row.key().toCounterName(), NO_VALUE, value);
    }
    return new Change(
        row.isDelete() ? Change.Kind.DELETE : Change.Kind.PUT,
        row.key(),
        row.value(),
        0,
        Mutation.toExpiryTime(row.expiryMillis()),
        row.isExpired());
  }

  private static Optional<Instant> toInstant(long timeMillis) {
    return timeMillis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(timeMillis));
  }
}
