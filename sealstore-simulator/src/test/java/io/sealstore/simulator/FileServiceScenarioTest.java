package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sealstore.Key;
import io.sealstore.log.disk.Directory;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import io.sealstore.protocol.message.FileMessage.FileStored;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults of storage nodes while the stored files are the only copy of the records (rule 17). */
class FileServiceScenarioTest {
  private static final int RECORD_COUNT = 200;
  private static final int RECORD_BYTES = 1000;

  enum DiskFault {
    EMPTY,
    OLD,
    FLIPPED_BITS,
    FLIPPED_BITS_BELOW_CACHE,
    UNREADABLE,
    TRUNCATED,
    DELETED
  }

  @AutoClose private SimulatedCluster cluster;
  private ScenarioClient client;

  @ParameterizedTest
  @EnumSource(DiskFault.class)
  void keepsRecordsAfterFaultOfEachReplicaInTurn(DiskFault fault) {
    startCluster(/* stripeCount= */ 1, /* spareCount= */ 0);
    List<SimulatedNode> replicas = cluster.getReplicas(0);
    List<SimulatedDirectory> oldDisks =
        replicas.stream().map(node -> node.getDirectory().createCopy()).toList();
    commitAndTrim();

    for (int index = 0; index < replicas.size(); index++) {
      SimulatedNode node = replicas.get(index);
      node.kill();
      injectFault(fault, node, oldDisks.get(index));
      node.start();
      cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
      node.getDirectory().evictPageCache();
      assertThat(cluster.getFileOracle().hasAllCopies()).isTrue();
      assertThat(node.getCounter("storage_repaired_file_bytes")).isPositive();
    }
    assertRecordsRestore();
  }

  @Test
  void isNotFullyReplicatedBeforeFilesAreCopied() {
    startCluster(/* stripeCount= */ 1, /* spareCount= */ 1);
    commitAndTrim();
    MessageRule reads = cluster.holdMessages(ReadFile.class);
    cluster.getReplicas(0).getFirst().kill();

    assertThat(cluster.tryPollUntil(cluster::isFullyReplicated, Duration.ofSeconds(10))).isFalse();
    reads.dropMessages();
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    assertThat(cluster.getFileOracle().hasAllCopies()).isTrue();
  }

  /** Nobody repairs a file before its manifest, so the first confirmation must be forgotten. */
  @Test
  void survivesLossOfBothConfirmingDisksAroundManifest() {
    startCluster(/* stripeCount= */ 1, /* spareCount= */ 0);
    commitRecords();
    List<SimulatedNode> replicas = cluster.getReplicas(0);
    MessageRule offers =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof StoreFile
                    && sent.receiverId().equals(replicas.getLast().getId()));
    MessageRule confirmations = cluster.holdMessages(FileStored.class);
    requestCheckpoint();
    cluster.runFor(Duration.ofMillis(500));
    assertThat(confirmations.getHeldMessages()).isNotEmpty();

    emptyDisk(replicas.get(0));
    confirmations.releaseMessages();
    waitForTrim();
    emptyDisk(replicas.get(1));
    offers.dropMessages();

