package io.sealstore.transaction.checkpoint;

import static io.sealstore.transaction.checkpoint.ReaderCluster.getReaderId;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.AnchorContents;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.reader.ReaderSettings;
import io.sealstore.transaction.replay.RandomRecords;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreFaults;
import io.sealstore.transaction.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs readers through checkpoints, trims and restores while random batches are appended. */
class CheckpointTest {
  private static final int MIN_LOG_BYTES = 60_000;
  private static final int MAX_BATCH_COUNT = 20_000;
  private static final String FIRST_REPLICA = getReaderId(0, 0);
  private static final String SECOND_REPLICA = getReaderId(0, 1);
  private static final Key COLD_KEY = Key.of("archive", "never overwritten");
  private static final ReaderSettings SETTINGS =
      new ReaderSettings(
          new ReplayFormat(4, 20, 600, 10, 100, 4),
          StoreSettings.ofTinySizes(1 << 16),
          new CheckpointSettings(
              MIN_LOG_BYTES,
              Long.MAX_VALUE,
              200,
              10_000,
              MILLISECONDS.toNanos(300),
              MILLISECONDS.toNanos(100)),
          1 << 20,
          1 << 20,
          MILLISECONDS.toNanos(500),
          1024,
          /* memoryLimitBytes= */ Long.MAX_VALUE,
          /* counterLimitBytes= */ Long.MAX_VALUE,
          /* cacheBytes= */ Long.MAX_VALUE);

