package io.sealstore.log.layout.status;

import io.sealstore.log.layout.cluster.ClusterState;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.detection.NodeClassifier;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells readers and gateways that a stripe is full, for as long as it is, and then that it is not.
 */
public final class DiskPressureReporter {
  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final NodeClassifier classifier;
  private DiskPressure pressure = DiskPressure.NONE;
  private long reportEndNanos = Long.MIN_VALUE;

  public DiskPressureReporter(
      Environment environment,
      ClusterView cluster,
      NodeMonitor monitor,
      NodeClassifier classifier) {
    this.environment = environment;
    this.cluster = cluster;
    this.monitor = monitor;
    this.classifier = classifier;
    environment.addMessageHandler(Heartbeat.class, this::handleHeartbeat);
  }

  private void handleHeartbeat(Peer sender, Heartbeat heartbeat) {
    Topology.Node node = cluster.findNode(heartbeat.node().nodeId());
    if (environment.getNanoTime() < reportEndNanos
        && node != null
        && (node.hasRole(Role.READER) || node.hasRole(Role.GATEWAY))
        && monitor.isUp(heartbeat.node())) {
      sender.send(pressure);
    }
  }

  /** Runs on every tick. */
  public void updatePressure() {
    ClusterState state = classifier.classifyNodes();

    List<String> fullNodeIds = new ArrayList<>();
    boolean acceptsDeletes = true;
    boolean acceptsOutcomes = true;
    boolean fitsCheckpoint = true;
    for (Group stripe : cluster.getLayout().stripes()) {
      List<String> replicaIds = listLiveReplicas(stripe, report -> report.storage().isDiskFull());
      if (!replicaIds.isEmpty() && !state.hasDiskSpace(stripe)) {
        fullNodeIds.addAll(replicaIds);
        acceptsDeletes &= hasQuorum(stripe, health -> health.storage().disk().acceptsDeletes());
        acceptsOutcomes &= hasQuorum(stripe, health -> health.storage().disk().acceptsOutcomes());
        fitsCheckpoint &= hasQuorum(stripe, health -> health.storage().disk().fitsCheckpoint());
      }
    }
    pressure =
        new DiskPressure(
            fullNodeIds, acceptsDeletes, fitsCheckpoint || !acceptsDeletes, acceptsOutcomes);
    if (!fullNodeIds.isEmpty()) {
      reportEndNanos = environment.getNanoTime() + DetectionTiming.REPORT_EXPIRY_NANOS;
    }
  }

  private boolean hasQuorum(Group stripe, Predicate<Health> condition) {
    return listLiveReplicas(stripe, condition).size() >= cluster.getLayout().getQuorumSize();
  }

  private List<String> listLiveReplicas(Group stripe, Predicate<Health> condition) {
    return stripe.members().stream()
        .filter(monitor::isUp)
        .map(Member::nodeId)
        .filter(nodeId -> condition.test(monitor.getHealth(nodeId)))
        .toList();
  }
}
