package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.ClientMessage.ValidateRequest;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Keeps every attempt of a call from committing once a fence of its key has followed the call's
 * start (rule 9). The start is a barrier that runs beside the first attempt, because a snapshot
 * without one can precede the fence of a call that had already ended.
 */
final class FenceCheck {
  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private final Key recordKey;
  private final CompletableFuture<Position> start;

  /** No write of the key lies between the start and this position. */
  private long checkedPosition;

  private long logId;

  /** {@code start} completes on the environment's thread, with a position of the current log. */
  FenceCheck(
      Session session,
      TransactionOptions options,
      long deadlineNanos,
      Key recordKey,
      CompletableFuture<Position> start) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
    this.recordKey = recordKey;
    this.start = start.thenApply(this::recordStart);
  }

  /** Returns the failure of a call whose start a fence of its key has followed. */
  static NotAppliedException createRefusal() {
    return new NotAppliedException(
        Reason.ALREADY_REFUSED,
        null,
        "since this call began, another call with the idempotency key was refused");
  }

  /** Returns the failure of a call whose start precedes the writes that the readers know. */
  private static NotAppliedException createHistoryFailure() {
    return new NotAppliedException(
        Reason.SNAPSHOT_TOO_OLD,
        null,
        "the writes of the idempotency key since the call began are no longer known");
  }

  boolean hasStart() {
    return start.isDone();
  }

  /** Passes the start, or a later position through which the key is unwritten. */
  void awaitStart(LongConsumer onStart, Consumer<RuntimeException> onFailure) {
    awaitResult(start, position -> onStart.accept(checkedPosition), onFailure);
  }

  /** Runs {@code onUnwritten} if no write of the key lies between the start and the snapshot. */
  void checkSnapshot(long snapshot, Runnable onUnwritten, Consumer<RuntimeException> onFailure) {
    awaitStart(
        startPosition -> {
          if (snapshot <= checkedPosition) {
            onUnwritten.run();
          } else {
            validateKey(position -> onUnwritten.run(), onFailure);
          }
        },
        onFailure);
  }

  /** Passes the end of the log, if the key is unwritten since the start, which must be known. */
  void validateKey(LongConsumer onUnwritten, Consumer<RuntimeException> onFailure) {
    awaitResult(
        new KeyValidation().startRequest(),
        position -> onUnwritten.accept(position.value()),
        onFailure);
  }

  private Position recordStart(Position position) {
    checkedPosition = position.value();
    logId = session.environment.getLogId();
    return position;
  }

  private static void awaitResult(
      CompletableFuture<Position> result,
      Consumer<Position> onResult,
      Consumer<RuntimeException> onFailure) {
    var unused =
        result.handle((position, error) -> {
          if (Failures.unwrapError(error) instanceof RuntimeException failure) {
            onFailure.accept(failure);
          } else {
            onResult.accept(position);
          }
          return null;
        });
  }

  /** Raises {@link #checkedPosition} to the end of the log. */
  private final class KeyValidation extends SingleRequest<Position> {
    KeyValidation() {
      super(FenceCheck.this.session, options);
      setDeadlineNanos(deadlineNanos);
    }

    @Override
    protected ClientMessage createMessage(long requestId) {
      var reads = new ReadSet(new long[] {recordKey.getHash()}, List.of());
      return new ValidateRequest(requestId, priority, checkedPosition, reads);
    }

    @Override
    protected long getLogId() {
      return logId;
    }

    @Override
    protected void handleReply(ClientMessage message) {
      var reply = (ValidateReply) message;
      Verdict verdict = reply.outcome().verdict();
      if (verdict == Verdict.COMMITTED) {
        checkedPosition = reply.snapshot();
        result.complete(new Position(checkedPosition));
      } else {
        result.completeExceptionally(
            verdict == Verdict.CONFLICT
                ? new KeyWrittenException(checkedPosition, reply.outcome().position())
                : createHistoryFailure());
      }
    }
  }
}
