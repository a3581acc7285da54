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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fills the disks, and injects faults at random points of the checkpoints that follow, with commits
 * in flight. The cluster must get out unaided. The property {@code seedCount} runs more seeds.
 */
class InterruptedCheckpointScenarioTest {
  private static final int FAULT_COUNT = 3;
  private static final int MAX_ATTEMPT_COUNT = 400;
  private static final long DATA_BYTES = (long) RECORD_COUNT * RECORD_BYTES;
  private static final long KEY_BYTES = 1000;
  private static final List<Key> ABSENT_KEYS =
      IntStream.range(0, 4)
          .mapToObj(
              index -> Key.of(ScenarioClient.TABLE, String.valueOf(index).repeat((int) KEY_BYTES)))
          .toList();

  private enum Fault {
    POWER_LOSS_OF_ALL_NODES,
    KILL_READERS_AND_GATEWAYS,
    KILL_READER_AND_SEQUENCER,
    PAUSE_READER
  }

  private final Map<Integer, Integer> sizeBytesByIndex = new HashMap<>();
  private int putCount;
  private int interruptionCount;
  private long maxFaultBytes = DATA_BYTES / 2;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 4));
  }

  /** The data fits, but the readers plan for unlimited disks, so garbage fills them. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void reclaimsOverwrittenRecords(long seed) {
    var random = new Random(seed);
    try (var cluster = startCluster(random, random.nextDouble(2.6, 3.0), /* hasBudget= */ false)) {
      var client = new ScenarioClient(cluster);

      // The checkpoint can end before the random point of the first fault.
      while (interruptionCount == 0 && maxFaultBytes > 2) {
        putUntilRefused(cluster, client, RECORD_COUNT);
        injectFaults(cluster, random);
      }

      retryWhileFull(cluster, () -> putRecord(client, 0));
      checkRecordsAfterRestore(cluster, client, RECORD_COUNT);
      assertThat(interruptionCount).isPositive();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deletesRecordsThatNoLongerFit(long seed) {
    var random = new Random(seed);
    try (var cluster = startCluster(random, random.nextDouble(2, 3), /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);
      // The data itself fills the disks once a refusal outlasts the checkpoints.
      while (putUntilRefused(cluster, client, Integer.MAX_VALUE) > 0) {
        cluster.runFor(Duration.ofSeconds(3));
      }
      int recordCount = sizeBytesByIndex.size();
      // These free nothing, and would take the whole reserve unless checkpoints came in between.
      for (long sizeBytes = 0;
          sizeBytes < DATA_BYTES;
          sizeBytes += (long) ABSENT_KEYS.size() * KEY_BYTES) {
        retryWhileFull(cluster, () -> deleteRecords(cluster, client, ABSENT_KEYS));
        cluster.runFor(COMMIT_INTERVAL);
      }

      for (int index = 0; index < recordCount / 2; index++) {
        List<Key> keys = List.of(createKey(index));
        retryWhileFull(cluster, () -> deleteRecords(cluster, client, keys));
        sizeBytesByIndex.remove(index);
        if (interruptionCount == 0 && isWritingChunks(cluster)) {
          injectFaults(cluster, random);
        }
      }

      retryWhileFull(cluster, () -> putRecord(client, recordCount - 1));
      checkRecordsAfterRestore(cluster, client, recordCount);
      assertThat(interruptionCount).isPositive();
    }
  }

  private static SimulatedCluster startCluster(
      Random random, double checkpointsPerCopy, boolean hasBudget) {
    ClusterSpec spec = ClusterSpec.of(1, 1, random.nextInt(1, 4), 0);
    return startOnSharedFileSystem(
        withCheckpointInterval(spec, hasBudget ? 64 << 10 : 1 << 30),
        checkpointsPerCopy,
        hasBudget);
  }

  /** Returns the number of commits. They insert up to {@code maxRecordCount}, then overwrite. */
  private int putUntilRefused(SimulatedCluster cluster, ScenarioClient client, int maxRecordCount) {
    for (int count = 0; count < 4 * RECORD_COUNT; count++) {
      int index =
          sizeBytesByIndex.size() < maxRecordCount
              ? sizeBytesByIndex.size()
              : count % maxRecordCount;
      if (!tryCommit(() -> putRecord(client, index))) {
        return count;
      }
      cluster.runFor(COMMIT_INTERVAL);
    }
    throw new AssertionError("no disk is full with recordCount=" + sizeBytesByIndex.size());
  }

  /** Consecutive writes of a record differ in size. */
  private void putRecord(ScenarioClient client, int index) {
    int sizeBytes = RECORD_BYTES - ++putCount % 7;
    client.commitRecord(index, sizeBytes);
    sizeBytesByIndex.put(index, sizeBytes);
  }

  private void injectFaults(SimulatedCluster cluster, Random random) {
    for (int count = 0; count < FAULT_COUNT; count++) {
      long faultBytes = sumWrittenBytes(cluster) + random.nextLong(1, maxFaultBytes);
      if (!cluster
          .getSimulation()
          .runUntil(
              () -> sumWrittenBytes(cluster) >= faultBytes, Duration.ofSeconds(5).toNanos())) {
        // The checkpoint has ended before that point.
        maxFaultBytes = Math.max(2, maxFaultBytes / 4);
        return;
      }
      interruptionCount++;
      // A client sends the first of these again after the fault, and the second meets the restart.
      startBlindWrite(cluster);
      injectFault(cluster, count == 0 ? Fault.POWER_LOSS_OF_ALL_NODES : drawFault(random), random);
      startBlindWrite(cluster);
    }
  }

  private static Fault drawFault(Random random) {
    return Fault.values()[random.nextInt(Fault.values().length)];
  }

  private static void injectFault(SimulatedCluster cluster, Fault fault, Random random) {
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    SimulatedNode reader = readers.get(random.nextInt(readers.size()));
    switch (fault) {
      case POWER_LOSS_OF_ALL_NODES -> {
        cluster.getNodes().forEach(SimulatedNode::losePower);
        cluster.getNodes().forEach(SimulatedNode::start);
      }
      case KILL_READERS_AND_GATEWAYS -> {
        restartNodes(readers);
        restartNodes(cluster.getNodes(Role.GATEWAY));
      }
      case KILL_READER_AND_SEQUENCER -> restartNodes(List.of(reader, cluster.getSequencer()));
      case PAUSE_READER -> {
        reader.pause();
        cluster.runFor(Duration.ofMillis(300));
        reader.resume();
      }
    }
  }

  private static void startBlindWrite(SimulatedCluster cluster) {
    var _ =
        new ScenarioClient(cluster)
            .getApi()
            .runTransaction(transaction -> {
              transaction.put(Key.of(ScenarioClient.TABLE, "blind"), new byte[1]);
              return CompletableFuture.completedFuture(true);
            });
  }

  private static void deleteRecords(
      SimulatedCluster cluster, ScenarioClient client, List<Key> keys) {
    cluster.waitForResult(
        client
            .getApi()
            .runTransaction(transaction -> {
              keys.forEach(transaction::delete);
              return CompletableFuture.completedFuture(true);
            }));
  }

  private static void retryWhileFull(SimulatedCluster cluster, Runnable commit) {
    for (int attempt = 1; !tryCommit(commit); attempt++) {
      assertThat(attempt).as("attempts refused as DISK_FULL").isLessThan(MAX_ATTEMPT_COUNT);
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private static boolean tryCommit(Runnable commit) {
    try {
      commit.run();
      return true;
    } catch (CompletionException e) {
      assertThat(e).hasCauseInstanceOf(NotAppliedException.class).hasMessageContaining("DISK_FULL");
      return false;
    }
  }

  private void checkRecordsAfterRestore(
      SimulatedCluster cluster, ScenarioClient client, int recordCount) {
    restartNodes(cluster.getNodes(Role.READER));
    Map<Integer, Integer> foundSizes = new HashMap<>();
    for (int index = 0; index < recordCount; index++) {
      Key key = createKey(index);
      var result = cluster.waitForResult(client.getApi().runReadOnly(view -> view.get(key)));
      if (result.value().isPresent()) {
        foundSizes.put(index, result.value().get().length);
      }
    }
    assertThat(foundSizes).isEqualTo(sizeBytesByIndex);
  }

  private static boolean isWritingChunks(SimulatedCluster cluster) {
    long startBytes = sumWrittenBytes(cluster);
    cluster.runFor(COMMIT_INTERVAL);
    return sumWrittenBytes(cluster) > startBytes + RECORD_BYTES;
  }

  private static long sumWrittenBytes(SimulatedCluster cluster) {
    return cluster.getNodes(Role.READER).stream()
        .mapToLong(node -> node.getCounter("checkpoint_written_bytes"))
        .sum();
  }

  private static void restartNodes(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::start);
  }

  private static Key createKey(int index) {
    return Key.of(ScenarioClient.TABLE, "record-" + index);
  }
}
