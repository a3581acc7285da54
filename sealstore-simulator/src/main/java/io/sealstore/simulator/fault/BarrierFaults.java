package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;

/**
 * Faults in which only the read barrier prevents a stale read (rule 7). The operator sends the
 * reads, because clients soon leave the affected gateway. Each method returns the fault's end.
 */
final class BarrierFaults {
  private static final long MAX_READ_INTERVAL_NANOS = MILLISECONDS.toNanos(80);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final NetworkFaults networkFaults;

  BarrierFaults(SimulatedCluster cluster, NetworkFaults networkFaults) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.networkFaults = networkFaults;
  }

  /** Leaves the sequencer with a gateway, a reader per shard, f replicas and some clients. */
  Runnable splitOffSequencer() {
    Topology topology = cluster.getSpec().topology();
    String gatewayId = simulation.drawElement(topology.getNodeIds(Role.GATEWAY));
    List<String> side = new ArrayList<>(cluster.getNetwork().getHostIds());
    cluster.getNodes().forEach(node -> side.remove(node.getId()));
    side.removeIf(_ -> simulation.drawBoolean(0.5));
    side.add(SimulatedCluster.OPERATOR_ID);
    side.add(gatewayId);
    for (int shard = 0; shard < topology.shardCount(); shard++) {
      int readerShard = shard;
      topology.getNodes(Role.READER).stream()
          .filter(node -> node.shard() == readerShard)
          .limit(1)
          .forEach(node -> side.add(node.id()));
    }
    Layout layout = cluster.getLayout();
    if (layout.isBootstrapped()) {
      side.add(layout.sequencer().nodeId());
      layout
          .stripes()
          .forEach(stripe -> side.addAll(stripe.getNodeIds().subList(0, layout.tolerance())));
    }
    return startReads(gatewayId, networkFaults.splitNetwork(side));
  }

  /** Keeps one gateway's barrier rounds open while offsets are released that readers lack. */
  Runnable delayBarriers() {
    String gatewayId = simulation.drawElement(cluster.getNodes(Role.GATEWAY)).getId();
    MessageRule watermarks =
        cluster
            .getNetwork()
            .holdMessages(
                sent -> sent.message() instanceof Watermark && sent.receiverId().equals(gatewayId));
    MessageRule releases = cluster.holdMessages(Release.class);
    long delayNanos = MILLISECONDS.toNanos(simulation.drawLogUniform(20, 200));
    watermarks.setDelay(delayNanos);
    releases.setDelay(2 * delayNanos);
    return startReads(
        gatewayId,
        () -> {
          watermarks.dropMessages();
          releases.dropMessages();
        });
  }

  /** Sends fresh reads to {@code gatewayId}, until the returned action runs {@code endFault}. */
  Runnable startReads(String gatewayId, Runnable endFault) {
    var reads = new ReadLoop(gatewayId);
    reads.sendRead();
    return () -> {
      reads.isStopped = true;
      endFault.run();
    };
  }

  private final class ReadLoop {
    private final String gatewayId;
    private boolean isStopped;

    ReadLoop(String gatewayId) {
      this.gatewayId = gatewayId;
    }

    void sendRead() {
      if (!isStopped) {
        var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
        cluster
            .getOperator()
            .sendRequest(gatewayId, id -> new ReadRequest(id, Priority.HIGH, selector, List.of()));
        simulation.schedule(
            simulation.getRandom().nextLong(MAX_READ_INTERVAL_NANOS), this::sendRead);
      }
    }
  }
}
