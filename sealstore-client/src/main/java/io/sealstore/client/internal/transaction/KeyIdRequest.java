package io.sealstore.client.internal.transaction;

import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.List;

/** Creates a {@link KeyId} for a caller that tracks its own repeats. */
final class KeyIdRequest extends SingleRequest<String> {
  private final KeyId unlimitedId;

  KeyIdRequest(Session session, TransactionOptions options) {
    super(session, options);
    if (options.idempotencyKey() == null) {
      throw new IllegalArgumentException("createKeyId needs options with an idempotency key");
    }
    this.unlimitedId = KeyId.ofKey(options.idempotencyKey(), LogIds.NONE);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    return new ReadRequest(requestId, priority, selector, List.of());
  }

  @Override
  protected void handleReply(ClientMessage message) {
    RecentPosition.PassedTime start = session.recordBarrier((ReadReply) message);
    result.complete(unlimitedId.limitRepeats(start, session.environment.getLogId()).formatId());
  }
}
