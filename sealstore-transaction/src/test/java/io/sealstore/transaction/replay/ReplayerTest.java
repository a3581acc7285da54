package io.sealstore.transaction.replay;

import static io.sealstore.transaction.replay.TestRecords.createCounterRecord;
import static io.sealstore.transaction.replay.TestRecords.createRecord;
import static io.sealstore.transaction.replay.TestRecords.createUpdate;
import static io.sealstore.transaction.replay.TestRecords.readKeys;
import static io.sealstore.transaction.replay.TestRecords.readRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchOrigin;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplayerTest {
  private static final ReplayFormat FORMAT = new ReplayFormat(2, 4, 1000, 16, 2, 8);
  private static final Key SEAT = createSeat("5");
  private static final Key STOCK = Key.of("stock", "event").toCounterKey();

  private final TestShard shard = new TestShard(FORMAT, BucketRange.ALL);
  private long offset;

  @Test
  void reportsConflictWithEarlierRecordOfSameEntry() {
    List<Outcome> outcomes =
        shard.applyBatch(1, List.of(createUpdate(1, 0, SEAT), createUpdate(2, 0, SEAT)));

    assertThat(outcomes)
        .containsExactly(
            new Outcome(Verdict.COMMITTED, Position.pack(1, 0), 0),
            new Outcome(Verdict.CONFLICT, Position.pack(1, 0), SEAT.getHash()));
    assertThat(shard.replayer.getOrigins()).extracting(BatchOrigin::batchId).containsExactly(1L);
  }

  @Test
  void validatesRangeExactly() {
    applyRecord(createUpdate(1, 0, SEAT));

    assertThat(validateReads(readRange(createSeat("1"), SEAT))).isEqualTo(Verdict.COMMITTED);
    assertThat(validateReads(readRange(SEAT, createSeat("6")))).isEqualTo(Verdict.CONFLICT);
  }

  /** 300 sort keys need several lists, and most of the reads and writes are not matched. */
  @ParameterizedTest
  @ValueSource(ints = {0, 63, 64, 299})
  void checksAndWritesEveryKeyOfLargeRecord(int keyIndex) {
    var largeShard = new TestShard(ReplayFormat.DEFAULT, BucketRange.ALL);
    Key[] keys =
        IntStream.range(0, 300)
            .mapToObj(index -> createSeat("row-1/seat-" + index))
            .toArray(Key[]::new);
    Key key = keys[keyIndex];
    Key nextKey = createSeat(key.getSortKey() + "\0");

    List<Outcome> outcomes =
        largeShard.applyBatch(
            1,
            List.of(
                createRecord(1, 0, readKeys(keys), keys),
                createRecord(2, 0, readKeys(key), SEAT),
                createRecord(3, 0, readRange(key, nextKey), SEAT)));
    largeShard.applyBatch(2, List.of(createUpdate(4, 1, key)));

    assertThat(outcomes)
        .map(Outcome::verdict)
        .containsExactly(Verdict.COMMITTED, Verdict.CONFLICT, Verdict.CONFLICT);
    assertThat(largeShard.records).containsOnlyKeys(keys);
    assertThat(largeShard.applyBatch(3, List.of(createRecord(5, 1, readKeys(keys), keys))))
        .containsExactly(new Outcome(Verdict.CONFLICT, Position.pack(2, 0), key.getHash()));
  }

  @Test
  void abortsRangeCheckThatExceedsMaxRangeSteps() {
    ReadSet reads = readRange(createSeat("1"), createSeat("2"));
    applyRecord(createRecord(1, 0, ReadSet.EMPTY, SEAT, createSeat("6")));
    assertThat(validateReads(reads)).isEqualTo(Verdict.COMMITTED);

    applyRecord(createUpdate(2, 0, createSeat("7")));

    assertThat(validateReads(reads)).isEqualTo(Verdict.SNAPSHOT_TOO_OLD);
  }

  @Test
  void abortsOnlyReadsBelowEvictedPosition() {
    for (int index = 0; index < 9; index++) {
      applyRecord(createUpdate(index, offset, Key.of("hold", "h" + index)));
    }

    assertThat(applyRecord(createRecord(20, 3, readKeys(SEAT), SEAT)))
        .isEqualTo(Verdict.SNAPSHOT_TOO_OLD);
    assertThat(applyRecord(createRecord(21, 4, readKeys(SEAT), SEAT))).isEqualTo(Verdict.COMMITTED);
    assertThat(applyRecord(createRecord(22, 0, ReadSet.EMPTY, SEAT))).isEqualTo(Verdict.COMMITTED);
  }

  @Test
  void neverCommitsSnapshotOrOriginAtOrAboveOwnPosition() {
    TransactionRecord future = createUpdate(1, 2, SEAT);
    var futureSnapshot =
        new TransactionRecord(
            future.id(), 0, future.snapshot(), future.reads(), future.mutations(), List.of());

    assertThat(applyRecord(future)).isEqualTo(Verdict.UNKNOWN);
    assertThat(applyRecord(futureSnapshot)).isEqualTo(Verdict.SNAPSHOT_TOO_OLD);
    assertThat(shard.records).isEmpty();
  }

  @Test
  void keepsLaterCopyOfCancelledRecordFromCommitting() {
    TransactionRecord record = createUpdate(1, 0, SEAT);
    applyRecord(TransactionRecord.ofCancellation(record.id(), record.originPosition()));

    assertThat(shard.applyBatch(++offset, List.of(record)))
        .containsExactly(new Outcome(Verdict.CANCELLED, Position.pack(1, 0), 0));
    assertThat(shard.records).isEmpty();
  }

  @Test
  void sellsExactlyTheStockAndDeletesCounterAtZero() {
    var purchase = new CounterUpdate(STOCK, -1, 0);
    applyRecord(createCounterRecord(1, new CounterUpdate(STOCK, 2, 0)));

    assertThat(applyRecord(createCounterRecord(2, purchase, purchase, purchase)))
        .isEqualTo(Verdict.OUT_OF_BOUNDS);
    assertThat(shard.records).containsValue(Position.pack(1, 0) + "=0000000000000002");
    assertThat(applyRecord(createCounterRecord(3, purchase, purchase)))
        .isEqualTo(Verdict.COMMITTED);
    assertThat(shard.records).isEmpty();
  }

  @Test
  void changesDigestWithVerdict() {
    var other = new TestShard(FORMAT, BucketRange.ALL);
    shard.applyBatch(1, List.of(createUpdate(1, 0, SEAT), createUpdate(2, 0, SEAT)));
    other.applyBatch(1, List.of(createUpdate(1, 0, SEAT), createUpdate(2, 0, createSeat("6"))));

    assertThat(shard.replayer.getDigest()).isNotEqualTo(other.replayer.getDigest());
  }

  @Test
  void rejectsEveryTruncationWithoutEffect() {
    byte[] entry = BatchEntry.encodeEntry(1, 1, createMixedBatch());
    for (int size = 0; size < entry.length; size++) {
      byte[] truncated = Arrays.copyOf(entry, size);

      assertThatThrownBy(() -> shard.replayer.applyBatch(1, truncated, shard))
          .isInstanceOf(MalformedDataException.class);
    }
    assertThat(shard.records).isEmpty();
    assertThat(shard.applyBatch(1, createMixedBatch()))
        .allMatch(outcome -> outcome.verdict() == Verdict.COMMITTED);
    assertThat(shard.records).hasSize(3);
  }

  @Test
  void appliesCorruptedEntryWhollyOrNotAtAll() {
    byte[] entry = BatchEntry.encodeEntry(1, 1, createMixedBatch());
    int rejectionCount = 0;
    for (int bit = 0; bit < entry.length * Byte.SIZE; bit++) {
      byte[] corrupted = entry.clone();
      corrupted[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      var target = new TestShard(FORMAT, BucketRange.ALL);
      try {
        target.replayer.applyBatch(1, corrupted, target);
      } catch (MalformedDataException e) {
        rejectionCount++;
        assertThat(target.records).isEmpty();
        assertThat(target.replayer.getDigest()).isZero();
      }
    }
    assertThat(rejectionCount).isPositive();
  }

  @Test
  void rejectsSnapshotOfOtherFormat() {
    Replayer other = new TestShard(ReplayFormat.DEFAULT, BucketRange.ALL).replayer;

    assertThatThrownBy(() -> other.importPart(shard.replayer.takeSnapshot().exportNextPart(100)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("generationCount=2");
  }

  private static List<TransactionRecord> createMixedBatch() {
    return List.of(
        createUpdate(1, 0, SEAT),
        createCounterRecord(2, new CounterUpdate(STOCK, 1, 0)),
        createRecord(3, 0, readRange(createSeat("1"), createSeat("2")), createSeat("1")));
  }

  private Verdict applyRecord(TransactionRecord record) {
    return shard.applyBatch(++offset, List.of(record)).getFirst().verdict();
  }

  private Verdict validateReads(ReadSet reads) {
    return shard.replayer.validateReads(Position.getSnapshotAt(0), reads).verdict();
  }

  private static Key createSeat(String sortKey) {
    return Key.of("seat", "section", sortKey);
  }
}
