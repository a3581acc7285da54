package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.List;

/** Reads the value and version of one record, outside of any transaction. */
final class RecordLookup extends SingleRequest<ReadReply> {
  private final Key key;

  /** The snapshot to read, or {@link RecentPosition#NO_POSITION} for one after a barrier. */
  private final long snapshot;

  RecordLookup(
      Session session, TransactionOptions options, long deadlineNanos, Key key, long snapshot) {
    super(session, options);
    setDeadlineNanos(deadlineNanos);
    this.key = key;
    this.snapshot = snapshot;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    // With passedMillis=1, a past snapshot returns a record that has expired since.
    var selector =
        snapshot == RecentPosition.NO_POSITION
            ? new SnapshotSelector(SnapshotSelector.Mode.FRESH, session.getKnownPosition(), 0)
            : SnapshotSelector.ofExact(snapshot)
                .withAttempt(/* newPassedMillis= */ 1, Contention.NO_RESERVATION);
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
