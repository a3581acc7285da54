package io.sealstore.http.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.sealstore.client.config.Address;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The listener with stub routes, through plain sockets. */
@Timeout(30)
class HttpListenerTest {
  private static final int MAX_BODY_BYTES = 100_000;
  private static final int PART_BYTES = 1 << 20;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final String LARGE_TEXT = "r".repeat(2 * BufferBudget.SMALL_BODY_BYTES);
  private static final String CLOSE = "Connection: close\r\n";
  private static final String LAST_REQUEST =
      "GET /text?last HTTP/1.1\r\nHost: localhost\r\n" + CLOSE + "\r\n";

  private record Echo(String text) {}

  private final EventLoopGroup eventLoops = EventLoops.createGroup("http-test", 1);
  private final Metrics metrics = new Metrics();
  private final CompletableFuture<Response> delayedResponse = new CompletableFuture<>();
  private final AtomicInteger partCount = new AtomicInteger();
  private int port;

  @AfterEach
  void stopListener() {
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    startListener(LONG_TIMEOUT);
    try (Socket socket =
        sendText(
            formatGet("/delayed")
                + formatGet("/absent")
                + formatPost("{\"text\":\"third\"}")
                + LAST_REQUEST)) {
      waitForMetric("http_requests_total", 1);
      delayedResponse.complete(Response.ofJson(200, "first"));

      assertThat(readToEnd(socket)).containsSubsequence("first", "not_found", "third", "?last");
    }
    waitForMetric("http_buffered_bytes", 0);
  }

  @ParameterizedTest
  @CsvSource({
    "/text, Host: [::1]:80,, 200",
    "/text, Host: localhost:1, Origin: http://localhost:1, 200",
    "/text, Host: localhost:1, Origin: http://localhost:2, 403",
    "/text, Host: localhost, Origin: null, 403",
    "/text, Host: localhost.example:1, Origin: http://localhost.example:1, 403",
    "/text, Host: 127.0.0.1.example,, 403",
    "/text, Accept: */*,, 403",
    "/text, Host: localhost, Sec-Fetch-Site: same-site, 403",
    "/, Host: localhost, Sec-Fetch-Site: cross-site, 200",
    "/echo, Host: localhost,, 405",
  })
  void checksHead(String path, String firstHeader, String secondHeader, int expectedStatus)
      throws Exception {
    startListener(LONG_TIMEOUT);
    String headers = firstHeader + "\r\n" + (secondHeader == null ? "" : secondHeader + "\r\n");

    assertThat(exchangeText("GET " + path + " HTTP/1.1\r\n" + headers + CLOSE + "\r\n"))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .doesNotContainIgnoringCase("access-control");
  }

  @Test
  void answersHeadRequestWithoutBody() throws Exception {
    startListener(LONG_TIMEOUT);

    assertThat(exchangeText(formatGet("/text?first").replace("GET", "HEAD") + LAST_REQUEST))
        .startsWith("HTTP/1.1 200")
        .contains("?last")
        .doesNotContain("?first");
    assertThat(exchangeText(formatGet("/stream").replace("GET", "HEAD")))
        .startsWith("HTTP/1.1 200")
        .endsWith("\r\n\r\n");
  }

  @Test
  void discardsBodyOfRefusedRequest() throws Exception {
    startListener(LONG_TIMEOUT);
    String request =
        formatPost(formatGet("/text?embedded")).replace("application/json", "text/plain");

    assertThat(exchangeText(request + LAST_REQUEST))
        .containsSubsequence("HTTP/1.1 415", "?last")
        .doesNotContain("embedded");
  }

  @Test
  void refusesDeclaredSizeBeforeBody() throws Exception {
    startListener(LONG_TIMEOUT);

    assertThat(exchangeText(formatPostHead("Expect: 100-continue\r\nContent-Length: 9000000000")))
        .startsWith("HTTP/1.1 413")
        .contains("bodyBytes=9000000000 exceeds the limit of 100000");
  }

  @Test
  void refusesOversizedChunkedBody() throws Exception {
    startListener(LONG_TIMEOUT);
    String chunks = ("1000\r\n" + " ".repeat(4096) + "\r\n").repeat(30) + "0\r\n\r\n";

    assertThat(exchangeText(formatPostHead("Transfer-Encoding: chunked") + chunks + LAST_REQUEST))
        .containsSubsequence("HTTP/1.1 413", "?last");
    waitForMetric("http_buffered_bytes", 0);
  }

  @Test
  void closesConnectionAfterMalformedRequest() throws Exception {
    startListener(LONG_TIMEOUT);

    assertThat(exchangeText(formatPostHead("Content-Length: x"))).startsWith("HTTP/1.1 400");
  }

