package io.sealstore.transaction.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.store.ExpiryModel.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Compares a store with {@link ExpiryModel} under random writes, stamps, pins, purges and resets of
 * log time. Each event has an even position, and its snapshot follows. The repetition number is the
 * seed.
 */
class ExpiryModelTest {
  private static final int SORT_KEY_COUNT = 10;
  private static final List<Key> KEYS =
      IntStream.range(0, 3 * SORT_KEY_COUNT)
          .mapToObj(index ->
              Key.of("hold", "p" + index / SORT_KEY_COUNT, "s".repeat(index % SORT_KEY_COUNT)))
          .toList();

  private record KeyRange(Key partition, SortKeyRange range, List<Key> keys) {
    RangeRead toRead() {
      return new RangeRead(partition.getPartitionHash(), range);
    }
  }

  @AutoClose
  private final RecordStore store =
      new RecordStore(StoreSettings.ofTinySizes(/* maxUndoBytes= */ 2048));

  private final ExpiryModel model = new ExpiryModel();
  private final List<Pin> pins = new ArrayList<>();
  private final List<LogTime.Reset> resets = new ArrayList<>();
  private final Map<Key, VersionedValue> storedRecords = new HashMap<>();
  private final Map<Long, Set<Key>> storedKeysBySnapshot = new HashMap<>();
  private SplittableRandom random;
  private long timeMillis = 1_000_000;
  private long position;

  @RepeatedTest(30)
  void answersAsIfRecordsWereDeletedAtTheirExpiry(RepetitionInfo repetition) {
    random = new SplittableRandom(repetition.getCurrentRepetition());
    for (int round = 0; round < 2000; round++) {
      applyEvent();
      if (random.nextInt(100) == 0) {
        store.discardSnapshotsBelow(drawPosition(position));
        store.reclaimMemory();
        checkCheckpoint();
        StoreInvariants.checkStore(store);
      }
      long snapshot = drawPosition(position + 1) | 1;
      long pinId = random.nextInt(3);
      checkRead(snapshot, pinId);
      checkScan(snapshot, pinId);
      checkTableScan(snapshot);
      checkConditions(snapshot, pinId);
      checkRefresh(snapshot);
    }
    assertThat(resets).isNotEmpty();
  }

  private void applyEvent() {
    position += 2;
    Key key = drawKey();
    long pinId = 1L + random.nextInt(2);
    int choice = random.nextInt(100);
    if (choice < 30) {
      timeMillis += random.nextInt(300);
      List.copyOf(pins).stream()
          .filter(pin -> pin.getEndMillis() <= timeMillis)
          .forEach(pin -> endPin(pin.id()));
    } else if (choice < 31) {
      resets.add(new LogTime.Reset(position, timeMillis, timeMillis));
      timeMillis -= random.nextInt(3000);
      List.copyOf(pins).forEach(pin -> endPin(pin.id()));
      model.expireRecords(resets.getLast().previousMillis(), position);
    } else if (choice < 40 && !model.pinsById.containsKey(pinId)) {
      startPin(pinId, key, drawRange());
    }
    publishTime();
    if (choice >= 70) {
      putRecord(
          key,
          random.nextInt(5) == 0 ? Mutation.NO_EXPIRY : timeMillis + random.nextInt(-3, 20) * 100L);
    } else if (choice >= 62) {
      model.deleteRecord(key, position);
      removeRecord(key, MutationSink.DELETE);
    } else if (choice >= 40
        && position > 2
        && !model.getState(position).records().containsKey(key)) {
      removeRecord(key, MutationSink.EXPIRE);
    }
    model.expireRecords(timeMillis, position);
    if (choice >= 62 && random.nextInt(6) == 0) {
      endPin(pinId); // The write was the holder's, so the pinned records expire after it.
      publishTime();
      model.expireRecords(timeMillis, position + 1);
    }
    model.saveState(timeMillis, position + 1);
    storedKeysBySnapshot.put(position + 1, Set.copyOf(storedRecords.keySet()));
  }

  private void startPin(long pinId, Key key, KeyRange range) {
    pins.add(
        Pin.ofReads(
            pinId, timeMillis, new ReadSet(new long[] {key.getHash()}, List.of(range.toRead()))));
    Set<Key> keys = new HashSet<>(range.keys());
    keys.add(key);
    model.pinsById.put(pinId, new ExpiryModel.PinnedKeys(timeMillis, keys));
  }

