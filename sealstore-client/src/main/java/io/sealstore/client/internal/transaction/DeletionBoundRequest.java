package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.ReadSet;

/**
 * Asks for the latest position by validating no reads. Unlike a {@link LatestPositionRead}, which a
 * restore needs itself, that is refused during a restore (rule 12).
 */
final class DeletionBoundRequest extends SingleRequest<Position> {
  DeletionBoundRequest(Session session, TransactionOptions options) {
    super(session, options);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ValidateRequest(requestId, priority, /* snapshot= */ 0, ReadSet.EMPTY);
  }

  @Override
  protected void handleReply(ClientMessage reply) {
    long snapshot = ((ValidateReply) reply).snapshot();
    session.advanceKnownPosition(snapshot);
    result.complete(new Position(snapshot));
  }
}
