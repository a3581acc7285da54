package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The nodes, settings and hardware of a simulated cluster.
 *
 * @param networkLatencyNanos the least time that a packet takes
 * @param diskLatencyNanos the mean time that a disk task takes
 */
public record ClusterSpec(
    Topology topology, NodeSettings settings, long networkLatencyNanos, long diskLatencyNanos) {
  private static final String CLUSTER_ID = "simulated";

  /**
   * Returns a cluster with one role per node, production timeouts and tiny sizes. The nodes are
   * named {@code layout-0}, {@code sequencer-0}, {@code storage-0}, {@code reader-0}, {@code
   * gateway-0} and so on. There are f+1 sequencers, two gateways and two readers per shard.
   *
   * @param spareCount the number of spare layout servers, and of spare storage nodes
   */
  public static ClusterSpec of(int tolerance, int stripeCount, int shardCount, int spareCount) {
    int groupSize = 2 * tolerance + 1;
    List<Topology.Node> nodes = new ArrayList<>();
    addNodes(nodes, Role.LAYOUT, groupSize + spareCount, 1);
    addNodes(nodes, Role.SEQUENCER, tolerance + 1, 1);
    addNodes(nodes, Role.STORAGE, stripeCount * groupSize + spareCount, 1);
    addNodes(nodes, Role.READER, 2 * shardCount, shardCount);
    addNodes(nodes, Role.GATEWAY, 2, 1);
    return new ClusterSpec(
        new Topology(CLUSTER_ID, tolerance, stripeCount, shardCount, nodes),
        TinySettings.createFixedSettings(),
        MICROSECONDS.toNanos(100),
        MICROSECONDS.toNanos(500));
  }

  /** Draws a cluster in which any roles may share a node. */
  public static ClusterSpec drawSpec(Simulation simulation) {
    return new ClusterSpec(
        drawTopology(simulation),
        TinySettings.drawSettings(simulation),
        simulation.drawLogUniform(MICROSECONDS.toNanos(20), MICROSECONDS.toNanos(2000)),
        simulation.drawLogUniform(MICROSECONDS.toNanos(50), MICROSECONDS.toNanos(8000)));
  }

  public ClusterSpec withSettings(NodeSettings newSettings) {
    return new ClusterSpec(topology, newSettings, networkLatencyNanos, diskLatencyNanos);
  }

  /** The storage files stay tiny, because the simulated disks are in memory. */
  public ClusterSpec withProductionSizes() {
    NodeSettings defaults = NodeSettings.DEFAULT;
    return withSettings(
        new NodeSettings(
            defaults.layout(), settings.storage(), defaults.reader(), defaults.gateway()));
  }

  public ClusterSpec withTopology(Topology newTopology) {
    return new ClusterSpec(newTopology, settings, networkLatencyNanos, diskLatencyNanos);
  }

  private static void addNodes(List<Topology.Node> nodes, Role role, int count, int shardCount) {
    for (int index = 0; index < count; index++) {
      String id = role.name().toLowerCase(Locale.ROOT) + "-" + index;
      nodes.add(new Topology.Node(id, List.of(role), id, index % shardCount));
    }
  }

  private static Topology drawTopology(Simulation simulation) {
    int tolerance = simulation.drawElement(List.of(1, 1, 1, 1, 2));
    int stripeCount = simulation.drawElement(List.of(1, 1, 1, 2, 2, 4 - tolerance));
    int shardCount = simulation.drawElement(List.of(1, 1, 2, 3));
    int groupSize = 2 * tolerance + 1;
    List<Integer> spareCounts = List.of(0, 0, 1, 2);
    var placement = new RolePlacement(simulation);
    placement.addRole(Role.STORAGE, stripeCount * groupSize + simulation.drawElement(spareCounts));
    placement.addRole(Role.LAYOUT, groupSize + simulation.drawElement(spareCounts));
    placement.addRole(Role.SEQUENCER, simulation.getRandom().nextInt(1, 4));
    placement.addRole(Role.READER, shardCount * simulation.drawElement(List.of(1, 2, 2)));
    placement.addRole(Role.GATEWAY, simulation.getRandom().nextInt(1, 4));
    return new Topology(
        CLUSTER_ID, tolerance, stripeCount, shardCount, placement.createNodes(shardCount));
  }

  /** Puts each role on a new node or, at a rate drawn per cluster, on an existing one. */
  private static final class RolePlacement {
    private final Simulation simulation;
    private final double sharingRate;
    private final List<List<Role>> rolesByNode = new ArrayList<>();

    RolePlacement(Simulation simulation) {
      this.simulation = simulation;
      this.sharingRate = simulation.drawElement(List.of(0.0, 0.5, 1.0, 1.0));
    }

    void addRole(Role role, int count) {
      for (int index = 0; index < count; index++) {
        List<List<Role>> candidates =
            rolesByNode.stream().filter(roles -> !roles.contains(role)).toList();
        if (!candidates.isEmpty() && simulation.drawBoolean(sharingRate)) {
          simulation.drawElement(candidates).add(role);
        } else {
          rolesByNode.add(new ArrayList<>(List.of(role)));
        }
      }
    }

    List<Topology.Node> createNodes(int shardCount) {
      List<Topology.Node> nodes = new ArrayList<>();
      int readerCount = 0;
      for (List<Role> roles : rolesByNode) {
        String id = "node-" + nodes.size();
        int shard = roles.contains(Role.READER) ? readerCount++ % shardCount : 0;
        nodes.add(new Topology.Node(id, List.copyOf(roles), id, shard));
      }
      return nodes;
    }
  }
}
