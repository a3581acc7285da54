package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.FeedReply;
import java.util.function.LongFunction;

/** Looks a named feed up, or acknowledges a position. Either can be repeated. */
final class FeedRequest extends SingleRequest<StoredFeed> {
  private final LongFunction<ClientMessage> messageFactory;

  FeedRequest(
      Session session, TransactionOptions options, LongFunction<ClientMessage> messageFactory) {
    super(session, options);
    this.messageFactory = messageFactory;
    // The caller's thread gets the exception of an invalid argument.
    var unused = messageFactory.apply(0);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return messageFactory.apply(requestId);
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
