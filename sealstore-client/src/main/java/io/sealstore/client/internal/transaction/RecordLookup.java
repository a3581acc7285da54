package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.List;

/** Reads the value and version of one record after a barrier, outside of any transaction. */
final class RecordLookup extends SingleRequest<ReadReply> {
  private final Key key;

  RecordLookup(Session session, TransactionOptions options, long deadlineNanos, Key key) {
    super(session, options);
    setDeadlineNanos(deadlineNanos);
    this.key = key;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, session.getKnownPosition(), 0);
    return new ReadRequest(requestId, priority, selector, List.of(key));
  }

  /** The record is that of an idempotency key, which the restore may bring. */
  @Override
  protected boolean waitsForRestore() {
    return true;
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (ReadReply) message;
    if (reply.values().get(0).isOmitted()) {
      session.dispatcher.submitRequest(this);
      return;
    }
    session.advanceKnownPosition(reply.snapshot());
    result.complete(reply);
  }
}
