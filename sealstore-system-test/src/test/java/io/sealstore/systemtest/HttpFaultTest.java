package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.Address;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.http.HttpService;
import io.sealstore.http.server.HttpLimits;
import io.sealstore.http.server.SharedSettings;
import io.sealstore.protocol.Role;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalTopology;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The HTTP interface of a cluster with small heaps, a paused node or a trimmed log. */
@Timeout(180)
class HttpFaultTest {
  private static final Map<String, String> COUNTER = Map.of("table", "t", "partitionKey", "sold");

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static HttpEndpoint gateway;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new ProcessCluster(directory, LocalTopology.createDefault(0));
    ProcessBuilder command = CommandResult.createCommand(cluster.getStartArguments());
    command.environment().put("SEALSTORE_JAVA_OPTIONS", "-Xms128m -Xmx128m");
    CommandResult.runProcess(command).assertSuccess();
    gateway = HttpEndpoint.ofNode(cluster, "gateway-1");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void refusesOversizedInputWithSmallHeap() throws Exception {
    JsonNode health = gateway.getPath("/health").parseJson(200);
    String manyKeys = "{\"table\":\"t\",\"partitionKey\":\"\"},".repeat(100_000);
    List<String> bodies =
        List.of(
            " ".repeat(20 << 20),
            "[".repeat(3 << 20),
            "{\"deletes\":[" + manyKeys + "null]}",
            "{\"idempotencyKey\":\"" + "k".repeat(3 << 20) + "\"}");
    List<Callable<HttpEndpoint.Reply>> requests = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      String body = bodies.get(index % bodies.size());
      requests.add(() -> gateway.postJson("/v1/commit", body));
    }

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<HttpEndpoint.Reply> reply : executor.invokeAll(requests)) {
        assertThat(reply.get().status()).isIn(400, 413, 503);
      }
    }

    gateway.postJson("/v1/commit", bodies.get(0)).assertError(413, "body_too_large", "not_applied");
    gateway
        .postJson("/v1/commit", bodies.get(2))
        .assertError(400, "invalid_request", "not_applied");
    assertThat(gateway.getPath("/health").parseJson(200)).isEqualTo(health);
    assertThat(gateway.getPath("/metrics").body())
        .contains("\nsealstore_http_buffered_bytes 0.0\n");
  }

  @Test
  void resolvesUnknownOutcomeAfterStoragePause() throws Exception {
    long initialValue = readCounter();
    HttpEndpoint.Reply reply = commitDuringStoragePause();
    // If the last read is over 1 s old, the commit first awaits a position, and is never sent.
    while (reply.status() != 504) {
      reply.assertError(503, "unavailable", "not_applied");
      assertThat(readCounter()).isEqualTo(initialValue);
      reply = commitDuringStoragePause();
    }
    JsonNode error = reply.assertError(504, "outcome_unknown", "unknown");

    JsonNode outcome =
        gateway
            .postJson("/v1/outcome", Map.of("transactionId", error.get("transactionId")))
            .parseJson(200);

    assertThat(readCounter() - initialValue)
        .isEqualTo(outcome.get("committed").asBoolean() ? 1 : 0);
  }

  /** This heap allows 512 connections. */
  @Test
  void servesProbesAndReadsBesideSubscribersThatNeverRead() throws Exception {
    Address address = requireNonNull(cluster.getNode("gateway-1").httpAddress());
    byte[] request = "GET /v1/changes HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8);
    List<Socket> subscribers = new ArrayList<>();
    try {
      while (subscribers.size() < 600) {
        var socket = new Socket(address.host(), address.port());
        subscribers.add(socket);
        socket.getOutputStream().write(request);
        assertThat(socket.getInputStream().read()).as("first byte of the response").isEqualTo('H');
      }

      gateway.getPath("/health").parseJson(200);
      gateway.getPath("/ready").parseJson(200);
      assertThat(gateway.getPath("/metrics").status()).isEqualTo(200);
      gateway.postJson("/v1/read", Map.of("counters", List.of(COUNTER))).parseJson(200);
    } finally {
      for (Socket socket : subscribers) {
        socket.close();
      }
    }
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            Optional.of(gateway.getPath("/metrics").body())
                .filter(body -> !body.contains("\nsealstore_http_streams 0.0\n")));
  }

  @Test
  void refusesTrimmedFeedPosition() throws Exception {
    gateway.postJson("/v1/commit", Map.of("deletes", List.of(COUNTER))).parseJson(200);

    cluster.runSubcommand("checkpoint").assertSuccess();

    gateway.getPath("/v1/changes?after=0").assertError(410, "position_trimmed", "not_applied");
  }

  @Test
  void reachesGatewayThatWasAddedBeforeFirstConnection() throws Exception {
    ClientConfig current = ClientConfig.load(cluster.getClusterFile());
    int port = PortRanges.reserveRange();
    var httpAddress = new Address("127.0.0.1", port + 1);
    var stoppedNode =
        new NodeConfig(
            "stopped",
            new Address("127.0.0.1", port),
            List.of(Role.GATEWAY),
            "data/stopped",
            null,
            null,
            httpAddress);
    var config = new AtomicReference<>(addNode(current, stoppedNode, /* removedId= */ "gateway-1"));
    var limits = HttpLimits.ofResources(128 << 20, /* descriptorCount= */ 16);

    try (var _ =
        new HttpService(
            config::get,
            /* credentials= */ null,
            new SharedSettings(),
            stoppedNode,
            httpAddress,
            limits)) {
      config.set(addNode(current, stoppedNode, /* removedId= */ null));

      new HttpEndpoint("http://" + httpAddress)
          .postJson("/v1/read", Map.of("counters", List.of(COUNTER)))
          .parseJson(200);
    }
  }

  /** Nothing listens on the advertised address, as behind NAT without hairpinning. */
  @Test
  void reachesOwnNodeThroughItsListenAddress() throws Exception {
    int port = PortRanges.reserveRange();
    var httpAddress = new Address("127.0.0.1", port + 1);
    NodeConfig running = cluster.getNode("gateway-1");
    var node =
        new NodeConfig(
            running.id(),
            new Address("127.0.0.1", port),
            running.roles(),
            running.dataDirectory(),
            null,
            null,
            httpAddress,
            new Address("0.0.0.0", running.address().port()),
            null,
            null,
            null,
            null);
    ClientConfig config = addNode(ClientConfig.load(cluster.getClusterFile()), node, node.id());
    var limits = HttpLimits.ofResources(128 << 20, /* descriptorCount= */ 16);

    try (var _ =
        new HttpService(
            () -> config,
            /* credentials= */ null,
            new SharedSettings(),
            node,
            httpAddress,
            limits)) {
      var endpoint = new HttpEndpoint("http://" + httpAddress);
      // The status page replaces the addresses that the probes use.
      endpoint.getPath("/status.json").parseJson(200);
      endpoint.getPath("/health").parseJson(200);
      endpoint.postJson("/v1/read", Map.of("counters", List.of(COUNTER))).parseJson(200);
    }
  }

  private static ClientConfig addNode(
      ClientConfig config, NodeConfig added, @Nullable String removedId) {
    List<NodeConfig> nodes = new ArrayList<>(config.cluster().nodes());
    nodes.removeIf(node -> node.id().equals(removedId));
    nodes.add(added);
    return new ClientConfig(
        config.cluster().withNodes(nodes),
        config.clusterFile(),
        config.identityName(),
        false,
        null);
  }

  private static HttpEndpoint.Reply commitDuringStoragePause() throws Exception {
    var additions = List.of(Map.of("key", COUNTER, "delta", 1));
    var options = Map.of("timeoutMillis", 300);
    HttpEndpoint.Reply reply;
    cluster.getNodeProcess("storage-1").sendSignal("STOP");
    try {
      reply = gateway.postJson("/v1/commit", Map.of("additions", additions, "options", options));
      gateway
          .postJson("/v1/read", Map.of("counters", List.of(COUNTER), "options", options))
          .assertError(503, "unavailable", "not_applied");
      assertThat(waitForReadiness(503).get("unmetConditions").propertyNames())
          .containsExactly("gateway_ready");
      gateway.getPath("/health").parseJson(200);
    } finally {
      cluster.getNodeProcess("storage-1").sendSignal("CONT");
    }
    waitForReadiness(200);
    return reply;
  }

  private static long readCounter() throws Exception {
    JsonNode reply =
        gateway.postJson("/v1/read", Map.of("counters", List.of(COUNTER))).parseJson(200);
    return Long.parseLong(reply.at("/counters/0/value").stringValue());
  }

  private static JsonNode waitForReadiness(int expectedStatus) throws Exception {
    var lastReply = new AtomicReference<HttpEndpoint.Reply>();
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          lastReply.set(gateway.getPath("/ready"));
          return Optional.of(lastReply.get())
              .filter(reply -> reply.status() != expectedStatus)
              .map(Object::toString);
        });
    return lastReply.get().parseJson(expectedStatus);
  }
}
