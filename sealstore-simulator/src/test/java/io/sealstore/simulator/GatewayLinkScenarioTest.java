package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import io.sealstore.server.NodeSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What clients see when gateways cannot reach replicas or the sequencer. */
@SuppressWarnings("NullAway.Init")
class GatewayLinkScenarioTest {
  private static final int GATEWAY_COUNT = 6;
  private static final int QUIET_CLIENT_COUNT = 60;

  enum Direction {
    BOTH,
    TO_STORAGE,
    FROM_STORAGE
  }

  private final List<SteadyClient> clients = new ArrayList<>();
  private final Set<List<String>> commitLinks = new HashSet<>();
  @AutoClose private SimulatedCluster cluster;

  static List<Arguments> listCuts() {
    List<Arguments> cuts = new ArrayList<>();
    for (boolean isStaged : new boolean[] {true, false}) {
      for (int[] counts : new int[][] {{1, 1}, {1, 2}, {1, 3}, {3, 2}, {3, 9}}) {
        for (Direction direction : Direction.values()) {
          cuts.add(Arguments.of(isStaged, counts[0], counts[1], direction));
        }
      }
    }
    return cuts;
  }

  @ParameterizedTest(name = "isStaged={0} stripeCount={1} cutReplicaCount={2} {3}")
  @MethodSource("listCuts")
  void delaysOtherGatewaysOnlyOnce(
      boolean isStaged, int stripeCount, int cutReplicaCount, Direction direction) {
    startLoad(isStaged, stripeCount);
    List<String> gatewayIds = List.of("gateway-0");
    List<String> replicaIds =
        IntStream.range(0, stripeCount)
            .mapToObj(cluster::getReplicas)
            .flatMap(List::stream)
            .map(SimulatedNode::getId)
            .limit(cutReplicaCount)
            .toList();
    List<Runnable> healers = new ArrayList<>();
    if (direction != Direction.FROM_STORAGE) {
      healers.add(cluster.getNetwork().blockLinks(gatewayIds, replicaIds));
    }
    if (direction != Direction.TO_STORAGE) {
      healers.add(cluster.getNetwork().blockLinks(replicaIds, gatewayIds));
    }
    cluster.runFor(Duration.ofSeconds(2));

    boolean reachesStripe = cutReplicaCount == 1 || cutReplicaCount <= 3 * (stripeCount - 1);
    assertThat(clients.getFirst().getMaxLatency())
        .isLessThan(Duration.ofMillis(reachesStripe ? 250 : 1000));
    for (SteadyClient client : clients.subList(1, GATEWAY_COUNT)) {
      assertThat(client.getGapsAbove(Duration.ofMillis(100))).isEmpty();
      assertThat(client.getGapsAbove(Duration.ofMillis(40))).hasSizeLessThanOrEqualTo(1);
      assertThat(client.getMaxLatency()).isLessThan(Duration.ofMillis(150));
    }
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);

