package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.standby.ChangeTracker;
import io.sealstore.transaction.standby.RoleChanges;
import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The commands of a pair when they fail, are killed or are suspended (rule 19). */
class RoleCommandScenarioTest {
  @AutoClose
  private final SimulatedPair pair =
      new SimulatedPair(new Simulation(1), ClusterSpec.of(1, 2, 1, 0), Duration.ofMillis(80));

  private final SimulatedCluster first = pair.first;
  private final SimulatedCluster second = pair.second;

  @Test
  void voidsFailoverWhoseCommandHasEnded() {
    pair.startStandby();
    second.getNodes(Role.STORAGE).forEach(SimulatedNode::kill);
    ClusterStatus status = fetchStatus(second);
    pair.sendChange(second, pair.planFailover(status));
    second.runFor(Duration.ofNanos(ReplicationChange.LIFETIME_NANOS).plusSeconds(1));
    assertThat(fetchStatus(second).problems().toString()).contains("mode=PRIMARY in term=3");

    second.getNodes(Role.STORAGE).forEach(SimulatedNode::start);
    second.pollUntil("the epoch ends", () -> second.getLayout().epoch() > status.layout().epoch());
    second.runFor(Duration.ofSeconds(2));

    assertThat(second.getLayout().isPrimary()).isFalse();
    assertThat(first.getLayout().isPrimary()).isTrue();
    assertThat(fetchStatus(second).problems().toString()).doesNotContain("undecided");
  }

  @Test
  void withdrawsRequestByEndingItsEpoch() {
    pair.startStandby();
    second.getNodes(Role.STORAGE).forEach(SimulatedNode::pause);
    var tracker = new ChangeTracker();
    ClusterStatus status = fetchStatus(second);
    tracker.recordLayout(status.layout());
    var failover = (RoleChanges.ChangeStandby) pair.planFailover(status);
    assertThat(tracker.admitChange(failover.change())).isEmpty();
    pair.sendChange(second, failover);
    second.runFor(Duration.ofSeconds(1));

    pair.sendChange(second, new RoleChanges.ChangeStandby(tracker.findWithdrawal().orElseThrow()));
    second.runFor(Duration.ofMillis(100));
    second.getNodes(Role.STORAGE).forEach(SimulatedNode::resume);
    second.pollUntil(
        "the request is settled",
        () -> {
          tracker.recordLayout(second.getLayout());
          return tracker.findWithdrawal().isEmpty();
        });

    assertThat(tracker.mayHaveApplied()).isFalse();
    assertThat(second.getLayout().getReplication().hasSameRole(status.layout().getReplication()))
        .isTrue();
  }

  @Test
  void keepsStandbyThatWasStartedWhileStopWasSuspended() {
    pair.startStandby();
    var suspended = new ChangeTracker();
    suspended.recordLayout(fetchStatus(first).layout());
    pair.sendChange(second, RoleChanges.planStop(fetchStatus(first).layout()));
    first.pollUntil("the stop", () -> !first.getLayout().getReplication().hasPeer());
    pair.startStandby();

    Layout layout = fetchStatus(first).layout();
    suspended.recordLayout(layout);
    var stop = (RoleChanges.ChangePrimary) RoleChanges.planStop(layout);

    assertThat(suspended.admitChange(stop.change())).containsInstanceOf(RoleChanges.Refuse.class);
  }

  @Test
  void refusesPrimaryThatAwaitsRestore() {
    UnaryOperator<Layout> awaitRestore =
        layout -> layout.withHistory(layout.history().withAwaitedRestore(true));
    assertThat(
            RoleChanges.planStart(
                fetchStatus(second),
                SimulatedPair.describeNodes(second),
                changeLayout(fetchStatus(first), awaitRestore),
                SimulatedPair.describeNodes(first),
                /* termKey= */ 0))
        .isInstanceOf(RoleChanges.Refuse.class);

    pair.startStandby();
    assertThat(
            RoleChanges.planSwitchover(
                fetchStatus(second), Optional.of(changeLayout(fetchStatus(first), awaitRestore))))
        .isInstanceOf(RoleChanges.Refuse.class);
  }

  @Test
  void refusesSwitchoverUntilPrimaryHasVersionOfStandby() {
    pair.startStandby();
    ClusterStatus primary =
        changeLayout(
            fetchStatus(first), layout -> layout.withClusterVersion(Replication.FIRST_VERSION));

    assertThat(RoleChanges.planSwitchover(fetchStatus(second), Optional.of(primary)))
        .isInstanceOf(RoleChanges.Refuse.class);
  }

  @Test
  void handsOverOnlyWithEqualDigestsOfBothClusters() {
    Optional<Long> digests = Optional.of(7L);
    assertThat(RoleChanges.compareDigests(1, digests, digests)).isEmpty();
    assertThat(RoleChanges.compareDigests(1, digests, Optional.of(8L)))
        .containsInstanceOf(RoleChanges.Refuse.class);
    assertThat(RoleChanges.compareDigests(1, digests, Optional.empty()))
        .containsInstanceOf(RoleChanges.Wait.class);
    assertThat(RoleChanges.compareDigests(1, Optional.empty(), digests))
        .containsInstanceOf(RoleChanges.Wait.class);
  }

  private static ClusterStatus fetchStatus(SimulatedCluster cluster) {
    return cluster.fetchStatus().orElseThrow();
  }

  private static ClusterStatus changeLayout(ClusterStatus status, UnaryOperator<Layout> change) {
    return new ClusterStatus(
        change.apply(status.layout()),
        status.isAvailable(),
        status.isFullyReplicated(),
        status.watermark(),
        status.trimOffset(),
        status.nodes(),
        status.epochChanges(),
        status.awaitedNodeIds(),
        status.cutLinks(),
        status.problems());
  }
}
