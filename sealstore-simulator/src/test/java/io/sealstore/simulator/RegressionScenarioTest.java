package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted forms of the failures that random runs have found (journal/simulator.md). */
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
