package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.simulator.disk.SimulatedDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that no reader finds, in a log that the background scrubber needs 15 s to read. */
class VerificationScenarioTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          /* seed= */ 3,
          SmallDiskClusters.withCheckpointInterval(ClusterSpec.of(1, 1, 1, 0), 1L << 30));
  private final ScenarioClient client = new ScenarioClient(cluster);

  VerificationScenarioTest() {
    IntStream.range(0, 250).forEach(index -> client.commitRecord(index, 2000));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsAllCopiesWheneverFullyReplicatedAfterDamageOfEachReplica(boolean isCacheIntact) {
    for (SimulatedNode replica : cluster.getReplicas(0)) {
      replica.kill();
      SimulatedDirectory directory = replica.getDirectory();
      Consumer<Predicate<String>> damage =
          isCacheIntact ? directory::flipBitOnDevice : directory::flipBit;
      IntStream.range(0, 20).forEach(_ -> damage.accept(name -> name.endsWith(".log")));
      replica.start();

      waitUntilRepaired(replica);
    }
  }

  @Test
  void startsEpochBeforeVerificationAfterPowerLoss() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    long epoch = cluster.getLayout().epoch();
    cluster.waitUntil(() -> cluster.getLayout().epoch() > epoch, RECOVERY_TIMEOUT);

    assertThat(cluster.getReplicas(0))
        .allMatch(replica -> replica.getCounter("storage_scrubbed_bytes") == 0);
    client.commitRecord(0, 100);
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    assertThat(cluster.getReplicas(0))
        .allMatch(replica -> replica.getCounter("storage_scrubbed_bytes") > 250 * 2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresStateFilesOfRunningNodes(boolean isDeleted) throws IOException {
    for (int index = 0; index < 2; index++) {
      damageStateFile("layout-" + index, "layout", isDeleted);
      damageStateFile("storage-" + index, "storage.state", isDeleted);
      cluster.runFor(Duration.ofSeconds(61));
    }
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);

    client.commitRecord(0, 100);
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  /** Deletes the file, or else overwrites the checksums of both of its copies. */
  private void damageStateFile(String nodeId, String name, boolean isDeleted) throws IOException {
    SimulatedDirectory directory = cluster.getNode(nodeId).getDirectory();
    if (isDeleted) {
      directory.removeFile(name::equals);
      return;
    }
    try (DiskFile file = directory.openFile(name)) {
      assertThat(file.getSize()).isGreaterThan(Directory.BLOCK_BYTES);
      for (long position = 0; position < file.getSize(); position += Directory.BLOCK_BYTES) {
        file.write(ByteBuffer.allocate(Integer.BYTES), position);
      }
      file.sync();
    }
  }

  private void waitUntilRepaired(SimulatedNode replica) {
    cluster.waitUntil(cluster::isFullyReplicated, RECOVERY_TIMEOUT);
    replica.getDirectory().evictPageCache();
    assertThat(new ConvergenceCheck(cluster).hasAllCopies()).isTrue();
    assertThat(replica.getCounter("storage_repaired_entries")).isPositive();
  }
}
