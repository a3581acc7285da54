package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The sequencer leaves a slow machine, and does not circle. Each of three is a layout server too.
 */
class SlowSequencerScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(/* seed= */ 1, createSpec());

  private final List<SimulatedNode> candidates = cluster.getNodes(Role.SEQUENCER);
  private final SteadyClient client = new SteadyClient(cluster, Duration.ofMillis(100));

  @Test
  void leavesMachineWithCongestedNetwork() {
    varyDelays(node -> node.equals(candidates.getFirst()) ? 20 : 0, /* seconds= */ 30);

    assertThat(cluster.getSequencer()).isNotEqualTo(candidates.getFirst());
    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
  }

  @Test
  void movesToOnlyMachineWithoutCongestion() {
    varyDelays(node -> node.equals(candidates.getLast()) ? 0 : 20, /* seconds= */ 60);

    assertThat(cluster.getSequencer().getId()).isEqualTo(candidates.getLast().getId());
  }

  @Test
  void leavesStarvedProcess() {
    SimulatedNode sequencer = cluster.getSequencer();
    for (int step = 0; step < 200; step++) {
      sequencer.pause();
      cluster.runFor(Duration.ofMillis(45));
      sequencer.resume();
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertThat(cluster.fetchStatus().orElseThrow().epochChanges().getLast().reason())
        .contains(sequencer.getId() + " is slow");
    assertThat(client.getMaxGap()).isLessThan(Duration.ofMillis(500));
  }

  @Test
  void movesAtMostOnceIfLoadIsTheCause() {
    varyDelays(node -> node.equals(cluster.getSequencer()) ? 30 : 0, /* seconds= */ 120);

    assertThat(cluster.getLayout().epoch()).isLessThanOrEqualTo(2);
  }

  @Test
  void staysThroughRepeatedOverloadsThatSaturateItsLoop() {
    cluster.getSequencer().setCpuUtilization(70);

    for (int round = 0; round < 3; round++) {
      varyDelays(node -> node.equals(cluster.getSequencer()) ? 60 : 0, /* seconds= */ 15);
      varyDelays(_ -> 0, /* seconds= */ 15);
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void leavesProcessThatGetsThirdOfCpu() {
    SimulatedNode sequencer = cluster.getSequencer();
    sequencer.setCpuUtilization(33);

    varyDelays(node -> node.equals(sequencer) ? 20 : 0, /* seconds= */ 15);

    assertThat(cluster.getSequencer()).isNotEqualTo(sequencer);
  }

  /** The pause stands for one iteration of its loop, in which it handles the whole backlog. */
  @Test
  void keepsSuccessorThatIsSilentInItsFirstSecond() {
    cluster.getSequencer().getHost().setCongestion(MILLISECONDS.toNanos(20));
    cluster.waitUntil(() -> cluster.getLayout().epoch() == 2, Duration.ofSeconds(30));
    cluster.runFor(Duration.ofMillis(100));
    SimulatedNode successor = cluster.getSequencer();

    successor.pause();
    cluster.runFor(Duration.ofMillis(800));
    successor.resume();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
  }

  @Test
  void leavesSlowMachineAfterOverloadHasEnded() {
    varyDelays(node -> node.equals(cluster.getSequencer()) ? 60 : 0, /* seconds= */ 120);
    varyDelays(_ -> 0, /* seconds= */ 20);
    SimulatedNode sequencer = cluster.getSequencer();

    varyDelays(node -> node.equals(sequencer) ? 20 : 0, /* seconds= */ 30);

    assertThat(cluster.getSequencer().getId()).isNotEqualTo(sequencer.getId());
  }

  @Test
  void staysWhileAllMachinesAreNoisy() {
    varyDelays(_ -> cluster.getSimulation().drawLogUniform(2, 30), /* seconds= */ 120);

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void staysAcrossDistantSites() {
    candidates.forEach(node -> node.getHost().setSite(node.getId()));
    List<SimulatedNode> replicas = cluster.getReplicas(0);
    for (int index = 0; index < replicas.size(); index++) {
      replicas.get(index).getHost().setSite(candidates.get(index).getId());
    }
    cluster.getNetwork().setSiteRoundTrip(Duration.ofMillis(20));

    cluster.runFor(Duration.ofMinutes(2));

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  /** Each machine in turn is slow for 3 s, as on a host that is shared with other work. */
  @Test
  void staysWhileSlownessIsBrief() {
    for (int step = 0; step < 40; step++) {
      SimulatedNode slowNode = candidates.get(step % candidates.size());
      varyDelays(node -> node.equals(slowNode) ? 60 : 0, /* seconds= */ 3);
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  private void varyDelays(ToLongFunction<SimulatedNode> getDelayMillis, int seconds) {
    for (int step = 0; step < 2 * seconds; step++) {
      for (SimulatedNode node : candidates) {
        node.getHost().setCongestion(MILLISECONDS.toNanos(getDelayMillis.applyAsLong(node)));
      }
      cluster.runFor(Duration.ofMillis(500));
    }
  }

  private static ClusterSpec createSpec() {
    ClusterSpec base = ClusterSpec.of(1, 1, 1, 0);
    List<Topology.Node> nodes = new ArrayList<>();
    for (Topology.Node node : base.topology().nodes()) {
      if (node.hasRole(Role.LAYOUT)) {
        nodes.add(new Topology.Node(node.id(), List.of(Role.LAYOUT, Role.SEQUENCER), node.id(), 0));
      } else if (!node.hasRole(Role.SEQUENCER)) {
        nodes.add(node);
      }
    }
    return base.withTopology(new Topology("simulated", 1, 1, 1, nodes));
  }
}
