package io.sealstore.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's plain socket, and a server that peeks and replies only when the test says so. */
@EnabledOnOs(OS.LINUX)
class NativeInputPeekerTest {
  private static final int TIMEOUT_SECONDS = 20;
  private static final String CLUSTER_ID = "test-cluster";

  private record Request(Peer sender, Write write) {}

  private final EventLoopGroup hostLoops = EventLoops.createGroup("test", 1);
  private final EventLoopGroup ioLoops = EventLoops.createGroup("test-io", 1);
  private final NetworkHost server =
      new NetworkHost(hostLoops.next(), "server", new ClusterAddresses(CLUSTER_ID, Map.of(), null));
  private final NativeInputPeeker peeker = new NativeInputPeeker();
  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  private final BlockingQueue<Integer> peekedSizes = new LinkedBlockingQueue<>();
  private final CompletableFuture<Peer> disconnect = new CompletableFuture<>();
  private final AtomicInteger serverDescriptor = new AtomicInteger();
  private final Socket client = new Socket();
  private Peer clientPeer;

  @BeforeEach
  void connectClient() throws Exception {
    server.offloadClientSockets(
        List.of(ioLoops.next()),
        /* minConnectionCount= */ 0,
        (descriptor, address, maxSizeBytes) -> {
          serverDescriptor.set(descriptor);
          int sizeBytes = peeker.peekInput(descriptor, address, maxSizeBytes);
          peekedSizes.add(sizeBytes);
          return sizeBytes;
        });
    server
        .getEnvironment()
        .addMessageHandler(
            Write.class, (sender, write) -> requests.add(new Request(sender, write)));
    server.getEnvironment().addDisconnectHandler(disconnect::complete);
    client.connect(server.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    client.setTcpNoDelay(true);
    client.setSoTimeout(TIMEOUT_SECONDS * 1000);
    client.getOutputStream().write(createPreamble(NetworkHost.CLIENT_NODE_ID));
    assertThat(client.getInputStream().readNBytes(createPreamble("server").length))
        .isEqualTo(createPreamble("server"));
    // The first request can still pass through the channel's pipeline.
    sendRequest(createWrite(0, 0));
    sendReply();
  }

  @AfterEach
  void closeSockets() throws IOException {
    client.close();
    EventLoops.shutDownGroup(ioLoops).awaitUninterruptibly();
    EventLoops.shutDownGroup(hostLoops).awaitUninterruptibly();
  }

  /** A read that empties the socket makes Linux acknowledge both requests in an extra packet. */
  @Test
  void leavesOnlySecondUnansweredRequestInSocket() throws Exception {
    sendRequest(createWrite(1, 100));
    sendReply();
    sendRequest(createWrite(2, 100));
    assertThat(peekedSizes).isEmpty();

    sendRequest(createWrite(3, 100));
    assertThat(getUnconsumedBytes()).isEqualTo(createFrame(createWrite(3, 100)).length);

    sendRequest(createWrite(4, 100));
    assertThat(getUnconsumedBytes()).isZero();
    assertThat(peekedSizes).hasSize(1);
  }

  @Test
  void consumesLargeSecondRequest() throws Exception {
    sendRequest(createWrite(1, 100));

    sendRequest(createWrite(2, 2000));

    assertThat(getUnconsumedBytes()).isZero();
  }

  /** The first byte arrives while the rest is in the socket, and the second when it is empty. */
  @Test
  void receivesSingleBytesAfterPeekedInput() throws Exception {
    sendRequest(createWrite(1, 100));
    byte[] frame = createFrame(createWrite(2, 100));
    client.getOutputStream().write(frame, 0, frame.length - 1);
    assertThat(peekedSizes.poll(TIMEOUT_SECONDS, SECONDS)).isEqualTo(frame.length - 1);
    client.getOutputStream().write(frame[frame.length - 1]);
    awaitRequest(createWrite(2, 100));

    byte[] twoFrames = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(frame, frame));
    client.getOutputStream().write(twoFrames, 0, twoFrames.length - 1);
    awaitRequest(createWrite(2, 100));
    client.getOutputStream().write(frame[frame.length - 1]);
    awaitRequest(createWrite(2, 100));
  }

  @Test
  void deliversEachRequestOnceAndInOrder() throws Exception {
    var random = new SplittableRandom(1);
    for (int offset = 1; offset <= 2000; offset++) {
      Write write = createWrite(offset, random.nextInt(1500));
      byte[] frame = createFrame(write);
      int splitIndex = random.nextBoolean() ? 0 : random.nextInt(frame.length);
      client.getOutputStream().write(frame, 0, splitIndex);
      client.getOutputStream().write(frame, splitIndex, frame.length - splitIndex);
      awaitRequest(write);
      if (random.nextBoolean()) {
        sendReply();
      }
    }

    assertThat(peekedSizes).hasSizeGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsDisconnectAfterPeekedInput(boolean isReset) throws Exception {
    sendRequest(createWrite(1, 100));
    sendRequest(createWrite(2, 100));

    client.setSoLinger(isReset, 0);
    client.close();

    assertThat(disconnect.get(TIMEOUT_SECONDS, SECONDS)).isEqualTo(clientPeer);
    assertThat(requests).isEmpty();
  }

  @Test
  void closesWithoutResetAfterPeekedInput() throws Exception {
    sendRequest(createWrite(1, 100));
    sendRequest(createWrite(2, 100));

    server.execute(clientPeer::disconnect);

    assertThat(client.getInputStream().read()).isEqualTo(-1);
  }

  private void sendRequest(Write write) throws IOException, InterruptedException {
    client.getOutputStream().write(createFrame(write));
    awaitRequest(write);
  }

  private void awaitRequest(Write expected) throws InterruptedException {
    Request request = requireNonNull(requests.poll(TIMEOUT_SECONDS, SECONDS), "no request");
    assertThat(createFrame(request.write())).isEqualTo(createFrame(expected));
    clientPeer = request.sender();
  }

  private void sendReply() throws IOException {
    Peer recipient = clientPeer;
    server.execute(() -> recipient.send(createWrite(0, 0)));
    byte[] expected = createFrame(createWrite(0, 0));
    assertThat(client.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
  }

  private int getUnconsumedBytes() {
    assertThat(peekedSizes).isNotEmpty();
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocate(4096).address();
      return Math.max(0, peeker.peekInput(serverDescriptor.get(), address, 4096));
    }
  }

  private static Write createWrite(long offset, int entryBytes) {
    byte[] entry = new byte[entryBytes];
    new SplittableRandom(offset).nextBytes(entry);
    return new Write(1, offset, entry, false);
  }

  private static byte[] createPreamble(String nodeId) {
    return ByteBufUtil.getBytes(
        Unpooled.buffer()
            .writeBytes("SEAL".getBytes(UTF_8))
            .writeIntLE(VersionRange.SUPPORTED.highest())
            .writeIntLE(VersionRange.SUPPORTED.lowest())
            .writeShortLE(CLUSTER_ID.length())
            .writeShortLE(nodeId.length())
            .writeBytes((CLUSTER_ID + nodeId).getBytes(UTF_8)));
  }

  private static byte[] createFrame(Write write) {
    ByteBuf message = Unpooled.buffer();
    MessageCodec.writeMessage(message, write);
    var checksum = new CRC32C();
    checksum.update(message.nioBuffer());
    return ByteBufUtil.getBytes(
        Unpooled.buffer()
            .writeIntLE(message.readableBytes())
            .writeIntLE(~message.readableBytes())
            .writeIntLE((int) checksum.getValue())
            .writeBytes(message));
  }
}
