package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** More reads arrive than the lookups of loading readers can serve. */
class LoadingOverloadScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0).withProductionSizes());

  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);

  @Test
  void refusesExcessAtOnceAsOverload() {
    var client = new ScenarioClient(cluster);
    client.commitRecord(0, 100);
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(readers.getFirst().getId(), CheckpointRequest::new);
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    cluster.pollUntil(
        "the log is trimmed", () -> replica.getMetric("storage_trim_offset") > offset);
    long tablesOffset = readers.getFirst().getMetric("checkpoint_start_offset");
    MessageRule heldReads =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof ReadFile read
                    && read.file().uploadOffset() > tablesOffset);
    readers.forEach(SimulatedNode::kill);
    readers.forEach(SimulatedNode::start);
    cluster.waitUntilServing();
    cluster.runFor(Duration.ofMillis(100));

    startReads(/* clientCount= */ 25);
    assertThat(countRefusals()).isZero();
    startReads(/* clientCount= */ 75);
    assertThat(countRefusals()).isPositive();

    heldReads.releaseMessages();
    client.commitRecord(0, 50);
  }

  /** A new connection has a window of eight reads. */
  private void startReads(int clientCount) {
    for (int count = 0; count < clientCount; count++) {
      var api = new ScenarioClient(cluster).getApi();
      IntStream.range(0, 8)
          .mapToObj(index -> Key.of("cold", "a" + index))
          .forEach(key -> {
            var _ = api.runReadOnly(transaction -> transaction.get(key));
          });
    }
    cluster.runFor(Duration.ofMillis(100));
  }

  private long countRefusals() {
    return readers.stream().mapToLong(node -> node.getCounter("reader_refusals_overloaded")).sum();
  }
}