  private void endPin(long pinId) {
    pins.removeIf(pin -> pin.id() == pinId);
    model.pinsById.remove(pinId);
  }

  private void publishTime() {
    var time = new LogTime(timeMillis, List.copyOf(resets), List.copyOf(pins));
    if (!time.equals(store.getLogTime())) {
      store.setLogTime(position, time);
    }
  }

  private void putRecord(Key key, long expiryMillis) {
    var record = new VersionedValue(position, new byte[random.nextInt(24)], expiryMillis);
    model.putRecord(key, record);
    storedRecords.put(key, record);
    StoreModel.applyMutation(store, key, record.value().length, expiryMillis, position);
  }

  private void removeRecord(Key key, int valueSize) {
    storedRecords.remove(key);
    StoreModel.applyMutation(store, key, valueSize, Mutation.NO_EXPIRY, position);
  }

  private void checkRead(long snapshot, long pinId) {
    Key key = drawKey();
    SnapshotView view = store.openView(snapshot, pinId);

    VersionedValue actual = view.getValue(key);

    VersionedValue expected = model.getState(snapshot).records().get(key);
    if (expected == null) {
      assertThat(actual.version()).isZero();
      assertThat(actual.expiryMillis() != Mutation.NO_EXPIRY).isEqualTo(isUnpurged(key, snapshot));
    } else {
      assertThat(actual.version()).isEqualTo(expected.version());
      assertThat(actual.value()).isEqualTo(expected.value());
      assertThat(actual.expiryMillis()).isEqualTo(expected.expiryMillis());
    }
    assertThat(view.getReadTime()).isEqualTo(computeReadTime(List.of(key), snapshot, pinId));
  }

  private void checkScan(long snapshot, long pinId) {
    KeyRange range = drawRange();
    boolean isReverse = random.nextBoolean();
    int limit = 1 + random.nextInt(4);
    State state = model.getState(snapshot);
    List<Key> presentKeys =
        (isReverse ? range.keys().reversed() : range.keys())
            .stream().filter(state.records()::containsKey).toList();
    List<Key> expected = presentKeys.stream().limit(limit).toList();
    SnapshotView view = store.openView(snapshot, pinId);

    ScanResult result =
        view.scanPartition(range.partition(), range.range(), isReverse, limit, Integer.MAX_VALUE);

    assertThat(result.rows())
        .map(row -> range.partition().withSortKey(row.sortKey()))
        .isEqualTo(expected);
    assertThat(result.hasMore()).isEqualTo(presentKeys.size() > limit);
    assertThat(view.getReadTime().validUntilMillis())
        .isEqualTo(state.findValidUntilMillis(expected, pinId));
    if (!result.hasMore()) {
      assertThat(view.getReadTime()).isEqualTo(computeReadTime(range.keys(), snapshot, pinId));
    }
  }

  private void checkTableScan(long snapshot) {
    List<Key> keys = new ArrayList<>();

    store
        .openTableCursor(BucketRange.ALL, KEYS.getFirst(), snapshot, new byte[0])
        .visitRecords(Integer.MAX_VALUE, collectKeys(keys));

    assertThat(Set.copyOf(keys)).isEqualTo(model.getState(snapshot).records().keySet());
  }

  private void checkConditions(long snapshot, long pinId) {
    State state = model.getState(snapshot);
    Key key = drawKey();
    KeyRange range = drawRange();
    long since = drawPosition(snapshot);
    boolean isAbsent = !state.records().containsKey(key);
    boolean isUnchanged = !state.hasChanged(key, since);

    checkCondition(Condition.ofVersion(key, 0), List.of(key), isAbsent, snapshot, pinId);
    checkCondition(Condition.ofPrefix(key, new byte[0]), List.of(key), !isAbsent, snapshot, pinId);
    checkCondition(
        Condition.ofUnchangedKey(key, since), List.of(key), isUnchanged, snapshot, pinId);
    checkCondition(
        Condition.ofAbsenceSince(key, since),
        List.of(key),
        isAbsent && isUnchanged,
        snapshot,
        pinId);
    checkCondition(
        Condition.ofEmptyRange(range.partition(), range.range()),
        range.keys(),
        range.keys().stream().noneMatch(state.records()::containsKey),
        snapshot,
        pinId);
    checkCondition(
        Condition.ofUnchangedRange(range.partition(), range.range(), since),
        range.keys(),
        range.keys().stream().noneMatch(rangeKey -> state.hasChanged(rangeKey, since)),
        snapshot,
        pinId);
  }

