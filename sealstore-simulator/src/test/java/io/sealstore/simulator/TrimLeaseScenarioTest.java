package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup's lease delays trims, but never fills a disk. */
class TrimLeaseScenarioTest {
  private static final Duration LEASE = Duration.ofSeconds(10);

  @Test
  void keepsTheLeasedLogUntilTheLeaseExpires() {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 1);
      client.commitRecord(1, 1);
      long leasedOffset = cluster.getLogOracle().getEndOffset() - 1;
      sendLease(cluster, leasedOffset);
      client.commitRecord(2, 1);

      cluster
          .getOperator()
          .sendRequest(cluster.getNodes(Role.READER).getFirst().getId(), CheckpointRequest::new);
      cluster.runFor(LEASE.minusSeconds(1));

      assertThat(getTrimOffset(cluster)).isEqualTo(leasedOffset);
      cluster.waitUntil(() -> getTrimOffset(cluster) > leasedOffset, RECOVERY_TIMEOUT);
    }
  }

  @Test
  void keepsReplacedFilesUntilTheLeaseExpires() throws IOException {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0))) {
      var client = new ScenarioClient(cluster);
      String readerId = cluster.getNodes(Role.READER).getFirst().getId();
      client.commitRecord(0, 1);
      cluster.getOperator().sendRequest(readerId, CheckpointRequest::new);
      cluster.waitUntil(() -> getTrimOffset(cluster) > 1, RECOVERY_TIMEOUT);
      cluster.runFor(Duration.ofSeconds(2));
      List<String> leasedFiles = listStoredFiles(cluster);
      sendLease(cluster, getTrimOffset(cluster));
      client.commitRecord(0, 2);

      cluster.getOperator().sendRequest(readerId, CheckpointRequest::new);
      cluster.runFor(LEASE.minusSeconds(1));

      assertThat(listStoredFiles(cluster))
          .containsAll(leasedFiles)
          .hasSizeGreaterThan(leasedFiles.size());
      cluster.runFor(Duration.ofSeconds(5));
      assertThat(listStoredFiles(cluster)).doesNotContainAnyElementsOf(leasedFiles);
    }
  }

  @ParameterizedTest
  @CsvSource({"READER, 1", "READER, 2", "LAYOUT, 1", "LAYOUT, 3"})
  void keepsTheLeasedLogAcrossRestarts(Role role, int nodeCount) {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 2, 0))) {
      var client = new ScenarioClient(cluster);
      client.commitRecord(0, 1);
      client.commitRecord(1, 1);
      long leasedOffset = cluster.getLogOracle().getEndOffset() - 1;
      sendLease(cluster, leasedOffset);
      client.commitRecord(2, 1);

      cluster.getNodes(role).subList(0, nodeCount).forEach(SimulatedNode::kill);
      cluster.startNodes();
      cluster.runFor(Duration.ofSeconds(2));
      cluster
          .getOperator()
          .sendRequest(cluster.getNodes(Role.READER).getLast().getId(), CheckpointRequest::new);
      cluster.runFor(LEASE.minusSeconds(3));

      assertThat(getTrimOffset(cluster)).isLessThanOrEqualTo(leasedOffset);
      cluster.waitUntil(() -> getTrimOffset(cluster) > leasedOffset, RECOVERY_TIMEOUT);
    }
  }

  /** Such disks shorten the cycle of checkpoints, although most of their space is free. */
  @Test
  void keepsTheLeasedLogOnSmallDisksWithHeadroom() {
    ClusterSpec spec =
        SmallDiskClusters.withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 30);
    try (var cluster =
        SmallDiskClusters.startOnSharedFileSystem(
            spec, /* checkpointsPerCopy= */ 6, /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);
      for (int index = 0; index < SmallDiskClusters.RECORD_COUNT / 5; index++) {
        client.commitRecord(index, SmallDiskClusters.RECORD_BYTES);
      }
      long leasedOffset = cluster.getLogOracle().getEndOffset() - 1;
      sendLease(cluster, leasedOffset);
      client.commitRecord(0, 1);

      cluster
          .getOperator()
          .sendRequest(cluster.getNodes(Role.READER).getFirst().getId(), CheckpointRequest::new);
      cluster.runFor(LEASE.minusSeconds(1));

      assertThat(getTrimOffset(cluster)).isEqualTo(leasedOffset);
      cluster.waitUntil(() -> getTrimOffset(cluster) > leasedOffset, RECOVERY_TIMEOUT);
    }
  }

  @Test
  void ignoresTheLeaseWhenTheDisksAreShortOfSpace() {
    overwriteRecordsUnderLease(/* checkpointsPerCopy= */ 4.1, /* chunkBytes= */ 4 << 10);
  }

  @Test
  void ignoresTheLeaseOnDisksOfFourCheckpoints() {
    overwriteRecordsUnderLease(/* checkpointsPerCopy= */ 4, /* chunkBytes= */ 16 << 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheLeasedLogWhileOneReplicaIsFull(boolean hearsOnlyFullReplica) {
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, ClusterSpec.of(1, 1, 1, 0))) {
      var client = new ScenarioClient(cluster);
      fillLastReplica(cluster, client);
      if (hearsOnlyFullReplica) {
        List<String> otherIds =
            cluster.getReplicas(0).subList(0, 2).stream().map(SimulatedNode::getId).toList();
        var _ = cluster.getNetwork().blockLinks(otherIds, List.of("layout-2"));
      }
      long leasedOffset = cluster.getLogOracle().getEndOffset() - 1;
      sendLease(cluster, leasedOffset);
      client.commitRecord(0, 1);

      cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
      cluster.runFor(LEASE.minusSeconds(1));

      assertThat(getTrimOffset(cluster)).isEqualTo(leasedOffset);
      cluster.waitUntil(() -> getTrimOffset(cluster) > leasedOffset, RECOVERY_TIMEOUT);
    }
  }

  @Test
  void refusesNoCommitWhileOneReplicaIsFull() {
    ClusterSpec spec =
        SmallDiskClusters.withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 20);
    try (var cluster = SimulatedCluster.startCluster(/* seed= */ 1, spec)) {
      var client = new ScenarioClient(cluster);
      fillLastReplica(cluster, client);

      for (int index = 0; index < 2 * SmallDiskClusters.RECORD_COUNT; index++) {
        client.commitRecord(index % SmallDiskClusters.RECORD_COUNT, SmallDiskClusters.RECORD_BYTES);
        cluster.runFor(SmallDiskClusters.COMMIT_INTERVAL);

        assertThat(cluster.getNode("reader-0").getHealth().reader().slowdownPercent()).isZero();
      }
    }
  }

  private static void fillLastReplica(SimulatedCluster cluster, ScenarioClient client) {
    SimulatedNode replica = cluster.getReplicas(0).getLast();
    replica.getDirectory().fillFileSystem(/* freeBytes= */ 0);
    for (int index = 0; index < 100; index++) {
      client.commitRecord(index, SmallDiskClusters.RECORD_BYTES);
    }
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(replica.getHealth().storage().isDiskFull()).isTrue();
  }

  private static void overwriteRecordsUnderLease(double checkpointsPerCopy, int chunkBytes) {
    ClusterSpec spec =
        SmallDiskClusters.withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1 << 20, chunkBytes);
    try (var cluster =
        SmallDiskClusters.startOnSharedFileSystem(
            spec, checkpointsPerCopy, /* hasBudget= */ true)) {
      var client = new ScenarioClient(cluster);

      for (int index = 0; index < 6 * SmallDiskClusters.RECORD_COUNT; index++) {
        sendLease(cluster, /* offset= */ 1);

        client.commitRecord(index % SmallDiskClusters.RECORD_COUNT, SmallDiskClusters.RECORD_BYTES);
        cluster.runFor(SmallDiskClusters.COMMIT_INTERVAL);
      }

      assertThat(getTrimOffset(cluster)).isGreaterThan(1);
    }
  }

  private static void sendLease(SimulatedCluster cluster, long offset) {
    for (SimulatedNode node : cluster.getNodes(Role.LAYOUT)) {
      cluster
          .getOperator()
          .sendRequest(
              node.getId(), _ -> new TrimLease(/* requestId= */ 1, offset, LEASE.toMillis()));
    }
  }

  private static List<String> listStoredFiles(SimulatedCluster cluster) throws IOException {
    return cluster.getReplicas(0).getFirst().getDirectory().listFiles().stream()
        .filter(name -> name.startsWith(Directory.STORED_FILE_PREFIX))
        .toList();
  }

  private static long getTrimOffset(SimulatedCluster cluster) {
    return cluster.getReplicas(0).getFirst().getHealth().storage().trimOffset();
  }
}
