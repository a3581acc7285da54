package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
import io.sealstore.protocol.message.ClientMessage.ColdNotice;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.message.ReaderMessage.ShardScan;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Readers with memory for a fifth of the records. The oracles check every reply and digest, and
 * each test ends by comparing the whole table with a map.
 */
class EvictionScenarioTest {
  private static final String TABLE = "seats";
  private static final int PARTITION_COUNT = 320;
  private static final int ROW_COUNT = 2;
  private static final int VALUE_BYTES = 500;
  private static final long LIMIT_BYTES = PARTITION_COUNT * ROW_COUNT * VALUE_BYTES / 4;
  private static final Duration HOLD_LIFETIME = Duration.ofSeconds(20);
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(30));

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);
  private final SimulatedNode reader = readers.getFirst();
  private final Map<Key, byte[]> expectedValues = new LinkedHashMap<>();
  private final Random random = new Random(1);
  private long maxUsedBytes;

  @BeforeEach
  void putRecords() {
    measureMemoryRepeatedly();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      int index = partition;
      putValues(IntStream.range(0, ROW_COUNT).mapToObj(row -> createKey(index, row)).toList());
      cluster.runFor(Duration.ofMillis(10));
    }
  }

  @AfterEach
  void compareTable() {
    List<VersionedRecord> records = new ArrayList<>();
    cluster.waitForResult(
        client.scanTable(
            OPTIONS, TABLE, page -> CompletableFuture.completedFuture(records.addAll(page))));
    assertThat(records.stream().map(VersionedRecord::key))
        .containsExactlyInAnyOrderElementsOf(expectedValues.keySet());
    records.forEach(
        record -> assertThat(record.value()).isEqualTo(expectedValues.get(record.key())));
    new ConvergenceCheck(cluster).waitUntilConverged();
    assertThat(sumCounters("reader_divergences")).isZero();
    assertThat(maxUsedBytes).isLessThan(2 * LIMIT_BYTES);
  }

  @Test
  void readsAndCountsEvictedRecords() {
    assertThat(reader.getMetric("reader_evicted_partitions")).isGreaterThan(PARTITION_COUNT / 2);
    expectedValues.forEach((key, value) -> assertThat(readValue(key)).hasValue(value));

    assertThat(reader.getMetric("reader_records")).isEqualTo(expectedValues.size());
    TableSizesReply sizes =
        cluster
            .getOperator()
            .fetchReply(reader.getId(), TableSizesRequest::new, TableSizesReply.class)
            .orElseThrow();
    assertThat(sizes.tables())
        .singleElement()
        .satisfies(size -> assertThat(size.recordCount()).isEqualTo(expectedValues.size()));
  }

  @Test
  void insertsNewPartitionsWithoutLookups() {
    long lookupCount = sumCounters("reader_file_lookups");

    for (int partition = PARTITION_COUNT; partition < PARTITION_COUNT + 10; partition++) {
      assertThat(readValue(createKey(partition, 0))).isEmpty();
      putValues(List.of(createKey(partition, 0)));
    }

    assertThat(sumCounters("reader_file_lookups")).isEqualTo(lookupCount);
  }

  @Test
  void answersOtherReadsWhileLookupWaits() {
    Key resident = createKey(PARTITION_COUNT, 0);
    putValues(List.of(resident));
    MessageRule heldData = cluster.holdMessages(FileData.class);
    var coldRead = client.runReadOnly(OPTIONS, view -> view.get(createKey(0, 0)));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(readValue(resident)).isPresent();
    assertThat(coldRead).isNotDone();
    heldData.releaseMessages();
    assertThat(cluster.waitForResult(coldRead).value())
        .hasValue(expectedValues.get(createKey(0, 0)));
  }

  @Test
  void keepsRecordsWhileFilesAreUnavailable() {
    MessageRule heldReads = cluster.holdMessages(ReadFile.class);
    putValues(List.of(createKey(0, 0)));
    cluster.runFor(Duration.ofSeconds(35));
    heldReads.releaseMessages();

    assertThat(readValue(createKey(0, 0))).hasValue(expectedValues.get(createKey(0, 0)));
    assertThat(sumCounters("restore_restarts")).isZero();
  }

  /** Loading all of these partitions at once would take five times the memory. */
  @Test
  void appliesOneCommitThatChangesEveryPartition() {
    changeEveryPartition();

    waitUntilWritesAreApplied();
    assertThat(sumCounters("restore_restarts")).isZero();
  }

  @Test
  void restartsBeforeCheckpointOfCommitThatChangesEveryPartition() {
    MessageRule heldData = cluster.holdMessages(FileData.class);
    changeEveryPartition();
    readers.forEach(SimulatedNode::kill);
    heldData.releaseMessages();
    readers.forEach(SimulatedNode::start);

    cluster.waitUntilServing();
    putValues(List.of(createKey(0, 0)));
    waitUntilWritesAreApplied();
  }

  @Test
  void restartsAfterFullCheckpointAndPowerLoss() {
    deleteKeys(List.of(createKey(0, 0), createKey(1, 1)));
    runFullCheckpoint(reader);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilServing();

    assertThat(readValue(createKey(0, 0))).isEmpty();
  }

  /** The other replica's newer files include the write, which must not be applied to them. */
  @Test
  void appliesDeferredWriteToFilesThatPrecedeIt() {
    MessageRule heldReads = holdFileReads(reader);
    putValues(List.of(createKey(0, 0)));
    long offset = cluster.getLogOracle().getEndOffset() - 1;
    long startOffset = reader.getMetric("checkpoint_start_offset");
    for (int index = 0; reader.getMetric("checkpoint_start_offset") < offset; index++) {
      putValues(List.of(createKey(PARTITION_COUNT + index, 0)));
      cluster.runFor(Duration.ofMillis(50));
    }
    assertThat(startOffset).isLessThan(offset);
    heldReads.releaseMessages();

    waitUntilWritesAreApplied();
    assertThat(sumCounters("restore_restarts")).isZero();
  }

  @Test
  void purgesEvictedRecordWhenItExpires() {
    Key hold = createKey(0, ROW_COUNT);
    write(writes -> writes.put(hold, new byte[1], Duration.ofSeconds(15)));
    evictExpiringRecord();
    SimulatedNode evicting =
        readers.stream()
            .filter(node -> node.getMetric("reader_expiring_records") == 0)
            .findFirst()
            .orElseThrow();
    readers.stream().filter(node -> !node.equals(evicting)).forEach(SimulatedNode::kill);

    cluster.runFor(Duration.ofSeconds(15));

    assertThat(evicting.getCounter("reader_expired_records")).isOne();
    readers.stream().filter(node -> !node.equals(evicting)).forEach(SimulatedNode::start);
  }

  /** A reader sends no purge while it loads, so no partition may wait for one. */
  @Test
  void restartsAfterHoldsOfAllPartitionsHaveExpired() {
    putHoldsIntoAllPartitions();
    readers.forEach(SimulatedNode::kill);
    cluster.runFor(HOLD_LIFETIME);
    cluster
        .getNodes(Role.STORAGE)
        .forEach(node -> node.delayDiskQueue(Disk.Queue.FILE_READ, Duration.ofMillis(20)));
    maxUsedBytes = 0;
    readers.forEach(SimulatedNode::start);
    cluster.pollUntil(
        "the records are loaded",
        () -> reader.getMetric("reader_records") > 0 && reader.getMetric("reader_loading") == 0);
    cluster
        .getNodes(Role.STORAGE)
        .forEach(node -> node.delayDiskQueue(Disk.Queue.FILE_READ, Duration.ZERO));

    waitUntilHoldsArePurged();
    assertThat(maxUsedBytes).isLessThan(LIMIT_BYTES * 3 / 2);
  }

  @Test
  void acceptsPutsWhileHoldsOfAllPartitionsExpire() {
    putHoldsIntoAllPartitions();
    maxUsedBytes = 0;

    for (long count = 0; count < 5 * HOLD_LIFETIME.toSeconds(); count++) {
      putValues(List.of(createKey(PARTITION_COUNT, 0)));
      cluster.runFor(Duration.ofMillis(200));
    }

    waitUntilHoldsArePurged();
    assertThat(maxUsedBytes).isLessThan(LIMIT_BYTES * 5 / 4);
  }

  /** The partition takes several steps of a lookup, and the first has only the old version. */
  @Test
  void purgesNoRecordThatDeferredWriteHasRenewed() {
    Key hold = createKey(0, 0);
    write(writes -> writes.put(hold, new byte[1], Duration.ofSeconds(15)));
    putValues(IntStream.range(1, 30).mapToObj(row -> createKey(0, row)).toList());
    evictExpiringRecord();
    MessageRule heldData = cluster.holdMessages(FileData.class);
    putValues(List.of(hold));
    cluster.runFor(Duration.ofSeconds(15));
    cluster
        .getNodes(Role.STORAGE)
        .forEach(node -> node.delayDiskQueue(Disk.Queue.FILE_READ, Duration.ofMillis(200)));
    heldData.releaseMessages();
    cluster.runFor(Duration.ofSeconds(4));
    cluster
        .getNodes(Role.STORAGE)
        .forEach(node -> node.delayDiskQueue(Disk.Queue.FILE_READ, Duration.ZERO));

    assertThat(readValue(hold)).hasValue(expectedValues.get(hold));
  }

  /** The later writes push the first out of the conflict table, so only a refresh can find it. */
  @Test
  void abortsOldTransactionThatDeferredWriteConflictsWith() {
    readers.forEach(node -> node.restartWithMemoryLimit(2 * LIMIT_BYTES));
    cluster.waitUntilServing();
    cluster.runFor(Duration.ofSeconds(2));
    AsyncTransaction transaction = client.beginTransaction(OPTIONS);
    Key first =
        expectedValues.keySet().stream()
            .min(Comparator.comparingInt(key -> BucketRange.getBucket(key.getPartitionHash())))
            .orElseThrow();
    cluster.waitForResult(transaction.get(first));
    List.copyOf(expectedValues.keySet()).stream()
        .filter(key -> key.getPartitionHash() != first.getPartitionHash())
        .forEach(this::readValue);
    MessageRule heldData = cluster.holdMessages(FileData.class);
    putValues(List.of(first));
    for (int index = 0; index < 200; index++) {
      write(writes -> writes.put(Key.of("other", "a"), new byte[0]));
    }
    transaction.put(Key.of("other", "b"), new byte[0]);
    var commit = transaction.commit();
    cluster.runFor(Duration.ofMillis(300));
    heldData.releaseMessages();

    assertThatThrownBy(() -> cluster.waitForResult(commit)).hasMessageContaining("CONFLICT");
  }

  /** The absent keys fill the first pages, and the partitions fill the memory. */
  @Test
  void keepsPartitionsBetweenPagesOfComparison() {
    List<Key> present = IntStream.range(0, 70).mapToObj(index -> createKey(index, 0)).toList();
    List<Precondition> conditions = new ArrayList<>();
    IntStream.range(0, 5000)
        .forEach(index -> conditions.add(Precondition.ofAbsence(Key.of("a", "a", "" + index))));
    present.forEach(key -> conditions.add(Precondition.ofValue(key, expectedValues.get(key))));

    cluster.waitForResult(
        client.commitConditionally(OPTIONS, conditions, writes -> writes.delete(Key.of("a", "a"))));
  }

  /** The scan stays queued while its connection is congested, and reads displace all others. */
  @Test
  void keepsPartitionOfQueuedScan() {
    runFullCheckpoint(reader);
    var gateway = new CongestedPeer(cluster.getSpec().settings().reader().maxQueuedBytes() / 2);
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, 0);
    var scan =
        new ScanRequest(
            1,
            Priority.NORMAL,
            selector,
            Key.of(TABLE, "section-0"),
            SortKeyRange.ALL,
            ROW_COUNT,
            /* isReverse= */ false);
    IntConsumer partitionReader =
        partition -> {
          var read =
              new ReadRequest(2, Priority.NORMAL, selector, List.of(createKey(partition, 0)));
          deliverToReader(gateway, new ShardRead(1, read));
          cluster.runFor(Duration.ofMillis(4));
        };
    deliverToReader(gateway, new ShardScan(1, scan));
    IntStream.range(1, PARTITION_COUNT).forEach(partitionReader);
    long lookupCount = reader.getCounter("reader_file_lookups");
    partitionReader.accept(1);
    assertThat(reader.getCounter("reader_file_lookups")).isGreaterThan(lookupCount);
    assertThat(gateway.messages).hasOnlyElementsOfType(ReadReply.class);

    gateway.queuedBytes = 0;
    cluster.runFor(Duration.ofMillis(50));

    assertThat(gateway.messages)
        .filteredOn(ScanReply.class::isInstance)
        .flatMap(reply -> ((ScanReply) reply).rows())
        .map(Row::value)
        .containsExactly(expectedValues.get(createKey(0, 0)), expectedValues.get(createKey(0, 1)));
  }

  /**
   * The reads of one event fill several batches. A scan of the restore may end between two of them,
   * and then evicts its buckets at once, because the memory is above the limit.
   */
  @Test
  void keepsPartitionsOfAdmittedReadsWhileRestoreEvicts() {
    runFullCheckpoint(reader);
    var gateway = new CongestedPeer(/* queuedBytes= */ 0);
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, 0);
    List<ShardRead> reads =
        IntStream.range(0, 40)
            .mapToObj(
                partition -> Collections.nCopies(partition < 4 ? 64 : 1, createKey(partition, 0)))
            .map(keys -> new ShardRead(1, new ReadRequest(1, Priority.NORMAL, selector, keys)))
            .toList();
    reader.restartWithMemoryLimit(LIMIT_BYTES / 4);
    cluster.waitUntil(() -> reader.getHealth().reader().isReaderServing(), Duration.ofSeconds(10));
    SimulatedProcess process = Objects.requireNonNull(reader.getHost().findProcess());

    for (int round = 0; round < 3000 && reader.getMetric("reader_loading") == 1; round++) {
      process.runEvent(
          () -> reads.forEach(read -> process.getEnvironment().deliverMessage(gateway, read)));
      cluster.runFor(Duration.ofNanos(100_000));
    }

    assertThat(gateway.messages)
        .filteredOn(ReadReply.class::isInstance)
        .isNotEmpty()
        .filteredOn(reply -> !((ReadReply) reply).values().getFirst().isPresent())
        .size()
        .as("replies without their record")
        .isZero();
    reader.restartWithMemoryLimit(LIMIT_BYTES);
  }

  /** While some slices have no file, a restart replays the whole log, and not from those files. */
  @Test
  void evictsNothingThatFilesHoldInLaterVersion() {
    ClusterSpec spec = createSpec();
    try (var other =
        SimulatedCluster.startCluster(
            1, spec.withSettings(spec.settings().withReaderMemoryLimit(Long.MAX_VALUE)))) {
      var writer = new ScenarioClient(other);
      IntStream.range(0, 200).forEach(index -> writer.commitRecord(index % 100, 500 + index));
      other.getOperator().sendRequest(reader.getId(), CheckpointRequest::new);
      other.waitUntil(
          () -> other.getFileOracle().getLiveFiles().size() > 5, Duration.ofSeconds(10));
      other.getNodes(Role.READER).forEach(SimulatedNode::kill);
      MessageRule slowReplay = other.holdMessages(StoredEntries.class);
      slowReplay.setDelay(Duration.ofMillis(60).toNanos());
      SimulatedNode restarted = other.getNode(reader.getId());
      restarted.restartWithMemoryLimit(LIMIT_BYTES / 4);
      other.pollUntil("it evicts", () -> restarted.getMetric("reader_evicted_partitions") > 70);
      slowReplay.releaseMessages();
      other.getNodes(Role.READER).getLast().start();

      new ConvergenceCheck(other).waitUntilConverged();
      assertThat(restarted.getCounter("reader_divergences")).isZero();
    }
  }

  /** Only the memory causes checkpoints. */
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
        spec.settings().withCheckpoints(checkpoints).withReaderMemoryLimit(LIMIT_BYTES));
  }

  private static Key createKey(int partition, int row) {
    return Key.of(TABLE, "section-" + partition, "seat-" + row);
  }

  private void measureMemoryRepeatedly() {
    readers.forEach(
        node -> maxUsedBytes = Math.max(maxUsedBytes, node.getMetric("reader_used_bytes")));
    cluster
        .getSimulation()
        .schedule(Duration.ofMillis(50).toNanos(), this::measureMemoryRepeatedly);
  }

  private void deliverToReader(Peer sender, Message message) {
    SimulatedProcess process = Objects.requireNonNull(reader.getHost().findProcess());
    process.runEvent(() -> process.getEnvironment().deliverMessage(sender, message));
  }

  private MessageRule holdFileReads(SimulatedNode node) {
    return cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof ReadFile && sent.senderId().equals(node.getId()));
  }

  /** They all expire at once. */
  private void putHoldsIntoAllPartitions() {
    write(writes ->
        IntStream.range(0, PARTITION_COUNT)
            .forEach(index -> writes.put(createKey(index, ROW_COUNT), new byte[1], HOLD_LIFETIME)));
    waitUntilWritesAreApplied();
    runFullCheckpoint(reader);
    assertThat(reader.getMetric("reader_records")).isEqualTo(PARTITION_COUNT * (ROW_COUNT + 1));
  }

  private void waitUntilHoldsArePurged() {
    for (SimulatedNode node : readers) {
      cluster.pollUntil(
          "the holds are purged", () -> node.getMetric("reader_records") == expectedValues.size());
    }
  }

  private void changeEveryPartition() {
    deleteKeys(IntStream.range(0, PARTITION_COUNT).mapToObj(index -> createKey(index, 1)).toList());
  }

  private void waitUntilWritesAreApplied() {
    for (SimulatedNode node : readers) {
      cluster.pollUntil(
          "the reader has the digest of its records",
          () ->
              cluster
                  .getOperator()
                  .fetchReply(
                      node.getId(),
                      id -> new DigestRequest(id, cluster.getLogOracle().getEndOffset() - 1),
                      DigestReply.class)
                  .filter(reply -> reply.digests().buckets().equals(BucketRange.ALL))
                  .isPresent());
    }
  }

  /** Once the partition is clean and old, reads displace it. */
  private void evictExpiringRecord() {
    runFullCheckpoint(reader);
    cluster.runFor(
        Duration.ofNanos(cluster.getSpec().settings().reader().snapshotRetentionNanos()));
    IntStream.range(1, PARTITION_COUNT).forEach(index -> readValue(createKey(index, 0)));
    assertThat(readers).anyMatch(node -> node.getMetric("reader_expiring_records") == 0);
  }

  private void runFullCheckpoint(SimulatedNode node) {
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(node.getId(), CheckpointRequest::new);
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    cluster.pollUntil(
        "the log is trimmed", () -> replica.getMetric("storage_trim_offset") > offset);
    cluster.runFor(Duration.ofMillis(200));
  }

  private void putValues(List<Key> keys) {
    for (Key key : keys) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      expectedValues.put(key, value);
    }
    write(writes -> keys.forEach(key -> writes.put(key, expectedValues.get(key))));
  }

  private void deleteKeys(List<Key> keys) {
    keys.forEach(expectedValues::remove);
    write(writes -> keys.forEach(writes::delete));
  }

  private void write(Consumer<WriteOperations> writer) {
    cluster.waitForResult(client.commitConditionally(OPTIONS, List.of(), writer));
  }

  private Optional<byte[]> readValue(Key key) {
    return cluster.waitForResult(client.runReadOnly(OPTIONS, view -> view.get(key))).value();
  }

  private long sumCounters(String name) {
    return readers.stream().mapToLong(node -> node.getCounter(name)).sum();
  }

  private static final class CongestedPeer implements Peer {
    final List<Message> messages = new ArrayList<>();
    long queuedBytes;

    CongestedPeer(long queuedBytes) {
      this.queuedBytes = queuedBytes;
    }

    @Override
    public void send(Message message) {
      if (!(message instanceof ColdNotice)) {
        messages.add(message);
      }
    }

    @Override
    public long getQueuedBytes() {
      return queuedBytes;
    }

    @Override
    public void disconnect() {}
  }
}
