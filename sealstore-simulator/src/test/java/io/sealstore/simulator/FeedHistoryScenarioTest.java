package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Position;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.server.NodeSettings;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One reader has restarted from a checkpoint whose trim is outstanding, and the other is paused.
 */
class FeedHistoryScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final ScenarioClient client = new ScenarioClient(cluster);
  private final SimulatedNode pausedReader = cluster.getNode("reader-0");
  private final SimulatedNode restartedReader = cluster.getNode("reader-1");

  @BeforeEach
  void restartOneReader() {
    // A checkpoint keeps the verdicts since the previous one, so only the second lacks any.
    for (int count = 0; count < 2; count++) {
      long startOffset = pausedReader.getMetric("checkpoint_start_offset");
      while (pausedReader.getMetric("checkpoint_start_offset") < startOffset + 2) {
        client.commitRecord(0, 10_000);
        cluster.runFor(Duration.ofMillis(100));
      }
    }
    cluster.runFor(Duration.ofSeconds(3));
    pausedReader.pause();
    restartedReader.kill();
    restartedReader.start();
    cluster.waitUntil(
        () -> restartedReader.getHealth().reader().isReaderServing(), RECOVERY_TIMEOUT);
  }

  @Test
  void waitsForReaderThatStillHasTheVerdicts() {
    var page = readFirstPage();
    cluster.runFor(Duration.ofSeconds(3));
    pausedReader.resume();

    assertThat(cluster.waitForResult(page).transactions()).isNotEmpty();
  }

  @Test
  void reportsPositionAsTrimmedOnceBothHaveRestarted() {
    pausedReader.kill();
    pausedReader.start();

    assertThatThrownBy(() -> cluster.waitForResult(readFirstPage()))
        .hasMessageContaining("POSITION_TRIMMED");
  }

  @Test
  void reportsPositionAsTrimmedIfReaderStaysDown() {
    pausedReader.kill();
    cluster.runFor(Duration.ofSeconds(65));

    assertThatThrownBy(() -> cluster.waitForResult(readFirstPage()))
        .hasMessageContaining("POSITION_TRIMMED");
  }

  private static ClusterSpec createSpec() {
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ 1000,
            defaults.maxReplayBytes(),
            defaults.stepBytes(),
            defaults.minBytesPerSecond(),
            defaults.takeoverDelayNanos(),
            /* minTrimDelayNanos= */ Duration.ofHours(1).toNanos());
    NodeSettings settings = NodeSettings.DEFAULT;
    return ClusterSpec.of(1, 1, 1, 0)
        .withSettings(
            new NodeSettings(
                settings.layout(),
                settings.storage(),
                settings.reader().withCheckpoints(checkpoints),
                settings.gateway()));
  }

  private CompletableFuture<ChangePage> readFirstPage() {
    return client
        .getApi()
        .readChanges(
            TransactionOptions.DEFAULT, new Position(0), new Position(Long.MAX_VALUE), Set.of());
  }
}
