package io.sealstore.transport;

import static io.sealstore.transport.ClusterAddresses.UNKNOWN_CLUSTER_ID;
import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.SERVER_ID;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.LayoutMessage.LogReport;
import io.sealstore.protocol.message.Message;
import io.sealstore.transport.HostFixture.RecordingHost;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client of the clusters east and west finds a cluster with a third id at their addresses. */
class RebuiltClusterTest {
  private static final long CLIENT_LOG_ID = 7;
  private static final long OTHER_LOG_ID = 8;
  private static final String REBUILT_ID = "rebuilt-east";

  @AutoClose private final HostFixture fixture = new HostFixture();
  private final BlockingQueue<Message> otherLogMessages = new LinkedBlockingQueue<>();

  @Test
  void acceptsRebuiltClusterWithNewId() throws Exception {
    RecordingHost client = connectClient(CLIENT_LOG_ID, CLIENT_LOG_ID, /* isSuccessor= */ false);

    client.sendToServer(createWrite(1, 10));

    assertThat(takeNext(client.writes).offset()).isEqualTo(1);
  }

  @Test
  void acceptsLogThatFailoverHasDerivedFromThatOfClient() throws Exception {
    RecordingHost client = connectClient(CLIENT_LOG_ID, OTHER_LOG_ID, /* isSuccessor= */ true);

    client.sendToServer(createWrite(1, 10));

    assertThat(takeNext(otherLogMessages)).isInstanceOf(LogReport.class);
  }

  @Test
  void refusesUnrelatedLog() throws Exception {
    RecordingHost client = connectClient(CLIENT_LOG_ID, OTHER_LOG_ID, /* isSuccessor= */ false);

    client.sendToServer(createWrite(1, 10));

    takeNext(client.disconnects);
    assertThat(client.getConnectionFailure()).hasMessageContaining("unrelated log");
    assertThat(otherLogMessages).isEmpty();
  }

  @Test
  void acceptsOnlyIdsOfItsFilesBeforeItHasLog() throws Exception {
    RecordingHost client = connectClient(LogIds.NONE, LogIds.NONE, /* isSuccessor= */ false);

    client.sendToServer(createWrite(1, 10));
    takeNext(client.disconnects);
    assertThat(client.getConnectionFailure()).hasMessageContaining("clusterId=" + REBUILT_ID);

    client.host.execute(() -> client.host.addClusterId(REBUILT_ID));
    client.sendToServer(createWrite(2, 10));
    assertThat(takeNext(client.writes).offset()).isEqualTo(2);
  }

  /** This client has only addresses, and has followed a failover from east to west. */
  @ParameterizedTest
  @CsvSource({"east, 0, true", "east, 7, true", "rebuilt-east, 0, true", "rebuilt-east, 7, false"})
  void acceptsRebuiltClusterAfterItHasLearnedBothIds(String id, long logId, boolean isKnown)
      throws HandshakeException {
    var addresses =
        new ClusterAddresses(
            UNKNOWN_CLUSTER_ID,
            Map.of(),
            /* credentials= */ null,
            /* delegator= */ null,
            /* secondClusterId= */ UNKNOWN_CLUSTER_ID);
    NetworkHost client = fixture.createHost(NetworkHost.CLIENT_NODE_ID, addresses).host;
    client.getEnvironment().setLogId(logId);
    client.acceptPreamble("east", "gateway-1");
    client.acceptPreamble("west", "gateway-1");

    assertThat(client.acceptPreamble(id, "gateway-1")).isEqualTo(isKnown);
  }

  /** The server echoes the messages of its own log, and reports that log after any other. */
  private RecordingHost connectClient(long clientLogId, long serverLogId, boolean isSuccessor)
      throws IOException {
    NetworkHost server = fixture.createEchoServer(REBUILT_ID).host;
    server.getEnvironment().setLogId(serverLogId);
    server
        .getEnvironment()
        .setLogMismatchHandler(
            (sender, logId, message) -> sender.send(new LogReport(true, isSuccessor)));
    RecordingHost client =
        fixture.createHost(
            NetworkHost.CLIENT_NODE_ID,
            new ClusterAddresses(
                "east",
                Map.of(SERVER_ID, server.listen(ANY_PORT)),
                /* credentials= */ null,
                /* delegator= */ null,
                "west"));
    client.host.getEnvironment().setLogId(clientLogId);
    client
        .host
        .getEnvironment()
        .setLogMismatchHandler((sender, logId, message) -> otherLogMessages.add(message));
    return client;
  }
}
