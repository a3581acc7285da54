package io.sealstore.transaction.replay;

import static io.sealstore.transaction.replay.TestRecords.createRecord;
import static io.sealstore.transaction.replay.TestRecords.readKeys;
import static io.sealstore.transaction.replay.TestRecords.readRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.TimeHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What log time, pins, purges and resets do to verdicts (rule 13). */
class LogTimeReplayTest {
  private static final Key HOLD = Key.of("hold", "A", "5");
  private static final Key ORDER = Key.of("order", "1");
  private static final ReadSet SECTION =
      readRange(Key.of("hold", "A", "1"), Key.of("hold", "A", "9"));
  private static final long PIN_ID = 77;
  private static final long AHEAD_MILLIS = 1_000_000_000;

  private TestShard shard = new TestShard(ReplayFormat.DEFAULT, BucketRange.ALL);
  private long offset;
  private long clientId;

  @Test
  void abortsOnceHighestStampReachesValidUntil() {
    ReadSet reads = readKeys(HOLD).limitValidUntil(1000);

    assertCommitted(applyRecord(999, createOrder(reads)));
    assertThat(applyRecord(1000, createOrder(reads))).matches(Outcome::isExpired);
    assertThat(applyRecord(500, createOrder(reads))).matches(Outcome::isExpired);
    assertThat(shard.replayer.validateReads(getSnapshot(), reads)).matches(Outcome::isExpired);
  }

  @Test
  void answersLateCopyWithOutcomeOfFirst() {
    TransactionRecord order = createOrder(ReadSet.EMPTY.withDeadline(1000, 0));
    Outcome first = applyRecord(999, order);

    assertCommitted(first);
    assertThat(applyRecord(1000, order)).isEqualTo(first);
    assertThat(applyRequest(1000, 1000)).matches(Outcome::isPastDeadline);
  }

  @Test
  void letsPurgeAbortOnlyOtherPurges() {
    TransactionRecord keyReader = createOrder(readKeys(HOLD));
    TransactionRecord rangeReader = createOrder(SECTION);
    TransactionRecord secondPurge = createPurge();

    assertCommitted(applyRecord(0, createPurge()));

    assertCommitted(applyRecord(0, keyReader));
    assertCommitted(applyRecord(0, rangeReader));
    assertThat(applyRecord(0, secondPurge).verdict()).isEqualTo(Verdict.CONFLICT);
  }

  @Test
  void abortsPurgeOfRewrittenKey() {
    TransactionRecord purge = createPurge();
    applyRecord(0, createRecord(++clientId, offset, ReadSet.EMPTY, HOLD));

    assertThat(applyRecord(0, purge).verdict()).isEqualTo(Verdict.CONFLICT);
    assertThat(shard.records).containsKey(HOLD);
  }

  @Test
  void keepsPinnedRecordsUntilRecordOfHolder() {
    startPin(900);
    applyTick(1500);
    loadCheckpoint();

    assertThat(isExpired(HOLD, 1000)).isFalse();
    assertThat(isExpired(HOLD, 900)).isTrue();
    assertThat(isExpired(Key.of("hold", "B", "5"), 1000)).isTrue();
    assertCommitted(applyRecord(1600, createOrder(SECTION.withPinId(PIN_ID))));
    assertThat(isExpired(HOLD, 1000)).isTrue();
  }

  @Test
  void abortsHolderAfterItsPinEvenIfItStartsAgain() {
    startPin(900);
    TransactionRecord first = createOrder(SECTION.withPinId(PIN_ID));
    TransactionRecord second = createOrder(SECTION.withPinId(PIN_ID));

    assertThat(applyRecord(900 + Pin.DURATION_MILLIS, first)).matches(Outcome::isExpired);
    startPin(0);
    assertThat(applyRecord(0, second)).matches(Outcome::isExpired);
  }

  @Test
  void endsPinAtCancellation() {
    startPin(900);

    applyRecord(1000, createRecord(++clientId, offset, ReadSet.EMPTY.withPinId(PIN_ID)));

    assertThat(isExpired(HOLD, 1000)).isTrue();
  }

