package io.sealstore.simulator;

import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_COUNT;
import static io.sealstore.simulator.SmallDiskClusters.withCheckpointInterval;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sealstore.Key;
import io.sealstore.client.TransactionOptions;
import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The space that replicas allocate, and how the cluster keeps within it. */
class LogCapacityScenarioTest {
  private static final long DATA_BYTES = (long) RECORD_COUNT * RECORD_BYTES;

  @AutoClose private SimulatedCluster cluster;
  private ScenarioClient client;

  @Test
  void neitherExceedsNorLosesConfiguredCapacity() throws IOException {
    long capacityBytes = 6 * DATA_BYTES;
    startCluster(1, settings -> settings.withLogCapacity(capacityBytes));
    cluster.runFor(Duration.ofSeconds(3));
    SimulatedDirectory directory = cluster.getReplicas(0).getFirst().getDirectory();
    assertThat(sumFileBytes(directory)).isCloseTo(capacityBytes, withinPercentage(2));

    for (int index = 0; index < 8 * RECORD_COUNT; index++) {
      client.commitRecord(index % RECORD_COUNT, RECORD_BYTES);
      cluster.runFor(COMMIT_INTERVAL);
      assertThat(sumFileBytes(directory)).isCloseTo(capacityBytes, withinPercentage(6));
    }
  }

