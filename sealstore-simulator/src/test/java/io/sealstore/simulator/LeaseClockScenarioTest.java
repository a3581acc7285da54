package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.LayoutMessage.Prepare;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.standby.RoleChanges;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Wall clock jumps extend no lease and no request of nodes that have all roles (rule 19). */
class LeaseClockScenarioTest {
  private static final Key SEAT = Key.of("seat", "section", "1");
  private static final Duration CLOCK_ERROR = Duration.ofMinutes(10);

  @AutoClose
  private final SimulatedPair pair =
      new SimulatedPair(new Simulation(1), createSpec(), Duration.ofMillis(80));

  private final SimulatedCluster first = pair.first;
  private final SimulatedCluster second = pair.second;

  /** Without a standby, only the controller of an epoch change reads the clock of the leases. */
  @Test
  void commitsNothingAfterClockErrorDuringEarlierEpochChange() {
    setClockErrors(CLOCK_ERROR.negated());
    long epoch = first.getLayout().epoch();
    SimulatedNode restartedNode = first.getNodes().getLast();
    restartedNode.kill();
    restartedNode.start();
    first.pollUntil(
        "the repair", () -> first.getLayout().epoch() > epoch && first.isFullyReplicated());
    setClockErrors(Duration.ZERO);
    pair.startStandby();
    for (SimulatedNode node : first.getNodes()) {
      node.pause();
      first.runFor(Duration.ofSeconds(6));
      node.resume();
      first.runFor(Duration.ofSeconds(2));
      first.pollUntil("the repair", first::isFullyReplicated);
    }
    first.getNodes().forEach(SimulatedNode::pause);
    var _ = pair.cutLink();
    pair.failOver(second);

    first.getNodes().forEach(SimulatedNode::resume);

    assertRefusal();
  }

  @Test
  void commitsNothingAfterSuspensionThatCorrectsFastClocks() {
    pair.startStandby();
    setClockErrors(CLOCK_ERROR);
    first.runFor(Duration.ofSeconds(2));
    suspendAndFailOver();
    setClockErrors(Duration.ZERO);

    first.getNodes().forEach(SimulatedNode::resume);

    assertRefusal();
  }

  @Test
  void voidsStopRequestThatPrecedesSuspension() {
    pair.startStandby();
    MessageRule prepares = first.holdMessages(Prepare.class);
    pair.sendChange(second, RoleChanges.planStop(first.fetchStatus().orElseThrow().layout()));
    first.runFor(Duration.ofMillis(500));
    suspendAndFailOver();

    first.getNodes().forEach(SimulatedNode::resume);
    prepares.releaseMessages();

    assertRefusal();
    assertThat(first.getLayout().getReplication().hasStandby()).isTrue();
  }

  private void suspendAndFailOver() {
    first.getNodes().forEach(node -> requireNonNull(node.getHost().findProcess()).suspend());
    var _ = pair.cutLink();
    pair.failOver(second);
  }

  private void setClockErrors(Duration error) {
    first.getNodes().forEach(node -> node.getHost().setWallClockError(error));
  }

  private void assertRefusal() {
    var sale =
        first
            .connectClient(/* usesPeer= */ false)
            .getApi()
            .commitConditionally(
                TransactionOptions.DEFAULT, List.of(), writes -> writes.put(SEAT, new byte[1]));
    assertThatThrownBy(() -> first.waitForResult(sale)).hasMessageContaining("NOT_PRIMARY");
  }

  private static ClusterSpec createSpec() {
    List<Role> roles =
        List.of(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE, Role.READER, Role.GATEWAY);
    List<Topology.Node> nodes =
        IntStream.range(0, 3)
            .mapToObj(index -> new Topology.Node("node-" + index, roles, "node-" + index, 0))
            .toList();
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    return spec.withTopology(new Topology(spec.topology().clusterId(), 1, 1, 1, nodes));
  }
}
