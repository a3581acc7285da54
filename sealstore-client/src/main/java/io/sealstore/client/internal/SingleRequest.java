package io.sealstore.client.internal;

import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import java.util.concurrent.CompletableFuture;

/** A read whose one reply completes a future. */
abstract class SingleRequest<T> extends Request {
  final CompletableFuture<T> result = new CompletableFuture<>();

  SingleRequest(Session session, TransactionOptions options) {
    super(session, options.priority(), session.computeDeadlineNanos(options));
  }

  CompletableFuture<T> startRequest() {
    session.core.dispatchTask(() -> session.core.dispatcher.submitRequest(this), result);
    return result;
  }

  @Override
  void handleFailure(Reason reason, String detail) {
    result.completeExceptionally(new NotAppliedException(reason, null, detail));
  }
}
