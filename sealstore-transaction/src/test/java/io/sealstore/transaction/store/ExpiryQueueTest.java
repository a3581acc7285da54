package io.sealstore.transaction.store;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryQueueTest {
  private final RecordStore store =
      new RecordStore(StoreSettings.ofTinySizes(/* maxUndoBytes= */ 4096));
  private final Random random = new Random(1);
  private final Map<Key, Long> expiryTimes = new HashMap<>();
  private long position = 1;

  @AfterEach
  void closeStore() {
    store.close();
  }

  /** Some expiry times are past, and expired records are rewritten and deleted. */
  @ParameterizedTest
  @ValueSource(ints = {0, ExpiryQueue.MIN_BUFFERED_COUNT})
  void returnsEachStoredRecordOnceWhenItIsDue(int lastingCount) {
    putLastingRecords(lastingCount);
    for (long nowMillis = 1000; nowMillis < 6000; nowMillis++) {
      setLogTime(nowMillis);
      for (int count = 0; count < 10; count++) {
        Key key = Key.of("hold", "p" + random.nextInt(30), "s".repeat(random.nextInt(30)));
        if (random.nextInt(4) == 0) {
          deleteRecord(key);
        } else {
          long expiryMillis = nowMillis + random.nextInt(-100, 200);
          putRecord(key, random.nextInt(4) == 0 ? Mutation.NO_EXPIRY : expiryMillis);
        }
      }
      if (random.nextInt(3) == 0) {
        long limitMillis = nowMillis;
        Map<Key, Long> expected = new HashMap<>(expiryTimes);
        expected.values().removeIf(expiryMillis -> expiryMillis > limitMillis);

        assertThat(expected.isEmpty() || store.findDueMillis() <= nowMillis).isTrue();
        assertThat(takeExpiryTimes(nowMillis)).isEqualTo(expected);
        assertThat(takeExpiryTimes(nowMillis)).isEmpty();
        assertThat(store.getExpiringRecordCount()).isEqualTo(expiryTimes.size());
        expected.keySet().forEach(this::deleteRecord);
      }
    }
  }

  @Test
  void queuesRecordWithPastExpiryTimeAtLogTimeOfItsWrite() {
    Key earlierKey = Key.of("hold", "earlier");
    Key laterKey = Key.of("hold", "later");
    putRecord(earlierKey, 10);
    setLogTime(100);
    putRecord(laterKey, 1);
    setLogTime(200);

    assertThat(takeExpiryTimes(99)).isEqualTo(Map.of(earlierKey, 10L));
    assertThat(store.findDueMillis()).isEqualTo(100);
    assertThat(takeExpiryTimes(100)).isEqualTo(Map.of(laterKey, 1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ExpiryQueue.MIN_BUFFERED_COUNT})
  void returnsRecordThatExpiredBeforeResetOfLogTime(int lastingCount) {
    putLastingRecords(lastingCount);
    Key expiredKey = Key.of("hold", "expired");
    putRecord(expiredKey, 900);
    putRecord(Key.of("hold", "lasting"), 1100);
    setLogTime(1000);
    position++;
    store.setLogTime(
        position, new LogTime(100, List.of(new LogTime.Reset(position, 1000, 1000)), List.of()));
    putRecord(Key.of("hold", "new"), 800);

    assertThat(takeExpiryTimes(100)).isEqualTo(Map.of(expiredKey, 900L));
    assertThat(store.findDueMillis()).isEqualTo(800);
  }

  /** A checkpoint's records can be newer than the offset from which its log is replayed. */
  @Test
  void returnsRecordThatIsRestoredBeforeReplayOfEarlierReset() {
    Key key = Key.of("hold", "restored");
    setLogTime(1000);
    long resetPosition = ++position;
    store.restoreRecord(
        key.getEncoded(),
        /* prefixOffset= */ 0,
        key.getSortKeyOffset(),
        key.getSortKeySize(),
        /* valueOffset= */ 0,
        /* valueSize= */ 0,
        /* version= */ resetPosition + 1,
        /* expiryMillis= */ 300);
    store.setLogTime(
        resetPosition,
        new LogTime(100, List.of(new LogTime.Reset(resetPosition, 1000, 1000)), List.of()));

    assertThat(takeExpiryTimes(299)).isEmpty();
    assertThat(takeExpiryTimes(300)).isEqualTo(Map.of(key, 300L));
  }

  @Test
  void returnsRecordThatResetEndsButNoIdempotencyRecord() {
    Key endedKey = Key.of("hold", "ended");
    putRecord(endedKey, 1100);
    putRecord(IdempotencyRecord.createKey("paid"), 1101);
    setLogTime(1000);
    position++;
    store.setLogTime(
        position, new LogTime(100, List.of(new LogTime.Reset(position, 1000, 1200)), List.of()));

    assertThat(takeExpiryTimes(100)).isEqualTo(Map.of(endedKey, 1100L));
    assertThat(store.findDueMillis()).isEqualTo(1101);
  }

  @Test
  void needsNoMoreMemoryWhenRecordsAreRenewedBeforeTheyExpire() {
    long[] usedBytes = new long[2];
    for (int pass = 0; pass < 200; pass++) {
      for (int index = 0; index < 1000; index++) {
        putRecord(Key.of("session", "s" + index), 1_000_000 + position);
      }
      store.flushWrites();
      usedBytes[Math.min(pass, 1)] = store.getUsedBytes();
    }

    assertThat(usedBytes[1] - usedBytes[0])
        .as("growth beyond one element per record")
        .isLessThan(1000 * 32);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsNoMoreMemoryWhenRecordsReturnToSameExpiryTime(boolean isDeleted) {
    long[] usedBytes = new long[2];
    for (int pass = 0; pass < 200; pass++) {
      for (int index = 0; index < 1000; index++) {
        Key key = Key.of("hold", "h" + index);
        if (isDeleted) {
          deleteRecord(key);
        } else {
          putRecord(key, Mutation.NO_EXPIRY);
        }
        putRecord(key, 1_000_000);
      }
      store.flushWrites();
      usedBytes[Math.min(pass, 1)] = store.getUsedBytes();
    }

    assertThat(usedBytes[1] - usedBytes[0]).isLessThan(1000 * 32);
    assertThat(takeExpiryTimes(1_000_000)).isEqualTo(expiryTimes);
  }

  @Test
  void freesQueueAndHashTablesOfDeletedRecordsWithoutFurtherWrite() {
    long emptyBytes = store.getUsedBytes();
    List<Key> keys =
        IntStream.range(0, 10_000).mapToObj(index -> Key.of("hold", "h" + index)).toList();
    keys.forEach(key -> putRecord(key, 1_000_000));
    store.flushWrites();
    long fullBytes = store.getUsedBytes();

    keys.subList(500, keys.size()).forEach(this::deleteRecord);
    reclaimMemory();
    assertThat(store.getUsedBytes()).isLessThan(fullBytes / 10);
    assertThat(keys.subList(0, 500)).allMatch(key -> store.getValue(key, position).isPresent());

    keys.forEach(this::deleteRecord);
    reclaimMemory();
    assertThat(store.getUsedBytes()).isEqualTo(emptyBytes);
  }

  private Map<Key, Long> takeExpiryTimes(long timeMillis) {
    return store.takeDueRecords(timeMillis, Integer.MAX_VALUE).stream()
        .collect(toMap(DueRecord::key, DueRecord::expiryMillis));
  }

  private void setLogTime(long timeMillis) {
    store.setLogTime(++position, new LogTime(timeMillis, List.of(), List.of()));
  }

  private void reclaimMemory() {
    store.discardSnapshotsBelow(position);
    for (int stepCount = 0; store.reclaimMemory(); stepCount++) {
      assertThat(stepCount).isLessThan(1000);
    }
  }

  private void putLastingRecords(int count) {
    for (int index = 0; index < count; index++) {
      putRecord(Key.of("session", "s" + index), 1_000_000);
    }
  }

  private void putRecord(Key key, long expiryMillis) {
    int valueSize = key.getSortKeySize() == 0 ? 8 : random.nextInt(24);
    StoreModel.applyMutation(store, key, valueSize, expiryMillis, ++position);
    expiryTimes.compute(key, (_, _) -> expiryMillis == Mutation.NO_EXPIRY ? null : expiryMillis);
  }

  private void deleteRecord(Key key) {
    store.applyMutation(++position, key, null);
    expiryTimes.remove(key);
  }
}