  @Test
  void revivesNoRecordAtReset() {
    applyTick(900);
    TransactionRecord purchase = createOrder(readKeys(HOLD).limitValidUntil(5000));
    applyTick(AHEAD_MILLIS);

    applyEntry(encodeReset(1000, /* expireWithinMillis= */ 60));
    loadCheckpoint();

    assertThat(isExpired(HOLD, 5000)).isTrue();
    assertThat(isExpired(HOLD, AHEAD_MILLIS + 60)).isTrue();
    assertThat(isExpired(HOLD, AHEAD_MILLIS + 61)).isFalse();
    assertThat(applyRecord(1000, purchase)).matches(Outcome::isExpired);
    assertThat(getLogTime().isExpired(getSnapshot(), 5000, () -> HOLD)).isFalse();
    assertCommitted(applyRecord(1000, createOrder(readKeys(HOLD).limitValidUntil(5000))));
  }

  @Test
  void endsNoRequestWithRecordsThatResetEnds() {
    assertCommitted(applyRequest(30_000, 60_000));
    long firstCallPosition = getSnapshot();
    TransactionRecord purchase = createOrder(readKeys(HOLD).limitValidUntil(60_000));

    applyEntry(encodeReset(1000, /* expireWithinMillis= */ 600_000));
    loadCheckpoint();

    assertThat(isExpired(HOLD, 60_000)).isTrue();
    assertThat(applyRecord(1000, purchase)).matches(Outcome::isExpired);
    assertThat(isExpired(IdempotencyRecord.createKey("paid"), 60_000)).isFalse();
    assertThat(isExpired(IdempotencyRecord.createKey("paid"), 30_000)).isTrue();
    assertCommitted(applyRequest(1000, 60_000));
    assertCommitted(
        applyRecord(1000, createOrder(ReadSet.EMPTY.withDeadline(60_000, firstCallPosition))));
  }

  @Test
  void refusesEarlierRequestsAfterResetAndAdmitsNewOnes() {
    assertCommitted(applyRequest(900, 5000));
    long firstCallPosition = getSnapshot();
    assertThat(applyRequest(AHEAD_MILLIS, 5100)).matches(Outcome::isPastDeadline);
    loadCheckpoint();

    applyEntry(encodeReset(1000, 0));
    loadCheckpoint();

    assertThat(applyRequest(1000, 5000)).matches(Outcome::isPastDeadline);
    assertThat(applyRequest(1000, 5100)).matches(Outcome::isPastDeadline);
    assertThat(applyRecord(1000, createOrder(ReadSet.EMPTY.withDeadline(5200, firstCallPosition))))
        .matches(Outcome::isPastDeadline);
    assertCommitted(applyRequest(1000, 5200));
    assertCommitted(
        applyRecord(1000, createOrder(ReadSet.EMPTY.withDeadline(5000, getSnapshot()))));
  }

  /** The clients' clocks jump with the cluster's, as on one host. */
  @Test
  void keepsGapOfJumpAmongManyDeadlines() {
    int requestCount = 4 * DeadlineRanges.MAX_RANGE_COUNT;
    for (long baseMillis : new long[] {0, AHEAD_MILLIS}) {
      for (int index = 1; index <= requestCount; index++) {
        assertCommitted(applyRequest(baseMillis + 10L * index, baseMillis + 10L * index + 60_000));
      }
    }

    applyEntry(encodeReset(10_000, 0));

    for (int index = 1; index <= requestCount; index++) {
      assertThat(applyRequest(10_000, 10L * index + 60_000)).matches(Outcome::isPastDeadline);
    }
    assertCommitted(applyRequest(10_000, 70_000));
  }

  @Test
  void ignoresStampsAndResetsOfRoundsBeforeReset() {
    applyTick(AHEAD_MILLIS);
    BatchStamp obsoleteStamp = createStamp(AHEAD_MILLIS);
    byte[] reset = encodeReset(1000, 0);
    applyEntry(reset);
    applyTick(2000);

    applyEntry(reset);
    TransactionRecord purchase = createOrder(readKeys(HOLD).limitValidUntil(5000));

    assertThat(shard.applyBatch(++offset, obsoleteStamp, List.of(purchase)))
        .singleElement()
        .matches(Outcome::isExpired);
    assertThat(getLogTime().millis()).isEqualTo(2000);
  }

  @Test
  void importsHistoryOnlyDuringRestore() {
    applyRequest(900, 5000);
    applyTick(AHEAD_MILLIS);
    applyEntry(encodeReset(1000, 0));
    byte[] state = shard.replayer.exportTimeState();
    byte[] entry = BatchEntry.encodeTimeImport(RecordCodec.decode(TimeHistory.class, state));
    shard = new TestShard(ReplayFormat.DEFAULT, BucketRange.ALL);

    applyEntry(entry);
    assertThat(getLogTime()).isEqualTo(LogTime.ZERO);
    changeFence(-2);
    applyEntry(entry);
    changeFence(2);

    assertThat(getLogTime().millis()).isEqualTo(1000);
    assertThat(applyRequest(0, 5000)).matches(Outcome::isPastDeadline);
    assertCommitted(applyRequest(0, 5001));
  }

