package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.FIXED_NODE_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_COUNT;
import static io.sealstore.simulator.SmallDiskClusters.createCluster;
import static io.sealstore.simulator.SmallDiskClusters.startOnSharedFileSystem;
import static io.sealstore.simulator.SmallDiskClusters.withCheckpointInterval;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.log.disk.ReserveFiles;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Limits of disk space and memory that the nodes cannot measure, or that their plans exceed. */
class SpaceLimitScenarioTest {
  private static final long DATA_BYTES = (long) RECORD_COUNT * RECORD_BYTES;
  private static final Key FIRST_KEY = Key.of(ScenarioClient.TABLE, "record-0");
  private static final ClusterSpec SPEC =
      withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 64 << 10);

  @Test
  void servesReadsAndCommitsWithoutFreeInodes() {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      cluster.runFor(Duration.ofSeconds(1));

      cluster.getReplicas(0).forEach(node -> node.getDirectory().exhaustInodes());
      cluster.runFor(Duration.ofNanos(StateFile.REWRITE_INTERVAL_NANOS).plusSeconds(5));

      assertReadable(cluster, client);
      assertThat(tryPut(client, 1)).isTrue();
      for (int index = 2; tryPut(client, index); index++) {
        assertThat(index).as("the number of puts before DISK_FULL").isLessThan(RECORD_COUNT);
        cluster.runFor(Duration.ofMillis(300));
      }
      assertReadable(cluster, client);
      cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
      putWithRetries(cluster, client, 1);
    }
  }

  /** The deletion stands for checkpoints with more files than the pool had. */
  @Test
  @ExpectedToFail(
      value = "inode-exhaustion-under-load-stops-reads",
      withExceptions = CompletionException.class)
  void keepsInodeForStateAfterPoolIsUsedUp() throws IOException {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      cluster.runFor(Duration.ofSeconds(1));
      for (SimulatedNode node : cluster.getReplicas(0)) {
        for (String name : node.getDirectory().listFiles()) {
          if (name.endsWith(ReserveFiles.FREE_SUFFIX)) {
            node.getDirectory().deleteFile(name);
          }
        }
        node.getDirectory().exhaustInodes();
      }

      for (int index = 1; index < 30; index++) {
        Key key = Key.of(ScenarioClient.TABLE, "record-" + index);
        var _ = startCommit(client, writes -> writes.put(key, new byte[RECORD_BYTES]));
        cluster.runFor(Duration.ofMillis(300));
      }
      cluster.runFor(Duration.ofNanos(StateFile.REWRITE_INTERVAL_NANOS).multipliedBy(2));

      assertReadable(cluster, client);
    }
  }

  @Test
  void startsStorageNodeWithoutFreeInodes() {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      new ScenarioClient(cluster).commitRecord(0, 10);
      SimulatedNode node = cluster.getReplicas(0).getFirst();
      node.kill();

      node.getDirectory().exhaustInodes();
      node.start();
      Member incarnation = node.findMember();
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(node.findMember()).isEqualTo(incarnation);
      assertThat(node.getHealth().storage().isStorageReady()).isTrue();
      assertThat(node.getHealth().storage().isDiskFull()).isTrue();
    }
  }

  @Test
  void servesReadsAfterQuotaIsUsedUpByAnotherProgram() {
    assertReadableWithQuota(/* freeBytes= */ 0);
  }

  @Test
  void servesReadsAfterQuotaFallsFarBelowUsage() {
    assertReadableWithQuota(-2L * SPEC.settings().storage().files().reserveFileBytes());
  }

  private static void assertReadableWithQuota(long freeBytes) {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);

      cluster.getReplicas(0).forEach(node -> node.getDirectory().setQuota(freeBytes));
      cluster.runFor(Duration.ofNanos(StateFile.REWRITE_INTERVAL_NANOS).plusSeconds(5));

      assertReadable(cluster, client);
    }
  }

  @Test
  void refusesPutsAndServesReadsAfterQuotaIsLoweredUnderLoad() {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      var _ = new SteadyClient(cluster, Duration.ofMillis(5));
      cluster.runFor(Duration.ofSeconds(1));

      cluster.getReplicas(0).forEach(node -> node.getDirectory().setQuota(0));
      cluster.runFor(Duration.ofSeconds(20));

      assertReadable(cluster, client);
      assertThat(tryPut(client, 1)).isFalse();
      cluster.getNodes().forEach(node -> node.getDirectory().removeSpaceLimit());
      putWithRetries(cluster, client, 1);
    }
  }

  @Test
  void changesEpochWithLayoutServersAtDiskQuota() {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      cluster.getNodes(Role.LAYOUT).forEach(node -> node.getDirectory().setQuota(0));

      cluster.getSequencer().kill();

      new ScenarioClient(cluster).commitRecord(0, 10);
      assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    }
  }

  @Test
  void refusesPutsAtDiskQuotaUntilItIsRaised() {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      cluster.getReplicas(0).forEach(node -> node.getDirectory().setQuota(900 << 10));
      var client = new ScenarioClient(cluster);
      int recordCount = 0;
      for (int refusalCount = 0; refusalCount < 20; refusalCount++) {
        while (tryPut(client, recordCount)) {
          recordCount++;
          cluster.runFor(COMMIT_INTERVAL);
        }
        cluster.runFor(Duration.ofSeconds(1));
      }

      assertReadable(cluster, client);
      cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
      for (int index = recordCount; index < RECORD_COUNT; index++) {
        putWithRetries(cluster, client, index);
      }
      assertThat(cluster.getLayout().epoch()).isOne();
    }
  }

  @Test
  void servesReadsAndResumesCommitsAtDiskQuota() {
    try (var cluster = SimulatedCluster.startCluster(1, withCheckpointInterval(SPEC, 1 << 30))) {
      cluster.getReplicas(0).forEach(node -> node.getDirectory().setQuota(900 << 10));
      var client = new ScenarioClient(cluster);

      for (int index = 0; index < RECORD_COUNT; index++) {
        putWithRetries(cluster, client, index % 4);
      }

      assertReadable(cluster, client);
    }
  }

  @Test
  @ExpectedToFail(
      value = "full-disks-refuse-deletes: the reserve is closed even if no checkpoint fits",
      withExceptions = AssertionError.class)
  void deletesRecordWithLessThanOneCheckpointFree() {
    try (var cluster = startOnSharedFileSystem(SPEC, 6, /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);
      commitRecords(cluster, client, RECORD_COUNT);
      long freeBytes = 3 * DATA_BYTES / 2;
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(freeBytes));
      cluster.runFor(Duration.ofSeconds(1));

      deleteWithRetries(cluster, client, 0);
    }
  }

  @Test
  void servesReadsWhileCommitsWaitForSpace() {
    try (var cluster = SimulatedCluster.startCluster(9, ClusterSpec.of(1, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      MessageRule reports = cluster.holdMessages(DiskPressure.class);
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
      cluster.runFor(Duration.ofMillis(200));
      for (int index = 0; index < 300; index++) {
        Key key = Key.of(ScenarioClient.TABLE, "waiting-" + index);
        var _ = startCommit(client, writes -> writes.put(key, new byte[1000]));
      }
      cluster.runFor(Duration.ofMillis(100));
      reports.releaseMessages();
      cluster.runFor(Duration.ofSeconds(3));

      assertReadable(cluster, client);
    }
  }

  @Test
  void resumesCommitsAfterManyFailuresOfOneCheckpoint() {
    ClusterSpec spec = withCheckpointInterval(SPEC, 1 << 30);
    try (var cluster = startOnSharedFileSystem(spec, 2.8, /* hasBudget= */ false)) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < 4 * RECORD_COUNT; index++) {
        if (!tryPut(client, index % RECORD_COUNT)) {
          break;
        }
        cluster.runFor(COMMIT_INTERVAL);
      }

      interruptSlices(cluster, 120);

      putWithRetries(cluster, client, 0);
    }
  }

  @Test
  void resumesCommitsAfterManyFailuresOfCheckpointOfOnePartition() {
    ClusterSpec spec = withCheckpointInterval(SPEC, 1 << 30);
    try (var cluster = startOnSharedFileSystem(spec, 1, /* hasBudget= */ false)) {
      // The checkpoint must not complete before the first failure.
      MessageRule reports =
          cluster
              .getNetwork()
              .holdMessages(sent ->
                  sent.message() instanceof DiskPressure && sent.receiverId().startsWith("reader"));
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < 4 * RECORD_COUNT; index++) {
        Key key = Key.of(ScenarioClient.TABLE, "partition", "record-" + index % 80);
        byte[] value = new byte[RECORD_BYTES];
        new Random(index).nextBytes(value);
        if (!tryCommit(
            () -> cluster.waitForResult(startCommit(client, writes -> writes.put(key, value))))) {
          break;
        }
        cluster.runFor(COMMIT_INTERVAL);
      }

      reports.dropMessages();
      interruptSlices(cluster, 40);

      putWithRetries(cluster, client, 0);
    }
  }

  @Test
  void repairsSpareOnDiskOfRecommendedSize() {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 1, 1), 64 << 10);
    try (var cluster = createCluster(spec, SimulatedDirectory.SECTOR_BYTES)) {
      List<SimulatedNode> nodes = cluster.getNodes(Role.STORAGE);
      nodes.forEach(node -> node.getDirectory().limitFreeBytes(6 * DATA_BYTES + FIXED_NODE_BYTES));
      cluster.startNodes();
      cluster.waitUntilServing();
      var client = new ScenarioClient(cluster);
      commitRecords(cluster, client, 4 * RECORD_COUNT);

      cluster.getReplicas(0).getFirst().kill();
      commitRecords(cluster, client, 4 * RECORD_COUNT);

      assertThat(nodes)
          .extracting(node -> node.getCounter("storage_space_refusals"))
          .containsOnly(0L);
    }
  }

  /** Without the requests, these disks refuse nothing. The intervals vary the headroom. */
  @Test
  void refusesNoCommitDuringRequestedCheckpoints() {
    for (int intervalCommits : new int[] {110, 170, 230}) {
      try (var cluster = startOnSharedFileSystem(SPEC, 4.7, /* hasBudget= */ true)) {
        var client = new ScenarioClient(cluster);
        for (int index = 1; index < 6 * RECORD_COUNT; index++) {

          if (index > RECORD_COUNT && index % intervalCommits == 0) {
            cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
          }
          client.commitRecord(index % RECORD_COUNT, RECORD_BYTES);
          cluster.runFor(COMMIT_INTERVAL);
        }
      }
    }
  }

  @Test
  void overwritesRecordWhileOneReaderOfItsShardLacksMemory() {
    try (var cluster = SimulatedCluster.startCluster(1, SPEC)) {
      var client = new ScenarioClient(cluster);
      commitRecords(cluster, client, 10);
      SimulatedNode reader = cluster.getNode("reader-0");
      reader.restartWithMemoryLimit(5L * RECORD_BYTES);
      cluster.waitUntil(() -> reader.getMetric("reader_evicted_partitions") >= 5, RECOVERY_TIMEOUT);
      cluster.runFor(Duration.ofSeconds(1));

      client.commitRecord(0, RECORD_BYTES);
    }
  }

  @Test
  @ExpectedToFail(
      value = "large-partitions-stay-in-memory",
      withExceptions = CompletionException.class)
  void overwritesRecordWhileOneReaderOfItsShardIsFull() {
    ClusterSpec spec = FullMemoryScenarioTest.withoutEviction(SPEC, Long.MAX_VALUE);
    int unevictableBytes = 10_000;
    try (var cluster = SimulatedCluster.startCluster(1, spec)) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < 10; index++) {
        client.commitRecord(index, unevictableBytes);
      }
      SimulatedNode reader = cluster.getNode("reader-0");
      reader.restartWithMemoryLimit(5L * unevictableBytes);
      cluster.waitUntil(() -> reader.getHealth().reader().isMemoryFull(), RECOVERY_TIMEOUT);
      cluster.runFor(Duration.ofSeconds(1));

      client.commitRecord(0, unevictableBytes);
    }
  }

  /** The replicas do not know that they share it, as in containers. */
  @Test
  void deletesRecordsThatFillSharedVolume() {
    try (var cluster = createCluster(SPEC, SimulatedDirectory.SECTOR_BYTES)) {
      List<SimulatedDirectory> directories =
          cluster.getNodes(Role.STORAGE).stream().map(SimulatedNode::getDirectory).toList();
      SimulatedDirectory.shareFileSystem(directories, 3 * (2 * DATA_BYTES + FIXED_NODE_BYTES));

      cluster.startNodes();
      cluster.waitUntilServing();
      var client = new ScenarioClient(cluster);

      int recordCount = 0;
      while (tryPut(client, recordCount)) {
        recordCount++;
        cluster.runFor(COMMIT_INTERVAL);
      }
      for (int index = 0; index < recordCount; index++) {
        deleteWithRetries(cluster, client, index);
      }

      putWithRetries(cluster, client, 0);
    }
  }

  private static void interruptSlices(SimulatedCluster cluster, int failureCount) {
    // Each failure comes after the first chunks of a slice, and before its manifest.
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    for (int count = 0; count < failureCount; count++) {
      cluster
          .getSimulation()
          .runUntil(
              () ->
                  readers.stream()
                      .anyMatch(
                          node -> node.getCounter("checkpoint_written_bytes") > 10L * RECORD_BYTES),
              Duration.ofSeconds(1).toNanos());

      readers.forEach(SimulatedNode::kill);
      readers.forEach(SimulatedNode::start);
    }
  }

  private static void commitRecords(
      SimulatedCluster cluster, ScenarioClient client, int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      client.commitRecord(index % RECORD_COUNT, RECORD_BYTES);
      cluster.runFor(COMMIT_INTERVAL);
    }
  }

  private static void putWithRetries(SimulatedCluster cluster, ScenarioClient client, int index) {
    cluster.pollUntil("a put commits", () -> tryPut(client, index));
  }

  private static void deleteWithRetries(
      SimulatedCluster cluster, ScenarioClient client, int index) {
    Key key = Key.of(ScenarioClient.TABLE, "record-" + index);
    Runnable commit =
        () -> cluster.waitForResult(startCommit(client, writes -> writes.delete(key)));
    cluster.pollUntil("a delete commits", () -> tryCommit(commit));
  }

  static boolean tryPut(ScenarioClient client, int index) {
    return tryCommit(() -> client.commitRecord(index, RECORD_BYTES));
  }

  /** Returns false if the commit is refused with {@code DISK_FULL}. */
  private static boolean tryCommit(Runnable commit) {
    try {
      commit.run();
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof NotAppliedException failure
          && failure.getReason() == NotAppliedException.Reason.DISK_FULL) {
        return false;
      }
      throw e;
    }
  }

  private static CompletableFuture<?> startCommit(
      ScenarioClient client, Consumer<WriteOperations> writer) {
    return client.getApi().commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer);
  }

  private static void assertReadable(SimulatedCluster cluster, ScenarioClient client) {
    var result = cluster.waitForResult(client.getApi().runReadOnly(view -> view.get(FIRST_KEY)));
    assertThat(result.value()).isPresent();
  }
}
