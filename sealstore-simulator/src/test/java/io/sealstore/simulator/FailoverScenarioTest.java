package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.simulator.workload.Workload;
import org.junit.jupiter.api.Test;

class FailoverScenarioTest {
  private static final Key SEAT = Key.of("seats", "A1");

  @Test
  void discardsWriteThatArrivesAfterReconfiguration() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 7, ClusterSpec.of(1, 1, 1, 0))) {
      var heldWrites = cluster.holdMessages(Write.class);
      var commit =
          cluster
              .connectClient()
              .getApi()
              .runTransaction(transaction -> {
                transaction.put(SEAT, "sold".getBytes(UTF_8));
                return completedFuture(true);
              });
      cluster.waitUntil(() -> !heldWrites.getHeldMessages().isEmpty(), RECOVERY_TIMEOUT);
      var staleWrite = (Write) heldWrites.getHeldMessages().getFirst().message();

      cluster.getSequencer().kill();
      cluster.waitUntil(() -> cluster.getLayout().epoch() == 2, RECOVERY_TIMEOUT);
      heldWrites.releaseMessages();
      long offset = cluster.waitForResult(commit).position().getOffset();

      assertThat(staleWrite.epoch()).isEqualTo(1);
      assertThat(cluster.getLogOracle().getDecision(offset).epoch()).isEqualTo(2);
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }

  @Test
  void commitsWhileEachNodeRestartsInTurn() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0))) {
      var workload = Workload.startWorkload(cluster);
      for (SimulatedNode node : cluster.getNodes()) {
        long commitCount = workload.getCommitCount();
        node.losePower();
        workload.waitUntilCommitsResume();
        assertThat(workload.getCommitCount()).isGreaterThan(commitCount);
        node.start();
        cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
      }
      workload.finishWorkload();
      new ConvergenceCheck(cluster).waitUntilConverged();
    }
  }
}
