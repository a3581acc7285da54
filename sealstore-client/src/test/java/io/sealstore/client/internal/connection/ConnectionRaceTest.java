package io.sealstore.client.internal.connection;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.internal.ScriptedCluster.SNAPSHOT;
import static io.sealstore.client.internal.ScriptedCluster.createValue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.internal.ScriptedCluster;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Peer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How long a read takes, and how many connections, while gateways are paused, slow or unavailable.
 */
class ConnectionRaceTest {
  private static final long NEVER = 1_000_000;

  private final ScriptedCluster cluster = new ScriptedCluster();

  /** In the order in which the client has connected to them. */
  private final List<String> gatewayIds = new ArrayList<>();

  /** A connection answers in order, so nothing leaves it before this time. */
  private final Map<Peer, Long> busyMillisByPeer = new HashMap<>();

  /** Maps an index of {@link #gatewayIds} to the delay of a connection's first answer. */
  private IntToLongFunction getHandshakeMillis = index -> 0;

  private IntPredicate isUnavailable = index -> false;
  private long uploadMillis;
  private long roundTripMillis;
  private int maxOpenCount;
  private String servingId = "";

  @BeforeEach
  void configureGateways() {
    cluster.core.setGatewayIds(IntStream.range(0, 54).mapToObj(index -> "g" + index).toList());
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "3, 1000", "8, 2000", "12, 5000"})
  void passesPausedGateways(int pausedCount, long maxMillis) {
    getHandshakeMillis = index -> index < pausedCount ? NEVER : 0;

    assertThat(measureReadMillis()).isLessThan(maxMillis);
    assertThat(cluster.openPeers).hasSize(1);
  }

  @Test
  void passesThreePausedGatewaysInEveryOutage() {
    measureReadMillis();
    for (int outageCount = 0; outageCount < 10; outageCount++) {
      busyMillisByPeer.replaceAll((peer, millis) -> NEVER);
      gatewayIds.retainAll(List.of(servingId));
      getHandshakeMillis = index -> index < 3 ? NEVER : 0;

      assertThat(measureReadMillis()).isLessThan(1000);
      assertThat(cluster.openPeers).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1500, 2500, 4000, 12_000})
  void keepsFirstConnectionWhileAllGatewaysQueueHandshakes(long queueMillis) {
    getHandshakeMillis = index -> queueMillis;

    assertThat(measureReadMillis()).isLessThan(queueMillis + 50);
    assertThat(cluster.channel.getConnection().getGeneration()).isZero();
    assertThat(cluster.openPeers).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"2500, 3000", "4000, 8000"})
  void leavesPausedGatewayWhileOthersQueueHandshakes(long queueMillis, long maxMillis) {
    getHandshakeMillis = index -> index == 0 ? NEVER : queueMillis;

    assertThat(measureReadMillis()).isLessThan(maxMillis);
  }

  @Test
  void boundsHandshakesWhileAllGatewaysArePaused() {
    getHandshakeMillis = index -> 20_000;

    measureReadMillis();

    assertThat(maxOpenCount).isLessThanOrEqualTo(9);
    assertThat(busyMillisByPeer).hasSizeLessThanOrEqualTo(25);
  }

  @Test
  void reconnectsToOnlyGatewayIfConnectionIsHalfOpen() {
    cluster.core.setGatewayIds(List.of("g0"));
    measureReadMillis();
    busyMillisByPeer.replaceAll((peer, millis) -> NEVER);

    assertThat(measureReadMillis()).isLessThan(500);
  }

  @Test
  void passesUnavailableGateway() {
    getHandshakeMillis = index -> index == 0 ? NEVER : 0;
    isUnavailable = index -> index == 1;

    assertThat(measureReadMillis()).isLessThan(1000);
    assertThat(servingId).isEqualTo(gatewayIds.get(2));
  }

  @Test
  void keepsUnavailableGatewayWhileOthersArePaused() {
    getHandshakeMillis = index -> index == 0 ? 0 : NEVER;
    isUnavailable = index -> getMillis() < 500;

    assertThat(measureReadMillis()).isLessThan(1000);
    assertThat(cluster.channel.getConnection().getGeneration()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void connectsRarelyDuringOutageAndFindsItsEndAtOnce(int recoveringIndex) {
    cluster.core.setGatewayIds(List.of("g0", "g1"));
    isUnavailable = index -> index != recoveringIndex || getMillis() < 25_000;

    assertThat(measureReadMillis()).isLessThan(26_000);
    assertThat(busyMillisByPeer).hasSizeLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {700, 2000})
  void keepsDistantGatewayAndStopsRacing(long delayMillis) {
    roundTripMillis = delayMillis;
    assertThat(measureReadMillis()).isLessThan(delayMillis + 50);
    int connectionCount = busyMillisByPeer.size();

    for (int count = 0; count < 5; count++) {
      assertThat(measureReadMillis()).isLessThan(delayMillis + 50);
    }

    assertThat(busyMillisByPeer).hasSize(connectionCount);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1750})
  void completesUploadDespiteTwoPausedGateways(long durationMillis) {
    cluster.core.setGatewayIds(List.of("g0", "g1", "g2", "g3", "g4"));
    getHandshakeMillis = index -> index < 2 ? NEVER : 0;
    uploadMillis = durationMillis;

    assertThat(measureReadMillis()).isLessThan(10_000);
  }

  private long measureReadMillis() {
    long startMillis = getMillis();
    var options = DEFAULT.withTimeout(Duration.ofSeconds(60));
    var result = cluster.client.beginTransaction(options).get(Key.of("seat", "a"));
    while (!result.isDone()) {
      while (cluster.hasRequests()) {
        answerRequest(cluster.receiveRequest(ClientMessage.class));
      }
      maxOpenCount = Math.max(maxOpenCount, cluster.openPeers.size());
      cluster.advanceTime(1);
    }
    assertThat(result).isCompleted();
    return getMillis() - startMillis;
  }

  private void answerRequest(ClientMessage request) {
    Peer peer = cluster.getLastPeer();
    String gatewayId = cluster.getLastGatewayId();
    if (!gatewayIds.contains(gatewayId)) {
      gatewayIds.add(gatewayId);
    }
    int index = gatewayIds.indexOf(gatewayId);
    long busyMillis =
        busyMillisByPeer.getOrDefault(peer, getMillis() + getHandshakeMillis.applyAsLong(index));
    busyMillis = Math.max(busyMillis, getMillis()) + (request instanceof Ping ? 0 : uploadMillis);
    busyMillisByPeer.put(peer, busyMillis);
    cluster.schedule(
        MILLISECONDS.toNanos(busyMillis - getMillis() + roundTripMillis),
        () -> {
          if (cluster.openPeers.contains(peer)) {
            sendReply(peer, gatewayId, request, isUnavailable.test(index));
          }
        });
  }

  private void sendReply(Peer peer, String gatewayId, ClientMessage request, boolean isRefused) {
    var weight =
        new GatewayWeight(gatewayId, isRefused ? GatewayWeight.UNAVAILABLE : GatewayWeight.FULL);
    cluster.sendReply(
        peer, new Pong(request instanceof Ping ? request.requestId() : 0, List.of(weight)));
    if (request instanceof ReadRequest && isRefused) {
      cluster.sendReply(peer, new Refusal(request.requestId(), Refusal.Reason.UNAVAILABLE, ""));
    } else if (request instanceof ReadRequest) {
      servingId = gatewayId;
      cluster.sendReply(
          peer, new ReadReply(request.requestId(), SNAPSHOT, List.of(createValue("v"))));
    }
  }

  private long getMillis() {
    return NANOSECONDS.toMillis(cluster.getNanoTime());
  }
}
