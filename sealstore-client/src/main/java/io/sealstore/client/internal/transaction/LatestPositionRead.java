package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.List;

/** Asks for a snapshot that includes every commit acknowledged so far (rule 7). */
final class LatestPositionRead extends SingleRequest<Position> {
  private final long minimumPosition;
  private final long callerPosition;

  LatestPositionRead(Session session, TransactionOptions options) {
    this(session, options, session.computeDeadlineNanos(options), 0);
  }

  LatestPositionRead(
      Session session, TransactionOptions options, long deadlineNanos, long minimumPosition) {
    super(session, options);
    setDeadlineNanos(deadlineNanos);
    this.callerPosition = options.minimumPosition().value();
    this.minimumPosition = Math.max(minimumPosition, callerPosition);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    var selector =
        new SnapshotSelector(SnapshotSelector.Mode.FRESH, minimumPosition, 0, callerPosition);
    return new ReadRequest(requestId, priority, selector, List.of());
  }

  @Override
  protected void handleReply(ClientMessage reply) {
    long snapshot = ((ReadReply) reply).snapshot();
    session.advanceKnownPosition(snapshot);
    result.complete(new Position(snapshot));
  }
}
