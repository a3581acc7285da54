package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.message.ClientMessage;
import java.util.concurrent.CompletableFuture;

/**
 * A read at an attempt's snapshot. The caller's thread constructs it, which captures the attempt's
 * own writes at the time of the call, and the environment's thread runs it.
 */
abstract class AttemptRead<T> extends Request implements Runnable {
  final Attempt attempt;
  final CompletableFuture<T> result = new CompletableFuture<>();

  /** Whether the read enters the read set. */
  final boolean isTracked;

  AttemptRead(Attempt attempt, boolean isTracked) {
    super(
        attempt.transaction.getSession(),
        attempt.transaction.getOptions(),
        attempt.transaction.getDeadlineNanos());
    this.attempt = attempt;
    this.isTracked = isTracked;
  }

  final CompletableFuture<T> startRead() {
    attempt.transaction.getSession().dispatcher.dispatchTask(() -> attempt.runRead(this), result);
    return result;
  }

  @Override
  protected final boolean acceptsReplyToEarlierCopy() {
    return true;
  }

  /** The reads that dependent stages start are sent together. */
  @Override
  protected final void handleReply(ClientMessage reply) {
    attempt.holdReads();
    try {
      processReply(reply);
    } finally {
      attempt.releaseReads();
    }
    attempt.transaction.limitStageWait();
  }

  @Override
  protected final long prefetchReferents() {
    return super.prefetchReferents() + attempt.getSnapshot() + (result.isDone() ? 1 : 0);
  }

  @Override
  protected long prefetchState() {
    return attempt.prefetchState() + result.getNumberOfDependents();
  }

  abstract void processReply(ClientMessage reply);

  @Override
  protected final long getLogId() {
    return attempt.getLogId();
  }

  @Override
  protected final void handleFailure(Reason reason, String detail) {
    attempt.failRead(this, new NotAppliedException(reason, null, detail));
    attempt.transaction.limitStageWait();
  }
}
