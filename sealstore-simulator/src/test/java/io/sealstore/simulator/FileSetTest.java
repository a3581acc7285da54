package io.sealstore.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sealstore.Key;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.file.FileSet;
import io.sealstore.transaction.file.HashRange;
import io.sealstore.transaction.file.MutationBuffer;
import io.sealstore.transaction.file.RangeReader;
import io.sealstore.transaction.file.SavedShard;
import io.sealstore.transaction.file.Savepoint;
import io.sealstore.transaction.file.ShardFileSettings;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a reader's files with a map, under the faults of a simulated disk. */
class FileSetTest {
  private static final ShardFileSettings SETTINGS = new ShardFileSettings(1, 1, 100, 16, 1000);
  private static final DiskOwner OWNER = new DiskOwner("cluster", "reader");

  private final Map<Key, String> records = new TreeMap<>();
  private final Map<Long, Map<Key, String>> recordsByOffset = new HashMap<>();
  private Simulation simulation = new Simulation(1);
  private SimulatedDirectory directory = new SimulatedDirectory(simulation);
  private FileSet files = createFiles(BucketRange.ALL);
  private long offset;
  private long durableOffset;

  static LongStream listSeeds() {
    return LongStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void holdsLastOrInterruptedSavepointAfterFaults(long seed) throws IOException {
    startWithSeed(seed);
    for (int round = 0; round < 6; round++) {
      switch (simulation.getRandom().nextInt(3)) {
        case 0 -> directory.crashBeforeOperation(simulation.getRandom().nextInt(1, 150), () -> {});
        case 1 -> directory.failNextSync();
        default -> directory.setQuota(simulation.getRandom().nextInt(5000));
      }
      assertThatIOException().isThrownBy(() -> runOperations(Integer.MAX_VALUE));
      directory.cancelSyncFailure();
      directory.removeSpaceLimit();
      // A queued savepoint must not name runs that lack the failed one.
      assertThatIOException().isThrownBy(() -> saveState(/* requestOffset= */ 0));
      if (simulation.drawBoolean(0.7)) {
        directory.losePower();
      }

      files = createFiles(BucketRange.ALL);
      try (SavedShard saved = Objects.requireNonNull(files.openFiles(directory))) {
        long savedOffset = saved.getSavepoint().offset();
        assertThat(savedOffset).isGreaterThanOrEqualTo(durableOffset);
        assertRecords(saved, BucketRange.ALL);
        records.clear();
        records.putAll(getSavedRecords(savedOffset));
      }
      runOperations(10);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void failsInsteadOfReturningDamagedRecords(long seed) throws IOException {
    startWithSeed(seed);
    saveState(/* requestOffset= */ 0);
    mergeRuns();
    switch (simulation.getRandom().nextInt(3)) {
      case 0 -> directory.flipBit(_ -> true);
      case 1 -> directory.truncateFile(_ -> true);
      default -> directory.removeFile(name -> !name.endsWith("manifest"));
    }

    assertThatIOException()
        .isThrownBy(() -> {
          try (SavedShard saved =
              Objects.requireNonNull(createFiles(BucketRange.ALL).openFiles(directory))) {
            var _ = saved.importState(Integer.MAX_VALUE, createReplayer(), _ -> {});
            assertRecords(saved, BucketRange.ALL);
          }
        });
  }

  @Test
  void servesOnlyShardsWithinItsBuckets() throws IOException {
    startWithSeed(1);
    saveState(/* requestOffset= */ 0);
    BucketRange half = BucketRange.ofShard(1, 2);
    files = createFiles(half);
    try (SavedShard saved = Objects.requireNonNull(files.openFiles(directory))) {
      assertRecords(saved, half);
    }
    files.saveState(
        directory, createSavepoint(half, 0), createReplayer().takeSnapshot(), List.of());

    assertThat(createFiles(BucketRange.ALL).openFiles(directory)).isNull();
  }

  @Test
  void refusesFilesOfAnotherCluster() throws IOException {
    startWithSeed(1);
    var other = new FileSet(SETTINGS, new DiskOwner("other", "reader"), BucketRange.ALL, 1);

    assertThatIOException().isThrownBy(() -> other.openFiles(directory));
    other.deleteFiles(directory);
    assertThat(directory.listFiles()).isEmpty();
  }

  @Test
  void boundsRunsAndSpaceUnderOverwrites() throws IOException {
    startWithSeed(1);
    for (int count = 0; count < 300; count++) {
      addRun(/* mutationCount= */ 5);
      saveState(/* requestOffset= */ 0);
      FileSet.Status status = mergeRuns();

      assertThat(status.runCount()).isLessThan(16);
      assertThat(status.sizeBytes()).isLessThan(2 * 150 * 80);
    }
  }

  @Test
  void finishesErasureAfterRestart() throws IOException {
    startWithSeed(1);
    saveState(/* requestOffset= */ ++offset);
    mergeRuns();
    addRun(/* mutationCount= */ 1);
    long requestOffset = ++offset;
    saveState(requestOffset);
    directory.losePower();
    files = createFiles(BucketRange.ALL);
    Objects.requireNonNull(files.openFiles(directory)).close();
    assertThat(files.checkSpace(directory).erasedOffset()).isLessThan(requestOffset);

    FileSet.Status status = mergeRuns();

    assertThat(status.runCount()).isOne();
    assertThat(status.erasedOffset()).isGreaterThanOrEqualTo(requestOffset);
  }

  private void startWithSeed(long seed) throws IOException {
    simulation = new Simulation(seed);
    directory = new SimulatedDirectory(simulation);
    files.startFiles(directory, 0, 0);
    addRun(/* mutationCount= */ 200);
    saveState(/* requestOffset= */ 0);
    runOperations(30);
  }

  private FileSet createFiles(BucketRange buckets) {
    return new FileSet(SETTINGS, OWNER, buckets, simulation.getRandom().nextLong());
  }

  private static Replayer createReplayer() {
    return new Replayer(new ReplayFormat(2, 4, 100, 4, 4, 4), BucketRange.ALL, new Metrics());
  }

  private void runOperations(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      switch (simulation.getRandom().nextInt(6)) {
        case 0 -> saveState(/* requestOffset= */ 0);
        case 1 -> addRun(simulation.getRandom().nextInt(60));
        default -> files.continueMerge(directory);
      }
    }
  }

  private FileSet.Status mergeRuns() throws IOException {
    FileSet.Status status;
    do {
      status = files.continueMerge(directory);
    } while (status.needsMerge());
    return status;
  }

  private void addRun(int mutationCount) throws IOException {
    var buffer = new MutationBuffer();
    for (int index = 0; index < mutationCount; index++) {
      RandomGenerator random = simulation.getRandom();
      // The first partitions span several blocks.
      int partition = random.nextInt(1 + random.nextInt(30));
      Key key = Key.of("seats", "section-" + partition, "x".repeat(random.nextInt(5)));
      String value = "value-" + ++offset;
      if (random.nextInt(4) == 0) {
        buffer.applyMutation(offset, key, null);
        records.remove(key);
      } else {
        buffer.applyMutation(offset, key, value.getBytes(ISO_8859_1));
        records.put(key, offset + ":" + value);
      }
    }
    files.addRun(directory, buffer);
  }

  private void saveState(long requestOffset) throws IOException {
    recordsByOffset.put(++offset, Map.copyOf(records));
    files.saveState(
        directory,
        createSavepoint(BucketRange.ALL, requestOffset),
        createReplayer().takeSnapshot(),
        List.of());
    durableOffset = offset;
  }

  private Savepoint createSavepoint(BucketRange buckets, long requestOffset) {
    return new Savepoint(
        1,
        new LogHistory.Timeline(1, 1, 1),
        offset,
        buckets,
        new long[0],
        0,
        0,
        requestOffset,
        new byte[0]);
  }

  private Map<Key, String> getSavedRecords(long savedOffset) {
    return Objects.requireNonNull(recordsByOffset.get(savedOffset));
  }

  /** Reads the buckets by a scan, and by a lookup of each partition. */
  private void assertRecords(SavedShard saved, BucketRange buckets) throws IOException {
    Map<Key, String> expected = new TreeMap<>(getSavedRecords(saved.getSavepoint().offset()));
    expected
        .keySet()
        .removeIf(key -> !buckets.contains(BucketRange.getBucket(key.getPartitionHash())));
    List<HashRange> partitions =
        IntStream.range(0, 40)
            .mapToLong(index -> Key.of("seats", "section-" + index).getPartitionHash())
            .filter(hash -> buckets.contains(BucketRange.getBucket(hash)))
            .mapToObj(hash -> new HashRange(hash, hash))
            .toList();
    assertThat(readRecords(saved, List.of(HashRange.ofBuckets(buckets)))).isEqualTo(expected);
    assertThat(readRecords(saved, partitions)).isEqualTo(expected);
  }

  private static Map<Key, String> readRecords(SavedShard saved, List<HashRange> ranges)
      throws IOException {
    Map<Key, String> found = new TreeMap<>();
    MutationSink sink =
        (version, bytes, prefixOffset, sortKeyOffset, sortKeySize, valueOffset, valueSize, _) -> {
          Key key = MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
          String value = new String(bytes, valueOffset, valueSize, ISO_8859_1);
          assertThat(found.put(key, version + ":" + value)).isNull();
        };
    RangeReader reader = saved.createReader();
    List<HashRange> finished = new ArrayList<>();
    for (List<HashRange> added = ranges; !finished.equals(ranges); added = List.of()) {
      RangeReader.Chunk chunk = reader.readChunk(added, /* maxBytes= */ 150);
      chunk.emitRecords(sink);
      finished.addAll(chunk.getFinishedRanges());
    }
    return found;
  }
}
