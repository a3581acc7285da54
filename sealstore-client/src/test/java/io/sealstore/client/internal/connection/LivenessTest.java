package io.sealstore.client.internal.connection;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static io.sealstore.client.internal.ScriptedCluster.encodeText;
import static io.sealstore.client.internal.ScriptedCluster.getValue;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.UploadProgress;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.VersionedValue;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which silent gateways a connection leaves, and which slow ones it keeps. */
class LivenessTest {
  private static final Key SEAT = Key.of("seat", "a");

  private final ScriptedCluster cluster = new ScriptedCluster();

  @ParameterizedTest
  @ValueSource(ints = {5, 40, 150})
  void leavesPausedGatewayWithinOneSecondWhateverTheTimeout(int timeoutMillis) {
    while (cluster.getNanoTime() < SECONDS.toNanos(1) && getGeneration() == 0) {
      var unused =
          cluster
              .client
              .beginTransaction(DEFAULT.withTimeout(Duration.ofMillis(timeoutMillis)))
              .get(SEAT);
      cluster.advanceTime(Math.max(10, timeoutMillis));
      answerPingsOfOtherGateway();
    }

    assertThat(getGeneration()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsGatewayAndSendsNoCopyDuringTransferButLeavesWhenItStops(boolean isReceiving) {
    var unused = startRead();
    cluster.receiveRequest(ReadRequest.class);
    Peer gateway = cluster.getLastPeer();

    for (int count = 0; count < 50; count++) {
      if (isReceiving) {
        cluster.partialFrameBytes += 100_000;
      } else {
        cluster.sendReply(gateway, new UploadProgress(0));
      }
      cluster.advanceTime(100);
      while (cluster.hasRequests()) {
        cluster.receiveRequest(Ping.class);
      }
    }
    assertThat(getGeneration()).isZero();

    cluster.advanceTime(800);
    answerPingsOfOtherGateway();
    assertThat(getGeneration()).isOne();
  }

  @Test
  void keepsLongerTimeoutWhileRoundTripsNeedIt() {
    runRead(/* delayMillis= */ 700);
    int generation = getGeneration();

    for (int count = 0; count < 5; count++) {
      runRead(/* delayMillis= */ 700);
    }
    assertThat(getGeneration()).isEqualTo(generation);

    runRead(/* delayMillis= */ 0);
    var unused = startRead();
    cluster.advanceTime(700);
    answerPingsOfOtherGateway();
    assertThat(getGeneration()).isEqualTo(generation + 1);
  }

  @Test
  void ignoresReplyToCopyOfEarlierRoundOfRead() {
    var result =
        cluster.client.beginTransaction(DEFAULT).getAll(List.of(SEAT, Key.of("seat", "b")));
    ReadRequest first = cluster.receiveRequest(ReadRequest.class);
    ClientMessage second = answerPings();
    List<VersionedValue> values = List.of(createValue("a"), VersionedValue.OMITTED);
    cluster.sendReply(new ReadReply(second.requestId(), SNAPSHOT, values));
    cluster.sendReply(new ReadReply(first.requestId(), SNAPSHOT, values));
    cluster.answerRead(SNAPSHOT, createValue("b"));

    assertThat(getValue(result).get(1)).contains(encodeText("b"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesFeedFromAvailableGatewayThatCannotServeIt(boolean isRefused) {
    var result = cluster.client.readChanges(DEFAULT, new Position(0), Set.of());

    ClientMessage request = answerPings();
    while (cluster.getLastGatewayId().equals("g0") && cluster.getNanoTime() < SECONDS.toNanos(5)) {
      if (isRefused) {
        cluster.sendReply(
            new Refusal(request.requestId(), Refusal.Reason.UNAVAILABLE, "no stripe"));
      }
      request = answerPings();
    }

    assertThat(request).isInstanceOf(ChangeRequest.class);
    assertThat(cluster.getLastGatewayId()).isEqualTo("g1");
    assertThat(getGeneration()).isZero();
    assertThat(result).isNotDone();
  }

  private void answerPingsOfOtherGateway() {
    while (cluster.hasRequests()) {
      if (cluster.receiveRequest(ClientMessage.class) instanceof Ping ping
          && cluster.getLastGatewayId().equals("g1")) {
        cluster.sendReply(new Pong(ping.requestId(), List.of()));
      }
    }
  }

  /** Returns the next request that is not a ping. */
  private ClientMessage answerPings() {
    ClientMessage request = cluster.receiveRequest(ClientMessage.class);
    while (request instanceof Ping) {
      cluster.sendReply(new Pong(request.requestId(), List.of()));
      request = cluster.receiveRequest(ClientMessage.class);
    }
    return request;
  }

  /** Answers each copy of a read after {@code delayMillis}, and no ping, until the read returns. */
  private void runRead(long delayMillis) {
    var result = startRead();
    while (!result.isDone()) {
      if (cluster.receiveRequest(ClientMessage.class) instanceof ReadRequest request) {
        var gateway = cluster.getLastPeer();
        cluster.schedule(
            Duration.ofMillis(delayMillis).toNanos(),
            () -> {
              if (cluster.openPeers.contains(gateway)) {
                cluster.environment.deliverMessage(
                    gateway,
                    new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v"))));
              }
            });
      }
      while (!cluster.hasRequests() && !result.isDone()) {
        cluster.advanceTime(1);
      }
    }
    assertThat(getValue(result)).isPresent();
  }

  private int getGeneration() {
    return cluster.channel.getConnection().getGeneration();
  }

  private CompletableFuture<Optional<byte[]>> startRead() {
    return cluster.client.beginTransaction(DEFAULT).get(SEAT);
  }
}
