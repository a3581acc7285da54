package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.CLUSTER_ID;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RecordFormat;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transport.HostFixture.RecordingHost;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes the wire format of docs/formats.md, and violations of it, to a plain socket. */
class PlainSocketTest {
  private final HostFixture fixture = new HostFixture();
  private final RecordingHost server = fixture.createEchoServer();
  private final List<Socket> sockets = new ArrayList<>();
  private InetSocketAddress address;

  @BeforeEach
  void startServer() throws IOException {
    address = server.host.listen(ANY_PORT);
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    fixture.close();
  }

  static Stream<Named<ByteBuf>> createInvalidInputs() {
    return Stream.of(
        Named.of("HTTP", Unpooled.copiedBuffer("GET / HTTP/1.1\r\n\r\n", UTF_8)),
        Named.of("version 3", createPreamble().setIntLE(4, 3)),
        Named.of("no common version", createPreamble().setIntLE(4, 100).setIntLE(8, 99)),
        Named.of("oversized node id", createPreamble().setShortLE(14, 2000)),
        Named.of("empty frame", createPreamble().writeBytes(createFrame(new byte[0]))),
        Named.of("negative size", createPreamble().writeBytes(createHeader(-1))),
        Named.of(
            "oversized frame",
            createPreamble().writeBytes(createHeader(Limits.MAX_FRAME_BYTES + 1))),
        Named.of(
            "message after a full frame",
            createPreamble().writeBytes(createFrame(repeatMessage(new Filled(1, 1), 300)))),
        Named.of("unknown type", createPreamble().writeBytes(createFrame(new byte[] {-1}))),
        Named.of(
            "frame shorter than its message",
            createPreamble()
                .writeBytes(createFrame(Arrays.copyOf(encodeMessage(createWrite(1, 8)), 20)))));
  }

  @ParameterizedTest
  @MethodSource("createInvalidInputs")
  void closesOnlyTheConnectionWithInvalidInput(ByteBuf input) throws Exception {
    sendBytes(input);

    takeNext(server.disconnects);
    assertThat(server.writes).isEmpty();
    assertThat(server.getMetric("transport_protocol_errors_total")).isEqualTo(1);
    fixture.assertServerEchoes(address);
  }

  @Test
  void refusesCommitWithWrongHashBeforeClosing() throws Exception {
    var write = Mutation.ofDelete(Key.of("seats", "A1"));
    var record =
        new TransactionRecord(
            new TransactionId(1, 0, 1), 0, 0, ReadSet.EMPTY, List.of(write), List.of());
    record.getEncoded()[RecordFormat.FIXED_RECORD_BYTES] ^= 1;
    byte[] request = encodeMessage(new CommitRequest(7, Priority.NORMAL, false, record, List.of()));

    InputStream input =
        sendBytes(createPreamble().writeBytes(createFrame(request))).getInputStream();

    input.skipNBytes(createPreamble().readableBytes());
    var refusal = (Refusal) MessageCodec.readMessage(Unpooled.wrappedBuffer(readFrame(input)));
    assertThat(refusal.requestId()).isEqualTo(7);
    assertThat(refusal.reason()).isEqualTo(Refusal.Reason.INVALID_REQUEST);
    assertThat(refusal.detail()).contains("invalid CommitRequest", "keyHash=");
    takeNext(server.disconnects);
  }

  @Test
  void exchangesSeveralMessagesInOneFrame() throws Exception {
    byte[] messages = repeatMessage(createWrite(1, 5), 3);

    InputStream input =
        sendBytes(createPreamble().writeBytes(createFrame(messages))).getInputStream();

    input.skipNBytes(createPreamble().readableBytes());
    assertThat(readFrame(input)).isEqualTo(messages);
  }

  @Test
  void echoesLargestMessageAfterSmallOne() throws Exception {
    int overheadBytes = encodeMessage(createWrite(2, 1 << 22)).length - (1 << 22);
    Write largest = createWrite(2, Limits.MAX_FRAME_BYTES - overheadBytes);
    RecordingHost client = fixture.createClient(address);

    client.host.execute(() -> {
      client.host.getPeer(HostFixture.SERVER_ID).send(createWrite(1, 5));
      client.host.getPeer(HostFixture.SERVER_ID).send(largest);
    });

    assertThat(takeNext(client.writes).offset()).isEqualTo(1);
    assertThat(Arrays.mismatch(takeNext(client.writes).entry(), largest.entry())).isEqualTo(-1);
  }

