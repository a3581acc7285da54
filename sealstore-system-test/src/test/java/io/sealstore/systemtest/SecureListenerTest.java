package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.sealstore.client.config.Address;
import io.sealstore.http.server.HttpLimits;
import io.sealstore.http.server.HttpListener;
import io.sealstore.http.server.Response;
import io.sealstore.http.server.Route;
import io.sealstore.http.server.SharedSettings;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The HTTP listener with TLS, against the JDK's client, which resumes sessions. */
@Timeout(120)
class SecureListenerTest {
  private static final InetAddress HOST = InetAddress.getLoopbackAddress();
  private static final int MAX_CONNECTION_COUNT = 8;
  private static final String REQUEST = "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n";
  private static final String LAST_REQUEST =
      "GET / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";

  private final EventLoopGroup eventLoops = EventLoops.createGroup("https-test", 1);
  private X509Bundle authority;
  private int port;

  @BeforeEach
  void startListener() throws Exception {
    authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle node = new CertificateBuilder().subject("CN=node,OU=node").buildIssuedBy(authority);
    var credentials =
        Credentials.parseCredentials(
            authority.getCertificatePEM(), node.getCertificatePEM() + node.getPrivateKeyPEM());
    try (var socket = new ServerSocket(0, 1, HOST)) {
      port = socket.getLocalPort();
    }
    var address = new Address(HOST.getHostAddress(), port);
    var limits = new HttpLimits(1 << 20, 1 << 20, MAX_CONNECTION_COUNT, Duration.ofMinutes(2));
    List<Route> routes = List.of(Route.ofGet("/", _ -> completedFuture(Response.ofJson(200, ""))));
    var settings = new SharedSettings();
    settings.setSettings(ClusterSettings.EMPTY);
    new HttpListener(address, credentials, settings, limits, new Metrics(), _ -> routes)
        .listen(eventLoops, address);
  }

  @AfterEach
  void stopListener() {
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  @Test
  void refusesOpenAndResumedConnectionsAfterExpiry() throws Exception {
    // Loads the classes, which would otherwise take much of the validity period.
    assertThat(exchangeText(connect(createClient(Instant.now().plusSeconds(3600))), LAST_REQUEST))
        .startsWith("HTTP/1.1 200");
    Instant expiry = Instant.now().plusSeconds(10);
    SSLContext client = createClient(expiry);
    Socket openSocket = connect(client);
    openSocket.getOutputStream().write(REQUEST.getBytes(UTF_8));
    assertThat(exchangeText(connect(client), LAST_REQUEST)).startsWith("HTTP/1.1 200");

    Thread.sleep(Duration.between(Instant.now(), expiry.plusSeconds(2)));

    // Neither request asks the listener to close the connection.
    assertThat(exchangeText(openSocket, REQUEST))
        .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 403", "expired at");
    assertThat(exchangeText(connect(client), REQUEST)).startsWith("HTTP/1.1 403");
  }

  @Test
  void servesClientAlthoughUnfinishedHandshakesFillLimit() throws Exception {
    SSLContext client = createClient(Instant.now().plusSeconds(3600));
    var idleSockets = new Socket[2 * MAX_CONNECTION_COUNT];
    for (int index = 0; index < idleSockets.length; index++) {
      idleSockets[index] = new Socket(HOST, port);
    }

    assertThat(exchangeText(connect(client), LAST_REQUEST)).startsWith("HTTP/1.1 200");

    for (Socket socket : idleSockets) {
      socket.close();
    }
  }

  private SSLContext createClient(Instant expiry) throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=client,OU=read-only")
            .notAfter(expiry)
            .buildIssuedBy(authority);
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(
        bundle.toKeyManagerFactory().getKeyManagers(),
        new TrustManager[] {authority.toTrustManager()},
        null);
    return context;
  }

  private Socket connect(SSLContext client) throws IOException {
    return client.getSocketFactory().createSocket(HOST, port);
  }

  private static String exchangeText(Socket socket, String text) throws IOException {
    try (socket) {
      socket.getOutputStream().write(text.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
