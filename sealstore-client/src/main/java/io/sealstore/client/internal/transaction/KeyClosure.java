package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply;
import io.sealstore.protocol.message.ClientMessage.CloseKeyReply.Status;
import io.sealstore.protocol.message.ClientMessage.CloseKeyRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.RequestKey;
import io.sealstore.protocol.transaction.Validity;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link CloseKeyRequest} until the log has decided it. A failure is a {@link
 * NotAppliedException}, although the key may have been closed.
 *
 * <p>The first call of a key with a lifetime has no limit, so it can still commit when its repeats
 * no longer can. Such a request is forgotten only after a fence without a limit. A call that had no
 * id gets its origin position only when it arrives, so for such calls that fence is stored.
 */
final class KeyClosure extends Request {
  private final Session session;
  private final RequestKey key;
  private final byte[] refusal;
  private final boolean mayHaveCallWithoutId;
  private final Consumer<CloseKeyReply> onDecision;
  private final Consumer<NotAppliedException> onFailure;

  /** The decision, while the fence without a limit is being sent. */
  private @Nullable CloseKeyReply forgottenReply;

  /** Writes a fence if {@code refusal} is null. */
  KeyClosure(
      Session session,
      Priority priority,
      long deadlineNanos,
      RequestKey key,
      @Nullable IdempotencyRecord refusal,
      boolean mayHaveCallWithoutId,
      Consumer<CloseKeyReply> onDecision,
      Consumer<NotAppliedException> onFailure) {
    super(session, priority, deadlineNanos);
    this.session = session;
    this.key = key;
    this.refusal = refusal == null ? new byte[0] : refusal.encodeValue();
    this.mayHaveCallWithoutId = mayHaveCallWithoutId;
    this.onDecision = onDecision;
    this.onFailure = onFailure;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {

    if (forgottenReply == null) {
      return new CloseKeyRequest(requestId, priority, key, refusal);
    }
    long lifetimeMillis =
        Math.max(key.lifetimeMillis(), TransactionOptions.IDEMPOTENCY_KEY_RETENTION.toMillis());
    var unlimitedKey =
        new RequestKey(key.name(), lifetimeMillis, Validity.NEVER, /* firstCallPosition= */ 0);
    byte[] value = mayHaveCallWithoutId ? IdempotencyRecord.encodeFence() : new byte[0];
    return new CloseKeyRequest(requestId, priority, unlimitedKey, value);
  }

  /** The restore may bring the key's outcome. */
  @Override
  protected boolean waitsForRestore() {
    return true;
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (CloseKeyReply) message;

    if (reply.status() == Status.UNDECIDED) {
      session.dispatcher.resendAfterBackoff(this);
    } else if (reply.status() == Status.FORGOTTEN && key.hasLifetime()) {
      forgottenReply = reply;
      session.dispatcher.submitRequest(this);
    } else {
      session.advanceKnownPosition(reply.position());
      onDecision.accept(forgottenReply == null ? reply : forgottenReply);
    }
  }

  @Override
  protected void handleFailure(Reason reason, String detail) {

    onFailure.accept(new NotAppliedException(reason, null, detail));
  }
}
