package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.List;

/**
 * Selects the snapshot of an attempt that has reused {@link LastCommit} and now needs a reader. The
 * values that its function has seen must have the same versions there (rule 8).
 */
final class ReuseConfirmation extends AttemptRead<Void> {
  private final List<Key> keys;
  private final List<VersionedValue> values;

  ReuseConfirmation(Attempt attempt, List<Key> keys, List<VersionedValue> values) {
    super(attempt, /* isTracked= */ true);
    this.keys = keys;
    this.values = values;
  }

  @Override
  public void run() {
    attempt.startRead(this);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ReadRequest(requestId, priority, addRefusedTime(attempt.createSelector()), keys);
  }

  @Override
  void processReply(ClientMessage message) {
    var reply = (ReadReply) message;
    for (int index = 0; index < keys.size(); index++) {
      if (reply.values().get(index).version() != values.get(index).version()) {
        handleFailure(
            Reason.SNAPSHOT_TOO_OLD,
            "key=" + keys.get(index) + " has changed since this client wrote it");
        return;
      }
    }
    attempt.acceptReply(this, reply.snapshot(), reply.time());
  }
}
