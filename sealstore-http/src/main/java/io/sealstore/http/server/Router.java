package io.sealstore.http.server;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the head of a request and finds its route, and turns failures into responses. */
final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  private final Map<String, Route> routesByPath = new TreeMap<>();
  private final OriginPolicy originPolicy;
  private final HttpListener listener;

  Router(List<Route> routes, OriginPolicy originPolicy, HttpListener listener) {
    routes.forEach(route -> routesByPath.put(route.path(), route));
    this.originPolicy = originPolicy;
    this.listener = listener;
  }

  /** Returns the route of {@code head}, or throws {@link HttpFailure}. */
  Route findRoute(HttpRequest head, String path) {
    Route route = routesByPath.get(path);
    boolean isProbe = route != null && route.kind() == Route.Kind.PROBE;
    originPolicy.checkRequest(path, isProbe, head.headers());
    if (route == null) {
      throw new HttpFailure(
          ErrorCode.NOT_FOUND,
          "path=%s is not one of %s; only gateways serve /v1"
              .formatted(path, routesByPath.keySet()));
    }
    // HAProxy's health check has this method by default.
    boolean isHealthCheck = isProbe && head.method().equals(HttpMethod.OPTIONS);
    HttpMethod method =
        isHealthCheck || head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    if (!route.method().equals(method)) {
      throw new HttpFailure(
          ErrorCode.METHOD_NOT_ALLOWED,
          "path=" + path + " requires method=" + route.method() + ", not " + head.method());
    }
    // A page of another origin can send this type only after a preflight request, which fails.
    CharSequence type = HttpUtil.getMimeType(head);
    if (route.method().equals(HttpMethod.POST)
        && !HttpHeaderValues.APPLICATION_JSON.contentEqualsIgnoreCase(type)) {
      throw new HttpFailure(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE, "Content-Type=" + type + " is not application/json");
    }
    return route;
  }

  Response createErrorResponse(Throwable error, boolean canWrite) {
    HttpFailure failure = HttpFailure.fromThrowable(error, canWrite);
    if (failure.getCode() == ErrorCode.INTERNAL_ERROR) {
      LOG.error("An HTTP request failed unexpectedly", error);
    }
    int status = failure.getCode().getStatus();
    (status < 500 ? listener.clientErrorCount : listener.serverErrorCount).increment();
    return Response.ofJson(status, failure.toBody());
  }
}
