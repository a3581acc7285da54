package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader that restores holds the log and its files, but never fills a disk. */
class ReaderHoldScenarioTest {
  private static final int MAX_COMMIT_COUNT = 12 * SmallDiskClusters.RECORD_COUNT;

  /** The disks limit the interval to about 8 s, so the log is trimmed without any delay. */
  @AutoClose
  private final SimulatedCluster cluster =
      SmallDiskClusters.startOnSharedFileSystem(
          SmallDiskClusters.withCheckpointInterval(
              ClusterSpec.of(1, 1, 1, 0), /* minLogBytes= */ 16 << 20, /* chunkBytes= */ 4 << 10),
          /* checkpointsPerCopy= */ 10,
          /* hasBudget= */ true);

  private final ScenarioClient client = new ScenarioClient(cluster);
  private final SimulatedNode reader = cluster.getNode("reader-1");
  private int commitCount;

  @BeforeEach
  void commitUntilFirstTrim() {
    commitUntil(() -> getTrimOffset() > 1 && commitCount >= 3 * SmallDiskClusters.RECORD_COUNT);
  }

  @Test
  void finishesLoadThatOutlastsCheckpoints() {
    delayMessages(ReadFile.class, Duration.ofMillis(700));
    restartReader();
    long startOffset = cluster.getLogOracle().getEndOffset();

    commitUntil(() -> reader.getMetric("reader_loading") == 0);

    assertThat(reader.getMetric("checkpoint_start_offset")).isGreaterThan(startOffset);
    assertThat(reader.getCounter("restore_starts")).isOne();
  }

  @Test
  void finishesReplayThatOutlastsCheckpoints() {
    int endCount = commitCount + SmallDiskClusters.RECORD_COUNT;
    commitUntil(() -> commitCount == endCount);
    MessageRule heldFetches = holdMessages(ReadEntries.class);
    restartReader();
    long startOffset = reader.getMetric("checkpoint_start_offset");
    SimulatedNode writer = cluster.getNode("reader-0");
    commitUntil(() -> writer.getMetric("checkpoint_start_offset") > startOffset);
    cluster.runFor(Duration.ofSeconds(1));

    heldFetches.releaseMessages();

    commitUntil(() -> reader.getMetric("reader_serving") == 1);
    assertThat(reader.getCounter("restore_starts")).isOne();
    commitUntil(() -> getTrimOffset() > startOffset + 1);
  }

  @Test
  void endsHoldWithoutProgress() {
    var _ = holdMessages(ReadEntries.class);
    restartReader();

    cluster.runFor(Duration.ofSeconds(12));

    assertThat(reader.getHealth().reader().trimHold()).isEqualTo(TrimHold.NONE);
  }

  @Test
  void refusesNoCommitForLoadThatOutlastsDisks() {
    delayMessages(ReadFile.class, Duration.ofMillis(1500));
    restartReader();

    commitUntil(() -> {
      assertThat(cluster.getReplicas(0)).noneMatch(node -> node.getHealth().storage().isDiskFull());
      return reader.getCounter("restore_starts") > 1;
    });
  }

  @Test
  void erasesOnRequestWhileReaderLoads() {
    delayMessages(ReadFile.class, Duration.ofMillis(1500));
    restartReader();
    long endOffset = cluster.getLogOracle().getEndOffset();

    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(getTrimOffset()).isGreaterThan(endOffset);
  }

  private void restartReader() {
    reader.kill();
    reader.start();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(reader.getHealth().reader().trimHold()).isNotEqualTo(TrimHold.NONE);
  }

  private void delayMessages(Class<?> type, Duration delay) {
    holdMessages(type).setDelay(delay.toNanos());
  }

  private MessageRule holdMessages(Class<?> type) {
    return cluster
        .getNetwork()
        .holdMessages(
            sent -> type.isInstance(sent.message()) && sent.senderId().equals(reader.getId()));
  }

  /** Overwrites all records in turn. */
  private void commitUntil(BooleanSupplier condition) {
    for (int count = 0; !condition.getAsBoolean(); count++) {
      assertThat(count).isLessThan(MAX_COMMIT_COUNT);
      client.commitRecord(
          commitCount++ % SmallDiskClusters.RECORD_COUNT, SmallDiskClusters.RECORD_BYTES);
      cluster.runFor(SmallDiskClusters.COMMIT_INTERVAL);
    }
  }

  private long getTrimOffset() {
    return cluster.getReplicas(0).getFirst().getHealth().storage().trimOffset();
  }
}
