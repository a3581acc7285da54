package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.message.ClientMessage.FeedReply;
import java.util.function.LongFunction;

/** Looks a named feed up, or acknowledges a position. Either can be repeated. */
final class FeedRequest extends SingleRequest<StoredFeed> {
  private final LongFunction<ClientMessage> messageFactory;
  private final boolean isAcknowledgement;
  private int copyCount;

  FeedRequest(
      Session session, TransactionOptions options, LongFunction<ClientMessage> messageFactory) {
    super(session, options);
    this.messageFactory = messageFactory;
    // The caller's thread gets the exception of an invalid argument.
    this.isAcknowledgement = messageFactory.apply(0) instanceof FeedAcknowledgementRequest;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    copyCount++;
    return messageFactory.apply(requestId);
  }

  /** A copy that is unanswered, or whose refusal permits another, may have been appended. */
  @Override
  protected void handleFailure(Reason reason, String detail) {
    boolean isRefusal =
        copyCount == 1
            && !hasUnansweredCopy()
            && reason != Reason.TIMEOUT
            && reason != Reason.CLOSED;
    if (isAcknowledgement && copyCount > 0 && !isRefusal) {
      result.completeExceptionally(
          new OutcomeUnknownException(
              /* transactionId= */ "", "the acknowledgement can be repeated; " + detail));
    } else {
      super.handleFailure(reason, detail);
    }
  }

  @Override
  protected long getLogId() {
    return session.getRequiredLogId();
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (FeedReply) message;
    result.complete(new StoredFeed(reply.definition(), new Position(reply.position())));
  }
}
