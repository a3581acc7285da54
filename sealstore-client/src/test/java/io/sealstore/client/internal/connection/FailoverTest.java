package io.sealstore.client.internal.connection;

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
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Overload;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failure detection, resending and the pairing of replies. */
class FailoverTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void leavesPausedGatewayWithinOneSecond() {
    var result = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.receiveRequest(Ping.class);
    answerPing();
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    assertThat(cluster.getNanoTime()).isLessThan(SECONDS.toNanos(1));
  }

  @Test
  void leavesUnavailableGateway() {
    var result = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.sendReply(createPong(cluster.receiveRequest(Ping.class).requestId(), "g0", 0));
    answerPing();
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
  }

  @Test
  void leavesUnavailableGatewayThatStillAnswersOtherRequests() {
    var stalled = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    var answered = startRead("b");
    cluster.answerRead(SNAPSHOT, createValue("v"));
    cluster.sendReply(createPong(0, "g0", 0));
    answerPing();
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(List.of(stalled, answered)).allMatch(CompletableFuture::isDone);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
  }

  @Test
  void keepsAvailableGatewayThatRefusesRequests() {
    var unused = startRead("a");
    for (int count = 0; count < 10; count++) {
      cluster.refuseRequest(ReadRequest.class, Refusal.Reason.UNAVAILABLE);
      assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
    }
  }

  @Test
  void migratesOnlyToGatewayThatConfirmsItsWeight() {
    var unused = startRead("a");
    cluster.answerRead(SNAPSHOT, createValue("v"));
    migrateConnection(createPong(0, "g1", 0));

    unused = startRead("b");
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
  }

  @Test
  void keepsNewGatewayWhenPreviousOneIsUnavailable() {
    var result = startRead("a");
    ReadRequest request = cluster.receiveRequest(ReadRequest.class);
    Peer previousGateway = migrateConnection(createPong(0, "g0", 1));

    cluster.environment.deliverMessage(previousGateway, createPong(0, "g0", 0));
    refuseRequest(previousGateway, request, Refusal.Reason.UNAVAILABLE);
    cluster.answerRead(SNAPSHOT, createValue("v"));

    assertThat(result).isCompleted();
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    assertThat(cluster.channel.getConnection().getGeneration()).isZero();
  }

  @Test
  void ignoresOverloadOfPreviousGateway() {
    List<ReadRequest> requests = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      var unused = startRead("a");
      requests.add(cluster.receiveRequest(ReadRequest.class));
    }
    Peer previousGateway = migrateConnection(createPong(0, "g0", 1));

    cluster.environment.deliverMessage(previousGateway, new Overload(0, 2));
    requests.forEach(request -> refuseRequest(previousGateway, request, Refusal.Reason.OVERLOADED));

    for (int count = 0; count < 20; count++) {
      var unused = startRead("b");
      assertThat(cluster.isNextRequest(ReadRequest.class)).isTrue();
      cluster.receiveRequest(ReadRequest.class);
      assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    }
  }

  @Test
  void leavesItsSiteOnlyAfterAllOfItsGateways() {
    cluster.core.setGatewayIds(IntStream.range(0, 20).mapToObj(index -> "g" + index).toList());
    cluster.core.setLocalGatewayIds(List.of("g7", "g8", "g9"));
    var unused = startRead("a");
    List<String> gatewayIds = new ArrayList<>();

    for (int count = 0; count < 4; count++) {
      cluster.receiveRequest(ReadRequest.class);
      gatewayIds.add(cluster.getLastGatewayId());
      cluster.disconnectGateway();
    }

    assertThat(gatewayIds.subList(0, 3)).containsExactlyInAnyOrder("g7", "g8", "g9");
    assertThat(gatewayIds).doesNotHaveDuplicates();
  }

  @Test
  void startsAtPreferredGatewayAndReturnsToIt() {
    var client = cluster.core.createClient(cluster.core.createChannel(0, "g1"));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reconnectsRarelyWhileAllGatewaysAreUnavailable(boolean isOtherShardServing) {
    List<Long> connectMillis = runOutage(isOtherShardServing);

    assertThat(connectMillis.get(1)).isLessThan(1000);
    assertThat(connectMillis.stream().filter(millis -> millis > 5000)).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void leavesUnavailableGatewayAtOnceAfterOutageHasEnded() {
    runOutage(/* isOtherShardServing= */ false);
    cluster.sendReply(new Pong(0, List.of()));
    var unused = startRead("b");
    cluster.answerRead(SNAPSHOT, createValue("v"));
    int generation = cluster.channel.getConnection().getGeneration();

    cluster.sendReply(createPong(0, cluster.getLastGatewayId(), 0));
    answerPing();

    assertThat(cluster.channel.getConnection().getGeneration()).isGreaterThan(generation);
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
  void pingsUnreachableAssignedGatewayAtGrowingIntervals() {
    var unused = startRead("a");
    cluster.receiveRequest(ReadRequest.class);
    cluster.disconnectGateway();
    cluster.answerRead(SNAPSHOT, createValue("v"));

    int pingCount = 0;
    for (int second = 0; second < 120; second++) {
      cluster.advanceTime(1000);
      unused = startRead("a");
      ClientMessage request = cluster.receiveRequest(ClientMessage.class);
      if (request instanceof Ping) {
        pingCount++;
        request = cluster.receiveRequest(ReadRequest.class);
      }
      cluster.sendReply(new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v"))));
    }

    assertThat(pingCount).isBetween(3, 5);
  }

  @Test
  void resendsLostReadToHealthyGatewayAndUsesOnlyFirstReply() {
    var result = startRead("a");
    ReadRequest first = cluster.receiveRequest(ReadRequest.class);
    ClientMessage next = cluster.receiveRequest(Ping.class);
    while (next instanceof Ping) {
      cluster.sendReply(new Pong(next.requestId(), List.of()));
      next = cluster.receiveRequest(ClientMessage.class);
    }
    cluster.sendReply(new ReadReply(first.requestId(), SNAPSHOT, List.of(createValue("late"))));
    cluster.sendReply(new ReadReply(next.requestId(), SNAPSHOT, List.of(createValue("v"))));

    assertThat(cluster.getLastGatewayId()).isEqualTo("g0");
    assertThat(getValue(result)).contains(encodeText("late"));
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
    cluster.advanceTime(12_000); // The last race ends.
    assertThat(cluster.getTimerCount()).isZero();
    assertThat(cluster.openPeers).hasSize(1);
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

  /** Refuses a read as unavailable for 25 s, and returns the time of each new connection. */
  private List<Long> runOutage(boolean isOtherShardServing) {
    var options = DEFAULT.withTimeout(Duration.ofSeconds(60));
    var unused = cluster.client.beginTransaction(options).get(Key.of("seat", "a"));
    List<Long> connectMillis = new ArrayList<>();
    Set<Peer> peers = new HashSet<>();
    while (cluster.getNanoTime() < SECONDS.toNanos(25)) {
      ClientMessage request = cluster.receiveRequest(ClientMessage.class);
      if (peers.add(cluster.getLastPeer())) {
        connectMillis.add(NANOSECONDS.toMillis(cluster.getNanoTime()));
      }
      cluster.sendReply(createPong(0, cluster.getLastGatewayId(), 0));
      if (request instanceof ReadRequest read && read.keys().get(0).getPartitionKey().equals("b")) {
        cluster.sendReply(new ReadReply(read.requestId(), SNAPSHOT, List.of(createValue("v"))));
      } else if (request instanceof ReadRequest read) {
        refuseRequest(cluster.getLastPeer(), read, Refusal.Reason.UNAVAILABLE);
        unused = isOtherShardServing ? startRead("b") : unused;
      }
    }
    return connectMillis;
  }

  /** Lowers the weight of g0, answers the ping of g1 with {@code pong}, and returns g0's peer. */
  private Peer migrateConnection(Pong pong) {
    Peer sender = cluster.getLastPeer();
    cluster.sendReply(createPong(0, "g0", 1));
    var unused = startRead("during");
    cluster.receiveRequest(Ping.class);
    cluster.sendReply(pong);
    cluster.answerRead(SNAPSHOT, createValue("v"));
    return sender;
  }

  private void answerPing() {
    cluster.sendReply(new Pong(cluster.receiveRequest(Ping.class).requestId(), List.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {GatewayWeight.LOWEST, GatewayWeight.UNAVAILABLE})
  void limitsHandshakesOnlyWhileGatewayWorks(int weight) {
    List<AsyncSealstoreClient> clients =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.core.createClient(cluster.core.createChannel(0, "g0")))
            .toList();
    Runnable startReads =
        () ->
            clients.forEach(client -> {
              var unused = client.beginTransaction(DEFAULT).get(Key.of("seat", "a"));
            });
    startReads.run();

    List.copyOf(cluster.openPeers)
        .forEach(peer -> cluster.sendReply(peer, createPong(0, "g0", weight)));

    boolean isLimited = weight == GatewayWeight.LOWEST;
    assertThat(cluster.openPeers).hasSize(100 + (isLimited ? 32 : 100));

    // An answer lets the next connection start, and so does an attempt that has none in time.
    cluster.sendReply(cluster.openPeers.get(100), createPong(0, "g0", weight));
    startReads.run();
    assertThat(cluster.openPeers).hasSize(isLimited ? 100 + 33 : 199);
    cluster.advanceTime(200);
    startReads.run();
    assertThat(cluster.openPeers).hasSize(isLimited ? 100 + 33 + 32 : 199);
  }

  private void serveRequests(long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis += 10) {
      cluster.advanceTime(10);
      while (cluster.hasRequests()) {
        cluster.answerRead(SNAPSHOT, createValue("v"));
      }
    }
  }

  private static Pong createPong(long requestId, String gatewayId, int weight) {
    return new Pong(requestId, List.of(new GatewayWeight(gatewayId, weight)));
  }

  private void refuseRequest(Peer gateway, ReadRequest request, Refusal.Reason reason) {
    cluster.environment.deliverMessage(gateway, new Refusal(request.requestId(), reason, ""));
  }

  private CompletableFuture<Optional<byte[]>> startRead(String partitionKey) {
    return cluster.client.beginTransaction(DEFAULT).get(Key.of("seat", partitionKey));
  }
}