  @Test
  void commitsAndFailsOverAfterAnotherProgramHasFilledFileSystem() {
    startCluster(1, settings -> settings.withLogCapacity(6 * DATA_BYTES));
    cluster.runFor(Duration.ofSeconds(3));

    cluster.getReplicas(0).forEach(node -> node.getDirectory().fillFileSystem(0));

    for (int index = 0; index < 4 * RECORD_COUNT; index++) {
      client.commitRecord(index % 20, RECORD_BYTES / 4);
      cluster.runFor(COMMIT_INTERVAL);
      if (index == RECORD_COUNT) {
        cluster.getSequencer().kill();
      }
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
  }

  @Test
  void allocatesOnlyItsReserveByDefault() throws IOException {
    startCluster(1, settings -> settings);
    SimulatedDirectory directory = cluster.getReplicas(0).getFirst().getDirectory();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(sumFileBytes(directory)).isLessThan(DATA_BYTES / 5);

    commitRecords(RECORD_COUNT);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(sumFileBytes(directory) - getStoredBytes(0))
        .isBetween(3 * DATA_BYTES / 2, 2 * DATA_BYTES);
  }

  @Test
  void keepsStripesEquallyFullWhileOneGatewayHasAllLoad() {
    var staging = StagingSettings.ofInterval(Duration.ofMillis(2).toNanos());
    startCluster(2, settings -> settings.withLogCapacity(6 * DATA_BYTES).withStaging(staging));

    commitRecords(RECORD_COUNT);

    assertThat(getStoredBytes(0)).isCloseTo(getStoredBytes(1), within(DATA_BYTES / 4));
  }

  /** The nodes start one by one, and each could replace a full member. */
  @Test
  void addsStripeWhileDisksAreFull() {
    startCluster(1, settings -> settings.withLogCapacity(DATA_BYTES));
    List<SimulatedNode> replicas = cluster.getReplicas(0);
    int recordCount = 0;
    while (cluster.tryPollUntil(() -> !isFull(replicas.getFirst()), Duration.ofSeconds(10))) {
      var _ = client.startCommit(recordCount++, RECORD_BYTES);
      cluster.runFor(COMMIT_INTERVAL);
    }

    cluster.reloadTopology(ClusterSpec.of(1, 2, 1, 0).topology());
    for (SimulatedNode node : cluster.getNodes(Role.STORAGE).subList(3, 6)) {
      node.start();
      cluster.runFor(Duration.ofSeconds(4));
    }

    assertThat(cluster.getLayout().stripes()).hasSize(2);
    assertThat(cluster.getReplicas(0)).isEqualTo(replicas);
    cluster.pollUntil(
        "no disk is full", () -> cluster.getNodes(Role.STORAGE).stream().noneMatch(this::isFull));
    client.commitRecord(recordCount, RECORD_BYTES);
  }

  private boolean isFull(SimulatedNode node) {
    return node.getHealth().storage().isDiskFull();
  }

  /** The readers' uploads are held, so the checkpoint falls behind until the disks are full. */
  @Test
  void refusesCommitsByPriorityBeforeDisksAreFull() {
    startCluster(1, settings -> settings.withLogCapacity(5 * DATA_BYTES));
    commitRecords(3 * RECORD_COUNT);
    MessageRule uploads = holdCheckpointsBeforeTrim();
    Map<Priority, Integer> requestCounts = new EnumMap<>(Priority.class);
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CommitRequest request) {
            requestCounts.merge(request.priority(), 1, Integer::sum);
          }
        });

    int roundCount = 0;
    while (cluster.getReplicas(0).getFirst().getHealth().storage().disk().storedBytes()
            + 30 * RECORD_BYTES
        < cluster.getReplicas(0).getFirst().getHealth().storage().disk().capacityBytes()) {
      var _ = startPut(Priority.LOW, roundCount);
      var _ = startPut(Priority.NORMAL, roundCount + 100);
      cluster.waitForResult(startPut(Priority.HIGH, roundCount + 200));
      cluster.runFor(COMMIT_INTERVAL.multipliedBy(3));
      roundCount++;
    }

    assertThat(requestCounts.get(Priority.HIGH)).isEqualTo(roundCount);
    assertThat(
            cluster.getNodes(Role.GATEWAY).stream()
                .mapToLong(node -> node.getCounter("gateway_checkpoint_refusals"))
                .sum())
        .isGreaterThan(roundCount / 10);
    uploads.releaseMessages();
    cluster.runFor(Duration.ofSeconds(3));
    commitRecords(RECORD_COUNT);
  }

  /** Waits for a trim, after which new tables and all slices are due. */
  private MessageRule holdCheckpointsBeforeTrim() {
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    long trimOffset = replica.getHealth().storage().trimOffset();
    for (int index = 0; replica.getHealth().storage().trimOffset() == trimOffset; index++) {
      client.commitRecord(index % RECORD_COUNT, RECORD_BYTES);
      cluster.runFor(COMMIT_INTERVAL);
    }
    return cluster.getNetwork().holdMessages(sent -> sent.message() instanceof StoreFile);
  }

  private CompletableFuture<?> startPut(Priority priority, int index) {
    Key key = Key.of(ScenarioClient.TABLE, "record-" + index % RECORD_COUNT);
    return client
        .getApi()
        .commitConditionally(
            TransactionOptions.DEFAULT.withPriority(priority),
            List.of(),
            writes -> writes.put(key, new byte[RECORD_BYTES]));
  }

  private void startCluster(int stripeCount, UnaryOperator<NodeSettings> change) {
    ClusterSpec spec =
        SmallDiskClusters.withFiles(
            withCheckpointInterval(ClusterSpec.of(1, stripeCount, 1, 0), 64 << 10),
            SimulatedDirectory.SECTOR_BYTES,
            128 << 10);
    cluster = SimulatedCluster.startCluster(1, spec.withSettings(change.apply(spec.settings())));
    client = new ScenarioClient(cluster);
  }

  private void commitRecords(int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      client.commitRecord(index % RECORD_COUNT, RECORD_BYTES);
      cluster.runFor(COMMIT_INTERVAL);
    }
  }

  private long getStoredBytes(int stripeIndex) {
    return cluster.getReplicas(stripeIndex).getFirst().getHealth().storage().disk().storedBytes();
  }

  private static long sumFileBytes(SimulatedDirectory directory) throws IOException {
    long sizeBytes = 0;
    for (String name : directory.listFiles()) {
      sizeBytes += directory.openFile(name).getSize();
    }
    return sizeBytes;
  }
}
