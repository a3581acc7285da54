package io.sealstore.http.monitoring;

import io.sealstore.http.server.Request;
import io.sealstore.http.server.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves a JSON document to any number of open pages at the cost of one fetch per interval. */
final class CachedDocument implements Function<Request, CompletionStage<Response>> {
  private final Duration maxAge;
  private final Supplier<CompletableFuture<?>> source;
  private @Nullable CompletableFuture<Response> response;
  private long fetchStartNanos;

  CachedDocument(Duration maxAge, Supplier<CompletableFuture<?>> source) {
    this.maxAge = maxAge;
    this.source = source;
  }

  @Override
  public CompletionStage<Response> apply(Request request) {
    long nowNanos = System.nanoTime();
    if (response == null || (response.isDone() && nowNanos - fetchStartNanos > maxAge.toNanos())) {
      fetchStartNanos = nowNanos;
      response = source.get().thenApply(document -> Response.ofJson(200, document));
    }
    return response;
  }
}