  @Test
  void changesLogTimeOnlyForRestoreThatHoldsFence() {
    var history = new TimeHistory(AHEAD_MILLIS, List.of(), new long[0], new long[0]);
    changeFence(-2);

    applyEntry(BatchEntry.encodeTimeImport(history, /* fenceValue= */ -3));
    assertThat(getLogTime()).isEqualTo(LogTime.ZERO);
    applyEntry(BatchEntry.encodeTimeImport(history, /* fenceValue= */ -2));
    applyEntry(
        BatchEntry.encodeTimeReset(createStamp(1000).barrierTime(), 0, /* fenceValue= */ -3));
    assertThat(getLogTime().millis()).isEqualTo(AHEAD_MILLIS);
    applyEntry(
        BatchEntry.encodeTimeReset(createStamp(1000).barrierTime(), 0, /* fenceValue= */ -2));
    assertThat(getLogTime().millis()).isEqualTo(1000);
  }

  @Test
  void includesLogTimeInDigest() {
    var other = new TestShard(ReplayFormat.DEFAULT, BucketRange.ALL);

    other.applyBatch(1, createStamp(1001), List.of());
    applyTick(1000);

    assertThat(shard.replayer.getDigest()).isNotEqualTo(other.replayer.getDigest());
  }

  private void loadCheckpoint() {
    ReplaySnapshot snapshot = shard.replayer.takeSnapshot();
    shard = new TestShard(ReplayFormat.DEFAULT, BucketRange.ALL);
    while (snapshot.hasNextPart()) {
      shard.replayer.importPart(snapshot.exportNextPart(1000));
    }
  }

  private void changeFence(long delta) {
    var update = new CounterUpdate(RestoreFence.COUNTER_KEY, delta, -2);
    assertCommitted(
        applyRecord(
            0,
            new TransactionRecord(
                createId(),
                getSnapshot(),
                getSnapshot(),
                ReadSet.EMPTY,
                List.of(),
                List.of(update))));
  }

  private void startPin(long stampMillis) {
    assertCommitted(
        applyRecord(stampMillis, TransactionRecord.ofPin(createId(), 0, PIN_ID, SECTION)));
  }

  private Outcome applyRequest(long stampMillis, long deadlineMillis) {
    return applyRecord(stampMillis, createOrder(ReadSet.EMPTY.withDeadline(deadlineMillis, 0)));
  }

  private Outcome applyRecord(long stampMillis, TransactionRecord record) {
    BatchStamp stamp = createStamp(stampMillis);
    return shard.applyBatch(++offset, stamp, List.of(record)).getFirst();
  }

  private void applyTick(long stampMillis) {
    applyEntry(BatchEntry.encodeEntry(1, offset, createStamp(stampMillis), List.of()));
  }

  private void applyEntry(byte[] entry) {
    shard.replayer.applyBatch(++offset, entry, shard);
  }

  private byte[] encodeReset(long millis, long expireWithinMillis) {
    return BatchEntry.encodeTimeReset(createStamp(millis).barrierTime(), expireWithinMillis);
  }

  private BatchStamp createStamp(long millis) {
    return new BatchStamp(0, 0, /* isMemoryFull= */ false, new BarrierTime(offset, millis, millis));
  }

  private TransactionRecord createOrder(ReadSet reads) {
    return createRecord(++clientId, offset, reads, ORDER);
  }

  private TransactionRecord createPurge() {
    return TransactionRecord.ofPurge(createId(), getSnapshot(), List.of(HOLD));
  }

  private TransactionId createId() {
    return new TransactionId(++clientId, 0, 1);
  }

  private long getSnapshot() {
    return Position.getSnapshotAt(offset);
  }

  private LogTime getLogTime() {
    return shard.replayer.getLogTime();
  }

  /** The record is older than all entries. */
  private boolean isExpired(Key key, long expiryMillis) {
    return getLogTime().isExpired(/* version= */ 1, expiryMillis, () -> key);
  }

  private static void assertCommitted(Outcome outcome) {
    assertThat(outcome.verdict()).isEqualTo(Verdict.COMMITTED);
  }
}
