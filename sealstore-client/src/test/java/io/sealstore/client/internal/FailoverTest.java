package io.sealstore.client.internal;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static io.sealstore.client.internal.ScriptedCluster.encodeText;
import static io.sealstore.client.internal.ScriptedCluster.getFailure;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Redirect;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Failure detection, resending and the pairing of replies. */
class FailoverTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void leavesPausedGatewayWithinOneSecond() {
    var result = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.receiveRequest(Ping.class);
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    assertThat(cluster.getNanoTime()).isLessThan(SECONDS.toNanos(1));
  }

  @Test
  void waitsLongerForTlsHandshakeThanForPing() {
    cluster.isHandshakePending = true;
    var result = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.receiveRequest(ReadRequest.class);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    assertThat(cluster.getNanoTime()).isBetween(SECONDS.toNanos(3), SECONDS.toNanos(4));
  }

  @Test
  void keepsConnectionWhoseFirstReplyIsSlowAfterSlowHandshake() {
    cluster.isHandshakePending = true;
    var result = startRead("a");
    ReadRequest request = cluster.receiveRequest(ReadRequest.class);
    cluster.advanceTime(500);
    cluster.isHandshakePending = false;
    cluster.receiveRequest(Ping.class);
    cluster.advanceTime(1000);
    cluster.sendReply(new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v"))));

    assertThat(result).isCompleted();
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void returnsToUnhealthyGatewayWithinOneSecondIfNextHandshakeStalls() {
    var result = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.sendReply(new Pong(cluster.receiveRequest(Ping.class).requestId(), false, false, 0, 0));
    cluster.isHandshakePending = true;
    cluster.receiveRequest(ReadRequest.class);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
    assertThat(cluster.getNanoTime()).isLessThan(SECONDS.toNanos(1));
  }

  @Test
  void leavesUnhealthyGateway() {
    var result = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.sendReply(new Pong(cluster.receiveRequest(Ping.class).requestId(), false, false, 0, 0));
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
  }

  @Test
  void followsRedirectOnlyToGatewayWithSpareCapacityAndAtLimitedRate() {
    assertThat(redirectConnection("g1", /* hasSpareCapacity= */ false)).isEqualTo("g0");
    cluster.sendReply(new Redirect(0, "g1"));
    assertThat(cluster.hasRequests()).isFalse();
    cluster.advanceTime(3000);
    assertThat(redirectConnection("g1", /* hasSpareCapacity= */ true)).isEqualTo("g1");
  }

  @Test
  void keepsNewGatewayWhenPreviousOneIsUnavailable() {
    var result = startRead("a");
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.UNAVAILABLE);
    ReadRequest request = cluster.receiveRequest(ReadRequest.class);
    Peer previousGateway = followRedirect("g1", /* hasSpareCapacity= */ true);
    refuseRequest(previousGateway, request, Refusal.Reason.UNAVAILABLE);
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
  }

  @Test
  void ignoresOverloadOfPreviousGatewayInAdmissionRate() {
    List<ReadRequest> requests = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      var unused = startRead("a");
      requests.add(cluster.receiveRequest(ReadRequest.class));
    }
    Peer previousGateway = followRedirect("g1", /* hasSpareCapacity= */ true);
    requests.forEach(request -> refuseRequest(previousGateway, request, Refusal.Reason.OVERLOADED));
    var unused = startRead("b");

    assertThat(cluster.connection.core.getAdmissionRate("g1").isThrottling()).isFalse();
  }

  @Test
  void startsAtPreferredGatewayAndReturnsToIt() {
    var client = cluster.connection.core.createConnection(0, "g1").createClient();
    var first = client.beginTransaction(DEFAULT).get(Key.of("seat", "a"));
    cluster.receiveRequest(ReadRequest.class);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    cluster.disconnectGateway();
    cluster.answerRead(SNAPSHOT, createValue("v"));
    assertThat(first).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");

    cluster.advanceTime(10_000);
    var second = client.beginTransaction(DEFAULT).get(Key.of("seat", "a"));
    cluster.receiveRequest(Ping.class);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    cluster.answerRead(SNAPSHOT, createValue("v"));
    assertThat(second).isCompleted();
  }

  @Test
  void leavesGatewayAfterSecondRefusalAsUnavailable() {
    var result = startRead("a");
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.UNAVAILABLE);
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.UNAVAILABLE);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
  }

  @Test
  void staysLongerAtEachGatewayWhileAllAreUnavailable() {
    List<Long> moveMillis = runOutage(/* isOtherShardServing= */ false);

    assertThat(moveMillis).hasSize(6);
    assertThat(moveMillis.get(2)).isLessThan(1000);
    // The backoffs of the resend and of the reconnect, and the resend interval, add up to 1.8 s.
    assertThat(moveMillis.get(3) - moveMillis.get(2)).isBetween(1900L, 3800L);
    assertThat(moveMillis.get(4) - moveMillis.get(3)).isBetween(3900L, 5800L);
    assertThat(moveMillis.get(5) - moveMillis.get(4)).isBetween(7900L, 9800L);
  }

  @Test
  void staysLongerAtEachGatewayWhileOneShardIsUnavailable() {
    assertThat(runOutage(/* isOtherShardServing= */ true)).hasSize(6);
  }

  @Test
  void leavesUnavailableGatewayAtOnceAfterOutageHasEnded() {
    runOutage(/* isOtherShardServing= */ false);
    serveRequests(6000);
    String gatewayId = cluster.getLastGatewayId();
    var unused = startRead("a");
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.UNAVAILABLE);
    cluster.refuseRequest(ReadRequest.class, Refusal.Reason.UNAVAILABLE);
    cluster.receiveRequest(ReadRequest.class);

    assertThat(cluster.getLastGatewayId()).isNotEqualTo(gatewayId);
  }

  @Test
  void resendsOneRefusedRequestPerIntervalDuringOutage() {
    var results = IntStream.range(0, 100).mapToObj(index -> startRead("a" + index)).toList();
    int refusalCount = 0;
    while (cluster.getNanoTime() < SECONDS.toNanos(5)) {
      cluster.refuseRequest(ReadRequest.class, Refusal.Reason.UNAVAILABLE);
      refusalCount += cluster.getNanoTime() >= SECONDS.toNanos(1) ? 1 : 0;
    }
    assertThat(refusalCount).isBetween(6, 10);

    serveRequests(1500);
    assertThat(results).allMatch(CompletableFuture::isDone);
    assertThat(results).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void pingsHomeGatewayAtGrowingIntervalsAfterOutage() {
    runOutage(/* isOtherShardServing= */ false);
    cluster.disconnectGateway();
    serveRequests(3000);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    int pingCount = 0;
    for (int second = 0; second < 120; second++) {
      cluster.advanceTime(1000);
      var unused = startRead("a");
      ClientMessage request = cluster.receiveRequest(ClientMessage.class);
      if (request instanceof Ping) {
        pingCount++;
        cluster.sendReply(new Pong(request.requestId(), true, false, 0, 0));
        request = cluster.receiveRequest(ReadRequest.class);
      }
      cluster.sendReply(new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v"))));
    }

    assertThat(pingCount).isBetween(3, 5);
  }

  @Test
  void resendsLostRequestToHealthyGatewayAndIgnoresLateReply() {
    var result = startRead("a");
    ReadRequest first = cluster.receiveRequest(ReadRequest.class);
    ClientMessage next = cluster.receiveRequest(Ping.class);
    while (next instanceof Ping) {
      cluster.sendReply(new Pong(next.requestId(), true, true, 0, 0));
      next = cluster.receiveRequest(ClientMessage.class);
    }
    cluster.sendReply(new ReadReply(first.requestId(), SNAPSHOT, List.of(createValue("late"))));
    cluster.sendReply(new ReadReply(next.requestId(), SNAPSHOT, List.of(createValue("v"))));

    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
    assertThat(getValue(result)).contains(encodeText("v"));
  }

  @Test
  void resendsSlowRequestPromptlyAfterDisconnect() {
    var unused = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.advanceTime(70);

    cluster.disconnectGateway();
    cluster.advanceTime(40);

    assertThat(cluster.hasRequests()).isTrue();
    cluster.receiveRequest(ReadRequest.class);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
  }

  @Test
  void keepsGatewayAfterOwnPause() {
    var result = startRead("a");
    ReadRequest request = cluster.receiveRequest(ReadRequest.class);
    cluster.receiveRequest(Ping.class);
    cluster.pauseClient(5000);
    cluster.advanceTime(100);
    cluster.sendReply(new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v"))));

    assertThat(result).isCompleted();
    assertThat(cluster.hasRequests()).isFalse();
  }

  @Test
  void explainsTimeoutAndThenStopsTicking() {
    var result = startRead("a");
    cluster.advanceTime(9_990);
    assertThat(result).isNotDone();
    cluster.advanceTime(30);

    var failure = getFailure(result, NotAppliedException.class);
    assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT);
    assertThat(failure).hasMessageContaining("did not answer a ping");
    assertThat(cluster.getTimerCount()).isZero();
  }

  @Test
  void pairsRepliesInAnyOrderWithOneTimer() {
    List<CompletableFuture<Optional<byte[]>>> results = new ArrayList<>();
    List<ReadRequest> unanswered = new ArrayList<>();
    var random = new Random(1);
    for (int round = 0; round < 50; round++) {
      for (int count = 0; count < 40; count++) {
        results.add(startRead(Integer.toString(results.size())));
        unanswered.add(cluster.receiveRequest(ReadRequest.class));
      }
      Collections.shuffle(unanswered, random);
      while (unanswered.size() > (round < 49 ? 10 * round : 0)) {
        ReadRequest request = unanswered.remove(unanswered.size() - 1);
        cluster.sendReply(
            new ReadReply(
                request.requestId(),
                SNAPSHOT,
                List.of(createValue(request.keys().get(0).getPartitionKey()))));
      }
    }

    assertThat(cluster.getTimerCount()).isEqualTo(1);
    for (int index = 0; index < results.size(); index++) {
      assertThat(getValue(results.get(index))).contains(encodeText(Integer.toString(index)));
    }
  }

  /** Refuses a read as unavailable for 25 s, and returns the time of each change of gateway. */
  private List<Long> runOutage(boolean isOtherShardServing) {
    var options = DEFAULT.withTimeout(Duration.ofSeconds(60));
    var unused = cluster.client.beginTransaction(options).get(Key.of("seat", "a"));
    List<Long> moveMillis = new ArrayList<>();
    String gatewayId = "g0";
    while (cluster.getNanoTime() < SECONDS.toNanos(25)) {
      ReadRequest request = cluster.receiveRequest(ReadRequest.class);
      if (!cluster.getLastGatewayId().equals(gatewayId)) {
        gatewayId = cluster.getLastGatewayId();
        moveMillis.add(NANOSECONDS.toMillis(cluster.getNanoTime()));
      }
      if (isOtherShardServing) {
        unused = startRead("b");
        cluster.answerRead(SNAPSHOT, createValue("v"));
      }
      refuseRequest(cluster.getLastPeer(), request, Refusal.Reason.UNAVAILABLE);
    }
    return moveMillis;
  }

  private void serveRequests(long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += 10) {
      cluster.advanceTime(10);
      while (cluster.hasRequests()) {
        cluster.answerRead(SNAPSHOT, createValue("v"));
      }
    }
  }

  /** Returns the gateway that receives the next read. */
  private String redirectConnection(String gatewayId, boolean hasSpareCapacity) {
    var first = startRead("before");
    cluster.answerRead(SNAPSHOT, createValue("v"));
    followRedirect(gatewayId, hasSpareCapacity);
    var second = startRead("after");
    cluster.answerRead(SNAPSHOT, createValue("v"));
    assertThat(List.of(first, second)).allMatch(CompletableFuture::isDone);
    return cluster.getLastGatewayId();
  }

  /** Returns the gateway that sent the redirect. */
  private Peer followRedirect(String gatewayId, boolean hasSpareCapacity) {
    Peer sender = cluster.getLastPeer();
    cluster.sendReply(new Redirect(0, gatewayId));
    Ping ping = cluster.receiveRequest(Ping.class);
    cluster.sendReply(new Pong(ping.requestId(), true, hasSpareCapacity, 0, 0));
    return sender;
  }

  private void refuseRequest(Peer gateway, ReadRequest request, Refusal.Reason reason) {
    cluster.environment.deliverMessage(gateway, new Refusal(request.requestId(), reason, ""));
  }

  private CompletableFuture<Optional<byte[]>> startRead(String partitionKey) {
    return cluster.client.beginTransaction(DEFAULT).get(Key.of("seat", partitionKey));
  }
}
