package io.sealstore.http.monitoring;

import io.sealstore.client.config.NodeConfig;
import io.sealstore.http.server.Request;
import io.sealstore.http.server.Response;
import io.sealstore.http.server.Route;
import io.sealstore.http.server.SharedSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The metrics and probes of one node. Each asks the node over its binary port, so it succeeds only
 * if that port and the roles' event loop respond.
 */
public final class NodeRoutes {
  private record Health(String node, String incarnation) {}

  /** {@code unmetConditions} describes each readiness gauge that is 0. */
  private record Readiness(boolean ready, Map<String, String> unmetConditions) {}

  private static final Duration TIMEOUT = Duration.ofNanos(Timing.LOSS_TIMEOUT_NANOS);

  private final NodeConfig node;
  private final AdminClient admin;
  private final SharedSettings settings;
  private final Metrics httpMetrics;
  private final Executor httpThread;

  /** Responses are formatted on {@code httpThread}. */
  public NodeRoutes(
      NodeConfig node,
      AdminClient admin,
      SharedSettings settings,
      Metrics httpMetrics,
      Executor httpThread) {
    this.node = node;
    this.admin = admin;
    this.settings = settings;
    this.httpMetrics = httpMetrics;
    this.httpThread = httpThread;
  }

  public List<Route> getRoutes() {
    Route metrics =
        createRoute(
            "/metrics",
            request ->
                fetchMetrics()
                    .thenCombineAsync(fetchTables(request), this::formatMetrics, httpThread));
    return Stream.concat(Stream.of(metrics), getProbeRoutes().stream()).toList();
  }

  /** Returns the routes that need no authentication on the probe address. */
  public List<Route> getProbeRoutes() {
    return List.of(
        createRoute(
            "/health", _ -> fetchMetrics().thenApplyAsync(NodeRoutes::formatHealth, httpThread)),
        createRoute(
            "/ready", _ -> fetchMetrics().thenApplyAsync(NodeRoutes::formatReadiness, httpThread)));
  }

  private static Route createRoute(
      String path, Function<Request, CompletionStage<Response>> handler) {
    return Route.ofGet(path, handler).withKind(Route.Kind.PROBE).withAccess(Access.MONITOR);
  }

  private CompletableFuture<MetricsReply> fetchMetrics() {
    return admin.sendRequest(node.id(), MetricsRequest::new, MetricsReply.class, TIMEOUT);
  }

  /** The result is empty unless the node has a reader that serves, and the client may see them. */
  private CompletableFuture<List<TableSizesReply>> fetchTables(Request request) {
    boolean hasTables = node.hasRole(Role.READER) && settings.canListTables(request.delegator());
    List<String> nodeIds = hasTables ? List.of(node.id()) : List.of();
    return admin.collectReplies(nodeIds, TableSizesRequest::new, TableSizesReply.class, TIMEOUT);
  }

  private Response formatMetrics(MetricsReply reply, List<TableSizesReply> tables) {
    List<Sample> samples = new ArrayList<>(reply.samples());
    samples.addAll(httpMetrics.collectSamples());
    return PrometheusFormat.createResponse(
        reply.version(),
        samples,
        reply.histograms(),
        tables.isEmpty()
            ? List.of()
            : PrometheusFormat.convertTables(tables.getFirst(), settings.getSettings()));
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
