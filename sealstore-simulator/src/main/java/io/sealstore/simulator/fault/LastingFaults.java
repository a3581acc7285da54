package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Disables up to f nodes of a healthy cluster, which must then serve without their repair. */
public final class LastingFaults {
  /** What happens to a node. */
  public enum Kind {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    NO_INBOUND,
    NO_OUTBOUND,
    STALLED_DISK,
    FULL_DISK
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final List<String> victimIds = new ArrayList<>();

  public LastingFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
  }

  /** Returns the action that ends the faults. */
  public Runnable startFaults() {
    List<Runnable> repairs = new ArrayList<>();
    for (int count = 0; count < cluster.getSpec().topology().tolerance(); count++) {
      List<SimulatedNode> candidates =
          cluster.getNodes().stream().filter(this::isRedundant).toList();
      if (!candidates.isEmpty()) {
        SimulatedNode victim =
            candidates.contains(cluster.getSequencer()) && simulation.drawBoolean(0.3)
                ? cluster.getSequencer()
                : simulation.drawElement(candidates);
        victimIds.add(victim.getId());
        repairs.add(startFault(simulation.drawElement(List.of(Kind.values())), victim));
      }
    }
    return () -> repairs.forEach(Runnable::run);
  }

  /** Returns whether a sequencer, a gateway and a reader of each shard remain without it. */
  private boolean isRedundant(SimulatedNode candidate) {
    Topology topology = cluster.getSpec().topology();
    List<Topology.Node> others =
        topology.nodes().stream()
            .filter(node -> !node.id().equals(candidate.getId()) && !victimIds.contains(node.id()))
            .toList();
    return !victimIds.contains(candidate.getId())
        && others.stream().anyMatch(node -> node.hasRole(Role.SEQUENCER))
        && others.stream().anyMatch(node -> node.hasRole(Role.GATEWAY))
        && IntStream.range(0, topology.shardCount())
            .allMatch(shard ->
                others.stream()
                    .anyMatch(node -> node.hasRole(Role.READER) && node.shard() == shard));
  }

  /** Returns the action that ends the fault. */
  public Runnable startFault(Kind kind, SimulatedNode node) {
    simulation.writeTrace("lasting fault " + kind + " on " + node.getId());
    simulation.countPath("fault_lasting_" + kind.name().toLowerCase(Locale.ROOT), 1);
    SimulatedNetwork network = cluster.getNetwork();
    List<String> nodeIds = List.of(node.getId());
    return switch (kind) {
      case KILL -> {
        node.kill();
        yield node::start;
      }
      case POWER_LOSS -> {
        node.losePower();
        yield node::start;
      }
      case PAUSE -> {
        node.pause();
        yield node::resume;
      }
      case ISOLATION -> network.isolateHosts(nodeIds);
      case NO_INBOUND -> network.blockLinks(network.getHostIds(), nodeIds);
      case NO_OUTBOUND -> network.blockLinks(nodeIds, network.getHostIds());
      case STALLED_DISK -> {
        node.setDiskLatency(SECONDS.toNanos(10));
        yield () -> {
          node.setDiskLatency(cluster.getSpec().diskLatencyNanos());
        };
      }
      case FULL_DISK -> {
        node.getDirectory().limitFreeBytes(0);
        yield node.getDirectory()::removeSpaceLimit;
      }
    };
  }
}
