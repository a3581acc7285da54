package io.sealstore.http.server;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpServerCodec;
import io.sealstore.client.config.Address;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Metrics.Counter;
import io.sealstore.transport.Sockets;
import io.sealstore.transport.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts HTTP/1.1 connections, with mutual TLS if it has credentials, on one event loop. */
public final class HttpListener {
  final HttpLimits limits;
  final BufferBudget budget;
  final Counter requestCount;
  final Counter timeoutCount;
  private final Counter refusedConnectionCount;
  private final Address address;
  private final @Nullable Credentials credentials;
  private final Metrics metrics;
  private final Supplier<List<Route>> routeFactory;
  private @Nullable Router router;
  private int connectionCount;

  /** {@code routeFactory} is called once, at the first connection. */
  public HttpListener(
      Address address,
      @Nullable Credentials credentials,
      HttpLimits limits,
      Metrics metrics,
      Supplier<List<Route>> routeFactory) {
    this.address = address;
    this.credentials = credentials;
    this.limits = limits;
    this.metrics = metrics;
    this.routeFactory = routeFactory;
    budget = new BufferBudget(limits.maxBufferedBytes(), metrics);
    requestCount = metrics.getCounter("http_requests", "HTTP requests");
    timeoutCount = metrics.getCounter("http_timeouts", "Idle or slow HTTP connections closed");
    refusedConnectionCount =
        metrics.getCounter("http_refused_connections", "HTTP connections beyond the limit");
    metrics.setGauge("http_connections", "Open HTTP connections", () -> connectionCount);
  }

  /** Listens until {@code eventLoop} is shut down. */
  public void listen(EventLoop eventLoop) throws IOException {
    Sockets.openListener(
        eventLoop, new InetSocketAddress(address.host(), address.port()), this::acceptChannel);
  }

  private void acceptChannel(Channel channel) {
    if (connectionCount >= limits.maxConnectionCount()) {
      refusedConnectionCount.increment();
      var _ = channel.close();
      return;
    }
    connectionCount++;
    channel.closeFuture().addListener(_ -> connectionCount--);
    if (router == null) {
      var originPolicy = new OriginPolicy(address.host(), credentials != null);
      router = new Router(routeFactory.get(), originPolicy, metrics);
    }
    channel.config().setAllocator(Sockets.ALLOCATOR);
    var identity = new ConnectionIdentity(channel, credentials);
    channel
        .pipeline()
        .addLast(new HttpServerCodec(), new HttpConnection(this, router, channel, identity));
  }
}
