package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.format.MutationSink;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a store that loads its partitions in random order with one that was never restarted. */
class PartialStoreTest {
  private static final int SAVED_OFFSET = 60;
  private static final int LAST_OFFSET = 160;
  private static final int PARTITION_COUNT = 12;

  private record SavedRecord(Key key, byte[] bytes, long version, long expiryMillis) {}

  @AutoClose
  private final RecordStore reference = new RecordStore(StoreSettings.ofTinySizes(4 << 20));

  private final List<SavedRecord> savedRecords = new ArrayList<>();
  private final long[] digests = new long[LAST_OFFSET + 1];
  private SplittableRandom random = new SplittableRandom(0);
  private LogTime time = new LogTime(1L << 40, List.of(), List.of());

  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsResidentPartitionsLikeStoreWithoutRestart(long seed) {
    random = new SplittableRandom(seed);
    StoreSettings settings =
        StoreSettings.ofTinySizes(/* maxUndoBytes= */ 256L << random.nextInt(9));
    try (var store = new RecordStore(settings);
        var partial = new PartialStore(store, store, settings, BucketRange.ALL)) {
      for (int offset = 1; offset <= SAVED_OFFSET; offset++) {
        applyEntry(offset, List.of(reference));
      }
      saveRecords();
      store.setLogTime(Position.getSnapshotAt(SAVED_OFFSET), time);
      store.discardSnapshotsBelow(Position.getSnapshotAt(SAVED_OFFSET));

      int endBucket = 0;
      for (int offset = SAVED_OFFSET + 1; offset <= LAST_OFFSET; offset++) {
        applyEntry(offset, List.of(reference, partial));
        long hash = drawKey().getPartitionHash();
        if (random.nextInt(12) == 0) {
          loadRecords(partial, key -> key.getPartitionHash() == hash);
          partial.finishPartition(hash);
        } else if (random.nextInt(6) == 0) {
          loadRecords(partial, _ -> random.nextBoolean()); // The first chunks of a scan or lookup.
        } else if (random.nextInt(12) == 0) {
          endBucket = random.nextInt(endBucket, BucketRange.BUCKET_COUNT);
          loadRecords(partial, _ -> true);
          partial.finishBuckets(new BucketRange(0, endBucket));
        }
        var _ = store.reclaimMemory();
        comparePartitions(store, partial, offset);
      }
      loadRecords(partial, _ -> true);
      partial.finishBuckets(BucketRange.ALL);

      assertThat(partial.isComplete()).isTrue();
      assertThat(partial.getDeferredBytes()).isZero();
      comparePartitions(store, partial, LAST_OFFSET);
      assertThat(partial.computeLoadedDigest()).isEqualTo(digests[SAVED_OFFSET]);
      for (int offset = SAVED_OFFSET + 1; offset <= LAST_OFFSET; offset++) {
        assertThat(partial.getDigestChange(offset))
            .isEqualTo(digests[offset] - digests[offset - 1]);
      }
      assertThat(Set.copyOf(store.takeDueRecords(time.millis(), Integer.MAX_VALUE)))
          .isEqualTo(Set.copyOf(reference.takeDueRecords(time.millis(), Integer.MAX_VALUE)));
    }
  }

  /** The runs overlap, repeat keys and follow tombstones, so only some records may be appended. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresRunsOfSortKeysInAnyOrder(long seed) {
    random = new SplittableRandom(seed);
    List<Key> partitions = List.of(createKey(1, ""), createKey(2, ""));
    try (var store = new RecordStore(StoreSettings.ofTinySizes(4 << 20))) {
      for (int offset = 1; offset < 30; offset++) {
        long position = Position.pack(offset, 0);
        long snapshot = Position.getSnapshotAt(offset);
        boolean isDelete = random.nextInt(3) == 0;
        var records = new RecordBuffer();
        for (int runCount = 0; runCount < 3; runCount++) {
          Key partition = partitions.get(random.nextInt(partitions.size()));
          int first = random.nextInt(4 * offset);
          int end = first + random.nextInt(40);
          for (int number = first; number < end; number++) {
            Key key = partition.withSortKey(number == 0 ? new byte[0] : new byte[] {(byte) number});
            byte[] value = isDelete ? null : new byte[number % 20];
            reference.applyMutation(position, key, value);
            (isDelete ? store : records).applyMutation(position, key, value);
          }
        }
        records.emitRecords(store.getRestoreSink());

        assertThat(store.getDigest()).isEqualTo(reference.getDigest());
        for (Key partition : partitions) {
          assertThat(listVersions(store, partition, snapshot))
              .isEqualTo(listVersions(reference, partition, snapshot));
        }
      }
    }
  }

  /** Returns each row's sort key, and its version in a scan and in a point read. */
  private static List<String> listVersions(RecordStore store, Key partition, long snapshot) {
    return store
        .scanPartition(partition, SortKeyRange.ALL, false, snapshot, 999, 1 << 20)
        .rows()
        .stream()
        .map(row ->
            Arrays.toString(row.sortKey())
                + row.version()
                + " "
                + store.getValue(partition.withSortKey(row.sortKey()), snapshot).version())
        .toList();
  }

