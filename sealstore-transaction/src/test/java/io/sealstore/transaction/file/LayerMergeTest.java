package io.sealstore.transaction.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.log.client.UploadSource;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.ReplaySnapshot;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.ChangeCursor;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Copies a store into layers while random writes continue, and reads the layers back. */
class LayerMergeTest {
  private static final int PARTITION_COUNT = 12;

  /** They differ within and after the words that a cursor keeps, and only in their size. */
  private static final List<byte[]> LONG_SORT_KEYS =
      Stream.of(
              "01",
              "0100",
              "ff",
              "01".repeat(9),
              "01".repeat(8) + "ff",
              "01".repeat(17),
              "01".repeat(16) + "ff")
          .map(HexFormat.of()::parseHex)
          .toList();

  private final Map<CheckpointFile, byte[]> contentsByFile = new HashMap<>();
  private final List<CheckpointFile> layers = new ArrayList<>();
  private final Map<CheckpointFile, BlockIndex> indexesByFile = new HashMap<>();
  private final Random markRandom = new Random(0);
  private Random random = new Random(0);
  private IntFunction<byte[]> getSortKey = index -> new byte[] {(byte) index};
  private int firstPartition;
  private long position;
  private int clusterVersion = PartitionFilter.FIRST_VERSION;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 100);
  }

  /** The lower limits of memory make the store drop deleted keys. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void yieldsExactlyTheRecordsThatLastCursorVisited(long seed) {
    assertMergesLayers(
        seed, /* maxUndoBytes= */ seed % 2 == 0 ? 1_000_000 : 1500 + 10 * (int) seed);
  }

  private void assertMergesLayers(long seed, int maxUndoBytes) {
    random = new Random(seed);
    int deltaCount = 0;
    try (var store = new RecordStore(StoreSettings.ofTinySizes(maxUndoBytes))) {
      store.trackDeletedKeys();
      long baseSnapshot = ChangeCursor.NO_BASE;
      for (int round = 0; round < 10; round++) {
        writeRecords(store, 1 + random.nextInt(100));
        long startSnapshot = position;
        clusterVersion = PartitionFilter.FIRST_VERSION - (round < seed % 5 ? 1 : 0);
        if (!store.hasDeletedKeys(BucketRange.ALL, baseSnapshot)
            || !tryAddLayer(store, baseSnapshot)) {
          layers.clear();
          startSnapshot = position;
          assertThat(tryAddLayer(store, ChangeCursor.NO_BASE)).isTrue();
        }
        deltaCount += layers.size() > 1 ? 1 : 0;
        baseSnapshot = startSnapshot;
        store.discardDeletedKeys(BucketRange.ALL, baseSnapshot);

        long expectedDigest = Arrays.stream(readIndex(layers.getLast()).bucketDigests()).sum();
        assertThat(computeDigest(HashRange.ofBuckets(BucketRange.ALL))).isEqualTo(expectedDigest);
        assertThat(sumPartitionDigests()).isEqualTo(expectedDigest);
      }
    }
    assertThat(deltaCount).isPositive();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void failsInsteadOfReturningDamagedRecords(long seed) {
    random = new Random(seed);
    try (var store = new RecordStore(StoreSettings.ofTinySizes(4096))) {
      store.trackDeletedKeys();
      writeRecords(store, 20);
      assertThat(tryAddLayer(store, ChangeCursor.NO_BASE)).isTrue();
    }

    assertDetectsDamage(() -> computeDigest(HashRange.ofBuckets(BucketRange.ALL)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mergesPartitionsWithEqualHashesAndLongSortKeys(long seed) {
    assertThat(getPartition(-1)).isNotEqualTo(getPartition(-2));
    assertThat(getPartition(-1).getPartitionHash()).isEqualTo(getPartition(-2).getPartitionHash());
    firstPartition = -4;
    getSortKey = index -> LONG_SORT_KEYS.get(index - 1);

    assertMergesLayers(seed, /* maxUndoBytes= */ 1_000_000);
  }

  @Test
  void readsOnlyBlocksThatHavePartition() {
    int partitionCount = 10_000;
    BlockIndex index = addLayerOfPartitions(partitionCount);

    assertThat(countBlocks(index, 0, partitionCount)).isBetween(partitionCount, partitionCount + 2);
    assertThat(countBlocks(index, partitionCount, 2 * partitionCount)).isLessThan(30);
  }

  /** Versions 4 and 5 decompress the whole range of the index, into the size of its first frame. */
  @Test
  void storesFilterWhereEarlierVersionsSkipIt() {
    BlockIndex index = addLayerOfPartitions(/* partitionCount= */ 1000);
    byte[] frames = readRange(layers.getFirst().getIndexRange());
    var plain = new ByteArray();

    BlockCompression.decompressFrame(frames, 0, frames.length, plain);

    assertThat(index.getFilterBytes()).isPositive();
    assertThat(Arrays.copyOf(plain.bytes, plain.size)).isEqualTo(RecordCodec.encode(index));
  }

  @Test
  void storesNoFilterBelowItsClusterVersion() {
    clusterVersion = PartitionFilter.FIRST_VERSION - 1;

    assertThat(addLayerOfPartitions(/* partitionCount= */ 1000).getFilterBytes()).isZero();
  }

  @Test
  void failsInsteadOfImportingDamagedTables() {
    try (var builder = new FileBuilder(BucketRange.NONE, /* blockBytes= */ 60)) {
      for (ReplaySnapshot tables = createReplayer().takeSnapshot(); tables.hasNextPart(); ) {
        builder.addTablePart(tables.exportNextPart(60));
      }
      builder.addVerdicts(new VerdictPage(1, 2, List.of(), new long[] {3}));
      addLayer(builder, new long[0]);
    }

    assertDetectsDamage(() -> {
      CheckpointFile file = layers.getFirst();
      runScan(
          new TableImport(file, readIndex(file), createReplayer(), _ -> {}),
          (_, _, _, _, _, _, _, _) -> {});
    });
  }

  @Test
  void readsFileThatContinuesInNativeMemory() {
    var part = new ByteArray();
    part.reserveBytes(1 << 20);
    part.size = 1 << 20;
    try (var contents = new FileContents()) {
      for (int index = 0; index < 66; index++) {
        Arrays.fill(part.bytes, (byte) index);
        contents.addBytes(part);
      }

      assertThat(contents.readRange((64L << 20) - 1, 2)).containsExactly(63, 64);
      assertThat(contents.readRange((66L << 20) - 1, 1)).containsExactly(65);
    }
  }

  /** Inverts each byte of the only file in turn, and then replaces each of its ends by zeros. */
  private void assertDetectsDamage(Runnable scan) {
    Runnable reader =
        () -> {
          indexesByFile.clear();
          scan.run();
        };
    reader.run();
    byte[] contents = contentsByFile.get(layers.getFirst());
    for (int offset = 0; offset < contents.length; offset++) {
      contents[offset] = (byte) ~contents[offset];
      assertThatThrownBy(reader::run).isInstanceOf(MalformedDataException.class);
      contents[offset] = (byte) ~contents[offset];
    }
    for (int offset = contents.length - Integer.BYTES; offset >= 0; offset--) {
      Arrays.fill(contents, offset, contents.length, (byte) 0);
      assertThatThrownBy(reader::run).isInstanceOf(MalformedDataException.class);
    }
  }

  /** A block has 100 of them. */
  private BlockIndex addLayerOfPartitions(int partitionCount) {
    var records = new RecordBuffer();
    IntStream.range(0, partitionCount)
        .mapToObj(LayerMergeTest::getPartition)
        .sorted(Comparator.comparing(Key::getPartitionHash, Long::compareUnsigned))
        .forEach(key -> records.applyMutation(++position, key, new byte[64]));
    try (var builder = new FileBuilder(BucketRange.ALL, /* blockBytes= */ 10_000)) {
      builder.addRecords(records);
      addLayer(builder, new long[BucketRange.BUCKET_COUNT]);
    }
    return readIndex(layers.getLast());
  }

  /** Returns the blocks that the lookups of the partitions in a range of indexes read. */
  private static int countBlocks(BlockIndex index, int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex)
        .mapToLong(partition -> getPartition(partition).getPartitionHash())
        .mapToObj(hash -> new HashRange(hash, hash))
        .mapToInt(range -> index.findEndBlock(range) - index.findFirstBlock(range))
        .sum();
  }

  private static Replayer createReplayer() {
    return new Replayer(new ReplayFormat(4, 20, 600, 10, 100, 4), BucketRange.ALL, new Metrics());
  }

  private void writeRecords(RecordStore store, int count) {
    for (int index = 0; index < count; index++) {
      Key partition = getPartition(firstPartition + random.nextInt(PARTITION_COUNT));
      int sortKey = random.nextInt(8);
      Key key = sortKey == 0 ? partition : partition.withSortKey(getSortKey.apply(sortKey));
      byte[] value = new byte[random.nextInt(20)];
      random.nextBytes(value);
      store.applyMutation(++position, key, random.nextInt(3) == 0 ? null : value);
    }
  }

  /** Returns false if the cursor has lost tombstones. */
  private boolean tryAddLayer(RecordStore store, long baseSnapshot) {
    ChangeCursor cursor = store.openChangeCursor(BucketRange.ALL, baseSnapshot);
    try (var builder = new FileBuilder(BucketRange.ALL, /* blockBytes= */ 60)) {
      for (boolean hasMore = true; hasMore; ) {
        writeRecords(store, random.nextInt(5));
        if (markRandom.nextInt(20) == 0) {
          ChangeCursor.addMark(store, position - markRandom.nextInt(2));
        }
        var records = new RecordBuffer();
        hasMore = cursor.visitChanges(1 + random.nextInt(6), 1 + random.nextInt(200), records);
        builder.addRecords(records);
      }
      assertThat(cursor.matchesDigest()).isTrue();
      addLayer(builder, cursor.getBucketDigests());
    }
    return !cursor.lacksTombstones();
  }

  private void addLayer(FileBuilder builder, long[] bucketDigests) {
    UploadSource upload = builder.finishFile(bucketDigests, clusterVersion);
    CheckpointFile file =
        builder.describeFile(new StoredFile(position, 0, upload.sizeBytes(), upload.hash()));
    upload
        .contents()
        .readRange(0, (int) upload.sizeBytes(), bytes -> contentsByFile.put(file, bytes));
    assertThat(FileHash.computeHash(contentsByFile.get(file))).isEqualTo(upload.hash());
    layers.add(file);
  }

  private long sumPartitionDigests() {
    return IntStream.range(firstPartition, firstPartition + PARTITION_COUNT)
        .mapToLong(index -> getPartition(index).getPartitionHash())
        .distinct()
        .map(hash -> computeDigest(new HashRange(hash, hash)))
        .sum();
  }

  private long computeDigest(HashRange range) {
    var digest = new AtomicLong();
    runScan(
        new LayerMerge(layers, this::readIndex, range),
        (version, bytes, prefix, sortKey, sortKeySize, value, valueSize, expiryMillis) ->
            digest.addAndGet(
                RecordStore.computeDigest(
                    MutationSink.copyKey(bytes, prefix, sortKey, sortKeySize),
                    version,
                    Arrays.copyOfRange(bytes, value, value + valueSize),
                    expiryMillis)));
    return digest.get();
  }

  private void runScan(BlockScan scan, MutationSink sink) {
    while (!scan.isFinished()) {
      for (BlockCursor cursor : scan.listCursors()) {
        if (cursor.needsFrames()) {
          cursor.setFrames(readRange(cursor.findNextRange(random.nextInt(400))));
        }
      }
      scan.runStep(1 + random.nextInt(300)).emitRecords(sink);
    }
  }

  private BlockIndex readIndex(CheckpointFile file) {
    return indexesByFile.computeIfAbsent(
        file, _ -> BlockIndex.decodeIndex(file, readRange(file.getIndexRange())));
  }

  private byte[] readRange(FileRange range) {
    CheckpointFile file =
        layers.stream().filter(each -> each.stored().equals(range.file())).findAny().orElseThrow();
    int from = (int) range.position();
    return Arrays.copyOfRange(contentsByFile.get(file), from, from + range.sizeBytes());
  }

  /** The partitions with a negative {@code index} have one hash. */
  private static Key getPartition(int index) {
    if (index >= 0) {
      return Key.of("table", "partition-" + index);
    }
    // With these bytes of its secret at offset 16 of 64, XXH3 ignores the next eight.
    ByteBuffer partitionKey =
        ByteBuffer.allocate(56).putLong(8, 0xCB79E64ECCC0E578L).putLong(16, index);
    return Key.of("table", partitionKey.array(), new byte[0]);
  }
}
