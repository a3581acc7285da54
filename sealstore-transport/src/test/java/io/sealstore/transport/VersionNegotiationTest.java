package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.codec.UnsupportedVersionException;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.transport.HostFixture.RecordingHost;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionNegotiationTest {
  @AutoClose private final HostFixture fixture = new HostFixture();
  private final RecordingHost server = fixture.createEchoServer();

  @ParameterizedTest
  @CsvSource({"4, 5, 4", "5, 4, 4", "5, 5, 5"})
  void deliversEarlyMessagesInHighestCommonVersion(
      int clientVersion, int serverVersion, int expectedVersion) throws Exception {
    RecordingHost client =
        connectClient(new VersionRange(4, clientVersion), new VersionRange(4, serverVersion));

    assertThat(takeNext(client.writes).entry()).isEqualTo(createWrite(1, 200_000).entry());
    assertThat(takeNext(client.writes).offset()).isEqualTo(2);
    client.host.close();
    assertThat(((SocketPeer) takeNext(server.disconnects)).getVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void sendsNothingToEndThatIsTooNew() throws Exception {
    assertRefusal(
        connectClient(new VersionRange(4, 4), new VersionRange(5, 6)),
        "the other end is too new: it supports version=5..6, and this end supports version=4");
  }

  @Test
  void sendsNothingToEndThatIsTooOld() throws Exception {
    assertRefusal(
        connectClient(new VersionRange(5, 5), new VersionRange(4, 4)),
        "the other end is too old: it supports version=4, and this end supports version=5");
  }

  private void assertRefusal(RecordingHost client, String expectedMessage) throws Exception {
    takeNext(client.disconnects);
    takeNext(server.disconnects);

    assertThat(client.getConnectionFailure())
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessage(expectedMessage);
    assertThat(server.getMetric("transport_received_messages_total")).isZero();
  }

  /** Sends two messages before the connection exists. */
  private RecordingHost connectClient(VersionRange clientVersions, VersionRange serverVersions)
      throws IOException {
    server.host.getEnvironment().setVersions(serverVersions);
    RecordingHost client = fixture.createClient(server.host.listen(ANY_PORT));
    client.host.getEnvironment().setVersions(clientVersions);
    client.host.execute(() -> {
      client.host.getPeer(HostFixture.SERVER_ID).send(createWrite(1, 200_000));
      client.host.getPeer(HostFixture.SERVER_ID).send(createWrite(2, 10));
    });
    return client;
  }
}
