package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LogMessage.Trim;
import io.sealstore.simulator.fault.LastingFaults;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted forms of the failures that random runs have found (journal/decisions/simulator.md). */
class RegressionScenarioTest {
  private static final ClusterSpec SPEC = ClusterSpec.of(1, 1, 1, 0);
  private static final int MAX_START_UP_OPERATIONS = 20;

  @Test
  void replacesSequencerThatCannotReceive() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, SPEC)) {
      String sequencerId = cluster.getSequencer().getId();
      cluster.getNetwork().blockLinks(cluster.getNetwork().getHostIds(), List.of(sequencerId));

      cluster.waitUntil(() -> cluster.getLayout().epoch() == 2, Duration.ofSeconds(1));

      assertThat(cluster.getSequencer().getId()).isNotEqualTo(sequencerId);
    }
  }

  @Test
  void waitsForUnreachableReplicaOnlyIfAnotherHasRestarted() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, SPEC)) {
      var faults = new LastingFaults(cluster);
      List<SimulatedNode> replicas = cluster.getReplicas(0);
      SimulatedNode damagedReplica = replicas.get(1);
      Runnable repair = faults.startFault(LastingFaults.Kind.NO_INBOUND, replicas.getFirst());
      damagedReplica.getDirectory().flipBit(name -> name.endsWith(".log"));
      assertThat(faults.isRecoveryBlocked()).isFalse();

      damagedReplica.kill();
      damagedReplica.start();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(faults.isRecoveryBlocked()).isTrue();
      assertThat(cluster.getLayout().epoch()).isEqualTo(1);
      assertThat(cluster.fetchStatus().orElseThrow().problems())
          .anyMatch(problem -> problem.cause().contains("Stripe 0 has no recovery quorum"));
      repair.run();
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  /** The log has no checkpoint, so the restore needs no entry, and thus no layout. */
  @Test
  void sendsTrimOnlyToStorageBeforeReaderKnowsLayout() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0))) {
      SimulatedNode reader = cluster.getNode("reader-0");
      reader.kill();
      cluster.getNode("reader-2").kill();
      cluster.runFor(Duration.ofSeconds(5));
      SimulatedNetwork network = cluster.getNetwork();
      network.holdMessages(
          sent -> sent.message() instanceof NewLayout && sent.receiverId().equals(reader.getId()));
      MessageRule heldTrims =
          network.holdMessages(
              sent -> sent.message() instanceof Trim && sent.senderId().equals(reader.getId()));

      reader.start();
      cluster.waitUntil(() -> !heldTrims.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);

      assertThat(heldTrims.getHeldMessages())
          .allMatch(sent -> cluster.getNode(sent.receiverId()).hasRole(Role.STORAGE));
    }
  }

  /** All shards share the tables, whose manifest the reader cannot fetch without a layout. */
  @Test
  void sendsNoTrimOfOtherShardsCheckpointBeforeReaderKnowsLayout() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0))) {
      SimulatedNode reader = cluster.getNode("reader-0");
      reader.kill();
      cluster.getNode("reader-2").kill();
      cluster.getOperator().sendRequest("reader-1", CheckpointRequest::new);
      cluster.runFor(Duration.ofSeconds(5));
      SimulatedNetwork network = cluster.getNetwork();
      MessageRule heldLayouts =
          network.holdMessages(sent ->
              sent.message() instanceof NewLayout && sent.receiverId().equals(reader.getId()));
      MessageRule heldTrims =
          network.holdMessages(
              sent -> sent.message() instanceof Trim && sent.senderId().equals(reader.getId()));

      reader.start();
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(heldTrims.getHeldMessages()).isEmpty();
      heldLayouts.releaseMessages();
      cluster.waitUntil(() -> !heldTrims.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);
    }
  }

  @Test
  void keepsStartRecordsAfterCrashesDuringFileCreationAndStartUp() throws IOException {
    for (int operationCount = 1; operationCount <= MAX_START_UP_OPERATIONS; operationCount++) {
      try (var cluster = SimulatedCluster.startCluster(/* seed= */ operationCount, SPEC)) {
        List<SimulatedNode> replicas = cluster.getReplicas(0);
        replicas.forEach(SimulatedNode::kill);
        for (SimulatedNode replica : replicas.subList(0, 2)) {
          replica.getDirectory().openFile("000000000099-0000000000000001.log").close();
          replica.getDirectory().crashBeforeOperation(operationCount, replica::kill);
          replica.start();
          cluster.waitUntil(() -> replica.findMember() == null, RECOVERY_TIMEOUT);
        }

        replicas.forEach(SimulatedNode::start);
        cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);

        assertThat(cluster.getLayout().epoch()).isGreaterThan(1);
      }
    }
  }
}
