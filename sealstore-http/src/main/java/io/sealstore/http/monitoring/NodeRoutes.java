package io.sealstore.http.monitoring;

import io.sealstore.http.server.Response;
import io.sealstore.http.server.Route;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Sample;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.security.Access;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * The metrics and probes of one node. Each asks the node over its binary port, so it succeeds only
 * if that port and the roles' event loop respond.
 */
public final class NodeRoutes {
  private record Health(String node, String incarnation) {}

  /** {@code unmetConditions} describes each readiness gauge that is 0. */
  private record Readiness(boolean ready, Map<String, String> unmetConditions) {}

  private final String nodeId;
  private final AdminClient admin;
  private final Metrics httpMetrics;
  private final Executor httpThread;

  /** Responses are formatted on {@code httpThread}. */
  public NodeRoutes(String nodeId, AdminClient admin, Metrics httpMetrics, Executor httpThread) {
    this.nodeId = nodeId;
    this.admin = admin;
    this.httpMetrics = httpMetrics;
    this.httpThread = httpThread;
  }

  public List<Route> getRoutes() {
    return List.of(
        createRoute("/metrics", this::formatMetrics),
        createRoute("/health", NodeRoutes::formatHealth),
        createRoute("/ready", NodeRoutes::formatReadiness));
  }

  private Route createRoute(String path, Function<MetricsReply, Response> formatter) {
    return Route.ofGet(
            path,
            _ ->
                admin
                    .sendRequest(
                        nodeId,
                        MetricsRequest::new,
                        MetricsReply.class,
                        Duration.ofNanos(Timing.LOSS_TIMEOUT_NANOS))
                    .thenApplyAsync(formatter, httpThread))
        .withKind(Route.Kind.PROBE)
        .withAccess(Access.MONITOR);
  }

  private Response formatMetrics(MetricsReply reply) {
    List<Sample> samples = new ArrayList<>(reply.samples());
    samples.addAll(httpMetrics.collectSamples());
    return PrometheusFormat.createResponse(reply.version(), samples, reply.histograms());
  }

  private static Response formatHealth(MetricsReply reply) {
    Member member = reply.node();
    return Response.ofJson(
        200, new Health(member.nodeId(), Long.toHexString(member.incarnation())));
  }

  private static Response formatReadiness(MetricsReply reply) {
    Map<String, String> unmetConditions = new TreeMap<>();
    for (Sample sample : reply.samples()) {
      if (sample.isUnmetCondition()) {
        unmetConditions.put(sample.name(), sample.description());
      }
    }
    boolean isReady = unmetConditions.isEmpty();
    return Response.ofJson(isReady ? 200 : 503, new Readiness(isReady, unmetConditions));
  }
}
