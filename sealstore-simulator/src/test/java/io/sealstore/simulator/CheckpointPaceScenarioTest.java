package io.sealstore.simulator;

import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_COUNT;
import static io.sealstore.simulator.SmallDiskClusters.startOnSharedFileSystem;
import static io.sealstore.simulator.SmallDiskClusters.withCheckpointInterval;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CheckpointPaceScenarioTest {
  private static final int SAMPLE_COMMIT_COUNT = RECORD_COUNT / 10;
  private static final String UNEVEN_RATE =
      "checkpoint-rate-is-uneven: checkpoints pause between their intervals";

  /** Three tests judge each of these long runs. */
  private static final Map<List<Number>, List<Long>> SAMPLES_BY_SETUP = new HashMap<>();

  @Test
  @ExpectedToFail(value = UNEVEN_RATE, withExceptions = AssertionError.class)
  void writesCheckpointsOfAllShardsAsEvenShareOfLog() {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 4, 0), 64 << 10);
    try (var cluster = startOnSharedFileSystem(spec, 100, /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);
      int sampleCommitCount = RECORD_COUNT / 5;
      List<Long> sampleBytes = new ArrayList<>();
      for (int sample = 0; sample < 50; sample++) {
        long startBytes = sumCheckpointBytes(cluster);
        for (int index = 0; index < sampleCommitCount; index++) {
          client.commitRecord((sample * sampleCommitCount + index) % RECORD_COUNT, RECORD_BYTES);
        }
        sampleBytes.add(sumCheckpointBytes(cluster) - startBytes);
      }

      // The starts take three cycles to spread. Unstaggered shards would alternate between 0 and 2
      // bytes per log byte.
      assertThat(sampleBytes.subList(35, 50))
          .allSatisfy(sizeBytes ->
              assertThat((double) sizeBytes / (sampleCommitCount * RECORD_BYTES))
                  .isBetween(0.25, 0.75));
    }
  }

  private static long sumCheckpointBytes(SimulatedCluster cluster) {
    return cluster.getNodes(Role.READER).stream()
        .mapToLong(node -> node.getCounter("checkpoint_written_bytes"))
        .sum();
  }

  @Test
  @ExpectedToFail(value = UNEVEN_RATE, withExceptions = AssertionError.class)
  void keepsPeakRateNearMeanOnSmallestDisks() {
    assertPeakNearMean(3, 4.2, 1, 1.5);
  }

  @Test
  @ExpectedToFail(value = UNEVEN_RATE, withExceptions = AssertionError.class)
  void keepsPeakRateNearMeanOnSmallDisksWithRateSteps() {
    assertPeakNearMean(3, 4.6, 2, 1.5);
  }

  @Test
  @ExpectedToFail(value = UNEVEN_RATE, withExceptions = AssertionError.class)
  void keepsPeakRateNearMeanWithRateSteps() {
    assertPeakNearMean(3, 5.5, 2, 1.5);
  }

  @Test
  @ExpectedToFail(value = UNEVEN_RATE, withExceptions = AssertionError.class)
  void keepsPeakRateNearMeanOnSmallDisksOfSixShards() {
    assertPeakNearMean(6, 4.6, 1, 1.5);
  }

  @Test
  @ExpectedToFail(value = UNEVEN_RATE, withExceptions = AssertionError.class)
  void keepsPeakRateNearMeanOnLargeDisksOfSixShards() {
    assertPeakNearMean(6, 8, 2, 2);
  }

  private static void assertPeakNearMean(
      int shardCount, double checkpointsPerCopy, int rateFactor, double maxPeakRatio) {
    List<Long> sampleBytes = getSamples(shardCount, checkpointsPerCopy, rateFactor);
    double meanBytes = sampleBytes.stream().mapToLong(Long::longValue).average().orElseThrow();
    assertThat(Collections.max(sampleBytes) / meanBytes).isLessThan(maxPeakRatio);
  }

  /** The README states this bound. */
  @ParameterizedTest(name = "{0} shards, {1} checkpoints of space, commit rate steps by {2}")
  @CsvSource({"3, 4.2, 1", "3, 4.6, 2", "3, 5.5, 2", "6, 4.6, 1", "6, 8, 2"})
  void keepsPeakRateWithinKnownBound(int shardCount, double checkpointsPerCopy, int rateFactor) {
    assertPeakNearMean(shardCount, checkpointsPerCopy, rateFactor, 3.5);
  }

  @ParameterizedTest(name = "{0} shards, {1} checkpoints of space, commit rate steps by {2}")
  @CsvSource({"3, 4.2, 1", "3, 4.6, 2", "3, 5.5, 2", "6, 4.6, 1", "6, 8, 2"})
  void refusesNoCommitOnSmallDisks(int shardCount, double checkpointsPerCopy, int rateFactor) {
    assertThat(getSamples(shardCount, checkpointsPerCopy, rateFactor))
        .anyMatch(sizeBytes -> sizeBytes > 0);
  }

  private static List<Long> getSamples(int shardCount, double checkpointsPerCopy, int rateFactor) {
    return SAMPLES_BY_SETUP.computeIfAbsent(
        List.of(shardCount, checkpointsPerCopy, rateFactor),
        _ -> sampleCheckpoints(shardCount, checkpointsPerCopy, rateFactor));
  }

  /** A sample is measured per commit, because the pace is meant to follow the commit rate. */
  private static List<Long> sampleCheckpoints(
      int shardCount, double checkpointsPerCopy, int rateFactor) {
    ClusterSpec spec =
        withCheckpointInterval(ClusterSpec.of(1, shardCount, shardCount, 0), 64 << 10);
    try (var cluster = startOnSharedFileSystem(spec, checkpointsPerCopy, /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);
      List<Long> sampleBytes = new ArrayList<>();
      for (int sample = 0; sample < 100; sample++) {
        long startBytes = sumCheckpointBytes(cluster);
        for (int index = 0; index < SAMPLE_COMMIT_COUNT; index++) {
          client.commitRecord((sample * SAMPLE_COMMIT_COUNT + index) % RECORD_COUNT, RECORD_BYTES);
          cluster.runFor(COMMIT_INTERVAL.multipliedBy(sample / 15 % 2 == 0 ? rateFactor : 1));
        }
        sampleBytes.add(sumCheckpointBytes(cluster) - startBytes);
      }

      assertThat(cluster.getNodes(Role.STORAGE))
          .allMatch(node -> node.getCounter("storage_space_refusals") == 0);
      return sampleBytes.subList(RECORD_COUNT / SAMPLE_COMMIT_COUNT, 100);
    }
  }
}
