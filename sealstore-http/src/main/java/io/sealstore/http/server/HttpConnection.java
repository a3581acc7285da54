package io.sealstore.http.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.Errors.NativeIoException;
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
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import io.sealstore.transport.Sockets;
import java.time.Duration;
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

  /** Netty copies what is written into a buffer of the connection, outside the heap. */
  private static final int EVENT_CHUNK_BYTES = 64 << 10;

  /** Linux's {@code -ETIMEDOUT}: the client has not acknowledged output within the timeout. */
  private static final int SOCKET_TIMEOUT_ERROR = -110;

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
  private final RequestDecoder decoder;

  private State state = State.READING;
  private long stateStartNanos = System.nanoTime();
  private Future<?> timer;
  private @Nullable Route route;
  private @Nullable RequestReader reader;

  /** Whether a request has been answered, and the next has not started. */
  private boolean isIdle;

  private boolean isKeepAlive;
  private boolean isStreaming;
  private boolean isClient;
  private boolean isHeadRequest;
  private boolean isWrite;

  HttpConnection(
      HttpListener listener, Router router, Channel channel, ConnectionIdentity identity) {
    this.listener = listener;
    this.router = router;
    this.channel = channel;
    this.identity = identity;
    this.timer = scheduleTimer(listener.limits.timeout().toNanos());
    this.decoder = new RequestDecoder(() -> state == State.READING);
  }

  /** Adds the codec and this handler to the pipeline. */
  void addHandlers() {
    var encoder =
        new HttpResponseEncoder() {
          @Override
          protected boolean isContentAlwaysEmpty(HttpResponse message) {
            return isHeadRequest || super.isContentAlwaysEmpty(message);
          }
        };
    channel.pipeline().addLast(decoder, encoder, this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.READING) {
      if (isIdle) {
        enterState(State.READING);
      }
      handleInput((HttpObject) message);
      isIdle = state == State.READING && message instanceof LastHttpContent;
    } else {
      // The end of a refused request without a body, which is decoded together with its head.
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timer.cancel(false);
    if (state == State.READING) {
      releaseRequest();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    countSocketTimeout(cause);
    Sockets.abortChannel(channel);
  }

  private void handleInput(HttpObject message) {
    try {
      if (message.decoderResult().isFailure()) {
        isKeepAlive = false;
        isHeadRequest = message instanceof HttpRequest head && isHeadRequest(head);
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
          awaitResponse(
              requireNonNull(route)
                  .handler()
                  .apply(reader.createRequest(identity.findDelegator())));
        }
      }
    } catch (RuntimeException e) {
      sendRefusal(e);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void startRequest(HttpRequest head) {
    listener.requestCount.increment();
    isHeadRequest = isHeadRequest(head);
    boolean isContinueExpected = HttpUtil.is100ContinueExpected(head);
    boolean isKeepAliveRequested =
        head.protocolVersion().isKeepAliveDefault() && HttpUtil.isKeepAlive(head);
    // After a refusal, a client that waits for "100 Continue" may or may not send its body.
    isKeepAlive = isKeepAliveRequested && !isContinueExpected;
    RequestReader newReader;
    isWrite = false;
    try {
      var uri = new QueryStringDecoder(head.uri(), ISO_8859_1);
      route = router.findRoute(head, uri.rawPath());
      isWrite = route.canWrite();
      identity.checkAccess(route);
      newReader = new RequestReader(listener, head, uri);
    } catch (RuntimeException e) {
      // Otherwise the senders of refused requests could occupy the connections of the probes.
      route = null;
      admitConnection(Route.Kind.REQUEST);
      throw e;
    }
    admitConnection(route.kind());
    reader = newReader;
    isKeepAlive = isKeepAliveRequested && route.kind() != Route.Kind.STREAM;
    if (isContinueExpected) {
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private static boolean isHeadRequest(HttpRequest head) {
    return head.method().equals(HttpMethod.HEAD);
  }

  private void admitConnection(Route.Kind kind) {
    // A refusal for a limit closes the connection, which a client that never reads would keep.
    boolean wasKeepAlive = isKeepAlive;
    isKeepAlive = false;
    if (kind != Route.Kind.PROBE && !isClient) {
      listener.addClient(channel);
      isClient = true;
    }
    if (kind == Route.Kind.STREAM) {
      listener.streams.addStream(channel);
    }
    isKeepAlive = wasKeepAlive;
  }

  private void awaitResponse(CompletionStage<Response> stage) {
    var _ =
        stage.handle((response, error) -> {
          Runnable task = error == null ? () -> sendResponse(response) : () -> sendFailure(error);
          if (channel.eventLoop().inEventLoop()) {
            task.run();
          } else {
            channel.eventLoop().execute(task);
          }
          return null;
        });
  }

  /** The request that this node cannot serve now may be the repeat of a write that has applied. */
  private void sendRefusal(RuntimeException error) {
    sendFailure(
        isWrite && error instanceof HttpFailure failure && failure.getCode().getStatus() == 503
            ? failure.withUnknownOutcome()
            : error);
  }

  private void sendFailure(Throwable error) {
    isKeepAlive &= !identity.isUntrusted();
    sendResponse(router.createErrorResponse(error, route != null && route.canWrite()));
  }

  private void sendResponse(Response response) {
    releaseRequest();
    enterState(State.WRITING);
    int sizeBytes = response.body().length;
    if (response.contentType().equals(Response.EVENT_STREAM)) {
      startEvents(response);
    } else if (isStreaming) {
      Sockets.abortChannel(channel);
    } else if (route != null && route.kind() == Route.Kind.PROBE) {
      writeResponse(response, /* reservedBytes= */ 0);
    } else if (route != null && route.canWrite() && response.status() == 200) {
      // The write has taken effect, so no refusal may replace this response.
      listener.budget.reserveBytes(sizeBytes);
      writeResponse(response, sizeBytes);
    } else if (listener.budget.tryReserve(0, sizeBytes)) {
      writeResponse(response, sizeBytes);
    } else {
      sendRefusal(listener.budget.createOverloadFailure());
    }
  }

  private void writeResponse(Response response, int reservedBytes) {
    var message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status()),
            Unpooled.wrappedBuffer(response.body()));
    HttpUtil.setContentLength(message, response.body().length);
    channel
        .writeAndFlush(addHeaders(message, response))
        .addListener(result -> {
          listener.budget.releaseBytes(reservedBytes);
          finishWrite(result.cause(), /* nextPart= */ null);
        });
  }

  /** A stream has neither a length nor a transfer encoding: it ends with the connection. */
  private void startEvents(Response response) {
    if (!isStreaming) {
      isStreaming = true;
      var status = HttpResponseStatus.valueOf(response.status());
      HttpResponse head =
          addHeaders(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status), response);
      // By default, nginx and compressing proxies hold events back until a buffer is full.
      head.headers()
          .set(HttpHeaderNames.CACHE_CONTROL, "no-store, no-transform")
          .add("x-accel-buffering", "no");
      var _ = channel.write(head);
    }
    listener.streams.addEvents(channel, response.body());
    writeEvents(0, response.nextPart());
  }

  /** Only the budget refers to the events, so dropping this stream frees them at once. */
  private void writeEvents(int offset, @Nullable Supplier<CompletionStage<Response>> nextPart) {
    byte[] events = listener.streams.continueEvents(channel);
    if (events == null) {
      Sockets.abortChannel(channel);
      return;
    }
    int endOffset = Math.min(events.length, offset + EVENT_CHUNK_BYTES);
    boolean isLastChunk = endOffset == events.length;
    ByteBuf chunk = channel.alloc().ioBuffer(endOffset - offset);
    channel
        .writeAndFlush(new DefaultHttpContent(chunk.writeBytes(events, offset, endOffset - offset)))
        .addListener(result -> {
          if (result.isSuccess() && !isLastChunk) {
            writeEvents(endOffset, nextPart);
          } else {
            listener.streams.removeEvents(channel);
            finishWrite(result.cause(), nextPart);
          }
        });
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

  private void finishWrite(
      @Nullable Throwable failure, @Nullable Supplier<CompletionStage<Response>> nextPart) {
    if (failure == null && nextPart != null && !isHeadRequest) {
      enterState(State.HANDLING);
      try {
        identity.checkAccess(requireNonNull(route));
        awaitResponse(nextPart.get());
      } catch (RuntimeException e) {
        sendFailure(e);
      }
    } else if (failure == null && isKeepAlive) {
      enterState(State.READING);
      isIdle = true;
      decoder.resumeDecoding();
    } else {
      countSocketTimeout(failure);
      var _ = channel.close();
    }
  }

  private void countSocketTimeout(@Nullable Throwable failure) {
    if (failure instanceof NativeIoException error && error.expectedErr() == SOCKET_TIMEOUT_ERROR) {
      listener.timeoutCount.increment();
    }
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
    Duration timeout = listener.limits.timeout();
    long remainingNanos = (isIdle ? listener.getIdleTimeout() : timeout).toNanos() - elapsedNanos;
    if (remainingNanos > 0) {
      timer = scheduleTimer(Math.min(remainingNanos, timeout.toNanos()));
    } else {
      listener.timeoutCount.increment();
      Sockets.abortChannel(channel);
    }
  }

  private Future<?> scheduleTimer(long delayNanos) {
    return channel.eventLoop().schedule(this::checkTimeout, delayNanos, NANOSECONDS);
  }
}