  @Test
  void deliversNoFrameWithFlippedBit() throws Exception {
    int frameBytes = createFrame(createWrite(1, 5)).readableBytes();
    for (int index = 0; index < frameBytes; index++) {
      ByteBuf frame = createFrame(createWrite(1, 5));
      frame.setByte(index, frame.getByte(index) ^ (1 << (index % Byte.SIZE)));
      sendBytes(createPreamble().writeBytes(frame));
      takeNext(server.disconnects);
    }

    assertThat(server.writes).isEmpty();
    assertThat(server.getMetric("transport_protocol_errors_total")).isEqualTo(frameBytes);
  }

  @Test
  void keepsServingAfterRandomlyDamagedStreams() throws Exception {
    var random = new SplittableRandom(/* seed= */ 1);
    for (int index = 0; index < 300; index++) {
      ByteBuf input = createPreamble();
      input.writeBytes(createFrame(createWrite(1, 5))).writeBytes(createFrame(new Filled(1, 2)));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        input.setByte(random.nextInt(input.writerIndex()), random.nextInt());
      }

      sendBytes(input).close();

      takeNext(server.disconnects);
    }

    assertThat(server.getMetric("transport_protocol_errors_total")).isPositive();
    assertThat(server.getMetric("transport_inbound_connections")).isZero();
    fixture.assertServerEchoes(address);
  }

  @Test
  void decodesInputThatArrivesByteByByte() throws Exception {
    Socket socket = sendBytes(Unpooled.EMPTY_BUFFER);
    socket.setTcpNoDelay(true);
    ByteBuf input = createPreamble();
    input.writeBytes(createFrame(createWrite(1, 5))).writeBytes(createFrame(createWrite(2, 0)));

    while (input.isReadable()) {
      socket.getOutputStream().write(input.readByte());
      // A round trip through the event loop lets it read the byte by itself.
      assertThat(server.getMetric("transport_protocol_errors_total")).isZero();
    }

    assertThat(takeNext(server.writes).entry()).isEqualTo(createWrite(1, 5).entry());
    assertThat(takeNext(server.writes).offset()).isEqualTo(2);
  }

  @Test
  void allocatesNothingForClaimedFrameSize() throws Exception {
    long initialBytes = PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory();

    for (int index = 0; index < 20; index++) {
      ByteBuf input = createPreamble().writeBytes(createFrame(createWrite(index, 0)));
      sendBytes(input.writeBytes(createHeader(Limits.MAX_FRAME_BYTES)).writeZero(100));
      takeNext(server.writes);
    }

    assertThat(server.getMetric("transport_inbound_connections")).isEqualTo(20);
    assertThat(PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory() - initialBytes)
        .isLessThan(Limits.MAX_FRAME_BYTES);
  }

  @Test
  void closesConnectionWithUnfinishedHandshake() throws Exception {
    sendBytes(createPreamble().writerIndex(18));

    takeNext(server.disconnects);
    assertThat(server.getMetric("transport_inbound_connections")).isZero();
  }

  @Test
  void closesConnectionThatDoesNotRead() throws Exception {
    var reply = createWrite(1, 1 << 20);
    server
        .host
        .getEnvironment()
        .addMessageHandler(Filled.class, (sender, request) -> sender.send(reply));
    ByteBuf input = createPreamble();
    for (int index = 0; index < 200; index++) {
      input.writeBytes(createFrame(new Filled(1, index)));
    }

    sendBytes(input);

    assertThat(takeNext(server.disconnects).getQueuedBytes()).isZero();
    assertThat(server.getMetric("transport_output_overflows_total")).isEqualTo(1);
    fixture.assertServerEchoes(address);
  }

  @Test
  void closesLargestPartialFrameAtLimitOfAllConnections() throws Exception {
    RecordingHost boundedServer = fixture.createBoundedServer(1 << 20, null);
    address = boundedServer.host.listen(ANY_PORT);
    ByteBuf smallInput = createPreamble().writeBytes(createFrame(createWrite(1, 1000)));
    Socket smallSocket = sendBytes(smallInput.readSlice(500));

    // A buffer is at most twice as large as its contents, so none reaches the limit alone.
    for (int index = 0; index < 12; index++) {
      sendBytes(
          createPreamble().writeBytes(createHeader(Limits.MAX_FRAME_BYTES)).writeZero(100_000));
    }

    takeNext(boundedServer.disconnects);
    assertThat(boundedServer.getMetric("transport_evicted_connections_total")).isPositive();
    smallSocket.getOutputStream().write(ByteBufUtil.getBytes(smallInput));
    assertThat(takeNext(boundedServer.writes).offset()).isEqualTo(1);
  }

  @Test
  void closesUnreadOutputAtLimitOfAllConnectionsButIgnoresSentOutput() throws Exception {
    RecordingHost boundedServer = fixture.createBoundedServer(16 << 20, null);
    var reply = createWrite(1, 1 << 20);
    boundedServer
        .host
        .getEnvironment()
        .addMessageHandler(Filled.class, (sender, request) -> sender.send(reply));
    address = boundedServer.host.listen(ANY_PORT);
    RecordingHost client = fixture.createClient(address);
    ByteBuf input = createPreamble();
    for (int index = 0; index < 40; index++) {
      client.host.execute(() -> client.host.getPeer(HostFixture.SERVER_ID).send(new Filled(1, 1)));
      takeNext(client.writes);
      input.writeBytes(createFrame(new Filled(1, index)));
    }
    assertThat(boundedServer.disconnects).isEmpty();

    sendBytes(input);

    takeNext(boundedServer.disconnects);
    assertThat(boundedServer.getMetric("transport_evicted_connections_total")).isEqualTo(1);
    assertThat(boundedServer.getMetric("transport_inbound_connections")).isEqualTo(1);
  }

  @Test
  void acceptsAllWaitingConnectionsInOneIteration() throws Exception {
    var isLoopBlocked = new CompletableFuture<Boolean>();
    var areSocketsOpen = new CompletableFuture<Boolean>();
    var samples = new CompletableFuture<List<Metrics.Sample>>();
    Metrics metrics = server.host.getEnvironment().getMetrics();
    server.host.execute(() -> {
      isLoopBlocked.complete(true);
      areSocketsOpen.join();
      server.host.schedule(0, () -> samples.complete(metrics.collectSamples()));
    });

    isLoopBlocked.join();
    for (int index = 0; index < 50; index++) {
      sendBytes(Unpooled.EMPTY_BUFFER);
    }
    areSocketsOpen.complete(true);

    assertThat(samples.join())
        .filteredOn(sample -> sample.name().equals("transport_inbound_connections"))
        .extracting(Metrics.Sample::value)
        .containsExactly(50L);
  }

  private Socket sendBytes(ByteBuf bytes) throws IOException {
    var socket = new Socket(address.getAddress(), address.getPort());
    sockets.add(socket);
    socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
    return socket;
  }

  static ByteBuf createPreamble() {
    return createPreamble("client");
  }

  static ByteBuf createPreamble(String nodeId) {
    return Unpooled.buffer()
        .writeBytes("SEAL".getBytes(UTF_8))
        .writeIntLE(VersionRange.SUPPORTED.highest())
        .writeIntLE(VersionRange.SUPPORTED.lowest())
        .writeShortLE(CLUSTER_ID.length())
        .writeShortLE(nodeId.length())
        .writeBytes((CLUSTER_ID + nodeId).getBytes(UTF_8));
  }

  static ByteBuf createFrame(Message message) {
    return createFrame(encodeMessage(message));
  }

  static ByteBuf createFrame(byte[] message) {
    var checksum = new CRC32C();
    checksum.update(message);
    return createHeader(message.length).setIntLE(8, (int) checksum.getValue()).writeBytes(message);
  }

  /** Returns the messages of the next frame, whose header it checks. */
  static byte[] readFrame(InputStream input) throws IOException {
    ByteBuf frame = Unpooled.buffer().writeBytes(input.readNBytes(12));
    byte[] messages = input.readNBytes(frame.getIntLE(0));
    assertThat(frame.writeBytes(messages)).isEqualTo(createFrame(messages));
    return messages;
  }

  private static byte[] repeatMessage(Message message, int count) {
    ByteBuf output = Unpooled.buffer();
    IntStream.range(0, count).forEach(index -> MessageCodec.writeMessage(output, message));
    return ByteBufUtil.getBytes(output);
  }

  private static ByteBuf createHeader(int messageBytes) {
    return Unpooled.buffer().writeIntLE(messageBytes).writeIntLE(~messageBytes).writeIntLE(0);
  }

  private static byte[] encodeMessage(Message message) {
    ByteBuf output = Unpooled.buffer();
    MessageCodec.writeMessage(output, message);
    return ByteBufUtil.getBytes(output);
  }
}
