package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;

/** Checks after a barrier that the reads of an attempt are still current. */
final class Validation extends Request {

  /** Receives exactly one call. */
  interface Listener {
    void handleValidation(long barrierSnapshot, Outcome outcome);

    void handleFailure(RuntimeException failure);
  }

  private final Attempt attempt;
  private final ReadSet reads;
  private final Listener listener;

  Validation(Attempt attempt, ReadSet reads, Listener listener) {
    super(
        attempt.transaction.getSession(),
        attempt.transaction.getOptions(),
        attempt.transaction.getDeadlineNanos());
    this.attempt = attempt;
    this.reads = reads;
    this.listener = listener;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ValidateRequest(requestId, priority, attempt.getSnapshot(), reads);
  }

  @Override
  protected long prefetchState() {
    return attempt.transaction.prefetchState();
  }

  @Override
  protected long getLogId() {
    return attempt.getLogId();
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (ValidateReply) message;
    listener.handleValidation(reply.snapshot(), reply.outcome());
  }

  @Override
  protected boolean acceptsReplyToEarlierCopy() {
    return true;
  }

  @Override
  protected void handleFailure(Reason reason, String detail) {
    listener.handleFailure(new NotAppliedException(reason, null, detail));
  }
}
