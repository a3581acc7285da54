package io.sealstore.transport;

import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ServerChannel;
import java.nio.ByteBuffer;
import static java.nio.charset.StandardCharsets.US_ASCII;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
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

  /**
   * Closes a connection whose data stays unacknowledged. Otherwise the retransmission interval
   * doubles during a partition, and the connection is silent for as long again after it heals.
   */
  private static final int UNACKNOWLEDGED_TIMEOUT_MILLIS = 2000;

  private static final int KEEPALIVE_IDLE_SECONDS = 10;

  /** Reading at most 1 MiB from a connection per iteration bounds the delay of all others. */
  private static final RecvByteBufAllocator READ_SIZES =
      new AdaptiveRecvByteBufAllocator(1024, 2048, 256 << 10).maxMessagesPerRead(4);

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES);

  /** Level {@code IPPROTO_TCP}, option {@code TCP_CONGESTION}, and the size of its value. */
  private static final RawUnixChannelOption TCP_CONGESTION = new RawUnixChannelOption("TCP_CONGESTION", 6, 13, 4);

  private Sockets() {}

  static Channel createChannel() {
    return Epoll.isAvailable() ? disablePacing(new EpollSocketChannel()) : new NioSocketChannel();
  }

  private static ServerChannel createServerChannel() {
    return Epoll.isAvailable() ? disablePacing(new EpollServerSocketChannel()) : new NioServerSocketChannel();
  }

  /**
   * Selects Reno, the one congestion control that Linux offers to every process. A host's default
   * may be BBR, which paces a connection at the rate that it has recently needed, so that every
   * burst queues in the sender. Accepted connections inherit the choice. See journal/latency-budget.md.
   */
  private static <C extends Channel> C disablePacing(C channel) {
    if (Boolean.getBoolean("k.bbr")) { return channel; }
    byte[] name = "reno".getBytes(US_ASCII);
    channel.config().setOption(TCP_CONGESTION, ByteBuffer.allocateDirect(name.length).put(name).flip());
    return channel;
  }

  /** Binds {@code address} and passes each accepted channel to {@code acceptor}. Blocks. */
  public static Channel openListener(
      EventLoopGroup eventLoops, InetSocketAddress address, Consumer<Channel> acceptor)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channelFactory((ChannelFactory<ServerChannel>) Sockets::createServerChannel)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptPolicy())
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
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLIS);
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    }
  }

  /** Closes below the TLS handler, which would first try to send what is queued. */
  public static void abortChannel(Channel channel) {
    ChannelHandlerContext firstHandler = channel.pipeline().firstContext();
    var unused = firstHandler == null ? channel.close() : firstHandler.close();
  }

  /** Returns the size of what was written to {@code channel} but not yet to its socket. */
  static long getUnsentBytes(Channel channel) {
    return MAX_QUEUED_BYTES + 1 - channel.bytesBeforeUnwritable();
  }
}
