package io.sealstore.http.monitoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.client.inspect.LogInspector;
import io.sealstore.client.inspect.TableSizes;
import io.sealstore.http.server.Route;
import io.sealstore.http.server.SharedSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The status page, and the documents that it polls. */
public final class StatusRoutes {
  /** Also the timeout of the queries for a document, so that a silent node does not age it more. */
  private static final Duration OVERVIEW_MAX_AGE = Duration.ofMillis(500);

  private static final Duration HOT_KEYS_MAX_AGE = Duration.ofSeconds(4);
  private static final int HOT_KEY_COUNT = 10;

  /** Three rounds of requests must end within the 8 s for which the page waits. */
  private static final Duration HOT_KEYS_REQUEST_TIMEOUT = Duration.ofSeconds(2);

  /** The cumulative metrics of one reader or gateway. The page computes the rates. */
  private record NodeMetrics(
      Member member, Map<String, Long> values, Map<String, long[]> histograms) {}

  /** {@code status} is absent if no layout server has answered, which is then the only problem. */
  private record Overview(
      String clusterId,
      long timeMillis,
      Map<String, List<Role>> roles,
      @Nullable ClusterStatus status,
      List<Problem> problems,
      List<NodeMetrics> metrics,
      List<Double> latencyBoundsSeconds) {}

  private record TableRow(
      String name, long recordCount, long sizeBytes, @Nullable Long quotaBytes) {}

  private final AdminClient admin;
  private final SharedSettings settings;
  private final Supplier<ClientConfig> currentConfig;

  public StatusRoutes(
      Supplier<ClientConfig> currentConfig, AdminClient admin, SharedSettings settings) {
    this.settings = settings;
    this.currentConfig = currentConfig;
    this.admin = admin;
  }

  public List<Route> getRoutes() {
    return List.of(
        Route.ofResource("/", getClass(), "status.html", "text/html; charset=utf-8"),
        Route.ofResource("/status.js", getClass(), "status.js", "text/javascript; charset=utf-8"),
        Route.ofResource("/status.css", getClass(), "status.css", "text/css; charset=utf-8"),
        Route.ofGet("/status.json", new CachedDocument(OVERVIEW_MAX_AGE, this::fetchOverview))
            .withAccess(Access.MONITOR),
        Route.ofGet("/tables.json", new CachedDocument(OVERVIEW_MAX_AGE, this::fetchTables))
            .withKind(Route.Kind.ALL_TABLES)
            .withAccess(Access.MONITOR),
        Route.ofGet("/hot-keys.json", new CachedDocument(HOT_KEYS_MAX_AGE, this::fetchHotKeys))
            .withKind(Route.Kind.ALL_TABLES));
  }

  private CompletableFuture<Overview> fetchOverview() {
    long timeMillis = NANOSECONDS.toMillis(System.nanoTime());
    ClusterConfig cluster = currentConfig.get().cluster();
    admin.updateAddresses(cluster.toSocketAddresses());
    Map<String, List<Role>> roles = new LinkedHashMap<>();
    cluster.nodes().forEach(node -> roles.put(node.id(), node.roles()));
    List<String> layoutIds = findNodes(cluster, Role.LAYOUT);
    var metrics =
        admin.collectReplies(
            findNodes(cluster, Role.READER, Role.GATEWAY),
            MetricsRequest::new,
            MetricsReply.class,
            OVERVIEW_MAX_AGE);
    return admin
        .collectReplies(layoutIds, StatusRequest::new, StatusReply.class, OVERVIEW_MAX_AGE)
        .thenCombine(
            metrics,
            (statusReplies, metricsReplies) -> {
              Optional<ClusterStatus> status =
                  ClusterStatus.selectNewest(statusReplies.stream().map(StatusReply::status));
              // An elastic gateway that does not run is absent from the status.
              status.ifPresent(found ->
                  cluster.toTopology().nodes().stream()
                      .filter(node ->
                          node.isElastic()
                              && found.nodes().stream()
                                  .noneMatch(other -> other.member().nodeId().equals(node.id())))
                      .forEach(node -> roles.remove(node.id())));
              return new Overview(
                  cluster.clusterId(),
                  timeMillis,
                  roles,
                  status.orElse(null),
                  status
                      .map(ClusterStatus::listAllProblems)
                      .orElseGet(() ->
                          List.of(
                              Problem.ofSilentLayoutServers(
                                  layoutIds,
                                  "this node has no reply within "
                                      + OVERVIEW_MAX_AGE.toMillis()
                                      + " ms"))),
                  metricsReplies.stream().map(StatusRoutes::toNodeMetrics).toList(),
                  PrometheusFormat.getBoundsSeconds());
            });
  }

  private CompletableFuture<List<TableRow>> fetchTables() {
    ClusterConfig cluster = currentConfig.get().cluster();
    return TableSizes.fetchSizes(admin, cluster, HOT_KEYS_REQUEST_TIMEOUT)
        .thenApply(sizes ->
            sizes.stream()
                .limit(PrometheusFormat.MAX_TABLE_COUNT)
                .map(size ->
                    new TableRow(
                        size.name(),
                        size.recordCount(),
                        size.sizeBytes(),
                        settings.getSettings().findQuotaBytes(size.name())))
                .toList());
  }

  /** The inspector blocks, and its threads would be idle on a node whose page is never opened. */
  private CompletableFuture<List<LogInspector.HotKey>> fetchHotKeys() {
    return CompletableFuture.supplyAsync(
        () -> {
          try (var inspector = new LogInspector(currentConfig.get(), HOT_KEYS_REQUEST_TIMEOUT)) {
            return inspector.fetchHotKeys(HOT_KEY_COUNT);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  private static List<String> findNodes(ClusterConfig cluster, Role... roles) {
    return cluster.nodes().stream()
        .filter(node -> Arrays.stream(roles).anyMatch(node::hasRole))
        .map(NodeConfig::id)
        .toList();
  }

  private static NodeMetrics toNodeMetrics(MetricsReply reply) {
    var metrics = new NodeMetrics(reply.node(), new TreeMap<>(), new TreeMap<>());
    reply.samples().forEach(sample -> metrics.values().put(sample.name(), sample.value()));
    reply.histograms().forEach(entry -> metrics.histograms().put(entry.name(), entry.counts()));
    return metrics;
  }
}
