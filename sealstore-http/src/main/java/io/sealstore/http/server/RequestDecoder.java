package io.sealstore.http.server;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one request at a time, with a bounded number of headers, because a decoded header takes
 * up to 50 times its size. Pipelined input stays undecoded, and reading stops while there is any.
 */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_HEADER_COUNT = 100;

  private final BooleanSupplier isInputExpected;
  private int headerCount;

  /** Null unless input is deferred. */
  private @Nullable ChannelHandlerContext pausedContext;

  RequestDecoder(BooleanSupplier isInputExpected) {
    this.isInputExpected = isInputExpected;
  }

  /** Decodes the deferred input, if there is any, in a later task. */
  void resumeDecoding() {
    ChannelHandlerContext context = pausedContext;
    if (context != null) {
      context.executor().execute(() -> decodeDeferredInput(context));
    }
  }

  /** The superclass would ask for more input, even while reading is off. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (pausedContext == null) {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    if (isInputExpected.getAsBoolean()) {
      super.decode(context, input, output);
    } else {
      pausedContext = context;
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headerCount = 0;
    return super.createMessage(initialLine);
  }

  /** Runs once for each header and trailer. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException("headerCount exceeds the limit of " + MAX_HEADER_COUNT);
    }
    return super.splitHeaderName(line, start, length);
  }

  private void decodeDeferredInput(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      return;
    }
    pausedContext = null;
    try {
      channelRead(context, Unpooled.EMPTY_BUFFER);
      context.channel().config().setAutoRead(pausedContext == null);
    } catch (Exception e) {
      context.fireExceptionCaught(e);
    }
  }
}