  @Test
  void refusesOnlyLargeBodiesWhileBuffersAreFull() throws Exception {
    startListener(LONG_TIMEOUT);
    String largeRequest = formatPost(" ".repeat(MAX_BODY_BYTES - 2) + "{}");
    try (var _ = sendText(largeRequest.substring(0, largeRequest.length() - 1))) {
      waitForMetric("http_buffered_bytes", MAX_BODY_BYTES);

      assertThat(exchangeText(largeRequest + formatPost("{\"text\":\"small\"}") + LAST_REQUEST))
          .containsSubsequence("HTTP/1.1 503", "not_applied", "small");
    }
    waitForMetric("http_buffered_bytes", 0);
    assertThat(exchangeText(largeRequest + LAST_REQUEST)).startsWith("HTTP/1.1 200");
  }

  @Test
  void closesConnectionsBeyondLimit() throws Exception {
    startListener(LONG_TIMEOUT);
    try (var _ = sendText("");
        var _ = sendText("");
        var _ = sendText("")) {
      waitForMetric("http_connections", 3);

      assertThat(exchangeText("")).isEmpty();
    }
    waitForMetric("http_connections", 0);
  }

  @Test
  void timesOutIdleConnectionButNotSlowHandler() throws Exception {
    startListener(SHORT_TIMEOUT);
    try (Socket socket = sendText(formatGet("/delayed"))) {
      assertThat(exchangeText("")).isEmpty();
      assertThat(exchangeText("GET /text HT")).doesNotContain("200");
      delayedResponse.complete(Response.ofJson(200, "late"));

      assertThat(readToEnd(socket)).contains("late");
    }
  }

  @Test
  void keepsIdleConnectionBetweenRequestsUnlessConnectionsAreScarce() throws Exception {
    startListener(SHORT_TIMEOUT, 4);
    try (Socket socket = sendText(formatGet("/text"))) {
      // Each of these connections lasts for the timeout.
      assertThat(exchangeText("") + exchangeText("")).isEmpty();
      socket.getOutputStream().write(LAST_REQUEST.getBytes(UTF_8));

      assertThat(readToEnd(socket)).contains("?last");
    }
    try (Socket _ = sendText(formatGet("/delayed"));
        Socket _ = sendText(formatGet("/delayed"));
        Socket idleSocket = sendText(formatGet("/text"))) {
      assertThat(exchangeText("") + exchangeText("") + exchangeText("")).isEmpty();
      idleSocket.setSoTimeout(1);

      assertThat(readToEnd(idleSocket)).contains("200");
    }
  }

  @Test
  void answersDefaultHealthCheckOfLoadBalancer() throws Exception {
    startListener(LONG_TIMEOUT);

    assertThat(exchangeText("OPTIONS /probe HTTP/1.0\r\n\r\n")).contains("200 OK");
    assertThat(exchangeText("OPTIONS /text HTTP/1.0\r\nHost: localhost\r\n\r\n")).contains("405");
  }

  @Test
  void forbidsProxiesToBufferStream() throws Exception {
    startListener(LONG_TIMEOUT);
    delayedResponse.complete(Response.ofEvents(new byte[1], null));

    assertThat(exchangeText(formatGet("/delayed-stream")))
        .contains("x-accel-buffering: no", "no-transform");
  }