  private final ReaderCluster cluster = new ReaderCluster(SETTINGS);
  private final RandomRecords generator = new RandomRecords(1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void keepsLogSizeFlatWithOneWriterPerShare() {
    cluster.startReaders(2, 2);
    long maxStoredBytes = 0;
    for (int round = 0; round < 200; round++) {
      appendBatches(20);
      maxStoredBytes = Math.max(maxStoredBytes, cluster.log.getStoredBytes());
    }

    assertThat(maxStoredBytes).isLessThan(4 * MIN_LOG_BYTES);
    assertThat(cluster.sumReaderMetrics("checkpoint_starts_total")).isGreaterThan(20);
    assertThat(cluster.sumReaderMetrics("checkpoint_takeovers_total")).isZero();
    assertThat(cluster.sumReaderMetrics("checkpoint_abandons_total")).isZero();
    assertThat(cluster.sumReaderMetrics("restore_starts_total")).isZero();
    cluster.assertReadersEqualReference();
  }

  @ParameterizedTest(name = "from {0} to {1} shards")
  @CsvSource({"1, 1", "1, 3", "3, 1", "2, 3", "3, 2"})
  void restoresAllReadersWithAnyShardCount(int oldShardCount, int newShardCount) {
    cluster.startReaders(oldShardCount, 1);
    appendUntilTrimmed();

    cluster.startReaders(newShardCount, 1);
    appendBatches(30);

    cluster.assertReadersEqualReference();
    assertThat(cluster.sumReaderMetrics("restore_starts_total")).isEqualTo(newShardCount);
    assertThat(cluster.sumReaderMetrics("restore_log_scans_total")).isZero();
    appendUntilTrimmed();
    cluster.assertReadersEqualReference();
  }

  @Test
  void declaresNoFuzzySnapshotReadableAfterRestoringCheckpointsWithDifferentStarts() {
    cluster.startReaders(2, 1);
    appendUntilTrimmed();
    long startOffset = getMetric(FIRST_REPLICA, "checkpoint_start_offset");
    cluster.network.setIsolated(getReaderId(1, 0), true);
    appendUntil(() -> getMetric(FIRST_REPLICA, "checkpoint_start_offset") > startOffset);
    appendBatches(50);

    cluster.startReaders(1, 1);
    cluster.assertReadersEqualReference();

    cluster.assertReadableSnapshotsEqualReference(FIRST_REPLICA);
  }

  @Test
  void replacesChunksOfOlderFormatShardByShard() {
    appendColdRecords();
    appendBatches(50);
    cluster.appendChunkCheckpoint();
    cluster.startReaders(2, 1);
    cluster.assertReadersEqualReference();
    long chunkStartOffset = getMetric(FIRST_REPLICA, "checkpoint_start_offset");
    cluster.network.setIsolated(getReaderId(1, 0), true);
    appendUntil(() -> getMetric(FIRST_REPLICA, "checkpoint_start_offset") > chunkStartOffset);

    cluster.startReaders(1, 1);

    cluster.assertReadersEqualReference();
    cluster.assertReadableSnapshotsEqualReference(FIRST_REPLICA);
    appendUntilTrimmed();
    cluster.network.setIsolated(getReaderId(1, 0), false);
    cluster.startReaders(3, 1);
    cluster.assertReadersEqualReference();
  }

  @Test
  void writesOnlyChangesAndBoundsTheLayers() {
    cluster.startReaders(1, 1);
    long coldBytes = appendColdRecords();
    cluster.requestCheckpoint(FIRST_REPLICA);
    long startBytes = getMetric(FIRST_REPLICA, "checkpoint_written_bytes_total");

    appendUntilTrimmed();
    long deltaBytes = getMetric(FIRST_REPLICA, "checkpoint_written_bytes_total") - startBytes;
    for (int round = 0; round < 30; round++) {
      appendUntilTrimmed();
      cluster.network.runFor(2 * SETTINGS.checkpoints().minTrimDelayNanos()); // Deletes old files.
      assertThat(cluster.log.files.getStoredBytes()).isLessThan(3 * coldBytes);
    }

    assertThat(deltaBytes).isLessThan(coldBytes / 2);
    cluster.startReaders(2, 1);
    cluster.assertReadersEqualReference();
  }

  @Test
  void refusesRecordsOfManifestThatOmitsLayer() {
    cluster.startReaders(1, 1);
    appendColdRecords();
    cluster.requestCheckpoint(FIRST_REPLICA);
    appendUntilTrimmed();
    cluster.startReaders(1, 0);
    byte[] anchor = cluster.log.getAnchor();
    AnchorContents contents = RecordCodec.decode(AnchorContents.class, anchor);
    List<Checkpoint> slices =
        contents.slices().stream().map(CheckpointTest::retainNewestLayer).toList();
    byte[] wrongAnchor =
        RecordCodec.encode(new AnchorContents(contents.version(), contents.tables(), slices));

    loadCheckpoint(anchor);
    assertThatThrownBy(() -> loadCheckpoint(wrongAnchor))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("digest=");
    cluster.log.replaceAnchor(wrongAnchor);
    cluster.startReaders(1, 1);
    cluster.network.runUntil(() -> getMetric(FIRST_REPLICA, "reader_divergences_total") > 0);
  }

  @Test
  void restartsRestoreOfChunksThatTrimOvertakes() {
    appendColdRecords();
    cluster.appendChunkCheckpoint();
    cluster.startReaders(1, 2);
    cluster.network.runUntil(() -> getMetric(SECOND_REPLICA, "reader_records") > 0);
    cluster.network.setIsolated(SECOND_REPLICA, true);
    assertThat(getMetric(SECOND_REPLICA, "reader_applied_offset")).isZero();

    appendUntilTrimmed();
    cluster.network.setIsolated(SECOND_REPLICA, false);

    cluster.assertReadersEqualReference();
    assertThat(getMetric(SECOND_REPLICA, "restore_restarts_total")).isEqualTo(1);
    assertThat(getMetric(SECOND_REPLICA, "restore_starts_total")).isEqualTo(2);
  }

  @Test
  void findsManifestsWithoutAnchors() {
    cluster.startReaders(2, 1);
    appendUntilTrimmed();
    cluster.log.returnsAnchors = false;

    cluster.startReaders(1, 1);

    cluster.assertReadersEqualReference();
    assertThat(cluster.sumReaderMetrics("restore_log_scans_total")).isEqualTo(1);
  }

  @Test
  void takesOverFromWriterThatStallsAndRestoresThatWriter() {
    cluster.startReaders(1, 2);
    appendUntil(() -> getMetric(FIRST_REPLICA, "checkpoint_written_bytes_total") > 500);
    cluster.network.setIsolated(FIRST_REPLICA, true);

    appendUntilTrimmed();
    cluster.network.setIsolated(FIRST_REPLICA, false);

    cluster.assertReadersEqualReference();
    assertThat(getMetric(SECOND_REPLICA, "checkpoint_takeovers_total")).isPositive();
    assertThat(getMetric(FIRST_REPLICA, "checkpoint_starts_total")).isEqualTo(1);
    assertThat(getMetric(FIRST_REPLICA, "checkpoint_abandons_total")).isEqualTo(1);
    assertThat(getMetric(FIRST_REPLICA, "checkpoint_takeovers_total")).isZero();
    assertThat(getMetric(FIRST_REPLICA, "restore_starts_total")).isEqualTo(1);
  }

  @Test
  void restartsRestoreThatTrimOvertakes() {
    cluster.startReaders(1, 2);
    appendUntilTrimmed();
    cluster.startReader(SECOND_REPLICA);
    cluster.network.runUntil(() -> getMetric(SECOND_REPLICA, "restore_starts_total") > 0);
    cluster.network.setIsolated(SECOND_REPLICA, true);
    assertThat(getMetric(SECOND_REPLICA, "reader_applied_offset")).isZero();

    appendUntilTrimmed();
    cluster.network.setIsolated(SECOND_REPLICA, false);

    cluster.assertReadersEqualReference();
    assertThat(getMetric(SECOND_REPLICA, "restore_starts_total")).isEqualTo(2);
  }

  @Test
  void restartsPartlyLoadedRestoreThatTrimOvertakes() {
    cluster.startReaders(1, 2);
    appendUntilTrimmed();
    cluster.startReader(SECOND_REPLICA);
    cluster.network.runUntil(() -> getMetric(SECOND_REPLICA, "reader_records") > 0);
    cluster.network.setIsolated(SECOND_REPLICA, true);
    assertThat(getMetric(SECOND_REPLICA, "reader_loading")).isOne();

    appendUntilTrimmed();
    cluster.network.runFor(2 * SETTINGS.checkpoints().minTrimDelayNanos());
    cluster.network.setIsolated(SECOND_REPLICA, false);

    cluster.assertReadersEqualReference();
    assertThat(getMetric(SECOND_REPLICA, "restore_starts_total")).isEqualTo(2);
  }

  @Test
  void checkpointsAllShardsAndTrimsOnRequestDespiteHoles() {
    cluster.log.lostWriteInterval = 3;
    cluster.startReaders(3, 2);
    appendBatches(50);
    long endOffset = cluster.log.getNextOffset();

    long trimOffset = cluster.requestCheckpoint(SECOND_REPLICA).trimOffset();

    assertThat(trimOffset).isGreaterThan(endOffset).isEqualTo(cluster.log.getTrimOffset());
    assertThat(cluster.sumReaderMetrics("append_losses_total")).isPositive();
    cluster.startReaders(3, 2);
    cluster.assertReadersEqualReference();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void completesNoCheckpointOfValueThatChangedInMemory(int replicaCount) {
    cluster.startReaders(1, replicaCount);
    appendColdRecord();
    int bucket = BucketRange.getBucket(COLD_KEY.getPartitionHash());
    String writerId = getReaderId(0, bucket * replicaCount / BucketRange.BUCKET_COUNT);
    StoreFaults.flipValueBit(cluster.getStore(writerId), COLD_KEY);

    assertCheckpointIsCorrectAfterReload(writerId);
  }

  @Test
  void completesNoCheckpointOfStateThatDiffersFromOtherReplica() {
    cluster.startReaders(1, 2);
    appendColdRecord();
    cluster.getStore(FIRST_REPLICA).applyMutation(Position.pack(1, 1), COLD_KEY, null);

    assertCheckpointIsCorrectAfterReload(FIRST_REPLICA);
  }

  @Test
  @ExpectedToFail(
      value = "core-diverged-reader-confirms-own-checkpoint",
      withExceptions = AssertionError.class)
  void completesNoCheckpointOfDivergedStateWithoutOtherReplica() {
    cluster.startReaders(1, 1);
    appendColdRecord();
    cluster.getStore(FIRST_REPLICA).applyMutation(Position.pack(1, 1), COLD_KEY, null);

    assertCheckpointIsCorrectAfterReload(FIRST_REPLICA);
  }

  /** No replica would store this entry now, but those of 0.2.0 did. */
  @Test
  @ExpectedToFail(value = "undecodable-entry", withExceptions = MalformedDataException.class)
  void replaysBeyondEntryThatNoReaderCanDecode() {
    cluster.startReaders(1, 1);
    cluster.log.appendEntry(EntryKind.BATCH.allocateEntry(/* headerBodyBytes= */ 1, 0).array());

    appendColdRecord();
  }

  @Test
  void checkpointsEmptyStore() {
    cluster.startReaders(1, 1);
    cluster.requestCheckpoint(FIRST_REPLICA);

    cluster.startReaders(1, 1);
    appendBatches(10);

    cluster.assertReadersEqualReference();
    assertThat(getMetric(FIRST_REPLICA, "restore_starts_total")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void convergesAfterRandomRestartsPartitionsAndResharding(long seed) {
    var random = new Random(seed);
    cluster.log.lostWriteInterval = 11;
    for (int round = 0; round < 4; round++) {
      int shardCount = 1 + random.nextInt(3);
      cluster.startReaders(shardCount, 2);
      for (int fault = 0; fault < 5; fault++) {
        String readerId = getReaderId(random.nextInt(shardCount), random.nextInt(2));
        cluster.log.returnsAnchors = random.nextInt(4) > 0;
        if (random.nextBoolean()) {
          cluster.startReader(readerId);
        } else {
          cluster.network.setIsolated(readerId, true);
        }
        appendBatches(random.nextInt(400));
        cluster.network.setIsolated(readerId, false);
      }
      cluster.assertReadersEqualReference();
    }
    assertThat(cluster.log.getTrimOffset()).isGreaterThan(1);
  }

  private static Checkpoint retainNewestLayer(Checkpoint slice) {
    FileManifest old = slice.manifest();
    var manifest =
        new FileManifest(
            old.header(), old.generation(), old.isFull(), List.of(old.files().getLast()));
    return new Checkpoint(manifest, slice.epoch(), slice.offset());
  }

  private void loadCheckpoint(byte[] anchor) {
    var replayer = new Replayer(SETTINGS.replayFormat(), BucketRange.ALL, new Metrics());
    try (var store = new RecordStore(SETTINGS.store())) {
      new CheckpointSet(anchor)
          .loadBuckets(
              BucketRange.ALL, (_, _, _, _) -> {}, cluster.log.files::readRange, replayer, store);
    }
  }

  private void appendColdRecord() {
    var id = new TransactionId(-1, 0, 1);
    List<Mutation> writes = List.of(Mutation.ofPut(COLD_KEY, new byte[8]));
    cluster.appendBatch(List.of(new TransactionRecord(id, 0, 0, ReadSet.EMPTY, writes, List.of())));
    cluster.assertReadersEqualReference();
  }

  /** Returns the size of the values, which do not compress and outweigh the indexes of files. */
  private long appendColdRecords() {
    var random = new Random(1);
    List<Mutation> writes = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      byte[] value = new byte[1000];
      random.nextBytes(value);
      writes.add(Mutation.ofPut(Key.of("archive", "order-" + index), value));
    }
    var id = new TransactionId(-1, 0, 1);
    cluster.appendBatch(List.of(new TransactionRecord(id, 0, 0, ReadSet.EMPTY, writes, List.of())));
    return 1000L * writes.size();
  }

  private void assertCheckpointIsCorrectAfterReload(String damagedId) {
    cluster.requestCheckpoint(FIRST_REPLICA);
    long reloadCount = getMetric(damagedId, "reader_divergences_total");

    cluster.startReaders(1, 1);

    cluster.assertReadersEqualReference();
    assertThat(getMetric(FIRST_REPLICA, "restore_starts_total")).isEqualTo(1);
    assertThat(reloadCount).isEqualTo(1);
  }

  /** Appends until everything that is in the log now has been trimmed. */
  private void appendUntilTrimmed() {
    long endOffset = cluster.log.getNextOffset();
    appendUntil(() -> cluster.log.getTrimOffset() > endOffset);
  }

  private void appendUntil(BooleanSupplier condition) {
    for (int count = 0; !condition.getAsBoolean(); count++) {
      assertThat(count).isLessThan(MAX_BATCH_COUNT);
      appendBatches(1);
    }
  }

  private void appendBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      cluster.appendBatch(generator.createBatch(cluster.log.getNextOffset()));
      cluster.network.runFor(MILLISECONDS.toNanos(2));
    }
  }

  private long getMetric(String readerId, String name) {
    return cluster.network.getMetric(readerId, name);
  }
}
