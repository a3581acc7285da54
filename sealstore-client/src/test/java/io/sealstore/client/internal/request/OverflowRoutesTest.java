package io.sealstore.client.internal.request;

import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ReadMode;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The client's own gateway, g0, has reported that it is congested. */
class OverflowRoutesTest {
  private static final Key KEY = Key.of("t", "p");
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withReadMode(ReadMode.BARRIER);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final Peer ownGateway;

  OverflowRoutesTest() {
    assertThat(serveRead(cluster.client)).isEqualTo("g0");
    ownGateway = cluster.getLastPeer();
    reportCongestion(ownGateway);
  }

  @Test
  void readsAtOtherGatewayAndCommitsAtOwn() {
    var result =
        cluster.client.runTransaction(tx -> tx.get(KEY).thenAccept(value -> tx.delete(KEY)));

    cluster.answerRead(SNAPSHOT, createValue("v"));
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    cluster.acceptCommit();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
    assertThat(result).isCompleted();
  }

  @Test
  void sharesOneRouteAmongConnectionsAndClosesItWhenIdle() {
    AsyncSealstoreClient other = cluster.core.createClient(cluster.core.createChannel(0, null));
    assertThat(serveRead(other)).isEqualTo("g0");

    assertThat(List.of(serveRead(cluster.client), serveRead(other))).containsOnly("g1");
    assertThat(cluster.openPeers).hasSize(3);

    cluster.advanceTime(100);
    assertThat(serveRead(other)).isEqualTo("g0");
    cluster.advanceTime(20_000);
    assertThat(cluster.openPeers).hasSize(2).contains(ownGateway);
  }

  @Test
  void refusesNothingThatOtherGatewayServes() {
    cluster.sendReply(ownGateway, new Overload(0, /* sendPercent= */ 2));

    for (int count = 0; count < 100; count++) {
      assertThat(serveRead(cluster.client)).isEqualTo("g1");
    }
  }

  @Test
  void staysAtOwnGatewayIfOtherIsCongestedToo() {
    assertThat(serveRead(cluster.client)).isEqualTo("g1");
    reportCongestion(cluster.getLastPeer());

    assertThat(serveRead(cluster.client)).isEqualTo("g0");

    cluster.advanceTime(1000);
    reportCongestion(ownGateway);
    assertThat(serveRead(cluster.client)).isEqualTo("g0");

    cluster.advanceTime(100);
    reportCongestion(ownGateway);
    assertThat(serveRead(cluster.client)).isEqualTo("g1");
  }

  @Test
  void avoidsGatewayWithReducedWeight() {
    cluster.sendReply(
        ownGateway, new Pong(0, List.of(new GatewayWeight("g1", 50)), /* isCongested= */ true));

    assertThat(serveRead(cluster.client)).isEqualTo("g0");
  }

  @Test
  void usesGatewayWithSlightlyReducedWeight() {
    cluster.sendReply(
        ownGateway, new Pong(0, List.of(new GatewayWeight("g1", 99)), /* isCongested= */ true));

    assertThat(serveRead(cluster.client)).isEqualTo("g1");
  }

  @Test
  void postponesPingWhileOtherConnectionHearsOfCongestion() {
    cluster.core.setGatewayIds(List.of("g0"));
    var unused = startRead(cluster.core.createClient(cluster.core.createChannel(0, null)));
    cluster.receiveRequest(ReadRequest.class);

    for (int millis = 0; millis < 1100; millis += 50) {
      assertThat(cluster.hasRequests()).isEqualTo(millis > 1000);
      reportCongestion(ownGateway);
      cluster.advanceTime(50);
    }

    assertThat(cluster.isNextRequest(Ping.class)).isTrue();
  }

  @Test
  void sendsFewReadsToSilentGateway() {
    List<String> gatewayIds = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      var unused = startRead(cluster.client);
      cluster.receiveRequest(ReadRequest.class);
      gatewayIds.add(cluster.getLastGatewayId());
    }

    assertThat(Collections.frequency(gatewayIds, "g1")).isEqualTo(16);
  }

  @Test
  void resendsReadToOwnGatewayAfterRouteHasFailed() {
    var result = startRead(cluster.client);
    cluster.receiveRequest(ReadRequest.class);
    cluster.disconnectGateway();

    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(cluster.getLastPeer()).isEqualTo(ownGateway);
    assertThat(result).isCompleted();
  }

  @Test
  void retriesRefusedReadAtOtherGateway() {
    cluster.advanceTime(100);
    var result = startRead(cluster.client);
    reportCongestion(ownGateway);
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.OVERLOADED);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");

    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    assertThat(result).isCompleted();
  }

  private void reportCongestion(Peer gateway) {
    cluster.sendReply(gateway, new Pong(0, List.of(), /* isCongested= */ true));
  }

  private static CompletableFuture<?> startRead(AsyncSealstoreClient client) {
    return client.runTransaction(OPTIONS, tx -> tx.get(KEY));
  }

  /** Returns the id of the gateway that has received the read. */
  private String serveRead(AsyncSealstoreClient client) {
    var result = startRead(client);
    cluster.answerRead(SNAPSHOT, createValue("v"));
    assertThat(result).isCompleted();
    return cluster.getLastGatewayId();
  }
}