  @Test
  void timesOutBodyThatKeepsArriving() throws Exception {
    startListener(SHORT_TIMEOUT);
    try (Socket socket = sendText(formatPostHead("Content-Length: 900000000000"))) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  socket.getOutputStream().write(' ');
                }
              })
          .isInstanceOf(SocketException.class);
    }
  }

  @Test
  void pausesStreamAndDropsSubscriberThatDoesNotRead() throws Exception {
    startListener(SHORT_TIMEOUT);
    try (var _ = sendText(formatGet("/stream"))) {
      waitForMetric("http_timeouts_total", 1);
    }

    // The kernel's socket buffers accept a few parts of the endless stream.
    assertThat(partCount.get()).isBetween(1, 64);
    waitForMetric("http_stream_bytes", 0);
  }

  @Test
  void refusesStreamsBeyondTheirLimitAndServesOtherRequests() throws Exception {
    startListener(LONG_TIMEOUT);

    try (var _ = sendText(formatGet("/stream"))) {
      waitForMetric("http_stream_bytes", PART_BYTES);

      assertThat(exchangeText(formatGet("/stream")))
          .startsWith("HTTP/1.1 503")
          .contains("maxStreamCount=1");
      String largeRequest = formatPost(" ".repeat(MAX_BODY_BYTES - 2) + "{}");
      assertThat(exchangeText(largeRequest + LAST_REQUEST)).startsWith("HTTP/1.1 200");
    }
    waitForMetric("http_streams", 0);
  }

  @Test
  void dropsTheSubscriberThatDoesNotReadWhenAnotherNeedsItsBuffer() throws Exception {
    startListener(LONG_TIMEOUT, 32);

    try (var _ = sendText(formatGet("/stream"))) {
      waitForMetric("http_stream_bytes", PART_BYTES);
      try (Socket socket = sendText(formatGet("/stream"))) {
        assertThat(socket.getInputStream().readNBytes(64 * PART_BYTES)).hasSize(64 * PART_BYTES);
        waitForMetric("http_dropped_streams_total", 1);
      }
    }
  }

  @Test
  void servesProbesWhileClientsHoldAllTheirConnectionsAndBuffers() throws Exception {
    startListener(LONG_TIMEOUT, 32);
    String largeRequest = formatPost(" ".repeat(MAX_BODY_BYTES - 2) + "{}");
    List<Socket> sockets = new ArrayList<>();

    try {
      sockets.add(sendText(largeRequest.substring(0, largeRequest.length() - 1)));
      while (sockets.size() < 30) {
        sockets.add(sendText(formatGet("/delayed")));
      }
      waitForMetric("http_requests_total", 30);
      waitForMetric("http_buffered_bytes", MAX_BODY_BYTES);

      assertThat(exchangeText(formatGet("/text")))
          .startsWith("HTTP/1.1 503")
          .contains("maxClientCount=30");
      assertThat(exchangeText(LAST_REQUEST.replace("/text", "/probe"))).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void neverReplacesResponseOfWriteWhileBuffersAreFull() throws Exception {
    startListener(LONG_TIMEOUT);
    String largeRequest = formatPost(" ".repeat(MAX_BODY_BYTES - 2) + "{}");
    try (var _ = sendText(largeRequest.substring(0, largeRequest.length() - 1))) {
      waitForMetric("http_buffered_bytes", MAX_BODY_BYTES);

      assertThat(exchangeText(formatPost("{}").replace("/echo", "/write") + LAST_REQUEST))
          .startsWith("HTTP/1.1 200")
          .contains(LARGE_TEXT);
    }
    waitForMetric("http_buffered_bytes", 0);
  }

  @Test
  void reportsUnknownOutcomeOfWriteWhoseBodyItCannotRead() throws Exception {
    startListener(LONG_TIMEOUT);
    String largeRequest = formatPost(" ".repeat(MAX_BODY_BYTES - 2) + "{}");
    try (var _ = sendText(largeRequest.substring(0, largeRequest.length() - 1))) {
      waitForMetric("http_buffered_bytes", MAX_BODY_BYTES);

      assertThat(exchangeText(largeRequest.replace("/echo", "/write") + LAST_REQUEST))
          .startsWith("HTTP/1.1 503")
          .contains("\"outcome\":\"unknown\"");
    }
  }

  @Test
  void reportsUnknownOutcomeAfterIoExceptionOfWrite() throws Exception {
    startListener(LONG_TIMEOUT);
    delayedResponse.completeExceptionally(new IOException("connection reset"));

    assertThat(exchangeText(formatPost("{}").replace("/echo", "/delayed-write") + LAST_REQUEST))
        .contains("\"outcome\":\"unknown\"");
    assertThat(exchangeText(formatGet("/delayed") + LAST_REQUEST)).startsWith("HTTP/1.1 503");
  }

  @ParameterizedTest
  @CsvSource({"100, 200", "101, 400"})
  void limitsHeaderCount(int headerCount, int expectedStatus) throws Exception {
    startListener(LONG_TIMEOUT);
    String request = LAST_REQUEST.replace(CLOSE, CLOSE + "a:\r\n".repeat(headerCount - 2));

    assertThat(exchangeText(request)).startsWith("HTTP/1.1 " + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"plätze, plätze", "pl%C3%A4tze, plätze", "àÅ席, àÅ席", "pl%E4tze, not valid UTF-8"})
  void decodesQueryParameterAsUtf8(String value, String expectedText) throws Exception {
    startListener(LONG_TIMEOUT);

    assertThat(exchangeText(LAST_REQUEST.replace("/text?last", "/table?table=" + value)))
        .contains(expectedText);
  }

  @Test
  void answersEachOfManyPipelinedRequests() throws Exception {
    startListener(LONG_TIMEOUT);
    try (Socket socket =
        sendText(formatGet("/delayed") + formatGet("/text?next").repeat(500) + LAST_REQUEST)) {
      waitForMetric("http_requests_total", 1);
      delayedResponse.complete(Response.ofJson(200, "first"));

      assertThat(readToEnd(socket).split("HTTP/1.1 200", -1)).hasSize(1 + 502);
    }
  }

  @Test
  void countsConnectionsWithRefusedRequestsAsClients() throws Exception {
    startListener(LONG_TIMEOUT, 32);
    List<Socket> sockets = new ArrayList<>();

    try {
      while (sockets.size() < 30) {
        sockets.add(sendText(formatGet("/absent")));
      }
      waitForMetric("http_client_errors_total", 30);

      assertThat(exchangeText(LAST_REQUEST.replace("/text", "/absent")))
          .startsWith("HTTP/1.1 503")
          .contains("maxClientCount=30");
      assertThat(exchangeText(LAST_REQUEST.replace("/text", "/probe"))).startsWith("HTTP/1.1 200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void countsSharedEventsOnceAndSendsThemToEverySubscriber() throws Exception {
    startListener(LONG_TIMEOUT, 32);
    var events = new byte[32 * PART_BYTES];
    new Random(1).nextBytes(events);
    delayedResponse.complete(Response.ofEvents(events, null));

    try (Socket first = sendText(formatGet("/delayed-stream"));
        Socket second = sendText(formatGet("/delayed-stream"))) {
      waitForMetric("http_streams", 2);
      waitForMetric("http_stream_bytes", events.length);

      for (Socket socket : List.of(first, second)) {
        byte[] output = socket.getInputStream().readAllBytes();
        assertThat(ByteBuffer.wrap(output, output.length - events.length, events.length))
            .isEqualTo(ByteBuffer.wrap(events));
      }
    }
    waitForMetric("http_stream_bytes", 0);
  }

  /** The events fit into the listener's socket buffer, so no write ever waits. */
  @Test
  void closesStreamWhoseBufferedOutputStaysUnacknowledged() throws Exception {
    startListener(SHORT_TIMEOUT);
    delayedResponse.complete(Response.ofEvents(new byte[12_000], CompletableFuture::new));

    try (var socket = new Socket()) {
      socket.setReceiveBufferSize(1);
      socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      socket.getOutputStream().write(formatGet("/delayed-stream").getBytes(UTF_8));

      waitForMetric("http_timeouts_total", 1);
      waitForMetric("http_streams", 0);
    }
  }

  private void startListener(Duration timeout) throws IOException {
    startListener(timeout, 3);
  }

  private void startListener(Duration timeout, int maxConnectionCount) throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    List<Route> routes =
        List.of(
            Route.ofGet("/", _ -> completedFuture(Response.ofJson(200, "page"))),
            Route.ofGet(
                "/text", request -> completedFuture(Response.ofJson(200, request.uri().uri()))),
            Route.ofGet(
                "/table",
                request -> completedFuture(Response.ofJson(200, request.getParameter("table")))),
            Route.ofGet("/delayed", _ -> delayedResponse),
            Route.ofGet("/delayed-stream", _ -> delayedResponse).withKind(Route.Kind.STREAM),
            Route.ofPost("/write", Access.READ_WRITE, Echo.class, _ -> completedFuture(LARGE_TEXT)),
            Route.ofPost("/delayed-write", Access.READ_WRITE, Echo.class, _ -> delayedResponse),
            Route.ofGet("/stream", _ -> createPart()).withKind(Route.Kind.STREAM),
            Route.ofGet(
                    "/probe",
                    _ -> completedFuture(Response.ofJson(200, "p".repeat(MAX_BODY_BYTES))))
                .withKind(Route.Kind.PROBE),
            Route.ofPost(
                "/echo", Access.READ_ONLY, Echo.class, CompletableFuture::completedFuture));
    // Loading the JSON classes can take longer than SHORT_TIMEOUT.
    var _ = Response.ofJson(200, new Echo(""));
    var limits = new HttpLimits(MAX_BODY_BYTES, MAX_BODY_BYTES, maxConnectionCount, timeout);
    new HttpListener(
            new Address("127.0.0.1", port),
            null,
            new SharedSettings(),
            limits,
            metrics,
            _ -> routes)
        .listen(eventLoops.next(), new Address("127.0.0.1", port));
  }

  private CompletionStage<Response> createPart() {
    partCount.incrementAndGet();
    return completedFuture(Response.ofEvents(new byte[PART_BYTES], this::createPart));
  }

  private void waitForMetric(String name, long expectedValue) throws Exception {
    while (eventLoops.submit(metrics::collectSamples).get().stream()
        .noneMatch(sample -> sample.name().equals(name) && sample.value() == expectedValue)) {
      assertThat(Thread.interrupted()).as("timeout before %s=%d", name, expectedValue).isFalse();
    }
  }

  private static String formatGet(String path) {
    return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
  }

  private static String formatPost(String body) {
    return formatPostHead("Content-Length: " + body.length()) + body;
  }

  private static String formatPostHead(String headers) {
    return "POST /echo HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        + headers
        + "\r\n\r\n";
  }

  private Socket sendText(String text) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private String exchangeText(String text) throws IOException {
    try (Socket socket = sendText(text)) {
      return readToEnd(socket);
    }
  }

  private static String readToEnd(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