  private void checkCondition(
      Condition condition, List<Key> keys, boolean isSatisfied, long snapshot, long pinId) {
    var check = new ConditionCheck(List.of(condition), pinId);

    List<Mismatch> mismatches = check.compareConditions(store, snapshot, ReadCost.PAGE_STEP_COUNT);

    assertThat(mismatches).as(condition::toString).hasSize(isSatisfied ? 0 : 1);
    if (isSatisfied || !condition.isOnRange()) {
      assertThat(check.getReadTime().withFirstExpiringHash(0))
          .isEqualTo(computeReadTime(keys, snapshot, pinId));
    }
  }

  private void checkRefresh(long snapshot) {
    State state = model.getState(position + 1);
    Key key = drawKey();
    KeyRange range = drawRange();
    var check =
        new ReadSetCheck(
            snapshot, new ReadSet(new long[] {key.getHash()}, List.of(range.toRead())));

    Outcome outcome = requireNonNull(check.checkNextPage(store, position + 1));

    boolean hasChanged =
        Stream.concat(Stream.of(key), range.keys().stream())
            .anyMatch(read -> state.hasChanged(read, snapshot));
    assertThat(outcome.verdict()).isEqualTo(hasChanged ? Verdict.CONFLICT : Verdict.COMMITTED);
  }

  /** Checkpoints and digests follow the log's writes alone, so log time cannot make them differ. */
  private void checkCheckpoint() {
    List<Key> keys = new ArrayList<>();
    var cursor = new VerifyingCursor(store, BucketRange.ALL, ChangeCursor.NO_BASE);

    cursor.visitRecords(Integer.MAX_VALUE, collectKeys(keys));

    assertThat(keys).containsExactlyInAnyOrderElementsOf(storedRecords.keySet());
    assertThat(cursor.matchesDigest()).isTrue();
    long expectedDigest = 0;
    for (Map.Entry<Key, VersionedValue> entry : storedRecords.entrySet()) {
      VersionedValue record = entry.getValue();
      expectedDigest +=
          RecordStore.computeDigest(
              entry.getKey(), record.version(), record.value(), record.expiryMillis());
    }
    assertThat(store.getDigest()).isEqualTo(expectedDigest);
  }

  private ReadTime computeReadTime(List<Key> keys, long snapshot, long pinId) {
    State state = model.getState(snapshot);
    return new ReadTime(
        /* passedMillis= */ 0,
        state.timeMillis(),
        state.findValidUntilMillis(keys, Validity.NO_PIN),
        state.findValidUntilMillis(keys, pinId),
        keys.stream().anyMatch(key -> isUnpurged(key, snapshot)));
  }

  private boolean isUnpurged(Key key, long snapshot) {
    return storedKeysBySnapshot.get(snapshot).contains(key)
        && !model.getState(snapshot).records().containsKey(key);
  }

  private static RecordVisitor collectKeys(List<Key> keys) {
    return (_, bytes, keySize, _, _, _) -> keys.add(Key.wrapEncoded(Arrays.copyOf(bytes, keySize)));
  }

  /** Returns a readable position through {@code maxPosition}, which is mostly a recent one. */
  private long drawPosition(long maxPosition) {
    long minPosition = Math.max(2, store.getHorizon());
    return Math.max(minPosition, maxPosition - random.nextInt(1 << random.nextInt(9)));
  }

  private Key drawKey() {
    return KEYS.get(random.nextInt(KEYS.size()));
  }

  private KeyRange drawRange() {
    int startIndex = random.nextInt(KEYS.size());
    int keyCount = 1 + random.nextInt(SORT_KEY_COUNT - startIndex % SORT_KEY_COUNT);
    List<Key> keys = KEYS.subList(startIndex, startIndex + keyCount);
    byte[] lastSortKey = keys.getLast().getSortKeyBytes();
    var range =
        new SortKeyRange(
            keys.getFirst().getSortKeyBytes(), Arrays.copyOf(lastSortKey, lastSortKey.length + 1));
    return new KeyRange(keys.getFirst(), range, keys);
  }
}
