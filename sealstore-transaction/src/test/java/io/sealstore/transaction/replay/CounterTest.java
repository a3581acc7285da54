package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CounterTest {
  private static final int VERSION_1_LIMIT = 4;
  private static final ReplayFormat FORMAT =
      new ReplayFormat(4, 100, 1000, 100, 100, VERSION_1_LIMIT);

  private final Replayer replayer = new Replayer(FORMAT, BucketRange.ALL, new Metrics());
  private long offset;

  @Test
  void limitsCounterCountOnlyInEntriesOfVersionOne() {
    for (int index = 0; index < VERSION_1_LIMIT; index++) {
      assertThat(applyEntry(TestRecords.convertToVersion(1, encodeAddition(index, 1, false))))
          .isEqualTo(Verdict.COMMITTED);
    }

    assertThat(
            applyEntry(TestRecords.convertToVersion(1, encodeAddition(VERSION_1_LIMIT, 1, false))))
        .isEqualTo(Verdict.OUT_OF_BOUNDS);
    assertThat(applyEntry(encodeAddition(VERSION_1_LIMIT, 1, false))).isEqualTo(Verdict.COMMITTED);
  }

  @Test
  void refusesOnlyNewCountersWhileMemoryIsFull() {
    applyEntry(encodeAddition(0, 1, false));

    assertThat(applyEntry(encodeAddition(1, 1, true))).isEqualTo(Verdict.MEMORY_FULL);
    assertThat(applyEntry(encodeAddition(1, -1, true))).isEqualTo(Verdict.OUT_OF_BOUNDS);
    assertThat(applyEntry(encodeAddition(0, 1, true))).isEqualTo(Verdict.COMMITTED);
    assertThat(applyEntry(encodeAddition(0, -2, true))).isEqualTo(Verdict.COMMITTED);
    assertThat(replayer.getCounterValue(createKey(1))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 1000})
  void matchesMapAndKeepsSnapshotsWhileWritesContinue(int keyCount) {
    var random = new Random(keyCount);
    var segment = new CounterSegment();
    Map<Key, Long> expected = new HashMap<>();
    var snapshots = new IdentityHashMap<CounterSegment.Snapshot, Map<Key, Long>>();
    for (int step = 0; step < 50_000; step++) {
      Key key = createKey(random.nextInt(keyCount));
      long value = random.nextInt(10) < step / 5000 % 3 * 5 ? 0 : random.nextInt(1, 4);
      assertThat(segment.getValue(key)).isEqualTo(expected.getOrDefault(key, 0L));
      segment.setValue(key, value);
      expected.compute(key, (_, _) -> value == 0 ? null : value);
      if (random.nextInt(500) == 0) {
        snapshots.put(segment.takeSnapshot(), Map.copyOf(expected));
      }
    }
    expected.keySet().forEach(key -> segment.setValue(key, 0));

    snapshots.forEach(
        (snapshot, counters) -> assertThat(snapshot.collectCounters()).isEqualTo(counters));
    assertThat(segment.getMemoryBytes()).isLessThan(200);
  }

  @Test
  void freesMemoryInProportionToCountersThatReturnToZero() {
    var table = new CounterTable();
    var segment = new CounterSegment();
    List<Key> keys = IntStream.range(10_000, 30_000).mapToObj(CounterTest::createKey).toList();
    for (Key key : keys) {
      table.setValue(key, 1);
      segment.setValue(key, 1);
    }
    long fullBytes = table.getMemoryBytes();

    for (int index = 0; index < keys.size(); index++) {
      table.setValue(keys.get(index), 0);
      segment.setValue(keys.get(index), 0);
      assertThat(table.getMemoryBytes())
          .isEqualTo(fullBytes / keys.size() * (keys.size() - index - 1));
      assertThat(segment.getMemoryBytes()).isLessThan(table.getMemoryBytes() * 3 / 2 + 200);
    }
  }

  @Test
  void usesNoCounterThatChangedInMemory() {
    var segment = new CounterSegment();
    Key key = createKey(1);
    segment.setValue(key, 100);
    CounterSegment.Snapshot snapshot = segment.takeSnapshot();

    for (int offset : new int[] {1, snapshot.endOffset() - 1}) {
      snapshot.rows()[offset] ^= 1;
      assertThatIllegalStateException().isThrownBy(() -> segment.getValue(key));
      assertThatIllegalStateException().isThrownBy(snapshot::collectCounters);
      snapshot.rows()[offset] ^= 1;
    }
    assertThat(segment.getValue(key)).isEqualTo(100);
  }

  private byte[] encodeAddition(int index, long delta, boolean isMemoryFull) {
    TransactionRecord record =
        TestRecords.createCounterRecord(offset, new CounterUpdate(createKey(index), delta, 0));
    return BatchEntry.encodeEntry(1, offset, new BatchStamp(0, 0, isMemoryFull), List.of(record));
  }

  private Verdict applyEntry(byte[] entry) {
    replayer.applyBatch(++offset, entry, (_, _, _, _, _, _, _, _) -> {});
    return replayer.collectOutcomes().getFirst().verdict();
  }

  private static Key createKey(int index) {
    return Key.of("limit", "customer-" + index).toCounterKey();
  }
}
