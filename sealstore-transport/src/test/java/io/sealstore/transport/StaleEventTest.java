package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A listener closes its oldest connection for each new one, as a host at its limit does. */
class StaleEventTest {
  private static final int CONNECTION_COUNT = 50;

  private final EventLoopGroup eventLoops = EventLoops.createGroup("test", 1);
  private final List<Socket> sockets = new ArrayList<>();
  private final Queue<Channel> openChannels = new ArrayDeque<>();
  private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> inputEvents = new LinkedBlockingQueue<>();

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  @Test
  void deliversNoHangUpOfEvictedConnectionToNewOne() throws Exception {
    SocketAddress address =
        Sockets.openListener(eventLoops, ANY_PORT, this::acceptChannel).localAddress();
    connectSockets(address);
    takeAcceptedChannels();

    replaceConnectionsDuringPause(address);

    for (Channel channel : takeAcceptedChannels()) {
      var unused = eventLoops.submit(() -> startReading(channel)).sync();
      assertThat(takeNext(inputEvents)).isEqualTo("input");
    }
  }

  @Test
  void countsNoClosedConnectionTowardLimit() throws Exception {
    var cluster = new ClusterAddresses(HostFixture.CLUSTER_ID, Map.of(), /* credentials= */ null);
    var host = new NetworkHost(eventLoops.next(), HostFixture.SERVER_ID, cluster);
    SocketAddress address = host.listen(ANY_PORT, CONNECTION_COUNT);
    connectSockets(address);
    assertPreambles(sockets);

    replaceConnectionsDuringPause(address);

    assertPreambles(sockets.subList(CONNECTION_COUNT, sockets.size()));
  }

  private static void assertPreambles(List<Socket> clientSockets) throws IOException {
    for (Socket socket : clientSockets) {
      assertThat(socket.getInputStream().read()).isEqualTo(Handshake.FIRST_BYTE);
    }
  }

  private void replaceConnectionsDuringPause(SocketAddress address) throws IOException {
    var pause = new CompletableFuture<Boolean>();
    var resumption = new CompletableFuture<Boolean>();
    eventLoops.execute(() -> {
      pause.complete(true);
      resumption.join();
    });
    pause.join();
    try {
      connectSockets(address);
      for (Socket oldSocket : sockets.subList(0, CONNECTION_COUNT)) {
        oldSocket.shutdownOutput();
      }
    } finally {
      resumption.complete(true);
    }
  }

  private void acceptChannel(Channel channel) {
    if (openChannels.size() == CONNECTION_COUNT) {
      Sockets.abortChannel(openChannels.remove());
    }
    channel.config().setAutoRead(false);
    openChannels.add(channel);
    acceptedChannels.add(channel);
  }

  private void startReading(Channel channel) {
    if (!channel.isActive()) {
      inputEvents.add("closed");
    }
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                inputEvents.add("input");
              }

              @Override
              public void channelInactive(ChannelHandlerContext context) {
                inputEvents.add("closed");
              }
            });
    channel.config().setAutoRead(true);
  }

  private void connectSockets(SocketAddress address) throws IOException {
    for (int count = 0; count < CONNECTION_COUNT; count++) {
      var socket = new Socket();
      sockets.add(socket);
      socket.connect(address);
      socket.getOutputStream().write(1);
    }
  }

  private List<Channel> takeAcceptedChannels() throws InterruptedException {
    List<Channel> channels = new ArrayList<>();
    while (channels.size() < CONNECTION_COUNT) {
      channels.add(takeNext(acceptedChannels));
    }
    return channels;
  }
}
