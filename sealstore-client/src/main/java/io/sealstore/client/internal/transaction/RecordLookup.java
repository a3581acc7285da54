package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the value and version of one record, outside of any transaction. */
final class RecordLookup extends SingleRequest<ReadReply> {
  /** With this passed time, a past snapshot returns a record that has expired since. */
  private static final long PAST_MILLIS = 1;

  private final Key key;

  /** Selects a past snapshot, or is null for one after a barrier. */
  private final @Nullable SnapshotSelector pastSelector;

  RecordLookup(
      Session session,
      TransactionOptions options,
      long deadlineNanos,
      Key key,
      @Nullable SnapshotSelector pastSelector) {
    super(session, options);
    setDeadlineNanos(deadlineNanos);
    this.key = key;
    this.pastSelector = pastSelector;
  }

  /** Selects the snapshot after the entry at {@code offset}. */
  static SnapshotSelector selectEntry(long offset) {
    return SnapshotSelector.ofExact(Position.getSnapshotAt(offset))
        .withAttempt(PAST_MILLIS, Contention.NO_RESERVATION);
  }

  /**
   * Prefers the snapshot of the key's first write after the entry at {@code offset}. A reader of an
   * earlier version uses that of {@code endOffset}.
   */
  static SnapshotSelector selectNextWrite(long offset, long endOffset) {
    return new SnapshotSelector(
        SnapshotSelector.Mode.EXACT,
        Position.getSnapshotAt(endOffset),
        /* preferredPosition= */ 0,
        /* callerPosition= */ 0,
        PAST_MILLIS,
        Contention.NO_RESERVATION,
        /* changedSince= */ Position.getSnapshotAt(offset),
        /* coversAllRecords= */ false);
  }

  /**
   * As {@link #selectNextWrite} for such a reader, which uses its newest snapshot if it cannot
   * tell.
   */
  static SnapshotSelector preferNextWrite(long offset, long endOffset) {
    long snapshot = Position.getSnapshotAt(offset);
    return new SnapshotSelector(
        SnapshotSelector.Mode.AT_LEAST,
        snapshot,
        /* preferredPosition= */ Position.getSnapshotAt(endOffset),
        /* callerPosition= */ 0,
        PAST_MILLIS,
        Contention.NO_RESERVATION,
        /* changedSince= */ snapshot,
        /* coversAllRecords= */ false);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    var selector =
        pastSelector == null
            ? new SnapshotSelector(SnapshotSelector.Mode.FRESH, session.getKnownPosition(), 0)
            : pastSelector;
    return new ReadRequest(requestId, priority, selector, List.of(key));
  }

  /** The record is that of an idempotency key, which the restore may bring. */
  @Override
  protected boolean waitsForRestore() {
    return true;
  }

  @Override
  protected void handleReply(ClientMessage message) {
    var reply = (ReadReply) message;
    if (reply.values().get(0).isOmitted()) {
      session.dispatcher.submitRequest(this);
      return;
    }
    session.advanceKnownPosition(reply.snapshot());
    result.complete(reply);
  }
}
