package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.StoreModel.formatValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Compares a store of tiny sizes with {@link StoreModel}. The repetition number is the seed. */
class RecordStoreModelTest {
  private static final int SEED_COUNT = 20;
  private static final byte[] SORT_KEY_ALPHABET = {0, 1, 127, -128, -1};

  private final StoreModel model = new StoreModel();
  private final List<Consumer<RecordStore>> writeLog = new ArrayList<>();
  private final Map<Long, List<Key>> keysByPosition = new TreeMap<>();
  private SplittableRandom random;
  private RecordStore store;
  private int partitionCount;
  private int deletePercent = 20;
  private long position = 1;

  @BeforeEach
  void selectSeed(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    partitionCount = 1 << random.nextInt(10);
  }

  @AfterEach
  void closeStore() {
    StoreInvariants.checkStore(store);
    store.close();
  }

  @RepeatedTest(SEED_COUNT)
  void readsAndScansMatchAtEveryReadableSnapshot() {
    store = new RecordStore(StoreSettings.ofTinySizes(256L << random.nextInt(9)));
    for (int round = 0; round < 600; round++) {
      if (round % 100 == 0) {
        deletePercent = round % 200 == 0 ? 10 : 90;
      }
      writeRandomly(random.nextInt(20));
      if (random.nextInt(50) == 0) {
        store.discardSnapshotsBelow(random.nextLong(position + 1));
      }
      if (random.nextInt(5) == 0) {
        store.reclaimMemory();
      }
      long snapshot = random.nextLong(store.getHorizon(), position + 1);
      for (int count = 0; count < 10; count++) {
        Key key = createKey();
        VersionedValue actual = store.getValue(key, snapshot);
        VersionedValue expected = model.getValue(key, snapshot);
        assertThat(actual.version()).isEqualTo(expected.version());
        assertThat(actual.value()).isEqualTo(expected.value());
      }
      checkScan(snapshot);
      checkReadSet(snapshot);
      if (round % 50 == 0) {
        StoreInvariants.checkStore(store);
      }
    }
    assertThat(store.getHorizon()).isPositive();
    assertThat(store.getRecordCount()).isEqualTo(model.formatRecords(position).size());
  }

  @RepeatedTest(SEED_COUNT)
  void fuzzyCopyAndLogReplayReproduceTheStore() {
    store = new RecordStore(StoreSettings.ofTinySizes(1024));
    writeRandomly(1500);
    writeLog.clear();
    try (var copy = new RecordStore(StoreSettings.ofTinySizes(1024))) {
      List<Integer> buckets = new ArrayList<>();
      RecordVisitor copier =
          (bucket, bytes, keySize, valueSize, version, expiryMillis) -> {
            buckets.add(bucket);
            int prefixSize = Key.readPrefixSize(bytes, 0);
            copy.restoreRecord(
                bytes.clone(),
                0,
                prefixSize,
                keySize - prefixSize,
                keySize,
                valueSize,
                version,
                expiryMillis);
            return random.nextInt(10) > 0;
          };
      for (int shard = 0; shard < 3; shard++) {
        RecordCursor cursor = store.openCursor(BucketRange.ofShard(shard, 3));
        while (cursor.visitRecords(1 + random.nextInt(20), copier)) {
          writeRandomly(random.nextInt(10));
        }
      }
      long manifestPosition = position;
      copy.discardSnapshotsBelow(manifestPosition);
      writeRandomly(3);
      writeLog.forEach(write -> write.accept(copy));

      assertThat(buckets).isSorted();
      assertThat(copy.getDigest()).isEqualTo(store.getDigest());
      assertThat(copy.getDataBytes()).isEqualTo(store.getDataBytes());
      Map<Key, String> records = new TreeMap<>();
      copy.openCursor(BucketRange.ALL).visitRecords(Integer.MAX_VALUE, collectInto(records));
      assertThat(records).isEqualTo(model.formatRecords(position));
    }
  }

  @RepeatedTest(SEED_COUNT)
  void verifyingCursorMatchesDigestDespiteWrites() {
    store = new RecordStore(StoreSettings.ofTinySizes(1024));
    writeRandomly(1500);
    var cursor = new VerifyingCursor(store, BucketRange.ALL, ChangeCursor.NO_BASE);
    assertThat(cursor.matchesDigest()).isFalse();

    while (cursor.visitRecords(
        1 + random.nextInt(20), (_, _, _, _, _, _) -> random.nextInt(10) > 0)) {
      writeRandomly(random.nextInt(30));
    }
    writeRandomly(30);

    assertThat(cursor.matchesDigest()).isTrue();
  }

