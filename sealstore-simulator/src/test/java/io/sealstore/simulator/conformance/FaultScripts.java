package io.sealstore.simulator.conformance;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LogMessage.Bind;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.LogMessage.WriteMarkers;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.disk.SimulatedDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The sequences of faults whose traces {@link ConformanceTest} checks against the models. */
final class FaultScripts {
  private FaultScripts() {}

  static void runRecovery(Scenario scenario) {
    SimulatedCluster cluster = scenario.cluster;
    scenario.submitBatches(3);
    var lostWrites = cluster.getNetwork().holdMessages(sent -> isWrite(sent.message()));
    scenario.submitBatches(1);
    lostWrites.dropMessages();
    cluster.runFor(Duration.ofMillis(300));

    // One replica of each stripe stores the next entries, and no replica stores their markers.
    List<String> holderIds =
        cluster.getLayout().stripes().stream().map(group -> group.getNodeIds().getFirst()).toList();
    List<SimulatedNode> stoppedNodes = new ArrayList<>(List.of(cluster.getSequencer()));
    cluster
        .getLayout()
        .stripes()
        .forEach(group -> stoppedNodes.add(cluster.getNode(group.getNodeIds().getLast())));
    var rule =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof WriteMarkers
                    || (isWrite(sent.message()) && !holderIds.contains(sent.receiverId())));
    scenario.submitBatches(2);
    stoppedNodes.forEach(SimulatedNode::losePower);
    scenario.waitForNextEpoch();
    rule.releaseMessages();
    scenario.healCluster();

    scenario.submitBatches(2);
    scenario.emptyDisk(cluster.getReplicas(0).getFirst());
    scenario.submitBatches(2);
  }

  static void runTrim(Scenario scenario) {
    SimulatedCluster cluster = scenario.cluster;
    scenario.submitBatches(3);
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    cluster.waitUntil(() -> replica.getHealth().storage().trimOffset() > 1, RECOVERY_TIMEOUT);
    scenario.submitBatches(2);
    cluster.getSequencer().kill();
    scenario.waitForNextEpoch();
  }

  /** The backup lacks an epoch change, and so the start record of the epoch that it returns in. */
  static void runOldDisk(Scenario scenario) {
    SimulatedNode replica = scenario.cluster.getReplicas(0).getFirst();
    scenario.submitBatches(2);
    scenario.cluster.runFor(Duration.ofMillis(100));
    SimulatedDirectory backup = scenario.recorder.takeBackup(replica);
    scenario.submitBatches(2);
    scenario.cluster.getSequencer().kill();
    scenario.waitForNextEpoch();
    scenario.submitBatches(2);
    replica.replaceDirectory(backup);
  }

  private static boolean isWrite(Message message) {
    return message instanceof Write || message instanceof Bind;
  }

  static void runPowerLoss(Scenario scenario) {
    List<SimulatedNode> replicas = scenario.cluster.getReplicas(0);
    scenario.submitBatches(1);
    replicas.forEach(node -> node.setDiskLatency(Duration.ofSeconds(10).toNanos()));
    scenario.submitBatches(3);
    for (SimulatedNode node : replicas) {
      node.losePower();
      node.setDiskLatency(scenario.cluster.getSpec().diskLatencyNanos());
    }
  }

  static void runLayoutFaults(Scenario scenario) {
    SimulatedCluster cluster = scenario.cluster;
    var replies = cluster.holdMessages(Accepted.class);
    cluster.getSequencer().kill();
    cluster.waitUntil(() -> replies.getHeldMessages().size() >= 2, RECOVERY_TIMEOUT);
    replies.dropMessages();
    cluster.getNodes(Role.LAYOUT).forEach(SimulatedNode::losePower);
    // Until their queries are answered, the restarted servers must not vote.
    var queries = cluster.holdMessages(LayoutQuery.class);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(2));
    queries.dropMessages();
    scenario.healCluster();
    scenario.submitBatches(2);
    scenario.emptyDisk(
        cluster.getNode(cluster.getLayout().layoutServers().getNodeIds().getFirst()));
  }
}
