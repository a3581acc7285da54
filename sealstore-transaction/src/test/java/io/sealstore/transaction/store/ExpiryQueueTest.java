package io.sealstore.transaction.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import java.util.Arrays;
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

  @Test
  void returnsExactlyTheLiveRecordsThatAreDue() {
    for (long nowMillis = 1; nowMillis < 2000; nowMillis++) {
      for (int count = 0; count < 10; count++) {
        Key key = Key.of("hold", "p" + random.nextInt(30), "s".repeat(random.nextInt(30)));
        if (random.nextInt(4) == 0) {
          deleteRecord(key);
        } else {
          putRecord(
              key, random.nextInt(4) == 0 ? Mutation.NO_EXPIRY : nowMillis + random.nextInt(200));
        }
      }
      long limitMillis = nowMillis;
      Map<Key, Long> expected = new HashMap<>(expiryTimes);
      expected.values().removeIf(expiryMillis -> expiryMillis > limitMillis);
      Map<Key, Long> due = store.takeExpiredRecords(nowMillis, Integer.MAX_VALUE);

      assertThat(due).isEqualTo(expected);
      assertThat(store.getExpiringRecordCount()).isEqualTo(expiryTimes.size());
      due.keySet().stream().filter(_ -> random.nextBoolean()).forEach(this::deleteRecord);
      due.forEach(store::requeueExpiry);
    }
  }

  @Test
  void keepsDueTimeOfRecordWithPastExpiryTimeUntilItIsRenewed() {
    Key earlierKey = Key.of("hold", "earlier");
    Key laterKey = Key.of("hold", "later");
    putRecord(earlierKey, 10);
    store.setMinDueMillis(100, 100);
    putRecord(laterKey, 1);
    store.setMinDueMillis(200, 200);

    assertThat(store.takeExpiredRecords(99, 10)).isEqualTo(Map.of(earlierKey, 10L));
    store.takeExpiredRecords(100, 10).forEach(store::requeueExpiry);
    assertThat(store.takeExpiredRecords(100, 10)).isEqualTo(Map.of(laterKey, 100L));

    putRecord(laterKey, 300);
    store.requeueExpiry(laterKey, 100);
    assertThat(store.takeExpiredRecords(299, 10)).isEmpty();
    assertThat(store.takeExpiredRecords(300, 10)).isEqualTo(Map.of(laterKey, 300L));
  }

  /** The clock moves both ways, and expired records are rewritten, deleted and requeued. */
  @Test
  void returnsExactlyTheExpiredRecordsWhateverTheirDueTimes() {
    long nowMillis = 10_000;
    for (int step = 0; step < 5000; step++) {
      nowMillis += random.nextInt(50) == 0 ? -random.nextInt(200) : random.nextInt(10);
      store.setMinDueMillis(random.nextInt(10) == 0 ? 0 : nowMillis - random.nextInt(5), nowMillis);
      for (int count = 0; count < 10; count++) {
        Key key = Key.of("hold", "p" + random.nextInt(300));
        if (random.nextInt(4) == 0) {
          deleteRecord(key);
        } else {
          putRecord(key, nowMillis + random.nextInt(-200, 200));
        }
      }
      if (random.nextInt(10) == 0) {
        long limitMillis = nowMillis;
        Map<Key, Long> expected = new HashMap<>(expiryTimes);
        expected.values().removeIf(expiryMillis -> expiryMillis > limitMillis);
        Map<Key, Long> due = store.takeExpiredRecords(nowMillis, Integer.MAX_VALUE);

        assertThat(due.keySet()).isEqualTo(expected.keySet());
        due.keySet().stream().filter(_ -> random.nextBoolean()).forEach(this::deleteRecord);
        due.forEach(store::requeueExpiry);
      }
    }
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
    assertThat(store.takeExpiredRecords(1_000_000, Integer.MAX_VALUE)).isEqualTo(expiryTimes);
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

  private void reclaimMemory() {
    store.discardSnapshotsBelow(position);
    for (int stepCount = 0; store.reclaimMemory(); stepCount++) {
      assertThat(stepCount).isLessThan(1000);
    }
  }

  private void putRecord(Key key, long expiryMillis) {
    int keySize = key.getEncoded().length;
    int valueSize = key.getSortKeySize() == 0 ? 8 : random.nextInt(24);
    byte[] bytes = Arrays.copyOf(key.getEncoded(), keySize + valueSize);
    store.applyMutation(
        ++position,
        bytes,
        0,
        key.getSortKeyOffset(),
        key.getSortKeySize(),
        keySize,
        valueSize,
        expiryMillis);
    expiryTimes.compute(key, (_, _) -> expiryMillis == Mutation.NO_EXPIRY ? null : expiryMillis);
  }

  private void deleteRecord(Key key) {
    store.applyMutation(++position, key, null);
    expiryTimes.remove(key);
  }
}
