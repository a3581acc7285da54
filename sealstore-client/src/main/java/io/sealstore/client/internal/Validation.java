package io.sealstore.client.internal;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;

/** Checks after a barrier that the reads of an attempt without writes are still current. */
final class Validation extends Request {
  private final Attempt attempt;

  Validation(Attempt attempt) {
    super(attempt.runner.session, attempt.runner.options.priority(), attempt.runner.deadlineNanos);
    this.attempt = attempt;
  }

  @Override
  ClientMessage createMessage(long requestId) {
    return new ValidateRequest(
        requestId, priority, attempt.getSnapshot(), attempt.reads.createReadSet());
  }

  @Override
  void handleReply(ClientMessage message) {
    var reply = (ValidateReply) message;
    attempt.runner.handleValidation(reply.snapshot(), reply.outcome());
  }

  @Override
  void handleFailure(Reason reason, String detail) {
    attempt.runner.handleFailure(new NotAppliedException(reason, null, detail));
  }
}
