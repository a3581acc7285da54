package io.sealstore.transaction.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.MutationSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a store that evicts whatever it may with one that keeps everything. Evictions and loads
 * interleave with the writes, and with the steps of the checkpoints that the loads read.
 */
class EvictionModelTest {
  private static final int LAST_OFFSET = 400;
  private static final int BUCKET = 7;
  private static final BucketRange BUCKETS = new BucketRange(BUCKET, BUCKET + 2);
  private static final long LEAD_MILLIS = 20;
  private static final StoreSettings SETTINGS = StoreSettings.ofTinySizes(4 << 20);

  private static final List<Key> PARTITIONS =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> Key.of("table-" + index % 2, "p" + index))
          .filter(key -> BUCKETS.contains(BucketRange.getBucket(key.getPartitionHash())))
          .limit(40)
          .toList();

  private record FileRecord(long version, byte[] value, long expiryMillis) {}

  @AutoClose private final RecordStore reference = new RecordStore(SETTINGS);
  @AutoClose private final RecordStore store = new RecordStore(SETTINGS);

  /** The digest at each offset, as a reader corrects it. */
  private final long[] digests = new long[LAST_OFFSET + 1];

  private final long[] referenceDigests = new long[LAST_OFFSET + 1];
  private int offset;

  @AutoClose
  private final ColdPartitions partitions =
      new ColdPartitions(
          store,
          SETTINGS,
          position -> {
            int lastOffset = offset;
            return change ->
                IntStream.rangeClosed((int) Position.getOffset(position), lastOffset)
                    .forEach(each -> digests[each] += change);
          });

  private Map<Key, FileRecord> files = new LinkedHashMap<>();
  private Map<Key, FileRecord> nextFiles = new LinkedHashMap<>();
  private long fileSnapshot;
  private long nextFileSnapshot;
  private @Nullable ChangeCursor cursor;
  private SplittableRandom random = new SplittableRandom(0);
  private LogTime time = new LogTime(1L << 40, List.of(), List.of());

  static LongStream listSeeds() {
    return LongStream.range(0, 40);
  }

  @BeforeEach
  void trackDeletedKeys() {
    store.trackDeletedKeys();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersLikeStoreWithoutEviction(long seed) {
    random = new SplittableRandom(seed);
    long maxEvictedCount = 0;
    while (offset < LAST_OFFSET) {
      applyRandomEntry();
      continueCheckpoint();
      long hash = drawKey().getPartitionHash();
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> evictPartitions(/* mayRaiseHorizon= */ random.nextBoolean());
        case 3, 4 -> loadPartition(hash);
        case 5 -> loadRecords(_ -> random.nextBoolean()); // An abandoned load.
        case 6 -> store.discardSnapshotsBelow(Position.getSnapshotAt(random.nextInt(offset)));
        case 7 -> evictPartitions(/* evictsRecentInserts= */ true, /* mayRaiseHorizon= */ false);
        default -> {}
      }
      var _ = store.reclaimMemory();
      maxEvictedCount = Math.max(maxEvictedCount, partitions.getPartitionCount());
      compareResidentPartitions();
      checkDueTime();
    }
    loadAllBuckets();

    assertThat(maxEvictedCount).isPositive();
    assertThat(partitions.getSizeBytes()).isZero();
    compareResidentPartitions();
    assertThat(store.listTableSizes()).isEqualTo(reference.listTableSizes());
    assertThat(store.getExpiringRecordCount()).isEqualTo(reference.getExpiringRecordCount());
    assertThat(digests).isEqualTo(referenceDigests);
    assertThat(Set.copyOf(store.takeDueRecords(time.millis(), Integer.MAX_VALUE)))
        .isEqualTo(Set.copyOf(reference.takeDueRecords(time.millis(), Integer.MAX_VALUE)));
    assertThat(copyAllRecords().matchesDigest()).isTrue();
  }

  @Test
  void freesMemoryButKeepsTotals() {
    putAndCopyAllPartitions();
    long usedBytes = partitions.measureUsedBytes();

    evictPartitions(/* mayRaiseHorizon= */ true);

    assertThat(partitions.getPartitionCount()).isEqualTo(PARTITIONS.size());
    assertThat(partitions.measureUsedBytes()).isLessThan(usedBytes / 4);
    assertThat(store.getDigest()).isEqualTo(reference.getDigest());
    assertThat(store.listTableSizes()).isEqualTo(reference.listTableSizes());
  }

  @Test
  void keepsPartitionsThatSnapshotsNeed() {
    putAndCopyAllPartitions();

    evictPartitions(/* mayRaiseHorizon= */ false);

    assertThat(partitions.getPartitionCount()).isZero();
  }

  @Test
  void evictsRecentInsertsWithoutHidingThemFromRefresh() {
    putAndCopyAllPartitions();
    long snapshot = fileSnapshot;
    Key insertedKey = PARTITIONS.getFirst().withSortKey(new byte[1]);
    Key overwrittenKey = PARTITIONS.getLast();
    applyWrite(Position.pack(++offset, 0), insertedKey, /* valueSize= */ 1, Mutation.NO_EXPIRY);
    applyWrite(Position.pack(offset, 1), overwrittenKey, /* valueSize= */ 1, Mutation.NO_EXPIRY);
    fileSnapshot = Position.getSnapshotAt(offset);

    evictPartitions(/* evictsRecentInserts= */ true, /* mayRaiseHorizon= */ false);

    assertThat(store.getHorizon()).isZero();
    assertThat(partitions.getPartitionCount()).isEqualTo(PARTITIONS.size() - 1);
    assertThat(partitions.isResident(overwrittenKey.getPartitionHash())).isTrue();
    var range = new RangeRead(insertedKey.getPartitionHash(), SortKeyRange.ALL);
    assertThat(isUnchanged(snapshot, new long[] {insertedKey.getHash()}, List.of())).isFalse();
    assertThat(isUnchanged(snapshot, new long[0], List.of(range))).isFalse();
    assertThat(isUnchanged(snapshot, new long[] {PARTITIONS.get(1).getHash()}, List.of())).isTrue();
    assertThat(isUnchanged(fileSnapshot, new long[] {insertedKey.getHash()}, List.of(range)))
        .isTrue();
  }

  /** A load would return the deleted record, which the files still have. */
  @Test
  void keepsPartitionWhoseTombstoneIsFreed() {
    Key deletedKey = PARTITIONS.getFirst().withSortKey(new byte[1]);
    applyWrite(Position.pack(++offset, 0), deletedKey, /* valueSize= */ 1, Mutation.NO_EXPIRY);
    putAndCopyAllPartitions();
    applyWrite(Position.pack(++offset, 0), deletedKey, MutationSink.DELETE, Mutation.NO_EXPIRY);
    store.discardSnapshotsBelow(Position.getSnapshotAt(offset));
    while (store.reclaimMemory()) {}
    assertThat(store.getIndex().findRecord(new KeySlice().wrapKey(deletedKey))).isZero();

    evictPartitions(/* mayRaiseHorizon= */ true);

    assertThat(partitions.isResident(deletedKey.getPartitionHash())).isTrue();
    assertThat(partitions.getPartitionCount()).isEqualTo(PARTITIONS.size() - 1);
  }

  @Test
  void rejectsFullCopyThatLacksEvictedRecords() {
    putAndCopyAllPartitions();
    evictPartitions(/* mayRaiseHorizon= */ true);

    assertThat(copyAllRecords().matchesDigest()).isFalse();
  }

  @Test
  void detectsDamagedRecordBeforeItsEviction() {
    putAndCopyAllPartitions();
    long record = store.getIndex().findRecord(new KeySlice().wrapKey(PARTITIONS.getFirst()));
    NativeMemory.setInt(Records.getValueAddress(record), -1);

    assertThatThrownBy(() -> evictPartitions(/* mayRaiseHorizon= */ true))
        .isInstanceOf(CorruptRecordException.class);
  }

  @Test
  void rejectsLoadWithoutRecords() {
    putAndCopyAllPartitions();
    evictPartitions(/* mayRaiseHorizon= */ true);

    assertThatThrownBy(() -> loadPartition(PARTITIONS.getFirst().getPartitionHash()))
        .hasMessageContaining("the files have no record");
    assertThat(partitions.isResident(PARTITIONS.getFirst().getPartitionHash())).isFalse();
  }

  @Test
  void rejectsLoadOfOtherValue() {
    putAndCopyAllPartitions();
    evictPartitions(/* mayRaiseHorizon= */ true);
    Key key = PARTITIONS.getFirst();
    files.put(key, new FileRecord(Position.pack(offset, 0), new byte[1], Mutation.NO_EXPIRY));

    assertThatThrownBy(() -> loadPartition(key.getPartitionHash()))
        .hasMessageContaining("differ from the evicted ones");
    assertThat(partitions.isResident(key.getPartitionHash())).isFalse();
  }

  @Test
  void rejectsLoadOfLaterVersion() {
    putAndCopyAllPartitions();
    evictPartitions(/* mayRaiseHorizon= */ true);
    files.put(
        PARTITIONS.getFirst(),
        new FileRecord(Position.pack(offset + 1, 0), new byte[1], Mutation.NO_EXPIRY));

    assertThatThrownBy(
            () -> {
              loadRecords(_ -> true);
              store.flushWrites();
            })
        .hasMessageContaining("is above horizon");
  }

  @Test
  void rejectsScanThatLacksRecords() {
    putAndCopyAllPartitions();
    evictPartitions(/* mayRaiseHorizon= */ true);

    assertThatThrownBy(
            () -> {
              loadAllBuckets();
              store.flushWrites();
            })
        .hasMessageContaining("differ from the evicted ones");
  }

  @Test
  void discardsSnapshotsOfRecordThatNewerFilesLack() {
    putAndCopyAllPartitions();
    evictPartitions(/* mayRaiseHorizon= */ true);
    Key key = PARTITIONS.getFirst();
    long position = Position.pack(++offset, 0);
    applyWrite(position, key, /* valueSize= */ 1, Mutation.NO_EXPIRY);
    assertThat(partitions.isResident(key.getPartitionHash())).isFalse();
    assertThat(store.getHorizon()).isLessThan(position);

    partitions.discardReplacedRecords(
        BucketRange.getBucket(key.getPartitionHash()), Position.getSnapshotAt(offset));

    assertThat(store.getHorizon()).isGreaterThanOrEqualTo(position);
  }

  @Test
  void lacksDeletedKeysBelowDiscardedSnapshot() {
    putAndCopyAllPartitions();
    store.discardDeletedKeys(BUCKETS, fileSnapshot);

    assertThat(store.hasDeletedKeys(BUCKETS, fileSnapshot)).isTrue();
    assertThat(store.hasDeletedKeys(BUCKETS, fileSnapshot - 1)).isFalse();
  }

  @Test
  void findsEachOfManyEvictedHashes() {
    try (var pool = new PagePool(SETTINGS)) {
      var evicted = new EvictedBucket(new SlabAllocator(pool), BUCKET);
      Set<Long> expected = new HashSet<>();
      long firstHash = BucketRange.getFirstHash(BUCKET);
      long endHash = BucketRange.getFirstHash(BUCKET + 1);
      long[] candidates =
          LongStream.concat(
                  LongStream.of(firstHash, firstHash + 1, endHash - 1),
                  random.longs(3000, firstHash, endHash))
              .sorted()
              .toArray();
      for (int round = 0; round < 20; round++) {
        var added = new LongList();
        Arrays.stream(candidates)
            .filter(hash -> random.nextInt(4) == 0 && expected.add(hash))
            .forEach(hash -> added.add(EvictedBucket.encodeEntry(hash, /* digest= */ 31 * hash)));
        evicted.addEntries(added);
        Arrays.stream(candidates)
            .filter(hash -> random.nextInt(4) == 0 && expected.remove(hash))
            .forEach(hash -> evicted.removePartition(hash, /* digest= */ 31 * hash));

        assertThat(Arrays.stream(candidates).filter(evicted::containsHash).toArray())
            .isEqualTo(Arrays.stream(candidates).filter(expected::contains).toArray());
      }
    }
  }

  private void putAndCopyAllPartitions() {
    offset++;
    for (Key key : PARTITIONS) {
      applyWrite(Position.pack(offset, 0), key, /* valueSize= */ 400, Mutation.NO_EXPIRY);
    }
    fileSnapshot = Position.getSnapshotAt(offset);
  }

  private boolean isUnchanged(long snapshot, long[] keyHashes, List<RangeRead> ranges) {
    Outcome outcome =
        new ReadSetCheck(snapshot, new ReadSet(keyHashes, ranges))
            .checkNextPage(store, Position.getSnapshotAt(offset));
    return outcome != null && outcome.verdict() == Verdict.COMMITTED;
  }

  private ChangeCursor copyAllRecords() {
    ChangeCursor copy = store.openChangeCursor(BUCKETS, ChangeCursor.NO_BASE);
    assertThat(copy.visitChanges(Integer.MAX_VALUE, Integer.MAX_VALUE, this::addToNextFiles))
        .isFalse();
    return copy;
  }

  private void applyRandomEntry() {
    offset++;
    long firstPosition = Position.pack(offset, 0);
    if (random.nextInt(100) == 0) {
      var reset = new LogTime.Reset(firstPosition, time.millis(), time.millis() + 300);
      List<LogTime.Reset> resets = Stream.concat(time.resets().stream(), Stream.of(reset)).toList();
      time = new LogTime(time.millis() - 1000, resets, List.of());
    } else {
      time = new LogTime(time.millis() + random.nextInt(10), time.resets(), List.of());
    }
    reference.setLogTime(firstPosition, time);
    partitions.setLogTime(firstPosition, time);
    for (int index = random.nextInt(3); index > 0; index--) {
      int valueSize = random.nextInt(3) == 0 ? MutationSink.DELETE : random.nextInt(40);
      long expiryMillis =
          valueSize >= 0 && random.nextInt(8) == 0
              ? time.millis() + random.nextInt(1, 600)
              : Mutation.NO_EXPIRY;
      applyWrite(firstPosition + 2 - index, drawKey(), valueSize, expiryMillis);
    }
    digests[offset] = store.getDigest();
    referenceDigests[offset] = reference.getDigest();
  }

  private void applyWrite(long position, Key key, int valueSize, long expiryMillis) {
    byte[] value = new byte[Math.max(0, valueSize)];
    random.nextBytes(value);
    for (MutationSink sink : List.of(reference, partitions)) {
      emitRecord(sink, key, new FileRecord(position, value, expiryMillis), valueSize);
    }
  }

  private static void emitRecord(MutationSink sink, Key key, FileRecord record, int valueSize) {
    int keySize = key.getEncoded().length;
    byte[] bytes = Arrays.copyOf(key.getEncoded(), keySize + record.value().length);
    System.arraycopy(record.value(), 0, bytes, keySize, record.value().length);
    sink.applyMutation(
        record.version(),
        bytes,
        0,
        key.getSortKeyOffset(),
        key.getSortKeySize(),
        keySize,
        valueSize,
        record.expiryMillis());
  }

  private Key drawKey() {
    return PARTITIONS
        .get(random.nextInt(PARTITIONS.size()))
        .withSortKey("x".repeat(random.nextInt(9)).getBytes(UTF_8));
  }

  /** A checkpoint starts after the deferred writes so far, and copies only what has changed. */
  private void continueCheckpoint() {
    if (offset % 40 == 0) {
      ChangeCursor.addMark(store, Position.getSnapshotAt(offset));
    }
    if (cursor == null) {
      if (random.nextInt(8) == 0) {
        loadDeferredWrites();
        nextFiles = new LinkedHashMap<>(files);
        nextFileSnapshot = Position.getSnapshotAt(offset);
        cursor = store.openChangeCursor(BUCKETS, fileSnapshot);
      }
    } else if (!cursor.visitChanges(random.nextInt(1, 30), 1 << 20, this::addToNextFiles)) {
      assertThat(cursor.matchesDigest()).isTrue();
      assertThat(Arrays.stream(cursor.getBucketDigests()).sum())
          .isEqualTo(nextFiles.entrySet().stream().mapToLong(EvictionModelTest::hashRecord).sum());
      files = nextFiles;
      fileSnapshot = nextFileSnapshot;
      store.discardDeletedKeys(BUCKETS, fileSnapshot);
      cursor = null;
    }
  }

  private static long hashRecord(Map.Entry<Key, FileRecord> entry) {
    FileRecord record = entry.getValue();
    return RecordStore.computeDigest(
        entry.getKey(), record.version(), record.value(), record.expiryMillis());
  }

  private void addToNextFiles(
      long version,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    Key key = MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
    if (valueSize < 0) {
      nextFiles.remove(key);
    } else {
      byte[] value = Arrays.copyOfRange(bytes, valueOffset, valueOffset + valueSize);
      nextFiles.put(key, new FileRecord(version, value, expiryMillis));
    }
  }

  private void evictPartitions(boolean mayRaiseHorizon) {
    evictPartitions(/* evictsRecentInserts= */ mayRaiseHorizon, mayRaiseHorizon);
  }

  private void evictPartitions(boolean evictsRecentInserts, boolean mayRaiseHorizon) {
    long maxDueBytes = random.nextInt(3) * 200L;
    var rule =
        new EvictionRule(
            fileSnapshot,
            /* idleSnapshot= */ Long.MAX_VALUE,
            evictsRecentInserts,
            mayRaiseHorizon,
            LEAD_MILLIS,
            maxDueBytes,
            1 << 20,
            _ -> false);
    for (int bucket = BUCKETS.from(); bucket < BUCKETS.to(); bucket++) {
      for (EvictionSweep sweep = partitions.openSweep(bucket); !sweep.isFinished(); ) {
        var _ = sweep.evictPartitions(rule, random.nextInt(1, 50));
      }
    }
  }

  private void loadRecords(Predicate<Key> filter) {
    loadRecords(filter, partitions::loadRecord);
  }

  private void loadRecords(Predicate<Key> filter, MutationSink sink) {
    files.forEach((key, record) -> {
      if (filter.test(key)) {
        emitRecord(sink, key, record, record.value().length);
      }
    });
  }

  private void loadPartition(long hash) {
    if (!partitions.isResident(hash)) {
      PartitionLoad load = partitions.startLoad(hash);
      loadRecords(key -> key.getPartitionHash() == hash, load::loadRecord);
      load.finishLoad();
    }
  }

  private void loadDeferredWrites() {
    List<Long> hashes = new ArrayList<>();
    IntStream.range(BUCKETS.from(), BUCKETS.to())
        .forEach(bucket -> partitions.visitDeferredHashes(bucket, hashes::add));
    hashes.forEach(this::loadPartition);
    assertThat(partitions.findFirstDeferredPosition(BUCKETS)).isEqualTo(ColdPartitions.NO_POSITION);
  }

  private void loadAllBuckets() {
    loadRecords(_ -> true);
    IntStream.range(BUCKETS.from(), BUCKETS.to()).forEach(partitions::finishBucket);
  }

  /** No record of an evicted partition is absent before the due time. */
  private void checkDueTime() {
    long dueMillis = partitions.findDueMillis();
    RecordVisitor visitor =
        (_, bytes, keySize, _, version, expiryMillis) -> {
          Key key = Key.wrapEncoded(Arrays.copyOf(bytes, keySize));
          if (expiryMillis != Mutation.NO_EXPIRY
              && !partitions.isResident(key.getPartitionHash())) {
            boolean isExpired = time.isExpired(version, expiryMillis, () -> key);
            assertThat(dueMillis).isLessThanOrEqualTo(isExpired ? time.millis() : expiryMillis);
          }
          return true;
        };
    assertThat(reference.openCopyCursor(BUCKETS).visitRecords(Integer.MAX_VALUE, visitor))
        .isFalse();
  }

  private void compareResidentPartitions() {
    int firstOffset = (int) Position.getOffset(store.getHorizon());
    for (Key partition : PARTITIONS) {
      if (partitions.isResident(partition.getPartitionHash())) {
        long snapshot = Position.getSnapshotAt(random.nextInt(firstOffset, offset + 1));
        assertThat(describeRows(store, partition, snapshot))
            .isEqualTo(describeRows(reference, partition, snapshot));
      }
    }
  }

  private static List<String> describeRows(RecordStore source, Key partition, long snapshot) {
    return source
        .scanPartition(partition, SortKeyRange.ALL, /* isReverse= */ false, snapshot, 100, 1 << 20)
        .rows()
        .stream()
        .map(row ->
            row.sortKey().length
                + " "
                + row.version()
                + Arrays.toString(row.value())
                + row.expiryMillis())
        .toList();
  }
}
