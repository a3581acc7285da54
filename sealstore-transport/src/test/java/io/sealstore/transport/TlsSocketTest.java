package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.SERVER_ID;
import static io.sealstore.transport.HostFixture.TIMEOUT_SECONDS;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static io.sealstore.transport.PlainSocketTest.createFrame;
import static io.sealstore.transport.PlainSocketTest.createPreamble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.netty.pkitesting.X509Bundle;
import io.sealstore.protocol.message.ClientMessage.UploadProgress;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.HostFixture.RecordingHost;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives an established TLS connection with the JDK's blocking client. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TlsSocketTest {
  private static final int MAX_BUFFERED_BYTES = 16 << 20;

  @Parameter boolean isOffloaded;

  private final HostFixture fixture = new HostFixture();
  private RecordingHost server;
  private InetSocketAddress address;
  private SSLContext context;
  private Socket tcpSocket;
  private SSLSocket socket;
  private final CompletableFuture<Peer> client = new CompletableFuture<>();
  private volatile boolean isEchoing = true;
  private boolean isSplittingRecords;

  @BeforeEach
  void openConnection(@TempDir Path directory) throws Exception {
    X509Bundle authority = TlsTest.createAuthority("CN=authority");
    X509Bundle bundle =
        TlsTest.createBuilder()
            .subject(new Identity(SERVER_ID, Access.NODE).toSubject())
            .buildIssuedBy(authority);
    Files.writeString(directory.resolve("ca.crt"), authority.getCertificatePEM());
    Files.writeString(
        directory.resolve(SERVER_ID + ".pem"),
        bundle.getCertificatePEM() + bundle.getPrivateKeyPEM());
    server = fixture.createBoundedServer(MAX_BUFFERED_BYTES, new Credentials(directory, SERVER_ID));
    if (isOffloaded) {
      fixture.offloadSockets(server.host);
      fixture.offloadClientSockets(server.host, /* minConnectionCount= */ 0);
    }
    var environment = server.host.getEnvironment();
    environment.addMessageHandler(
        Write.class,
        (sender, write) -> {
          client.complete(sender);
          if (isEchoing) {
            sender.send(write);
          }
        });
    environment.addMessageHandler(
        Filled.class, (sender, request) -> sender.send(createWrite(1, 100_000)));
    address = server.host.listen(ANY_PORT);

    context = SSLContext.getInstance("TLSv1.3");
    context.init(
        bundle.toKeyManagerFactory().getKeyManagers(),
        new TrustManager[] {authority.toTrustManager()},
        null);
    connectSocket("client");
  }

  private void connectSocket(String nodeId) throws IOException {
    tcpSocket = createSplittingSocket();
    tcpSocket.setReceiveBufferSize(64 << 10);
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout(TIMEOUT_SECONDS * 1000);
    tcpSocket.connect(address);
    socket = (SSLSocket) context.getSocketFactory().createSocket(tcpSocket, SERVER_ID, 0, true);
    sendBytes(createPreamble(nodeId));
    socket.getInputStream().skipNBytes(createPreamble().readableBytes());
    // The first echo still passes through the channel's pipeline.
    assertEcho(createWrite(0, 0));
    assertEcho(createWrite(0, 0));
    server.writes.clear();
  }

  @AfterEach
  void closeConnection() throws IOException {
    tcpSocket.close();
    fixture.close();
  }

  @Test
  void keepsOrderOfOutputThatTheClientReadsLate() throws Exception {
    var random = new SplittableRandom(/* seed= */ 1);
    for (int round = 0; round < 5; round++) {
      ByteBuf frames = Unpooled.buffer();
      while (frames.readableBytes() < MAX_BUFFERED_BYTES / 2) {
        var write = createWrite(frames.readableBytes(), random.nextInt(1 << random.nextInt(21)));
        sendBytes(createFrame(write));
        frames.writeBytes(createFrame(write));
      }

      assertReceived(frames);
      server.writes.clear();
    }
    assertThat(server.disconnects).isEmpty();
  }

  /** Each reply is a write of its own, and together they exceed the buffers of both sockets. */
  @Test
  void keepsOrderOfSmallRepliesThatAClientReadsLate() throws Exception {
    socket.close();
    connectSocket(NetworkHost.CLIENT_NODE_ID);
    var random = new SplittableRandom(/* seed= */ 1);
    ByteBuf frames = Unpooled.buffer();
    while (frames.readableBytes() < MAX_BUFFERED_BYTES / 2) {
      var write = createWrite(frames.readableBytes(), random.nextInt(2500));
      sendBytes(createFrame(write));
      takeNext(server.writes);
      frames.writeBytes(createFrame(write));
    }

    assertReceived(frames);
  }

  @Test
  void decryptsRecordsThatArriveByteByByte() throws Exception {
    isSplittingRecords = true;

    assertEcho(createWrite(1, 100));
    assertEcho(createWrite(2, 0));
  }

  @Test
  void continuesAfterKeyUpdates() throws Exception {
    for (int index = 0; index < 3; index++) {
      // On an established connection, this updates the key and asks the server to do so too.
      socket.startHandshake();
      assertEcho(createWrite(index, 50_000 * index));
    }
  }

  @Test
  void deliversLastMessageBeforeCloseNotification() throws Exception {
    sendBytes(createFrame(createWrite(1, 10)));
    socket.shutdownOutput();

    takeNext(server.disconnects);
    assertThat(takeNext(server.writes).offset()).isEqualTo(1);
    assertThat(server.getMetric("transport_protocol_errors_total")).isZero();
  }

  @Test
  void reportsResetConnection() throws Exception {
    tcpSocket.setSoLinger(true, 0);
    tcpSocket.close();

    takeNext(server.disconnects);
    assertThat(server.getMetric("transport_inbound_connections")).isZero();
  }

  @Test
  void closesConnectionWithDamagedRecord() throws Exception {
    // The pipeline sends the alert too, but leaves it to the client to close.
    assumeTrue(Epoll.isAvailable());
    byte[] header = {23, 3, 3, 0, 40};
    tcpSocket
        .getOutputStream()
        .write(ByteBufUtil.getBytes(Unpooled.buffer().writeBytes(header).writeZero(40)));

    takeNext(server.disconnects);
    assertThat(server.getMetric("transport_protocol_errors_total")).isEqualTo(1);
    assertThatExceptionOfType(SSLException.class)
        .isThrownBy(() -> socket.getInputStream().read())
        .withMessageContaining("bad_record_mac");
  }

  @Test
  void closesConnectionWithMalformedFrame() throws Exception {
    sendBytes(createFrame(new byte[] {-1}));

    takeNext(server.disconnects);
    assertThat(server.getMetric("transport_protocol_errors_total")).isEqualTo(1);
  }

  @Test
  void closesConnectionThatDoesNotRead() throws Exception {
    ByteBuf requests = Unpooled.buffer();
    for (int index = 0; index < 400; index++) {
      requests.writeBytes(createFrame(new Filled(1, index)));
    }

    sendBytes(requests);

    assertThat(takeNext(server.disconnects).getQueuedBytes()).isZero();
    assertThat(server.getMetric("transport_evicted_connections_total")).isEqualTo(1);
  }

  /** An I/O thread takes small writes without counting them, until the socket is full. */
  @Test
  void countsSmallWritesThatTheClientDoesNotRead() throws Exception {
    Peer peer = client.join();
    Supplier<Long> sendWrite =
        () -> {
          peer.send(createWrite(1, OffloadedSocket.MAX_ARRAY_BYTES - 100));
          return peer.getQueuedBytes();
        };
    long queuedBytes = 0;

    for (int index = 0; index < 100_000 && queuedBytes < 1 << 20; index++) {
      queuedBytes = CompletableFuture.supplyAsync(sendWrite, server.host).join();
    }

    assertThat(queuedBytes).isGreaterThanOrEqualTo(1 << 20);
  }

  @Test
  void stopsReadingWhileTheHostIsBlocked() throws Exception {
    isEchoing = false;
    var isHostReleased = new CompletableFuture<Boolean>();
    server.host.execute(isHostReleased::join);
    ByteBuf frames = Unpooled.buffer();
    // Several times what the buffers of both sockets hold.
    for (int index = 0; index < 48; index++) {
      frames.writeBytes(createFrame(createWrite(index, 1 << 20)));
    }
    var sending =
        new FutureTask<Void>(() -> {
          sendBytes(frames);
          return null;
        });
    new Thread(sending).start();

    try {
      assertThatExceptionOfType(TimeoutException.class)
          .isThrownBy(() -> sending.get(1, TimeUnit.SECONDS));
    } finally {
      isHostReleased.complete(true);
    }

    sending.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    for (int index = 0; index < 48; index++) {
      assertThat(takeNext(server.writes).offset()).isEqualTo(index);
    }
  }

  @Test
  void sendsFlushedOutputBeforeTermination() throws Exception {
    Peer peer = client.join();
    server.host.execute(() -> {
      peer.send(createWrite(5, 10));
      // A timer runs after the flush of the current batch.
      server.host.schedule(0, server.host::close);
    });

    server.host.getTermination().get(TIMEOUT_SECONDS, TimeUnit.SECONDS);

    assertReceived(createFrame(createWrite(5, 10)));
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void reportsProgressOfSlowUploadBeforeItsEnd() throws Exception {
    socket.close();
    connectSocket(NetworkHost.CLIENT_NODE_ID);
    ByteBuf frame = createFrame(createWrite(1, 100_000));

    while (socket.getInputStream().available() + tcpSocket.getInputStream().available() == 0) {
      sendBytes(frame.readSlice(100));
      TimeUnit.NANOSECONDS.sleep(Timing.RETRY_INTERVAL_NANOS);
    }

    assertReceived(createFrame(new UploadProgress(0)));
    assertThat(server.writes).isEmpty();
  }

  private Socket createSplittingSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (!isSplittingRecords) {
              out.write(bytes, offset, length);
              return;
            }
            for (int index = offset; index < offset + length; index++) {
              out.write(bytes[index]);
              // A round trip through the event loop lets it read the byte by itself.
              assertThat(server.getMetric("transport_protocol_errors_total")).isZero();
            }
          }
        };
      }
    };
  }

  private void assertEcho(Write write) throws IOException {
    sendBytes(createFrame(write));
    assertReceived(createFrame(write));
  }

  private void assertReceived(ByteBuf expectedBytes) throws IOException {
    InputStream expected = new ByteBufInputStream(expectedBytes);
    ByteBuf expectedMessages = Unpooled.buffer();
    while (expectedBytes.isReadable()) {
      expectedMessages.writeBytes(PlainSocketTest.readFrame(expected));
    }
    ByteBuf messages = Unpooled.buffer();
    while (messages.readableBytes() < expectedMessages.readableBytes()) {
      messages.writeBytes(PlainSocketTest.readFrame(socket.getInputStream()));
    }
    assertThat(messages).isEqualTo(expectedMessages);
  }

  private void sendBytes(ByteBuf bytes) throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
  }
}
