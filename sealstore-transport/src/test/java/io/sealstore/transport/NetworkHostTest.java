package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.CLUSTER_ID;
import static io.sealstore.transport.HostFixture.SERVER_ID;
import static io.sealstore.transport.HostFixture.TIMEOUT_SECONDS;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Limits;
import io.sealstore.protocol.message.LogMessage.Filled;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.transport.HostFixture.RecordingHost;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NetworkHostTest {
  private final HostFixture fixture = new HostFixture();
  private final RecordingHost server = fixture.createEchoServer();
  private InetSocketAddress address;
  private RecordingHost client;

  @BeforeEach
  void startServer() throws IOException {
    address = server.host.listen(ANY_PORT);
    client = fixture.createClient(address);
  }

  @AfterEach
  void stopEventLoops() {
    fixture.close();
  }

  @Test
  void deliversMessagesOfAllSizesInOrder() throws Exception {
    int[] sizes = new int[3000];
    Arrays.setAll(sizes, index -> index % 100 == 0 ? 100 * index : index % 257);
    sizes[1500] = Limits.MAX_FRAME_BYTES - 32;
    for (int index = 0; index < sizes.length; index++) {
      client.sendToServer(createWrite(index, sizes[index]));
    }
    for (int index = 0; index < sizes.length; index++) {
      Write echo = takeNext(client.writes);
      assertThat(echo.offset()).isEqualTo(index);
      assertThat(Arrays.mismatch(echo.entry(), createWrite(index, sizes[index]).entry()))
          .isEqualTo(-1);
    }
  }

  @Test
  void flushesAfterTimersAndAgainAfterLocalMessages() throws Exception {
    Environment environment = client.host.getEnvironment();
    Queue<Long> pendingHops = new ArrayDeque<>();
    environment.addMessageHandler(Filled.class, (sender, hop) -> pendingHops.add(hop.offset() + 1));
    environment.addFlushHandler(
        FlushStage.READ_REPLIES,
        () -> {
          Long hop = pendingHops.poll();
          if (hop != null && hop < 100) {
            environment.getPeer("client").send(new Filled(1, hop));
          } else if (hop != null) {
            environment.getPeer(SERVER_ID).send(createWrite(hop, 0));
          }
        });

    client.host.execute(() -> environment.schedule(1000, () -> pendingHops.add(0L)));

    assertThat(takeNext(client.writes).offset()).isEqualTo(100);
  }

  @Test
  void servesSocketsDuringEndlessLocalMessages() throws Exception {
    server.host.execute(() -> {
      server.host.getEnvironment().addMessageHandler(Filled.class, Peer::send);
      server.host.getPeer(SERVER_ID).send(new Filled(1, 1));
    });

    fixture.assertServerEchoes(address);
    server.host.close();
  }

  @Test
  void reportsDisconnectsAndReconnectsOnDemand() throws Exception {
    client.sendToServer(createWrite(1, 0));
    takeNext(client.writes);

    server.host.close();
    takeNext(client.disconnects);
    client.sendToServer(createWrite(2, 0));
    takeNext(client.disconnects);
    assertThat(client.getConnectionFailure()).isInstanceOf(ConnectException.class);

    fixture.createEchoServer().host.listen(address);
    client.sendToServer(createWrite(3, 0));
    assertThat(takeNext(client.writes).offset()).isEqualTo(3);
    assertThat(client.getConnectionFailure()).isNull();
  }

  @Test
  void reportsLocalDisconnectToBothEnds() throws Exception {
    client.sendToServer(createWrite(1, 0));
    takeNext(client.writes);

    client.host.execute(() -> client.host.getPeer(SERVER_ID).disconnect());

    assertThat(takeNext(client.disconnects)).isInstanceOf(OutboundPeer.class);
    assertThat(takeNext(server.disconnects)).isInstanceOf(InboundPeer.class);
    assertThat(server.getMetric("transport_inbound_connections")).isZero();
  }

  @Test
  void reportsUnconfiguredNodeAsDisconnected() throws Exception {
    client.host.execute(() -> client.host.getPeer("absent").send(createWrite(1, 0)));

    assertThat(takeNext(client.disconnects)).hasToString("absent");
  }

  @Test
  void rejectsOtherCluster() throws Exception {
    RecordingHost foreignClient = fixture.createHost("client", "other-cluster", address);

    foreignClient.sendToServer(createWrite(1, 0));

    takeNext(foreignClient.disconnects);
    takeNext(server.disconnects);
    assertThat(foreignClient.getConnectionFailure())
        .isInstanceOf(HandshakeException.class)
        .hasMessageContaining("clusterId=test-cluster, expected other-cluster");
    assertThat(server.writes).isEmpty();
  }

  @Test
  void rejectsOtherNodeAtConfiguredAddress() throws Exception {
    RecordingHost otherNode = fixture.createHost("other-node", CLUSTER_ID, address);
    RecordingHost misdirectedClient = fixture.createClient(otherNode.host.listen(ANY_PORT));

    misdirectedClient.sendToServer(createWrite(1, 0));

    takeNext(misdirectedClient.disconnects);
    assertThat(misdirectedClient.getConnectionFailure())
        .hasMessageContaining("nodeId=other-node, expected server");
  }

  @Test
  void closesConnectionInsteadOfSendingOversizedMessage() throws Exception {
    client.sendToServer(createWrite(1, Limits.MAX_FRAME_BYTES));

    takeNext(client.disconnects);
    assertThat(client.getConnectionFailure()).hasMessageContaining("outbound frameBytes=");
    client.sendToServer(createWrite(2, 0));
    assertThat(takeNext(client.writes).offset()).isEqualTo(2);
  }

  @Test
  void terminatesOnlyTheHostWhoseHandlerThrows() throws Exception {
    var failure = new IllegalStateException("violated invariant");
    var shutdown = new CompletableFuture<Boolean>();
    server.host.getEnvironment().addShutdownHandler(() -> shutdown.complete(true));
    server
        .host
        .getEnvironment()
        .addMessageHandler(
            Write.class,
            (sender, write) -> {
              throw failure;
            });

    client.host.execute(() -> {
      client.host.getPeer(SERVER_ID).send(createWrite(1, 0));
      client.host.getPeer(SERVER_ID).send(createWrite(2, 0));
    });

    assertThatThrownBy(() -> server.host.getTermination().get(TIMEOUT_SECONDS, SECONDS))
        .hasCause(failure);
    takeNext(client.disconnects);
    assertThat(shutdown).isCompleted();
    assertThat(server.writes).extracting(Write::offset).containsExactly(1L);
    assertThat(client.writes).as("replies queued before the failure").isEmpty();
    assertThat(client.host.getTermination()).isNotDone();
  }

  @Test
  void refusesConnectionsBeyondTheLimit() throws Exception {
    RecordingHost limitedServer = fixture.createEchoServer();
    InetSocketAddress limitedAddress = limitedServer.host.listen(ANY_PORT, 1);
    fixture.assertServerEchoes(limitedAddress);
    RecordingHost secondClient = fixture.createClient(limitedAddress);

    secondClient.sendToServer(createWrite(1, 0));

    takeNext(secondClient.disconnects);
    assertThat(limitedServer.getMetric("transport_refused_connections_total")).isEqualTo(1);
  }

  @Test
  void namesAddressThatIsInUse() {
    assertThatThrownBy(() -> fixture.createEchoServer().host.listen(address))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + address.getPort());
  }
}
