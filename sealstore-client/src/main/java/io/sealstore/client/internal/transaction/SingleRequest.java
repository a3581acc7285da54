package io.sealstore.client.internal.transaction;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.request.Request;
import java.util.concurrent.CompletableFuture;

/** A read whose one reply completes a future. */
abstract class SingleRequest<T> extends Request {
  final Session session;
  final CompletableFuture<T> result = new CompletableFuture<>();

  SingleRequest(Session session, TransactionOptions options) {
    super(session, options, session.computeDeadlineNanos(options));
    this.session = session;
  }

  CompletableFuture<T> startRequest() {
    session.dispatcher.dispatchRequest(this);
    return result;
  }

  @Override
  protected boolean acceptsReplyToEarlierCopy() {
    return true;
  }

  @Override
  protected void handleFailure(Reason reason, String detail) {
    result.completeExceptionally(new NotAppliedException(reason, null, detail));
  }
}
