package io.sealstore.simulator;

import static io.sealstore.simulator.SmallDiskClusters.COMMIT_INTERVAL;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_BYTES;
import static io.sealstore.simulator.SmallDiskClusters.RECORD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Transmission;
import io.sealstore.transaction.checkpoint.CheckpointEntries;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.checkpoint.FileManifest;
import io.sealstore.transaction.format.EntryKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One slow or missing replica does not lengthen the log that a restart would replay. */
class SlowWriterScenarioTest {
  /** About 8 s of the load, as at full size. */
  private static final int INTERVAL_BYTES = 2_500_000;

  private static final double MAX_INTERVALS = 2.1;

  /** The files of slices are larger. */
  private static final int MAX_TABLE_BYTES = 1600;

  @AutoClose
  private final SimulatedCluster cluster =
      SmallDiskClusters.createCluster(createSpec(), SimulatedDirectory.SECTOR_BYTES);

  private ScenarioClient client;
  private int commitCount;
  private IntConsumer committer =
      number -> client.commitRecord(number % RECORD_COUNT, RECORD_BYTES);

  @BeforeEach
  void startCluster() {
    cluster.startNodes();
    cluster.waitUntilServing();
    client = new ScenarioClient(cluster);
    var _ = commitRecords(2 * RECORD_COUNT, /* readerIndex= */ 0);
  }

  /** Rule 11: slices follow their tables, although they may be copied earlier. */
  @AfterEach
  void checkManifests() {
    Map<Long, FileManifest> tablesByGeneration = new HashMap<>();
    for (FileManifest manifest : listManifests()) {
      if (manifest.header().buckets().equals(BucketRange.NONE)) {
        tablesByGeneration.putIfAbsent(manifest.generation(), manifest);
        continue;
      }
      assertThat(tablesByGeneration).containsKey(manifest.generation());
      FileManifest tables = tablesByGeneration.get(manifest.generation());
      assertThat(manifest.header().startOffset())
          .isGreaterThanOrEqualTo(tables.header().startOffset());
      assertThat(tables.isFull() && manifest.files().size() > 1).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void boundsReplayBesideReplicaThatLags(int slowIndex) {
    delayMessages(sent -> sent.receiverId().equals(getReader(slowIndex).getId()), 1500);

    assertThat(commitRecords(6 * RECORD_COUNT, 1 - slowIndex)).isBetween(1.0, MAX_INTERVALS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void boundsReplayBesideReplicaThatUploadsSlowly(int slowIndex) {
    delayMessages(
        sent ->
            sent.message() instanceof FileData
                && sent.senderId().equals(getReader(slowIndex).getId()),
        900);

    assertThat(commitRecords(6 * RECORD_COUNT, 1 - slowIndex)).isBetween(1.0, MAX_INTERVALS);
  }

  @Test
  void boundsReplayWithoutFirstReplica() {
    getReader(0).kill();

    assertThat(commitRecords(6 * RECORD_COUNT, 1)).isBetween(1.0, MAX_INTERVALS);
  }

  /** One after the other, the tables and the slices would take longer than an interval. */
  @Test
  void uploadsSlicesBesideSlowTables() {
    // Deltas are small, as with most workloads, but none is empty.
    committer =
        number -> {
          boolean isSmall = number % 2 == 1;
          client.commitRecord(
              isSmall ? RECORD_COUNT + number % RECORD_COUNT : 0, isSmall ? 600 : 2 * RECORD_BYTES);
        };
    var _ = commitRecords(3 * RECORD_COUNT, 1);
    delayMessages(SlowWriterScenarioTest::offersTables, 6500);
    delayMessages(sent -> sent.message() instanceof StoreFile, 1200);

    assertThat(commitRecords(6 * RECORD_COUNT, 1)).isBetween(1.0, MAX_INTERVALS);
  }

  @Test
  void discardsEarlySlicesThatPrecedeTablesOfOtherWriter() {
    var _ = holdTables(/* readerIndex= */ 0);

    assertThat(commitRecords(3 * RECORD_COUNT, 1)).isBetween(1.0, MAX_INTERVALS);
    assertThat(getReader(1).getCounter("checkpoint_abandons")).isPositive();
  }

  /** Only the first reader gets the report, so the second starts deltas after the full tables. */
  @Test
  void discardsEarlySlicesOfFullTables() {
    MessageRule firstTables = holdTables(/* readerIndex= */ 0);
    var _ = holdTables(/* readerIndex= */ 1);
    var pressure =
        new DiskPressure(
            List.of(),
            /* acceptsDeletes= */ true,
            /* needsCheckpoint= */ true,
            /* acceptsOutcomes= */ true);
    for (int index = 0; index < RECORD_COUNT && firstTables.getHeldMessages().isEmpty(); index++) {
      cluster.getOperator().sendRequest(getReader(0).getId(), _ -> pressure);
      var _ = commitRecords(1, 1);
    }
    var _ = commitRecords(2 * RECORD_COUNT, 1);
    long abandonCount = getReader(1).getCounter("checkpoint_abandons");

    firstTables.releaseMessages();
    var _ = commitRecords(RECORD_COUNT, 1);

    assertThat(listManifests()).anyMatch(FileManifest::isFull);
    // Its own tables account for one.
    assertThat(getReader(1).getCounter("checkpoint_abandons")).isGreaterThan(abandonCount + 1);
  }

  private MessageRule holdTables(int readerIndex) {
    String readerId = getReader(readerIndex).getId();
    return cluster
        .getNetwork()
        .holdMessages(sent -> offersTables(sent) && sent.senderId().equals(readerId));
  }

  private List<FileManifest> listManifests() {
    List<FileManifest> manifests = new ArrayList<>();
    for (long offset = 1; offset < cluster.getLogOracle().getEndOffset(); offset++) {
      byte[] entry = cluster.getLogOracle().getDecision(offset).entry();
      if (entry != null && EntryKind.of(entry) == EntryKind.FILE_MANIFEST) {
        manifests.add(CheckpointEntries.decodeManifest(entry));
      }
    }
    return manifests;
  }

  private static boolean offersTables(Transmission sent) {
    return sent.message() instanceof StoreFile store && store.file().sizeBytes() < MAX_TABLE_BYTES;
  }

  private void delayMessages(Predicate<Transmission> selector, long delayMillis) {
    cluster.getNetwork().holdMessages(selector).setDelay(Duration.ofMillis(delayMillis).toNanos());
  }

  private SimulatedNode getReader(int index) {
    return cluster.getNodes(Role.READER).get(index);
  }

  /** Returns the longest log, in intervals, that the reader would have replayed meanwhile. */
  private double commitRecords(int count, int readerIndex) {
    long maxReplayBytes = 0;
    for (int index = 0; index < count; index++) {
      committer.accept(commitCount++);
      cluster.runFor(COMMIT_INTERVAL);
      maxReplayBytes =
          Math.max(maxReplayBytes, getReader(readerIndex).getMetric("checkpoint_replay_bytes"));
    }
    return (double) maxReplayBytes / INTERVAL_BYTES;
  }

  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ INTERVAL_BYTES,
            /* maxReplayBytes= */ INTERVAL_BYTES,
            /* stepBytes= */ 16 << 10,
            /* minBytesPerSecond= */ 32 << 10,
            defaults.takeoverDelayNanos(),
            defaults.minTrimDelayNanos());
    return spec.withSettings(
        spec.settings().withCheckpoints(checkpoints).withReaderMemoryLimit(Long.MAX_VALUE));
  }
}
