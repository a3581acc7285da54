package io.sealstore.http.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import io.sealstore.transport.Sockets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time. The next request, or the next part of a
 * stream, starts only when the socket has accepted the last output, which bounds its memory.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; frame-ancestors 'none'";

  private enum State {
    /** Waits for the client to send a request, or the rest of one. */
    READING,
    /** Waits for a handler, which has a timeout of its own. */
    HANDLING,
    /** Waits for the client to accept output. */
    WRITING
  }

  private final HttpListener listener;
  private final Router router;
  private final Channel channel;
  private final ConnectionIdentity identity;

  /** Pipelined input. Reading stops while there is any. */
  private final Deque<HttpObject> deferredInput = new ArrayDeque<>();

  private State state = State.READING;
  private long stateStartNanos = System.nanoTime();
  private Future<?> timer;
  private @Nullable Route route;
  private @Nullable RequestReader reader;
  private boolean isKeepAlive;
  private boolean isStreaming;
  private boolean isClient;
  private boolean isHeadRequest;

  HttpConnection(
      HttpListener listener, Router router, Channel channel, ConnectionIdentity identity) {
    this.listener = listener;
    this.router = router;
    this.channel = channel;
    this.identity = identity;
    this.timer = scheduleTimer(listener.limits.timeout().toNanos());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.READING && deferredInput.isEmpty()) {
      handleInput((HttpObject) message);
    } else {
      deferredInput.add((HttpObject) message);
      channel.config().setAutoRead(false);
    }
  }

  /** The default would ask for more input, and a decoder does so even while reading is off. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {}

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timer.cancel(false);
    deferredInput.forEach(ReferenceCountUtil::release);
    deferredInput.clear();
    if (state == State.READING) {
      releaseRequest();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    Sockets.abortChannel(channel);
  }

  private void handleInput(HttpObject message) {
    try {
      if (message.decoderResult().isFailure()) {
        isKeepAlive = false;
        throw new HttpFailure(
            ErrorCode.INVALID_REQUEST,
            "malformed HTTP: " + message.decoderResult().cause().getMessage());
      }
      if (message instanceof HttpRequest head) {
        startRequest(head);
      }
      // Without a reader, this is the rest of a refused request. Closing the connection instead of
      // discarding it would reset the connection before the client has read the error.
      if (message instanceof HttpContent content && reader != null) {
        reader.appendContent(content.content());
        if (content instanceof LastHttpContent) {
          enterState(State.HANDLING);
          awaitResponse(requireNonNull(route).handler().apply(reader.createRequest()));
        }
      }
    } catch (RuntimeException e) {
      sendResponse(router.createErrorResponse(e));
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void startRequest(HttpRequest head) {
    listener.requestCount.increment();
    isHeadRequest = head.method().equals(HttpMethod.HEAD);
    boolean isContinueExpected = HttpUtil.is100ContinueExpected(head);
    boolean isKeepAliveRequested =
        head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
    // After a refusal, a client that waits for "100 Continue" may or may not send its body.
    isKeepAlive = isKeepAliveRequested && !isContinueExpected;
    var uri = new QueryStringDecoder(head.uri());
    route = router.findRoute(head, uri.rawPath());
    identity.checkAccess(route.access());
    var newReader = new RequestReader(listener, head, uri);
    // A refusal for a limit closes the connection, which a client that never reads would keep.
    isKeepAlive = false;
    admitConnection(route.kind());
    reader = newReader;
    isKeepAlive = isKeepAliveRequested && route.kind() != Route.Kind.STREAM;
    if (isContinueExpected) {
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void admitConnection(Route.Kind kind) {
    if (kind != Route.Kind.PROBE && !isClient) {
      listener.addClient(channel);
      isClient = true;
    }
    if (kind == Route.Kind.STREAM) {
      listener.streams.addStream(channel);
    }
  }

  private void awaitResponse(CompletionStage<Response> stage) {
    var _ =
        stage.handle((response, error) -> {
          Runnable task =
              () -> sendResponse(error == null ? response : router.createErrorResponse(error));
          if (channel.eventLoop().inEventLoop()) {
            task.run();
          } else {
            channel.eventLoop().execute(task);
          }
          return null;
        });
  }

  private void sendResponse(Response response) {
    releaseRequest();
    enterState(State.WRITING);
    int sizeBytes = response.body().length;
    if (isStreaming && !response.contentType().equals(Response.EVENT_STREAM)) {
      Sockets.abortChannel(channel);
    } else if (response.contentType().equals(Response.EVENT_STREAM)) {
      listener.streams.reserveBytes(channel, sizeBytes);
      startWrite(response, () -> listener.streams.releaseBytes(channel));
    } else if (route != null && route.kind() == Route.Kind.PROBE) {
      startWrite(response, () -> {});
    } else if (listener.budget.tryReserve(0, sizeBytes)) {
      startWrite(response, () -> listener.budget.releaseBytes(sizeBytes));
    } else {
      // The response to a commit is always small, so this never hides one that took effect.
      sendResponse(router.createErrorResponse(listener.budget.createOverloadFailure()));
    }
  }

  private void startWrite(Response response, Runnable releaseBytes) {
    writeResponse(response)
        .addListener(result -> {
          releaseBytes.run();
          finishWrite(result.isSuccess(), response);
        });
  }

  /**
   * A stream has neither a length nor chunks: it ends with the connection. The codec omits the body
   * of a response to HEAD.
   */
  private ChannelFuture writeResponse(Response response) {
    ByteBuf body = Unpooled.wrappedBuffer(response.body());
    if (isStreaming) {
      return channel.writeAndFlush(new DefaultHttpContent(body));
    }
    var status = HttpResponseStatus.valueOf(response.status());
    isStreaming = response.nextPart() != null;
    if (isStreaming) {
      var _ =
          channel.write(
              addHeaders(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status), response));
      return channel.writeAndFlush(new DefaultHttpContent(body));
    }
    var message = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    HttpUtil.setContentLength(message, response.body().length);
    return channel.writeAndFlush(addHeaders(message, response));
  }

  private HttpResponse addHeaders(HttpResponse message, Response response) {
    message
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .add(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .add("x-content-type-options", "nosniff");
    HttpUtil.setKeepAlive(message, isKeepAlive);
    return message;
  }

  private void finishWrite(boolean isSuccess, Response response) {
    Supplier<CompletionStage<Response>> nextPart = response.nextPart();
    if (isSuccess && nextPart != null && !isHeadRequest) {
      enterState(State.HANDLING);
      try {
        identity.checkAccess(requireNonNull(route).access());
        awaitResponse(nextPart.get());
      } catch (RuntimeException e) {
        sendResponse(router.createErrorResponse(e));
      }
    } else if (isSuccess && isKeepAlive) {
      enterState(State.READING);
      if (!deferredInput.isEmpty()) {
        channel.eventLoop().execute(this::handleDeferredInput);
      }
    } else {
      var _ = channel.close();
    }
  }

  private void handleDeferredInput() {
    while (state == State.READING && !deferredInput.isEmpty()) {
      handleInput(deferredInput.remove());
    }
    channel.config().setAutoRead(deferredInput.isEmpty());
  }

  private void releaseRequest() {
    if (reader != null) {
      reader.releaseBody();
      reader = null;
    }
  }

  private void enterState(State newState) {
    state = newState;
    stateStartNanos = System.nanoTime();
  }

  /** The timeout covers a whole request or response, so single bytes do not extend it. */
  private void checkTimeout() {
    long elapsedNanos = state == State.HANDLING ? 0 : System.nanoTime() - stateStartNanos;
    long remainingNanos = listener.limits.timeout().toNanos() - elapsedNanos;
    if (remainingNanos > 0) {
      timer = scheduleTimer(remainingNanos);
    } else {
      listener.timeoutCount.increment();
      Sockets.abortChannel(channel);
    }
  }

  private Future<?> scheduleTimer(long delayNanos) {
    return channel.eventLoop().schedule(this::checkTimeout, delayNanos, NANOSECONDS);
  }
}
