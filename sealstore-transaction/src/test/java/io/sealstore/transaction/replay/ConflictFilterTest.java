package io.sealstore.transaction.replay;

import static io.sealstore.transaction.replay.TestRecords.createCounterRecord;
import static io.sealstore.transaction.replay.TestRecords.createRecord;
import static io.sealstore.transaction.replay.TestRecords.createUpdate;
import static io.sealstore.transaction.replay.TestRecords.readKeys;
import static io.sealstore.transaction.replay.TestRecords.readRange;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.sequencer.GrantFilter.Decision;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.AdminMessage.HotKeysReply.HotKey;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.TestNetwork;
import io.sealstore.transaction.format.FilterFormat;
import io.sealstore.transaction.format.Submission;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictFilterTest {
  private static final ReplayFormat FORMAT = new ReplayFormat(40, 8, 1000, 16, 100, 8);
  private static final Key SEAT = Key.of("seat", "section", "5");
  private static final Key OTHER_SEAT = Key.of("seat", "section", "6");
  private static final Key STOCK = Key.of("stock", "event").toCounterKey();
  private static final Contention STARVING = new Contention(3, 100, 10_000);

  private final TestNetwork network = new TestNetwork();
  private final Environment environment = network.startNode("sequencer");
  private final HotKeys hotKeys = new HotKeys(environment);
  private final ConflictFilter filter = new ConflictFilter(environment, FORMAT, hotKeys);
  private long lastOffset;

  @Test
  void continuesIndexesOfRequestsThatShareOffset() {
    Outcome refusal = null;
    for (TransactionRecord record :
        List.of(
            createUpdate(1, 0, OTHER_SEAT), createUpdate(2, 0, SEAT), createUpdate(3, 0, SEAT))) {
      byte[] input =
          FilterFormat.encodeInput(
              List.of(new Submission(record, false, Priority.NORMAL, Contention.NONE)));
      refusal = FilterFormat.decodeRefusals(filter.filterRequest(1, input).output(), 1)[0];
    }

    assertThat(refusal)
        .isEqualTo(new Outcome(Verdict.CONFLICT, Position.pack(1, 1), SEAT.getHash()));
  }

  @Test
  void predictsReplayIncludingPositionsAfterRefusals() {
    List<TransactionRecord> records =
        List.of(
            createUpdate(1, 0, SEAT),
            createUpdate(2, 0, SEAT),
            createUpdate(3, 0, OTHER_SEAT),
            createUpdate(4, 0, OTHER_SEAT));
    byte[] input =
        FilterFormat.encodeInput(
            records.stream()
                .map(record -> new Submission(record, false, Priority.NORMAL, Contention.NONE))
                .toList());

    Outcome[] refusals = FilterFormat.decodeRefusals(filter.filterRequest(1, input).output(), 4);

    List<Outcome> outcomes =
        new TestShard(FORMAT, BucketRange.ALL)
            .applyBatch(1, List.of(records.get(0), records.get(2)));
    assertThat(refusals)
        .containsExactly(
            null,
            new Outcome(Verdict.CONFLICT, outcomes.get(0).position(), SEAT.getHash()),
            null,
            new Outcome(Verdict.CONFLICT, outcomes.get(1).position(), OTHER_SEAT.getHash()));
  }

  @Test
  void passesResubmissionWithoutRecordingItsConflictingWrites() {
    submitRecord(createUpdate(1, 0, SEAT));

    assertThat(
            submit(new Submission(createUpdate(1, 0, SEAT), true, Priority.LOW, Contention.NONE)))
        .isNull();
    assertThat(submitRecord(createUpdate(2, 1, SEAT))).isNull();
  }

  @Test
  void ignoresWritesOfHole() {
    submitRecord(createUpdate(1, 0, SEAT));
    filter.handleHole(1);

    assertThat(submitRecord(createUpdate(2, 0, SEAT))).isNull();
  }

  @Test
  void passesSnapshotBelowEvictedWrites() {
    for (int index = 0; index < 40; index++) {
      submitRecord(createUpdate(index, 0, Key.of("hold", "h" + index)));
    }

    assertThat(submitRecord(createUpdate(50, 0, Key.of("hold", "h0")))).isNull();
    assertThat(submitRecord(createUpdate(51, 0, Key.of("hold", "h39")))).isNotNull();
  }

  @Test
  void passesMalformedInput() {
    Decision decision = filter.filterRequest(1, new byte[] {1, 5, 0});

    assertThat(decision.needsOffset()).isTrue();
    assertThat(network.getMetric("sequencer", "filter_malformed_inputs_total")).isEqualTo(1);
  }

  @Test
  void reservesReadsUntilStarvingTransactionPasses() {
    submitRecord(createUpdate(1, 0, SEAT));
    submitRetry(createRecord(2, 0, readKeys(SEAT, OTHER_SEAT), SEAT), STARVING);

    assertThat(submitRecord(createUpdate(3, 1, OTHER_SEAT)))
        .isEqualTo(new Outcome(Verdict.CONFLICT, Position.getSnapshotAt(1), OTHER_SEAT.getHash()));
    assertThat(submitRetry(createRecord(2, 1, readKeys(SEAT, OTHER_SEAT), SEAT), STARVING))
        .isNull();
    assertThat(submitRecord(createUpdate(3, 1, OTHER_SEAT))).isNull();
  }

  @Test
  void endsReservationWhenHigherPriorityWritesOneOfItsKeys() {
    submitRecord(createUpdate(1, 0, SEAT));
    submitRetry(createRecord(2, 0, readKeys(SEAT, OTHER_SEAT), SEAT), STARVING);
    assertThat(submitRecord(createUpdate(3, 1, OTHER_SEAT))).isNotNull();

    submit(new Submission(createUpdate(1, 1, SEAT), false, Priority.HIGH, Contention.NONE));

    assertThat(submitRecord(createUpdate(3, 1, OTHER_SEAT))).isNull();
  }

  @Test
  void expiresReservation() {
    submitRecord(createUpdate(1, 0, SEAT));
    submitRetry(createUpdate(2, 0, SEAT), STARVING);
    network.runFor(MILLISECONDS.toNanos(25));
    assertThat(submitRecord(createUpdate(3, 1, SEAT))).isNotNull();

    network.runFor(MILLISECONDS.toNanos(1));

    assertThat(submitRecord(createUpdate(3, 1, SEAT))).isNull();
  }

  @Test
  void givesKeyToOldestClaimantUnlessPriorityIsHigher() {
    var older = new Contention(3, 50, 10_000);
    submitRecord(createUpdate(1, 0, SEAT));
    submitRetry(createUpdate(2, 0, SEAT), STARVING);
    submitRetry(createUpdate(3, 0, SEAT), older);

    assertThat(submitRetry(createUpdate(2, 1, SEAT), STARVING)).isNotNull();
    assertThat(submitRetry(createUpdate(3, 1, SEAT), older)).isNull();
    submitRetry(createUpdate(2, 1, SEAT), STARVING);
    assertThat(
            submit(new Submission(createUpdate(4, 2, SEAT), false, Priority.HIGH, Contention.NONE)))
        .isNull();
  }

  @Test
  void reservesPartitionOfRangeRead() {
    submitRecord(createUpdate(1, 0, SEAT));
    submitRetry(createRecord(2, 0, readRange(SEAT, OTHER_SEAT), SEAT), STARVING);

    assertThat(submitRecord(createRecord(3, 1, ReadSet.EMPTY, SEAT))).isNotNull();
    assertThat(submitRecord(createUpdate(4, 1, Key.of("seat", "elsewhere", "5")))).isNull();
  }

  @Test
  void leavesCountersToReplayUntilTheirReaderStarves() {
    var purchase = new CounterUpdate(STOCK, -1, 0);
    assertThat(submitRecord(createCounterRecord(1, purchase))).isNull();
    assertThat(submitRecord(createRecord(2, 0, readKeys(STOCK), SEAT))).isNull();

    assertThat(submitRetry(createRecord(2, 0, readKeys(STOCK), SEAT), STARVING)).isNotNull();

    assertThat(submitRecord(createCounterRecord(3, purchase))).isNotNull();
    assertThat(submitRetry(createRecord(2, 2, readKeys(STOCK), SEAT), STARVING)).isNull();
    assertThat(submitRecord(createCounterRecord(3, purchase))).isNull();
  }

  @Test
  void listsHottestKeysFirstAndHalvesCounts() {
    for (int index = 0; index < 9; index++) {
      submitRecord(createUpdate(index, 0, index < 4 ? OTHER_SEAT : SEAT));
    }
    assertThat(hotKeys.listKeys(5))
        .containsExactly(new HotKey(SEAT.getHash(), 4), new HotKey(OTHER_SEAT.getHash(), 3));

    network.runFor(MILLISECONDS.toNanos(10_000));

    assertThat(hotKeys.listKeys(1)).containsExactly(new HotKey(SEAT.getHash(), 2));
  }

  private Outcome submitRecord(TransactionRecord record) {
    return submitRetry(record, Contention.NONE);
  }

  private Outcome submitRetry(TransactionRecord record, Contention contention) {
    return submit(new Submission(record, false, Priority.NORMAL, contention));
  }

  /** Returns the refusal, or null if the record got the next offset. */
  private Outcome submit(Submission submission) {
    Decision decision =
        filter.filterRequest(lastOffset + 1, FilterFormat.encodeInput(List.of(submission)));
    Outcome refusal = FilterFormat.decodeRefusals(decision.output(), 1)[0];
    assertThat(decision.needsOffset()).isEqualTo(refusal == null);
    lastOffset += refusal == null ? 1 : 0;
    return refusal;
  }
}
