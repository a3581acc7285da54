package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A reader that is known to be down delays no checkpoint, however long a takeover would wait. */
class SilentWriterScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  @Test
  void writesTablesAndSlicesOfSilentReaderAtOnce() {
    var client = new ScenarioClient(cluster);
    IntStream.range(0, 20).forEach(index -> client.commitRecord(index, 100));
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    readers.getFirst().kill();
    cluster.runFor(Duration.ofSeconds(3));
    long offset = cluster.getLogOracle().getEndOffset();

    cluster.getOperator().sendRequest(readers.getLast().getId(), CheckpointRequest::new);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(readers.getLast().getMetric("checkpoint_start_offset"))
        .isGreaterThanOrEqualTo(offset);
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            defaults.minLogBytes(),
            defaults.maxReplayBytes(),
            defaults.stepBytes(),
            defaults.minBytesPerSecond(),
            /* takeoverDelayNanos= */ Duration.ofMinutes(1).toNanos(),
            defaults.minTrimDelayNanos());
    return spec.withSettings(spec.settings().withCheckpoints(checkpoints));
  }
}
