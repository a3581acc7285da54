package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.Condition;
import java.util.List;

/**
 * Selects the snapshot of an attempt that has reused {@link LastCommit} and now needs a reader. The
 * values that its function has seen must have the same versions there (rule 8).
 */
final class ReuseConfirmation extends AttemptRead<Void> {
  private final List<Condition> conditions;

  ReuseConfirmation(Attempt attempt, List<Condition> conditions) {
    super(attempt, /* isTracked= */ true);
    this.conditions = conditions;
  }

  @Override
  public void run() {
    attempt.startRead(this);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ReadRequest(
        requestId,
        priority,
        addRefusedTime(attempt.createSelector()),
        conditions.stream().map(Condition::key).toList());
  }

  @Override
  void processReply(ClientMessage message) {
    var reply = (ReadReply) message;
    for (int index = 0; index < conditions.size(); index++) {
      if (reply.values().get(index).version() != conditions.get(index).version()) {
        handleFailure(
            Reason.SNAPSHOT_TOO_OLD,
            "key=" + conditions.get(index).key() + " has changed since this client wrote it");
        return;
      }
    }
    attempt.acceptReply(this, reply.snapshot(), reply.time());
  }
}
