package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;

/** Adds keys to the read set. It reads their records only for the expiry times. */
final class ConflictRead extends AttemptRead<Boolean> {
  private List<Key> unreadKeys;

  ConflictRead(Attempt attempt, List<Key> keys) {
    super(attempt, /* isTracked= */ true);
    this.unreadKeys = keys;
  }

  @Override
  public void run() {
    attempt.startRead(this);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    int keyCount = Math.min(unreadKeys.size(), KeyRead.MAX_KEYS_PER_REQUEST);
    return new ReadRequest(
        requestId,
        priority,
        addRefusedTime(attempt.createSelector()),
        unreadKeys.subList(0, keyCount));
  }

  @Override
  void processReply(ClientMessage message) {
    var reply = (ReadReply) message;
    if (!attempt.acceptReply(this, reply.snapshot(), reply.time())) {
      return;
    }
    List<Key> remainingKeys =
        new ArrayList<>(unreadKeys.subList(reply.values().size(), unreadKeys.size()));
    for (int index = 0; index < reply.values().size(); index++) {
      VersionedValue value = reply.values().get(index);
      if (value.isOmitted()) {
        remainingKeys.add(unreadKeys.get(index));
      } else {
        attempt.reads.addKey(unreadKeys.get(index));
      }
      if (value.isPresent()) {
        attempt.reads.addExpiry(
            unreadKeys.get(index), value.expiryMillis(), reply.time(), isTracked);
      }
    }
    unreadKeys = remainingKeys;
    if (unreadKeys.isEmpty()) {
      result.complete(true);
    } else {
      run();
    }
  }
}
