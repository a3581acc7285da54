package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.sealstore.client.config.Address;
import io.sealstore.protocol.runtime.LogRateLimiter;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.PendingHandshakes;
import io.sealstore.transport.Sockets;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Accepts HTTP/1.1 connections, with mutual TLS if it has credentials. Each event loop has routes
 * of its own; the limits and the metrics cover all of them.
 */
public final class HttpListener {
  private static final int MAX_DENIALS_PER_SECOND = 10;

  final HttpLimits limits;
  final SharedSettings settings;
  final BufferBudget budget;
  final StreamBudget streams;
  final LongAdder requestCount;
  final LongAdder timeoutCount;
  final LongAdder clientErrorCount;
  final LongAdder serverErrorCount;
  final LongAdder denialCount;
  private final LongAdder refusedConnectionCount;
  private final Address address;
  private final @Nullable Credentials credentials;
  private final Function<EventLoop, List<Route>> routeFactory;
  private final Map<EventLoop, Router> routersByEventLoop = new ConcurrentHashMap<>();
  private final Map<String, LogRateLimiter> denialLimitersByName = new HashMap<>();
  private final PendingHandshakes handshakes = new PendingHandshakes();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger clientCount = new AtomicInteger();

  /**
   * {@code routeFactory} is called once on each event loop, at its first connection. Any thread may
   * read the values that this adds to {@code metrics}.
   */
  public HttpListener(
      Address address,
      @Nullable Credentials credentials,
      SharedSettings settings,
      HttpLimits limits,
      Metrics metrics,
      Function<EventLoop, List<Route>> routeFactory) {
    this.address = address;
    this.credentials = credentials;
    this.settings = settings;
    this.limits = limits;
    this.routeFactory = routeFactory;
    budget = new BufferBudget(limits.maxBufferedBytes(), metrics);
    streams = new StreamBudget(limits, metrics);
    requestCount = addCounter(metrics, "http_requests", "HTTP requests");
    timeoutCount = addCounter(metrics, "http_timeouts", "Idle or slow HTTP connections closed");
    clientErrorCount = addCounter(metrics, "http_client_errors", "HTTP errors with status 4xx");
    serverErrorCount = addCounter(metrics, "http_server_errors", "HTTP errors with status 5xx");
    denialCount = addCounter(metrics, "http_denials", "HTTP requests for a path without access");
    refusedConnectionCount =
        addCounter(metrics, "http_refused_connections", "HTTP connections beyond the limit");
    metrics.setGauge("http_connections", "Open HTTP connections", connectionCount::get);
  }

  /** Listens until the returned channel is closed. */
  public Channel listen(EventLoopGroup eventLoops, Address listenAddress) throws IOException {
    return Sockets.openListener(
        eventLoops,
        new InetSocketAddress(listenAddress.host(), listenAddress.port()),
        this::acceptChannel);
  }

  /** Counts {@code channel} as a client until it closes, or throws {@link HttpFailure}. */
  void addClient(Channel channel) {
    if (clientCount.incrementAndGet() > limits.getMaxClientCount()) {
      clientCount.decrementAndGet();
      refusedConnectionCount.increment();
      throw new HttpFailure(
          ErrorCode.OVERLOADED,
          "the connections reached maxClientCount=" + limits.getMaxClientCount());
    }
    channel.closeFuture().addListener(_ -> clientCount.decrementAndGet());
  }

  /**
   * Returns how long a connection may wait between requests. It is short if connections are scarce.
   */
  Duration getIdleTimeout() {
    return connectionCount.get() > limits.maxConnectionCount() / 2
        ? limits.timeout()
        : limits.getMaxIdleTime();
  }

  /** See {@link LogRateLimiter#admitMessage}. */
  synchronized long admitDenialMessage(Identity identity) {
    return denialLimitersByName
        .computeIfAbsent(identity.name(), _ -> new LogRateLimiter(MAX_DENIALS_PER_SECOND))
        .admitMessage(System.nanoTime());
  }

  private static LongAdder addCounter(Metrics metrics, String name, String description) {
    var counter = new LongAdder();
    metrics.setGauge(name + "_total", description, counter::sum);
    return counter;
  }

  private void acceptChannel(Channel channel) {
    channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    if (connectionCount.incrementAndGet() > limits.maxConnectionCount()
        && !handshakes.tryEvictFor(channel)) {
      refusedConnectionCount.increment();
      var _ = channel.close();
      return;
    }
    Router router = routersByEventLoop.computeIfAbsent(channel.eventLoop(), this::createRouter);
    channel.config().setAllocator(Sockets.ALLOCATOR);
    if (channel instanceof EpollSocketChannel socket) {
      // The kernel buffers small writes, so they succeed although the client's host is dead.
      socket.config().setTcpUserTimeout(Math.toIntExact(limits.timeout().toMillis()));
    }
    var identity = new ConnectionIdentity(this, channel, credentials, handshakes);
    new HttpConnection(this, router, channel, identity).addHandlers();
  }

  private Router createRouter(EventLoop eventLoop) {
    var originPolicy = new OriginPolicy(address.host(), credentials != null);
    return new Router(routeFactory.apply(eventLoop), originPolicy, this);
  }
}
