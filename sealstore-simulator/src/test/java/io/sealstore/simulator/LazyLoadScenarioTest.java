package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.LogMessage;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Restarts of readers that serve while they load a checkpoint. The oracles check every reply and
 * digest.
 */
class LazyLoadScenarioTest {
  private static final int RECORD_COUNT = 40;
  private static final Key HOLD = Key.of("holds", "a1");

  /** With it, the scan of the records takes several seconds. */
  private static final Duration READ_DELAY = Duration.ofMillis(20);

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final ScenarioClient client = new ScenarioClient(cluster);
  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);
  private final SimulatedNode reader = readers.getFirst();

  @BeforeEach
  void putRecords() {
    IntStream.range(0, RECORD_COUNT).forEach(index -> client.commitRecord(index, 100));
    putFirstPartitions();
    runCheckpoint();
  }

  @Test
  void restartsFromFilesAfterTrimAndPowerLossOfAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertRecordsAreReadable();
    assertThat(sumCounters("restore_restarts")).isZero();
  }

  @Test
  void commitsBeforeRecordsAreLoaded() {
    restartReadersWithSlowScan();

    IntStream.range(0, RECORD_COUNT).forEach(index -> client.commitRecord(index, 50));

    assertThat(readers).allMatch(node -> node.getMetric("reader_loading") == 1);
    assertThat(sumCounters("reader_file_lookups")).isPositive();
    assertRecordsAreReadable();
  }

  @Test
  void readsNewPartitionsWithoutLookups() {
    restartReadersWithSlowScan();
    List<Key> keys =
        IntStream.range(0, 200).mapToObj(index -> Key.of("holds", "b" + index)).toList();
    write(writes -> keys.subList(0, 100).forEach(key -> writes.put(key, new byte[1])));

    assertThat(keys).filteredOn(key -> readValue(key).isPresent()).isEqualTo(keys.subList(0, 100));

    assertThat(readers).allMatch(node -> node.getMetric("reader_loading") == 1);
    // The first lookup in each slice reads its indexes.
    assertThat(sumCounters("reader_file_lookups")).isLessThan(keys.size() / 4);
    assertRecordsAreReadable();
  }

  @Test
  void replaysBeforeItLoads() {
    reader.kill();
    IntStream.range(0, RECORD_COUNT).forEach(index -> client.commitRecord(index, 50));
    MessageRule heldEntries = cluster.holdMessages(LogMessage.StoredEntries.class);
    reader.start();

    cluster.runFor(Duration.ofSeconds(3));
    assertThat(reader.getMetric("reader_loading")).isOne();
    heldEntries.releaseMessages();

    waitUntilLoaded();
    assertThat(reader.getCounter("restore_restarts")).isZero();
  }

  @Test
  void loadsAsManyBytesAsItReplays() {
    reader.kill();
    IntStream.range(0, 60).forEach(index -> client.commitRecord(index % RECORD_COUNT, 4000));
    long heldOffset = cluster.getLogOracle().getEndOffset();
    IntStream.range(0, 20).forEach(index -> client.commitRecord(index, 4000));
    MessageRule heldFetches =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof LogMessage.ReadEntries read
                    && read.offsets()[0] >= heldOffset);
    reader.start();

    cluster.runFor(Duration.ofSeconds(3));
    assertThat(reader.getMetric("reader_serving")).isZero();
    assertThat(reader.getMetric("reader_loading")).isZero();
    heldFetches.releaseMessages();

    assertRecordsAreReadable();
  }

  @Test
  void reportsDigestsOfOffsetsThatWereReplayedWhileLoading() {
    client.commitRecord(0, 50);
    long offset = reader.getMetric("reader_applied_offset");
    client.commitRecord(1, 50);
    StateDigests digests = fetchDigests(offset).orElseThrow();
    restartReadersWithSlowScan();
    assertThat(fetchDigests(offset)).isEmpty();

    waitUntilLoaded();

    assertThat(fetchDigests(offset)).contains(digests);
  }

  @Test
  void sendsReadsToReaderThatIsLoaded() {
    restartWithSlowScan(reader);
    readers.getLast().pause();
    client.commitRecord(0, 50);
    readers.getLast().resume();
    cluster.runFor(Duration.ofMillis(500));
    long keyCount = reader.getCounter("reader_keys");

    IntStream.range(0, RECORD_COUNT).forEach(index -> client.commitRecord(index, 50));

    assertThat(reader.getMetric("reader_loading")).isOne();
    assertThat(reader.getCounter("reader_keys")).isPositive().isEqualTo(keyCount);
  }

  /** Large values spread the records evenly over many scans. */
  @Test
  void needsNoLookupOnceEachReplicaHasLoadedItsPart() {
    int recordCount = 10 * RECORD_COUNT;
    IntStream.range(0, recordCount).forEach(index -> client.commitRecord(index, 3000));
    runCheckpoint();
    long totalBytes = reader.getMetric("reader_data_bytes");
    restartReadersWithSlowScan();
    cluster.pollUntil(
        "each reader has two thirds of the data",
        () ->
            readers.stream()
                .allMatch(node -> node.getMetric("reader_data_bytes") > totalBytes * 2 / 3));
    long lookupCount = sumCounters("reader_file_lookups");

    IntStream.range(0, RECORD_COUNT).forEach(index -> client.commitRecord(index, 50));

    assertThat(readers).allMatch(node -> node.getMetric("reader_loading") == 1);
    assertThat(readers).allMatch(node -> node.getCounter("reader_keys") > 0);
    assertThat(sumCounters("reader_file_lookups")).isEqualTo(lookupCount);
  }

  @Test
  void writesNoCheckpointOfPartlyLoadedRecords() {
    restartReadersWithSlowScan();
    runCheckpoint();
    readers.forEach(SimulatedNode::kill);
    readers.forEach(SimulatedNode::start);

    assertRecordsAreReadable();
  }

  /** The partition is too large for one step of the scan, which so loads the old version alone. */
  @Test
  void purgesNoRecordThatDeferredWriteHasRenewed() {
    write(writes -> {
      writes.put(HOLD, new byte[1], Duration.ofSeconds(1));
      IntStream.range(0, 20)
          .forEach(index -> writes.put(HOLD.withSortKey(new byte[] {(byte) index}), new byte[300]));
    });
    runCheckpoint();
    write(writes -> writes.put(HOLD, new byte[2]));
    cluster.runFor(Duration.ofSeconds(2));
    restartReadersWithSlowScan();

    waitUntilLoaded();

    assertThat(readValue(HOLD)).hasValue(new byte[2]);
    assertThat(sumCounters("reader_expired_records")).isZero();
  }

  /** A second reader loads the buckets in another order, and so can know of the record. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiresRecordThatIsNotLoaded(boolean hasSecondReader) {
    Key lastLoaded =
        IntStream.range(0, 100)
            .mapToObj(index -> Key.of("holds", "a" + index))
            .max(Comparator.comparingInt(key -> BucketRange.getBucket(key.getPartitionHash())))
            .orElseThrow();
    write(writes -> writes.put(lastLoaded, new byte[1], Duration.ofSeconds(1)));
    runCheckpoint();
    long expiryMillis = reader.getHealth().reader().logTimeMillis() + 1000;
    if (hasSecondReader) {
      restartReadersWithSlowScan();
    } else {
      readers.getLast().kill();
      restartWithSlowScan(reader);
      cluster.pollUntil("the reader serves", () -> reader.getHealth().reader().isReaderServing());
    }
    var heldData = cluster.holdMessages(FileData.class);

    cluster.runFor(Duration.ofSeconds(2));

    assertThat(hasSecondReader ? readers : List.of(reader))
        .allMatch(node -> node.getMetric("reader_loading") == 1);
    assertThat(reader.getHealth().reader().logTimeMillis()).isGreaterThan(expiryMillis);
    heldData.releaseMessages();
    assertThat(readValue(lastLoaded)).isEmpty();
  }

  @Test
  void continuesChangeFeedFromBeforeCheckpoint() {
    Position start = write(writes -> writes.put(HOLD, new byte[1]));
    write(writes -> writes.addToCounter(Key.of("stock", "a"), 7, 0));
    long offset = cluster.getLogOracle().getEndOffset();
    while (reader.getMetric("checkpoint_start_offset") < offset) {
      write(writes -> writes.put(Key.of("filler", "a"), new byte[20_000]));
      cluster.runFor(Duration.ofMillis(100));
    }
    Supplier<ChangePage> feed =
        () ->
            cluster.waitForResult(
                client.getApi().readChanges(TransactionOptions.DEFAULT, start, Set.of("stock")));
    ChangePage page = feed.get();
    restartReadersWithSlowScan();

    assertThat(feed.get().transactions())
        .hasSize(1)
        .usingRecursiveComparison()
        .isEqualTo(page.transactions());
  }

  @Test
  @ExpectedToFail(value = "restart-replays-too-much", withExceptions = AssertionError.class)
  void startsCheckpointThatIsDueWhileReadersLoad() {
    restartReadersWithSlowScan();

    for (int index = 0; index < 30; index++) {
      write(writes -> writes.put(Key.of("filler", "a"), new byte[20_000]));
    }
    cluster.waitUntil(
        () -> sumCounters("checkpoint_starts") > 0, SimulatedCluster.RECOVERY_TIMEOUT);

    assertThat(readers).allMatch(node -> node.getMetric("reader_loading") == 1);
  }

  @Test
  @ExpectedToFail(value = "slow-commits-while-loading", withExceptions = AssertionError.class)
  void commitsAsFastWhileReadersLoad() {
    Duration usualDuration = measureSlowestCommit();
    runCheckpoint();
    restartReadersWithSlowScan();
    cluster.runFor(Duration.ofMillis(200));

    assertThat(measureSlowestCommit()).isLessThan(usualDuration.multipliedBy(2));
  }

  private Duration measureSlowestCommit() {
    return IntStream.range(0, RECORD_COUNT)
        .mapToObj(index -> client.commitRecord(index, 100))
        .max(Duration::compareTo)
        .orElseThrow();
  }

  /** Only a request or a filler causes a checkpoint. Small steps make a load take many reads. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    CheckpointSettings defaults = CheckpointSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ 400_000,
            defaults.maxReplayBytes(),
            /* stepBytes= */ 256,
            defaults.minBytesPerSecond(),
            defaults.takeoverDelayNanos(),
            /* minTrimDelayNanos= */ Duration.ofMinutes(1).toNanos());
    return spec.withSettings(spec.settings().withCheckpoints(checkpoints));
  }

  /** Adds large partitions with low hashes. They occupy the scans, but delay no lookup. */
  private void putFirstPartitions() {
    var random = new Random(1);
    IntStream.range(0, 1000)
        .mapToObj(index -> Key.of("archive", "a" + index))
        .sorted(Comparator.comparingInt(key -> BucketRange.getBucket(key.getPartitionHash())))
        .limit(12)
        .forEach(partition ->
            write(writes -> {
              for (int index = 0; index < 40; index++) {
                byte[] value = new byte[300];
                random.nextBytes(value);
                writes.put(partition.withSortKey(new byte[] {(byte) index}), value);
              }
            }));
  }

  private Position write(Consumer<WriteOperations> writer) {
    var commit = client.getApi().commitConditionally(TransactionOptions.DEFAULT, List.of(), writer);
    return cluster.waitForResult(commit).position();
  }

  private Optional<byte[]> readValue(Key key) {
    return cluster
        .waitForResult(client.getApi().runReadOnly(transaction -> transaction.get(key)))
        .value();
  }

  private void runCheckpoint() {
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(reader.getId(), CheckpointRequest::new);
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    cluster.pollUntil(
        "the log is trimmed", () -> replica.getMetric("storage_trim_offset") > offset);
    cluster.runFor(Duration.ofMillis(200));
  }

  private void restartReadersWithSlowScan() {
    readers.forEach(this::restartWithSlowScan);
    cluster.waitUntilServing();
    assertThat(readers).allMatch(node -> node.getMetric("reader_loading") == 1);
  }

  private void restartWithSlowScan(SimulatedNode node) {
    node.kill();
    node.start();
    cluster
        .getNodes(Role.STORAGE)
        .forEach(replica -> replica.delayDiskQueue(Disk.Queue.FILE_READ, READ_DELAY));
  }

  private void waitUntilLoaded() {
    cluster.waitUntilServing();
    cluster.pollUntil(
        "the readers are loaded",
        () -> readers.stream().allMatch(node -> node.getMetric("reader_loading") == 0));
  }

  private Optional<StateDigests> fetchDigests(long offset) {
    return cluster
        .getOperator()
        .fetchReply(reader.getId(), id -> new DigestRequest(id, offset), DigestReply.class)
        .map(DigestReply::digests);
  }

  private void assertRecordsAreReadable() {
    List<VersionedRecord> records = new ArrayList<>();
    cluster.waitForResult(
        client
            .getApi()
            .scanTable(
                TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30)),
                ScenarioClient.TABLE,
                page -> CompletableFuture.completedFuture(records.addAll(page))));
    assertThat(records).hasSize(RECORD_COUNT);
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  private long sumCounters(String name) {
    return readers.stream().mapToLong(node -> node.getCounter(name)).sum();
  }
}
