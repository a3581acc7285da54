package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Disables up to f nodes of a healthy cluster, which must then serve without their repair. The one
 * exception is the availability limit of rule 4: earlier, undetected damage can restart another
 * member, and a group with at most f other members then waits for the disabled ones.
 */
public final class LastingFaults {
  /** Long enough that an epoch change which had its quorums before the restart has finished. */
  private static final long QUORUM_CHECK_INTERVAL_NANOS = SECONDS.toNanos(10);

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
  private final List<String> faultyNodeIds = new ArrayList<>();
  private final List<String> unresponsiveIds = new ArrayList<>();
  private final List<Runnable> pendingRepairs = new ArrayList<>();

  public LastingFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
  }

  /** Returns the action that ends the faults. */
  public Runnable startFaults() {
    for (int count = 0; count < cluster.getSpec().topology().tolerance(); count++) {
      List<SimulatedNode> candidates =
          cluster.getNodes().stream().filter(this::isRedundant).toList();
      if (!candidates.isEmpty()) {
        SimulatedNode faultyNode =
            candidates.contains(cluster.getSequencer()) && simulation.drawBoolean(0.3)
                ? cluster.getSequencer()
                : simulation.drawElement(candidates);
        faultyNodeIds.add(faultyNode.getId());
        pendingRepairs.add(startFault(simulation.drawElement(List.of(Kind.values())), faultyNode));
      }
    }
    scheduleQuorumCheck();
    return this::endFaults;
  }

  /** Returns whether rule 4 makes a group of the newest layout wait for a disabled member. */
  public boolean isRecoveryBlocked() {
    Layout layout = cluster.getLayout();
    return isRecoveryBlocked(layout.layoutServers())
        || layout.stripes().stream().anyMatch(this::isRecoveryBlocked);
  }

  private boolean isRecoveryBlocked(Group group) {
    List<Member> responsiveMembers =
        group.members().stream()
            .filter(member -> !unresponsiveIds.contains(member.nodeId()))
            .toList();
    long restartedCount = responsiveMembers.stream().filter(this::hasRestartedOnDamage).count();
    return restartedCount > 0
        && responsiveMembers.size() < group.members().size()
        && responsiveMembers.size() - restartedCount <= cluster.getLayout().tolerance();
  }

  private boolean hasRestartedOnDamage(Member member) {
    SimulatedNode node = cluster.getNode(member.nodeId());
    return node.getDirectory().isDamaged() && !member.equals(node.findMember());
  }

  private void scheduleQuorumCheck() {
    simulation.schedule(
        QUORUM_CHECK_INTERVAL_NANOS,
        () -> {
          if (isRecoveryBlocked()) {
            simulation.writeTrace("lasting faults end: a group has no recovery quorum");
            simulation.countPath("run_lasting_faults_without_recovery_quorum", 1);
            endFaults();
          } else if (!pendingRepairs.isEmpty()) {
            scheduleQuorumCheck();
          }
        });
  }

  private void endFaults() {
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
    unresponsiveIds.clear();
  }

  /** Returns whether a sequencer, a gateway and a reader of each shard remain without it. */
  private boolean isRedundant(SimulatedNode candidate) {
    Topology topology = cluster.getSpec().topology();
    List<Topology.Node> others =
        topology.nodes().stream()
            .filter(
                node -> !node.id().equals(candidate.getId()) && !faultyNodeIds.contains(node.id()))
            .toList();
    return !faultyNodeIds.contains(candidate.getId())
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
    // A node with a full disk still answers a seal, from its reserve.
    if (kind != Kind.FULL_DISK) {
      unresponsiveIds.add(node.getId());
    }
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
