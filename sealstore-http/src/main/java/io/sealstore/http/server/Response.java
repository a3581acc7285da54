package io.sealstore.http.server;

import io.sealstore.http.json.Json;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A response, or one part of an event stream.
 *
 * @param nextPart is called once the socket has accepted this part; null ends the response
 */
public record Response(
    int status,
    String contentType,
    byte[] body,
    @Nullable Supplier<CompletionStage<Response>> nextPart) {
  public static final String JSON = "application/json";
  static final String EVENT_STREAM = "text/event-stream";

  public static Response ofJson(int status, Object body) {
    return new Response(status, JSON, Json.encodeValue(body), null);
  }

  public static Response ofEvents(
      byte[] events, @Nullable Supplier<CompletionStage<Response>> nextPart) {
    return new Response(200, EVENT_STREAM, events, nextPart);
  }
}
