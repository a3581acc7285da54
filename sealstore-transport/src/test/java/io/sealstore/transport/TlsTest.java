package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.SERVER_ID;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.transport.HostFixture.RecordingHost;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.Identity;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class TlsTest {
  @Parameter boolean isOffloaded;
  @TempDir Path directory;
  private final HostFixture fixture = new HostFixture();
  private X509Bundle authority;
  private RecordingHost server;
  private InetSocketAddress address;

  @BeforeEach
  void startServer() throws Exception {
    authority = createAuthority("CN=first");
    startServerAs(new Identity(SERVER_ID, Access.NODE));
  }

  @AfterEach
  void stopHosts() {
    fixture.close();
  }

  @Test
  void deliversSmallAndLargeMessagesOfNodesInOrder() throws Exception {
    RecordingHost node = createClient(new Identity("node", Access.NODE), authority);
    int[] sizes = {0, 16_384, 3 << 20, 1};
    for (int size : sizes) {
      node.sendToServer(createWrite(size, size));
    }

    for (int size : sizes) {
      assertThat(takeNext(server.writes).entry()).isEqualTo(createWrite(size, size).entry());
    }
  }

  @Test
  void acceptsMoreConnectionsThanOneIterationStarts() throws Exception {
    RecordingHost node = createClient(new Identity("node", Access.NODE), authority);
    int connectionCount = 100;
    node.host.execute(() -> {
      for (int index = 0; index < connectionCount; index++) {
        node.host.createPeer(SERVER_ID).send(createWrite(index, 1));
      }
    });

    for (int index = 0; index < connectionCount; index++) {
      takeNext(server.writes);
    }
    assertThat(server.getMetric("transport_inbound_connections")).isEqualTo(connectionCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_ONLY", "READ_WRITE", "ADMIN"})
  void closesConnectionOfClientThatWritesToStorage(Access access) throws Exception {
    RecordingHost client = createClient(new Identity("client", access), authority);

    assertWriteIsRejected(client);

    assertThat(server.getMetric("transport_denied_messages_total")).isEqualTo(1);
  }

  @Test
  void refusesReplyFromClient() throws Exception {
    RecordingHost client = createClient(new Identity("client", Access.ADMIN), authority);
    var pongs = new LinkedBlockingQueue<Pong>();
    var refusals = new LinkedBlockingQueue<Refusal>();
    server.host.execute(() ->
        server
            .host
            .getEnvironment()
            .addMessageHandler(Pong.class, (peer, pong) -> pongs.add(pong)));
    client
        .host
        .getEnvironment()
        .addMessageHandler(Refusal.class, (peer, refusal) -> refusals.add(refusal));

    client.host.execute(() -> client.host.getPeer(SERVER_ID).send(new Pong(7, List.of())));

    assertThat(takeNext(refusals).reason()).isEqualTo(Refusal.Reason.PERMISSION_DENIED);
    assertThat(pongs).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"other, NODE, certificateName=other", "server, ADMIN, certificateAccess=admin"})
  void sendsNothingToWrongServer(String name, Access access, String expectedMessage)
      throws Exception {
    startServerAs(new Identity(name, access));
    RecordingHost node = createClient(new Identity("node", Access.NODE), authority);

    assertWriteIsRejected(node);

    assertThat(node.getConnectionFailure()).hasMessageContaining(expectedMessage);
  }

  /** The client trusts both authorities, so only the server's check in the handshake differs. */
  @Test
  void rejectsCertificateOfAnotherAuthorityAfterValidOneOfSameName() throws Exception {
    var identity = new Identity("node", Access.NODE);
    createClient(identity, authority).sendToServer(createWrite(1, 0));
    takeNext(server.writes);

    X509Bundle other = createAuthority("CN=first");
    X509Bundle bundle = createBuilder().subject(identity.toSubject()).buildIssuedBy(other);
    var credentials =
        Credentials.parseCredentials(
            authority.getCertificatePEM() + other.getCertificatePEM(),
            bundle.getCertificatePEM() + bundle.getPrivateKeyPEM());
    assertWriteIsRejected(createTlsHost(identity.name(), address, credentials));
  }

  @Test
  void rejectsPlaintextClient() throws Exception {
    assertWriteIsRejected(fixture.createClient(address));
  }

  @Test
  void namesPlaintextServer() throws Exception {
    server = fixture.createEchoServer();
    address = server.host.listen(ANY_PORT);
    RecordingHost node = createClient(new Identity("node", Access.NODE), authority);

    assertWriteIsRejected(node);

    assertThat(node.getConnectionFailure()).hasMessageContaining("does not use TLS");
  }

  /** The second successor has the name of the retired authority, and another key. */
  @ParameterizedTest
  @ValueSource(strings = {"CN=second", "CN=first"})
  void closesOpenConnectionsOfRetiredAuthority(String successorName) throws Exception {
    RecordingHost node = createClient(new Identity("node", Access.NODE), authority);
    node.sendToServer(createWrite(1, 0));
    takeNext(server.writes);

    authority = createAuthority(successorName);
    writeFiles(directory.resolve("server"), new Identity(SERVER_ID, Access.NODE), authority);

    takeNext(node.disconnects);
    assertWriteIsRejected(node);
    createClient(new Identity("node", Access.NODE), authority).sendToServer(createWrite(2, 0));
    assertThat(takeNext(server.writes).offset()).isEqualTo(2);
  }

  /** The server keeps the earlier authority, as one with a leaked key would. */
  @ParameterizedTest
  @ValueSource(strings = {"CN=second", "CN=first"})
  void closesOutboundConnectionsToServerOfRetiredAuthority(String successorName) throws Exception {
    var identity = new Identity("node", Access.NODE);
    RecordingHost node = createClient(identity, authority);
    node.sendToServer(createWrite(1, 0));
    node.host.execute(() -> node.host.createPeer(SERVER_ID).send(createWrite(2, 0)));
    takeNext(server.writes);
    takeNext(server.writes);

    authority = createAuthority(successorName);
    writeFiles(directory.resolve("client"), identity, authority);

    takeNext(node.disconnects);
    takeNext(node.disconnects);
    assertThat(node.getConnectionFailure()).hasMessageContaining("CN=first\" has been retired");
    assertWriteIsRejected(node);
  }

  @Test
  void closesOpenConnectionWhenCertificateExpires() throws Exception {
    var identity = new Identity("node", Access.NODE);
    RecordingHost node = null;
    // A machine can be so busy that the certificate expires before the handshake.
    for (long seconds = 4; server.writes.poll() == null; seconds *= 2) {
      X509Bundle bundle =
          createBuilder()
              .subject(identity.toSubject())
              .notAfter(Instant.now().plusSeconds(seconds))
              .buildIssuedBy(authority);
      node =
          createTlsHost(
              "node",
              address,
              Credentials.parseCredentials(
                  authority.getCertificatePEM(),
                  bundle.getCertificatePEM() + bundle.getPrivateKeyPEM()));
      node.sendToServer(createWrite(1, 0));
      takeNext(node.disconnects);
    }

    assertWriteIsRejected(node);
  }

  @Test
  void acceptsNodeAlthoughUnfinishedHandshakesFillLimit() throws Exception {
    server =
        createTlsHost(
            SERVER_ID,
            ANY_PORT,
            loadCredentials("server", new Identity(SERVER_ID, Access.NODE), authority));
    address = server.host.listen(ANY_PORT, /* maxConnectionCount= */ 2);
    RecordingHost node = createClient(new Identity("node", Access.NODE), authority);
    try (var first = new Socket(address.getAddress(), address.getPort());
        var second = new Socket(address.getAddress(), address.getPort())) {
      node.sendToServer(createWrite(1, 0));
      takeNext(server.writes);
      try (var third = new Socket(address.getAddress(), address.getPort())) {
        assertThat(first.getInputStream().read()).isEqualTo(-1);
        assertThat(second.getInputStream().read()).isEqualTo(-1);
        assertThat(third.isConnected()).isTrue();
      }
    }

    node.sendToServer(createWrite(2, 0));
    takeNext(server.writes);
    assertThat(node.disconnects).isEmpty();
  }

  @Test
  void namesUnusableCredentials() throws Exception {
    Path serverDirectory = directory.resolve("server");
    CertificateBuilder builder = createBuilder().subject("CN=x,OU=node");
    X509Bundle expired =
        builder.copy().notAfter(Instant.now().minus(1, DAYS)).buildIssuedBy(authority);
    Files.writeString(
        serverDirectory.resolve("expired.pem"),
        expired.getCertificatePEM() + expired.getPrivateKeyPEM());
    Files.writeString(
        serverDirectory.resolve("mixed.pem"),
        builder.buildIssuedBy(authority).getCertificatePEM() + expired.getPrivateKeyPEM());

    assertLoadFails("absent", "NoSuchFileException");
    assertLoadFails("expired", "expired at");
    assertLoadFails("mixed", "does not match");
  }

  private void assertLoadFails(String identityName, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Credentials(directory.resolve("server"), identityName))
        .withMessageContainingAll(identityName + ".pem", expectedMessage);
  }

  private void assertWriteIsRejected(RecordingHost client) throws InterruptedException {
    client.sendToServer(createWrite(1, 10));
    takeNext(client.disconnects);
    assertThat(server.writes).isEmpty();
  }

  private void startServerAs(Identity identity) throws Exception {
    server = createTlsHost(SERVER_ID, ANY_PORT, loadCredentials("server", identity, authority));
    address = server.host.listen(ANY_PORT);
  }

  private RecordingHost createClient(Identity identity, X509Bundle issuer) throws Exception {
    return createTlsHost(identity.name(), address, loadCredentials("client", identity, issuer));
  }

  private RecordingHost createTlsHost(
      String nodeId, InetSocketAddress serverAddress, Credentials credentials) {
    RecordingHost result = fixture.createTlsHost(nodeId, serverAddress, credentials);
    if (isOffloaded) {
      fixture.offloadSockets(result.host);
    }
    return result;
  }

  private Credentials loadCredentials(String machine, Identity identity, X509Bundle issuer)
      throws Exception {
    writeFiles(directory.resolve(machine), identity, issuer);
    return new Credentials(directory.resolve(machine), identity.name());
  }

  private void writeFiles(Path machineDirectory, Identity identity, X509Bundle issuer)
      throws Exception {
    X509Bundle bundle = createBuilder().subject(identity.toSubject()).buildIssuedBy(issuer);
    Files.createDirectories(machineDirectory);
    Files.writeString(machineDirectory.resolve("ca.crt"), authority.getCertificatePEM());
    Files.writeString(
        machineDirectory.resolve(identity.name() + ".pem"),
        bundle.getCertificatePEM() + bundle.getPrivateKeyPEM());
  }

  static X509Bundle createAuthority(String subject) throws Exception {
    return createBuilder().subject(subject).setIsCertificateAuthority(true).buildSelfSigned();
  }

  static CertificateBuilder createBuilder() {
    return new CertificateBuilder().notBefore(Instant.now().minus(2, DAYS));
  }
}
