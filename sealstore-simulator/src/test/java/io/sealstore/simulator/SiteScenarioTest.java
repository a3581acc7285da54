package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cluster across three sites that are 20 ms apart. Each has every role, and two clients. */
class SiteScenarioTest {
  private static final List<String> SITES = List.of("a", "b", "c");

  @AutoClose
  private final SimulatedCluster cluster = new SimulatedCluster(new Simulation(1), createSpec());

  private final Map<String, List<SteadyClient>> clientsBySite = new TreeMap<>();

  @BeforeEach
  void startLoad() {
    cluster.getNodes().forEach(node -> node.getHost().setSite(getSite(node.getId())));
    cluster.getNetwork().setSiteRoundTrip(Duration.ofMillis(20));
    cluster.startNodes();
    cluster.waitUntilServing();
    for (String gatewayId : cluster.getSpec().topology().getNodeIds(Role.GATEWAY)) {
      SimulatedClient client = cluster.connectClient(); // They get the gateways in order.
      cluster.getNetwork().getHost(client.getId()).setSite(getSite(gatewayId));
      clientsBySite
          .computeIfAbsent(getSite(gatewayId), _ -> new ArrayList<>())
          .add(new SteadyClient(cluster, client, Duration.ofMillis(40)));
    }
    cluster.runFor(Duration.ofSeconds(2));
    clientsBySite.values().forEach(clients -> clients.forEach(SteadyClient::resetMeasurements));
  }

  @Test
  void keepsEpochAndWeightsAndStaysWithinSites() {
    assertReadsAndPushesAreLocal(Duration.ofSeconds(60));

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    assertThat(cluster.getNodes(Role.GATEWAY))
        .allMatch(node -> node.getHealth().gateway().weight() == GatewayWeight.FULL);
    assertMaxLatency(Duration.ofMillis(150));
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 150})
  void keepsEpochAcrossDistantRegions(int roundTripMillis) {
    cluster.getNetwork().setSiteRoundTrip(Duration.ofMillis(roundTripMillis));
    cluster.runFor(Duration.ofSeconds(5));
    clientsBySite.values().forEach(clients -> clients.forEach(SteadyClient::resetMeasurements));

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    assertMaxLatency(Duration.ofMillis(4L * roundTripMillis));
  }

  @Test
  void survivesLossAndReturnOfSequencersSite() {
    String lostSite = getSite(cluster.getSequencer().getId());
    List<SimulatedNode> lostNodes =
        cluster.getNodes().stream().filter(node -> getSite(node.getId()).equals(lostSite)).toList();
    clientsBySite.remove(lostSite);

    lostNodes.forEach(SimulatedNode::losePower);
    cluster.runFor(Duration.ofSeconds(5));
    lostNodes.forEach(SimulatedNode::start);
    cluster.waitUntil(cluster::isFullyReplicated, SimulatedCluster.RECOVERY_TIMEOUT);
    cluster.runFor(Duration.ofSeconds(2));

    assertMaxLatency(Duration.ofMillis(600));
    assertReadsAndPushesAreLocal(Duration.ofSeconds(3));
  }

  private void assertMaxLatency(Duration limit) {
    assertThat(
            clientsBySite.values().stream().flatMap(List::stream).map(SteadyClient::getMaxLatency))
        .allSatisfy(latency -> assertThat(latency).isLessThan(limit));
  }

  private void assertReadsAndPushesAreLocal(Duration duration) {
    List<Transmission> messages = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof ShardRead || sent.message() instanceof PushEntry) {
            messages.add(sent);
          }
        });
    cluster.runFor(duration);

    long remoteCount =
        messages.stream()
            .filter(sent -> !getSite(sent.senderId()).equals(getSite(sent.receiverId())))
            .count();
    assertThat(remoteCount).isLessThan(messages.size() / 100);
  }

  private static String getSite(String nodeId) {
    return nodeId.substring(nodeId.length() - 1);
  }

  private static ClusterSpec createSpec() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String site : SITES) {
      nodes.add(
          new Topology.Node("layout-" + site, List.of(Role.LAYOUT, Role.SEQUENCER), site, 0, site));
      nodes.add(new Topology.Node("storage-" + site, List.of(Role.STORAGE), site, 0, site));
      nodes.add(new Topology.Node("reader-" + site, List.of(Role.READER), site, 0, site));
      nodes.add(new Topology.Node("gateway-0" + site, List.of(Role.GATEWAY), site, 0, site));
      nodes.add(new Topology.Node("gateway-1" + site, List.of(Role.GATEWAY), site, 0, site));
    }
    return ClusterSpec.of(1, 1, 1, 0)
        .withTopology(new Topology("simulated", 1, 1, 1, nodes))
        .withProductionSizes();
  }
}