  private void applyEntry(int offset, List<MutationSink> sinks) {
    long firstPosition = Position.pack(offset, 0);
    if (random.nextInt(40) == 0) {
      var reset = new LogTime.Reset(firstPosition, time.millis(), time.millis());
      List<LogTime.Reset> resets = Stream.concat(time.resets().stream(), Stream.of(reset)).toList();
      time = new LogTime(time.millis() / 2, resets, List.of());
    } else {
      time = new LogTime(time.millis() + random.nextInt(10), time.resets(), List.of());
    }
    sinks.forEach(sink -> sink.setLogTime(firstPosition, time));
    for (int index = random.nextInt(4), count = 0; count < index; count++) {
      Key key = drawKey();
      int keySize = key.getEncoded().length;
      int valueSize = random.nextInt(4) == 0 ? MutationSink.DELETE : random.nextInt(40);
      byte[] bytes = Arrays.copyOf(key.getEncoded(), keySize + Math.max(1, valueSize));
      bytes[keySize] = (byte) random.nextInt();
      long expiryMillis =
          valueSize >= 0 && random.nextBoolean()
              ? time.millis() + random.nextInt(1, 200)
              : Mutation.NO_EXPIRY;
      for (MutationSink sink : sinks) {
        sink.applyMutation(
            firstPosition + count,
            bytes,
            0,
            key.getSortKeyOffset(),
            key.getSortKeySize(),
            keySize,
            valueSize,
            expiryMillis);
      }
    }
    digests[offset] = reference.getDigest();
  }

  /** A delete in a system table is a fence, whose effect depends on the stored record. */
  private static Key createKey(int partition, String sortKey) {
    byte[] partitionKey = {(byte) partition};
    byte[] sortKeyBytes = sortKey.getBytes(StandardCharsets.UTF_8);
    return partition % 3 == 0
        ? Key.ofSystemTable("keys", partitionKey, sortKeyBytes)
        : Key.of("seats", partitionKey, sortKeyBytes);
  }

  private Key drawKey() {
    return createKey(random.nextInt(PARTITION_COUNT), "x".repeat(random.nextInt(5)));
  }

  private void saveRecords() {
    RecordVisitor visitor =
        (_, bytes, keySize, valueSize, version, expiryMillis) ->
            savedRecords.add(
                new SavedRecord(
                    Key.wrapEncoded(Arrays.copyOf(bytes, keySize)),
                    Arrays.copyOf(bytes, keySize + valueSize),
                    version,
                    expiryMillis));
    assertThat(reference.openCopyCursor(BucketRange.ALL).visitRecords(Integer.MAX_VALUE, visitor))
        .isFalse();
  }

  /** Loads as a lookup or as a scan does. */
  private void loadRecords(PartialStore partial, Predicate<Key> filter) {
    var scanned = new RecordBuffer();
    boolean isScan = random.nextBoolean();
    MutationSink sink = isScan ? scanned : partial::loadRecord;
    for (SavedRecord record : savedRecords) {
      Key key = record.key();
      int keySize = key.getEncoded().length;
      boolean isLoaded = partial.isBucketLoaded(BucketRange.getBucket(key.getPartitionHash()));
      if (filter.test(key) && !(isScan && isLoaded)) {
        sink.applyMutation(
            record.version(),
            record.bytes(),
            0,
            key.getSortKeyOffset(),
            key.getSortKeySize(),
            keySize,
            record.bytes().length - keySize,
            record.expiryMillis());
      }
    }
    partial.loadRecords(scanned::emitRecords, () -> {});
  }

  private void comparePartitions(RecordStore store, PartialStore partial, int lastOffset) {
    int firstOffset = (int) Position.getOffset(store.getHorizon());
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      Key key = createKey(partition, "");
      if (partial.isResident(key.getPartitionHash())) {
        int offset = random.nextInt(firstOffset, lastOffset + 1);
        long since = Position.getSnapshotAt(random.nextInt(firstOffset, offset + 1));
        long snapshot = Position.getSnapshotAt(offset);
        assertThat(describePartition(store, key, since, snapshot))
            .isEqualTo(describePartition(reference, key, since, snapshot));
      }
    }
  }

  /** Returns the rows at {@code snapshot}, and what has changed after {@code since}. */
  private static List<String> describePartition(
      RecordStore store, Key partition, long since, long snapshot) {
    List<String> lines = new ArrayList<>();
    for (Row row :
        store.scanPartition(partition, SortKeyRange.ALL, false, snapshot, 100, 1 << 20).rows()) {
      lines.add(
          List.of(
                  row.sortKey().length,
                  row.version(),
                  Arrays.toString(row.value()),
                  row.expiryMillis())
              .toString());
    }
    SnapshotView view = store.openView(snapshot, Validity.NO_PIN);
    for (int size = 0; size < 5; size++) {
      KeySlice key =
          new KeySlice()
              .wrapKey(partition.withSortKey("x".repeat(size).getBytes(StandardCharsets.UTF_8)));
      long change = view.findChange(view.findRecord(key), key, since);
      lines.add(
          change == NativeMemory.NULL ? "unchanged" : "version=" + Records.getVersion(change));
    }
    return lines;
  }
}
