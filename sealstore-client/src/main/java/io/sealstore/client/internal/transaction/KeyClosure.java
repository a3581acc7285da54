package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.RequestKey;
import io.sealstore.protocol.transaction.TransactionId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link CloseKeyRequest} until the log has decided it. A failure is a {@link
 * NotAppliedException}, although the key may have been closed.
 */
final class KeyClosure extends Request {
  private final Session session;
  private final RequestKey key;
  private final byte[] refusal;
  private final Consumer<CloseKeyReply> onDecision;
  private final Consumer<NotAppliedException> onFailure;
  private @Nullable TransactionId id;

  /** Writes a fence if {@code refusal} is null. */
  KeyClosure(
      Session session,
      Priority priority,
      long deadlineNanos,
      RequestKey key,
      @Nullable IdempotencyRecord refusal,
      Consumer<CloseKeyReply> onDecision,
      Consumer<NotAppliedException> onFailure) {
    super(session, priority, deadlineNanos);
    this.session = session;
    this.key = key;
    this.refusal = refusal == null ? new byte[0] : refusal.encodeValue();
    this.onDecision = onDecision;
    this.onFailure = onFailure;
  }

  /** Each copy can append a different record, so none may get the verdict of another. */
  @Override
  protected ClientMessage createMessage(long requestId) {
    releaseSlot();
    id = session.acquireTransactionId();
    return new CloseKeyRequest(requestId, priority, id, key, refusal);
  }

  /** The restore may bring the key's outcome. */
  @Override
  protected boolean waitsForRestore() {
    return true;
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (CloseKeyReply) message;
    releaseSlot();
    if (reply.status() == Status.UNDECIDED) {
      session.dispatcher.resendAfterBackoff(this);
    } else {
      session.advanceKnownPosition(reply.position());
      onDecision.accept(reply);
    }
  }

  @Override
  protected void handleFailure(Reason reason, String detail) {
    releaseSlot();
    onFailure.accept(new NotAppliedException(reason, null, detail));
  }

  private void releaseSlot() {
    if (id != null) {
      session.releaseSlot(id.slot());
      id = null;
    }
  }
}
