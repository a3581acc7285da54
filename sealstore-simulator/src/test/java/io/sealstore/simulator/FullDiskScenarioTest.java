package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_COUNT;
import static io.sealstore.simulator.SmallDiskClusters.startOnSharedFileSystem;
import static io.sealstore.simulator.SmallDiskClusters.withCheckpointInterval;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FullDiskScenarioTest {
  /** Between the space below which only checkpoints are stored and the space that they need. */
  private static final long RESERVE_ONLY_BYTES = 120 << 10;

  @Test
  void refusesCommitsPromptlyServesReadsAndResumes() {
    try (var cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
      cluster.runFor(Duration.ofMillis(500));

      long startNanos = cluster.getSimulation().getNanoTime();
      assertThatThrownBy(() -> client.commitRecord(1, 10))
          .cause()
          .isInstanceOfSatisfying(
              NotAppliedException.class,
              failure ->
                  assertThat(failure.getReason()).isEqualTo(NotAppliedException.Reason.DISK_FULL))
          .hasMessageContaining("storage-0");
      assertThat(cluster.getSimulation().getNanoTime() - startNanos)
          .isLessThan(MILLISECONDS.toNanos(50));
      Key key = Key.of(ScenarioClient.TABLE, "record-0");
      assertThat(cluster.waitForResult(client.getApi().runReadOnly(view -> view.get(key))).value())
          .isPresent();

      cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
      cluster.runFor(Duration.ofSeconds(1));
      client.commitRecord(1, 10);
      assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    }
  }

  @Test
  void reportsFullDiskRatherThanOverloadWhileCommitsWaitForSpace() {
    try (var cluster = SimulatedCluster.startCluster(9, ClusterSpec.of(1, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 10);
      MessageRule reports = cluster.holdMessages(DiskPressure.class);
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
      cluster.runFor(Duration.ofMillis(200));
      for (int index = 0; index < 300; index++) {
        Key key = Key.of(ScenarioClient.TABLE, "waiting-" + index);
        var _ =
            client
                .getApi()
                .runTransaction(transaction -> {
                  transaction.put(key, new byte[1]);
                  return CompletableFuture.completedFuture(true);
                });
      }
      cluster.runFor(Duration.ofMillis(100));
      reports.releaseMessages();
      cluster.runFor(Duration.ofSeconds(3));

      assertThatThrownBy(() -> client.commitRecord(1, 10)).hasMessageContaining("DISK_FULL");
    }
  }

  @Test
  void trimsBeforeDiskIsFull() {
    try (var cluster =
        SimulatedCluster.startCluster(
            2, withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 20))) {
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(900 << 10));
      var client = new ScenarioClient(cluster);

      for (int index = 0; index < 3000; index++) {
        client.commitRecord(index % 4, 1000);
      }

      assertThat(cluster.getReplicas(0))
          .allMatch(node -> node.getHealth().storage().trimOffset() > 2000);
    }
  }

  /** A trim frees no part of the file that is being written. */
  @Test
  void refusesNothingOnDiskThatIsSmallerThanLargestFile() {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 20);
    try (var cluster =
        SimulatedCluster.startCluster(
            2, SmallDiskClusters.withFiles(spec, SimulatedDirectory.SECTOR_BYTES, 1 << 20))) {
      cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(900 << 10));
      var client = new ScenarioClient(cluster);

      for (int index = 0; index < 2000; index++) {
        client.commitRecord(index % 4, 1000);
        cluster.runFor(SmallDiskClusters.COMMIT_INTERVAL);
      }

      assertThat(cluster.getReplicas(0))
          .allMatch(node -> node.getCounter("storage_space_refusals") == 0);
    }
  }

  @Test
  void trimsFullDiskWithoutOperator() {
    try (var cluster =
        SimulatedCluster.startCluster(
            3, withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 30))) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < 500; index++) {
        client.commitRecord(index % 4, 1000);
      }
      SimulatedNode replica = cluster.getReplicas(0).getFirst();

      cluster
          .getReplicas(0)
          .forEach(node -> node.getDirectory().limitFreeBytes(RESERVE_ONLY_BYTES));
      cluster.waitUntil(() -> replica.getHealth().storage().isDiskFull(), RECOVERY_TIMEOUT);
      cluster.waitUntil(() -> !replica.getHealth().storage().isDiskFull(), Duration.ofSeconds(3));
      cluster.runFor(Duration.ofSeconds(1));

      client.commitRecord(0, 1000);
      assertThat(replica.getHealth().storage().trimOffset()).isGreaterThan(500);
    }
  }

  @Test
  void replacesFullMemberOnlyWhileSpareIsLeft() {
    try (var cluster = SimulatedCluster.startCluster(4, ClusterSpec.of(1, 1, 1, 1))) {
      var client = new ScenarioClient(cluster);
      SimulatedNode first = cluster.getReplicas(0).get(0);
      SimulatedNode second = cluster.getReplicas(0).get(1);

      first.getDirectory().limitFreeBytes(0);
      cluster.waitUntil(() -> !cluster.getReplicas(0).contains(first), Duration.ofSeconds(3));
      second.getDirectory().limitFreeBytes(0);
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(cluster.getReplicas(0)).hasSize(3).contains(second);
      assertThat(cluster.getLayout().epoch()).isEqualTo(2);
      client.commitRecord(0, 10);
    }
  }

  @Test
  void changesEpochWithLayoutServersOnFullDisks() {
    try (var cluster = SimulatedCluster.startCluster(7, ClusterSpec.of(1, 1, 1, 0))) {
      cluster.getNodes(Role.LAYOUT).forEach(node -> node.getDirectory().limitFreeBytes(0));

      cluster.getSequencer().kill();

      new ScenarioClient(cluster).commitRecord(0, 10);
      assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    }
  }

  @Test
  void reportsLayoutServerThatStartsOnFullDiskAndWaitsForSpace() {
    try (var cluster = SimulatedCluster.startCluster(8, ClusterSpec.of(1, 1, 1, 0))) {
      SimulatedNode node = cluster.getNode("layout-2");
      node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
      node.getDirectory().limitFreeBytes(0);
      node.start();
      Member incarnation = node.findMember();
      cluster.runFor(Duration.ofSeconds(3));

      assertThat(cluster.fetchStatus().orElseThrow().problems())
          .anyMatch(problem -> problem.cause().contains("nodes=[layout-2] are full"));

      node.getDirectory().removeSpaceLimit();
      cluster.pollUntil(
          "the status has no problem",
          () -> cluster.fetchStatus().filter(status -> status.problems().isEmpty()).isPresent());
      assertThat(node.findMember()).isEqualTo(incarnation);
    }
  }

  /** With 5.6 checkpoints of space per replica, as for 40M records on 75 GB, and with less. */
  @ParameterizedTest(name = "{0} stripes, {1} shards")
  @CsvSource({"1, 1, 5.6", "1, 2, 5.6", "1, 3, 4.7", "1, 4, 4.5", "6, 8, 7"})
  void refusesNoCommitOnSharedFileSystem(
      int stripeCount, int shardCount, double checkpointsPerCopy) {
    ClusterSpec spec =
        withCheckpointInterval(ClusterSpec.of(1, stripeCount, shardCount, 0), 64 << 10);
    try (var cluster = startOnSharedFileSystem(spec, checkpointsPerCopy, /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);

      for (int index = 0; index < 8 * RECORD_COUNT; index++) {
        if (index == RECORD_COUNT) {
          // After simultaneous checkpoints, the log peaks higher than with staggered ones.
          cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
        }
        client.commitRecord(index % RECORD_COUNT, RECORD_BYTES);
        cluster.runFor(COMMIT_INTERVAL);
      }

      assertThat(cluster.getNodes(Role.STORAGE))
          .allMatch(node -> node.getCounter("storage_space_refusals") == 0);
      assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    }
  }

  @Test
  void refusesNoSmallCommitThatIsPaddedToWholeBlock() {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 20);
    try (var cluster =
        startOnSharedFileSystem(spec, 2, /* hasBudget= */ true, /* blockBytes= */ 4096)) {
      var client = new ScenarioClient(cluster);

      for (int index = 0; index < 4 * RECORD_COUNT; index++) {
        client.commitRecord(index % RECORD_COUNT, /* sizeBytes= */ 10);
        cluster.runFor(COMMIT_INTERVAL);
      }

      assertThat(cluster.getReplicas(0))
          .allMatch(node -> node.getHealth().storage().trimOffset() > RECORD_COUNT);
    }
  }

  @Test
  void keepsRoomForCheckpointOfEveryReplicaOnSharedFileSystem() {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 64 << 10);
    try (var cluster = startOnSharedFileSystem(spec, 3.5, /* hasBudget= */ false)) {
      var client = new ScenarioClient(cluster);
      List<CompletableFuture<?>> waitingCommits = new ArrayList<>();

      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 4 * RECORD_COUNT; index++) {
                  var commit = client.startCommit(index % RECORD_COUNT, RECORD_BYTES);
                  // One that was admitted just before the disks filled waits for the checkpoint.
                  // The next must not wait for it, or none would meet the full disks.
                  if (cluster.getSimulation().runUntil(commit::isDone, MILLISECONDS.toNanos(200))) {
                    cluster.waitForResult(commit);
                  } else {
                    waitingCommits.add(commit);
                  }
                  cluster.runFor(COMMIT_INTERVAL);
                }
              })
          .cause()
          .isInstanceOfSatisfying(
              NotAppliedException.class,
              failure ->
                  assertThat(failure.getReason()).isEqualTo(NotAppliedException.Reason.DISK_FULL));

      cluster.waitUntil(
          () ->
              cluster.getReplicas(0).stream()
                  .noneMatch(node -> node.getHealth().storage().isDiskFull()),
          Duration.ofSeconds(5));
      cluster.runFor(Duration.ofSeconds(1));
      client.commitRecord(0, RECORD_BYTES);
      waitingCommits.forEach(cluster::waitForResult);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1.02})
  void resumesAfterCapacityIsSetNearSizeOfLog(double capacityShare) {
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 30);
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, spec)) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < 400; index++) {
        client.commitRecord(index % 10, /* sizeBytes= */ 4000);
      }
      long capacityBytes =
          (long) (capacityShare * cluster.getNode("storage-0").getMetric("storage_log_bytes"));
      cluster.getNodes().forEach(SimulatedNode::kill);
      ClusterSpec smallerSpec = spec.withSettings(spec.settings().withLogCapacity(capacityBytes));
      cluster.getNodes().forEach(node -> node.reloadSpec(smallerSpec));

      cluster.startNodes();
      cluster.runFor(Duration.ofSeconds(20));

      client.commitRecord(/* index= */ 0, /* sizeBytes= */ 4000);
      assertThat(cluster.getNode("storage-0").getMetric("storage_free_bytes"))
          .isBetween(capacityBytes / 2, capacityBytes);
    }
  }

  @Test
  void placesFilesOnStripeWithOneFullReplica() {
    try (var cluster =
        SimulatedCluster.startCluster(
            /* seed= */ 1, withCheckpointInterval(ClusterSpec.of(1, 2, 1, 0), 1 << 30))) {
      var client = new ScenarioClient(cluster);
      cluster.getReplicas(1).getFirst().getDirectory().fillFileSystem(/* freeBytes= */ 0);
      for (int index = 0; index < 200; index++) {
        client.commitRecord(index, /* sizeBytes= */ 4000);
      }

      cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
      cluster.runFor(Duration.ofSeconds(10));

      assertThat(cluster.getFileOracle().getLiveFiles()).anyMatch(file -> file.stripeIndex() == 1);
    }
  }

  @Test
  @ExpectedToFail(
      value = "storage-other-writer-drains-capacity",
      withExceptions = AssertionError.class)
  void keepsCapacityBesideProgramThatTakesAllFreeSpace() {
    long capacityBytes = 2 << 20;
    ClusterSpec spec = withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 256 << 10);
    try (var cluster =
        SimulatedCluster.startCluster(
            /* seed= */ 1, spec.withSettings(spec.settings().withLogCapacity(capacityBytes)))) {
      var client = new ScenarioClient(cluster);
      cluster.runFor(Duration.ofSeconds(2));
      SimulatedNode replica = cluster.getReplicas(0).getFirst();
      long firstCapacityBytes = replica.getMetric("storage_capacity_bytes");

      for (int count = 0; count < 300; count++) {
        replica.getDirectory().fillFileSystem(/* freeBytes= */ 0);
        client.commitRecord(/* index= */ 0, /* sizeBytes= */ 4000);
        cluster.runFor(Duration.ofMillis(100));
      }

      assertThat(replica.getMetric("storage_capacity_bytes"))
          .isGreaterThan(firstCapacityBytes * 9 / 10);
    }
  }
}
