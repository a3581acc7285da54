package io.sealstore.transaction.store;

import static io.sealstore.transaction.store.StoreModel.applyWrite;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.format.MutationSink;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordStoreTest {
  private static final Key KEY = Key.of("t", "p");

  private final RecordStore store = new RecordStore(StoreSettings.ofTinySizes(4 << 20));

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void keepsVersionsOfTheLargestKeyAndValue() {
    Key key =
        Key.of(
            "t".repeat(Limits.MAX_TABLE_BYTES),
            new byte[Limits.MAX_PARTITION_KEY_BYTES],
            new byte[Limits.MAX_SORT_KEY_BYTES]);
    byte[] value = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(value);
    applyWrite(store, key, value, 1);
    applyWrite(store, key, null, 2);
    applyWrite(store, key, new byte[0], 3);

    assertThat(store.getValue(key, 1).value()).isEqualTo(value);
    assertThat(store.getValue(key, 2).isPresent()).isFalse();
    assertThat(store.getValue(key, 3).version()).isEqualTo(3);
  }

  @Test
  void keepsTombstoneOfAbsentSystemRecordUntilItsSnapshotIsDiscarded() {
    Key key = Key.ofSystemTable("t", new byte[1], new byte[1]);
    long emptyDigest = store.getDigest();
    applyWrite(store, key, null, 2);
    applyWrite(store, key, null, 4);

    assertThat(store.getDigest()).isEqualTo(emptyDigest);
    assertThat(IntStream.rangeClosed(1, 4)).noneMatch(at -> store.getValue(key, at).isPresent());
    assertThat(compareAbsence(key, /* position= */ 2, /* snapshot= */ 3)).isEmpty();
    assertThat(compareAbsence(key, 3, 4)).containsExactly(VersionedValue.ABSENT);
    var reads = new ReadSet(new long[] {key.getHash()}, List.of());
    assertThat(new ReadSetCheck(3, reads).checkNextPage(store, /* appliedSnapshot= */ 4))
        .isEqualTo(new Outcome(Verdict.CONFLICT, 4, key.getHash()));

    store.discardSnapshotsBelow(4);
    var _ = store.reclaimMemory();

    assertThat(store.findKey(key.getHash())).isNull();
    assertThat(compareAbsence(key, 3, 4)).containsExactly(VersionedValue.OMITTED);
    assertThat(compareAbsence(key, 4, 4)).isEmpty();
  }

  @Test
  void countsFenceButNotPurgeOfExpiredSystemRecordAsWrite() {
    Key fencedKey = Key.ofSystemTable("t", new byte[1], new byte[1]);
    Key purgedKey = Key.ofSystemTable("t", new byte[1], new byte[2]);
    for (Key key : List.of(fencedKey, purgedKey)) {
      StoreModel.applyMutation(store, key, /* valueSize= */ 1, /* expiryMillis= */ 1000, 1);
    }
    store.setLogTime(2, new LogTime(1000, List.of(), List.of()));
    StoreModel.applyMutation(store, fencedKey, MutationSink.DELETE, Mutation.NO_EXPIRY, 3);
    StoreModel.applyMutation(store, purgedKey, MutationSink.EXPIRE, Mutation.NO_EXPIRY, 4);

    assertThat(compareAbsence(fencedKey, /* position= */ 2, /* snapshot= */ 4))
        .containsExactly(VersionedValue.ABSENT);
    assertThat(compareAbsence(purgedKey, 2, 4)).isEmpty();
    assertThat(compareAbsence(purgedKey, 1, 4)).containsExactly(VersionedValue.ABSENT);
    assertThat(store.getExpiringRecordCount()).isZero();
  }

  @Test
  void refusesRefreshOfReadsWhoseValidityHasEnded() {
    ReadSet reads = ReadSet.EMPTY.limitValidUntil(1000);
    store.setLogTime(2, new LogTime(999, List.of(), List.of()));
    assertThat(new ReadSetCheck(1, reads).checkNextPage(store, 2).verdict())
        .isEqualTo(Verdict.COMMITTED);

    store.setLogTime(3, new LogTime(1000, List.of(), List.of()));

    assertThat(new ReadSetCheck(1, reads).checkNextPage(store, 3)).isEqualTo(Outcome.ofExpiry(3));
  }

  @Test
  void discardsOldestSnapshotsWhenHistoryOfLogTimeIsFull() {
    for (long position = 1; position <= 1_200_000; position++) {
      store.setLogTime(position, new LogTime(position, List.of(), List.of()));
    }

    long horizon = store.getHorizon();
    assertThat(horizon).isBetween(150_000L, 300_000L);
    assertThat(store.openView(horizon, Validity.NO_PIN).getReadTime().logTimeMillis())
        .isEqualTo(horizon);
  }

  @Test
  void boundsTombstonesOfAbsentRecordsLikeOldVersions() {
    int limitBytes = 256 << 10;
    store.setUndoLimit(limitBytes);
    long emptyBytes = store.getUsedBytes();
    for (int position = 1; position <= 20_000; position++) {
      byte[] sortKey = ByteBuffer.allocate(200).putInt(position).array();
      applyWrite(store, Key.ofSystemTable("t", new byte[1], sortKey), null, position);
    }

    assertThat(store.getHorizon()).isBetween(20_000L - limitBytes / 200, 19_900L);
    assertThat(store.getUndoBytes()).isLessThanOrEqualTo(limitBytes);
    assertThat(store.getUsedBytes() - emptyBytes).isBetween(0L, limitBytes / 2L);
  }

  private List<VersionedValue> compareAbsence(Key key, long position, long snapshot) {
    var check =
        new ConditionCheck(List.of(Condition.ofAbsenceSince(key, position)), Validity.NO_PIN);
    return requireNonNull(check.compareConditions(store, snapshot, ReadCost.PAGE_STEP_COUNT))
        .stream()
        .map(Mismatch::record)
        .toList();
  }

  @Test
  void scansSmallTableWithoutVisitingOtherPartitions() {
    for (int number = 0; number < 10_000; number++) {
      applyWrite(store, Key.of("large", "p" + number), new byte[1], 1);
    }
    applyWrite(store, KEY, new byte[1], 1);

    List<Key> keys = new ArrayList<>();
    boolean hasMore =
        store
            .openTableCursor(BucketRange.ALL, KEY, 1, new byte[0])
            .visitRecords(
                200,
                (_, bytes, keySize, _, _, _) ->
                    keys.add(Key.wrapEncoded(Arrays.copyOf(bytes, keySize))));

    assertThat(hasMore).isFalse();
    assertThat(keys).containsExactly(KEY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsScanPageAfterManyDeletedRecords(boolean isReverse) {
    int recordCount = 2 * ReadCost.PAGE_STEP_COUNT;
    for (int number = 0; number < recordCount; number++) {
      applyWrite(store, createKey(KEY, number), new byte[1], 1);
    }
    for (int number = 0; number < recordCount; number++) {
      applyWrite(store, createKey(KEY, number), null, 2);
    }

    ScanResult page = store.scanPartition(KEY, SortKeyRange.ALL, isReverse, 2, 10, 1000);

    assertThat(page.rows()).isEmpty();
    assertThat(page.hasMore()).isTrue();
    assertThat(ByteBuffer.wrap(page.lastSortKey()).getInt())
        .isEqualTo(ReadCost.PAGE_STEP_COUNT - (isReverse ? 0 : 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "random"})
  void ordersALargePartitionAndReusesItsMemory(String order) {
    List<Integer> numbers = new ArrayList<>(IntStream.range(0, 30_000).boxed().toList());
    if (order.equals("descending")) {
      Collections.reverse(numbers);
    } else if (order.equals("random")) {
      Collections.shuffle(numbers, new Random(1));
    }
    long firstRoundBytes = 0;
    for (int round = 1; round <= 5; round++) {
      // Each round uses other keys and another size class.
      Key partition = Key.of("t", "p" + round);
      for (int number : numbers) {
        applyWrite(store, createKey(partition, number), new byte[64 - 8 * round], 2L * round);
      }
      List<Row> rows = StoreModel.scanPages(store, partition, 2L * round, 1 << 20);
      assertThat(rows.stream().mapToInt(row -> ByteBuffer.wrap(row.sortKey()).getInt()).toArray())
          .isEqualTo(IntStream.range(0, numbers.size()).toArray());
      for (int number : numbers) {
        applyWrite(store, createKey(partition, number), null, 2L * round + 1);
      }
      store.discardSnapshotsBelow(2L * round + 1);
      reclaimAllMemory();
      firstRoundBytes = round == 1 ? store.getMemoryBytes() : firstRoundBytes;
    }
    assertThat(store.getMemoryBytes()).isLessThan(firstRoundBytes * 11 / 10);
    assertThat(store.getDigest()).isZero();
  }

  @Test
  void countsAndCompactsThePagesThatChangingSizesLeaveSparse() {
    int recordCount = 4000;
    int roundCount = 40;
    for (int round = 1; round <= roundCount; round++) {
      for (int number = 0; number < recordCount; number++) {
        applyWrite(store, createKey(KEY, number), new byte[8 * round], round);
        if (number % 8 == round % 8 && number / 8 % 5 == 0) {
          applyWrite(store, Key.of("t", round + "-" + number), new byte[8 * round], round);
        }
      }
    }
    long digest = store.getDigest();
    long usedBytes = store.getUsedBytes();
    store.discardSnapshotsBelow(roundCount);

    store.reclaimMemory();
    assertThat(store.getUsedBytes()).isGreaterThan(3 * usedBytes);
    reclaimAllMemory();

    assertThat(store.getUsedBytes()).isEqualTo(usedBytes);
    assertThat(store.getMemoryBytes()).isLessThan(usedBytes * 3 / 2);
    var cursor = new VerifyingCursor(store, BucketRange.ALL, ChangeCursor.NO_BASE);
    assertThat(cursor.visitRecords(Integer.MAX_VALUE, (_, _, _, _, _, _) -> true)).isFalse();
    assertThat(cursor.matchesDigest()).isTrue();
    assertThat(store.getDigest()).isEqualTo(digest);
  }

  @Test
  void lowersTheUndoLogToANewLimitInStepsAndNotWithinAWrite() {
    for (int position = 1; position <= 10_000; position++) {
      applyWrite(store, KEY, new byte[200], position);
    }
    store.flushWrites();
    long undoBytes = store.getUndoBytes();

    store.setUndoLimit(10_000);
    applyWrite(store, KEY, new byte[200], 10_001);
    store.flushWrites();
    assertThat(store.getUndoBytes()).isEqualTo(undoBytes);
    reclaimAllMemory();

    assertThat(store.getUndoBytes()).isBetween(9000L, 10_000L);
    assertThat(store.getValue(KEY, 9990).version()).isEqualTo(9990);
  }

  /** 20,000 keys in 20 hash bits give about 190 pairs that only a key comparison separates. */
  @Test
  void separatesKeysWithEqualTags() {
    List<Key> keys =
        IntStream.range(0, 20_000).mapToObj(index -> Key.of("t", "p" + index)).toList();
    for (int index = 0; index < keys.size(); index++) {
      applyWrite(store, keys.get(index), new byte[0], 1 + index);
    }
    for (int index = 0; index < keys.size(); index += 2) {
      applyWrite(store, keys.get(index), null, 30_000);
    }
    store.discardSnapshotsBelow(30_000);
    reclaimAllMemory();
    List<Long> versions = new ArrayList<>();
    RecordCursor cursor = store.openCursor(BucketRange.ALL);
    for (boolean hasMore = true; hasMore; ) {
      hasMore = cursor.visitRecords(7, (_, _, _, _, version, _) -> versions.add(version));
    }

    long[] expected =
        IntStream.range(0, keys.size())
            .mapToLong(index -> index % 2 == 0 ? 0 : 1 + index)
            .toArray();
    assertThat(keys.stream().mapToLong(key -> store.getValue(key, 30_000).version()).toArray())
        .isEqualTo(expected);
    assertThat(versions.stream().sorted().toList())
        .isEqualTo(Arrays.stream(expected).filter(version -> version > 0).boxed().toList());
  }

  @Test
  void digestDependsOnKeyValueAndVersion() {
    assertThat(
            List.of(
                computeDigest(KEY, 1, 1),
                computeDigest(createKey(KEY, 0), 1, 1),
                computeDigest(KEY, 2, 1),
                computeDigest(KEY, 1, 2)))
        .doesNotHaveDuplicates();
  }

  @Test
  void findsKeysAndPartitionsByHash() {
    Key sortedKey = Key.of("t", "sorted", "s");
    applyWrite(store, KEY, new byte[1], 1);
    applyWrite(store, sortedKey, new byte[1], 2);

    assertThat(store.findKey(KEY.getHash())).isEqualTo(KEY);
    assertThat(store.findKey(sortedKey.getHash())).isEqualTo(sortedKey);
    assertThat(store.findKey(sortedKey.getPartitionHash())).isEqualTo(Key.of("t", "sorted"));
    assertThat(store.findKey(Key.of("t", "sorted", "absent").getHash())).isNull();
  }

  @Test
  void rejectsMisuse() {
    applyWrite(store, KEY, new byte[1], 5);
    store.discardSnapshotsBelow(5);

    assertThatThrownBy(() -> store.getValue(KEY, 4)).hasMessage("snapshot=4 is below horizon=5");
    assertThatThrownBy(() -> applyWrite(store, KEY, null, 4))
        .hasMessage("position=4 is below lastPosition=5");
    assertThatThrownBy(() -> applyWrite(store, KEY, new byte[Limits.MAX_VALUE_BYTES + 1], 6))
        .hasMessageContaining("valueSize=1048577");
    assertThat(store.getValue(KEY, 6).version()).isEqualTo(5);
    store.close();
    assertThatThrownBy(() -> store.getValue(KEY, 6)).hasMessageContaining("closed");
  }

  private void reclaimAllMemory() {
    for (int stepCount = 0; store.reclaimMemory(); stepCount++) {
      assertThat(stepCount).isLessThan(100_000);
    }
  }

  private static long computeDigest(Key key, int value, long version) {
    try (var store = new RecordStore(StoreSettings.ofTinySizes(0))) {
      applyWrite(store, key, new byte[] {(byte) value}, version);
      return store.getDigest();
    }
  }

  private static Key createKey(Key partition, int number) {
    return partition.withSortKey(ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
  }
}