    assertRecordsRestore();
  }

  @Test
  void movesFilesOfDrainedNodeAndThenDeletesThem() {
    startCluster(/* stripeCount= */ 1, /* spareCount= */ 1);
    commitAndTrim();
    SimulatedNode node = cluster.getReplicas(0).getFirst();
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      cluster
          .getOperator()
          .sendRequest(
              server.getId(),
              id -> new DrainRequest(id, node.getId(), /* isSequencerOnly= */ false));
    }

    cluster.pollUntil(
        "the drained node has no file",
        () ->
            node.getDirectory().listFiles().stream()
                .noneMatch(name -> name.startsWith(Directory.STORED_FILE_PREFIX)));
    assertThat(cluster.getReplicas(0)).doesNotContain(node);
    assertThat(cluster.getFileOracle().hasAllCopies()).isTrue();
  }

  @Test
  void spreadsFilesEvenlyOverStripes() {
    startCluster(/* stripeCount= */ 2, /* spareCount= */ 0);
    commitAndTrim();

    assertThat(sumLiveBytes(0)).isCloseTo(sumLiveBytes(1), withinPercentage(25));
  }

  @Test
  void reportsFileThatAllReplicasHaveLost() {
    startCluster(/* stripeCount= */ 1, /* spareCount= */ 0);
    commitAndTrim();
    String name = cluster.getFileOracle().getName(cluster.getFileOracle().getLiveFiles().get(0));
    cluster.getReplicas(0).forEach(node -> node.getDirectory().removeFile(name::equals));

    cluster.pollUntil(
        "the status names the loss",
        () ->
            cluster.fetchStatus().orElseThrow().problems().stream()
                .anyMatch(problem -> problem.cause().contains("lacks a stored file")));
    assertThat(cluster.isFullyReplicated()).isFalse();
  }

  @Test
  void namesLostFileAfterRestartOfAllNodes() {
    startCluster(/* stripeCount= */ 1, /* spareCount= */ 0);
    commitAndTrim();
    String name = cluster.getFileOracle().getName(cluster.getFileOracle().getLiveFiles().get(0));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getReplicas(0).forEach(node -> node.getDirectory().removeFile(name::equals));
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster.pollUntil(
        "the status names the file",
        () ->
            cluster.fetchStatus().stream()
                .flatMap(status -> status.problems().stream())
                .anyMatch(problem -> problem.cause().contains(name)));
  }

  private void injectFault(DiskFault fault, SimulatedNode node, SimulatedDirectory oldDisk) {
    SimulatedDirectory directory = node.getDirectory();
    for (StoredFile file : cluster.getFileOracle().getLiveFiles()) {
      Predicate<String> selector = cluster.getFileOracle().getName(file)::equals;
      switch (fault) {
        case EMPTY -> node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
        case OLD -> node.replaceDirectory(oldDisk);
        case FLIPPED_BITS -> directory.flipBit(selector);
        case FLIPPED_BITS_BELOW_CACHE -> directory.flipBitOnDevice(selector);
        case UNREADABLE -> directory.makeSectorUnreadable(selector);
        case TRUNCATED -> directory.truncateFile(selector);
        case DELETED -> directory.removeFile(selector);
      }
    }
  }

  private void emptyDisk(SimulatedNode node) {
    node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation()));
    node.start();
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
  }

  private void startCluster(int stripeCount, int spareCount) {
    ClusterSpec spec = ClusterSpec.of(1, stripeCount, 1, spareCount);
    cluster =
        SimulatedCluster.startCluster(
            /* seed= */ 1, SmallDiskClusters.withCheckpointInterval(spec, 1L << 30));
    client = new ScenarioClient(cluster);
  }

  private void commitRecords() {
    for (int index = 0; index < RECORD_COUNT; index++) {
      client.commitRecord(index, RECORD_BYTES);
    }
  }

  private void commitAndTrim() {
    commitRecords();
    requestCheckpoint();
    waitForTrim();
  }

  private void requestCheckpoint() {
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
  }

  private void waitForTrim() {
    cluster.pollUntil(
        "the records have left the log",
        () ->
            cluster.getNodes(Role.STORAGE).stream()
                .allMatch(node -> node.getHealth().storage().trimOffset() > RECORD_COUNT));
  }

  private long sumLiveBytes(int stripeIndex) {
    return cluster.getFileOracle().getLiveFiles().stream()
        .filter(file -> file.stripeIndex() == stripeIndex)
        .mapToLong(StoredFile::sizeBytes)
        .sum();
  }

  /** Gives every reader an empty disk. */
  private void assertRecordsRestore() {
    List<SimulatedNode> readers = cluster.getNodes(Role.READER);
    readers.forEach(node -> node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation())));
    readers.forEach(SimulatedNode::start);
    cluster.waitUntilServing();
    for (int index = 0; index < RECORD_COUNT; index++) {
      Key key = Key.of(ScenarioClient.TABLE, "record-" + index);
      byte[] expected = new byte[RECORD_BYTES];
      new Random(index).nextBytes(expected);
      var result = cluster.waitForResult(client.getApi().runReadOnly(view -> view.get(key)));
      assertThat(result.value().orElseThrow()).isEqualTo(expected);
    }
    new ConvergenceCheck(cluster).waitUntilConverged();
  }
}