  @RepeatedTest(SEED_COUNT)
  void tableCursorResumesOnAnotherReplicaAtItsSnapshot() {
    store = new RecordStore(StoreSettings.ofTinySizes(16 << 20));
    writeRandomly(1500);
    long snapshot = position;
    Map<Key, String> expected = model.formatRecords(snapshot);
    expected.keySet().removeIf(key -> !key.getTable().equals("a"));
    Map<Key, String> records = new TreeMap<>();
    try (var replica = new RecordStore(new StoreSettings(8192, 5, 128, 16 << 20))) {
      byte[] token = {};
      do {
        position++;
        writeRandomly(random.nextInt(10));
        writeLog.forEach(write -> write.accept(replica));
        writeLog.clear();
        RecordCursor cursor =
            (random.nextBoolean() ? store : replica)
                .openTableCursor(BucketRange.ALL, Key.of("a", ""), snapshot, token);
        cursor.visitRecords(1 + random.nextInt(40), collectInto(records));
        token = cursor.getResumeToken();
      } while (token.length > 0);
    }
    assertThat(records).isNotEmpty().isEqualTo(expected);
  }

  private static RecordVisitor collectInto(Map<Key, String> records) {
    return (bucket, bytes, keySize, valueSize, version, _) -> {
      Key key = Key.wrapEncoded(Arrays.copyOf(bytes, keySize));
      byte[] value = Arrays.copyOfRange(bytes, keySize, keySize + valueSize);
      assertThat(bucket).isEqualTo(BucketRange.getBucket(key.getPartitionHash()));
      assertThat(records.put(key, formatValue(version, value))).isNull();
      return true;
    };
  }

  private void checkScan(long snapshot) {
    Key partition = createKey();
    var range = new SortKeyRange(createSortKey(), createSortKey());
    boolean isReverse = random.nextBoolean();
    int limit = 1 << random.nextInt(10);
    List<Row> rows = model.scanRows(partition, range, snapshot);
    List<String> expected =
        (isReverse ? rows.reversed() : rows)
            .stream().limit(limit).map(StoreModel::formatRow).toList();

    ScanResult result =
        store.scanPartition(partition, range, isReverse, snapshot, limit, Integer.MAX_VALUE);

    assertThat(result.rows().stream().map(StoreModel::formatRow).toList()).isEqualTo(expected);
    assertThat(result.hasMore()).isEqualTo(rows.size() > limit);
  }

  /** A key that was inserted and deleted again may count as changed, but an unwritten one not. */
  private void checkReadSet(long snapshot) {
    Key key = createKey();
    Key partition = createKey();
    var range = new SortKeyRange(createSortKey(), createSortKey());
    var reads =
        new ReadSet(
            new long[] {key.getHash()},
            List.of(new RangeRead(partition.getPartitionHash(), range)));
    LongFunction<List<String>> getResults =
        at ->
            Stream.concat(
                    Stream.of(String.valueOf(model.getValue(key, at).version())),
                    model.scanRows(partition, range, at).stream().map(StoreModel::formatRow))
                .toList();

    Outcome outcome = new ReadSetCheck(snapshot, reads).checkNextPage(store, position);

    if (outcome.verdict() == Verdict.COMMITTED) {
      assertThat(getResults.apply(position)).isEqualTo(getResults.apply(snapshot));
    } else {
      assertThat(outcome.position()).isGreaterThan(snapshot);
      assertThat(keysByPosition.get(outcome.position()))
          .anyMatch(written ->
              written.equals(key)
                  || (written.getPartitionHash() == partition.getPartitionHash()
                      && range.contains(
                          written.getEncoded(),
                          written.getSortKeyOffset(),
                          written.getSortKeySize())));
    }
  }

  private void writeRandomly(int writeCount) {
    for (int count = 0; count < writeCount; count++) {
      position += random.nextInt(2);
      long writePosition = position;
      Key key = createKey();
      byte[] value = random.nextInt(100) < deletePercent ? null : createValue();
      model.addWrite(key, value, writePosition);
      keysByPosition.computeIfAbsent(writePosition, _ -> new ArrayList<>()).add(key);
      writeLog.add(target -> StoreModel.applyWrite(target, key, value, writePosition));
      writeLog.getLast().accept(store);
    }
  }

  private Key createKey() {
    String table = random.nextInt(4) == 0 ? "bb" : "a";
    return Key.of(table, "p" + random.nextInt(partitionCount)).withSortKey(createSortKey());
  }

  /** Returns empty, short and multi-word keys, some of which are prefixes of others. */
  private byte[] createSortKey() {
    int suffixSize = random.nextInt(4);
    byte[] sortKey = new byte[suffixSize + (random.nextInt(3) == 0 ? 7 : 0)];
    for (int index = sortKey.length - suffixSize; index < sortKey.length; index++) {
      sortKey[index] = SORT_KEY_ALPHABET[random.nextInt(SORT_KEY_ALPHABET.length)];
    }
    return sortKey;
  }

  private byte[] createValue() {
    byte[] value = new byte[random.nextInt(random.nextInt(20) == 0 ? 1500 : 24)];
    random.nextBytes(value);
    return value;
  }
}
