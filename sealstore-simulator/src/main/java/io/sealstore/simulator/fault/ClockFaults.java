package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Makes wall clocks wrong: those of up to f storage nodes at a time, and of any other hosts. */
final class ClockFaults {
  /** A corrected clock still counts as wrong for this long, which outlasts most barrier rounds. */
  private static final long CORRECTION_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private static final long MAX_ERROR_MILLIS = Duration.ofHours(100).toMillis();
  private static final long MAX_SUSPENSION_MILLIS = 2500;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final List<Host> storageHosts;

  /** Has one element for each fault, because faults overlap. */
  private final List<Host> wrongStorageHosts = new ArrayList<>();

  ClockFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.storageHosts =
        cluster.getNodes(Role.STORAGE).stream().map(SimulatedNode::getHost).toList();
  }

  /** All hosts get the same error, so that they confirm each other. */
  Runnable jumpClocks() {
    List<Host> hosts = acquireHosts();
    Runnable correction =
        addError(hosts, simulation.drawBoolean(0.6) ? drawError() : drawError().negated());
    return () -> {
      correction.run();
      releaseHosts(hosts);
    };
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
    return Duration.ofMillis(simulation.drawLogUniform(10, MAX_ERROR_MILLIS));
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
