package io.sealstore.http.server;

import io.netty.handler.codec.http.HttpHeaders;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage.TraceIdRequest;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Passes the trace id in the headers of a request to the transactions that its handler starts. */
public final class TraceIds {
  private static final ScopedValue<String> CURRENT = ScopedValue.newInstance();

  /** W3C Trace Context: version, trace id, parent id and flags. */
  private static final Pattern TRACE_PARENT = Pattern.compile("[0-9a-f]{2}-([0-9a-f]{32})-.*");

  private TraceIds() {}

  /** For a handler, before it returns. */
  public static TransactionOptions addTraceId(TransactionOptions options) {
    return CURRENT.isBound() ? options.withTraceId(CURRENT.get()) : options;
  }

  /** A proxy may have set the header, so an invalid one does not fail the request. */
  static <T> T callHandler(HttpHeaders headers, Supplier<T> handler) {
    String traceId = headers.get("x-request-id");
    String parent = headers.get("traceparent");
    if (parent != null) {
      Matcher matcher = TRACE_PARENT.matcher(parent);
      traceId = matcher.matches() ? matcher.group(1) : traceId;
    }
    return traceId == null || !TraceIdRequest.isValid(traceId)
        ? handler.get()
        : ScopedValue.where(CURRENT, traceId).call(handler::get);
  }
}