    healers.forEach(Runnable::run);
    SimulatedNode gateway = cluster.getNode("gateway-0");
    long batchCount = gateway.getCounter("gateway_batches");
    cluster.waitUntil(
        () -> gateway.getCounter("gateway_batches") > batchCount + 20, Duration.ofSeconds(15));
  }

  @Test
  void keepsClientsDuringSlowFailover() {
    startLoad(/* isStaged= */ true, /* stripeCount= */ 3);
    // Only a connection without any reply asks for the gateway's health.
    for (int index = 0; index < QUIET_CLIENT_COUNT; index++) {
      clients.add(new SteadyClient(cluster, Duration.ofMillis(500)));
    }
    runSlowFailover();

    assertThat(clients.getFirst().getGapsAbove(Duration.ofMillis(900))).hasSize(1);
    assertThat(commitLinks).hasSameSizeAs(clients);
    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
  }

  @Test
  void keepsClientsAtOnlyRunningGatewayDuringSlowFailover() {
    startLoad(/* isStaged= */ true, /* stripeCount= */ 1);
    cluster.getNodes(Role.GATEWAY).stream().skip(1).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(2));
    clients.getFirst().resetMeasurements();
    runSlowFailover();

    assertThat(clients.getFirst().getMaxGap())
        .isBetween(Duration.ofMillis(900), Duration.ofMillis(1200));
  }

  @Test
  void keepsClientsWhileAllReadersAreBrieflySilent() {
    startLoad(/* isStaged= */ true, /* stripeCount= */ 1);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::pause);
    cluster.runFor(Duration.ofMillis(500));
    cluster.getNodes(Role.READER).forEach(SimulatedNode::resume);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(commitLinks).hasSize(GATEWAY_COUNT);
  }

  @Test
  void leavesOnlyGatewayThatCannotReachSequencer() {
    startLoad(/* isStaged= */ true, /* stripeCount= */ 1);
    var _ =
        cluster
            .getNetwork()
            .blockLinks(List.of("gateway-0"), List.of(cluster.getSequencer().getId()));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(clients.getFirst().getMaxLatency()).isLessThan(Duration.ofSeconds(1));
    assertThat(commitLinks).hasSize(GATEWAY_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void movesBusyClientsOffIsolatedGateways(int isolatedCount) {
    startLoad(/* isStaged= */ true, /* stripeCount= */ 1);
    // These overload their gateways while the readers pause, and a refused client sends no ping.
    for (int index = 0; index < 3 * GATEWAY_COUNT; index++) {
      clients.add(new SteadyClient(cluster, Duration.ofMillis(5)));
    }
    cluster.runFor(Duration.ofMillis(300));
    Duration readerPause = Duration.ofMillis(800);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::pause);
    cluster.runFor(readerPause);
    assertThat(cluster.getNode("gateway-0").getCounter("gateway_delay_refusals")).isPositive();
    List<String> isolatedIds =
        IntStream.range(0, isolatedCount).mapToObj(index -> "gateway-" + index).toList();
    List<String> otherIds =
        cluster.getNodes().stream()
            .map(SimulatedNode::getId)
            .filter(nodeId -> !isolatedIds.contains(nodeId))
            .toList();
    var _ = cluster.getNetwork().blockLinks(isolatedIds, otherIds);
    var _ = cluster.getNetwork().blockLinks(otherIds, isolatedIds);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::resume);
    cluster.runFor(Duration.ofSeconds(3));

    for (SteadyClient client : clients) {
      assertThat(client.getMaxGap()).isLessThan(readerPause.plusSeconds(1));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/client-failover/only-stalled-gateway-reachable.md",
      withExceptions = AssertionError.class)
  void commitsForClientThatReachesOnlyStalledGateway() {
    startLoad(/* isStaged= */ true, /* stripeCount= */ 1);
    List<String> otherIds =
        cluster.getNodes(Role.GATEWAY).stream().skip(1).map(SimulatedNode::getId).toList();
    List<String> sequencerIds = cluster.getSpec().topology().getNodeIds(Role.SEQUENCER);

    var _ = cluster.getNetwork().blockLinks(List.of("client-0"), otherIds);
    var _ = cluster.getNetwork().blockLinks(List.of("gateway-0"), sequencerIds);
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(clients.getFirst().getMaxGap()).isLessThan(PartitionCheck.MAX_GAP);
  }

  /** Two gateways reach only a reader that reaches one replica of the second stripe. */
  @Test
  void endsGapsOfGatewaysWhoseOnlyReaderHasCutLinks() {
    ClusterSpec base = MessageCensus.createSpec(2, /* shardCount= */ 1, /* gatewayCount= */ 3);
    NodeSettings defaults = NodeSettings.DEFAULT;
    var settings =
        new NodeSettings(
            defaults.layout(), base.settings().storage(), defaults.reader(), defaults.gateway());
    for (int seed = 0; seed < 20; seed++) {
      try (var ownCluster = SimulatedCluster.startCluster(seed, base.withSettings(settings))) {
        List<SteadyClient> ownClients =
            ownCluster.getNodes(Role.GATEWAY).stream()
                .map(_ -> new SteadyClient(ownCluster, Duration.ofMillis(20)))
                .toList();
        ownCluster.runFor(Duration.ofMillis(500));
        var network = ownCluster.getNetwork();
        var _ = network.blockLinks(List.of("gateway-0", "gateway-2"), List.of("reader-1"));
        var _ = network.blockLinks(List.of("gateway-0"), List.of("storage-5"));
        var _ = network.blockLinks(List.of("reader-0"), List.of("storage-3"));
        var _ = network.blockLinks(List.of("storage-4"), List.of("reader-0"));
        ownCluster.runFor(Duration.ofSeconds(2));
        ownClients.forEach(SteadyClient::resetMeasurements);

        ownCluster.runFor(Duration.ofSeconds(3));

        for (SteadyClient client : ownClients) {
          assertThat(client.getGapsAbove(Duration.ofMillis(100))).hasSizeLessThanOrEqualTo(1);
        }
      }
    }
  }

  private void runSlowFailover() {
    cluster.holdMessages(Sealed.class).setDelay(MILLISECONDS.toNanos(290));
    cluster.holdMessages(Accepted.class).setDelay(MILLISECONDS.toNanos(290));
    SimulatedNode sequencer = cluster.getSequencer();
    sequencer.pause();
    cluster.runFor(Duration.ofSeconds(3));
    sequencer.resume();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void startLoad(boolean isStaged, int stripeCount) {
    ClusterSpec base = MessageCensus.createSpec(stripeCount, /* shardCount= */ 1, GATEWAY_COUNT);
    StagingSettings staging =
        isStaged ? StagingSettings.ofInterval(MILLISECONDS.toNanos(2)) : StagingSettings.OFF;
    var settings =
        new NodeSettings(
            NodeSettings.DEFAULT.layout(),
            base.settings().storage(),
            NodeSettings.DEFAULT.reader(),
            NodeSettings.DEFAULT.gateway().withStaging(staging));
    long latencyNanos = MICROSECONDS.toNanos(500);
    cluster =
        SimulatedCluster.startCluster(
            /* seed= */ 1, new ClusterSpec(base.topology(), settings, latencyNanos, latencyNanos));
    cluster
        .getNodes(Role.GATEWAY)
        .forEach(_ -> clients.add(new SteadyClient(cluster, Duration.ofMillis(10))));
    cluster.runFor(Duration.ofMillis(300));
    clients.forEach(SteadyClient::resetMeasurements);
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CommitRequest) {
            commitLinks.add(List.of(sent.senderId(), sent.receiverId()));
          }
        });
  }
}
