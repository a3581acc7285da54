package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.replay.RestoreFence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes to evicted partitions stay deferred until the readers have loaded those partitions. */
class ColdWriteScenarioTest {
  private static final int PARTITION_COUNT = 320;
  private static final int RESIDENT_PARTITION_COUNT = 10;
  private static final int VALUE_BYTES = 1000;
  private static final int PUTS_PER_COMMIT = 10;
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(50);
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);
  private final Random random = new Random(1);

  @BeforeEach
  void putRecords() {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      Key key = createKey(partition, "large");
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      cluster.waitForResult(
          client.commitConditionally(
              OPTIONS.withTimeout(Duration.ofSeconds(30)),
              List.of(),
              writes -> writes.put(key, value)));
      cluster.runFor(Duration.ofMillis(5));
    }
    cluster.runFor(Duration.ofSeconds(2));
  }

  @Test
  void boundsMemoryOfLoadsForWrites() {
    cluster.holdMessages(DigestReply.class).setDelay(Duration.ofMillis(200).toNanos());
    commitWrites(writes ->
        IntStream.range(0, PARTITION_COUNT)
            .forEach(partition -> writes.put(createKey(partition, "small"), new byte[1])));

    for (int count = 0; count < 1000; count++) {
      cluster.runFor(Duration.ofMillis(5));
      for (SimulatedNode reader : readers) {
        assertThat(reader.getMetric("reader_used_bytes"))
            .isLessThan(reader.getMetric("reader_memory_limit_bytes") * 5 / 4);
      }
    }
  }

  /** No checkpoint would end the full disks, but the deletes stay deferred until one. */
  @Test
  void readsPartitionsAfterDeletesOnFullDisks() {
    commitWrites(writes ->
        IntStream.range(0, PARTITION_COUNT)
            .forEach(partition -> writes.put(createKey(partition, "small"), new byte[1])));
    cluster.runFor(Duration.ofSeconds(10));
    reportFullDisksRepeatedly();
    cluster.runFor(Duration.ofSeconds(1));
    commitWrites(writes ->
        IntStream.range(0, PARTITION_COUNT)
            .forEach(partition -> writes.delete(createKey(partition, "small"))));
    cluster.runFor(Duration.ofSeconds(10));

    for (int partition = 0; partition < PARTITION_COUNT; partition += 10) {
      assertThat(readValue(createKey(partition, "large"))).isPresent();
    }
  }

  @Test
  void keepsStateAfterCheckpointWithoutDeferredWrite() {
    runCheckpointDuringWrite(/* partition= */ PARTITION_COUNT);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(readers.getFirst().getCounter("restore_restarts")).isZero();
  }

  @Test
  void keepsStateAfterCheckpointWithDeferredWrite() {
    runCheckpointDuringWrite(/* partition= */ 0);
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(readers.getFirst().getCounter("restore_restarts")).isZero();
  }

  /** The newer files lack the replaced records, which the digests and table sizes still count. */
  @Test
  void replacesRecordsThatOnlyDeletedFilesHad() {
    SimulatedNode reader = readers.getFirst();
    runCheckpointDuringWrites(() -> {
      commitWrites(writes -> writes.put(createKey(0, "large"), new byte[2]));
      commitWrites(writes -> writes.delete(createKey(1, "large")));
      commitWrites(writes -> writes.put(createKey(2, "small"), new byte[3]));
    });
    long offset = cluster.getLogOracle().getEndOffset() - 1;
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(fetchDigests(reader, offset)).isEqualTo(fetchDigests(readers.getLast(), offset));
    assertThat(fetchTableSizes(reader)).isEqualTo(fetchTableSizes(readers.getLast()));
    readers.getLast().kill();
    runCheckpoint(reader);
    readers.getLast().start();
    new ConvergenceCheck(cluster).waitUntilConverged();
    assertThat(reader.getCounter("restore_restarts")).isZero();
    assertThat(readers).allMatch(node -> node.getCounter("reader_divergences") == 0);
    assertThat(readValue(createKey(0, "large"))).hasValue(new byte[2]);
    assertThat(readValue(createKey(1, "large"))).isEmpty();
    assertThat(readValue(createKey(2, "large")).orElseThrow()).hasSize(VALUE_BYTES);
  }

  @Test
  void endsSnapshotsWhoseRecordOnlyDeletedFilesHad() {
    Key key = createKey(0, "large");
    var checkpointEnd = new CompletableFuture<Boolean>();
    var read =
        client.runReadOnly(
            OPTIONS,
            view ->
                view.get(createKey(PARTITION_COUNT, "large"))
                    .thenCompose(_ -> checkpointEnd)
                    .thenCompose(_ -> view.get(key)));
    cluster.runFor(Duration.ofMillis(100));
    runCheckpointDuringWrites(() -> commitWrites(writes -> writes.put(key, new byte[2])));
    readers.getLast().kill();
    checkpointEnd.complete(true);

    assertThat(cluster.waitForResult(read).value()).hasValue(new byte[2]);
  }

  @Test
  void omitsDigestsWhoseRecordOnlyDeletedFilesHad() {
    List<Position> positions = new ArrayList<>();
    runCheckpointDuringWrites(() -> {
      positions.add(commitWrites(writes -> writes.put(createKey(0, "large"), new byte[2])));
      positions.add(commitWrites(writes -> writes.put(createKey(0, "small"), new byte[1])));
    });
    cluster.runFor(Duration.ofMillis(200));

    assertThat(fetchDigests(readers.getFirst(), positions.getFirst().getOffset()).buckets())
        .isEqualTo(BucketRange.NONE);
    long lastOffset = positions.getLast().getOffset();
    assertThat(fetchDigests(readers.getFirst(), lastOffset))
        .isEqualTo(fetchDigests(readers.getLast(), lastOffset));
  }

  @Test
  void hasDigestsForBackupUnderResidentWrites() {
    assertThat(measureMaxDigestDelay(RESIDENT_PARTITION_COUNT)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  @ExpectedToFail(value = "backup-omits-record-digest", withExceptions = AssertionError.class)
  void hasRecordDigestForBackupUnderColdWrites() {
    assertThat(measureMaxDigestDelay(PARTITION_COUNT)).isLessThan(Duration.ofSeconds(1));
  }

  /**
   * In every second, all reads for a manifest finish at the first attempt, at each reader. The
   * oracle checks each digest. {@code BackupDigestTest} restores from one without a record digest.
   */
  @Test
  void hasDigestsForBackupUnderColdWrites() {
    startWrites(PARTITION_COUNT);
    List<BucketRange> digestBuckets = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      long endNanos = cluster.getSimulation().getNanoTime() + Duration.ofSeconds(1).toNanos();
      readRestoreFence();
      long offset = cluster.waitForResult(client.fetchLatestPosition(OPTIONS)).getOffset();
      List<StateDigests> digests =
          readers.stream().map(node -> fetchDigests(node, offset)).toList();
      readRestoreFence();
      long remainingNanos = endNanos - cluster.getSimulation().getNanoTime();

      assertThat(remainingNanos).isPositive();
      assertThat(digests).allMatch(each -> each.offset() == offset);
      digests.forEach(each -> digestBuckets.add(each.buckets()));
      cluster.runFor(Duration.ofNanos(remainingNanos));
    }
    assertThat(digestBuckets).as("the writes were deferred").contains(BucketRange.NONE);
  }

  @Test
  void commitsPutsBesideResidentWrites() {
    assertThat(countRefusedPuts(RESIDENT_PARTITION_COUNT)).isZero();
  }

  /** Each write keeps its whole partition in memory until a checkpoint. */
  @Test
  @ExpectedToFail(value = "data-beyond-memory-collapses", withExceptions = AssertionError.class)
  void commitsPutsBesideColdWrites() {
    assertThat(countRefusedPuts(PARTITION_COUNT)).isZero();
  }

  @Test
  void readsAfterCheckpointWithKilledReplica() {
    assertThat(measureReadAfterCheckpoint(SimulatedNode::kill)).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void readsAfterCheckpointWithPausedReplica() {
    assertThat(measureReadAfterCheckpoint(SimulatedNode::pause)).isLessThan(Duration.ofSeconds(4));
  }

  private void runCheckpointDuringWrite(int partition) {
    runCheckpointDuringWrites(
        () -> commitWrites(writes -> writes.put(createKey(partition, "small"), new byte[1])));
  }

  /** The first reader cannot load any partition until the other has replaced all files. */
  private void runCheckpointDuringWrites(Runnable writer) {
    String readerId = readers.getFirst().getId();
    MessageRule heldReads =
        cluster
            .getNetwork()
            .holdMessages(
                sent -> sent.message() instanceof ReadFile && sent.senderId().equals(readerId));
    writer.run();
    runCheckpoint(readers.getLast());
    heldReads.releaseMessages();
  }

  private void runCheckpoint(SimulatedNode reader) {
    SimulatedNode replica = cluster.getNodes(Role.STORAGE).getLast();
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(reader.getId(), CheckpointRequest::new);
    cluster.pollUntil(
        "the log is trimmed", () -> replica.getMetric("storage_trim_offset") > offset);
    cluster.runFor(Duration.ofMillis(200));
  }

  private Position commitWrites(Consumer<WriteOperations> writer) {
    return cluster.waitForResult(client.commitConditionally(OPTIONS, List.of(), writer)).position();
  }

  private Optional<byte[]> readValue(Key key) {
    return cluster.waitForResult(client.runReadOnly(OPTIONS, view -> view.get(key))).value();
  }

  private StateDigests fetchDigests(SimulatedNode reader, long offset) {
    return cluster
        .getOperator()
        .fetchReply(reader.getId(), id -> new DigestRequest(id, offset), DigestReply.class)
        .orElseThrow()
        .digests();
  }

  private List<TableSize> fetchTableSizes(SimulatedNode reader) {
    return cluster
        .getOperator()
        .fetchReply(reader.getId(), TableSizesRequest::new, TableSizesReply.class)
        .orElseThrow()
        .tables();
  }

  /** Only the reader with the deferred write remains, as if both had one. */
  private Duration measureReadAfterCheckpoint(Consumer<SimulatedNode> fault) {
    fault.accept(cluster.getNodes(Role.STORAGE).getFirst());
    cluster.runFor(Duration.ofSeconds(3));
    runCheckpointDuringWrite(/* partition= */ 0);
    readers.getLast().kill();
    long startNanos = cluster.getSimulation().getNanoTime();
    cluster.waitForResult(
        client.runReadOnly(
            OPTIONS.withTimeout(Duration.ofSeconds(50)), view -> view.get(createKey(0, "large"))));
    return Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos);
  }

  /** The counted puts overwrite one record, which stays resident. */
  private long countRefusedPuts(int partitionCount) {
    startWrites(partitionCount);
    AsyncSealstoreClient other = cluster.connectClient().getApi();
    Key key = createKey(PARTITION_COUNT, "small");
    List<CompletableFuture<?>> results = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      results.add(
          other.commitConditionally(OPTIONS, List.of(), writes -> writes.put(key, new byte[1])));
      cluster.runFor(COMMIT_INTERVAL);
    }
    return results.stream().filter(CompletableFuture::isCompletedExceptionally).count();
  }

  private void readRestoreFence() {
    cluster.waitForResult(
        client.runReadOnly(OPTIONS, view -> view.getCounter(RestoreFence.COUNTER_NAME)));
  }

  private void startWrites(int partitionCount) {
    cluster
        .getNodes(Role.STORAGE)
        .forEach(node -> node.delayDiskQueue(Disk.Queue.FILE_READ, Duration.ofMillis(20)));
    commitRepeatedly(partitionCount);
  }

  private Duration measureMaxDigestDelay(int partitionCount) {
    startWrites(partitionCount);
    long maxDelayNanos = 0;
    for (int count = 0; count < 3; count++) {
      cluster.runFor(Duration.ofSeconds(2));
      long offset = cluster.getLogOracle().getEndOffset() - 1;
      long startNanos = cluster.getSimulation().getNanoTime();
      var _ = cluster.tryPollUntil(() -> hasDigests(offset), Duration.ofSeconds(5));
      maxDelayNanos = Math.max(maxDelayNanos, cluster.getSimulation().getNanoTime() - startNanos);
    }
    return Duration.ofNanos(maxDelayNanos);
  }

  private boolean hasDigests(long offset) {
    return readers.stream()
        .flatMap(node ->
            cluster
                .getOperator()
                .fetchReply(node.getId(), id -> new DigestRequest(id, offset), DigestReply.class)
                .stream())
        .anyMatch(reply -> reply.digests().buckets().equals(BucketRange.ALL));
  }

  private void commitRepeatedly(int partitionCount) {
    List<Key> keys =
        IntStream.range(0, PUTS_PER_COMMIT)
            .mapToObj(_ -> createKey(random.nextInt(partitionCount), "small"))
            .toList();
    var _ =
        client.commitConditionally(
            OPTIONS.withTimeout(Duration.ofSeconds(1)),
            List.of(),
            writes -> keys.forEach(key -> writes.put(key, new byte[1])));
    cluster
        .getSimulation()
        .schedule(COMMIT_INTERVAL.toNanos(), () -> commitRepeatedly(partitionCount));
  }

  private void reportFullDisksRepeatedly() {
    var pressure =
        new DiskPressure(
            List.of(cluster.getNodes(Role.STORAGE).getFirst().getId()),
            /* acceptsDeletes= */ true,
            /* needsCheckpoint= */ false,
            /* acceptsOutcomes= */ true);
    readers.forEach(node -> cluster.getOperator().sendRequest(node.getId(), _ -> pressure));
    cluster
        .getSimulation()
        .schedule(Duration.ofMillis(50).toNanos(), this::reportFullDisksRepeatedly);
  }

  private static Key createKey(int partition, String sortKey) {
    return Key.of("seats", "section-" + partition, sortKey);
  }

  /** The readers have memory for a quarter of the values. Only it causes automatic checkpoints. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            defaults.minLogBytes(),
            defaults.maxReplayBytes(),
            /* stepBytes= */ 512,
            defaults.minBytesPerSecond(),
            /* takeoverDelayNanos= */ Duration.ofMillis(200).toNanos(),
            /* minTrimDelayNanos= */ Duration.ofMinutes(1).toNanos());
    return spec.withSettings(
        spec.settings()
            .withCheckpoints(checkpoints)
            .withReaderMemoryLimit(PARTITION_COUNT * VALUE_BYTES / 4));
  }
}
