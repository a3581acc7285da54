package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Creates sockets and sets their options. */
public final class Sockets {
  public static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

  /** A peer with more unsent bytes than this is disconnected. It exceeds two maximal frames. */
  static final int MAX_QUEUED_BYTES = 64 << 20;

  /** A new attempt replaces TCP's exponentially spaced retransmissions of the SYN. */
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** They are one second apart. */
  private static final int KEEPALIVE_PROBE_COUNT = 3;

  /** Reading at most 1 MiB from a connection per iteration bounds the delay of all others. */
  static final int MAX_READS_PER_ITERATION = 4;

  private static final RecvByteBufAllocator READ_SIZES =
      new AdaptiveRecvByteBufAllocator(1024, 2048, LoopBuffers.TRANSFER_BYTES)
          .maxMessagesPerRead(MAX_READS_PER_ITERATION);

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES);

  /**
   * Registers accepted channels after the loop's batch of events. A new descriptor can have the
   * number of one that was closed during that batch, whose events Netty dispatches by number.
   */
  private static final class AcceptDeferrer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object acceptedChannel) {
      context.executor().execute(() -> context.fireChannelRead(acceptedChannel));
    }
  }

  private Sockets() {}

  static Channel createChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /** Binds {@code address} and passes each accepted channel to {@code acceptor}. Blocks. */
  public static Channel openListener(
      EventLoopGroup eventLoops, InetSocketAddress address, Consumer<Channel> acceptor)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptPolicy())
            .handler(new AcceptDeferrer())
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptor.accept(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on address=" + address + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    return binding.channel();
  }

  static void configureChannel(Channel channel) {
    var config = channel.config();
    config
        .setAllocator(ALLOCATOR)
        .setRecvByteBufAllocator(READ_SIZES)
        .setWriteBufferWaterMark(WATER_MARK)
        .setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      // The timeout replaces the count of probes, and starts at the last received packet. It also
      // closes a connection whose receiver has had a full window for as long.
      int idleSeconds = (int) NANOSECONDS.toSeconds(Timing.SETTLING_TIME_NANOS);
      config.setOption(
          EpollChannelOption.TCP_USER_TIMEOUT, 1000 * (idleSeconds + KEEPALIVE_PROBE_COUNT));
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, idleSeconds);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    }
  }

  /** Closes below the TLS handler, which would first try to send what is queued. */
  public static void abortChannel(Channel channel) {
    ChannelHandlerContext firstHandler = channel.pipeline().firstContext();
    var unused = firstHandler == null ? channel.close() : firstHandler.close();
  }

  /** Returns the memory that {@code buffer} occupies, which in a pool can exceed its capacity. */
  static int getAllocatedBytes(ByteBuf buffer) {
    return buffer.writerIndex() + buffer.maxFastWritableBytes();
  }

  /**
   * Takes over {@code buffer}, and returns its readable bytes in one with at most a quarter more
   * memory, which is the step between the pool's size classes.
   */
  static ByteBuf compactBuffer(ByteBuf buffer) {
    int sizeBytes = buffer.readableBytes();
    if (getAllocatedBytes(buffer) <= sizeBytes + sizeBytes / 4) {
      return buffer;
    }
    ByteBuf copy = ALLOCATOR.directBuffer(sizeBytes).writeBytes(buffer);
    buffer.release();
    return copy;
  }

  /** Returns the size of what was written to {@code channel} but not yet to its socket. */
  static long getUnsentBytes(Channel channel) {
    return MAX_QUEUED_BYTES + 1 - channel.bytesBeforeUnwritable();
  }
}
