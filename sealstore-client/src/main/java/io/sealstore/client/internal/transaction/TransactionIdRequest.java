package io.sealstore.client.internal.transaction;

import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.List;

/**
 * Creates an id and an origin position (rule 9) that belong to no session. The origin follows a
 * barrier, so only a later fence of an idempotency key lies above it.
 */
final class TransactionIdRequest extends SingleRequest<String> {
  TransactionIdRequest(Session session, TransactionOptions options) {
    super(session, options);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    return new ReadRequest(requestId, priority, selector, List.of());
  }

  @Override
  protected void handleReply(ClientMessage reply) {
    session.recordBarrier((ReadReply) reply);
    result.complete(
        createId(session, ((ReadReply) reply).snapshot(), session.environment.getLogId()));
  }

  static String createId(Session session, long originPosition, long logId) {
    long clientId = session.environment.getRandom().nextLong();
    var id = new TransactionId(clientId, TransactionId.SINGLE_USE_SLOT, /* sequence= */ 0);
    return PrintableIds.formatId(TransactionRecord.ofCancellation(id, originPosition), logId);
  }
}
