package io.sealstore.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskFile;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.LogMessage;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.file.ShardFileSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restarts of readers from their own files. The oracles check every reply and digest. */
class ShardFilesScenarioTest {
  private static final int RECORD_COUNT = 40;
  private static final Key HOLD = Key.of("holds", "a1");
  private static final String SECRET = "b7f1c09e5a2d4683";

  /** With it, the scan of the records takes about 10 s. */
  private static final Duration SCAN_DELAY = Duration.ofMillis(300);

  @AutoClose
  private final SimulatedCluster cluster = SimulatedCluster.startCluster(1, createSpec());

  private final ScenarioClient client = new ScenarioClient(cluster);
  private final List<SimulatedNode> readers = cluster.getNodes(Role.READER);
  private final SimulatedNode reader = readers.getFirst();

  @BeforeEach
  void putRecords() {
    IntStream.range(0, RECORD_COUNT).forEach(index -> client.commitRecord(index, 100));
    waitForSavepoints();
  }

  @Test
  void restartsFromFilesAfterTrimAndPowerLossOfAllNodes() {
    runCheckpoint();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertRecordsAreReadable();
    assertThat(sumCounters("restore_starts")).isZero();
    assertThat(sumCounters("reader_file_load_failures")).isZero();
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
  void replaysBeforeItLoads() {
    reader.kill();
    IntStream.range(0, RECORD_COUNT).forEach(index -> client.commitRecord(index, 50));
    MessageRule heldEntries = cluster.holdMessages(LogMessage.StoredEntries.class);
    reader.start();
    reader.delayDiskQueue(Disk.Queue.SHARD_SCAN, Duration.ofMillis(20));

    cluster.runFor(Duration.ofSeconds(3));
    assertThat(reader.getMetric("reader_loading")).isOne();
    heldEntries.releaseMessages();

    waitUntilLoaded();
    assertThat(reader.getCounter("reader_file_load_failures")).isZero();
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

  @Test
  void writesNoCheckpointOfPartlyLoadedRecords() {
    restartReadersWithSlowScan();
    runCheckpoint();
    readers.forEach(node -> node.replaceDirectory(new SimulatedDirectory(cluster.getSimulation())));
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
    waitForSavepoints();
    write(writes -> writes.put(HOLD, new byte[2]));
    cluster.runFor(Duration.ofSeconds(2));
    restartReadersWithSlowScan();

    waitUntilLoaded();

    assertThat(readValue(HOLD)).hasValue(new byte[2]);
    assertThat(sumCounters("reader_expired_records")).isZero();
  }

  @Test
  void expiresRecordThatIsNotLoaded() {
    Key lastLoaded =
        IntStream.range(0, 100)
            .mapToObj(index -> Key.of("holds", "a" + index))
            .max(Comparator.comparingInt(key -> BucketRange.getBucket(key.getPartitionHash())))
            .orElseThrow();
    write(writes -> writes.put(lastLoaded, new byte[1], Duration.ofSeconds(1)));
    waitForSavepoints();
    long expiryMillis = reader.getHealth().reader().logTimeMillis() + 1000;
    restartReadersWithSlowScan();

    cluster.runFor(Duration.ofSeconds(2));

    assertThat(reader.getHealth().reader().logTimeMillis()).isGreaterThan(expiryMillis);
    assertThat(readValue(lastLoaded)).isEmpty();
  }

  @Test
  void continuesChangeFeedFromBeforeSavepoint() {
    Position start = write(writes -> writes.put(HOLD, new byte[1]));
    write(writes -> writes.addToCounter(Key.of("stock", "a"), 7, 0));
    waitForSavepoints();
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
  void restoresFromLogIfFileIsDamaged() {
    runCheckpoint();
    for (SimulatedNode node : readers) {
      node.kill();
      node.getDirectory().flipBit(name -> !name.endsWith("manifest"));
      node.start();
    }

    assertRecordsAreReadable();
    assertThat(readers).allMatch(node -> node.getCounter("reader_file_load_failures") == 1);
    waitForSavepoints();
  }

  @Test
  void servesWithoutWorkingDisk() {
    for (SimulatedNode node : readers) {
      node.kill();
      node.setDiskTaskDuration(Duration.ofHours(1));
      node.start();
    }

    assertThat(client.commitRecord(0, 50)).isLessThan(Duration.ofSeconds(4));
    assertRecordsAreReadable();
  }

  @Test
  void givesItsSpaceUpAndCopiesRecordsAgain() {
    reader.getDirectory().limitFreeBytes(1 << 20);
    cluster.pollUntil("the files are deleted", () -> reader.getDirectory().listFiles().isEmpty());
    reader.getDirectory().removeSpaceLimit();
    waitForSavepoints();
    restartReadersWithSlowScan();

    assertRecordsAreReadable();
    assertThat(sumCounters("reader_file_load_failures") + sumCounters("reader_divergences"))
        .isZero();
  }

  @Test
  void erasesDeletedValueOnRequestAndKeepsItsFiles() throws IOException {
    write(writes -> writes.put(HOLD, SECRET.getBytes(ISO_8859_1)));
    waitForSavepoints();
    write(writes -> writes.delete(HOLD));
    assertThat(hasSecret(reader.getDirectory())).isTrue();
    reader.delayDiskQueue(Disk.Queue.SHARD_WRITE, Duration.ofSeconds(1));

    long trimOffset = runCheckpoint();
    cluster.pollUntil(
        "the reader reports the erasure",
        () -> reader.getMetric("reader_erased_offset") >= trimOffset);
    reader.losePower();

    assertThat(hasSecret(reader.getDirectory())).isFalse();
    reader.start();
    waitUntilLoaded();
    assertThat(reader.getCounter("restore_starts")).isZero();
  }

  /** Only a request causes a checkpoint. */
  private static ClusterSpec createSpec() {
    ClusterSpec spec = ClusterSpec.of(1, 1, 1, 0);
    NodeSettings settings = spec.settings().withCheckpoints(CheckpointSettings.DEFAULT);
    var files = new ShardFileSettings(2000, 2000, 200, 500, 1 << 30);
    return spec.withSettings(settings).withShardFiles(files);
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

  /** Overwrites a record until the files of every reader include all earlier commits. */
  private void waitForSavepoints() {
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.pollUntil(
        "every reader has saved offset=" + offset,
        () -> {
          write(writes -> writes.put(Key.of("filler", "a"), new byte[20_000]));
          cluster.runFor(Duration.ofMillis(100));
          return readers.stream()
              .allMatch(node ->
                  node.getMetric("reader_saved_offset")
                      >= cluster.getLogOracle().getEndOffset() - 1);
        });
  }

  private long runCheckpoint() {
    long offset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest(reader.getId(), CheckpointRequest::new);
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    cluster.pollUntil(
        "the log is trimmed", () -> replica.getMetric("storage_trim_offset") > offset);
    cluster.runFor(Duration.ofMillis(200));
    return replica.getMetric("storage_trim_offset");
  }

  private void restartReadersWithSlowScan() {
    readers.forEach(ShardFilesScenarioTest::restartWithSlowScan);
    cluster.waitUntilServing();
    assertThat(readers).allMatch(node -> node.getMetric("reader_loading") == 1);
  }

  private static void restartWithSlowScan(SimulatedNode node) {
    node.losePower();
    node.start();
    node.delayDiskQueue(Disk.Queue.SHARD_SCAN, SCAN_DELAY);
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

  private static boolean hasSecret(SimulatedDirectory directory) throws IOException {
    for (String name : directory.listFiles()) {
      try (DiskFile file = directory.openFile(name)) {
        ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
        file.read(contents, 0);
        if (new String(contents.array(), ISO_8859_1).contains(SECRET)) {
          return true;
        }
      }
    }
    return false;
  }
}
