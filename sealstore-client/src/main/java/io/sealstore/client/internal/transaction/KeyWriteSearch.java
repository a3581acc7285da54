package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.KeyRemovals;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Ends a call whose key was written since its start (rule 9). It returns a commit that the
 * snapshots around those writes show, and a refusal only with proof that all were fences.
 */
final class KeyWriteSearch {
  /** The steps of the call itself. */
  interface Steps {
    Key getRecordKey();

    /** Reads the key's record at a past snapshot. */
    void readRecord(
        SnapshotSelector pastSelector, Consumer<ReadReply> onReply, Consumer<Throwable> onFailure);

    /** Ends the call with {@code record}, an outcome that the key had during the call. */
    void acceptPastOutcome(VersionedValue record);

    /** Passes the position of a fence, unless the key has an outcome or its request has ended. */
    void fenceKey(LongConsumer onClosed);

    /** Ends a call whose key is closed, and had no outcome since the call's start. */
    void reportFence();

    void reportUnknownWrite();
  }

  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private final Steps call;
  private final long startPosition;
  private final long lastOffset;
  private final long logId;
  private final Consumer<Throwable> onFailure;

  /** That of the call's own fence, which follows {@link #lastOffset}. */
  private long fenceOffset;

  /** The gateways of such a reader's version may leave no marker, so the search must go on. */
  private boolean hasEarlierReader;

  KeyWriteSearch(
      Session session,
      TransactionOptions options,
      long deadlineNanos,
      Steps call,
      KeyWrittenException write,
      Consumer<Throwable> onFailure) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
    this.call = call;
    this.startPosition = write.startPosition;
    this.lastOffset = Position.getOffset(write.position);
    this.logId = session.environment.getLogId();
    this.onFailure = onFailure;
  }

  void startSearch() {
    examineWrite(
        lastOffset,
        () ->
            call.fenceKey(position -> {
              fenceOffset = Position.getOffset(position);
              examineWritesAfter(Position.getOffset(startPosition));
            }),
        () -> call.fenceKey(position -> checkRemovals()));
  }

  /** A fence can follow a commit. A reader of an earlier version names the own fence. */
  private void examineWritesAfter(long offset) {
    readRecord(
        hasEarlierReader
            ? RecordLookup.preferNextWrite(offset, fenceOffset)
            : RecordLookup.selectNextWrite(offset, fenceOffset),
        reply -> {
          long nextOffset = Position.getOffset(reply.snapshot());
          if (nextOffset >= fenceOffset && !hasEarlierReader) {
            hasEarlierReader = true;
            examineWritesAfter(offset);
          } else if (nextOffset == offset) {
            examineWritesAfter(offset); // The reader has not applied a later entry yet.
          } else if (nextOffset >= fenceOffset || nextOffset > lastOffset) {
            checkRemovals();
          } else if (nextOffset == lastOffset) {
            call.reportFence();
          } else {
            examineWrite(nextOffset, () -> examineWritesAfter(nextOffset), this::checkRemovals);
          }
        },
        this::checkRemovals);
  }

  /** An expired commit is the write itself, and a deleted one directly precedes it. */
  private void examineWrite(long offset, Runnable onFence, Runnable onUnknown) {
    lookUpOutcome(
        offset,
        record -> {
          if (!record.isPresent() && record.expiryMillis() != Mutation.NO_EXPIRY) {
            onUnknown.run(); // A put that had expired at its own position.
          } else {
            lookUpOutcome(offset - 1, previous -> onFence.run(), onUnknown);
          }
        },
        onUnknown);
  }

  /** Ends the call with the outcome that the key had after the entry at {@code offset}. */
  private void lookUpOutcome(long offset, Consumer<VersionedValue> onUnused, Runnable onDiscarded) {
    readRecord(
        RecordLookup.selectEntry(offset),
        reply -> {
          VersionedValue record = reply.values().get(0);
          if (IdempotencyRecord.isOutcome(record)) {
            call.acceptPastOutcome(record);
          } else {
            onUnused.accept(record);
          }
        },
        onDiscarded);
  }

  private void readRecord(
      SnapshotSelector selector, Consumer<ReadReply> onReply, Runnable onDiscarded) {
    call.readRecord(
        selector,
        onReply,
        failure -> {
          if (failure instanceof NotAppliedException refusal
              && refusal.getReason() == Reason.SNAPSHOT_TOO_OLD) {
            onDiscarded.run();
          } else {
            onFailure.accept(failure);
          }
        });
  }

  /** The own fence found no outcome, so one since the start would have been removed. */
  private void checkRemovals() {
    var unused =
        new RemovalCheck()
            .startRequest()
            .handle((hasNoRemoval, failure) -> {
              if (failure != null) {
                onFailure.accept(failure);
              } else if (hasNoRemoval) {
                call.reportFence();
              } else {
                call.reportUnknownWrite();
              }
              return null;
            });
  }

  private final class RemovalCheck extends SingleRequest<Boolean> {
    RemovalCheck() {
      super(KeyWriteSearch.this.session, options);
      setDeadlineNanos(deadlineNanos);
    }

    @Override
    protected ClientMessage createMessage(long requestId) {
      return new ValidateRequest(
          requestId, priority, startPosition, KeyRemovals.createCheck(call.getRecordKey()));
    }

    @Override
    protected long getLogId() {
      return logId;
    }

    @Override
    protected void handleReply(ClientMessage message) {
      var reply = (ValidateReply) message;
      result.complete(reply.coversRemovals() && reply.outcome().verdict() == Verdict.COMMITTED);
    }
  }
}
