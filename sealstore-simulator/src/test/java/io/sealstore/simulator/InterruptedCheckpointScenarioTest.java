package io.sealstore.simulator;

import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_COUNT;
import static io.sealstore.simulator.SmallDiskClusters.startOnSharedFileSystem;
import static io.sealstore.simulator.SmallDiskClusters.withCheckpointInterval;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.protocol.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checkpoint writers fail while the disks have space for only one checkpoint. */
class InterruptedCheckpointScenarioTest {
  private static final int ROUND_COUNT = 4;

  enum Fault {
    KILL_WRITER,
    KILL_WRITER_AND_SEQUENCER,
    PAUSE_WRITER,
    RESTART_ALL_READERS_REPEATEDLY
  }

  private final int[] sizeBytesByRecord = new int[RECORD_COUNT];
  private int commitCount;
  private int interruptionCount;

  @ParameterizedTest(name = "{0}, {1} shards, {2} checkpoints per copy")
  @CsvSource({
    "KILL_WRITER, 1, 2.7",
    "KILL_WRITER, 3, 3.0",
    "KILL_WRITER_AND_SEQUENCER, 2, 2.8",
    "PAUSE_WRITER, 1, 2.9",
    "RESTART_ALL_READERS_REPEATEDLY, 1, 2.8",
    "RESTART_ALL_READERS_REPEATEDLY, 2, 2.6"
  })
  void resumesCommitsWithoutOperator(Fault fault, int shardCount, double checkpointsPerCopy) {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, shardCount, 0), 64 << 10);
    try (var cluster = startOnSharedFileSystem(spec, checkpointsPerCopy, /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);
      for (int round = 0; round < ROUND_COUNT; round++) {
        commitUntilRefused(cluster, client);

        injectFault(cluster, fault, (long) RECORD_COUNT * RECORD_BYTES / shardCount);

        cluster.waitUntil(() -> !hasFullDisk(cluster), Duration.ofSeconds(20));
        cluster.runFor(Duration.ofSeconds(1));
        // The readers restore from checkpoints whose chunks come from several writers.
        restartReaders(cluster);
        checkRecords(cluster, client);
      }
      assertThat(interruptionCount).isPositive();
    }
  }

  private void commitUntilRefused(SimulatedCluster cluster, ScenarioClient client) {
    for (int endCount = commitCount + 4 * RECORD_COUNT; commitCount < endCount; commitCount++) {
      int sizeBytes = RECORD_BYTES - commitCount / RECORD_COUNT;
      try {
        client.commitRecord(commitCount % RECORD_COUNT, sizeBytes);
      } catch (CompletionException e) {
        assertThat(e)
            .hasCauseInstanceOf(NotAppliedException.class)
            .hasMessageContaining("DISK_FULL");
        return;
      }
      sizeBytesByRecord[commitCount % RECORD_COUNT] = sizeBytes;
      cluster.runFor(COMMIT_INTERVAL);
    }
    throw new AssertionError("no disk is full after commitCount=" + commitCount);
  }

  private void checkRecords(SimulatedCluster cluster, ScenarioClient client) {
    for (int index = 0; index < RECORD_COUNT; index++) {
      Key key = Key.of(ScenarioClient.TABLE, "record-" + index);
      var result = cluster.waitForResult(client.getApi().runReadOnly(view -> view.get(key)));
      assertThat(result.value().map(value -> value.length).orElse(0))
          .isEqualTo(sizeBytesByRecord[index]);
    }
  }

  private void injectFault(SimulatedCluster cluster, Fault fault, long shardBytes) {
    switch (fault) {
      case KILL_WRITER -> interruptWriter(cluster, shardBytes * 3 / 4, SimulatedNode::kill);
      case KILL_WRITER_AND_SEQUENCER ->
          interruptWriter(
              cluster,
              shardBytes * 3 / 4,
              writer -> {
                writer.kill();
                SimulatedNode sequencer = cluster.getSequencer();
                sequencer.kill();
                sequencer.start();
              });
      case PAUSE_WRITER ->
          interruptWriter(
              cluster,
              shardBytes / 2,
              writer -> {
                writer.pause();
                cluster.runFor(Duration.ofMillis(300));
                writer.resume();
              });
      case RESTART_ALL_READERS_REPEATEDLY -> {
        for (int count = 0; count < 3; count++) {
          interruptWriter(cluster, shardBytes / 4, _ -> restartReaders(cluster));
        }
      }
    }
  }

  /** Interrupts the first reader that appends {@code sizeBytes} of chunks to the full disks. */
  private void interruptWriter(
      SimulatedCluster cluster, long sizeBytes, Consumer<SimulatedNode> interruption) {
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    long[] startBytes = readers.stream().mapToLong(node -> getWrittenBytes(node)).toArray();
    for (int millis = 0; millis < 5000 && hasFullDisk(cluster); millis += 2) {
      for (int index = 0; index < readers.size(); index++) {
        if (getWrittenBytes(readers.get(index)) - startBytes[index] >= sizeBytes) {
          interruptionCount++;
          interruption.accept(readers.get(index));
          return;
        }
      }
      cluster.runFor(Duration.ofMillis(2));
    }
  }

  private static void restartReaders(SimulatedCluster cluster) {
    cluster.getNodes(Role.READER).forEach(SimulatedNode::kill);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::start);
  }

  private static long getWrittenBytes(SimulatedNode reader) {
    return reader.getCounter("checkpoint_written_bytes");
  }

  private static boolean hasFullDisk(SimulatedCluster cluster) {
    return cluster.getReplicas(0).stream().anyMatch(node -> node.getHealth().isDiskFull());
  }
}
