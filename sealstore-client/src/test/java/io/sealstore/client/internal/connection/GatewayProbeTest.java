package io.sealstore.client.internal.connection;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.runtime.Peer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The pings of further gateways while the TLS handshake after a timeout is unanswered. */
class GatewayProbeTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @BeforeEach
  void configureGateways() {
    cluster.core.setGatewayIds(IntStream.range(0, 54).mapToObj(index -> "g" + index).toList());
  }

  @Test
  void passesThreeSilentGatewaysWithinTwoSecondsInEveryOutage() {
    for (int outageCount = 0; outageCount < 10; outageCount++) {
      long startNanos = cluster.getNanoTime();
      var result = startRead();
      timeOutGateway();
      cluster.receiveRequest(Ping.class);
      cluster.sendReply(new Pong(cluster.receiveRequest(Ping.class).requestId(), List.of()));
      Peer workingGateway = cluster.getLastPeer();
      cluster.answerRead(SNAPSHOT, createValue("v"));

      assertThat(result).isCompleted();
      assertThat(cluster.getNanoTime() - startNanos).isLessThan(SECONDS.toNanos(2));
      assertThat(cluster.openPeers).containsExactly(workingGateway);
    }
  }

  @Test
  void closesProbeWhenQueuedHandshakeIsAnswered() {
    var result = startRead();
    ReadRequest request = timeOutGateway();
    Peer slowGateway = cluster.getLastPeer();
    cluster.advanceTime(1500);

    cluster.environment.deliverMessage(
        slowGateway, new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v"))));

    assertThat(result).isCompleted();
    assertThat(cluster.openPeers).containsExactly(slowGateway);
  }

  @Test
  void keepsGatewayWhoseLargeReplyAdvances() {
    var unused = startRead();
    timeOutGateway();
    Peer slowGateway = cluster.getLastPeer();
    Ping ping = cluster.receiveRequest(Ping.class);

    cluster.partialFrameBytes = 100_000;
    cluster.advanceTime(20);
    cluster.sendReply(new Pong(ping.requestId(), List.of()));

    assertThat(cluster.openPeers).containsExactly(slowGateway);
  }

  @Test
  void ignoresProbedGatewayThatIsUnavailable() {
    var unused = startRead();
    timeOutGateway();
    Peer slowGateway = cluster.getLastPeer();
    Ping ping = cluster.receiveRequest(Ping.class);

    cluster.sendReply(
        new Pong(ping.requestId(), List.of(new GatewayWeight(cluster.getLastGatewayId(), 0))));

    assertThat(cluster.channel.getConnection().isCurrent(slowGateway)).isTrue();
  }

  @Test
  void boundsHandshakesWhileAllGatewaysAreSilent() {
    var unused = startRead();
    timeOutGateway();

    int probeCount = 0;
    while (cluster.getNanoTime() < SECONDS.toNanos(30)) {
      probeCount += cluster.receiveRequest(ClientMessage.class) instanceof Ping ? 1 : 0;
      assertThat(cluster.openPeers).hasSizeLessThanOrEqualTo(2);
    }

    assertThat(probeCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"false, 700, 4", "false, 2000, 6", "true, 2500, 3", "true, 4000, 14"})
  void connectsWhenEveryReplyTakesLongerThanProbe(
      boolean usesTls, long delayMillis, long maxSeconds) {
    cluster.isHandshakePending = usesTls;
    var result = startRead();

    while (cluster.getNanoTime() < SECONDS.toNanos(maxSeconds)) {
      while (cluster.hasRequests()) {
        ClientMessage request = cluster.receiveRequest(ClientMessage.class);
        Peer gateway = cluster.getLastPeer();
        ClientMessage reply =
            request instanceof Ping
                ? new Pong(request.requestId(), List.of())
                : new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v")));
        cluster.schedule(
            Duration.ofMillis(delayMillis).toNanos(), () -> deliverIfOpen(gateway, reply));
      }
      cluster.advanceTime(1);
    }

    assertThat(result).isCompleted();
  }

  @Test
  @ExpectedToFail(value = "probes-stall-slow-uploads", withExceptions = AssertionError.class)
  void completesSlowUploadDespiteTwoSilentGateways() {
    assertThat(measureRequestDuration(Duration.ofMillis(1750))).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void completesFastUploadDespiteTwoSilentGateways() {
    assertThat(measureRequestDuration(Duration.ZERO)).isLessThan(Duration.ofSeconds(10));
  }

  /** The first two of five gateways are silent. A ping waits behind the request's upload. */
  private Duration measureRequestDuration(Duration uploadDuration) {
    cluster.core.setGatewayIds(List.of("g0", "g1", "g2", "g3", "g4"));
    Set<String> silentIds = new HashSet<>();
    Set<Peer> uploadingPeers = new HashSet<>();
    var result = startRead();

    while (!result.isDone()) {
      while (cluster.hasRequests()) {
        ClientMessage request = cluster.receiveRequest(ClientMessage.class);
        Peer gateway = cluster.getLastPeer();
        if (silentIds.size() < 2) {
          silentIds.add(cluster.getLastGatewayId());
        }
        boolean isSilent = silentIds.contains(cluster.getLastGatewayId());
        if (request instanceof ReadRequest) {
          cluster.isHandshakePending = isSilent;
          uploadingPeers.add(gateway);
          if (!isSilent) {
            var reply = new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v")));
            cluster.schedule(uploadDuration.toNanos(), () -> deliverIfOpen(gateway, reply));
          }
        } else if (!isSilent && !uploadingPeers.contains(gateway)) {
          deliverIfOpen(gateway, new Pong(request.requestId(), List.of()));
        }
      }
      cluster.advanceTime(1);
    }
    assertThat(result).isCompleted();
    return Duration.ofNanos(cluster.getNanoTime());
  }

  private void deliverIfOpen(Peer gateway, ClientMessage reply) {
    if (cluster.openPeers.contains(gateway)) {
      cluster.sendReply(gateway, reply);
    }
  }

  /** Lets the current gateway's ping time out, and returns the request to the next gateway. */
  private ReadRequest timeOutGateway() {
    cluster.receiveRequest(ReadRequest.class);
    cluster.receiveRequest(Ping.class);
    ReadRequest request = cluster.receiveRequest(ReadRequest.class);
    cluster.isHandshakePending = true;
    return request;
  }

  private CompletableFuture<Optional<byte[]>> startRead() {
    var options = DEFAULT.withTimeout(Duration.ofSeconds(60));
    return cluster.client.beginTransaction(options).get(Key.of("seat", "a"));
  }
}
