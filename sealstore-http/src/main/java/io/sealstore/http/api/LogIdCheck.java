package io.sealstore.http.api;

import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.http.api.Bodies.Options;
import io.sealstore.http.server.HttpFailure;
import io.sealstore.protocol.log.LogIds;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks {@code options.logId} for the routes that {@link Options#bindClient} does not cover,
 * because they may neither read a record nor commit.
 */
final class LogIdCheck {
  /** The fields of a request that decide how another log refuses it. */
  interface CheckedRequest {
    @Nullable Options options();

    default @Nullable String idempotencyKey() {
      return null;
    }
  }

  private final Supplier<AsyncSealstoreClient> client;

  LogIdCheck(Supplier<AsyncSealstoreClient> client) {
    this.client = client;
  }

  /** Returns a handler that calls {@code handler} unless the request names another log. */
  <T extends CheckedRequest, R> Function<T, CompletionStage<?>> guardHandler(
      Function<T, CompletionStage<R>> handler) {
    return request -> {
      Options options = request.options();
      Long logId = options == null ? null : options.logId();
      if (logId == null) {
        return handler.apply(request);
      }
      // The client's log id is that of its last reply, which may be outdated.
      AsyncSealstoreClient current = client.get();
      return current
          .fetchLatestPosition(
              Options.toTransactionOptions(options).withMinimumPosition(new Position(0)))
          .thenCompose(_ -> {
            if (LogIds.conflictsWithStoredId(logId, current.getLogId())) {
              String detail = "logId=" + logId + " is not that of the cluster";
              throw request.idempotencyKey() == null
                  ? new IllegalArgumentException(detail)
                  : HttpFailure.ofForgottenOutcome(detail);
            }
            return handler.apply(request);
          });
    };
  }
}
