package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiscardedEntryScenarioTest {
  @Test
  void ignoresPushedEntryWhoseOffsetTheNextEpochReuses() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 1);
      cluster.runFor(Duration.ofSeconds(1));
      List<PushEntry> pushes = new ArrayList<>();
      cluster
          .getNetwork()
          .observeDeliveries(sent -> {
            if (sent.message() instanceof PushEntry push) {
              pushes.add(push);
            }
          });

      // The readers receive an entry that no disk keeps.
      List<SimulatedNode> replicas = cluster.getReplicas(0);
      replicas.forEach(node -> node.setDiskLatency(Duration.ofHours(1).toNanos()));
      var earlierDisks = replicas.stream().map(node -> node.getDirectory().createCopy()).toList();
      cluster.getOperator().sendRequest("gateway-1", DiscardedEntryScenarioTest::createCommit);
      cluster.runFor(Duration.ofMillis(10));
      cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::kill);
      for (int index = 0; index < replicas.size(); index++) {
        replicas.get(index).replaceDirectory(earlierDisks.get(index));
        replicas.get(index).setDiskLatency(cluster.getSpec().diskLatencyNanos());
      }
      cluster.holdMessages(PushEntry.class);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
      client.commitRecord(1, 1);
      // The oracles check the value that this transaction reads.
      client.commitRecord(1, 1);

      assertThat(cluster.getLogOracle().getDecision(pushes.getFirst().offset()).epoch())
          .isGreaterThan(pushes.getFirst().epoch());
    }
  }

  private static CommitRequest createCommit(long requestId) {
    var put = Mutation.ofPut(Key.of(ScenarioClient.TABLE, "record-1"), new byte[7]);
    var record =
        new TransactionRecord(
            new TransactionId(1, 0, 1), 0, 0, ReadSet.EMPTY, List.of(put), List.of());
    return new CommitRequest(requestId, Priority.NORMAL, false, record, List.of());
  }
}
