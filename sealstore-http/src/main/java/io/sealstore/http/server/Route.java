package io.sealstore.http.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpMethod;
import io.sealstore.http.json.Json;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/**
 * The only method of one path.
 *
 * @param access what a client certificate must grant
 * @param handler runs on the listener's event loop, and its stage must complete in bounded time
 */
public record Route(
    HttpMethod method,
    String path,
    Access access,
    Kind kind,
    Function<Request, CompletionStage<Response>> handler) {
  /** Each kind has limits of its own, so that it cannot lock out another. */
  public enum Kind {
    REQUEST,
    /** A request whose response can have the name or keys of any table. */
    ALL_TABLES,
    /** Its response continues until the connection closes. */
    STREAM,
    /** Monitors the node, so it is served when the other kinds have reached their limits. */
    PROBE
  }

  /** Returns whether a request can change the store. */
  boolean canWrite() {
    return access.includes(Access.READ_WRITE);
  }

  public Route withKind(Kind newKind) {
    return new Route(method, path, access, newKind, handler);
  }

  public Route withAccess(Access newAccess) {
    return new Route(method, path, newAccess, kind, handler);
  }

  public Route withHandler(Function<Request, CompletionStage<Response>> newHandler) {
    return new Route(method, path, access, kind, newHandler);
  }

  public static Route ofGet(String path, Function<Request, CompletionStage<Response>> handler) {
    return new Route(HttpMethod.GET, path, Access.READ_ONLY, Kind.REQUEST, handler);
  }

  /** Returns a route whose request and response bodies are JSON. */
  public static <T> Route ofPost(
      String path, Access access, Class<T> bodyType, Function<T, CompletionStage<?>> handler) {
    return new Route(
        HttpMethod.POST,
        path,
        access,
        Kind.REQUEST,
        request -> {
          request.checkParameters(Set.of());
          T body = Json.parseBody(request.body(), bodyType);
          return TraceIds.callHandler(request.headers(), () -> handler.apply(body))
              .thenApply(result -> Response.ofJson(200, result));
        });
  }

  /** Returns a route that serves a class path resource next to {@code owner}. */
  public static Route ofResource(String path, Class<?> owner, String name, String contentType) {
    try (InputStream input = requireNonNull(owner.getResourceAsStream(name), name)) {
      var response = new Response(200, contentType, input.readAllBytes(), null);
      return ofGet(path, _ -> completedFuture(response)).withAccess(Access.MONITOR);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
