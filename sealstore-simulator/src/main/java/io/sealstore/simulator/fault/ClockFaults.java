package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.ResetTimeRequest;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes wall clocks wrong: those of up to f or of all storage nodes, and of any other hosts. */
final class ClockFaults {
  /** A corrected clock still counts as wrong for this long, which outlasts most barrier rounds. */
  private static final long CORRECTION_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** Long enough for a periodic round to start. */
  private static final long FIRST_ERROR_NANOS = MILLISECONDS.toNanos(120);

  private static final long RESET_INTERVAL_NANOS = MILLISECONDS.toNanos(150);
  private static final long MAX_ERROR_MILLIS = Duration.ofHours(100).toMillis();
  private static final long MAX_SUSPENSION_MILLIS = 2500;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final List<Host> storageHosts;

  /** Has one element for each fault, because faults overlap. */
  private final List<Host> wrongStorageHosts = new ArrayList<>();

  private boolean isWatchingLogTime;

  ClockFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.storageHosts =
        cluster.getNodes(Role.STORAGE).stream().map(SimulatedNode::getHost).toList();
  }

  /** All hosts get the same error, so that they confirm each other. */
  Runnable jumpClocks() {
    return jumpClocks(acquireHosts(), drawError());
  }

  private Runnable jumpClocks(List<Host> hosts, Duration error) {
    Runnable correction = addError(hosts, error);
    return () -> {
      correction.run();
      releaseHosts(hosts);
    };
  }

  /**
   * A gateway's round reads some wrong clocks, and reaches the other replicas only after those have
   * been corrected and others have the same error. Replies of the first ones can be late too.
   */
  Runnable jumpClocksInSuccession(String gatewayId) {
    Duration error = drawError();
    List<Host> firstHosts = acquireHosts();
    List<String> firstIds = firstHosts.stream().map(Host::getId).toList();
    boolean delaysReplies = simulation.drawBoolean(0.5);
    MessageRule delayed =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ConfirmRequest
                    ? sent.senderId().equals(gatewayId) && !firstIds.contains(sent.receiverId())
                    : delaysReplies
                        && sent.message() instanceof Confirm
                        && sent.receiverId().equals(gatewayId));
    List<Runnable> repairs =
        new ArrayList<>(List.of(jumpClocks(firstHosts, error), delayed::releaseMessages));
    simulation.schedule(
        FIRST_ERROR_NANOS,
        () -> {
          if (!repairs.isEmpty()) {
            repairs.removeFirst().run();
          }
        });
    simulation.schedule(
        FIRST_ERROR_NANOS + MILLISECONDS.toNanos(simulation.drawLogUniform(150, 700)),
        () -> {
          if (!repairs.isEmpty()) {
            repairs.add(jumpClocks(acquireHosts(), error));
            repairs.removeFirst().run();
          }
        });
    return () -> {
      repairs.forEach(Runnable::run);
      repairs.clear();
      watchLogTime(); // Both errors can fall into one window, which is outside the promise.
    };
  }

  /** Records may then expire early. Every other property must still hold. */
  Runnable jumpAllStorageClocks() {
    Runnable correction = addError(storageHosts, drawError());
    return () -> {
      correction.run();
      watchLogTime();
    };
  }

  private void watchLogTime() {
    if (!isWatchingLogTime) {
      isWatchingLogTime = true;
      resetLogTimeWhileAhead();
    }
  }

  /** Continues until the end of the run, because a delayed batch can still have a wrong stamp. */
  private void resetLogTimeWhileAhead() {
    if (cluster.getVerdictOracle().getModel().getTime().getMillis()
        > simulation.getWallClockMillis()) {
      long expireWithinMillis = simulation.drawElement(List.of(0, 500));
      cluster
          .getPrimary()
          .getOperator()
          .sendRequest(
              simulation.drawElement(cluster.getNodes(Role.READER)).getId(),
              id -> new ResetTimeRequest(id, expireWithinMillis));
    }
    simulation.schedule(RESET_INTERVAL_NANOS, this::resetLogTimeWhileAhead);
  }

  /** Stops both clocks of some hosts. Their wall clocks then stay behind until the repair. */
  Runnable suspendHosts() {
    List<Host> hosts = acquireHosts();
    List<SimulatedProcess> processes =
        hosts.stream().flatMap(host -> Stream.ofNullable(host.findProcess())).toList();
    processes.forEach(SimulatedProcess::suspend);
    long startMillis = simulation.getWallClockMillis();
    List<Runnable> corrections = new ArrayList<>();
    Runnable resumption =
        () -> {
          if (corrections.isEmpty()) {
            corrections.add(
                addError(hosts, Duration.ofMillis(startMillis - simulation.getWallClockMillis())));
            processes.forEach(SimulatedProcess::resume);
          }
        };
    simulation.schedule(
        MILLISECONDS.toNanos(simulation.drawLogUniform(5, MAX_SUSPENSION_MILLIS)), resumption);
    return () -> {
      resumption.run();
      corrections.forEach(Runnable::run);
      releaseHosts(hosts);
    };
  }

  private Duration drawError() {
    long errorMillis = simulation.drawLogUniform(10, MAX_ERROR_MILLIS);
    return Duration.ofMillis(simulation.drawBoolean(0.6) ? errorMillis : -errorMillis);
  }

  private static Runnable addError(List<Host> hosts, Duration error) {
    hosts.forEach(host -> host.setWallClockError(host.getWallClockError().plus(error)));
    return () ->
        hosts.forEach(host -> host.setWallClockError(host.getWallClockError().minus(error)));
  }

  /** Returns at least one storage node, and some of the hosts whose clocks must not matter. */
  private List<Host> acquireHosts() {
    int tolerance = cluster.getSpec().topology().tolerance();
    List<Host> hosts = new ArrayList<>();
    for (int count = 0; count < tolerance; count++) {
      boolean isBudgetUsed = wrongStorageHosts.stream().distinct().count() == tolerance;
      Host host = simulation.drawElement(isBudgetUsed ? wrongStorageHosts : storageHosts);
      if (!hosts.contains(host)) {
        hosts.add(host);
        wrongStorageHosts.add(host);
      }
    }
    double otherHostRate = simulation.drawElement(List.of(0.0, 0.2, 1.0));
    cluster.getNetwork().getHostIds().stream()
        .map(cluster.getNetwork()::getHost)
        .filter(host -> !storageHosts.contains(host) && simulation.drawBoolean(otherHostRate))
        .forEach(hosts::add);
    return hosts;
  }

  private void releaseHosts(List<Host> hosts) {
    simulation.schedule(CORRECTION_DELAY_NANOS, () -> hosts.forEach(wrongStorageHosts::remove));
  }
}
