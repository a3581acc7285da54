package io.sealstore.client.internal.request;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.transaction.Priority;
import java.util.function.Consumer;

/**
 * A call's wait for a stage of its caller. It is never sent, but fails like any other request at
 * its deadline and when its connection is closed.
 */
public final class StageWait extends Request {
  private final Consumer<NotAppliedException> onFailure;

  public StageWait(
      Requester requester, long deadlineNanos, Consumer<NotAppliedException> onFailure) {
    super(requester, Priority.NORMAL, deadlineNanos);
    this.onFailure = onFailure;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    throw new IllegalStateException("a wait for a stage has no message");
  }

  @Override
  protected void handleReply(ClientMessage reply) {
    throw new IllegalStateException("a wait for a stage got reply=" + reply);
  }

  @Override
  protected void handleFailure(Reason reason, String detail) {
    onFailure.accept(new NotAppliedException(reason, null, detail));
  }
}
