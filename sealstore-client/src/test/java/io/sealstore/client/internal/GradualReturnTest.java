package io.sealstore.client.internal;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.GradualReturn.MAX_SURPLUS_COUNT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Redirect;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Peer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The return of a busy connection from g1 to its home gateway g0. */
class GradualReturnTest {
  private record SentRead(
      String gatewayId, Peer peer, long requestId, CompletableFuture<?> result) {}

  private final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void leaveHomeGateway() {
    answerRead(sendRead());
    cluster.disconnectGateway();
    cluster.advanceTime(100);
    answerRead(sendRead());
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
  }

  @Test
  void sendsHomeGatewayOnlyAsManyRequestsAsItAnswers() {
    List<SentRead> homeReads = returnAndFillHomeGateway();
    for (int count = 0; count < 1000; count++) {
      SentRead read = sendRead();
      assertThat(read.gatewayId()).isEqualTo("g1");
      answerRead(read);
    }

    answerRead(homeReads.get(0));
    assertThat(sendReads(2)).extracting(SentRead::gatewayId).containsExactly("g0", "g1");
  }

  @Test
  void usesOnlyHomeGatewayBeforePreviousPeerIsClosed() {
    returnAndFillHomeGateway();
    cluster.pauseClient(2500);

    assertThat(sendReads(10)).extracting(SentRead::gatewayId).containsOnly("g0");
  }

  @Test
  void sendsFewRequestsToPausedPreviousGateway() {
    List<SentRead> homeReads = returnAndFillHomeGateway();
    assertThat(sendRead().gatewayId()).isEqualTo("g1");
    homeReads.forEach(this::answerRead);

    assertThat(sendReads(MAX_SURPLUS_COUNT + 1)).extracting(SentRead::gatewayId).containsOnly("g0");
  }

  @Test
  void endsAfterRefusalOfPreviousGateway() {
    returnAndFillHomeGateway();
    SentRead read = sendRead();
    cluster.sendReply(new Refusal(read.requestId(), Refusal.Reason.UNAVAILABLE, ""));

    assertThat(sendReads(10)).extracting(SentRead::gatewayId).containsOnly("g0");
  }

  @Test
  void endsAfterDisconnectOfPreviousGateway() {
    returnAndFillHomeGateway();
    cluster.environment.deliverDisconnect(sendRead().peer());

    assertThat(sendReads(10)).extracting(SentRead::gatewayId).containsOnly("g0");
  }

  @Test
  void leavesPausedHomeGatewayAlthoughPreviousGatewayAnswers() {
    List<SentRead> homeReads = returnAndFillHomeGateway();
    long endNanos = cluster.getNanoTime() + MILLISECONDS.toNanos(700);
    while (cluster.getNanoTime() < endNanos) {
      var unused = startRead();
      cluster.advanceTime(10);
      while (cluster.hasRequests()) {
        ClientMessage request = cluster.receiveRequest(ClientMessage.class);
        if (cluster.getLastGatewayId().equals("g1")) {
          cluster.sendReply(createReply(request.requestId()));
        }
      }
    }

    assertThat(homeReads).allSatisfy(read -> assertThat(read.result()).isCompleted());
  }

  @Test
  void movesAllRequestsAtOnceAfterRedirect() {
    cluster.sendReply(new Redirect(0, "g0"));
    answerPing();

    assertThat(sendReads(2 * MAX_SURPLUS_COUNT)).extracting(SentRead::gatewayId).containsOnly("g0");
  }

  /** Returns the reads that the home gateway has yet to answer. */
  private List<SentRead> returnAndFillHomeGateway() {
    cluster.advanceTime(10_000);
    var unused = startRead();
    answerPing();
    cluster.answerRead(SNAPSHOT, createValue("v"));
    List<SentRead> reads = sendReads(MAX_SURPLUS_COUNT);
    assertThat(reads).extracting(SentRead::gatewayId).containsOnly("g0");
    return reads;
  }

  private void answerPing() {
    cluster.sendReply(new Pong(cluster.receiveRequest(Ping.class).requestId(), true, true, 0, 0));
  }

  private List<SentRead> sendReads(int count) {
    return Stream.generate(this::sendRead).limit(count).toList();
  }

  private SentRead sendRead() {
    CompletableFuture<?> result = startRead();
    long requestId = cluster.receiveRequest(ReadRequest.class).requestId();
    return new SentRead(cluster.getLastGatewayId(), cluster.getLastPeer(), requestId, result);
  }

  private CompletableFuture<?> startRead() {
    return cluster.client.beginTransaction(DEFAULT).get(Key.of("seat", "a"));
  }

  private void answerRead(SentRead read) {
    cluster.environment.deliverMessage(read.peer(), createReply(read.requestId()));
    assertThat(read.result()).isCompleted();
  }

  private static ReadReply createReply(long requestId) {
    return new ReadReply(requestId, SNAPSHOT, List.of(createValue("v")));
  }
}
