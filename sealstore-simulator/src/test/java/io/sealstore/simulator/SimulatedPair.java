package io.sealstore.simulator;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.message.AdminMessage.ReplicationRequest;
import io.sealstore.protocol.message.LayoutMessage.TermQuery;
import io.sealstore.protocol.message.LayoutMessage.TermReport;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.standby.RoleChanges;
import io.sealstore.transaction.standby.RoleChanges.Step;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Two simulated clusters, and the operator's commands for a pair. */
final class SimulatedPair implements AutoCloseable {
  /** The oracles keep each offset of a gap. */
  private static final long FAILOVER_GAP_OFFSETS = 5000;

  final SimulatedCluster first;
  final SimulatedCluster second;

  /** The error of the clocks that the next forced failover reads. */
  Duration failoverClockError = Duration.ZERO;

  /** Starts both clusters, which are not paired yet. */
  SimulatedPair(Simulation simulation, ClusterSpec spec, Duration roundTrip) {
    if (Boolean.getBoolean("trace")) {
      simulation.setTraceOutput(System.out::println);
    }
    first = new SimulatedCluster(simulation, spec);
    second = first.createPeer();
    for (SimulatedCluster cluster : List.of(first, second)) {
      cluster.getNetwork().setSiteRoundTrip(roundTrip);
      cluster.startNodes();
      cluster.waitUntilServing();
    }
  }

  SimulatedCluster getOther(SimulatedCluster cluster) {
    return cluster.equals(first) ? second : first;
  }

  /** Makes the second cluster the standby, and waits until it has caught up. */
  void startStandby() {
    runCommand(second, this::planStart);
  }

  Step planStart() {
    return second.fetchStatus().map(this::planStart).orElse(new RoleChanges.Wait("no status"));
  }

  private Step planStart(ClusterStatus status) {
    return first
        .fetchStatus()
        .map(primary ->
            RoleChanges.planStart(
                status,
                describeNodes(second),
                primary,
                describeNodes(first),
                first.getLayout().getReplication().history().termKey()))
        .orElse(new RoleChanges.Wait("no status"));
  }

  void switchOver(SimulatedCluster standby) {
    runCommand(standby, status -> planSwitchover(standby, status));
  }

  /** Runs one step of a switchover, as an interrupted command does. */
  Step startSwitchover(SimulatedCluster standby) {
    Step step =
        standby
            .fetchStatus()
            .map(status -> planSwitchover(standby, status))
            .orElse(new RoleChanges.Wait("no status"));
    sendChange(standby, step);
    return step;
  }

  void failOver(SimulatedCluster standby) {
    standby.runFor(Duration.ofNanos(RoleChanges.FAILOVER_WAIT_NANOS));
    runCommand(standby, this::planFailover);
  }

  /** The command reaches no layout server of the primary, and has waited for its leases. */
  Step planFailover(ClusterStatus status) {
    return RoleChanges.planFailover(
        status,
        Optional.empty(),
        RoleChanges.FAILOVER_WAIT_NANOS,
        first.getSimulation().getRandom().nextLong(1, Long.MAX_VALUE),
        status.watermark() + FAILOVER_GAP_OFFSETS,
        Instant.ofEpochMilli(first.getSimulation().getWallClockMillis()).plus(failoverClockError));
  }

  /**
   * Cuts the links between the nodes of the two clusters, and returns the action that heals them.
   */
  Runnable cutLink() {
    List<Runnable> repairs = new ArrayList<>();
    for (SimulatedCluster cluster : List.of(first, second)) {
      List<String> hostIds =
          cluster.getNodes(Role.SEQUENCER).stream()
              .map(node -> cluster.getNetwork().getRemoteHost(node.getId()).getId())
              .toList();
      repairs.add(getOther(cluster).getNetwork().isolateHosts(hostIds));
    }
    return () -> repairs.forEach(Runnable::run);
  }

  /** Like {@link #cutLink}, but a primary that has restarted can have its role confirmed. */
  Runnable cutLinkExceptForTerms() {
    List<MessageRule> rules =
        Stream.of(first, second)
            .map(cluster ->
                cluster
                    .getNetwork()
                    .holdMessages(sent ->
                        (sent.senderId().startsWith("peer-")
                                || sent.receiverId().startsWith("peer-"))
                            && !(sent.message() instanceof TermQuery
                                || sent.message() instanceof TermReport)))
            .toList();
    return () -> rules.forEach(MessageRule::dropMessages);
  }

  @Override
  public void close() {
    first.close();
    second.close();
  }

  private Step planSwitchover(SimulatedCluster standby, ClusterStatus status) {
    return RoleChanges.planSwitchover(status, fetchLogStatus(getOther(standby)));
  }

  /** Like the real commands, this ignores a restarted layout server that knows no log yet. */
  private static Optional<ClusterStatus> fetchLogStatus(SimulatedCluster cluster) {
    return cluster
        .fetchStatus()
        .filter(status -> status.layout().logId() == cluster.getLayout().logId());
  }

  private void runCommand(SimulatedCluster standby, Function<ClusterStatus, Step> planner) {
    Step[] lastStep = {new RoleChanges.Wait("no status")};
    boolean isFinished =
        standby.tryPollUntil(
            () -> {
              fetchLogStatus(standby).map(planner).ifPresent(step -> lastStep[0] = step);
              sendChange(standby, lastStep[0]);
              return lastStep[0] instanceof RoleChanges.Finish
                  || lastStep[0] instanceof RoleChanges.Refuse;
            },
            SimulatedCluster.RECOVERY_TIMEOUT);
    if (!isFinished || lastStep[0] instanceof RoleChanges.Refuse) {
      throw standby
          .getSimulation()
          .createFailure(
              Property.LIVENESS.createViolation("the command has ended at step=" + lastStep[0]));
    }
  }

  void sendChange(SimulatedCluster standby, Step step) {
    switch (step) {
      case RoleChanges.ChangeStandby(ReplicationChange change) ->
          sendToLayoutNodes(standby, change);
      case RoleChanges.ChangePrimary(ReplicationChange change) ->
          sendToLayoutNodes(getOther(standby), change);
      default -> {}
    }
  }

  private static void sendToLayoutNodes(SimulatedCluster cluster, ReplicationChange change) {
    for (SimulatedNode node : cluster.getNodes(Role.LAYOUT)) {
      cluster.getOperator().sendRequest(node.getId(), id -> new ReplicationRequest(id, change));
    }
  }

  static RemoteCluster describeNodes(SimulatedCluster cluster) {
    return RemoteCluster.of(
        cluster.getSpec().topology(),
        cluster.getLayout().logId(),
        nodeId -> InetSocketAddress.createUnresolved(nodeId, 1));
  }
}
