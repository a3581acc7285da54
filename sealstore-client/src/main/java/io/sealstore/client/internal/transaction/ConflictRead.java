package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import java.util.List;

/** Adds keys to the read set. Its request has no keys, and only selects the snapshot. */
final class ConflictRead extends AttemptRead<Boolean> {
  private final List<Key> keys;

  ConflictRead(Attempt attempt, List<Key> keys) {
    super(attempt, /* isTracked= */ true);
    this.keys = keys;
  }

  @Override
  public void run() {
    attempt.startRead(this);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ReadRequest(requestId, priority, attempt.createSelector(), List.of());
  }

  @Override
  void processReply(ClientMessage message) {
    if (attempt.acceptReply(this, ((ReadReply) message).snapshot())) {
      keys.forEach(attempt.reads::addKey);
      result.complete(true);
    }
  }
}
